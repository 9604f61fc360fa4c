package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// A stored certificate covers up to proofGroupLength heights, so each group of that length is proved in sequence.
	proofGroupLength       = 32
	maxOpenProofGroupCount = 16
	// hedgeDelayPerEntry is the time per entry after which a further archive joins a download.
	hedgeDelayPerEntry = 100 * time.Microsecond
	// maxCachedEntryCount limits a historyCache to about 40 MB, unless one segment is longer.
	maxCachedEntryCount = 1 << 17
)

// getArchivePolicy returns the policy of a call that few nodes support.
func (c *Client) getArchivePolicy() queryPolicy {
	return queryPolicy{preferred: &c.archiveNode, count: confirmationCount, callsEveryNode: true}
}

// segmentReader downloads the entries of address between two proved states. It takes all of them
// from one URL, so that a wrong count shows which one is faulty, unless that archive reports a gap.
type segmentReader struct {
	client         *Client
	address        Address
	earlier, later *accountproof.Account
	keepsPaths     bool
	// requiresLinks applies verifyAncestry to the commit of each entry. A forged one could fill the count, and so hide a later one.
	requiresLinks bool
	onProgress    func()
	// archiveCount counts the nodes that have served a first page and have further ones.
	archiveCount atomic.Int64

	mutex sync.Mutex
	// partialEntries holds the verified entries of the archives that have gaps.
	partialEntries []api.HistoryEntry
}

func (r *segmentReader) readEntries(ctx context.Context) ([]api.HistoryEntry, error) {
	if r.earlier.EntryCount == r.later.EntryCount {
		return nil, nil
	}
	return runQuery(ctx, r.client.Inspector, r.client.getArchivePolicy(), r.readFromNode)
}

// readFromNode verifies each page while it requests the next.
func (r *segmentReader) readFromNode(ctx context.Context, target *node) ([]api.HistoryEntry, error) {
	var pages [][]api.HistoryEntry
	entryCount, expectedCount := uint64(0), r.later.EntryCount-r.earlier.EntryCount
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(2)
	var err, gapErr error
	for from := (&api.Position{Height: r.earlier.Height + 1}); from != nil && err == nil; {
		if len(pages) == 1 && gapErr == nil {
			hedgeDelay := defaultStragglerTimeout + time.Duration(expectedCount)*hedgeDelayPerEntry
			_ = waitForDuration(ctx, time.Duration(r.archiveCount.Add(1)-1)*hedgeDelay) // The next call reports the end of ctx.
		}
		var page []api.HistoryEntry
		start := *from
		page, from, err = r.fetchEntries(ctx, target, start)
		// The count shows whether a gap of the archive hides an entry.
		if pruned, isPruned := errors.AsType[*PrunedError](convert.DecodeError(err)); isPruned && start.Height < pruned.EarliestHeight {
			if gapErr, err = err, nil; pruned.EarliestHeight <= r.later.Height {
				from = &api.Position{Height: pruned.EarliestHeight}
			}
		}
		pages = append(pages, page)
		checks.Go(func() error { return r.verifyPage(ctx, target, page) })
		if entryCount += uint64(len(page)); entryCount >= expectedCount {
			break
		}
	}
	if err := cmp.Or(checks.Wait(), err); err != nil {
		return nil, err
	}
	entries := slices.Concat(pages...)
	if entryCount < expectedCount && gapErr != nil {
		if entries = r.mergePartialEntries(entries); uint64(len(entries)) < expectedCount {
			return nil, gapErr
		}
	}
	return entries, proof.VerifyHistoryPositions(r.earlier, r.later, entries)
}

// mergePartialEntries adds entries to partialEntries and returns all of those in order.
func (r *segmentReader) mergePartialEntries(entries []api.HistoryEntry) []api.HistoryEntry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.partialEntries = sortEntries(slices.Concat(r.partialEntries, entries))
	return r.partialEntries
}

// sortEntries also removes repeated entries.
func sortEntries(entries []api.HistoryEntry) []api.HistoryEntry {
	slices.SortFunc(entries, func(a, b api.HistoryEntry) int { return a.Compare(b.Position) })
	return slices.CompactFunc(entries, func(a, b api.HistoryEntry) bool { return a.Position == b.Position })
}

// fetchEntries returns the entries that a count includes, and the start of the next page.
func (r *segmentReader) fetchEntries(ctx context.Context, target *node, from api.Position) (entries []api.HistoryEntry, next *api.Position, _ error) {
	response, err := callMethod(ctx, target, service.ListAccountTransfers, &bulrushv1.ListAccountTransfersRequest{
		Address: r.address.String(), From: convert.EncodePosition(&from), ToHeight: uint64(r.later.Height),
		Limit: api.MaxHistoryLimit, WithPath: true, ThresholdPercent: uint32(DefaultThreshold),
	})
	entries, decodingErr := convert.DecodeList(response.GetEntries(), "entries", convert.DecodeHistoryEntry)
	if err = cmp.Or(err, markMalformed(decodingErr)); err != nil {
		return nil, nil, err
	}
	if response.GetNext() != nil {
		next = new(convert.DecodePosition(response.GetNext()))
	}
	isOutside := func(entry api.HistoryEntry) bool { return entry.IsBefore(from) || entry.Height > r.later.Height }
	if slices.ContainsFunc(entries, isOutside) || (next != nil && (isOutside(api.HistoryEntry{Position: *next}) || *next == from || (len(entries) == 0 && next.Height == from.Height))) {
		return nil, nil, fmt.Errorf("%w: the history page from height %d, index %d leaves its range or does not advance", ErrInvalid, from.Height, from.Index)
	}
	return slices.DeleteFunc(entries, func(entry api.HistoryEntry) bool { return entry.Transfer != nil && entry.Transfer.HasNonce() }), next, nil
}

func (r *segmentReader) verifyPage(ctx context.Context, source *node, page []api.HistoryEntry) error {
	err := r.client.verifyEntries(ctx, source, DefaultThreshold, page, func(commit *chain.Commit, entry *api.HistoryEntry) error {
		err := proof.VerifyHistoryEntry(r.client.getLatestNetwork(), commit, r.address, entry)
		if err == nil && r.requiresLinks {
			err = r.client.verifyAncestry(ctx, commit, r.onProgress)
		}
		if !r.keepsPaths {
			entry.Path = nil
		}
		return err
	})
	if err == nil {
		r.onProgress()
	}
	return err
}

// verifyEntries checks the signatures of entries from source, and applies verify to each with the proved commit of its height.
func (c *Client) verifyEntries(ctx context.Context, source *node, threshold Percent, entries []api.HistoryEntry, verify func(*chain.Commit, *api.HistoryEntry) error) error {
	if err := c.verifySignatures(entries...); err != nil {
		return err
	}
	groups := map[Height][]*api.HistoryEntry{}
	for index := range entries {
		key := entries[index].Height / proofGroupLength
		groups[key] = append(groups[key], &entries[index])
	}
	proofs, ctx := errgroup.WithContext(ctx)
	proofs.SetLimit(maxOpenProofGroupCount)
	for _, group := range groups {
		proofs.Go(func() error {
			for _, entry := range group {
				if proved, err := c.proveCommit(ctx, entry.Height, threshold, source); err != nil {
					return err
				} else if err := verify(&proved.commit, entry); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return proofs.Wait()
}

// historySegment has every entry of an account from firstHeight to the height of end. It is immutable.
type historySegment struct {
	// earlierHeight is that of the state from which the entries were counted.
	earlierHeight, firstHeight Height
	end                        accountproof.Account
	entries                    []api.HistoryEntry
	// isLinked is the requiresLinks of its reader.
	isLinked bool
}

// historyCache holds the segment of each address that was verified last. The zero value is ready to use.
type historyCache struct {
	// maxSegmentLength, unless it is 0, replaces defaultMaxSegmentLength. Only tests set it.
	maxSegmentLength uint64
	byAddress        sync.Map
	// addedSize counts the entries since the last eviction, and each segment as one more.
	addedSize atomic.Int64
}

// findSegment returns a segment that includes height or ends just below it, or nil.
func (c *historyCache) findSegment(address Address, height Height) *historySegment {
	value, _ := c.byAddress.Load(address)
	if segment, found := value.(*historySegment); found && segment.firstHeight <= height && height <= segment.end.Height+1 {
		return segment
	}
	return nil
}

func (c *historyCache) addSegment(address Address, segment *historySegment) {
	if size := int64(len(segment.entries) + 1); c.addedSize.Add(size) > maxCachedEntryCount {
		c.addedSize.Store(size + c.evictEntries())
	}
	c.byAddress.Store(address, segment)
}

// evictEntries keeps only the last states, from which a stream counts its next page, and returns their number.
func (c *historyCache) evictEntries() (keptCount int64) {
	for address, value := range c.byAddress.Range {
		if segment := value.(*historySegment); keptCount < maxCachedEntryCount/16 {
			c.byAddress.CompareAndSwap(address, value, &historySegment{earlierHeight: segment.earlierHeight, firstHeight: segment.end.Height + 1, end: segment.end, isLinked: segment.isLinked})
			keptCount++
		} else {
			c.byAddress.Delete(address)
		}
	}
	return keptCount
}
