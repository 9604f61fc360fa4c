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

func TestStreamYieldsTheBlocksBeforeALimitingChange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 3)
		replaceAllKeys(t, ledger, "second")
		client, _ := startClient(t, ledger, Config{}, highThresholdBackend{Chain: ledger})
		ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
		defer cancel()
		// The node proves block 4, the last of epoch 0, only by its successor.
		if blocks, err := collectBlocks(ctx, client, BlockRange{Threshold: rpctest.Threshold + 1}); len(blocks) != 3 || !errors.Is(err, ErrThresholdUnreachable) || ctx.Err() != nil {
			t.Errorf("the stream has %d blocks and the error %v, expected the 3 that epoch 0 certifies and ErrThresholdUnreachable", len(blocks), err)
		}
	})
}

func TestDepositsBeforeALimitingChangeAreYielded(t *testing.T) {
	runCases(t, listDepositRanges(), func(t *testing.T, selected DepositRange) {
		ledger := buildChain(t, 3)
		replaceAllKeys(t, ledger, "second")
		extendChain(ledger, 2)
		client, _ := startClient(t, ledger, Config{}, highThresholdBackend{Chain: ledger})
		selected.Threshold = rpctest.Threshold + 1
		if deposits, err := collectDeposits(t, client, ledger, selected); len(deposits) != 3 || !errors.Is(err, ErrThresholdUnreachable) {
			t.Errorf("the stream has %d deposits and the error %v, expected the 3 of epoch 0 and ErrThresholdUnreachable", len(deposits), err)
		}
	})
}

// highThresholdSubmitter reports each transfer as final at any threshold.
type highThresholdSubmitter struct{ highThresholdBackend }

func (b highThresholdSubmitter) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	lowered := *request
	lowered.Threshold = DefaultThreshold
	b.Chain.Submit(ctx, &lowered, deliver)
}

func TestResendAboveTheLimitOfAChangeNamesThatLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		replaceAllKeys(t, ledger, "second")
		client, _ := startClient(t, ledger, Config{}, highThresholdSubmitter{highThresholdBackend{Chain: ledger}})
		result := client.Submit(t.Context(), signTransfer(ledger, 0, 5, 1), SubmitOptions{Threshold: rpctest.Threshold + 1, Timeout: 10 * time.Second})
		expectResult(t, result, StatusUnknown, ReasonThresholdUnreachable)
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

// summitOnlyBackend has a summit proof of all validators for each block, but no such certificate.
type summitOnlyBackend struct{ *rpctest.Chain }

func (b summitOnlyBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if acceptsSummit && height == 1 {
		return &api.CommitChain{Summit: b.BuildSummitProof(height)}, nil
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, false)
}

func TestStreamEndsAtABlockWithOnlyASummitProof(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const threshold = rpctest.Threshold + 1
		ledger := buildChain(t, 3)
		replaceAllKeys(t, ledger, "second")
		client, _ := startClient(t, ledger, Config{}, summitOnlyBackend{ledger})
		_, err := client.proveCommit(t.Context(), 1, threshold, nil)
		expectNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
		defer cancel()
		if _, err := collectBlocks(ctx, client, BlockRange{Threshold: threshold}); !errors.Is(err, ErrThresholdUnreachable) {
			t.Errorf("the stream ends with %v, expected ErrThresholdUnreachable", err)
		}
	})
}

// laterEraBackend signs the header of validator 0 in the latest certificate again, with the next era number.
type laterEraBackend struct{ *rpctest.Chain }

func (b laterEraBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	commitChain, err := b.Chain.WaitForCommitChain(ctx, height, threshold, false)
	if err == nil && height == 0 {
		commitChain.Certificate = b.Certify(*commitChain.GetSignedCommit(), len(commitChain.Certificate.Headers))
		header, body := commitChain.Certificate.Headers[0], *commitChain.Certificate.Headers[0].Body
		body.Era++
		body.Seal(b.Network.ChainID)
		header.Body = &body
		header.Sign(rpctest.DeriveKey("test", 0))
	}
	return commitChain, err
}

func TestEraOfOneSignerEndsNoStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const threshold = rpctest.Threshold + 1
		ledger := buildChain(t, 3)
		ledger.ReplaceKey(t, 1, "second")
		ledger.AdvanceTime(0)
		client, _ := startClient(t, ledger, Config{}, laterEraBackend{ledger})
		commitChain, err := client.fetchCertifiedChain(t.Context(), findNode(client, 0), 0, DefaultThreshold, threshold, 0)
		if expectNoError(t, err); commitChain.Certificate.Headers[0].Body.Era != client.getLatestNetwork().FirstEra+1 {
			t.Fatal("the first header has the true era, expected the next one")
		}
		expectNoError(t, client.checkThresholdLimit(t.Context(), ledger.GetFinalHeight(1), threshold))
	})
}
