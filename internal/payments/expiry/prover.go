// Package expiry finds the seals that prove that transfers have expired.
//
// A node stores the seal of each block that it executes, so a proof reads one part of one seal, whatever
// the window and the rate. A seal that is not stored is rebuilt from the blocks of its window, together
// with its neighbors, and then stored: one that precedes this format, or whose block was fetched or whose file was lost.
package expiry

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// maxCachedCommits limits Prover.boundaryCommits.
const maxCachedCommits = 256

// ErrNeedsRebuild reports a seal that is not stored, and that ProveKeys can rebuild.
var ErrNeedsRebuild = errors.New("the seal is not stored")

// Prover is safe for concurrent use.
type Prover struct {
	network *chain.Network
	ledger  *ledger.Ledger
	store   *blockstore.Store
	seals   *chunkstore.Store

	// rebuildSlot has an element during a rebuild, and after Close.
	rebuildSlot  chan struct{}
	rebuildQueue rebuildQueue
	// lifetime ends at Close.
	lifetime  context.Context
	cancel    context.CancelFunc
	closeOnce sync.Once
	// maxRebuiltKeys limits the memory of a rebuild.
	maxRebuiltKeys int

	mutex sync.Mutex
	// boundaryCommits caches the commits at the ends of the stored ranges.
	boundaryCommits map[chain.Height]chain.Commit
}

// NewProver returns a prover for the blocks that state has executed and store holds. seals has the results of BuildRecord.
func NewProver(network *chain.Network, state *ledger.Ledger, store *blockstore.Store, seals *chunkstore.Store) *Prover {
	prover := &Prover{
		network: network, ledger: state, store: store, seals: seals,
		rebuildSlot: make(chan struct{}, 1), maxRebuiltKeys: defaultMaxRebuiltKeys, boundaryCommits: map[chain.Height]chain.Commit{},
	}
	prover.lifetime, prover.cancel = context.WithCancel(context.Background())
	return prover
}

// Close returns once no rebuild runs or can start.
func (p *Prover) Close() {
	p.cancel()
	p.closeOnce.Do(func() { p.rebuildSlot <- struct{}{} })
}

// IsSealed reports whether a stored block has sealed key.
func (p *Prover) IsSealed(key transfer.Key) bool {
	return isSealedBy(key, new(p.store.GetLastCommit()))
}

func isSealedBy(key transfer.Key, commit *chain.Commit) bool {
	return transfer.CompareKeys(key, transfer.GetSealEnd(commit)) < 0
}

// PrecedesStoredBlocks reports whether key had expired at the first stored block, so that no stored block orders it.
func (p *Prover) PrecedesStoredBlocks(key transfer.Key) bool {
	ranges := p.store.ListRanges()
	if len(ranges) == 0 {
		return false
	}
	first, err := p.readBoundaryCommit(ranges[0].First)
	return err == nil && first.IsExtended && (&transfer.Transfer{ExpiresAt: key.ExpiresAt}).IsExpired(first.Time)
}

// ProveKeys returns one proof for each key, for which IsSealed must be true. It waits for the rebuild of a
// seal between two steps of the task of ctx. The error is an *api.PrunedError if a necessary block is not stored.
func (p *Prover) ProveKeys(ctx context.Context, keys []transfer.Key) ([]api.ExpiryProof, error) {
	return p.proveKeysFor(ctx, requesterAnonymous, keys)
}

// ProveSignedKeys is ProveKeys for transfers that an account has signed. Its rebuilds preempt those of ProveKeys.
func (p *Prover) ProveSignedKeys(ctx context.Context, keys []transfer.Key) ([]api.ExpiryProof, error) {
	return p.proveKeysFor(ctx, requesterAccount, keys)
}

func (p *Prover) proveKeysFor(ctx context.Context, requester requesterKind, keys []transfer.Key) ([]api.ExpiryProof, error) {
	proofs := make([]api.ExpiryProof, len(keys))
	for first := range keys {
		for proofs[first].Height == 0 {
			err := cmp.Or(ctx.Err(), quota.GetTask(ctx).BeginStep())
			if err == nil {
				err = p.ProveWithStoredSeal(keys[first:], proofs[first:])
			}
			if errors.Is(err, ErrNeedsRebuild) {
				result, stepErr := quota.RunBetweenSteps(ctx, func() rebuildResult { return p.waitForRebuild(ctx, requester, keys[first]) })
				if err = cmp.Or(result.err, stepErr); result.seal != nil {
					proveWithSeal(result.seal, keys[first:], proofs[first:])
				}
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return proofs, nil
}

// proveWithSeal sets the proof of each key that seal covers.
func proveWithSeal(seal *replay.BlockSeal, keys []transfer.Key, proofs []api.ExpiryProof) {
	for index, key := range keys {
		if seal.Contains(key) {
			proofs[index].Height = seal.Height
			proofs[index].Absence, _ = seal.ProveAbsence(key)
		}
	}
}

// ProveWithStoredSeal sets the proof of each key that the seal of keys[0] covers. It reads memory
// or a few parts of a file, and returns ErrNeedsRebuild where ProveKeys would wait.
func (p *Prover) ProveWithStoredSeal(keys []transfer.Key, proofs []api.ExpiryProof) error {
	if seal := p.ledger.FindRecentSeal(keys[0]); seal != nil {
		proveWithSeal(seal, keys, proofs)
		return nil
	}
	isFound, err := p.seals.ReadByKey(keys[0], func(record *chunkstore.Reader) error {
		if !p.store.HasBlock(record.Height) {
			return p.translateError(blockstore.ErrPruned, record.Height)
		}
		for index, key := range keys {
			if record.Keys.Contains(key) {
				part, err := readPart(record, key)
				if err != nil {
					return err
				}
				proofs[index].Height = record.Height
				proofs[index].Absence, _ = part.ProveAbsence(p.network.ChainID, key)
			}
		}
		return nil
	})
	if isFound || err != nil {
		return err
	}
	_, _, err = p.findWindowRange(keys[0])
	return cmp.Or(err, ErrNeedsRebuild)
}

// findWindowRange returns the stored range that has the seal and the window of key, and its first commit. It usually reads no block.
func (p *Prover) findWindowRange(key transfer.Key) (chain.HeightRange, *chain.Commit, error) {
	for _, stored := range p.store.ListRanges() {
		last, err := p.readBoundaryCommit(stored.Last)
		if err != nil {
			return stored, nil, err
		} else if !isSealedBy(key, &last) {
			continue
		}
		first, err := p.readBoundaryCommit(stored.First)
		if err == nil && stored.First != 1 && !p.network.PrecedesWindow(&first, key.ExpiresAt) {
			err = &api.PrunedError{EarliestHeight: stored.First}
		}
		return stored, &first, err
	}
	return chain.HeightRange{}, nil, &api.PrunedError{EarliestHeight: p.store.GetLastCommit().Height + 1}
}

func (p *Prover) readBoundaryCommit(height chain.Height) (chain.Commit, error) {
	if last := p.store.GetLastCommit(); last.Height == height {
		return last, nil
	}
	p.mutex.Lock()
	commit, isCached := p.boundaryCommits[height]
	p.mutex.Unlock()
	if isCached {
		return commit, nil
	}
	commit, err := p.store.ReadCommit(height)
	if err != nil {
		return commit, p.translateError(err, height)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.boundaryCommits) == maxCachedCommits {
		clear(p.boundaryCommits)
	}
	p.boundaryCommits[height] = commit
	return commit, nil
}

// translateError returns an *api.PrunedError if err reports that the block at height is not stored.
func (p *Prover) translateError(err error, height chain.Height) error {
	if !errors.Is(err, blockstore.ErrPruned) {
		return err
	}
	gap, _ := p.store.ListGaps().FindNext(height)
	return &api.PrunedError{EarliestHeight: gap.Last + 1}
}
