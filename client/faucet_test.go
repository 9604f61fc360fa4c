package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

func TestSecondFaucetIsCalledOnlyAfterAnErrorThatExcludesAGrant(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	for failure, expectedCallCount := range map[error]int64{
		context.Canceled:       1,
		errors.New("internal"): 1,
		connect.NewError(connect.CodeUnavailable, errors.New("the node is shutting down")): 1,
		&api.UnavailableError{Reason: api.ReasonNoQuorum}:                                  2,
		api.ErrUnsupported: 2,
	} {
		var callCount atomic.Int64
		var urls []string
		for range 2 {
			urls = append(urls, startMockServer(t, ledger, bulrushv1connect.BulrushServiceRequestFundsProcedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				callCount.Add(1)
				_ = connect.NewErrorWriter().Write(writer, request, convert.EncodeError(failure))
			})))
		}
		client, _ := startClient(t, ledger, Config{Nodes: urls})
		_, result, err := client.RequestFunds(t.Context(), GenerateKey().GetPublicKey())
		if callCount.Load() != expectedCallCount || (result.Status == StatusUnknown) != (expectedCallCount == 1) {
			t.Errorf("after %q the result is %+v with error %v and %d calls, expected %d", failure, result, err, callCount.Load(), expectedCallCount)
		}
	}
}
