// Package rpctest serves an in-memory chain through real API servers, for the
// tests of clients. Its certificates have real signatures.
package rpctest

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// ValidatorCount validators of weight 1 exist.
	ValidatorCount = 4
	// Threshold is the threshold of every certificate, which three validators sign.
	Threshold chain.Percent = 41
	// InitialBalance is the balance of every address before its first transfer.
	InitialBalance = 1_000_000
	// WindowSeconds is the expiry window. It is so long that only AdvanceTime makes a transfer expire.
	WindowSeconds = 3600
	// genesisAccountCount is the number of indexes of DeriveKey("account", index) whose InitialBalance has a proof.
	genesisAccountCount = 16
)

// Chain orders each transfer at once, and has blocks only for transfers and AdvanceTime. Its clock is that
// of the process plus an offset. It is safe for concurrent use.
type Chain struct {
	Network *chain.Network
	// Genesis is the contents of the genesis file.
	Genesis       []byte
	validatorKeys []*keys.PrivateKey
	history       *membership.History
	// laterKeys maps the public keys of ReplaceKey to their private keys.
	laterKeys sync.Map
	// defaultExpiry is the expiry of SignTransfer.
	defaultExpiry uint64

	mutex sync.Mutex
	// changed is closed and replaced with each new block.
	changed   chan struct{}
	blocks    []*storedBlock
	accounts  map[chain.PublicKey]*api.Account
	positions map[chain.Hash]api.Position
	state     provableState
	// unsealedKeys holds the ordered transfers that no block has sealed.
	unsealedKeys []transfer.Key
	clockOffset  time.Duration
	isStalled    bool
	// pending holds the transfers that arrived during a stall.
	pending []transfer.Transfer
}

type storedBlock struct {
	api.Block
	seal           *transfer.Seal
	tree           *transfer.Tree
	getCertificate func() *chain.Certificate
}

// DeriveKey returns the same key for the same label and index.
func DeriveKey(label string, index int) *keys.PrivateKey {
	return keys.FromSeed(chain.HashParts(0, fmt.Appendf(nil, "%s %d", label, index)))
}

// NewChain returns a chain without blocks. Chains with different names have different validators.
func NewChain(tb testing.TB, name string) *Chain {
	return newChain(tb, name, chain.GetDefaultParameters())
}

func newChain(tb testing.TB, name string, parameters chain.Parameters) *Chain {
	c := &Chain{
		changed: make(chan struct{}), accounts: map[chain.PublicKey]*api.Account{transfer.TreasuryAddress: {Exists: true}},
		positions: map[chain.Hash]api.Position{}, defaultExpiry: uint64(time.Now().Unix()) + WindowSeconds/2,
	}
	var validators []genesis.Validator
	for index := range ValidatorCount {
		c.validatorKeys = append(c.validatorKeys, DeriveKey(name, index))
		validators = append(validators, genesis.Validator{Name: fmt.Sprint("v", index), Key: c.validatorKeys[index].GetPublicKey(), Weight: 1, Address: fmt.Sprint("127.0.0.1:", index+1)})
	}
	var accounts []genesis.Account
	for index := range genesisAccountCount {
		accounts = append(accounts, genesis.Account{Address: DeriveKey("account", index).GetPublicKey(), Balance: InitialBalance})
	}
	c.state.addGenesisAccounts(accounts)
	parameters.ExpiryWindowSeconds, parameters.ChurnPercent = WindowSeconds, 100
	summary, err := genesis.SummarizeAccounts(genesis.StreamAccounts(accounts))
	if err == nil {
		document := genesis.New(name, parameters, validators, summary)
		document.CreatedAt = uint32(time.Now().Truncate(24 * time.Hour).Unix())
		document.Governance = membership.Governance{Threshold: 1, Keys: []chain.PublicKey{DeriveKey("governance", 0).GetPublicKey()}}
		c.Genesis, err = json.Marshal(document)
	}
	if err == nil {
		c.Network, err = genesis.Parse(c.Genesis)
	}
	if err != nil {
		tb.Fatal(err)
	}
	c.history = membership.NewHistory(membership.GetState(c.Network), sigverify.New())
	return c
}

// SignTransfer returns a transfer from DeriveKey("account", senderIndex) to the account
// with the next index. It expires half a window after the creation of the chain.
func (c *Chain) SignTransfer(senderIndex int, paymentID, amount uint64) transfer.Transfer {
	key := DeriveKey("account", senderIndex)
	signed := transfer.Transfer{
		Sender: key.GetPublicKey(), Recipient: DeriveKey("account", senderIndex+1).GetPublicKey(), Amount: amount,
		PaymentID: paymentID, ExpiresAt: c.defaultExpiry, MaxFee: c.Network.Parameters.TransferFee,
	}
	signed.Sign(c.Network.ChainID, key)
	return signed
}

// getAccount requires the mutex.
func (c *Chain) getAccount(address chain.PublicKey) *api.Account {
	if c.accounts[address] == nil {
		c.accounts[address] = &api.Account{Exists: true, Balance: InitialBalance}
	}
	return c.accounts[address]
}

// GetTime returns the time that the next block would have.
func (c *Chain) GetTime() chain.Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getNextTime()
}

// getNextTime requires the mutex.
func (c *Chain) getNextTime() chain.Timestamp {
	return max(c.getLastCommit().Time, types.NewTimestamp(time.Now().Add(c.clockOffset)))
}

// getLastCommit requires the mutex.
func (c *Chain) getLastCommit() chain.Commit {
	if len(c.blocks) == 0 {
		return c.Network.GetGenesisCommit()
	}
	return c.blocks[len(c.blocks)-1].Commit
}

// AdvanceTime moves the clock forward, and appends an empty block unless the chain is stalled.
func (c *Chain) AdvanceTime(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clockOffset += duration
	if !c.isStalled {
		c.appendBlock(c.getNextTime(), nil)
	}
}

// SetStalled stops the blocks, or resumes them with one that has the pending transfers that have not expired.
func (c *Chain) SetStalled(isStalled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStalled = isStalled; !isStalled {
		now := c.getNextTime()
		c.appendBlock(now, c.executePending(now))
	}
}

// Order appends one block with the transfers that can execute, if there are any. A stalled chain keeps them pending.
func (c *Chain) Order(transfers ...transfer.Transfer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending = append(c.pending, transfers...); c.isStalled {
		return
	}
	now := c.getNextTime()
	if entries := c.executePending(now); len(entries) > 0 {
		c.appendBlock(now, entries)
	}
}

// executePending returns the entries of the next block. It requires the mutex.
func (c *Chain) executePending(now chain.Timestamp) (entries []api.Entry) {
	fee := c.getLatestNetwork().Parameters.TransferFee
	for _, offered := range c.pending {
		id, sender := offered.ComputeID(c.Network.ChainID), c.getAccount(offered.Sender)
		if _, isOrdered := c.positions[id]; isOrdered || offered.IsExpired(now) || offered.IsEarly(now, WindowSeconds) || min(offered.MaxFee, sender.Balance) < fee {
			continue
		}
		c.positions[id] = api.Position{Height: chain.Height(len(c.blocks) + 1), Index: uint32(len(entries))}
		c.unsealedKeys = append(c.unsealedKeys, transfer.Key{ExpiresAt: offered.ExpiresAt, ID: id})
		entry := api.Entry{ID: id, Outcome: transfer.InsufficientFunds, Transfer: new(offered)}
		if sender.Balance -= fee; offered.Amount <= sender.Balance {
			entry.Outcome, sender.Balance = transfer.Applied, sender.Balance-offered.Amount
			c.getAccount(offered.Recipient).Balance += offered.Amount
		}
		entries = append(entries, entry)
	}
	c.pending = nil
	return entries
}

// sealExpired returns the seal of the block after previous. It requires the mutex.
func (c *Chain) sealExpired(previous *chain.Commit, now chain.Timestamp) *transfer.Seal {
	var sealed transfer.Segment
	sealed.Start, sealed.End = transfer.Key{ExpiresAt: previous.SealEndTime}, transfer.Key{ExpiresAt: now.ToSeconds() + 1}
	c.unsealedKeys = slices.DeleteFunc(c.unsealedKeys, func(key transfer.Key) bool {
		isSealed := sealed.Contains(key)
		if isSealed {
			sealed.Keys = append(sealed.Keys, key)
		}
		return isSealed
	})
	slices.SortFunc(sealed.Keys, transfer.CompareKeys)
	return transfer.BuildSeal(c.Network.ChainID, sealed)
}

// appendBlock requires the mutex.
func (c *Chain) appendBlock(now chain.Timestamp, entries []api.Entry) {
	c.appendBlockWith(&chain.Block{Time: now}, entries)
}

// appendBlockWith completes header, which has its time. It requires the mutex.
func (c *Chain) appendBlockWith(header *chain.Block, entries []api.Entry) {
	previous, leaves := c.getLastCommit(), make([]chain.Hash, len(entries))
	for index, entry := range entries {
		leaves[index] = transfer.HashLeaf(entry.ID, entry.Outcome)
	}
	tree, seal := transfer.BuildTree(leaves), c.sealExpired(&previous, header.Time)
	network := c.getLatestNetwork()
	header.Rules, header.Era, header.Height, header.Parent = chain.LatestRulesVersion, network.FirstEra, previous.Height+1, previous.BlockID
	commit := network.BeginCommit(&previous, header.Seal())
	commit.OutcomeRoot, commit.OutcomeCount = tree.GetRoot(), uint32(len(entries))
	commit.SealEndTime, commit.SealRoot = seal.End.ExpiresAt, seal.GetRoot()
	commit.StateRoot = c.addBlockToState(&commit, entries)
	c.storeBlock(header, commit, entries, tree, seal)
}

// storeBlock requires the mutex.
func (c *Chain) storeBlock(header *chain.Block, commit chain.Commit, entries []api.Entry, tree *transfer.Tree, seal *transfer.Seal) {
	c.blocks = append(c.blocks, &storedBlock{
		Block: api.Block{Commit: commit, Header: header.AppendHeader(nil), Era: header.Era, Threshold: Threshold, Entries: entries}, tree: tree, seal: seal,
		getCertificate: sync.OnceValue(func() *chain.Certificate { return c.Certify(commit, ValidatorCount-1) }),
	})
	close(c.changed)
	c.changed = make(chan struct{})
}

// Certify returns the headers of the first signerCount validators for commit.
func (c *Chain) Certify(commit chain.Commit, signerCount int) *chain.Certificate {
	network := c.history.FindByHeight(commit.Height).Network
	body := &chain.HeaderBody{Era: network.FirstEra, Phase: chain.PhaseConfirmation, Vote: commit.BlockID, Finalized: commit.BlockID, CommitHash: commit.ComputeHash()}
	body.Seal(c.Network.ChainID)
	certificate := &chain.Certificate{Commit: commit}
	for index, key := range c.listValidatorKeys(network)[:signerCount] {
		header := &chain.Header{Body: body, Creator: chain.ValidatorIndex(index)}
		header.Sign(key)
		certificate.Headers = append(certificate.Headers, header)
	}
	return certificate
}

// BuildSummitProof returns a one-level proof by all validators for the block at height.
func (c *Chain) BuildSummitProof(height chain.Height) *chain.SummitProof {
	proof := testkit.NewSummitProof(c.Network, c.listBlocks()[height-1].Commit, nil, 0, 1, 2, 3)
	return testkit.SignSummitProof(c.Network, proof, c.validatorKeys)
}

// BuildEvidence returns two conflicting headers of validator 0.
func (c *Chain) BuildEvidence() *chain.Evidence {
	return chain.NewEvidence(*c.Certify(chain.Commit{Height: 1}, 1).Headers[0], *c.Certify(chain.Commit{Height: 2}, 1).Headers[0])
}

func (c *Chain) listBlocks() []*storedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clip(c.blocks)
}

// waitUntil calls isDone now and after each new block, until it returns true.
func (c *Chain) waitUntil(ctx context.Context, isDone func() bool) error {
	for {
		c.mutex.Lock()
		changed := c.changed
		c.mutex.Unlock()
		if isDone() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
