//go:build linux

package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
)

// checkCommit verifies the commit's fields against "Proof format" in docs/api.md.
func (c *Checker) checkCommit(block Block) {
	decoded := decodeCommit(block.Commit)
	previous, hasPrevious := c.chain[block.Height-1]
	switch {
	case len(block.Commit) != commitSize || decoded.height != block.Height || !bytes.Equal(decoded.blockID, decodeHex(block.Hash)):
		c.addViolation("P3-commit-chain", "the commit at height %d does not name its block", block.Height)
	case hasPrevious && !bytes.Equal(decoded.previousHash, computeHash(0x08, previous.Commit)):
		c.addViolation("P3-commit-chain", "the commit at height %d does not name the previous commit", block.Height)
	case decoded.countAndFlag != 1<<31|uint32(len(block.Entries)) || !bytes.Equal(decoded.outcomeRoot, computeOutcomeRoot(block.Entries)):
		c.addViolation("P3-commit-chain", "the outcome root at height %d does not match the %d entries", block.Height, len(block.Entries))
	case decoded.timeMs != block.TimeMs || block.TimeMs < previous.TimeMs:
		c.addViolation("P3-commit-chain", "height %d has the time %d, its commit %d and its parent %d", block.Height, block.TimeMs, decoded.timeMs, previous.TimeMs)
	}
}

// getAccountAt returns the replayed state of address after the block at height.
func (c *Checker) getAccountAt(address string, height uint64) Account {
	history, account := c.accountHistory[address], Account{}
	if index := sort.Search(len(history), func(index int) bool { return history[index].Height > height }); index > 0 {
		account = history[index-1]
	}
	account.Height, account.TimeMs, account.SpendableBalance = height, c.chain[height].TimeMs, account.Balance
	if _, isInGenesis := c.Balances[address]; address == treasuryAddress {
		account.SpendableBalance = 0
	} else if !isInGenesis {
		account.SpendableBalance -= min(account.Balance, c.MinimumBalance)
	}
	return account
}

// addEntry adds one entry to the history of address.
func (c *Checker) addEntry(address string, height, credit, debit uint64) {
	account := c.getAccountAt(address, height)
	account.Exists, account.Balance, account.EntryCount = true, account.Balance+credit-debit, account.EntryCount+1
	c.accountHistory[address] = append(c.accountHistory[address], account)
}

func (c *Checker) replayChain() {
	for address, balance := range c.Balances {
		c.accountHistory[address] = []Account{{Exists: true, Balance: balance}}
	}
	c.accountHistory[treasuryAddress] = []Account{{Exists: true, Height: 1}}
	for _, height := range slices.Sorted(maps.Keys(c.chain)) {
		block := c.chain[height]
		if height == c.replayedHeight+1 {
			c.replayedHeight = height
		}
		c.checkCommit(block)
		c.counts["blocks"]++
		c.counts["eras"] = int(block.Era) + 1
		for index, entry := range block.Entries {
			if earlier, exists := c.positions[entry.ID]; exists {
				c.addViolation("P11-at-most-once", "transfer %s is at heights %d and %d", entry.ID, earlier.height, height)
			}
			c.positions[entry.ID] = position{height, index, entry.Outcome}
			if c.Transfers[entry.ID] != entry.Transfer || !c.isAuthentic[entry.ID] {
				c.addViolation("P11-forgery", "transfer %s at height %d was not signed by its sender", entry.ID, height)
			}
			if expiresAt, second := entry.Transfer.ExpiresAt, block.TimeMs/1000; second >= expiresAt || second+c.WindowSeconds < expiresAt {
				c.addViolation("P11-window", "transfer %s with expires_at %d is at height %d, whose time is %d ms", entry.ID, expiresAt, height, block.TimeMs)
			}
			if height == c.replayedHeight {
				c.replayEntry(block, entry)
			}
		}
		if height == c.replayedHeight && len(block.Entries) > 0 {
			c.addEntry(treasuryAddress, height, c.Fee*uint64(len(block.Entries)), 0)
		}
	}
	if int(c.replayedHeight) != len(c.chain) || len(c.positions) == 0 {
		c.addViolation("incomplete-record", "no node returned height %d; the record has %d blocks and %d transfers", c.replayedHeight+1, len(c.chain), len(c.positions))
	}
}

// replayEntry applies the table under "Transfers and outcomes" in docs/ledger.md.
func (c *Checker) replayEntry(block Block, entry Entry) {
	transfer, expectedOutcome, height := entry.Transfer, "applied", block.Height
	sender := c.getAccountAt(transfer.Sender, height)
	if block.Fee != c.Fee || c.Fee > min(transfer.MaxFee, sender.SpendableBalance) {
		c.addViolation("P11-fee", "transfer %s at height %d pays %d with max_fee %d; the sender's state is %+v", entry.ID, height, block.Fee, transfer.MaxFee, sender)
	}
	if transfer.Amount+c.Fee > sender.SpendableBalance {
		expectedOutcome = "insufficient_funds"
	} else if !c.getAccountAt(transfer.Recipient, height).Exists && transfer.Amount < c.MinimumBalance {
		expectedOutcome = "below_minimum_balance"
	}
	if c.counts["ordered_"+expectedOutcome]++; entry.Outcome != expectedOutcome {
		c.addViolation("P11-outcome", "transfer %s at height %d has outcome %s, expected %s", entry.ID, height, entry.Outcome, expectedOutcome)
	}
	if expectedOutcome != "applied" || transfer.Recipient == transfer.Sender {
		c.addEntry(transfer.Sender, height, 0, c.Fee)
		return
	}
	c.addEntry(transfer.Sender, height, 0, c.Fee+transfer.Amount)
	c.addEntry(transfer.Recipient, height, transfer.Amount, 0)
}

func (c *Checker) checkAccountReads() {
	for _, read := range c.AccountReads {
		if read.Account.Height > c.replayedHeight {
			c.counts["account_reads_above_replayed_height"]++
			continue
		}
		c.counts["account_reads"]++
		if expected := c.getAccountAt(read.Address, read.Account.Height); read.Account != expected {
			c.addViolation("P11-balance", "%s returned %+v for account %.12s, expected %+v", c.describeCall(read.Call), read.Account, read.Address, expected)
		}
	}
}

// checkSeals rebuilds each seal from the whole chain, so it also finds a transfer that was ordered after its seal.
func (c *Checker) checkSeals() {
	var keys [][]byte
	for _, block := range c.chain {
		for _, entry := range block.Entries {
			keys = append(keys, encodeKey(entry.Transfer.ExpiresAt, entry.ID))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	start := make([]byte, keySize)
	for height := uint64(1); height <= c.replayedHeight; height++ {
		decoded, expectedRoot := decodeCommit(c.chain[height].Commit), make([]byte, 32)
		keyCount, _ := slices.BinarySearchFunc(keys, decoded.sealEnd, bytes.Compare)
		if !bytes.Equal(start, decoded.sealEnd) {
			expectedRoot = computeSealRoot(c.ChainID, start, decoded.sealEnd, keys[:keyCount])
		}
		if bytes.Compare(decoded.sealEnd, start) < 0 || bytes.Compare(decoded.sealEnd, encodeKey(decoded.timeMs/1000+1, "")) > 0 {
			c.addViolation("P11-seal", "the seal at height %d and time %d ms has the range %x to %x", height, decoded.timeMs, start, decoded.sealEnd)
		} else if !bytes.Equal(decoded.sealRoot, expectedRoot) {
			c.addViolation("P11-seal", "the seal root at height %d does not match the %d ordered keys of its range", height, keyCount)
		}
		c.counts["sealed_keys"] += keyCount
		start, keys = decoded.sealEnd, keys[keyCount:]
	}
}

// computeRowDigest sorts rows, each of which is "address,balance".
func computeRowDigest(rows []string) string {
	slices.Sort(rows)
	return hex.EncodeToString(computeHash(0, []byte(strings.Join(rows, "\n"))))
}

// checkExports compares every balance of each node with the replay, and their sum with the genesis.
func (c *Checker) checkExports() {
	supply := uint64(0)
	for _, balance := range c.Balances {
		supply += balance
	}
	for _, export := range c.Exports {
		// The blocks after the audit have no transfers, because all are settled.
		var rows []string
		for address := range c.accountHistory {
			if account := c.getAccountAt(address, export.Height); account.Exists {
				rows = append(rows, fmt.Sprint(address, ",", account.Balance))
			}
		}
		c.counts["exported_balances"] += len(rows)
		if hasEqualRows := export.Digest == computeRowDigest(rows); export.Supply != supply || !hasEqualRows {
			c.addViolation("P11-supply", "%s has the supply %d at height %d, expected %d; balances_match_replay=%t", c.Nodes[export.Node].Name, export.Supply, export.Height, supply, hasEqualRows)
		}
	}
	if len(c.Exports) == 0 {
		c.addViolation("incomplete-record", "no node has exported its balances")
	}
}
