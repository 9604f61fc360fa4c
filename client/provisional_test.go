package client

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

const (
	// collectionDelay is the time from a block's provisional results to its first proof, and reportDelay
	// that to the final results and proofs of the other nodes.
	collectionDelay, reportDelay = 10 * time.Millisecond, 50 * time.Millisecond
)

// earlyNetwork is what the nodes of one test share.
type earlyNetwork struct {
	*rpctest.Chain
	// changeResults returns what a node sends instead of a true provisional result.
	changeResults    func(api.ProvisionalResult) []api.ProvisionalResult
	withholdsProof   bool
	orderedAt        atomic.Pointer[time.Time]
	provisionalCount atomic.Int64
}

// earlyBackend orders the transfers with the amount 1 and drops the others.
type earlyBackend struct {
	*earlyNetwork
	isCollector bool
}

func (b earlyBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	if request.Transfers[0].Amount != 1 {
		return
	}
	b.orderedAt.Store(new(time.Now()))
	b.Order(request.Transfers...)
	final, _ := b.Chain.LookupTransfer(ctx, request.Transfers[0].ComputeID(b.Network.ChainID), DefaultThreshold, true)
	if request.DeliverProvisional != nil {
		b.provisionalCount.Add(1)
		request.DeliverProvisional(b.changeResults(api.ProvisionalResult{
			Outcome: final.Outcome, Height: final.Height, Index: final.Index, Path: final.Inclusion.Path,
		}))
	}
	time.AfterFunc(reportDelay, func() { deliver([]api.Result{final}) })
}

func (n *earlyNetwork) getTimeUntilReport() time.Duration {
	return time.Until(n.orderedAt.Load().Add(reportDelay))
}

func (n *earlyNetwork) LookupTransfer(ctx context.Context, id Hash, threshold Percent, withInclusion bool) (api.Result, error) {
	if n.getTimeUntilReport() > 0 {
		return api.Result{}, api.ErrNotFound
	}
	return n.Chain.LookupTransfer(ctx, id, threshold, withInclusion)
}

func (n *earlyNetwork) WaitUntilFinal(ctx context.Context, height Height, threshold Percent) error {
	time.Sleep(n.getTimeUntilReport())
	return n.Chain.WaitUntilFinal(ctx, height, threshold)
}

func (b earlyBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	if err := b.Chain.WaitUntilFinal(ctx, height, threshold); err != nil {
		return nil, err
	}
	time.Sleep(b.getTimeUntilReport())
	return &api.CommitChain{Summit: b.BuildSummitProof(height)}, nil
}

func (b earlyBackend) FollowCollectedProofs(ctx context.Context) iter.Seq[*api.CommitChain] {
	if !b.isCollector || b.withholdsProof {
		return b.Chain.FollowCollectedProofs(ctx)
	}
	return func(yield func(*api.CommitChain) bool) {
		for height := b.GetFinalHeight(1) + 1; b.Chain.WaitUntilFinal(ctx, height, DefaultThreshold) == nil; height++ {
			if time.Sleep(collectionDelay); !yield(&api.CommitChain{Summit: b.BuildSummitProof(height)}) {
				return
			}
		}
	}
}

func TestProvisionalResultsCountOnlyWithTheProofOfTheirBlock(t *testing.T) {
	type results = []api.ProvisionalResult
	keepResult := func(result api.ProvisionalResult) results { return results{result} }
	loseBlock := func(result api.ProvisionalResult) results {
		result.Index, result.Path = 1, []Hash{{1}}
		return results{result}
	}
	for name, test := range map[string]struct {
		changeResults              func(api.ProvisionalResult) results
		withholdsProof, skipProofs bool
		threshold                  Percent
		expectedDelay              time.Duration
	}{
		"honest nodes":     {changeResults: keepResult},
		"higher threshold": {changeResults: keepResult, threshold: 40},
		"lost block":       {changeResults: loseBlock, expectedDelay: reportDelay},
		"lost block and its replacement": {changeResults: func(result api.ProvisionalResult) results {
			return append(loseBlock(result), result)
		}},
		"false outcome": {expectedDelay: reportDelay, changeResults: func(result api.ProvisionalResult) results {
			result.Outcome = transfer.InsufficientFunds
			return results{result}
		}},
		"false height": {expectedDelay: reportDelay, changeResults: func(result api.ProvisionalResult) results {
			result.Height += 5
			return results{result}
		}},
		"silent collector": {changeResults: keepResult, withholdsProof: true, expectedDelay: reportDelay},
		"skipped proofs":   {changeResults: keepResult, skipProofs: true, expectedDelay: reportDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				const fanOut = maxInlineProofStreams + 1
				network := &earlyNetwork{Chain: rpctest.NewChain(t, "test"), changeResults: test.changeResults, withholdsProof: test.withholdsProof}
				backends := []api.Backend{earlyBackend{network, true}}
				for range fanOut {
					backends = append(backends, earlyBackend{network, false})
				}
				client, _ := startClient(t, network.Chain, Config{FanOut: fanOut, SkipProofs: test.skipProofs}, backends...)
				for paymentID := range uint64(maxInlineProofTransfers + 1) {
					client.SubmitAsync(signTransfer(network.Chain, 1, paymentID, 2), SubmitOptions{}, func(Result) {})
				}
				// The first transfer makes the client subscribe to the collector.
				var result Result
				for paymentID := range uint64(2) {
					time.Sleep(reportDelay)
					result = client.Submit(t.Context(), signTransfer(network.Chain, 0, paymentID, 1), SubmitOptions{Threshold: test.threshold})
				}
				delay, stats := time.Since(*network.orderedAt.Load()), client.GetStats()
				expectResult(t, result, StatusFinal, "")
				if test.expectedDelay = max(test.expectedDelay, collectionDelay); delay != test.expectedDelay || result.Outcome != Applied || result.Height != 2 || result.Index != 0 || result.SendCount != fanOut {
					t.Errorf("the result is %+v after %s, expected applied at height 2 after %s and %d copies", result, delay, test.expectedDelay, fanOut)
				}
				if stats.InvalidAnswerCount != 0 || stats.AvoidedNodeCount != 0 || stats.HedgedCount != 0 || stats.ResentCount != 0 {
					t.Errorf("the statistics are %+v, expected no penalty and no further copy", stats)
				}
				if count := network.provisionalCount.Load(); (count == 0) != test.skipProofs {
					t.Errorf("%d provisional results were requested, with SkipProofs %t", count, test.skipProofs)
				}
				if found, err := client.LookupTransfer(t.Context(), result.ID, 0); err != nil || found.Status != StatusFinal {
					t.Errorf("the look-up after the result gives %+v and %v, expected the final transfer", found, err)
				}
				client.Close()
				client.submitter.mutex.Lock()
				defer client.submitter.mutex.Unlock()
				if count := len(client.submitter.claimGroups); count != 0 {
					t.Errorf("%d claim groups are left, expected none", count)
				}
			})
		})
	}
}

func TestHedgeWaitsForATransferThatIsInABlock(t *testing.T) {
	const hedgeDelay, reportDelay = 600 * time.Millisecond, 900 * time.Millisecond
	for name, test := range map[string]struct {
		hasClaim, hadEarlyResult bool
		finalDelay               time.Duration
		// expectedHedgeTime is 0 for no hedge.
		expectedHedgeTime time.Duration
	}{
		"no provisional results":     {finalDelay: reportDelay, expectedHedgeTime: hedgeDelay},
		"missing provisional result": {hadEarlyResult: true, finalDelay: reportDelay, expectedHedgeTime: hedgeDelay * 2 / 3},
		"slow proof":                 {hadEarlyResult: true, hasClaim: true, finalDelay: reportDelay},
		"false provisional result":   {hadEarlyResult: true, hasClaim: true, finalDelay: time.Minute, expectedHedgeTime: 2 * hedgeDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				ledger := rpctest.NewChain(t, "test")
				var hedgeTime atomic.Int64
				start := time.Now()
				entry := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
					time.AfterFunc(test.finalDelay, func() { ledger.Submit(ctx, request, deliver) })
				}}
				other := &faultyBackend{Chain: ledger, submit: func(context.Context, *api.SubmitRequest, func([]api.Result)) {
					hedgeTime.CompareAndSwap(0, int64(time.Since(start)))
				}}
				client, _ := startClient(t, ledger, Config{}, entry, other)
				preferFirstNode(client)
				s := client.submitter
				if s.hedging.delay = hedgeDelay; test.hadEarlyResult {
					s.earlyResultAt = start
				}
				results := submitAsync(client, signTransfer(ledger, 0, 0, 1), SubmitOptions{})
				if time.Sleep(time.Millisecond); test.hasClaim {
					s.mutex.Lock()
					s.handleProvisionalClaim(s.streams[findNode(client, 0)].written[0], &api.ProvisionalResult{Outcome: Applied, Height: 1})
					s.mutex.Unlock()
				}
				expectResult(t, <-results, StatusFinal, "")
				if elapsed := time.Duration(hedgeTime.Load()); elapsed != test.expectedHedgeTime {
					t.Errorf("the hedge was sent after %s, expected %s, where 0 means none", elapsed, test.expectedHedgeTime)
				}
			})
		})
	}
}

// floodingCollector repeats one proof until the end of each subscription.
type floodingCollector struct {
	*rpctest.Chain
	repeated                     *api.CommitChain
	subscriptionCount, openCount atomic.Int64
}

func (b *floodingCollector) FollowCollectedProofs(ctx context.Context) iter.Seq[*api.CommitChain] {
	return func(yield func(*api.CommitChain) bool) {
		b.subscriptionCount.Add(1)
		b.openCount.Add(1)
		defer b.openCount.Add(-1)
		for yield(b.repeated) && waitForDuration(ctx, time.Millisecond) == nil {
		}
	}
}

func TestUselessProofEndsItsSubscription(t *testing.T) {
	runCases(t, map[string]bool{"old proof": false, "forged proof": true}, func(t *testing.T, isForged bool) {
		ledger := buildChain(t, 1)
		backend := &floodingCollector{Chain: ledger, repeated: &api.CommitChain{Summit: ledger.BuildSummitProof(1)}}
		if isForged {
			backend.repeated.Summit.Commit.OutcomeCount++
		}
		client, _ := startClient(t, ledger, Config{}, backend)
		const intervalCount = 3
		for range 10 * intervalCount {
			client.submitter.subscribeToProofs()
			time.Sleep(subscriptionInterval / 10)
		}
		if count, openCount := backend.subscriptionCount.Load(), backend.openCount.Load(); count != intervalCount || openCount != 0 {
			t.Errorf("the node had %d subscriptions and %d are open, expected %d and none", count, openCount, intervalCount)
		}
		if isCached, stats := client.commits.findCommit(1, 1) != nil, client.GetStats(); isCached == isForged || (stats.InvalidAnswerCount != 0) != isForged {
			t.Errorf("the commit is cached: %t, and the statistics are %+v, expected a penalty instead only for a forged proof", isCached, stats)
		}
	})
}
