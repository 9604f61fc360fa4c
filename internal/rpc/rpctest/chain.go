// Package rpctest serves an in-memory chain through real API servers, for the
// tests of clients. Its certificates have real signatures.
package rpctest

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const (
	// ValidatorCount validators of weight 1 exist.
	ValidatorCount = 4
	// Threshold is the threshold of every certificate, which three validators sign.
	Threshold chain.Percent = 41
	// InitialBalance is the balance of every address before its first transfer.
	InitialBalance = 1_000_000
	// genesisAccountCount is the number of indexes of DeriveKey("account", index) whose InitialBalance has a proof.
	genesisAccountCount = 16
)

// Chain orders a transfer as soon as it has the sender's lower nonces. It is safe for concurrent use.
type Chain struct {
	Network *chain.Network
	// Genesis is the contents of the genesis file.
	Genesis       []byte
	validatorKeys []*keys.PrivateKey
	// genesisChunks is the only chunk of the genesis accounts.
	genesisChunks [][]byte

	mutex sync.Mutex
	// changed is closed and replaced with each new block.
	changed   chan struct{}
	blocks    []*storedBlock
	accounts  map[chain.PublicKey]*api.Account
	pending   map[chain.PublicKey]map[uint64]transfer.Transfer
	positions map[chain.Hash]api.Position
}

type storedBlock struct {
	api.Block
	payload        []byte
	tree           *transfer.Tree
	getCertificate func() *chain.Certificate
}

// DeriveKey returns the same key for the same label and index.
func DeriveKey(label string, index int) *keys.PrivateKey {
	return keys.FromSeed(chain.HashParts(0, fmt.Appendf(nil, "%s %d", label, index)))
}

// NewChain returns a chain without blocks. Chains with different names have different validators.
func NewChain(tb testing.TB, name string) *Chain { return NewChainWithFillers(tb, name, 0) }

// NewChainWithFillers is NewChain with fillerCount more genesis accounts, which have no keys.
func NewChainWithFillers(tb testing.TB, name string, fillerCount int) *Chain {
	c := &Chain{
		changed: make(chan struct{}), accounts: map[chain.PublicKey]*api.Account{},
		pending: map[chain.PublicKey]map[uint64]transfer.Transfer{}, positions: map[chain.Hash]api.Position{},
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
	for index := range fillerCount {
		filler := genesis.Account{Address: accounts[0].Address, Balance: InitialBalance}
		binary.BigEndian.PutUint64(filler.Address[:], uint64(index))
		accounts = append(accounts, filler)
	}
	for chunk := range slices.Chunk(accounts, genesis.ChunkAccountCount) {
		var records []byte
		for _, account := range chunk {
			records = binary.BigEndian.AppendUint64(append(records, account.Address[:]...), account.Balance)
		}
		c.genesisChunks = append(c.genesisChunks, records)
	}
	summary, err := genesis.SummarizeAccounts(genesis.StreamAccounts(accounts))
	if err == nil {
		c.Genesis, err = json.Marshal(genesis.New(name, chain.GetDefaultParameters(), validators, summary))
	}
	if err == nil {
		c.Network, err = genesis.Parse(c.Genesis)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return c
}

// SignTransfer returns a transfer from DeriveKey("account", senderIndex) to the account with the next index.
func (c *Chain) SignTransfer(senderIndex int, nonce, amount uint64) transfer.Transfer {
	key := DeriveKey("account", senderIndex)
	signed := transfer.Transfer{Sender: key.GetPublicKey(), Recipient: DeriveKey("account", senderIndex+1).GetPublicKey(), Amount: amount, Nonce: nonce}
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

// Order appends one block with the transfers that have become executable, if there are any.
func (c *Chain) Order(transfers ...transfer.Transfer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var entries []api.Entry
	var dropped []transfer.Transfer
	for _, offered := range transfers {
		sender := c.getAccount(offered.Sender)
		if c.pending[offered.Sender] == nil {
			c.pending[offered.Sender] = map[uint64]transfer.Transfer{}
		}
		queue := c.pending[offered.Sender]
		if offered.Nonce >= sender.Nonce {
			queue[offered.Nonce] = offered
		} else {
			dropped = append(dropped, offered)
		}
		for next, found := queue[sender.Nonce]; found; next, found = queue[sender.Nonce] {
			delete(queue, sender.Nonce)
			sender.Nonce++
			entry := api.Entry{ID: next.ComputeID(c.Network.ChainID), Outcome: transfer.InsufficientFunds, Transfer: new(next)}
			if next.Amount <= sender.Balance {
				entry.Outcome, sender.Balance = transfer.Applied, sender.Balance-next.Amount
				c.getAccount(next.Recipient).Balance += next.Amount
			}
			entries = append(entries, entry)
		}
	}
	if len(entries) > 0 {
		c.appendBlock(entries, dropped)
	}
}

// EncodePayload returns a payload without account indexes.
func EncodePayload(transfers ...transfer.Transfer) []byte {
	payload := binary.BigEndian.AppendUint16([]byte{transfer.PayloadVersion}, uint16(len(transfers)))
	for _, signed := range transfers {
		payload = append(append(payload, 0), signed.Sender[:]...)
		payload = append(append(payload, 0), signed.Recipient[:]...)
		payload = append(binary.AppendUvarint(binary.AppendUvarint(payload, signed.Amount), signed.Nonce), signed.Signature[:]...)
	}
	return payload
}

func (c *Chain) appendBlock(entries []api.Entry, dropped []transfer.Transfer) {
	previous := c.Network.GetGenesisCommit()
	if len(c.blocks) > 0 {
		previous = c.blocks[len(c.blocks)-1].Commit
	}
	height, leaves := previous.Height+1, make([]chain.Hash, len(entries))
	var ordered []transfer.Transfer
	for index, entry := range entries {
		ordered = append(ordered, *entry.Transfer)
		leaves[index], c.positions[entry.ID] = transfer.HashLeaf(entry.ID, entry.Outcome), api.Position{Height: height, Index: uint32(index)}
	}
	tree, payload := transfer.BuildTree(leaves), EncodePayload(append(ordered, dropped...)...)
	header := (&chain.Block{Height: height, Parent: previous.BlockID, PayloadHash: chain.HashPayload(payload), PayloadSize: uint32(len(payload))}).Seal()
	commit := chain.Commit{Height: height, BlockID: header.ID, Previous: previous.ComputeHash(), OutcomeRoot: tree.GetRoot(), OutcomeCount: uint32(len(entries))}
	c.blocks = append(c.blocks, &storedBlock{
		Block: api.Block{Commit: commit, Header: header.Append(nil), Threshold: Threshold, Entries: entries}, tree: tree, payload: payload,
		getCertificate: sync.OnceValue(func() *chain.Certificate { return c.Certify(commit, ValidatorCount-1) }),
	})
	close(c.changed)
	c.changed = make(chan struct{})
}

// Certify returns the headers of the first signerCount validators for commit.
func (c *Chain) Certify(commit chain.Commit, signerCount int) *chain.Certificate {
	body := &chain.HeaderBody{Phase: chain.PhaseConfirmation, Vote: commit.BlockID, Finalized: commit.BlockID, CommitHash: commit.ComputeHash()}
	body.Seal(c.Network.ChainID)
	certificate := &chain.Certificate{Commit: commit}
	for index, key := range c.validatorKeys[:signerCount] {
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
