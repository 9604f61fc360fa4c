package rpc_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// costlyBackend takes 200 ms of the CPU budget for a submission of one transfer.
type costlyBackend struct{ *rpctest.Chain }

func (costlyBackend) Submit(_ context.Context, _ *api.SubmitRequest, deliver func([]api.Result)) {
	time.Sleep(200 * time.Millisecond)
	deliver([]api.Result{{Status: api.StatusUnknown, Reason: api.ReasonTimeout}})
}

func TestStreamBeyondTheCPUBudgetIsToldOfTheOverload(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		const messageCount, minBurstCount = 40, 5
		dialFrom, httpClient := startPipeServer(t, rpc.Config{Backend: costlyBackend{ledger}, Network: ledger.Network}, nil), newHTTP2Client(t)
		httpClient.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return dialFrom(1), nil }
		stream := bulrushv1connect.NewBulrushServiceClient(httpClient, "http://node").SubmitStream(t.Context())
		for tag := range uint64(messageCount) {
			testutil.RequireNoError(t, stream.Send(&bulrushv1.SubmitStreamRequest{Transfers: packCopies(1), FirstTag: tag}))
		}
		testutil.RequireNoError(t, stream.CloseRequest())
		var overloadedTags []uint64
		for resultCount := 0; resultCount < messageCount; {
			message, err := stream.Receive()
			testutil.RequireNoError(t, err)
			for _, result := range message.GetResults() {
				if resultCount++; result.GetReason() == string(api.ReasonOverloaded) {
					overloadedTags = append(overloadedTags, result.GetTag())
				}
			}
		}
		testutil.RequireNoError(t, stream.CloseResponse())
		if len(overloadedTags) == 0 || len(overloadedTags) > messageCount/2 || overloadedTags[0] < minBurstCount {
			t.Errorf("the tags %v got overloaded, expected up to half of %d, and none of the first %d", overloadedTags, messageCount, minBurstCount)
		}
	})
}
