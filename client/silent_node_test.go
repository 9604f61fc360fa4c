package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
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

func TestKnownIssueSilentNodeDelaysAStream(t *testing.T) {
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
		testutil.ExpectFailure(t, "a query calls each node once, and then waits for the silent one", func() error {
			return readFirstBlock(&failingOnceBackend{Chain: ledger}, silentBlockBackend{ledger})
		})
	})
}
