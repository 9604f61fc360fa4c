package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// defaultMaxSegmentLength is the number of entries above which a range is split at a state that an archive can prove.
const defaultMaxSegmentLength = 1 << 14

// errVisitStopped ends a stream whose consumer needs no further element.
var errVisitStopped = errors.New("the consumer of the stream has stopped")

var errActivated = errors.New("the next block has rules version 2")

// HistoryRange selects a part of an account's history.
type HistoryRange struct {
	// Address is the account.
	Address Address
	// From is the first height; 0 selects 1.
	From Height
	// To is the last height. 0 selects one that covers every transfer that was final before the call.
	To Height
	// Timeout is the longest time without progress; 0 selects DefaultTimeout.
	Timeout time.Duration
	// NewestFirst reverses the order. The entries from before rules version 2 are then read first, and held in memory.
	NewestFirst bool
}

// StreamHistory yields the entries of an account in the finalized order, from archive nodes. An entry is yielded only once
// it is proved at DefaultThreshold that none before it is omitted, added, reordered or changed. An error is the last element.
// ErrStale follows the entries up to the latest block that has a proof.
//
// The cost is that of the account's entries in the range, and of up to 512 more and one block at each end.
// Blocks from before the activation of rules version 2 have no entry counts, so each is downloaded.
func (c *Client) StreamHistory(ctx context.Context, selected HistoryRange) iter.Seq2[HistoryEntry, error] {
	return func(yield func(HistoryEntry, error) bool) {
		_, err := c.visitHistory(ctx, selected, 0, func(entry *api.HistoryEntry) bool { return yield(exportHistoryEntry(c.getLatestNetwork(), entry), nil) })
		if err != nil && !errors.Is(err, errVisitStopped) {
			yield(HistoryEntry{}, err)
		}
	}
}

// ListAccountTransfers returns a page of StreamHistory. A last page can come with ErrStale.
// The client keeps the latest verified entries, so that the next page and a poller download only new ones.
func (c *Client) ListAccountTransfers(ctx context.Context, request HistoryRequest) (page HistoryPage, err error) {
	if request.Limit < 0 || request.Limit > api.MaxHistoryLimit {
		return HistoryPage{}, fmt.Errorf("history limit is %d, expected 0 to %d", request.Limit, api.MaxHistoryLimit)
	}
	if err := c.checkPositionChain(request.From); err != nil {
		return HistoryPage{}, err
	}
	selected := HistoryRange{Address: request.Address, From: request.From.Height, To: request.ToHeight}
	page.FinalHeight, err = c.visitHistory(ctx, selected, 0, func(entry *api.HistoryEntry) bool {
		if len(page.Entries) == cmp.Or(request.Limit, api.DefaultHistoryLimit) {
			page.Next = new(c.addChainID(entry.Position))
		} else if !entry.IsBefore(request.From) {
			page.Entries = append(page.Entries, exportHistoryEntry(c.getLatestNetwork(), entry))
		}
		return page.Next == nil
	})
	switch {
	case errors.Is(err, errVisitStopped):
		return page, nil
	case err != nil && !errors.Is(err, ErrStale):
		return HistoryPage{}, err
	case request.ToHeight == 0 && page.FinalHeight < request.From.Height && request.From.Index != 0:
		page.Next = new(c.addChainID(request.From))
	case request.ToHeight == 0:
		// A poller that continues after FinalHeight must not get an entry twice from a node that is further behind.
		page.FinalHeight = max(page.FinalHeight, max(request.From.Height, 1)-1)
	}
	return page, err
}

// historyReader is the state of one visitHistory.
type historyReader struct {
	HistoryRange
	client *Client
	visit  func(*api.HistoryEntry) bool
	// progressTimer cancels the reader's context after Timeout without progress.
	progressTimer *time.Timer
	// minStateHeight is the lowest height of a state from which entries may be counted.
	minStateHeight Height
	// requiresLinks is that of the Client at the first height.
	requiresLinks bool
	// deferred holds the entries below From that NewestFirst visits last.
	deferred []api.HistoryEntry
}

// visitHistory calls visit for each entry of selected, until it returns false, and returns the range's last height.
// It fails if it would count the entries from a state below minStateHeight.
func (c *Client) visitHistory(ctx context.Context, selected HistoryRange, minStateHeight Height, visit func(*api.HistoryEntry) bool) (Height, error) {
	selected.From, selected.Timeout = max(selected.From, 1), cmp.Or(selected.Timeout, DefaultTimeout)
	timeoutErr := fmt.Errorf("no progress for %s: %w", selected.Timeout, context.DeadlineExceeded)
	var end *accountproof.Account
	var staleErr error
	if selected.To == 0 {
		latestContext, cancel := context.WithTimeoutCause(ctx, selected.Timeout, timeoutErr)
		defer cancel()
		var latest latestReport
		if latest, staleErr = c.findLatestState(latestContext, selected.Address); latest.source == nil {
			return 0, staleErr
		}
		selected.To, end = Height(latest.GetHeight()), &latest.state.Account
	}
	if selected.From > selected.To {
		return selected.To, staleErr
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reader := &historyReader{selected, c, visit, time.AfterFunc(selected.Timeout, func() { cancel(timeoutErr) }), minStateHeight, false, nil}
	defer reader.progressTimer.Stop()
	if err := reader.visitRange(ctx, end); err != nil {
		return selected.To, fmt.Errorf("history from height %d to %d: %w", selected.From, selected.To, err)
	}
	return selected.To, staleErr
}

// visitRange visits the whole range. end is the state at To, or nil if that height may not be final yet.
func (r *historyReader) visitRange(ctx context.Context, end *accountproof.Account) error {
	if end == nil {
		if err := r.client.visitPages(ctx, blockQuery{BlockRange: BlockRange{From: r.To, To: r.To, HeadersOnly: true}}, func([]*api.Block) error { return nil }); err != nil {
			return fmt.Errorf("wait until block %d is final: %w", r.To, err)
		}
	}
	var start accountproof.Account
	var err error
	if r.requiresLinks, err = r.client.decideLinks(ctx, r.From); err == nil {
		start, err = r.advanceToCountedState(ctx)
	}
	if err == nil && r.From <= r.To && end == nil {
		var later provedState
		_, later, err = r.client.findNearestStates(ctx, r.Address, r.To, false)
		end = &later.Account
	}
	if err == nil && r.From <= r.To {
		err = r.visitSegments(ctx, &start, end)
	}
	if err != nil {
		return err
	}
	return r.visitEntries(r.deferred)
}

// advanceToCountedState visits the entries that are cached or have no count, and returns a state below the new From.
func (r *historyReader) advanceToCountedState(ctx context.Context) (accountproof.Account, error) {
	if cached := r.client.histories.findSegment(r.Address, r.From); cached != nil && cached.earlierHeight >= r.minStateHeight && (cached.isLinked || !r.requiresLinks) {
		return cached.end, r.visitPrefix(cached.entries, cached.end.Height)
	}
	firstHeight := r.From
	if err := r.visitUncountedBlocks(ctx); err != nil || r.From > firstHeight || r.From == 1 {
		return accountproof.Account{Height: r.From - 1}, err
	}
	earlier, _, err := r.client.findNearestStates(ctx, r.Address, r.From-1, false)
	if err == nil && earlier.Height < r.minStateHeight {
		err = fmt.Errorf("the nearest provable state is at height %d, expected at least %d", earlier.Height, r.minStateHeight)
	} else if err == nil && r.requiresLinks {
		err = r.client.linkState(ctx, &earlier, r.recordProgress)
	}
	return earlier.Account, err
}

func (r *historyReader) recordProgress() { r.progressTimer.Reset(r.Timeout) }

// visitUncountedBlocks visits the blocks from before the activation of rules version 2.
func (r *historyReader) visitUncountedBlocks(ctx context.Context) error {
	if r.client.network.Parameters.Rules >= chain.RulesVersion2 {
		return nil
	}
	if first, err := r.client.proveCommit(ctx, r.From, DefaultThreshold, nil); err != nil || first.commit.IsExtended {
		return err
	}
	isInHistory := func(entry *api.Entry) bool { return proof.IsInHistory(entry, r.Address) }
	err := r.client.visitPages(ctx, blockQuery{BlockRange{From: r.From, To: r.To, WithTransfers: true}, isInHistory}, func(page []*api.Block) error {
		if page = slices.DeleteFunc(page, func(block *api.Block) bool { return block.Commit.IsExtended }); len(page) == 0 {
			return errActivated
		}
		return r.visitPrefix(selectEntries(page, isInHistory), page[len(page)-1].Commit.Height)
	})
	if errors.Is(err, errActivated) {
		return nil
	}
	return err
}

// visitSegments visits the part of the range that is between two states.
func (r *historyReader) visitSegments(ctx context.Context, earlier, later *accountproof.Account) error {
	if max(r.From, earlier.Height+1) > min(r.To, later.Height) {
		return nil
	}
	if later.EntryCount > earlier.EntryCount+cmp.Or(r.client.histories.maxSegmentLength, defaultMaxSegmentLength) {
		below, above, err := r.client.findNearestStates(ctx, r.Address, earlier.Height+(later.Height-earlier.Height+1)/2, false)
		if err == nil && r.requiresLinks {
			err = cmp.Or(r.client.linkState(ctx, &below, r.recordProgress), r.client.linkState(ctx, &above, r.recordProgress))
		}
		if err != nil {
			return err
		}
		for _, middle := range []*accountproof.Account{&below.Account, &above.Account} {
			if earlier.Height < middle.Height && middle.Height < later.Height {
				halves := [][2]*accountproof.Account{{earlier, middle}, {middle, later}}
				if r.NewestFirst {
					slices.Reverse(halves)
				}
				if err := r.visitSegments(ctx, halves[0][0], halves[0][1]); err != nil {
					return err
				}
				return r.visitSegments(ctx, halves[1][0], halves[1][1])
			}
		}
	}
	reader := segmentReader{client: r.client, address: r.Address, earlier: earlier, later: later, requiresLinks: r.requiresLinks, onProgress: r.recordProgress}
	entries, err := reader.readEntries(ctx)
	if err != nil {
		return err
	}
	r.client.histories.addSegment(r.Address, &historySegment{earlierHeight: earlier.Height, firstHeight: max(r.From, earlier.Height+1), end: *later, entries: entries, isLinked: r.requiresLinks})
	return r.visitEntries(r.clipEntries(entries))
}

// clipEntries returns those of entries that are in the range.
func (r *historyReader) clipEntries(entries []api.HistoryEntry) []api.HistoryEntry {
	start := sort.Search(len(entries), func(index int) bool { return entries[index].Height >= r.From })
	return entries[start:max(start, sort.Search(len(entries), func(index int) bool { return entries[index].Height > r.To }))]
}

// visitPrefix takes the entries up to lastHeight, and moves From beyond that.
func (r *historyReader) visitPrefix(entries []api.HistoryEntry, lastHeight Height) error {
	if entries, r.From = r.clipEntries(entries), lastHeight+1; r.NewestFirst {
		entries, r.deferred = nil, append(r.deferred, entries...)
	}
	return r.visitEntries(entries)
}

// visitEntries does not count the consumer's time toward Timeout.
func (r *historyReader) visitEntries(entries []api.HistoryEntry) error {
	r.progressTimer.Stop()
	defer r.progressTimer.Reset(r.Timeout)
	for index := range entries {
		if r.NewestFirst {
			index = len(entries) - 1 - index
		}
		if !r.visit(&entries[index]) {
			return errVisitStopped
		}
	}
	return nil
}
