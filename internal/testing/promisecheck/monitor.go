//go:build linux

package main

import (
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"
)

const readTimeout = 4 * time.Second

func computeBlockDigest(block Block) string {
	encoded, err := json.Marshal(block)
	requireSuccess(err)
	return hex.EncodeToString(computeHash(0, encoded)[:10])
}

// readBlocks completes and records read, whose Threshold, FromHeight and IsAudit the caller sets.
func (n *Node) readBlocks(read BlockRead, blockCount uint64, waitTime time.Duration) (BlockRead, error) {
	var response struct {
		Blocks      []Block
		FinalHeight uint64 `json:"final_height,string"`
	}
	blockRange := jsonObject{"from_height": read.FromHeight, "to_height": read.FromHeight + blockCount - 1, "threshold_percent": read.Threshold, "with_transfers": true}
	call, err := n.callMethod("ReadBlocks", jsonObject{"range": blockRange, "wait_ms": waitTime.Milliseconds()}, &response, readTimeout)
	if err != nil {
		return read, err
	}
	read.Call, read.FinalHeight, read.LowestThreshold = call, response.FinalHeight, 100
	for index := range response.Blocks {
		block := &response.Blocks[index]
		read.LowestThreshold, block.Threshold = min(read.LowestThreshold, block.Threshold), 0
		read.Digests = append(read.Digests, computeBlockDigest(*block))
	}
	n.cluster.updateRecord(func(r *Record) {
		for index, digest := range read.Digests {
			r.Blocks[digest] = response.Blocks[index]
		}
		r.BlockReads = append(r.BlockReads, read)
	})
	if read.Threshold == defaultThreshold {
		n.finalHeight.Store(read.FinalHeight)
	}
	return read, nil
}

func (n *Node) readAccount(address string) error {
	var account Account
	call, err := n.callMethod("GetAccount", jsonObject{"address": address}, &account, readTimeout)
	if err == nil {
		n.cluster.updateRecord(func(r *Record) { r.AccountReads = append(r.AccountReads, AccountRead{call, address, account}) })
	}
	return err
}

func (n *Node) lookUpTransfer(id string) error {
	var response struct{ Result Result }
	call, err := n.callMethod("LookupTransfer", jsonObject{"id": id}, &response, readTimeout)
	if hasErrorCode(err, "not_found") {
		response.Result.Status, err = "not_found", nil
	}
	if err == nil {
		n.cluster.updateRecord(func(r *Record) { r.Lookups = append(r.Lookups, Lookup{call, id, response.Result}) })
	}
	return err
}

func (n *Node) readStatus() {
	var status Status
	if call, err := n.callMethod("GetStatus", jsonObject{}, &status, readTimeout); err == nil {
		read := StatusRead{call, status}
		n.cluster.updateRecord(func(r *Record) { r.StatusReads = append(r.StatusReads, read) })
		n.lastStatus.Store(&read)
	}
}

func (n *Node) readEvidence() {
	var response struct{ Evidence []struct{ Validator string } }
	if call, err := n.callMethod("ListEvidence", jsonObject{}, &response, readTimeout); err == nil {
		for _, evidence := range response.Evidence {
			n.cluster.updateRecord(func(r *Record) { r.Evidence = append(r.Evidence, EvidenceRead{call, evidence.Validator}) })
		}
	}
}

func (n *Node) getEarliestHeight() uint64 { return max(n.lastStatus.Load().Status.EarliestHeight, 1) }

// sleepAfterRead retries a failed read sooner, in order to record a restarted node's first response.
func sleepAfterRead(err error) {
	if err != nil {
		time.Sleep(8 * time.Millisecond)
	} else {
		time.Sleep(70 * time.Millisecond)
	}
}

func (n *Node) startReaders() {
	c := n.cluster
	nextHeight, startCount := uint64(1), int64(0)
	c.startClient(func(*rand.Rand) {
		if current := n.startCount.Load(); current != startCount {
			startCount, nextHeight = current, max(nextHeight, 21)-20
		}
		read, err := n.readBlocks(BlockRead{Threshold: defaultThreshold, FromHeight: nextHeight}, 200, 200*time.Millisecond)
		if nextHeight += uint64(len(read.Digests)); hasErrorCode(err, "out_of_range") {
			nextHeight = max(nextHeight, n.getEarliestHeight())
		}
		sleepAfterRead(err)
	})
	c.startClient(func(random *rand.Rand) {
		finalHeight := n.finalHeight.Load()
		fromHeight := max(chooseValue(random, finalHeight+1, finalHeight+1, random.Uint64N(finalHeight+1)), n.getEarliestHeight())
		_, err := n.readBlocks(BlockRead{Threshold: chooseValue(random, 10, 33, 50, 66), FromHeight: fromHeight}, 2, 0)
		sleepAfterRead(err)
	})
	c.startClient(func(random *rand.Rand) { sleepAfterRead(n.readAccount(c.load.chooseAddress(random))) })
	c.startClient(func(random *rand.Rand) {
		var err error
		if id := c.load.chooseFinalID(random); id != "" {
			err = n.lookUpTransfer(id)
		}
		sleepAfterRead(err)
	})
	c.startClient(func(*rand.Rand) {
		n.readStatus()
		time.Sleep(50 * time.Millisecond)
	})
	c.startClient(func(*rand.Rand) {
		n.readEvidence()
		time.Sleep(time.Second)
	})
}

// auditBlocks reads every retained block and the evidence from each running node.
func (c *Cluster) auditBlocks() {
	var audits sync.WaitGroup
	for _, node := range c.nodes {
		audits.Go(func() {
			node.readStatus()
			node.readEvidence()
			lastHeight := uint64(0)
			for height, failureCount := uint64(1), 0; failureCount < 3 && (lastHeight == 0 || height <= lastHeight); {
				height = max(height, node.getEarliestHeight())
				read, err := node.readBlocks(BlockRead{Threshold: defaultThreshold, FromHeight: height, IsAudit: true}, 500, 0)
				if err != nil {
					failureCount++
					c.logEvent("%s audit read from height %d failed: %v", node.name, height, err)
					node.readStatus()
					continue
				}
				if height += uint64(len(read.Digests)); len(read.Digests) == 0 {
					break
				}
				lastHeight = read.FinalHeight
			}
		})
	}
	audits.Wait()
}

// auditAccounts reads the account of every repeated sender from each running node.
func (c *Cluster) auditAccounts() {
	var audits sync.WaitGroup
	deadline := time.Now().Add(3 * time.Second)
	for _, node := range c.nodes {
		audits.Go(func() {
			for _, wallet := range c.load.wallets[:c.load.senderCount] {
				if node.readAccount(wallet.address) != nil || time.Now().After(deadline) {
					return
				}
			}
		})
	}
	audits.Wait()
}
