package client

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// pageFunction returns the last height of the page that starts at from.
type pageFunction func(ctx context.Context, from Height) (Height, error)

// blockService serves empty blocks without a connection, so it can run in virtual time.
type blockService struct {
	bulrushv1connect.BulrushServiceClient
	getLastHeight pageFunction
}

func (s blockService) ReadBlocks(
	ctx context.Context, request *connect.Request[bulrushv1.ReadBlocksRequest],
) (*connect.Response[bulrushv1.ReadBlocksResponse], error) {
	from, to := Height(request.Msg.GetRange().GetFromHeight()), Height(cmp.Or(request.Msg.GetRange().GetToHeight(), MaxAmount))
	lastHeight, err := s.getLastHeight(ctx, from)
	response := new(bulrushv1.ReadBlocksResponse)
	for height := from; height <= min(lastHeight, to); height++ {
		response.Blocks = append(response.Blocks, convert.EncodeBlock(&api.Block{Commit: chain.Commit{Height: height}}, new(chain.Network)))
	}
	return connect.NewResponse(response), convert.EncodeError(err)
}

// streamVirtualBlocks returns the number of blocks that a stream yields within timeout, starting at the first node.
func streamVirtualBlocks(t *testing.T, to Height, timeout time.Duration, pageFunctions ...pageFunction) (int, error) {
	nodes := new(nodeSet)
	for index, getLastHeight := range pageFunctions {
		nodes.nodes = append(nodes.nodes, &node{index: index, getService: func() bulrushv1connect.BulrushServiceClient {
			return blockService{getLastHeight: getLastHeight}
		}})
	}
	history, err := importNetwork(parseNetwork(t, rpctest.NewChain(t, "test")))
	expectNoError(t, err)
	client := &Client{Inspector: &Inspector{nodes: nodes, lifetime: t.Context()}, epochs: &epochTracker{history: history}, skipProofs: true}
	preferFirstNode(client)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	blocks, err := collectBlocks(ctx, client, BlockRange{To: to})
	return len(blocks), err
}

func TestStreamLeavesAThrottlingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serveSlowly := func(ctx context.Context, from Height) (Height, error) {
			return from, waitForDuration(ctx, blockHedgeDelay*4/5)
		}
		serveQuickly := func(context.Context, Height) (Height, error) { return 1000, nil }
		if count, err := streamVirtualBlocks(t, 1000, 15*time.Second, serveSlowly, serveQuickly); err != nil {
			t.Errorf("the stream ended after %d of 1000 blocks with error %v", count, err)
		}
	})
}

func TestPrunedErrorNeedsEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pruneBelow := func(height Height) pageFunction {
			return func(context.Context, Height) (Height, error) { return 0, &api.PrunedError{EarliestHeight: height} }
		}
		restartAfter := func(delay time.Duration) pageFunction {
			readyAt := time.Now().Add(delay)
			return func(context.Context, Height) (Height, error) {
				if time.Now().Before(readyAt) {
					return 0, &api.UnavailableError{Reason: api.ReasonCatchingUp}
				}
				return 5, nil
			}
		}
		_, err := streamVirtualBlocks(t, 5, time.Hour, pruneBelow(7), restartAfter(10*time.Second))
		expectNoError(t, err)
		_, err = streamVirtualBlocks(t, 5, time.Hour, pruneBelow(7), restartAfter(2*pageTimeout))
		if _, isPruned := errors.AsType[*PrunedError](err); err == nil || isPruned {
			t.Errorf("the error during a long outage is %v, expected one that is no PrunedError", err)
		}
		_, err = streamVirtualBlocks(t, 5, time.Hour, pruneBelow(7), pruneBelow(9))
		if pruned, isPruned := errors.AsType[*PrunedError](err); !isPruned || pruned.EarliestHeight != 7 {
			t.Errorf("the error is %v, expected the earliest height 7", err)
		}
	})
}

func TestSlowDownloadExtendsThePageTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serveSlowly := func(ctx context.Context, from Height) (Height, error) {
			return from, waitForDuration(ctx, 5*pageTimeout)
		}
		_, err := streamVirtualBlocks(t, 1, time.Hour, serveSlowly)
		expectNoError(t, err)
		start := time.Now()
		serveLater := func(context.Context, Height) (Height, error) {
			return Height(time.Since(start) / (10 * time.Second)), nil
		}
		_, err = streamVirtualBlocks(t, 1, 20*time.Second, serveSlowly, serveLater)
		expectNoError(t, err)
	})
}
