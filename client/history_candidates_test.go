package client

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// emptyHistoryService returns err, or else an empty last page, after delay.
type emptyHistoryService struct {
	bulrushv1connect.BulrushServiceClient
	delay       time.Duration
	finalHeight uint64
	err         error
}

func (s emptyHistoryService) ListAccountTransfers(
	ctx context.Context, _ *connect.Request[bulrushv1.ListAccountTransfersRequest],
) (*connect.Response[bulrushv1.ListAccountTransfersResponse], error) {
	return connect.NewResponse(&bulrushv1.ListAccountTransfersResponse{FinalHeight: s.finalHeight}), convert.EncodeError(cmp.Or(waitForDuration(ctx, s.delay), s.err))
}

func TestHistoryPageReachesEveryArchiveAmongManyValidators(t *testing.T) {
	const (
		nodeCount    = 60
		roundTrip    = 300 * time.Millisecond
		honestHeight = 5
	)
	for name, validator := range map[string]emptyHistoryService{
		"responsive": {delay: roundTrip, err: ErrUnsupported},
		"silent":     {delay: time.Hour, err: ErrUnsupported},
	} {
		synctest.Test(t, func(t *testing.T) {
			for honestIndex := nodeCount - 2; honestIndex > 0; honestIndex-- {
				nodes := new(nodeSet)
				for index := range nodeCount {
					service := validator
					switch index {
					case 0:
						service = emptyHistoryService{finalHeight: 2 * honestHeight}
					case honestIndex, honestIndex + 1:
						service = emptyHistoryService{delay: defaultStragglerTimeout - time.Millisecond, finalHeight: honestHeight}
					}
					nodes.nodes = append(nodes.nodes, &node{index: index, getService: func() bulrushv1connect.BulrushServiceClient { return service }})
				}
				client := &Client{Inspector: &Inspector{nodes: nodes, lifetime: t.Context(), stragglerTimeout: defaultStragglerTimeout}, skipProofs: true}
				start := time.Now()
				page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{})
				if duration := time.Since(start); err != nil || page.FinalHeight != honestHeight || duration > 2*defaultStragglerTimeout {
					t.Fatalf("with %s validators and honest archives from index %d, the page ends at height %d after %s with error %v, expected height %d",
						name, honestIndex, page.FinalHeight, duration, err, honestHeight)
				}
			}
		})
	}
}
