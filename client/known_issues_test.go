package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// expectFailureInVirtualTime skips t itself, since a skip inside a synctest bubble is reported as a pass.
func expectFailureInVirtualTime(t *testing.T, description string, reproduce func(*testing.T) error) {
	t.Helper()
	testutil.ExpectFailure(t, description, func() (err error) {
		runInVirtualTime(t, func(t *testing.T) { err = reproduce(t) })
		return err
	})
}

// buildBusyChain returns a chain whose only block has over proof.MaxStatementLength entries of account 0.
// They have no valid signatures, which saves time, so a client must not download them.
func buildBusyChain(t *testing.T) *rpctest.Chain {
	ledger := rpctest.NewChain(t, "test")
	appendBusyBlock(ledger)
	return ledger
}

// appendBusyBlock appends the block of buildBusyChain to each of ledgers.
func appendBusyBlock(ledgers ...*rpctest.Chain) {
	transfers := slices.Repeat([]transfer.Transfer{ledgers[0].SignTransfer(0, 0, 1)}, proof.MaxStatementLength+1)
	for index := range transfers {
		transfers[index].PaymentID = 1<<32 + uint64(index)
	}
	for _, ledger := range ledgers {
		ledger.Order(transfers...)
	}
}

// appendQuietPeriod appends a period with one entry of account 0 to each of ledgers, and returns its bounds.
func appendQuietPeriod(ledgers ...*rpctest.Chain) (since, until time.Time) {
	since, until = time.Now().Add(1500*time.Millisecond), time.Now().Add(2500*time.Millisecond)
	for range 3 {
		time.Sleep(time.Second)
		for _, ledger := range ledgers {
			extendChain(ledger, 1)
		}
	}
	return since, until
}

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

func TestKnownIssueDepositStreamDownloadsTheDayAgainAfterAnEviction(t *testing.T) {
	expectFailureInVirtualTime(t, "a page evicts the states from which the next page counts", func(t *testing.T) error {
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
			return fmt.Errorf("two pages of one block downloaded %d entries, expected 4", count)
		}
		return nil
	})
}

func TestKnownIssueSlowArchiveThrottlesADepositStream(t *testing.T) {
	expectFailureInVirtualTime(t, "a stream that advances by one height per response never filters the validators' blocks", func(t *testing.T) error {
		const blockCount = 80
		ledger := rpctest.NewChain(t, "test")
		for range blockCount {
			extendChain(ledger, 1)
			ledger.KeepState()
		}
		validator := latestStateBackend{validatorBackend{slowReadBackend{ledger, 0}}}
		readDeposits := func(backends ...api.Backend) error {
			client, _ := startClient(t, ledger, Config{}, backends...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			depositCount := 0
			for page, err := range client.StreamDeposits(ctx, DepositRange{Addresses: []Address{getTestAddress(1)}}) {
				if depositCount += len(page.Deposits); depositCount == blockCount {
					return nil
				} else if ctx.Err() == nil {
					expectNoError(t, err)
				}
			}
			return fmt.Errorf("the stream yielded %d of %d deposits in one minute", depositCount, blockCount)
		}
		expectNoError(t, readDeposits(validator, validator))
		return readDeposits(validator, validator, slowStateBackend{ledger, archiveTimeout / 2})
	})
}

func TestKnownIssueProofFileHoldsTheTransitionsBeforeItsAnchor(t *testing.T) {
	expectFailureInVirtualTime(t, "a proof file grows with every epoch until it exceeds MaxFileSize, whatever the anchor", func(t *testing.T) error {
		ledger := rpctest.NewChain(t, "test")
		replaceAllKeys(t, ledger, "second")
		signed, latest := ledger.SignTransfer(0, 0, 1), ledger.GetHistory().GetLatest().Network
		ledger.Order(signed)
		client := startAnchoredClient(t, Anchor{Epoch: latest.Epoch, Hash: latest.EpochHash, ConfirmedAt: time.Now()}, ledger)
		fetched, _, err := client.GetProof(t.Context(), signed.ComputeID(ledger.Network.ChainID), 0)
		expectNoError(t, err)
		contents, err := fetched.EncodeFile(ledger.Network.ChainID)
		var file struct{ Transitions []string }
		expectNoError(t, errors.Join(err, json.Unmarshal(contents, &file)))
		if count := len(file.Transitions); count >= int(latest.Epoch) {
			return fmt.Errorf("the proof of a block in the anchor's epoch %d has %d transitions", latest.Epoch, count)
		}
		return nil
	})
}
