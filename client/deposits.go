package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// depositWaitTime is how long a node holds a request that has no deposit yet.
	depositWaitTime = 2 * time.Second
	// The entry counts of up to maxCountedAddresses prove a page. Each costs about as many bytes as
	// pageDelayPerAddress of a busy network's blocks, so pages are at least that far apart.
	maxCountedAddresses = 100
	pageDelayPerAddress = 10 * time.Millisecond
	// archiveTimeout limits the wait for a proved state. A stream lags if its last page ends with an older block than that.
	archiveTimeout = 5 * time.Second
	// After a failure of the histories, a stream filters fallbackBlockCount blocks before it tries them again.
	fallbackBlockCount = 1024
	// The histories of a lagging stream must cover minCatchUpLength blocks, which doubles while they have few entries.
	// A page with over maxPageEntryCount entries fails, since the blocks are then quicker and need less memory.
	minCatchUpLength  = 1024
	maxPageEntryCount = 1 << 16
	// maxBlockPause limits the time for which the blocks leave the link to the histories.
	maxBlockPause = time.Minute
)

var (
	errPageTooLong   = fmt.Errorf("the histories have over %d entries", maxPageEntryCount)
	errFallbackEnded = errors.New("the stream tries the histories again")
)

// DepositRange selects the applied transfers from other accounts to a set of addresses.
type DepositRange struct {
	// Addresses are 1 to 10,000 recipients.
	Addresses []Address
	// From is the Next of the last stored page. The zero value is the first block, which takes an archive node.
	// The stream fails with ErrForeignPosition if it is of another chain, or names none on a chain with a predecessor.
	From Position
	// Threshold is the lowest threshold at which a deposit must be final.
	Threshold Percent
	// SkipCompleteness lets any one node select the deposits, which spares a large set the download of every block. It is off because
	// that node can omit a deposit for good. Set it if every node is trusted. See journal/decisions/deposits-and-statements.md.
	SkipCompleteness bool
}

// DepositPage is a part of a stream of deposits.
type DepositPage struct {
	// Deposits are in the finalized order. There may be none.
	Deposits []HistoryEntry
	// Next is where the stream resumes. Store it in one transaction with the effects of Deposits.
	Next Position
}

// StreamDeposits yields each deposit once, in order, with a proof that none is omitted. It retries as StreamBlocks does.
// For up to 100 addresses and with an archive, it downloads only their entries and states. Otherwise, and while those are slow, it filters every block.
func (c *Client) StreamDeposits(ctx context.Context, selected DepositRange) iter.Seq2[DepositPage, error] {
	return func(yield func(DepositPage, error) bool) {
		threshold, err := resolveThreshold(selected.Threshold)
		if count := len(selected.Addresses); count == 0 || count > api.MaxDepositAddresses {
			err = fmt.Errorf("the range has %d addresses, expected 1 to %d", count, api.MaxDepositAddresses)
		}
		err = cmp.Or(err, c.checkStoredPosition(selected.From))
		reader := &depositReader{Client: c, threshold: threshold, isSelected: map[Address]bool{}, next: selected.From, catchUpLength: minCatchUpLength, yield: yield}
		for _, address := range selected.Addresses {
			reader.addresses, reader.isSelected[address] = append(reader.addresses, address), true
		}
		for reader.next.Height = max(reader.next.Height, 1); err == nil; {
			switch {
			case selected.SkipCompleteness:
				err = reader.readSelection(ctx)
			case len(reader.addresses) > maxCountedAddresses:
				err = reader.readBlocks(ctx, func() bool { return true })
			default:
				err = reader.readHistoriesOrBlocks(ctx)
			}
		}
		if !errors.Is(err, errVisitStopped) {
			yield(DepositPage{}, err)
		}
	}
}

type depositReader struct {
	*Client
	addresses  []Address
	isSelected map[Address]bool
	threshold  Percent
	next       Position
	// usesHistories is set if the last page is that of the histories, and isLagging if it ends with an old block.
	usesHistories, isLagging bool
	catchUpLength            Height
	// pageTime is the time of the last page's last block. No blocks are read beside the histories before blockPauseEnd.
	pageTime, blockPauseEnd time.Time
	// finalHeight is the result of the last GetFinalHeight. Only readHistories uses it.
	finalHeight Height
	yield       func(DepositPage, error) bool
}

// yieldPage yields the deposits among entries, which include all from r.next up to next, some perhaps twice.
func (r *depositReader) yieldPage(entries []api.HistoryEntry, next Position) error {
	entries = slices.DeleteFunc(entries, func(entry api.HistoryEntry) bool {
		return !proof.IsDeposit(&entry.Entry, r.isSelected) || entry.IsBefore(r.next) || !entry.IsBefore(next)
	})
	if r.next = next; !r.yield(DepositPage{exportHistoryEntries(r.getLatestNetwork(), sortEntries(entries)), r.addChainID(next)}, nil) {
		return errVisitStopped
	}
	return nil
}

func (r *depositReader) recordPageEnd(last *chain.Commit, usesHistories bool) {
	r.usesHistories, r.pageTime = usesHistories, last.Time.ToTime()
	r.isLagging = time.Since(r.pageTime) > archiveTimeout
}

// countedPage has the entries of all addresses up to the block of end, unless err is set.
type countedPage struct {
	entries []api.HistoryEntry
	end     chain.Commit
	err     error
}

// lagTrend has the lowest lag of a run of lagging pages of blocks, and the time of that measurement.
type lagTrend struct {
	minLag     time.Duration
	measuredAt time.Time
}

func startLagTrend(pageTime time.Time) lagTrend { return lagTrend{time.Since(pageTime), time.Now()} }

// recordPage returns for how long the lag has grown, if by over archiveTimeout, and otherwise 0.
// The first lagging page only starts the trend: after a stall of the chain, even the latest block is old.
func (t *lagTrend) recordPage(pageTime time.Time) time.Duration {
	if lag := time.Since(pageTime); lag <= t.minLag || t.minLag <= archiveTimeout {
		*t = startLagTrend(pageTime)
	} else if lag-t.minLag > archiveTimeout {
		return time.Since(t.measuredAt)
	}
	return 0
}

// readHistoriesOrBlocks yields the next page of the histories. If they are late or fail, it also yields the pages of the
// blocks, and then that of the histories only if it is still ahead. So neither source can hold back the other.
// Blocks that are slower than the chain may fill the link, so they pause for the histories as long as their lag has grown.
func (r *depositReader) readHistoriesOrBlocks(ctx context.Context) error {
	pageDelay := time.Duration(len(r.addresses)) * pageDelayPerAddress
	hedgeDelay, length := depositWaitTime+3*pageDelay, Height(1)
	if r.isLagging {
		if length = r.catchUpLength; !r.usesHistories {
			hedgeDelay = 0
		}
	} else if r.usesHistories && waitForDuration(ctx, pageDelay) == nil {
		waitContext, cancel := context.WithTimeout(ctx, 2*depositWaitTime)
		_, _ = r.requestSelection(waitContext, r.nodes.selectQueryNode(true, nil), false) // It only waits for a deposit, so it needs no check.
		cancel()
	}
	hedgeDelay = max(hedgeDelay, time.Until(r.blockPauseEnd))
	historyContext, cancelHistories := context.WithCancel(ctx)
	blockContext, cancelBlocks := context.WithCancel(ctx)
	var page countedPage
	var nextHeight atomic.Uint64
	first, done := r.next.Height, make(chan struct{})
	nextHeight.Store(uint64(first))
	go func() {
		defer close(done)
		if page = r.readHistories(historyContext, first, length, time.Now().Add(hedgeDelay)); page.err == nil && page.end.Height >= Height(nextHeight.Load()) {
			cancelBlocks()
		}
	}()
	defer func() {
		cancelHistories()
		cancelBlocks()
		<-done
	}()
	select {
	case <-done:
	case <-time.After(hedgeDelay):
	}
	var blockErr error
	endHeight := first + max(length, minCatchUpLength) // No page of the histories reaches it.
	if blockContext.Err() == nil {
		var trend lagTrend
		blockErr = r.readBlocks(blockContext, func() bool {
			nextHeight.Store(uint64(r.next.Height))
			if pause := min(trend.recordPage(r.pageTime), maxBlockPause); pause > 0 {
				r.blockPauseEnd = time.Now().Add(pause)
				select {
				case <-done:
					return false
				case <-time.After(pause):
					trend = startLagTrend(r.pageTime)
				}
			}
			select {
			case <-done:
				endHeight = min(endHeight, r.next.Height)
			default:
				if r.next.Height >= endHeight {
					cancelHistories()
				}
			}
			return r.next.Height < endHeight+fallbackBlockCount
		})
		if blockErr == nil || errors.Is(blockErr, errVisitStopped) {
			cancelHistories()
		}
	}
	<-done
	if errors.Is(page.err, errPageTooLong) {
		r.catchUpLength = minCatchUpLength
	} else if length > 1 && first+length <= r.finalHeight && len(page.entries) < maxPageEntryCount/2 {
		r.catchUpLength *= 2
	}
	switch {
	case errors.Is(blockErr, errVisitStopped):
		return blockErr
	case page.err == nil && page.end.Height >= r.next.Height:
		r.recordPageEnd(&page.end, true)
		return r.yieldPage(page.entries, Position{Height: page.end.Height + 1})
	case blockContext.Err() != nil:
		return context.Cause(ctx)
	default:
		return blockErr
	}
}

// readHistories returns the entries from height first on. They cover at least length blocks,
// or reach the final height, so that an archive cannot hold back the stream with short pages.
func (r *depositReader) readHistories(ctx context.Context, first, length Height, hedgeAt time.Time) countedPage {
	if length > 1 && r.finalHeight < first {
		heightContext, cancel := context.WithTimeout(ctx, archiveTimeout)
		r.finalHeight, _ = r.GetFinalHeight(heightContext, r.threshold) // Without it, the page ends at the next state.
		cancel()
	}
	stateContext, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	_, later, err := r.findEnclosingStates(stateContext, r.addresses[0], max(first, min(first+length-1, r.finalHeight)), false)
	if err != nil || later.IsActivation {
		return countedPage{err: cmp.Or(err, ErrUnsupported)} // The blocks before the activation have no counts.
	}
	proved, err := r.proveCommit(stateContext, min(later.Height, first+max(length, minCatchUpLength)-1), r.threshold, nil)
	if err != nil {
		return countedPage{err: err}
	}
	end := proved.commit
	if err := r.fetchEarlierEpochs(ctx, nil, first); err != nil {
		return countedPage{err: err}
	}
	// With leaked keys, a false count or entry in their epoch could hide a later deposit.
	minStateHeight := r.findMinStateHeight(first)
	histories, isComplete := make([][]api.HistoryEntry, len(r.addresses)), make([]bool, len(r.addresses))
	var entryCount atomic.Int64
	readRemaining := func(ctx context.Context, maxOpenCount int) error {
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(maxOpenCount)
		for index, address := range r.addresses {
			if isComplete[index] {
				continue
			}
			entryCount.Add(-int64(len(histories[index])))
			histories[index] = nil
			reads.Go(func() error {
				_, err := r.visitHistory(ctx, HistoryRange{Address: address, From: first, To: end.Height}, minStateHeight, func(entry *api.HistoryEntry) bool {
					histories[index] = append(histories[index], *entry)
					return entryCount.Add(1) <= maxPageEntryCount
				})
				if isComplete[index] = err == nil; errors.Is(err, errVisitStopped) {
					return errPageTooLong
				}
				return err
			})
		}
		return reads.Wait()
	}
	// An archive divides its budget among the open calls, so the histories get only one beside that of the blocks.
	parallelContext, cancelParallel := context.WithDeadline(ctx, hedgeAt)
	defer cancelParallel()
	if len(r.addresses) > 1 && parallelContext.Err() == nil {
		err = readRemaining(parallelContext, maxOpenProofGroupCount)
	}
	if err == nil || time.Until(hedgeAt) < deadlineMargin {
		err = readRemaining(ctx, 1)
	}
	return countedPage{slices.Concat(histories...), end, err}
}

// readBlocks yields the deposits of each page of blocks, until shouldContinue returns false after one.
func (r *depositReader) readBlocks(ctx context.Context, shouldContinue func() bool) error {
	isDeposit := func(entry *api.Entry) bool { return proof.IsDeposit(entry, r.isSelected) }
	err := r.visitPages(ctx, blockQuery{BlockRange{From: r.next.Height, Threshold: r.threshold, WithTransfers: true}, isDeposit}, func(page []*api.Block) error {
		last := &page[len(page)-1].Commit
		r.recordPageEnd(last, false)
		if err := r.yieldPage(selectEntries(page, isDeposit), Position{Height: last.Height + 1}); err != nil || shouldContinue() {
			return err
		}
		return errFallbackEnded
	})
	if errors.Is(err, errFallbackEnded) {
		return nil
	}
	return err
}

func (r *depositReader) requestSelection(ctx context.Context, target *node, withPath bool) (*bulrushv1.ReadDepositsResponse, error) {
	return callMethod(ctx, target, service.ReadDeposits, &bulrushv1.ReadDepositsRequest{
		Addresses: convert.EncodeList(r.addresses, func(address *Address) string { return address.String() }), From: convert.EncodePosition(&r.next),
		ThresholdPercent: uint32(r.threshold), WaitMs: convert.ToMilliseconds(depositWaitTime), WithPath: withPath,
	})
}

// readSelection yields the next page of one node.
func (r *depositReader) readSelection(ctx context.Context) error {
	policy := queryPolicy{preferred: &r.readNode, hedgeDelay: depositWaitTime + blockHedgeDelay}
	from := *r // A canceled call may still read it.
	received, err := queryStreamPage(ctx, r.Client, policy, r.next.Height, r.threshold, func(ctx context.Context, target *node) (api.HistoryPage, error) {
		response, err := from.requestSelection(ctx, target, true)
		next := convert.DecodePosition(response.GetNext())
		if err != nil || !from.next.IsBefore(next) {
			return api.HistoryPage{}, cmp.Or(err, errNoNewBlock)
		}
		entries, err := convert.DecodeList(response.GetEntries(), "entries", convert.DecodeHistoryEntry)
		if err != nil {
			return api.HistoryPage{}, markMalformed(err)
		}
		// A deposit after a limiting change must not hide the earlier ones.
		for ; ; entries, next = entries[:len(entries)/2], entries[len(entries)/2].Position {
			err := r.verifyEntries(ctx, target, r.threshold, entries, func(commit *chain.Commit, entry *api.HistoryEntry) error {
				return proof.VerifyDeposit(r.network.ChainID, commit, r.isSelected, entry)
			})
			if !errors.Is(err, ErrThresholdUnreachable) || !from.next.IsBefore(entries[len(entries)/2].Position) {
				return api.HistoryPage{Entries: entries, Next: &next}, err
			}
		}
	})
	if err != nil {
		return err
	}
	return r.yieldPage(received.Entries, *received.Next)
}
