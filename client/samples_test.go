package client

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// buildSampledChain returns a chain with one entry of account 0 per block, and a sample after every tenth block.
func buildSampledChain(t *testing.T, sampleCount int) *rpctest.Chain {
	ledger := rpctest.NewChain(t, "test")
	for range sampleCount {
		extendChain(ledger, 10)
		ledger.KeepSample()
	}
	return ledger
}

// unsampledBackend withholds the samples.
type unsampledBackend struct{ api.Backend }

func (unsampledBackend) FindStateSamples(context.Context, Address, Height) (earlier, later api.AccountProof, _ error) {
	return earlier, later, nil
}

func TestBusyAccountHasAStatementAndABalanceFileOfAShortPeriod(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildBusyChain(t)
		ledger.KeepSample()
		since, until := appendQuietPeriod(ledger)
		for _, backends := range [][]api.Backend{{ledger}, {unsampledBackend{ledger}, slowStateBackend{ledger, time.Second}}} {
			client, _ := startClient(t, ledger, Config{}, backends...)
			statement, err := client.ProveStatement(t.Context(), getTestAddress(0), since, until)
			if err != nil || len(statement.Entries) != 1 {
				t.Fatalf("with %d archives, the statement is %v with error %v, expected 1 entry", len(backends), statement, err)
			}
			balance, err := client.ProveBalance(t.Context(), getTestAddress(0), until)
			expectNoError(t, err)
			for _, proved := range []*BalanceProof{statement, balance} {
				contents, err := client.EncodeBalanceFile(t.Context(), proved)
				expectNoError(t, err)
				_, _, err = VerifyBalanceFile(contents, parseNetwork(t, ledger), 0)
				expectNoError(t, err)
			}
			// The entries of the busy block have no valid signatures, so a download of them would fail.
			entries, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(0), From: 3, To: 3})
			if err != nil || len(entries) != 1 {
				t.Errorf("with %d archives, the history has %d entries with error %v, expected 1", len(backends), len(entries), err)
			}
		}
	})
}

func TestHistoryOfOneBlockDownloadsTheEntriesBetweenTwoSamples(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &countingBackend{Chain: buildSampledChain(t, 20)}
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		entries, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(0), From: 105, To: 105})
		if count := backend.entryCount.Load(); err != nil || len(entries) != 1 || count != 10 {
			t.Errorf("the history has %d entries with error %v and downloaded %d, expected 1 and 10", len(entries), err, count)
		}
	})
}

func TestHistoryHoldsOneSegmentOfALongRange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &countingBackend{Chain: buildSampledChain(t, 20)}
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		client.histories.maxSegmentLength = 20
		var yieldedCount int64
		for _, err := range client.StreamHistory(t.Context(), HistoryRange{Address: getTestAddress(0)}) {
			expectNoError(t, err)
			if heldCount := backend.entryCount.Load() - yieldedCount; heldCount > 20 {
				t.Fatalf("the client holds %d entries after it has yielded %d, expected at most 20", heldCount, yieldedCount)
			}
			yieldedCount++
		}
		if yieldedCount != 200 {
			t.Errorf("the history has %d entries, expected 200", yieldedCount)
		}
	})
}

func TestFalseSamplesAreRejected(t *testing.T) {
	runCases(t, map[string]func(*bulrushv1.GetAccountProofsResponse){
		"early end":  func(response *bulrushv1.GetAccountProofsResponse) { response.LaterSample = response.GetEarlierSample() },
		"late start": func(response *bulrushv1.GetAccountProofsResponse) { response.EarlierSample = response.GetLaterSample() },
		"commit":     func(response *bulrushv1.GetAccountProofsResponse) { response.EarlierSample.CommitHeight++ },
	}, func(t *testing.T, change func(*bulrushv1.GetAccountProofsResponse)) {
		client, _ := startClient(t, buildSampledChain(t, 3), Config{}, nil)
		falsifyNode(t, client, 0, &responseChanges{changeProofs: change})
		_, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(0), From: 15, To: 16})
		expectInvalid(t, "the history", err)
	})
}
