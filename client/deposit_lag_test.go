package client

import (
	"cmp"
	"context"
	"iter"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// slowStateBackend responds to the reads of past states after delay.
type slowStateBackend struct {
	*rpctest.Chain
	delay time.Duration
}

func (b slowStateBackend) ProveEnclosingStates(ctx context.Context, address Address, height Height) (earlier, later api.AccountProof, err error) {
	if err := waitForDuration(ctx, b.delay); err != nil {
		return earlier, later, err
	}
	return b.Chain.ProveEnclosingStates(ctx, address, height)
}

// latestStateBackend proves no past state, like a validator.
type latestStateBackend struct{ api.Backend }

func (latestStateBackend) ProveEnclosingStates(context.Context, Address, Height) (earlier, later api.AccountProof, _ error) {
	return earlier, later, api.ErrUnsupported
}

// buildChainWithStates returns a chain whose blocks are a minute old, and all have a provable state.
func buildChainWithStates(t *testing.T, blockCount int) *rpctest.Chain {
	ledger := rpctest.NewChain(t, "test")
	for range blockCount {
		extendChain(ledger, 1)
		ledger.KeepState()
	}
	time.Sleep(time.Minute)
	return ledger
}

// expectDepositsWithin reads the deposits of account 1 with one stream, and returns the number of its pages.
func expectDepositsWithin(t *testing.T, ledger *rpctest.Chain, timeout time.Duration, backends ...api.Backend) (pageCount int) {
	t.Helper()
	expected := deriveDeposits(t, ledger, getTestAddress(1))
	client, _ := startClient(t, ledger, Config{}, backends...)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var deposits []HistoryEntry
	for page, err := range client.StreamDeposits(ctx, DepositRange{Addresses: []Address{getTestAddress(1)}}) {
		if deposits, pageCount = append(deposits, page.Deposits...), pageCount+1; err != nil || page.Next.Height > ledger.GetFinalHeight(1) {
			break
		}
	}
	if !reflect.DeepEqual(deposits, expected) {
		t.Fatalf("the stream yielded %d deposits within %s, expected %d", len(deposits), timeout, len(expected))
	}
	return pageCount
}

func TestSlowArchiveDoesNotThrottleADepositStream(t *testing.T) {
	runCases(t, map[string]time.Duration{"before the hedge": depositWaitTime / 3, "after the hedge": archiveTimeout / 2}, func(t *testing.T, delay time.Duration) {
		ledger := buildChainWithStates(t, 80)
		validator := latestStateBackend{validatorBackend{slowReadBackend{ledger, 0}}}
		expectDepositsWithin(t, ledger, 10*time.Second, validator, validator, slowStateBackend{ledger, delay})
	})
}

func TestSlowHistoryYieldsToTheBlocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChainWithStates(t, 80)
		validator := latestStateBackend{validatorBackend{slowReadBackend{ledger, 0}}}
		expectDepositsWithin(t, ledger, 10*time.Second, validator, validator, slowReadBackend{ledger, DefaultTimeout / 2})
	})
}

func TestPagesOfALaggingDepositStreamGrow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &countingBackend{Chain: rpctest.NewChain(t, "test")}
		for height := range 7 * minCatchUpLength {
			if backend.AdvanceTime(0); height%256 == 0 {
				backend.KeepState()
			}
		}
		extendChain(backend.Chain, 1)
		time.Sleep(time.Minute)
		if pageCount := expectDepositsWithin(t, backend.Chain, time.Second, backend); pageCount != 4 || backend.blockCount.Load() != 0 {
			t.Errorf("the stream took %d pages and %d blocks, expected 4 and none", pageCount, backend.blockCount.Load())
		}
	})
}

func TestEvictionKeepsTheCountsOfADepositStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &countingBackend{Chain: buildChain(t, 100)}
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		nextPage, stop := iter.Pull2(client.StreamDeposits(t.Context(), DepositRange{Addresses: []Address{getTestAddress(0), getTestAddress(2)}}))
		defer stop()
		// Each block has one entry of each address.
		countEntriesOfNextPage := func() int64 {
			extendChain(backend.Chain, 1)
			backend.entryCount.Store(0)
			_, err, _ := nextPage()
			expectNoError(t, err)
			return backend.entryCount.Load()
		}
		countEntriesOfNextPage()
		if count := countEntriesOfNextPage(); count != 2 {
			t.Fatalf("a page of one block downloaded %d entries before the eviction, expected 2", count)
		}
		// This is the count after a long stream. It leaves space for one more segment of one entry.
		client.histories.addedSize.Store(maxCachedEntryCount - 2)
		if count := countEntriesOfNextPage() + countEntriesOfNextPage(); count > 4 {
			t.Errorf("two pages of one block downloaded %d entries, expected 4", count)
		}
	})
}

// busyArchiveBackend has no history entry and no block within a minute, and counts its open history calls.
type busyArchiveBackend struct {
	*rpctest.Chain
	openCount atomic.Int64
}

func (b *busyArchiveBackend) ListAccountTransfers(ctx context.Context, _ api.HistoryRequest) (api.HistoryPage, error) {
	b.openCount.Add(1)
	defer b.openCount.Add(-1)
	return api.HistoryPage{}, waitForDuration(ctx, time.Minute)
}

func (b *busyArchiveBackend) ReadBlock(ctx context.Context, _ Height, _ Percent, _ bool) (*api.Block, error) {
	return nil, cmp.Or(waitForDuration(ctx, time.Minute), api.ErrNotFound)
}

func TestLateHistoriesLeaveTheArchivesBudgetToTheBlocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &busyArchiveBackend{Chain: buildChain(t, 3)}
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		ctx, cancel := context.WithTimeout(t.Context(), 3*depositWaitTime)
		defer cancel()
		for delay, expectedCount := range map[time.Duration]int64{depositWaitTime / 2: 3, 2 * depositWaitTime: 1} {
			time.AfterFunc(delay, func() {
				if count := backend.openCount.Load(); count != expectedCount {
					t.Errorf("%d history calls are open after %s, expected %d", count, delay, expectedCount)
				}
			})
		}
		for _, err := range client.StreamDeposits(ctx, DepositRange{Addresses: []Address{getTestAddress(0), getTestAddress(1), getTestAddress(2)}}) {
			if err == nil || ctx.Err() == nil {
				t.Errorf("the stream yields the error %v before its deadline", err)
			}
		}
	})
}

// narrowLinkBackend is behind a link that the blocks fill: a read of a state makes progress only while no block is read.
type narrowLinkBackend struct {
	*rpctest.Chain
	// stateTime is the time that a read of a state takes on an idle link.
	stateTime                  time.Duration
	failsFirstState            bool
	blockCount, stateCallCount atomic.Int64
}

const narrowLinkBlockTime = 50 * time.Millisecond

func (b *narrowLinkBackend) ReadBlock(ctx context.Context, height Height, threshold Percent, withTransfers bool) (*api.Block, error) {
	b.blockCount.Add(1)
	if err := waitForDuration(ctx, narrowLinkBlockTime); err != nil {
		return nil, err
	}
	return b.Chain.ReadBlock(ctx, height, threshold, withTransfers)
}

func (b *narrowLinkBackend) ProveEnclosingStates(ctx context.Context, address Address, height Height) (earlier, later api.AccountProof, _ error) {
	if b.stateCallCount.Add(1) == 1 && b.failsFirstState {
		return earlier, later, api.ErrUnsupported
	}
	for remaining := b.stateTime; remaining > 0; {
		blockCount := b.blockCount.Load()
		if err := waitForDuration(ctx, 2*narrowLinkBlockTime); err != nil {
			return earlier, later, err
		} else if b.blockCount.Load() == blockCount {
			remaining -= 2 * narrowLinkBlockTime
		}
	}
	return b.Chain.ProveEnclosingStates(ctx, address, height)
}

func TestBlocksThatLoseTimeLeaveTheLinkToTheHistories(t *testing.T) {
	runCases(t, map[string]*narrowLinkBackend{
		"failed histories": {stateTime: 100 * time.Millisecond, failsFirstState: true}, "late histories": {stateTime: depositWaitTime * 3 / 4},
	}, func(t *testing.T, backend *narrowLinkBackend) {
		const blockCount = 4 * fallbackBlockCount
		backend.Chain = rpctest.NewChain(t, "test")
		backend.KeepState()
		for range blockCount {
			backend.AdvanceTime(0)
		}
		extendChain(backend.Chain, 1)
		time.Sleep(time.Minute)
		expectDepositsWithin(t, backend.Chain, blockCount*narrowLinkBlockTime/2, backend)
		if count := backend.blockCount.Load(); count < int64(archiveTimeout/narrowLinkBlockTime) {
			t.Errorf("the stream read %d blocks, expected those of at least %s", count, archiveTimeout)
		}
	})
}

func TestStallDoesNotPauseTheBlocksOfACurrentDepositStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const stallDuration, blockInterval, stallHeight, lastHeight = archiveTimeout + 2*time.Second, time.Second, 10, 20
		ledger := buildChain(t, 1)
		client, _ := startClient(t, ledger, Config{}, slowReadBackend{ledger, time.Minute})
		var appendedAt time.Time
		for page, err := range client.StreamDeposits(t.Context(), DepositRange{Addresses: []Address{getTestAddress(1)}}) {
			expectNoError(t, err)
			if delay := time.Since(appendedAt); page.Next.Height > stallHeight && delay > blockInterval {
				t.Fatalf("block %d took %s, expected at most %s", page.Next.Height-1, delay, blockInterval)
			} else if page.Next.Height > lastHeight {
				break
			}
			// The first block after the stall has the time of its start.
			interval, clockChange := blockInterval, time.Duration(0)
			switch page.Next.Height {
			case stallHeight:
				interval, clockChange = stallDuration, -stallDuration
			case stallHeight + 1:
				clockChange = stallDuration
			}
			appendedAt = time.Now().Add(interval)
			time.AfterFunc(interval, func() { ledger.AdvanceTime(clockChange) })
		}
	})
}
