package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// failingOnceBackend fails its first read of a block.
type failingOnceBackend struct {
	*rpctest.Chain
	hasFailed atomic.Bool
}

func (b *failingOnceBackend) ReadBlock(ctx context.Context, height Height, threshold Percent, withTransfers bool) (*api.Block, error) {
	if !b.hasFailed.Swap(true) {
		return nil, api.ErrUnsupported
	}
	return b.Chain.ReadBlock(ctx, height, threshold, withTransfers)
}

// silentBlockBackend responds to no read of a block.
type silentBlockBackend struct{ *rpctest.Chain }

func (silentBlockBackend) ReadBlock(ctx context.Context, _ Height, _ Percent, _ bool) (*api.Block, error) {
	<-ctx.Done()
	return nil, context.Cause(ctx)
}

func TestSilentNodeDoesNotDelayAStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		readFirstBlock := func(backends ...api.Backend) error {
			client, _ := startClient(t, ledger, Config{}, backends...)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			for _, err := range client.StreamBlocks(ctx, BlockRange{From: 1, To: 1}) {
				if err != nil {
					return err
				}
			}
			return nil
		}
		expectNoError(t, readFirstBlock(&failingOnceBackend{Chain: ledger}))
		expectNoError(t, readFirstBlock(ledger, silentBlockBackend{ledger}))
		expectNoError(t, readFirstBlock(&failingOnceBackend{Chain: ledger}, silentBlockBackend{ledger}))
	})
}

// delayedProofBackend fails the calls for a commit chain until recoveryTime, or responds to none if that is zero.
type delayedProofBackend struct {
	*rpctest.Chain
	recoveryTime time.Time
}

func (b delayedProofBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if b.recoveryTime.IsZero() {
		<-ctx.Done()
		return nil, context.Cause(ctx)
	}
	if time.Now().Before(b.recoveryTime) {
		return nil, api.ErrUnsupported
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func TestSilentNodeDoesNotDelayTheProofOfAPage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const outageDuration = 5 * time.Second
		ledger, start := buildChain(t, 1), time.Now()
		client, _ := startClient(t, ledger, Config{}, delayedProofBackend{ledger, start.Add(outageDuration)}, delayedProofBackend{Chain: ledger})
		ctx, cancel := context.WithTimeout(t.Context(), pageTimeout)
		defer cancel()
		_, err := client.proveCommit(ctx, 1, 33, client.nodes.nodes[0])
		if elapsed := time.Since(start); err != nil || elapsed < outageDuration || elapsed > 2*outageDuration {
			t.Errorf("proveCommit returned %v after %s, expected a proof soon after the outage of %s", err, elapsed, outageDuration)
		}
	})
}

func TestRetriesAreBoundedAndDoNotProlongAQuery(t *testing.T) {
	const failureDelay, slowFailureDelay = time.Second, 20 * time.Second
	for name, testCase := range map[string]struct {
		err               error
		expectedCallCount int32
	}{
		"transient": {errors.New("connection refused"), 9}, // The calls start at 0, 1.25, 2.75 and 4.75 s, and then every 3 s.
		"invalid":   {ErrInvalid, 1},
		"pruned":    {&PrunedError{EarliestHeight: 2}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				ledger := buildChain(t, 1)
				client, _ := startClient(t, ledger, Config{}, ledger, ledger)
				ctx, cancel := context.WithTimeout(t.Context(), pageTimeout)
				defer cancel()
				var callCount atomic.Int32
				start, policy := time.Now(), queryPolicy{pinned: client.nodes.nodes[0], retriesFailedNodes: true}
				_, err := runQuery(ctx, client.Inspector, policy, func(ctx context.Context, target *node) (bool, error) {
					delay := slowFailureDelay
					if target == policy.pinned {
						callCount.Add(1)
						delay = failureDelay
					}
					return false, errors.Join(testCase.err, waitForDuration(ctx, delay))
				})
				if elapsed := time.Since(start); !errors.Is(err, testCase.err) || elapsed > slowFailureDelay+failureDelay {
					t.Errorf("the query returned %v after %s, expected %v after %s", err, elapsed, testCase.err, slowFailureDelay)
				}
				if callCount.Load() != testCase.expectedCallCount {
					t.Errorf("the failing node had %d calls, expected %d", callCount.Load(), testCase.expectedCallCount)
				}
			})
		})
	}
}
