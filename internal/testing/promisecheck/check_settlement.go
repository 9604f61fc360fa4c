//go:build linux

package main

import (
	"bytes"
	"slices"
)

// getCertifiedHeight returns the highest height with a valid certificate. checkCommit links the lower commits to it.
func (c *Checker) getCertifiedHeight() (height uint64) {
	var validatorKeys []string
	for _, node := range c.Nodes {
		if node.IsValidator && !slices.Contains(validatorKeys, node.PublicKey) {
			validatorKeys = append(validatorKeys, node.PublicKey)
		}
	}
	for _, read := range c.Certificates {
		encoded, err := verifyCertificate(c.ChainID, validatorKeys, read.Certificate)
		if certifiedHeight := decodeCommit(encoded).height; err != nil || !bytes.Equal(encoded, c.chain[certifiedHeight].Commit) {
			c.addViolation("P11-proof", "%s returned a certificate that does not prove a commit of the chain: %v", c.describeCall(read.Call), err)
		} else {
			height = max(height, certifiedHeight)
		}
	}
	return height
}

// checkSettlement requires that every proof is valid, and that every authentic transfer has one under a certified commit.
func (c *Checker) checkSettlement() {
	certifiedHeight, provedStatuses := c.getCertifiedHeight(), map[string]string{}
	for _, submission := range c.Submissions {
		for _, result := range submission.Results {
			if result.Status != "final" {
				continue
			}
			var path [][]byte
			for _, sibling := range result.Path {
				path = append(path, decodeHex(sibling))
			}
			decoded := decodeCommit(c.chain[result.Height].Commit)
			if !verifyPath(decoded.outcomeRoot, computeOutcomeLeaf(result.ID, result.Outcome), uint32(result.Index), decoded.countAndFlag&^(1<<31), path) {
				c.addViolation("P11-proof", "%s returned an invalid path for transfer %s at height %d", c.describeCall(submission.Call), result.ID, result.Height)
			} else if result.Height <= certifiedHeight {
				provedStatuses[result.ID] = "final"
			}
		}
	}
	for _, read := range c.Absences {
		sealRoot := decodeCommit(c.chain[read.Height].Commit).sealRoot
		if err := verifyAbsence(c.ChainID, sealRoot, encodeKey(c.Transfers[read.ID].ExpiresAt, read.ID), read.Absence); err != nil {
			c.addViolation("P11-proof", "%s returned an invalid absence proof for transfer %s at height %d: %v", c.describeCall(read.Call), read.ID, read.Height, err)
		} else if read.Height <= certifiedHeight {
			provedStatuses[read.ID] = "expired"
		}
	}
	for id, isAuthentic := range c.isAuthentic {
		if status, isProved := provedStatuses[id]; isProved {
			c.counts["proved_"+status]++
		} else if isAuthentic {
			c.addViolation("P11-unsettled", "transfer %s has no proof of final or expired up to the certified height %d", id, certifiedHeight)
		}
	}
}

// checkPayouts requires a bijection between the payment files and the payer's ordered transfers, all of them applied.
func (c *Checker) checkPayouts() {
	if c.Payouts == nil {
		return
	}
	isStored := map[string]bool{}
	for index, id := range c.Payouts.StoredIDs {
		if isStored[id] || c.positions[id].outcome != "applied" {
			c.addViolation("P11-payout-once", "payout %d has transfer %q at %+v; shared_with_another_payout=%t", index, id, c.positions[id], isStored[id])
		}
		isStored[id] = true
	}
	for _, block := range c.chain {
		for _, entry := range block.Entries {
			if entry.Transfer.Sender == c.Payouts.Payer && !isStored[entry.ID] {
				c.addViolation("P11-payout-once", "transfer %s of the payer is at height %d and in no payment file", entry.ID, block.Height)
			}
		}
		if previous, exists := c.chain[block.Height-1]; exists && block.TimeMs-previous.TimeMs > c.WindowSeconds*1000 {
			c.counts["stalls_beyond_window"]++
		}
	}
	c.counts["payouts"] = len(isStored)
	for _, reported := range c.Payouts.Results {
		result := reported.Result
		c.counts["payout_results_"+result.Status]++
		ordered, isOrdered := c.positions[result.ID]
		if result.Status == "expired" && isOrdered {
			c.addViolation("P11-expired-but-ordered", "the client reported transfer %s of payout %d as expired; it is at %+v", result.ID, reported.PayoutIndex, ordered)
		} else if result.Status == "final" && (ordered != position{result.Height, result.Index, result.Outcome} || result.ID != c.Payouts.StoredIDs[reported.PayoutIndex]) {
			c.addViolation("P1-durability", "the client reported %+v for payout %d; the chain has %+v", result, reported.PayoutIndex, ordered)
		}
	}
	c.counts["payout_transfers_superseded"] = -len(isStored)
	for _, transfer := range c.Transfers {
		if transfer.Sender == c.Payouts.Payer {
			c.counts["payout_transfers_superseded"]++
		}
	}
	requiredCounts := []string{"stalls_beyond_window", "payout_transfers_superseded"}
	for kind, count := range c.Payouts.LieCounts {
		c.counts["lies_"+kind], requiredCounts = count, append(requiredCounts, "lies_"+kind)
	}
	for _, name := range requiredCounts {
		if c.counts[name] == 0 {
			c.addViolation("incomplete-record", "a fault took no effect: %s is 0", name)
		}
	}
}
