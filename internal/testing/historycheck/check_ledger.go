//go:build linux

package main

import (
	"bytes"
	"encoding/hex"
	"sort"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

// This file executes the recorded order by docs/ledger.md, and compares accounts and expiries with the result.

const (
	treasuryAddress = "42756c7275736820747265617375727900000000000000000000000000000002"
	// invalidAddress is no point of the curve.
	invalidAddress = "0200000000000000000000000000000000000000000000000000000000000000"
	// maxClockLeadMs is the most by which a final block's time may exceed the clock.
	maxClockLeadMs = 1000
)

type accountState struct{ height, balance, entryCount uint64 }

func (k *Checker) getAccount(address string, height uint64) (state accountState, exists bool) {
	states := k.accounts[address]
	if count := sort.Search(len(states), func(index int) bool { return states[index].height > height }); count > 0 {
		return states[count-1], true
	}
	return state, false
}

func (k *Checker) setAccount(address string, height uint64, state accountState) {
	state.height = height
	if states := k.accounts[address]; len(states) > 0 && states[len(states)-1].height == height {
		states[len(states)-1] = state
	} else {
		k.accounts[address] = append(states, state)
	}
}

func (k *Checker) getSpendableBalance(address string, state accountState) uint64 {
	if _, isGenesis := k.Balances[address]; isGenesis {
		return state.balance
	}
	return state.balance - min(state.balance, minimumBalance)
}

// appendHistoryEntry adds an entry at position to the history of address, and changes its balance.
func (k *Checker) appendHistoryEntry(address string, position Position, credit, debit uint64) {
	state, _ := k.getAccount(address, position.Height)
	k.setAccount(address, position.Height, accountState{balance: state.balance + credit - debit, entryCount: state.entryCount + 1})
	k.histories[address] = append(k.histories[address], position)
}

func (k *Checker) replayChain() {
	for address, balance := range k.Balances {
		k.setAccount(address, 0, accountState{balance: balance})
	}
	k.setAccount(treasuryAddress, 1, accountState{})
	k.firstProposalTime = []time.Duration{0}
	for height := uint64(1); k.blocks[height] != nil; height++ {
		block, proposalTime := k.blocks[height], k.firstProposalTime[height-1]
		k.lastBlock = height
		k.checkCommit(block, k.blocks[height-1])
		for index, entry := range block.Entries {
			_, isRepeated := k.positions[entry.ID]
			if k.expect(k.submitted[entry.ID] != nil, "P11-forged", nil, "height %d index %d was never submitted with a valid signature", height, index) &&
				k.expect(!isRepeated, "P11-applied-twice", nil, "%s is ordered again at height %d", entry.ID, height) {
				proposalTime = max(proposalTime, k.firstSubmitTime[entry.ID])
				k.executeEntry(entry, Position{height, index})
			}
		}
		if fees := k.Fee * uint64(len(block.Entries)); fees > 0 {
			k.appendHistoryEntry(treasuryAddress, Position{height, len(block.Entries)}, fees, 0)
		}
		k.firstProposalTime = append(k.firstProposalTime, proposalTime)
	}
}

// checkCommit takes a nil parent for the first block.
func (k *Checker) checkCommit(block, parent *Block) {
	k.expect(getCommitHeight(block.Commit) == block.Height && hex.EncodeToString(block.Commit[8:40]) == block.Hash && bytes.Equal(block.Commit[72:104], computeOutcomeRoot(block.Entries)) &&
		block.Receipt == Receipt{getCommitTimeMs(block.Commit), k.Fee} && (parent == nil || bytes.Equal(block.Commit[40:72], computeHash(0x08, parent.Commit))),
		"P3-commit-chain", nil, "commit of height %d does not match its block or parent", block.Height)
	k.expect(k.findSet(block.Commit) != nil && (parent == nil || getCommitEpoch(block.Commit)-getCommitEpoch(parent.Commit) <= int(block.Era-parent.Era)),
		"P3-epoch", nil, "height %d has the epoch %d, which no change began at the end of an era", block.Height, getCommitEpoch(block.Commit))
	if parent != nil {
		k.expect(block.Era == parent.Era+1 || (block.Era == parent.Era && block.Round >= parent.Round), "era-order", nil, "height %d has era %d round %d after era %d round %d", block.Height, block.Era, block.Round, parent.Era, parent.Round)
		k.expect(block.BlockTimeMs >= parent.BlockTimeMs && bytes.Compare(getSealEnd(block.Commit), getSealEnd(parent.Commit)) >= 0, "time-order", nil, "height %d has an earlier time or seal than its parent", block.Height)
	}
}

func (k *Checker) executeEntry(entry Entry, position Position) {
	transfer, second := k.submitted[entry.ID], k.blocks[position.Height].BlockTimeMs/1000
	k.positions[entry.ID] = position
	sender, senderExists := k.getAccount(transfer.Sender, position.Height)
	_, recipientExists := k.getAccount(transfer.Recipient, position.Height)
	spendable, outcome := k.getSpendableBalance(transfer.Sender, sender), "applied"
	k.expect(second < transfer.ExpiresAt && transfer.ExpiresAt <= second+k.ExpiryWindowSeconds, "P11-outside-window", nil, "%v has expires_at %d in a block of second %d", position, transfer.ExpiresAt, second)
	switch {
	case !senderExists || transfer.Amount == 0 || k.Fee > min(transfer.MaxFee, spendable) || (k.Fee == 0 && transfer.Amount > spendable):
		outcome = "dropped"
	case transfer.Amount+k.Fee > spendable:
		outcome = "insufficient_funds"
	case !recipientExists && transfer.Amount < minimumBalance:
		outcome = "below_minimum_balance"
	}
	k.checkCounts["outcome:"+outcome]++
	k.expect(entry.Outcome == outcome, "outcome", nil, "%v is %s, expected %s", position, entry.Outcome, outcome)
	if outcome == "applied" && transfer.Sender != transfer.Recipient {
		k.appendHistoryEntry(transfer.Sender, position, 0, transfer.Amount+k.Fee)
		k.appendHistoryEntry(transfer.Recipient, position, transfer.Amount, 0)
	} else {
		k.appendHistoryEntry(transfer.Sender, position, 0, k.Fee)
	}
}

func (k *Checker) checkAccount(call *Call) {
	response, address, threshold := &call.Response, call.Request.Address, k.Nodes[call.Node].Threshold
	k.expectNotReported(call, "stale-balance", response.Height+1, threshold, "the balance is older")
	if call.Request.WaitForNewBlocks {
		// The read must follow every final transfer, but no empty block.
		expected := min(k.getNetworkHeight(call.Start), k.lastBlock)
		for expected > 0 && len(k.blocks[expected].Entries) == 0 {
			expected--
		}
		k.expect(response.Height >= expected, "fresh-read", call, "height is %d, and %d was final before the call", response.Height, expected)
	}
	k.observeFinality(call, response.Height, threshold)
	state, exists := k.getAccount(address, response.Height)
	k.expect(response.Exists == exists && response.Balance == state.balance && response.EntryCount == state.entryCount &&
		(address == treasuryAddress || response.SpendableBalance == k.getSpendableBalance(address, state)), "P11-balance", call,
		"height %d: exists=%t balance=%d spendable_balance=%d entry_count=%d, expected %t %+v", response.Height, response.Exists, response.Balance, response.SpendableBalance, response.EntryCount, exists, state)
	if block := k.blocks[response.Height]; block != nil {
		k.expect(response.BlockTimeMs == block.BlockTimeMs, "receipt", call, "block_time_ms is %d, expected %d", response.BlockTimeMs, block.BlockTimeMs)
		if call.Request.WithProof {
			height := k.checkAccountProof(call, &AccountProof{response.Height, response.Proof})
			k.expect(height == response.Height, "account-proof", call, "the proof is of height %d, expected %d", height, response.Height)
		}
	}
}

// checkAccountProof uses the product's verifier, and returns the height of the proved state.
func (k *Checker) checkAccountProof(call *Call, proof *AccountProof) uint64 {
	block := k.blocks[proof.CommitHeight]
	if !k.expect(block != nil, "account-proof", call, "commit_height %d is not in the chain", proof.CommitHeight) {
		return 0
	}
	commit := chain.ReadCommit(codec.NewReader(block.Commit))
	account, err := accountproof.Verify(&commit, chain.PublicKey(decodeHex(call.Request.Address)), proof.Proof)
	state, exists := k.getAccount(call.Request.Address, uint64(account.Height))
	k.expect(err == nil && account.Exists == exists && account.Balance == state.balance && account.EntryCount == state.entryCount,
		"account-proof", call, "the proof gives %+v with error %v, expected %t %+v", account, err, exists, state)
	return uint64(account.Height)
}

func (k *Checker) checkEnclosingProofs(call *Call) {
	response, height := &call.Response, call.Request.Height
	k.expect(response.Later != nil && k.checkAccountProof(call, response.Later) >= height &&
		(response.Earlier == nil || k.checkAccountProof(call, response.Earlier) <= height), "enclosing-states", call, "the states do not enclose height %d", height)
}

// findExpiryHeight returns the first height whose time has reached the expiry of transfer, or lastBlock+1.
func (k *Checker) findExpiryHeight(transfer *Transfer) uint64 {
	return 1 + uint64(sort.Search(int(k.lastBlock), func(index int) bool { return k.blocks[uint64(index)+1].BlockTimeMs/1000 >= transfer.ExpiresAt }))
}

// checkExpiry checks a response that permits signing the payment again.
func (k *Checker) checkExpiry(call *Call, id string, transfer *Transfer) {
	position, isOrdered := k.positions[id]
	k.expect(!isOrdered, "P11-expired-but-ordered", call, "%s is at %v", id, position)
	k.observeFinality(call, k.findExpiryHeight(transfer), max(33, getThreshold(call)))
}

func (k *Checker) checkExpiryProofs(call *Call) {
	if !k.expect(len(call.Response.Proofs) == len(call.Request.Transfers), "result-order", call, "proof count is %d", len(call.Response.Proofs)) {
		return
	}
	for index, proof := range call.Response.Proofs {
		transfer := call.Request.Transfers[index]
		id, block := k.transferIDs[transfer], k.blocks[proof.Height]
		if _, isOrdered := k.positions[id]; len(proof.Absence) == 0 {
			k.expect(isOrdered, "expiry-proof", call, "%s has no absence, but is in no block", id)
		} else if k.expect(block != nil && verifyAbsence(k.ChainID, block.Commit, getSealKey(id, transfer), proof.Absence), "expiry-proof", call, "the absence of %s at height %d is invalid", id, proof.Height) {
			k.checkCounts["proofs:absence"]++
			k.checkExpiry(call, id, transfer)
		}
	}
}

func (k *Checker) checkTransferParameters(call *Call) {
	response := &call.Response
	k.checkCommitChain(call, response.Height)
	block := k.blocks[response.Height]
	k.expect(block != nil && response.Receipt == block.Receipt && response.ExpiresAt == block.BlockTimeMs/1000+k.ExpiryWindowSeconds/2,
		"transfer-parameters", call, "height %d has %+v and expires_at %d", response.Height, response.Receipt, response.ExpiresAt)
}
