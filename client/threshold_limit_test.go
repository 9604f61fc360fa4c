package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// highThresholdBackend reports every block as final at any threshold, proves it by all validators, and serves it from readyAt on.
type highThresholdBackend struct {
	*rpctest.Chain
	readyAt time.Time
}

func (b highThresholdBackend) GetFinalHeightForCaller(context.Context, Percent) Height {
	return b.GetFinalHeight(1)
}

func (b highThresholdBackend) WaitUntilFinal(ctx context.Context, height Height, _ Percent) error {
	return b.Chain.WaitUntilFinal(ctx, height, 1)
}

func (b highThresholdBackend) WaitForCommitChain(ctx context.Context, height Height, _ Percent, _ bool) (*api.CommitChain, error) {
	commitChain, err := b.Chain.WaitForCommitChain(ctx, height, DefaultThreshold, false)
	if err == nil {
		commitChain.Certificate = b.Certify(*commitChain.GetSignedCommit(), rpctest.ValidatorCount)
	}
	return commitChain, err
}

func (b highThresholdBackend) ReadBlock(ctx context.Context, height Height, _ Percent, withTransfers bool) (*api.Block, error) {
	time.Sleep(time.Until(b.readyAt))
	return b.Chain.ReadBlock(ctx, height, 1, withTransfers)
}

func TestStreamEndsOnceAChangeLimitsItsThresholdForGood(t *testing.T) {
	const threshold = rpctest.Threshold + 1
	streams := map[string]func(context.Context, *Client) error{
		"blocks": func(ctx context.Context, client *Client) error {
			blocks, err := collectBlocks(ctx, client, BlockRange{From: 5, Threshold: threshold})
			if len(blocks) > 0 {
				return errors.New("the stream has yielded a block after the change")
			}
			return err
		},
		"deposits": func(ctx context.Context, client *Client) (err error) {
			for _, err = range client.StreamDeposits(ctx, DepositRange{Addresses: []Address{getTestAddress(1)}, From: Position{Height: 5}, Threshold: threshold}) {
			}
			return err
		},
	}
	runCases(t, streams, func(t *testing.T, stream func(context.Context, *Client) error) {
		ledger := buildChain(t, 3)
		ledger.ReplaceKey(t, 0, "second")
		ledger.AdvanceTime(0)
		for _, expected := range []error{context.DeadlineExceeded, ErrThresholdUnreachable} {
			// One node ignores the limit, and the other has no block at the threshold.
			for _, backend := range []api.Backend{highThresholdBackend{Chain: ledger}, ledger} {
				client, _ := startClient(t, ledger, Config{}, backend)
				ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
				if err := stream(ctx, client); !errors.Is(err, expected) || (ctx.Err() == nil) != errors.Is(expected, ErrThresholdUnreachable) {
					t.Errorf("%T: the stream ends with %v and its context with %v, expected %v", backend, err, ctx.Err(), expected)
				}
				cancel()
			}
			// Each epoch of the chain has one era.
			ledger.ReplaceKey(t, 1, expected.Error())
			ledger.AdvanceTime(0)
		}
	})
}

func TestSlowStreamBeforeALimitingChangeContinues(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 3)
		replaceAllKeys(t, ledger, "second")
		client, _ := startClient(t, ledger, Config{}, highThresholdBackend{ledger, time.Now().Add(5 * limitCheckInterval)})
		if blocks, err := collectBlocks(t.Context(), client, BlockRange{To: 2, Threshold: rpctest.Threshold + 1}); err != nil || len(blocks) != 2 {
			t.Errorf("the stream has %d blocks and the error %v, expected 2", len(blocks), err)
		}
	})
}
