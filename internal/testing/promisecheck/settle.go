//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// maxExpiryQueryCount is the limit of one GetExpiryProofs call.
	maxExpiryQueryCount = 256
	fundingAmount       = 1_000_000
)

type expiryQuery struct {
	ID        string `json:"id"`
	ExpiresAt uint64 `json:"expires_at"`
}

// readAbsences records nothing if the call fails. The settlement then repeats it.
func (n *Node) readAbsences(queries []expiryQuery) {
	var response struct {
		Proofs []struct {
			Height  uint64 `json:"height,string"`
			Absence []byte
		}
	}
	call, err := n.callMethod("GetExpiryProofs", jsonObject{"transfers": queries}, &response, readTimeout)
	if err != nil || len(response.Proofs) != len(queries) {
		return
	}
	for index, proof := range response.Proofs {
		n.cluster.updateRecord(func(r *Record) {
			r.Absences = append(r.Absences, AbsenceRead{call, queries[index].ID, proof.Height, proof.Absence})
		})
		n.cluster.load.markSettled(queries[index].ID)
	}
}

// settleTransfers resends each transfer without a proof until it has one. All clients must have stopped.
func (c *Cluster) settleTransfers() {
	// A node rebuilds an old seal from its blocks, so a batch should need few of them.
	ids := slices.SortedFunc(maps.Keys(c.record.Transfers), func(left, right string) int {
		return cmp.Compare(c.record.Transfers[left].ExpiresAt, c.record.Transfers[right].ExpiresAt)
	})
	for deadline := time.Now().Add(livenessTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if ids = slices.DeleteFunc(ids, func(id string) bool { return c.load.isSettled[id] }); len(ids) == 0 {
			return
		}
		for batch := range slices.Chunk(ids, maxExpiryQueryCount) {
			results := c.load.submitTransfers(chooseValue(c.random, c.listHonestNodes()...), batch, defaultThreshold, submitTimeout)
			ids = append(ids, c.signFundings(results, deadline)...)
		}
	}
}

// signFundings returns a transfer to each sender that cannot pay the fee of a transfer which expires after deadline.
// Without funds, such a transfer could be neither final nor expired.
func (c *Cluster) signFundings(results []Result, deadline time.Time) (ids []string) {
	isFunded := map[string]bool{}
	for _, result := range results {
		refused := c.record.Transfers[result.ID]
		if result.Reason == "insufficient_funds" && refused.ExpiresAt > uint64(deadline.Unix()) && !isFunded[refused.Sender] {
			c.logEvent("funding %s for transfer %s", refused.Sender, result.ID)
			funder := c.load.funder
			funding := Transfer{
				Sender: funder.address, Recipient: refused.Sender, Amount: fundingAmount, PaymentID: c.random.Uint64(),
				ExpiresAt: getExpiry(c.getWindow() / 2), MaxFee: transferFee,
			}
			ids, isFunded[refused.Sender] = append(ids, c.load.signTransfer(funding, funder.key)), true
		}
	}
	return ids
}

// auditCertificates reads a certificate at or above the height of every recorded proof.
func (c *Cluster) auditCertificates() {
	height := uint64(1)
	for _, submission := range c.record.Submissions {
		for _, result := range submission.Results {
			height = max(height, result.Height)
		}
	}
	for _, read := range c.record.Absences {
		height = max(height, read.Height)
	}
	for _, node := range c.nodes {
		var response struct {
			CommitChain struct{ Certificate []byte } `json:"commit_chain"`
		}
		if call, err := node.callMethod("GetCommitChain", jsonObject{"height": height}, &response, readTimeout); err == nil {
			c.record.Certificates = append(c.record.Certificates, CertificateRead{call, response.CommitChain.Certificate})
		}
	}
}

var exportHeightPattern = regexp.MustCompile(` height=(\d+) `)

// auditExports reads all balances from each stopped node.
func (c *Cluster) auditExports() {
	for _, node := range c.nodes {
		path := c.getPath(node.name + ".csv")
		if output, err := exec.Command(c.options.binary, "export", "--draft", "--home", node.home, "--out", path).CombinedOutput(); err != nil {
			c.recordFault(node.index, "export_refused", strings.TrimSpace(string(output)))
			continue
		}
		content, err := os.ReadFile(path)
		requireSuccess(err)
		requireSuccess(os.Remove(path))
		lines := strings.Split(strings.TrimSpace(string(content)), "\n")
		match := exportHeightPattern.FindStringSubmatch(lines[0])
		if match == nil || len(lines) < 2 {
			requireSuccess(fmt.Errorf("the export of %s starts with %q, expected a height and a column header", node.name, lines[0]))
		}
		export := Export{Node: node.index, Digest: computeRowDigest(lines[2:])}
		export.Height, err = strconv.ParseUint(match[1], 10, 64)
		requireSuccess(err)
		for _, row := range lines[2:] {
			balance, err := strconv.ParseUint(row[strings.Index(row, ",")+1:], 10, 64)
			requireSuccess(err)
			export.Supply += balance
		}
		c.record.Exports = append(c.record.Exports, export)
	}
}
