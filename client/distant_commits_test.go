package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// outageBackend has proofs above 33% only from firstProvedHeight on.
type outageBackend struct {
	*rpctest.Chain
	firstProvedHeight, forgedHeight Height
	headerCount                     atomic.Int64
}

func (b *outageBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	if threshold <= 33 || height >= b.firstProvedHeight {
		return b.Chain.WaitForCommitChain(ctx, height, threshold, false)
	}
	if height+api.MaxCommitChainLength < b.firstProvedHeight {
		return nil, api.ErrNotFound
	}
	commitChain, err := b.Chain.WaitForCommitChain(ctx, b.firstProvedHeight, threshold, false)
	for ; height < b.firstProvedHeight && err == nil; height++ {
		block, _ := b.Chain.ReadBlockHeader(ctx, height, 1)
		commitChain.Commits = append(commitChain.Commits, block.Commit)
	}
	return commitChain, err
}

func (b *outageBackend) ReadBlockHeader(ctx context.Context, height Height, threshold Percent) (*api.Block, error) {
	b.headerCount.Add(1)
	block, err := b.Chain.ReadBlockHeader(ctx, height, threshold)
	if height == b.forgedHeight {
		block.Commit.OutcomeRoot[0]++
	}
	return block, err
}

func TestBlocksOfALongOutageAreProvedByTheFirstLaterCertificate(t *testing.T) {
	t.Parallel()
	const blockCount, threshold = 2*api.MaxCommitChainLength + 100, 40
	ledger := rpctest.NewChain(t, "outage")
	// The chain does not check signatures.
	signed := ledger.SignTransfer(0, 0, 1)
	id := signed.ComputeID(ledger.Network.ChainID)
	for ; signed.PaymentID < blockCount; signed.PaymentID++ {
		ledger.Order(signed)
	}
	backend := &outageBackend{Chain: ledger, firstProvedHeight: blockCount}
	client, _ := startClient(t, ledger, Config{}, backend)
	if result, err := client.LookupTransfer(t.Context(), id, threshold); err != nil || result.Threshold != rpctest.Threshold {
		t.Fatalf("the look-up is %+v with error %v, expected final at %d%%", result, err, rpctest.Threshold)
	}
	for _, err := range client.StreamBlocks(t.Context(), BlockRange{To: blockCount, Threshold: threshold, HeadersOnly: true}) {
		expectNoError(t, err)
	}
	if count := backend.headerCount.Load(); count > 3*blockCount {
		t.Errorf("the client read %d headers, expected at most %d", count, 3*blockCount)
	}

	fetched, _, err := client.GetProof(t.Context(), id, threshold)
	expectNoError(t, err)
	contents, err := fetched.EncodeFile(ledger.Network.ChainID)
	expectNoError(t, err)
	_, _, err = VerifyProofFile(contents, parseNetwork(t, ledger), threshold)
	expectNoError(t, err)

	deceived, _ := startClient(t, ledger, Config{}, &outageBackend{Chain: ledger, firstProvedHeight: blockCount, forgedHeight: blockCount - 500})
	if _, err := deceived.LookupTransfer(t.Context(), id, threshold); !errors.Is(err, ErrInvalid) {
		t.Errorf("the error with a forged commit is %v, expected %v", err, ErrInvalid)
	}
}

// rangeBackend lacks the blocks above height 1.
type rangeBackend struct{ *rpctest.Chain }

func (rangeBackend) ReadBlockHeader(context.Context, Height, Percent) (*api.Block, error) {
	return nil, &api.PrunedError{EarliestHeight: 2 * anchorInterval}
}

func TestNearCertificateIsPreferredToAnAnchor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		client, _ := startClient(t, ledger, Config{}, rangeBackend{ledger})
		client.commits.addCommits([]chain.Commit{{Height: anchorInterval}}, MaxThreshold)
		_, err := client.proveCommit(t.Context(), 1, rpctest.Threshold, nil)
		expectNoError(t, err)
	})
}
