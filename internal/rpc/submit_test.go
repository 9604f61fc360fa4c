package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
	"github.com/bulrush-network/bulrush/types"
)

// recordingBackend refuses every transfer and keeps the last request. No address has an account.
type recordingBackend struct {
	*rpctest.Chain
	requests chan *api.SubmitRequest
}

func (b recordingBackend) Submit(_ context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.requests <- request
	for index := range request.Transfers {
		deliver([]api.Result{{RequestIndex: index, Status: api.StatusRefused, Reason: api.ReasonOverloaded}})
	}
}

func (recordingBackend) GetAccount(context.Context, chain.PublicKey) (api.Account, error) {
	return api.Account{}, nil
}

func TestAddressesOfARequestAreChecked(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	backend, signed := recordingBackend{ledger, make(chan *api.SubmitRequest, 1)}, ledger.SignTransfer(0, 0, 5)
	server := ledger.StartServer(t, rpc.Config{Backend: backend, Faucet: &rpc.FaucetConfig{Key: keys.Generate(), Amount: 1000, GrantsPerHour: 1}})
	submitTo := func(recipient string) string {
		changed := strings.Replace(formatTransfer(signed), signed.Recipient.String(), recipient, 1)
		return postJSON(t, server, "Submit", `{"transfers":[`+formatTransfer(signed)+`,`+changed+`]}`)
	}
	address := types.FormatAddress(ledger.Network.ChainID, signed.Recipient)
	expectContains(t, submitTo(address), "overloaded")
	if request := <-backend.requests; request.Transfers[1] != signed || !slices.Equal(request.HasHexRecipient, []bool{true, false}) {
		t.Errorf("the backend received %+v, expected the transfer twice and one hex recipient", request)
	}
	expectContains(t, submitTo(address[:20]+map[bool]string{true: "p", false: "q"}[address[20] == 'q']+address[21:]), "transfers[1]: recipient: invalid address")
	expectContains(t, submitTo(types.FormatAddress(chain.Hash{1}, signed.Recipient)), "another network")
	expectContains(t, postJSON(t, server, "RequestFunds", fmt.Sprintf(`{"address":"%s"}`, signed.Recipient)), "invalid_argument", "Bech32m")
}

func TestLargestIndentedJSONSubmissionIsAccepted(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	backend := recordingBackend{ledger, make(chan *api.SubmitRequest, 1)}
	largest := convert.EncodeTransfer(&transfer.Transfer{Amount: transfer.MaxAmount, PaymentID: 1<<64 - 1, ExpiresAt: transfer.MaxExpiry, MaxFee: transfer.MaxAmount})
	largest.Reference = strings.Repeat(`{"{\`, types.MaxReferenceSize/4)
	body := protojson.MarshalOptions{Indent: "    "}.Format(&bulrushv1.SubmitRequest{Transfers: slices.Repeat([]*bulrushv1.Transfer{largest}, api.MaxSubmitCount)})
	expectContains(t, postJSON(t, ledger.StartServer(t, rpc.Config{Backend: backend}), "Submit", body), `"reason":"overloaded"`)
}

func TestPaymentOfAStalledChainEndsWithAnExpiryProof(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server, final, expired := ledger.StartServer(t, rpc.Config{}), ledger.SignTransfer(0, 0, 5), ledger.SignTransfer(0, 1, 5)
	service := newGRPCClient(t, server)
	ledger.Order(final)
	parameters, err := service.GetTransferParameters(t.Context(), connect.NewRequest(&bulrushv1.GetTransferParametersRequest{WithProof: true}))
	testutil.RequireNoError(t, err)
	certified, err := convert.DecodeCommitChain(parameters.Msg.GetCommitChain(), ledger.Network)
	testutil.RequireNoError(t, err)
	if blockTime := certified.GetSignedCommit().Time; parameters.Msg.GetBlockTimeMs() != uint64(blockTime) || parameters.Msg.GetFee() != 1 ||
		parameters.Msg.GetExpiresAt() != blockTime.ToSeconds()+rpctest.WindowSeconds/2 {
		t.Errorf("the parameters are %v, expected those of the time %d", parameters.Msg, blockTime)
	}

	ledger.SetStalled(true)
	ledger.Order(expired)
	ledger.AdvanceTime(rpctest.WindowSeconds * time.Second)
	ledger.SetStalled(false)
	expectContains(t, postJSON(t, server, "Submit", `{"transfers":[`+formatTransfer(expired)+`,`+formatTransfer(final)+`]}`),
		`"status":"expired","reason":"","retryable":false`, `"status":"final"`)
	queries := []transfer.Key{expired.GetKey(expired.ComputeID(ledger.Network.ChainID)), final.GetKey(final.ComputeID(ledger.Network.ChainID))}
	response, err := service.GetExpiryProofs(t.Context(), connect.NewRequest(&bulrushv1.GetExpiryProofsRequest{Transfers: convert.EncodeList(queries, convert.EncodeExpiryQuery)}))
	testutil.RequireNoError(t, err)
	proofs, err := convert.DecodeList(response.Msg.GetProofs(), "proofs", convert.DecodeExpiryProof)
	testutil.RequireNoError(t, err)
	sealing, err := ledger.ReadBlockHeader(t.Context(), proofs[0].Height, 1)
	testutil.RequireNoError(t, errors.Join(err, proofs[0].Absence.Verify(ledger.Network.ChainID, sealing.Commit.SealRoot, queries[0])))
	if proofs[1].Absence != nil {
		t.Error("the final transfer has a proof of absence")
	}
}

func TestBatchWorksThroughAnHTTP1Proxy(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	target, err := url.Parse(ledger.StartServer(t, rpc.Config{}).URL)
	testutil.RequireNoError(t, err)
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	defer proxy.Close()
	valid, forged := ledger.SignTransfer(0, 0, 5), ledger.SignTransfer(0, 1, 5)
	forged.Amount++
	ledger.SetStalled(true)
	stream, err := bulrushv1connect.NewBulrushServiceClient(proxy.Client(), proxy.URL).
		SubmitBatch(t.Context(), connect.NewRequest(&bulrushv1.SubmitStreamRequest{Transfers: forged.Append(valid.Append(nil)), FirstTag: 70}))
	testutil.RequireNoError(t, err)
	defer stream.Close()
	// The refusal arrives while the other transfer has no result.
	for index, expected := range []api.Status{api.StatusRefused, api.StatusFinal} {
		if !stream.Receive() || stream.Msg().GetResults()[0].GetStatus() != string(expected) || stream.Msg().GetResults()[0].GetTag() != uint64(71-index) {
			t.Fatalf("the message is %v with error %v, expected %s", stream.Msg(), stream.Err(), expected)
		}
		ledger.SetStalled(false)
	}
	if stream.Receive() || stream.Err() != nil || stream.ResponseHeader().Get("X-Accel-Buffering") != "no" {
		t.Errorf("the stream continues, has the error %v or permits buffering: %v", stream.Err(), stream.ResponseHeader())
	}
}

func TestStreamRespondsToARequestWithoutTransfers(t *testing.T) {
	stream := newGRPCClient(t, rpctest.NewChain(t, "test").StartServer(t, rpc.Config{})).SubmitStream(t.Context())
	for range 2 {
		testutil.RequireNoError(t, stream.Send(new(bulrushv1.SubmitStreamRequest)))
		if message, err := stream.Receive(); err != nil || len(message.GetResults()) != 0 {
			t.Fatalf("the message is %v with error %v, expected no results", message, err)
		}
	}
	testutil.RequireNoError(t, errors.Join(stream.CloseRequest(), stream.CloseResponse()))
}

func TestPagesOfOtherOriginsCanCallAllButListPeers(t *testing.T) {
	handler := rpctest.NewChain(t, "test").StartServer(t, rpc.Config{Pages: http.NotFoundHandler()}).Handler
	for _, test := range []struct {
		method, path, allowedOrigin string
		statusCode                  int
	}{
		{http.MethodOptions, rpc.PathPrefix + "Submit", "*", http.StatusNoContent},
		{http.MethodPost, rpc.PathPrefix + "Submit", "*", http.StatusBadRequest},
		{http.MethodPost, rpc.PathPrefix + "GetStatus", "*", http.StatusOK},
		{http.MethodOptions, rpc.PathPrefix + "ListPeers", "", http.StatusNoContent},
		{http.MethodPost, rpc.PathPrefix + "ListPeers", "", http.StatusOK},
		{http.MethodGet, "/", "", http.StatusNotFound},
	} {
		request, recorder := httptest.NewRequest(test.method, test.path, strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Origin", "https://wallet.example")
		request.Header.Set("Content-Type", "application/json")
		handler.ServeHTTP(recorder, request)
		header := recorder.Header()
		if recorder.Code != test.statusCode || header.Get("Access-Control-Allow-Origin") != test.allowedOrigin ||
			(header.Get("Access-Control-Allow-Headers") == "*") != (test.method == http.MethodOptions) {
			t.Errorf("%s %s has status %d and the headers %v", test.method, test.path, recorder.Code, header)
		}
	}
}
