package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// summitBackend has a summit proof for every block, and no certificate.
type summitBackend struct {
	*rpctest.Chain
	isForging bool
	// requestedHeight is the height of the last request for a commit chain.
	requestedHeight atomic.Uint64
}

func (b *summitBackend) FindSummitChain(height Height, _ Percent) *api.CommitChain {
	proof := b.BuildSummitProof(height)
	if b.isForging {
		proof.Confirmations[0].Signature[0]++
	}
	return &api.CommitChain{Summit: proof}
}

func (b *summitBackend) WaitForCommitChain(
	ctx context.Context, height Height, threshold Percent, acceptsSummit bool,
) (*api.CommitChain, error) {
	b.requestedHeight.Store(uint64(height))
	if err := b.WaitUntilFinal(ctx, height, threshold); err != nil || !acceptsSummit {
		return nil, api.ErrNotFound
	}
	return b.FindSummitChain(height, threshold), nil
}

func TestSingleTransferIsProvedByItsStream(t *testing.T) {
	t.Parallel()
	backend := &summitBackend{Chain: rpctest.NewChain(t, "test")}
	client, _ := startClient(t, backend.Chain, Config{}, backend)
	result := client.Submit(t.Context(), signTransfer(backend.Chain, 0, 0, 1), SubmitOptions{})
	expectResult(t, result, StatusFinal, "")
	if count := client.GetStats().SummitProofCount; count != 1 || backend.requestedHeight.Load() != 0 {
		t.Errorf("%d summit proofs and a request for height %d, expected one proof and no request",
			count, backend.requestedHeight.Load())
	}

	verified, _, err := client.GetSummitProof(t.Context(), result.ID, 0)
	expectNoError(t, err)
	contents, err := verified.EncodeFile(backend.Network.ChainID)
	expectNoError(t, err)
	_, threshold, err := VerifyProofFile(contents, parseNetwork(t, backend.Chain), 0)
	if err != nil || threshold != 50 || !strings.Contains(string(contents), `"version": 2`) {
		t.Errorf("threshold is %d and error is %v, expected a file of version 2 at 50%%:\n%s", threshold, err, contents)
	}
}

func TestForgedSummitProofIsRejected(t *testing.T) {
	t.Parallel()
	backend := &summitBackend{Chain: rpctest.NewChain(t, "test"), isForging: true}
	client, _ := startClient(t, backend.Chain, Config{}, backend)
	results := make(chan Result, 1)
	client.SubmitAsync(signTransfer(backend.Chain, 0, 0, 1), SubmitOptions{}, func(result Result) { results <- result })
	testutil.WaitUntil(t, time.Minute, "the proof is rejected", func() bool {
		return client.GetStats().InvalidAnswerCount > 0
	})
	client.Close()
	if result := <-results; result.Status != StatusUnknown {
		t.Errorf("result is %+v, expected status %q", result, StatusUnknown)
	}
}
