package rpc_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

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

// postJSON returns the response body without spaces between the tokens.
func postJSON(t *testing.T, server *rpctest.Server, method, body string) string {
	t.Helper()
	response, err := server.Client().Post(server.URL+rpc.PathPrefix+method, "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	var compact bytes.Buffer
	if err := errors.Join(err, json.Compact(&compact, contents)); err != nil {
		t.Fatalf("response %q: %v", contents, err)
	}
	return compact.String()
}

func expectContains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("response is %.300s, expected it to contain %s", text, part)
		}
	}
}

func formatTransfer(signed transfer.Transfer) string {
	return fmt.Sprintf(`{"sender":"%s","recipient":"%s","amount":%d,"payment_id":"%d","expires_at":%d,"max_fee":%d,"reference":%q,"signature":"%x"}`,
		signed.Sender, signed.Recipient, signed.Amount, signed.PaymentID, signed.ExpiresAt, signed.MaxFee, signed.Reference, signed.Signature[:])
}

// packCopies returns count copies of an unsigned transfer, as in a stream request.
func packCopies(count int) []byte {
	return bytes.Repeat((&transfer.Transfer{Amount: 1, ExpiresAt: 1}).Append(nil), count)
}

func newGRPCClient(t *testing.T, server *rpctest.Server) bulrushv1connect.BulrushServiceClient {
	return bulrushv1connect.NewBulrushServiceClient(newHTTP2Client(t), server.URL, connect.WithGRPC())
}

func TestJSONSubmissionAndReads(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server, signed := ledger.StartServer(t, rpc.Config{}), ledger.SignTransfer(0, 0, 5)
	forged := ledger.SignTransfer(1, 0, 5)
	forged.Amount++
	expectContains(t, postJSON(t, server, "Submit", fmt.Sprintf(`{"transfers":[%s,%s]}`, formatTransfer(signed), formatTransfer(forged))),
		`"status":"final"`, `"outcome":"applied","height":"1"`, `"block_time_ms":"1`, `"fee":"1"`, `"reason":"invalid_signature","retryable":false`)
	ledger.SetStalled(true)
	expectContains(t, postJSON(t, server, "Submit", fmt.Sprintf(`{"transfers":[%s],"timeout_ms":50}`, formatTransfer(ledger.SignTransfer(2, 4, 1)))),
		`"status":"unknown","reason":"timeout","retryable":true`)
	address := types.FormatAddress(ledger.Network.ChainID, signed.Sender)
	expectContains(t, postJSON(t, server, "GetAccount", fmt.Sprintf("\ufeff"+`{"address":"%s"}`, address)), `"balance":"999994"`)
	expectContains(t, postJSON(t, server, "ReadBlocks", `{"range":{"with_transfers":true}}`), `"final_height":"1"`, `"amount":"5"`)
	expectContains(t, postJSON(t, server, "ReadBlocks", `{"range":{"from_height":2}}`), `"blocks":[]`)
	expectContains(t, postJSON(t, server, "LookupTransfer", fmt.Sprintf(`{"id":"%s"}`, forged.ComputeID(ledger.Network.ChainID))), `"code":"not_found"`)
}

func TestInvalidRequestsNameTheirCause(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server, valid := ledger.StartServer(t, rpc.Config{}), formatTransfer(ledger.SignTransfer(0, 0, 5))
	address := keys.Generate().GetPublicKey().String()
	for _, test := range []struct{ method, body, code, cause string }{
		{"Submit", `{"transfers":[`, "invalid_argument", "unexpected EOF"},
		{"Submit", `{}`, "invalid_argument", "has 0 transfers"},
		{"Submit", `{"transfer":[]}`, "invalid_argument", "unknown field"},
		{"Submit", `{"transfers":[` + valid + `,{"sender":"ab","expires_at":1}]}`, "invalid_argument", "sender: invalid address"},
		{"Submit", `{"transfers":[` + valid + `,{"nonce":0}]}`, "invalid_argument", "transfers[1]: nonce was removed: sign a random payment_id, expires_at"},
		{"Submit", `{"transfers":[{"amount":5}]}`, "invalid_argument", "expires_at is missing: sign a random payment_id"},
		{"Submit", `{"transfers":[{"expires_at":1800000000000}]}`, "invalid_argument", "expected seconds"},
		{"Submit", `{"transfers":[` + strings.Replace(valid, `"reference":"`, `"reference":"`+strings.Repeat("é", 17), 1) + `]}`, "invalid_argument", "reference has 34 bytes"},
		{"GetSignatures", `{"height":1}`, "unimplemented", "use LookupTransfer"},
		{"ReadState", `{}`, "unimplemented", "use GetAccount"},
		{"GetExpiryProofs", `{}`, "invalid_argument", "has 0 transfers"},
		{"GetExpiryProofs", `{"transfers":[{"id":"` + address + `"}]}`, "invalid_argument", "expires_at is 0"},
		{"GetExpiryProofs", `{"transfers":[{"id":"` + address + `","expires_at":1}],"timeout_ms":1}`, "deadline_exceeded", "expiry proofs"},
		{"Submit", `{"transfers":[` + strings.Replace(valid, `"amount":5`, `"amount":"9007199254740992"`, 1) + `]}`, "invalid_argument", "amount is 9007199254740992"},
		{"Submit", `{"transfers":[` + strings.Replace(valid, `"amount":5`, `"amount":-5`, 1) + `]}`, "invalid_argument", "amount"},
		{"Submit", `{"transfers":[` + valid + `],"threshold_percent":67}`, "invalid_argument", "threshold_percent is 67"},
		{"Submit", `{"transfers":[` + valid + `],"timeout_ms":300001}`, "invalid_argument", "timeout_ms is 300001"},
		{"Submit", `{"transfers":[` + strings.Repeat(valid+",", api.MaxSubmitCount) + valid + `]}`, "invalid_argument", "has 4097 transfers"},
		{"Submit", `{"transfers":[` + strings.Repeat("{},", 100_000) + `{}]}`, "invalid_argument", "too many elements"},
		{"GetAccount", `{"address":"` + strings.Repeat("z", 64) + `"}`, "invalid_argument", "address"},
		{"LookupTransfer", `{}`, "invalid_argument", "id: "},
		{"ReadBlocks", `{"range":{"from_height":3,"to_height":2}}`, "invalid_argument", "from_height 3"},
		{"ListAccountTransfers", `{"address":"` + address + `","limit":1001}`, "invalid_argument", "limit is 1001"},
		{"GetCommitChain", `{"height":5,"timeout_ms":1}`, "deadline_exceeded", "height 5"},
		{"RequestFunds", `{"address":"` + address + `"}`, "failed_precondition", "faucet"},
	} {
		expectContains(t, postJSON(t, server, test.method, test.body), `"code":"`+test.code+`"`, test.cause)
	}
	if height := ledger.GetFinalHeight(1); height != 0 {
		t.Errorf("invalid requests ordered %d blocks", height)
	}
	testutil.WaitUntil(t, time.Minute, "no request bytes are held", func() bool { return server.Handler.GetStats().RequestBytes.Usage == 0 })
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	server := rpctest.NewChain(t, "test").StartServer(t, rpc.Config{})
	for _, contentLength := range []int64{rpc.MaxRequestBytes + 1, -1} {
		request := httptest.NewRequest(http.MethodPost, rpc.PathPrefix+"Submit", bytes.NewReader(make([]byte, rpc.MaxRequestBytes+1)))
		request.Header.Set("Content-Type", "application/json")
		request.ContentLength = contentLength
		recorder := httptest.NewRecorder()
		server.Handler.ServeHTTP(recorder, request)
		expectContains(t, recorder.Body.String(), "resource_exhausted", fmt.Sprint(rpc.MaxRequestBytes))
	}
	for size, expected := range map[int]connect.Code{
		transfer.Size - 1: connect.CodeInvalidArgument, transfer.Size + 1: connect.CodeInvalidArgument,
		(api.MaxSubmitCount + 1) * transfer.Size: connect.CodeInvalidArgument, rpc.MaxRequestBytes + 1: connect.CodeResourceExhausted,
	} {
		stream := newGRPCClient(t, server).SubmitStream(t.Context())
		_ = stream.Send(&bulrushv1.SubmitStreamRequest{Transfers: packCopies(size/transfer.Size + 1)[:size]}) // Receive reports the error.
		if _, err := stream.Receive(); connect.CodeOf(err) != expected {
			t.Errorf("error for a message of %d bytes is %v, expected code %s", size, err, expected)
		}
		_ = errors.Join(stream.CloseRequest(), stream.CloseResponse())
	}
}

func TestGRPCStreams(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	service := newGRPCClient(t, ledger.StartServer(t, rpc.Config{}))
	submissions := service.SubmitStream(t.Context())
	for index := range uint64(2) {
		signed := ledger.SignTransfer(0, index, 1)
		if err := submissions.Send(&bulrushv1.SubmitStreamRequest{Transfers: signed.Append(nil), FirstTag: 70 + index}); err != nil {
			t.Fatal(err)
		}
		if message, err := submissions.Receive(); err != nil || message.GetResults()[0].GetTag() != 70+index || message.GetResults()[0].GetHeight() != index+1 {
			t.Fatalf("message is %v, error is %v", message, err)
		}
	}
	_ = submissions.CloseRequest()
	if _, err := submissions.Receive(); !errors.Is(err, io.EOF) {
		t.Fatalf("the stream ended with %v", err)
	}

	blocks, blocksErr := service.StreamBlocks(t.Context(), connect.NewRequest(&bulrushv1.StreamBlocksRequest{Range: &bulrushv1.BlockRange{FromHeight: 2, ToHeight: 3}}))
	chains, chainsErr := service.StreamCommitChains(t.Context(), connect.NewRequest(&bulrushv1.StreamCommitChainsRequest{FromHeight: 2}))
	if err := errors.Join(blocksErr, chainsErr); err != nil {
		t.Fatal(err)
	}
	for height := uint64(2); height <= 3; height++ {
		if !blocks.Receive() || !chains.Receive() || blocks.Msg().GetBlock().GetHeight() != height {
			t.Fatalf("block is %v with errors %v and %v, expected height %d", blocks.Msg(), blocks.Err(), chains.Err(), height)
		}
		if received, err := convert.DecodeCommitChain(chains.Msg().GetCommitChain(), ledger.Network); err != nil || uint64(received.Certificate.Commit.Height) != height {
			t.Fatalf("commit chain is %+v with error %v, expected height %d", received, err, height)
		}
		ledger.Order(ledger.SignTransfer(0, 2, 1))
	}
	if blocks.Receive() || blocks.Err() != nil {
		t.Fatalf("the block stream continues or fails after to_height: %v", blocks.Err())
	}
}

// silentBackend never responds to a submission.
type silentBackend struct{ *rpctest.Chain }

func (silentBackend) Submit(context.Context, *api.SubmitRequest, func([]api.Result)) {}

func TestFullStreamRefusesInsteadOfBlocking(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	stream := newGRPCClient(t, ledger.StartServer(t, rpc.Config{Backend: silentBackend{ledger}})).SubmitStream(t.Context())
	for tag := uint64(0); tag <= rpc.MaxUndecidedPerStream; tag += api.MaxSubmitCount {
		if err := stream.Send(&bulrushv1.SubmitStreamRequest{Transfers: packCopies(api.MaxSubmitCount), FirstTag: tag}); err != nil {
			t.Fatal(err)
		}
	}
	message, err := stream.Receive()
	if err != nil {
		t.Fatal(err)
	}
	if first := message.GetResults()[0]; first.GetTag() != rpc.MaxUndecidedPerStream || first.GetReason() != string(api.ReasonOverloaded) {
		t.Fatalf("first result is %v, expected a refusal of the first transfer beyond the limit", first)
	}
}

func TestLimits(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	sendPartialRequest := func(server *rpctest.Server) { sendRawRequest(t, server, "Submit", "{", 100) }

	server := ledger.StartServer(t, rpc.Config{Limits: rpc.Limits{RequestsPerSecond: 1}})
	testutil.WaitUntil(t, time.Minute, "the rate limit refuses a call", func() bool { return strings.Contains(postJSON(t, server, "GetStatus", "{}"), "requests per second") })

	server = ledger.StartServer(t, rpc.Config{Limits: rpc.Limits{MaxCalls: 1, MaxConnections: 2, IOTimeout: time.Hour}})
	sendPartialRequest(server)
	testutil.WaitUntil(t, time.Minute, "one call is open", func() bool { return server.Handler.GetStats().OpenCalls.Usage == 1 })
	expectContains(t, postJSON(t, server, "Submit", "{}"), "limit of 1 open calls")
	sendPartialRequest(server)
	sendPartialRequest(server)
	testutil.WaitUntil(t, time.Minute, "a connection is evicted or refused", func() bool {
		stats := server.Handler.GetStats().Connections
		return stats.EvictedCount+stats.RefusedCount > 0 && stats.Usage <= 2
	})

	testutil.RunInBubble(t, func(t *testing.T) {
		handler, _ := servePartialSubmission(t, ledger, 20*time.Millisecond, 100)
		if stats := handler.GetStats(); stats.SlowClientsDropped != 1 || stats.OpenCalls.Usage != 0 || stats.RequestBytes.Usage != 0 {
			t.Errorf("stats are %+v, expected one dropped client, no open call and no request bytes", stats)
		}
	})
}

func TestFaucetLimits(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	ledger.AdvanceTime(0)
	requestFunds := func(server *rpctest.Server, index int) string {
		return postJSON(t, server, "RequestFunds", fmt.Sprintf(`{"address":"%s"}`, types.FormatAddress(ledger.Network.ChainID, rpctest.DeriveKey("newcomer", index).GetPublicKey())))
	}
	for _, test := range []struct {
		amount                     uint64
		grantsPerHour, grantsCount int
		cause                      string
	}{{1000, 100, 10, "this client has reached"}, {1000, 2, 2, "the faucet has reached"}, {400_000, 100, 2, "balance 199998"}} {
		server := ledger.StartServer(t, rpc.Config{Faucet: &rpc.FaucetConfig{Key: keys.Generate(), Amount: test.amount, GrantsPerHour: test.grantsPerHour}})
		for index := range test.grantsCount {
			expectContains(t, requestFunds(server, index), `"outcome":"applied"`)
		}
		expectContains(t, requestFunds(server, 0), "already received")
		expectContains(t, requestFunds(server, test.grantsCount), test.cause)
	}
}

// FuzzRequest checks that no request body causes a panic or an internal error, or leaves memory charged.
func FuzzRequest(f *testing.F) {
	ledger := rpctest.NewChain(f, "test")
	signed := ledger.SignTransfer(0, 0, 5)
	ledger.Order(signed)
	handler := ledger.StartServer(f, rpc.Config{Limits: rpc.Limits{RequestsPerSecond: 1 << 30}}).Handler
	idRequest, addressRequest := fmt.Sprintf(`{"id":"%s"}`, signed.ComputeID(ledger.Network.ChainID)), fmt.Sprintf(`{"address":"%s"}`, signed.Sender)
	seeds := [][2]string{
		{"Submit", `{"transfers":[` + formatTransfer(signed) + `]}`}, {"LookupTransfer", idRequest}, {"GetProof", idRequest}, {"GetAccount", addressRequest},
		{"ListAccountTransfers", addressRequest}, {"ReadBlocks", `{"range":{"from_height":1,"to_height":"18446744073709551615"}}`}, {"GetCommitChain", `{"height":1}`},
		{"GetExpiryProofs", `{"transfers":[` + strings.Replace(idRequest, "{", `{"expires_at":1,`, 1) + `]}`}, {"GetTransferParameters", `{"with_proof":true}`},
	}
	for index, seed := range seeds {
		f.Add(uint8(index), true, []byte(seed[1]))
		f.Add(uint8(index), false, []byte{0x0a, 0x00})
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, isJSON bool, body []byte) {
		request := httptest.NewRequest(http.MethodPost, rpc.PathPrefix+seeds[int(methodIndex)%len(seeds)][0], bytes.NewReader(body))
		request.Header.Set("Content-Type", map[bool]string{true: "application/json", false: "application/proto"}[isJSON])
		request.Header.Set("Connect-Timeout-Ms", "20")
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		if stats := handler.GetStats(); recorder.Code == http.StatusInternalServerError || stats.RequestBytes.Usage != 0 {
			t.Fatalf("status is %d with body %q, and %d request bytes are held", recorder.Code, recorder.Body, stats.RequestBytes.Usage)
		}
	})
}
