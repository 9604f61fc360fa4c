package rpctest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof/accountprooftest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// provableState has the genesis accounts and those of ordered transfers. The proof of any other address shows its absence.
type provableState struct {
	table   []accountprooftest.Account
	indexes map[chain.PublicKey]uint32
	// activation is nil until the first block of rules version 2.
	activation *accountproof.State
	latest     keptState
	// kept holds the states of KeepState, and samples those of KeepSample.
	kept, samples []keptState
}

type keptState struct {
	height  chain.Height
	changes *accountproof.Changes
}

func (s *provableState) addGenesisAccounts(accounts []genesis.Account) {
	s.indexes = map[chain.PublicKey]uint32{}
	for index, account := range accounts {
		s.table, s.indexes[account.Address] = append(s.table, accountprooftest.Account{Address: account.Address, Balance: account.Balance}), uint32(index)
	}
}

// NewUpgradedChain returns a chain without a fee that begins with oldBlockCount blocks of
// rules version 1. In each, account 0 pays 1 to account 1. The next block activates version 2.
func NewUpgradedChain(tb testing.TB, name string, oldBlockCount uint64) *Chain {
	parameters := chain.GetDefaultParameters()
	parameters.Rules, parameters.TransferFee = chain.RulesVersion1, 0
	c := newChain(tb, name, parameters)
	sender, recipient := &c.state.table[0], &c.state.table[1]
	for nonce := range oldBlockCount {
		signed := &transfer.Transfer{Sender: sender.Address, Recipient: recipient.Address, Amount: 1, Nonce: nonce}
		id, previous := signed.Sign(c.Network.ChainID, DeriveKey("account", 0)), c.getLastCommit()
		header := (&chain.Block{Rules: chain.RulesVersion1, Height: previous.Height + 1, Parent: previous.BlockID}).Seal()
		commit, tree := c.Network.BeginCommit(&previous, header), transfer.BuildTree([]chain.Hash{transfer.HashLeaf(id, transfer.Applied)})
		commit.OutcomeRoot, commit.OutcomeCount, c.positions[id] = tree.GetRoot(), 1, api.Position{Height: commit.Height}
		c.storeBlock(header, commit, []api.Entry{{ID: id, Outcome: transfer.Applied, Transfer: signed}}, tree, nil)
		sender.Balance, sender.Nonce, recipient.Balance = sender.Balance-1, nonce+1, recipient.Balance+1
	}
	c.getAccount(sender.Address).Balance, c.getAccount(recipient.Address).Balance = sender.Balance, recipient.Balance
	return c
}

// addBlockToState counts the entries of an executed block, and returns its state root. It requires the mutex.
func (c *Chain) addBlockToState(commit *chain.Commit, entries []api.Entry) chain.Hash {
	state := &c.state
	if state.activation == nil {
		state.activation = accountprooftest.NewState(commit.Height-1, 0, state.table)
		state.latest.changes = accountproof.NewChanges(&state.activation.Summary)
	}
	block := &accountproof.BlockChanges{FirstNewIndex: uint32(len(state.table))}
	var indexes []uint32
	addEntries := func(address chain.PublicKey, count uint64) {
		if _, exists := state.indexes[address]; !exists {
			state.indexes[address], block.NewAddresses = uint32(len(state.table)), append(block.NewAddresses, address)
			state.table = append(state.table, accountprooftest.Account{Address: address})
		}
		account, index := c.getAccount(address), state.indexes[address]
		account.EntryCount += count
		state.table[index].Balance, state.table[index].EntryCount, indexes = account.Balance, account.EntryCount, append(indexes, index)
	}
	fees, _ := proof.BuildFeeEntry(c.Network, commit)
	c.accounts[transfer.TreasuryAddress].Balance += fees.CollectedFees
	addEntries(transfer.TreasuryAddress, min(fees.CollectedFees, 1))
	for _, entry := range entries {
		if addEntries(entry.Transfer.Sender, 1); entry.Outcome == transfer.Applied && entry.Transfer.Recipient != entry.Transfer.Sender {
			addEntries(entry.Transfer.Recipient, 1)
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	block.ChangeCount, block.GetChange = len(indexes), func(position int) (index uint32, balance, counter uint64) {
		account := &state.table[indexes[position]]
		return indexes[position], account.Balance, accountproof.EntryCountFlag | account.EntryCount
	}
	state.latest = keptState{commit.Height, state.latest.changes.AddBlock(commit, c.Network.Parameters.SnapshotInterval, block)}
	return state.latest.changes.ComputeStateRoot()
}

// Clone returns a chain with the blocks so far, such as that of a node that is then cut off.
func (c *Chain) Clone() *Chain {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clone := &Chain{
		history: c.history,
		Network: c.Network, Genesis: c.Genesis, validatorKeys: c.validatorKeys, defaultExpiry: c.defaultExpiry, changed: make(chan struct{}),
		blocks: slices.Clip(c.blocks), accounts: map[chain.PublicKey]*api.Account{}, positions: maps.Clone(c.positions),
		state: c.state, unsealedKeys: slices.Clone(c.unsealedKeys), clockOffset: c.clockOffset,
	}
	for address, account := range c.accounts {
		clone.accounts[address] = new(*account)
	}
	clone.state.table, clone.state.indexes, clone.state.kept = slices.Clone(c.state.table), maps.Clone(c.state.indexes), slices.Clip(c.state.kept)
	clone.state.samples = slices.Clip(c.state.samples)
	return clone
}

// KeepState keeps the state after the last block provable, as an archive does with one snapshot a day.
func (c *Chain) KeepState() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state.kept = append(c.state.kept, c.state.latest)
}

// KeepSample makes the state after the last block a sample of every account.
func (c *Chain) KeepSample() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state.samples = append(c.state.samples, c.state.latest)
}

// GetAccount implements api.Backend.
func (c *Chain) GetAccount(_ context.Context, address chain.PublicKey) (api.Account, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	account, last := *c.getAccount(address), c.getLastCommit()
	account.Height, account.Time = last.Height, last.Time
	return account, nil
}

// proveState requires the mutex.
func (c *Chain) proveState(kept keptState, address chain.PublicKey) (api.AccountProof, error) {
	if c.state.activation == nil {
		return api.AccountProof{}, &api.UnavailableError{Reason: api.ReasonUpgrading}
	}
	prove, commitHeight := c.state.activation.ProveCurrent, kept.height
	if kept.changes == nil {
		prove, commitHeight, kept = c.state.activation.ProveActivation, c.state.latest.height, c.state.latest
	}
	encoded, err := prove(kept.changes, address)
	return api.AccountProof{Encoded: encoded, CommitHeight: commitHeight}, err
}

// ProveAccount implements api.Backend. It fails before the first block.
func (c *Chain) ProveAccount(_ context.Context, address chain.PublicKey) (api.AccountProof, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.proveState(c.state.latest, address)
}

// ProveEnclosingStates implements api.Backend.
func (c *Chain) ProveEnclosingStates(_ context.Context, address chain.PublicKey, height chain.Height) (earlier, later api.AccountProof, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state.activation == nil {
		return earlier, later, &api.UnavailableError{Reason: api.ReasonUpgrading}
	}
	for _, kept := range slices.Concat([]keptState{{height: c.state.activation.Height}}, c.state.kept, []keptState{c.state.latest}) {
		if later, err = c.proveState(kept, address); kept.height <= height {
			earlier = later
		}
		if err != nil || kept.height >= height {
			break
		}
	}
	return earlier, later, err
}

// FindStateSamples implements api.Backend.
func (c *Chain) FindStateSamples(_ context.Context, address chain.PublicKey, height chain.Height) (earlier, later api.AccountProof, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	proveIfNearest := func(sample keptState) (api.AccountProof, error) {
		isBetween := func(kept keptState) bool {
			return min(sample.height, height) <= kept.height && kept.height <= max(sample.height, height)
		}
		if height == 0 || slices.ContainsFunc(c.state.kept, isBetween) {
			return api.AccountProof{}, nil
		}
		return c.proveState(sample, address)
	}
	samples := c.state.samples
	index, isExact := slices.BinarySearchFunc(samples, height, func(sample keptState, height chain.Height) int { return cmp.Compare(sample.height, height) })
	if index < len(samples) {
		later, err = proveIfNearest(samples[index])
	}
	if isExact {
		earlier = later
	} else if index > 0 && err == nil {
		earlier, err = proveIfNearest(samples[index-1])
	}
	return earlier, later, err
}

// ListAccountTransfers implements api.Backend.
func (c *Chain) ListAccountTransfers(_ context.Context, request api.HistoryRequest) (page api.HistoryPage, _ error) {
	blocks := c.listBlocks()
	blocks = blocks[:min(cmp.Or(int(request.ToHeight), len(blocks)), len(blocks))]
	for _, block := range blocks[min(max(int(request.From.Height), 1)-1, len(blocks)):] {
		var entries []api.HistoryEntry
		for index, entry := range block.Entries {
			if proof.IsInHistory(&entry, request.Address) {
				entries = append(entries, api.HistoryEntry{Entry: entry, Position: api.Position{Height: block.Commit.Height, Index: uint32(index)}, Time: block.Commit.Time})
			}
		}
		if fees, hasFees := proof.BuildFeeEntry(c.Network, &block.Commit); hasFees && request.Address == transfer.TreasuryAddress {
			entries = append(entries, fees)
		}
		for _, entry := range entries {
			if len(page.Entries) == request.Limit {
				page.Next = &entry.Position
				return page, nil
			}
			if !entry.IsBefore(request.From) {
				page.Entries = append(page.Entries, entry)
			}
		}
	}
	return page, nil
}

// ListActiveHeights implements api.Backend.
func (c *Chain) ListActiveHeights(_ context.Context, _ []chain.PublicKey, first, last chain.Height, limit int) []chain.Height {
	return api.ListHeights(first, last, limit)
}
