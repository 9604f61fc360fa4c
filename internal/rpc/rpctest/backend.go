package rpctest

import (
	"context"
	"fmt"
	"iter"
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
	deliverDecided := func(isTimedOut bool) bool {
		var results []api.Result
		for index, id := range open {
			signed := &request.Transfers[index]
			isSealed := c.findSeal(transfer.Key{ExpiresAt: signed.ExpiresAt, ID: id}) != nil
			result, err := c.LookupTransfer(ctx, id, request.Threshold, request.WithInclusion)
			switch {
			case result.Status == api.StatusFinal:
			case !c.hasValidSignature(*signed):
				result = api.Result{ID: id, Status: api.StatusRefused, Reason: api.ReasonInvalidSignature}
			case err != nil && isSealed:
				result = api.Result{ID: id, Status: api.StatusExpired}
			case signed.MaxFee < c.getLatestNetwork().Parameters.TransferFee:
				result = api.Result{ID: id, Status: api.StatusRefused, Reason: api.ReasonFeeTooLow}
			case signed.IsEarly(c.GetTime(), c.Network.Parameters.GetExpiryWindowSeconds()):
				result = api.Result{ID: id, Status: api.StatusRefused, Reason: api.ReasonNotYetValid}
			case isTimedOut:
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
	result.Time, result.Fee = block.Commit.Time, c.history.FindByHeight(block.Commit.Height).Network.Parameters.TransferFee
	if withInclusion {
		result.Inclusion = api.Inclusion{Commit: &block.Commit, Path: block.tree.GetPath(int(position.Index))}
	}
	return result, nil
}

// WaitForNewBlocks implements api.Backend. The chain is always current.
func (c *Chain) WaitForNewBlocks(context.Context) error { return nil }

// GetOwnThreshold implements api.Backend.
func (c *Chain) GetOwnThreshold() chain.Percent { return c.GetStatus().Threshold }

// GetFinalHeight implements api.Backend.
func (c *Chain) GetFinalHeight(threshold chain.Percent) chain.Height {
	if threshold > Threshold {
		return 0
	}
	return chain.Height(len(c.listBlocks()))
}

// GetFinalHeightForCaller implements api.Backend.
func (c *Chain) GetFinalHeightForCaller(_ context.Context, threshold chain.Percent) chain.Height {
	return c.GetFinalHeight(threshold)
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

// ReadExpiryProofs implements api.Backend.
func (c *Chain) ReadExpiryProofs(ctx context.Context, keys []transfer.Key, threshold chain.Percent) ([]api.ExpiryProof, error) {
	proofs := make([]api.ExpiryProof, len(keys))
	for index, key := range keys {
		if err := c.waitUntil(ctx, func() bool { return c.findSeal(key) != nil && threshold <= Threshold }); err != nil {
			return nil, err
		}
		sealing := c.findSeal(key)
		proofs[index].Height = sealing.Commit.Height
		proofs[index].Absence, _ = sealing.seal.ProveAbsence(key)
	}
	return proofs, nil
}

// findSeal returns the block that has sealed key, or nil.
func (c *Chain) findSeal(key transfer.Key) *storedBlock {
	for _, block := range slices.Backward(c.listBlocks()) {
		if transfer.CompareKeys(key, block.seal.End) >= 0 {
			break
		}
		if block.seal.Contains(key) {
			return block
		}
	}
	return nil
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

// FollowCollectedProofs implements api.Backend. The chain collects none.
func (c *Chain) FollowCollectedProofs(ctx context.Context) iter.Seq[*api.CommitChain] {
	return func(func(*api.CommitChain) bool) { <-ctx.Done() }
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
