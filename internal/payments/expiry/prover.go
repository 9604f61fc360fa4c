// Package expiry finds the seals that prove that transfers have expired.
//
// The ledger holds the latest seals in memory. Any other is rebuilt from the stored blocks of its
// window and checked against its commit, so a node stores nothing for it.
package expiry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// rebuiltSealCount is the number of rebuilt seals that stay in memory. One takes at most 1.3 MB.
const rebuiltSealCount = 4

// Prover is safe for concurrent use.
type Prover struct {
	network *chain.Network
	ledger  *ledger.Ledger
	store   *blockstore.Store

	mutex sync.Mutex
	// rebuilt is ordered from oldest to newest.
	rebuilt []*replay.BlockSeal
}

// NewProver returns a prover for the blocks that state has executed and store holds.
func NewProver(network *chain.Network, state *ledger.Ledger, store *blockstore.Store) *Prover {
	return &Prover{network: network, ledger: state, store: store}
}

// IsSealed reports whether a stored block has sealed key.
func (p *Prover) IsSealed(key transfer.Key) bool {
	return isSealedBy(key, new(p.store.GetLastCommit()))
}

func isSealedBy(key transfer.Key, commit *chain.Commit) bool {
	return transfer.CompareKeys(key, transfer.GetSealEnd(commit)) < 0
}

// ProveKeys returns one proof for each key, for which IsSealed must be true. The error is an
// *api.PrunedError if a necessary block is not stored.
func (p *Prover) ProveKeys(ctx context.Context, keys []transfer.Key) ([]api.ExpiryProof, error) {
	proofs := make([]api.ExpiryProof, len(keys))
	for first, key := range keys {
		if proofs[first].Height != 0 {
			continue
		}
		seal, err := p.findSeal(ctx, key)
		if err != nil {
			return nil, err
		}
		for index := first; index < len(keys); index++ {
			if seal.Contains(keys[index]) {
				proofs[index].Height = seal.Height
				proofs[index].Absence, _ = seal.ProveAbsence(keys[index])
			}
		}
	}
	return proofs, nil
}

func (p *Prover) findSeal(ctx context.Context, key transfer.Key) (*replay.BlockSeal, error) {
	if seal := p.ledger.FindRecentSeal(key); seal != nil {
		return seal, nil
	}
	if seal := p.findRebuiltSeal(key); seal != nil {
		return seal, nil
	}
	height, err := p.findSealHeight(key)
	if err != nil {
		return nil, err
	}
	seal, err := p.rebuildSeal(ctx, height)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rebuilt = append(slices.Delete(p.rebuilt, 0, max(0, len(p.rebuilt)+1-rebuiltSealCount)), seal)
	return seal, nil
}

func (p *Prover) findRebuiltSeal(key transfer.Key) *replay.BlockSeal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.rebuilt, func(seal *replay.BlockSeal) bool { return seal.Contains(key) }); index >= 0 {
		return p.rebuilt[index]
	}
	return nil
}

// findSealHeight returns the lowest stored height whose commit has sealed key.
func (p *Prover) findSealHeight(key transfer.Key) (chain.Height, error) {
	for _, stored := range p.store.ListRanges() {
		low, high := stored.First, stored.Last+1
		for low < high {
			middle := low + (high-low)/2
			commit, err := p.store.ReadCommit(middle)
			if err != nil {
				return 0, p.translateError(err, middle)
			}
			if isSealedBy(key, &commit) {
				high = middle
			} else {
				low = middle + 1
			}
		}
		if low <= stored.Last {
			return low, nil
		}
	}
	return 0, &api.PrunedError{EarliestHeight: p.store.GetLastCommit().Height + 1}
}

// rebuildSeal returns the seal of the commit at height.
func (p *Prover) rebuildSeal(ctx context.Context, height chain.Height) (*replay.BlockSeal, error) {
	commit, err := p.store.ReadCommit(height)
	if err != nil {
		return nil, p.translateError(err, height)
	}
	parent, err := p.store.ReadCommit(height - 1)
	if err != nil {
		return nil, p.translateError(err, height-1)
	}
	content := transfer.Segment{KeyRange: transfer.KeyRange{Start: transfer.GetSealEnd(&parent), End: transfer.GetSealEnd(&commit)}}
	if content.Keys, err = p.listOrderedKeys(ctx, content.KeyRange, parent.Height); err != nil {
		return nil, err
	}
	slices.SortFunc(content.Keys, transfer.CompareKeys)
	seal := transfer.BuildSeal(p.network.ChainID, content)
	if seal.GetRoot() != commit.SealRoot {
		return nil, fmt.Errorf("the stored blocks give the seal at height %d the root %s, expected %s", height, seal.GetRoot(), commit.SealRoot)
	}
	return &replay.BlockSeal{Seal: seal, Height: height}, nil
}

// listOrderedKeys returns the keys of keyRange that the blocks up to lastHeight have ordered.
func (p *Prover) listOrderedKeys(ctx context.Context, keyRange transfer.KeyRange, lastHeight chain.Height) (keys []transfer.Key, _ error) {
	earliest := transfer.Transfer{ExpiresAt: keyRange.Start.ExpiresAt}
	for height := lastHeight; height > 0; height-- {
		// Each block is one step of the caller's CPU budget.
		if contextErr, err := quota.RunBetweenSteps(ctx, ctx.Err); contextErr != nil || err != nil {
			return nil, cmp.Or(contextErr, err)
		}
		record, err := p.store.ReadRecord(height)
		if err != nil {
			return nil, p.translateError(err, height)
		}
		if !record.Commit.IsExtended || earliest.IsEarly(record.Commit.Time, p.network.Parameters.GetExpiryWindowSeconds()) {
			break
		}
		if keys, err = p.ledger.AppendOrderedKeys(keys, keyRange, record.Payload, record.Outcomes); err != nil {
			return nil, fmt.Errorf("decode the stored block at height %d: %w", height, err)
		}
	}
	return keys, nil
}

// translateError returns an *api.PrunedError if err reports that the block at height is not stored.
func (p *Prover) translateError(err error, height chain.Height) error {
	if !errors.Is(err, blockstore.ErrPruned) {
		return err
	}
	gap, _ := p.store.ListGaps().FindNext(height)
	return &api.PrunedError{EarliestHeight: gap.Last + 1}
}
