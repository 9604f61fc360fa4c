package expiry

import (
	"fmt"
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// defaultMaxRebuiltKeys takes about 25 MB.
	defaultMaxRebuiltKeys = 1 << 19
	// maxRebuildDistance limits the blocks between a requested seal and the others of its rebuild.
	maxRebuildDistance = 2048
)

// processorLimiter paces a rebuild. An error of YieldProcessor aborts it.
type processorLimiter interface{ YieldProcessor() error }

// unbuiltSeal collects the keys of the seal of commit.
type unbuiltSeal struct {
	transfer.Segment
	commit *chain.Commit
}

// findUnbuiltSeal returns the index of the seal that covers key. The ranges of seals are adjacent.
func findUnbuiltSeal(seals []unbuiltSeal, key transfer.Key) int {
	return sort.Search(len(seals), func(index int) bool { return transfer.CompareKeys(key, seals[index].End) < 0 })
}

// rebuildSeals returns the seal of key. It stores that one and its missing neighbors, which need almost the same blocks.
func (p *Prover) rebuildSeals(limiter processorLimiter, key transfer.Key) (requested *replay.BlockSeal, _ error) {
	seals, err := p.planRebuild(limiter, key)
	if err == nil {
		seals, err = p.collectKeys(limiter, seals, key)
	}
	if err != nil {
		return nil, err
	}
	records := make([]*chunkstore.Record, len(seals))
	for index, unbuilt := range seals {
		slices.SortFunc(unbuilt.Keys, transfer.CompareKeys)
		seal, commit := transfer.BuildSeal(p.network.ChainID, unbuilt.Segment), unbuilt.commit
		if seal.GetRoot() != commit.SealRoot {
			return nil, fmt.Errorf("the stored blocks give the seal at height %d the root %s, expected %s", commit.Height, seal.GetRoot(), commit.SealRoot)
		}
		if records[index] = BuildRecord(seal, commit); seal.Contains(key) {
			requested = &replay.BlockSeal{Seal: seal, Height: commit.Height}
		}
		if err := limiter.YieldProcessor(); err != nil {
			return nil, err
		}
	}
	p.seals.InsertRecords(records)
	return requested, nil
}

// findSealHeight returns the lowest height of stored whose commit has sealed key, as the last one has.
func (p *Prover) findSealHeight(limiter processorLimiter, stored chain.HeightRange, key transfer.Key) (chain.Height, error) {
	low, high := stored.First, stored.Last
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
		if err := limiter.YieldProcessor(); err != nil {
			return 0, err
		}
	}
	return low, nil
}

// planRebuild returns the seal of key and the adjacent ones within half a window that are not stored, and whose windows are.
func (p *Prover) planRebuild(limiter processorLimiter, key transfer.Key) (seals []unbuiltSeal, _ error) {
	stored, firstStored, err := p.findWindowRange(key)
	if err != nil {
		return nil, err
	}
	height, err := p.findSealHeight(limiter, stored, key)
	if err != nil {
		return nil, err
	}
	heights := p.seals.ClipToGap(chain.HeightRange{
		First: max(stored.First, height-min(height, maxRebuildDistance)), Last: min(stored.Last, height+maxRebuildDistance),
	}, height)
	// The first commit is only the parent of the next. That of the genesis has sealed nothing.
	var commits []chain.Commit
	if heights.First == 1 {
		commits = append(commits, p.network.GetGenesisCommit())
	}
	readHeight := max(stored.First, heights.First-1)
	storedCommits, err := p.store.ReadCommits(readHeight, heights.Last)
	if err != nil {
		return nil, p.translateError(err, readHeight)
	}
	commits = append(commits, storedCommits...)
	halfWindow := p.network.Parameters.GetExpiryWindowSeconds() / 2
	for index := 1; index < len(commits); index++ {
		keys := transfer.KeyRange{Start: transfer.GetSealEnd(&commits[index-1]), End: transfer.GetSealEnd(&commits[index])}
		isNear := keys.End.ExpiresAt+halfWindow >= key.ExpiresAt && keys.Start.ExpiresAt <= key.ExpiresAt+halfWindow
		if keys.Start != keys.End && isNear && (stored.First == 1 || p.network.PrecedesWindow(firstStored, keys.Start.ExpiresAt)) {
			seals = append(seals, unbuiltSeal{Segment: transfer.Segment{KeyRange: keys}, commit: &commits[index]})
		}
	}
	if index := findUnbuiltSeal(seals, key); index == len(seals) || !seals[index].Contains(key) {
		return nil, &api.PrunedError{EarliestHeight: stored.First}
	}
	return seals, nil
}

// collectKeys reads the blocks of the windows of seals, from the last one down. While the keys
// exceed p.maxRebuiltKeys, it discards the seal that is farthest from that of key. It returns the others.
func (p *Prover) collectKeys(limiter processorLimiter, seals []unbuiltSeal, key transfer.Key) ([]unbuiltSeal, error) {
	var blockKeys []transfer.Key
	keyCount := 0
	for height := seals[len(seals)-1].commit.Height - 1; height > 0; height-- {
		record, err := p.store.ReadRecord(height)
		if err != nil {
			return nil, p.translateError(err, height)
		}
		keyRange := transfer.KeyRange{Start: seals[0].Start, End: seals[len(seals)-1].End}
		if p.network.PrecedesWindow(&record.Commit, keyRange.Start.ExpiresAt) {
			break
		}
		if blockKeys, err = p.ledger.AppendOrderedKeys(blockKeys[:0], keyRange, record.Payload, record.Outcomes); err != nil {
			return nil, fmt.Errorf("decode the stored block at height %d: %w", height, err)
		}
		for _, ordered := range blockKeys {
			seal := &seals[findUnbuiltSeal(seals, ordered)]
			seal.Keys = append(seal.Keys, ordered)
		}
		for keyCount += len(blockKeys); keyCount > p.maxRebuiltKeys && len(seals) > 1; {
			discarded := &seals[0]
			if 2*findUnbuiltSeal(seals, key) < len(seals) {
				discarded, seals = &seals[len(seals)-1], seals[:len(seals)-1]
			} else {
				seals = seals[1:]
			}
			keyCount, discarded.Keys = keyCount-len(discarded.Keys), nil
		}
		if err := limiter.YieldProcessor(); err != nil {
			return nil, err
		}
	}
	return seals, nil
}
