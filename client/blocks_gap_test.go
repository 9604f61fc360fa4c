package client

import (
	"context"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// unprovenTailBackend has no certificate for the blocks above height 5, as a node before a gap may.
type unprovenTailBackend struct{ *rpctest.Chain }

func (b unprovenTailBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if height > 5 {
		return nil, &api.PrunedError{EarliestHeight: 100}
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func TestStreamYieldsTheProvenBlocksBeforeAGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 8)
		client, _ := startClient(t, ledger, Config{}, unprovenTailBackend{ledger})
		count := 0
		for _, err := range client.StreamBlocks(t.Context(), BlockRange{To: 8}) {
			if err == nil {
				count++
			} else if !errors.As(err, new(*PrunedError)) {
				t.Fatal(err)
			}
		}
		if count < 5 {
			t.Errorf("the stream yielded %d blocks, expected at least 5", count)
		}
	})
}
