package client

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// outageRangeBackend is an outageBackend with the blocks from firstHeight to lastHeight.
type outageRangeBackend struct {
	*outageBackend
	firstHeight, lastHeight Height
}

func (b outageRangeBackend) checkHeight(height Height) error {
	if height < b.firstHeight || height > b.lastHeight {
		return &api.PrunedError{EarliestHeight: b.firstProvedHeight}
	}
	return nil
}

func (b outageRangeBackend) ReadBlockHeader(ctx context.Context, height Height, threshold Percent) (*api.Block, error) {
	if err := b.checkHeight(height); err != nil {
		return nil, err
	}
	return b.outageBackend.ReadBlockHeader(ctx, height, threshold)
}

func (b outageRangeBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	if err := b.checkHeight(height); err != nil {
		return nil, err
	} else if err := b.checkHeight(b.firstProvedHeight); err != nil && threshold > DefaultThreshold {
		return nil, fmt.Errorf("%w: %w", &api.UnavailableError{Reason: api.ReasonCatchingUp}, err)
	}
	return b.outageBackend.WaitForCommitChain(ctx, height, threshold, false)
}

func TestProofOfAnOutageContinuesAcrossArchivesOfRanges(t *testing.T) {
	t.Parallel()
	const boundaryHeight, blockCount, threshold = anchorInterval + 300, 2*anchorInterval + 100, 40
	ledger := rpctest.NewChain(t, "outage")
	// The chain does not check signatures.
	signed := ledger.SignTransfer(0, 0, 1)
	id := signed.ComputeID(ledger.Network.ChainID)
	for ; signed.PaymentID < blockCount; signed.PaymentID++ {
		ledger.Order(signed)
	}
	startRanges := func(upperFirstHeight, forgedHeight Height) *Client {
		outage := &outageBackend{Chain: ledger, firstProvedHeight: blockCount, forgedHeight: forgedHeight}
		client, _ := startClient(t, ledger, Config{}, outageRangeBackend{outage, 1, boundaryHeight}, outageRangeBackend{outage, upperFirstHeight, blockCount})
		return client
	}
	client := startRanges(boundaryHeight+1, 0)
	if result, err := client.LookupTransfer(t.Context(), id, threshold); err != nil || result.Threshold != rpctest.Threshold {
		t.Fatalf("the look-up is %+v with error %v, expected final at %d%%", result, err, rpctest.Threshold)
	}
	fetched, _, err := client.GetProof(t.Context(), id, threshold)
	expectNoError(t, err)
	contents, err := fetched.EncodeFile(ledger.Network.ChainID)
	expectNoError(t, err)
	_, _, err = VerifyProofFile(contents, parseNetwork(t, ledger), threshold)
	expectNoError(t, err)

	for name, failing := range map[string]*Client{"missing block": startRanges(boundaryHeight+2, 0), "forged commit": startRanges(boundaryHeight+1, 500)} {
		if _, err := failing.proveCommit(t.Context(), 1, threshold, nil); !errors.As(err, new(*PrunedError)) {
			t.Errorf("%s: the error is %v, expected a *PrunedError", name, err)
		}
	}
}
