package rpctest

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// Server is an API server on a loopback port. The test's cleanup stops it.
type Server struct {
	*httptest.Server
	Handler *rpc.Handler
}

// StartServer serves config.Backend, or the chain itself if that is nil. To inject
// a fault, pass a backend that embeds the chain and overrides a method.
func (c *Chain) StartServer(tb testing.TB, config rpc.Config) *Server {
	config.Network = c.Network
	if config.Backend == nil {
		config.Backend = c
	}
	handler, err := rpc.NewHandler(config)
	if err != nil {
		tb.Fatal(err)
	}
	server := &Server{Server: httptest.NewUnstartedServer(handler), Handler: handler}
	server.Config = handler.NewServer(handler, nil)
	server.Start()
	tb.Cleanup(server.Stop)
	return server
}

// Stop closes the listener and every connection at once.
func (s *Server) Stop() {
	_ = s.Config.Close()
	s.Handler.Close()
}

// Submit implements api.Backend.
func (c *Chain) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	c.Order(slices.DeleteFunc(slices.Clone(request.Transfers), func(signed transfer.Transfer) bool { return !c.hasValidSignature(signed) })...)
	c.WatchTransfers(ctx, request, deliver)
}

func (c *Chain) hasValidSignature(signed transfer.Transfer) bool {
	return sigverify.New().VerifyAll([]chain.SignatureCheck{signed.GetSignatureCheck(signed.ComputeID(c.Network.ChainID))})
}

// WatchTransfers is Submit without the ordering: what a node does that accepts transfers and drops them.
func (c *Chain) WatchTransfers(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	open := map[int]chain.Hash{}
	for index, signed := range request.Transfers {
		open[index] = signed.ComputeID(c.Network.ChainID)
	}
	deliverDecided := func(isExpired bool) bool {
		var results []api.Result
		for index, id := range open {
			account, _ := c.GetAccount(ctx, request.Transfers[index].Sender)
			result, err := c.LookupTransfer(ctx, id, request.Threshold, request.WithInclusion)
			switch {
			case result.Status == api.StatusFinal:
			case err != nil && request.Transfers[index].Nonce < account.Nonce:
				result = api.Result{ID: id, Status: api.StatusRefused, Reason: api.ReasonStaleNonce}
				result.Conflict = c.FindConflict(request.Transfers[index])
			case !c.hasValidSignature(request.Transfers[index]):
				result = api.Result{ID: id, Status: api.StatusRefused, Reason: api.ReasonInvalidSignature}
			case isExpired:
				result = api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonTimeout}
			default:
				continue
			}
			result.RequestIndex = index
			results = append(results, result)
			delete(open, index)
		}
		if len(results) > 0 {
			deliver(results)
		}
		return len(open) == 0
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, request.Timeout)
		defer cancel()
		if c.waitUntil(ctx, func() bool { return deliverDecided(false) }) != nil {
			deliverDecided(true)
		}
	}()
}

// FindConflict returns the ordered transfer with the sender and nonce of signed, or nil.
func (c *Chain) FindConflict(signed transfer.Transfer) *api.Conflict {
	for _, block := range c.listBlocks() {
		for _, entry := range block.Entries {
			if entry.Transfer.Sender == signed.Sender && entry.Transfer.Nonce == signed.Nonce {
				result, _ := c.LookupTransfer(context.Background(), entry.ID, Threshold, true)
				return &api.Conflict{Transfer: *entry.Transfer, Result: result}
			}
		}
	}
	return nil
}

// LookupTransfer implements api.Backend.
func (c *Chain) LookupTransfer(_ context.Context, id chain.Hash, threshold chain.Percent, withInclusion bool) (api.Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position, found := c.positions[id]
	if !found {
		return api.Result{}, fmt.Errorf("transfer %s: %w", id, api.ErrNotFound)
	}
	if threshold > Threshold {
		return api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonPending}, nil
	}
	block := c.blocks[position.Height-1]
	result := api.Result{ID: id, Status: api.StatusFinal, Outcome: block.Entries[position.Index].Outcome, Height: position.Height, Index: position.Index, Threshold: Threshold}
	result.SignaturePrefix = block.Entries[position.Index].Transfer.GetSignaturePrefix()
	if withInclusion {
		result.Inclusion = api.Inclusion{Commit: &block.Commit, Path: block.tree.GetPath(int(position.Index))}
	}
	return result, nil
}

// GetAccount implements api.Backend.
func (c *Chain) GetAccount(_ context.Context, address chain.PublicKey) (api.Account, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	account := *c.getAccount(address)
	account.Height = chain.Height(len(c.blocks))
	return account, nil
}

// LocateAccount implements api.Backend. The chain has no snapshots.
func (c *Chain) LocateAccount(context.Context, chain.Height, chain.PublicKey) (api.AccountLocation, error) {
	return api.AccountLocation{}, api.ErrNotFound
}

// ReadSnapshotChunk implements api.Backend.
func (c *Chain) ReadSnapshotChunk(context.Context, chain.Height, uint32) ([]byte, error) {
	return nil, api.ErrNotFound
}

// ReadGenesisChunk implements api.Backend.
func (c *Chain) ReadGenesisChunk(index uint32) ([]byte, error) {
	if int(index) >= len(c.genesisChunks) {
		return nil, api.ErrNotFound
	}
	return slices.Clone(c.genesisChunks[index]), nil
}

// WaitForNewBlocks implements api.Backend. The chain is always current.
func (c *Chain) WaitForNewBlocks(context.Context) error { return nil }

// ListAccountTransfers implements api.Backend.
func (c *Chain) ListAccountTransfers(_ context.Context, request api.HistoryRequest) (page api.HistoryPage, _ error) {
	for _, block := range c.listBlocks() {
		for index, entry := range block.Entries {
			position := api.Position{Height: block.Commit.Height, Index: uint32(index)}
			if position.IsBefore(request.From) || (entry.Transfer.Sender != request.Address && entry.Transfer.Recipient != request.Address) {
				continue
			}
			if len(page.Entries) == request.Limit {
				page.Next = &position
				return page, nil
			}
			page.Entries = append(page.Entries, api.HistoryEntry{Entry: entry, Position: position})
		}
	}
	return page, nil
}

// GetFinalHeight implements api.Backend.
func (c *Chain) GetFinalHeight(threshold chain.Percent) chain.Height {
	if threshold > Threshold {
		return 0
	}
	return chain.Height(len(c.listBlocks()))
}

// WaitForHeightStatus implements api.Backend.
func (c *Chain) WaitForHeightStatus(context.Context, chain.Percent) (api.HeightStatus, error) {
	return api.HeightCurrent, nil
}

// WaitUntilFinal implements api.Backend.
func (c *Chain) WaitUntilFinal(ctx context.Context, height chain.Height, threshold chain.Percent) error {
	return c.waitUntil(ctx, func() bool { return c.GetFinalHeight(threshold) >= height })
}

// ReadBlock implements api.Backend. The caller may modify the block.
func (c *Chain) ReadBlock(_ context.Context, height chain.Height, threshold chain.Percent, withTransfers bool) (*api.Block, error) {
	if height > c.GetFinalHeight(threshold) {
		return nil, api.ErrNotFound
	}
	block := c.listBlocks()[height-1].Block
	block.Entries = slices.Clone(block.Entries)
	for index, entry := range block.Entries {
		block.Entries[index].Transfer = nil
		if withTransfers {
			block.Entries[index].Transfer = new(*entry.Transfer)
		}
	}
	return &block, nil
}

// ReadBlockHeader implements api.Backend.
func (c *Chain) ReadBlockHeader(ctx context.Context, height chain.Height, threshold chain.Percent) (*api.Block, error) {
	block, err := c.ReadBlock(ctx, height, threshold, false)
	if err == nil {
		block.Entries = nil
	}
	return block, err
}

// ReadPayload implements api.Backend.
func (c *Chain) ReadPayload(_ context.Context, height chain.Height, threshold chain.Percent) ([]byte, error) {
	if height > c.GetFinalHeight(threshold) {
		return nil, api.ErrNotFound
	}
	return c.listBlocks()[height-1].payload, nil
}

// WaitForCommitChain implements api.Backend. It uses the next block's certificate if that block exists.
func (c *Chain) WaitForCommitChain(ctx context.Context, height chain.Height, threshold chain.Percent, _ bool) (*api.CommitChain, error) {
	if err := c.WaitUntilFinal(ctx, max(height, 1), threshold); err != nil {
		return nil, err
	}
	blocks := c.listBlocks()
	if height == 0 || int(height) == len(blocks) {
		return &api.CommitChain{Certificate: blocks[len(blocks)-1].getCertificate()}, nil
	}
	return &api.CommitChain{Commits: []chain.Commit{blocks[height-1].Commit}, Certificate: blocks[height].getCertificate()}, nil
}

// FindSummitChain implements api.Backend. The chain has only certificates.
func (c *Chain) FindSummitChain(chain.Height, chain.Percent) *api.CommitChain { return nil }

// GetStatus implements api.Backend.
func (c *Chain) GetStatus() api.NodeStatus {
	return api.NodeStatus{
		State: "voting", ChainID: c.Network.ChainID, IsValidator: true, Threshold: chain.NetworkThreshold, FinalizedHeight: c.GetFinalHeight(1), EarliestHeight: 1,
		ReachableWeight: 3, QuorumWeight: 3, TotalWeight: ValidatorCount, MissingValidators: []chain.ValidatorIndex{3},
	}
}

// ListPeers implements api.Backend.
func (c *Chain) ListPeers() []api.Peer {
	return []api.Peer{{PublicKey: c.Network.Validators.Keys[3], IsValidator: true, ValidatorIndex: 3, Weight: 1, Name: "v3", Problem: "outbound: connection refused", LastRound: -1}}
}

// ListEvidence implements api.Backend.
func (c *Chain) ListEvidence() []*chain.Evidence { return []*chain.Evidence{c.BuildEvidence()} }

// GetGenesis implements api.Backend.
func (c *Chain) GetGenesis() []byte { return c.Genesis }
