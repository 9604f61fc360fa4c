package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// startMockServer serves handler for procedure, and an honest node for the others.
func startMockServer(t *testing.T, ledger *rpctest.Chain, procedure string, handler http.Handler) string {
	honest, err := rpc.NewHandler(rpc.Config{Network: ledger.Network, Backend: ledger})
	expectNoError(t, err)
	routes := http.NewServeMux()
	routes.Handle("/", honest)
	routes.Handle(procedure, handler)
	server := httptest.NewUnstartedServer(routes)
	server.Config = honest.NewServer(routes, nil)
	server.Start()
	t.Cleanup((&rpctest.Server{Server: server, Handler: honest}).Stop)
	return server.URL
}

// serveFixedResponse returns the URL of a node that gives response to every call of procedure.
func serveFixedResponse(t *testing.T, ledger *rpctest.Chain, procedure string, response proto.Message) string {
	encoded, err := proto.Marshal(response)
	expectNoError(t, err)
	return serveFixedBody(t, ledger, procedure, encoded)
}

func serveFixedBody(t *testing.T, ledger *rpctest.Chain, procedure string, body []byte) string {
	return startMockServer(t, ledger, procedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		_, _ = writer.Write(body)
	}))
}

func expectInvalid(t *testing.T, description string, err error) {
	t.Helper()
	if !errors.Is(err, ErrInvalid) {
		t.Errorf("%s: the error is %v, expected ErrInvalid", description, err)
	}
}

func TestStreamRejectsAFalseHeaderOrSignature(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	for name, change := range map[string]func(*api.Block){
		"era":       func(block *api.Block) { block.Era++ },
		"round":     func(block *api.Block) { block.Round++ },
		"proposer":  func(block *api.Block) { block.Proposer++ },
		"signature": func(block *api.Block) { block.Entries[1].Transfer.Signature[0]++ },
		"no header": func(block *api.Block) { block.Header = nil },
		"header":    func(block *api.Block) { block.Round, block.Header = 1, (&chain.Block{Round: 1}).Append(nil) },
	} {
		client, _ := startClient(t, ledger, Config{}, &tamperingBackend{Chain: ledger, changeBlock: func(block *api.Block) error {
			change(block)
			return nil
		}})
		_, err := collectBlocks(t.Context(), client, BlockRange{To: 1, WithTransfers: true})
		expectInvalid(t, name, err)
	}
}

func TestProofAndEvidenceHaveTheRequestedForm(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	signed := signTransfer(ledger, 0, 0, 1)
	id := signed.ComputeID(ledger.Network.ChainID)
	honest, _ := startClient(t, ledger, Config{}, nil)
	for name, change := range map[string]func(*bulrushv1.GetProofResponse){
		"no transfer": func(response *bulrushv1.GetProofResponse) { response.Entry.Entry.Transfer = nil },
		"false signature": func(response *bulrushv1.GetProofResponse) {
			response.Entry.Entry.Transfer.Signature = strings.Repeat("1", 128)
		},
		"summit proof": func(response *bulrushv1.GetProofResponse) {
			response.CommitChain = convert.EncodeCommitChain(&api.CommitChain{Summit: ledger.BuildSummitProof(1)})
		},
	} {
		response, err := findNode(honest, 0).getService().GetProof(t.Context(), connect.NewRequest(&bulrushv1.GetProofRequest{Id: id.String()}))
		expectNoError(t, err)
		change(response.Msg)
		url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceGetProofProcedure, response.Msg)
		client, _ := startClient(t, ledger, Config{Nodes: []string{url}})
		_, _, err = client.GetProof(t.Context(), id, 1)
		expectInvalid(t, name, err)
	}
	record := &bulrushv1.Evidence{Record: ledger.BuildEvidence().Append(nil)}
	client, _ := startClient(t, ledger, Config{Nodes: []string{serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListEvidenceProcedure,
		&bulrushv1.ListEvidenceResponse{Evidence: []*bulrushv1.Evidence{record, record}})}})
	_, err := client.ListEvidence(t.Context())
	expectInvalid(t, "repeated evidence", err)
	_, _, err = VerifyProofFile([]byte(`{"version":3}`), parseNetwork(t, ledger), 0)
	expectInvalid(t, "proof file of another version", err)
}

func TestNotFoundNeedsThreeNodes(t *testing.T) {
	t.Parallel()
	client, servers := startClient(t, buildChain(t, 1), Config{}, nil, nil, nil)
	servers[2].StopAndReservePort(t)
	if _, err := client.LookupTransfer(t.Context(), Hash{1}, 0); err == nil || errors.Is(err, ErrNotFound) {
		t.Errorf("the error is %v, expected one that is not ErrNotFound", err)
	}
}

func TestOneNodeCannotFalsifyABalance(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	hostile := &tamperingBackend{Chain: ledger}
	cutOff := &laggingBackend{Chain: ledger, waitErr: &api.UnavailableError{Reason: api.ReasonNoQuorum}}
	for _, backends := range [][]api.Backend{{hostile, nil, nil}, {hostile, nil}, {cutOff, nil}} {
		client, _ := startClient(t, ledger, Config{}, backends...)
		preferFirstNode(client)
		client.stragglerTimeout = time.Hour
		for _, getAccount := range listAccountReaders(client) {
			if account, err := getAccount(t.Context(), signTransfer(ledger, 1, 0, 1).Recipient); account.Balance != rpctest.InitialBalance+1 {
				t.Errorf("with %d nodes the account is %+v with error %v, expected one payment of 1", len(backends), account, err)
			}
		}
	}
}

func TestOneArchiveCannotOmitHistory(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 5)
	for name, response := range map[string]*bulrushv1.ListAccountTransfersResponse{
		"empty": {}, "empty up to a false height": {FinalHeight: 1 << 50},
		"skipping": {Next: &bulrushv1.Position{Height: 4}}, "not advancing": {Next: &bulrushv1.Position{Height: 1}},
	} {
		url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListAccountTransfersProcedure, response)
		client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, buildChain(t, 1), nil)
		preferFirstNode(client)
		client.stragglerTimeout = time.Hour
		var heights []Height
		for next := new(Position); next != nil; {
			page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: signTransfer(ledger, 0, 0, 1).Sender, From: *next, Limit: 2})
			expectNoError(t, err)
			for _, entry := range page.Entries {
				heights = append(heights, entry.Height)
			}
			next = page.Next
		}
		if !slices.Equal(heights, []Height{1, 2, 3, 4, 5}) {
			t.Errorf("%s: the history has the heights %v, expected 1 to 5", name, heights)
		}
	}
}

// batchingBackend serves no commit chain until four calls are open.
type batchingBackend struct {
	*rpctest.Chain
	callCount atomic.Int64
	isFull    chan struct{}
}

func (b *batchingBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if b.callCount.Add(1) == 4 {
		close(b.isFull)
	}
	quota.GetTask(ctx).EndStep()
	select {
	case <-b.isFull:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func TestHistoryRequestsItsProofsConcurrently(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 8)
	client, _ := startClient(t, ledger, Config{}, &batchingBackend{Chain: ledger, isFull: make(chan struct{})})
	ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
	defer cancel()
	_, err := client.ListAccountTransfers(ctx, HistoryRequest{Address: signTransfer(ledger, 0, 0, 1).Sender})
	expectNoError(t, err)
}

func TestFinalHeightIsTheHighestWithAProof(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	client, _ := startClient(t, ledger, Config{}, buildChain(t, 1), nil)
	client.stragglerTimeout = time.Hour
	url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceReadBlocksProcedure, &bulrushv1.ReadBlocksResponse{FinalHeight: 1 << 50})
	misledClient, _ := startClient(t, ledger, Config{Nodes: []string{url}}, nil)
	for _, client := range []*Client{client, misledClient} {
		if height, err := client.GetFinalHeight(t.Context(), 0); height != 3 {
			t.Errorf("the final height is %d with error %v, expected 3", height, err)
		}
	}
}

func TestFaucetSkipsAReplayAndARefusal(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	earlier := ledger.FindConflict(ledger.SignTransfer(0, 0, 1))
	for _, result := range []*api.Result{&earlier.Result, {Status: api.StatusRefused, Reason: api.ReasonNoQuorum}} {
		encoded, err := proto.Marshal(&bulrushv1.RequestFundsResponse{Transfer: convert.EncodeTransfer(&earlier.Transfer), Result: convert.EncodeResult(result)})
		expectNoError(t, err)
		var wasCalled atomic.Bool
		url := startMockServer(t, ledger, bulrushv1connect.BulrushServiceRequestFundsProcedure, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			wasCalled.Store(true)
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(encoded)
		}))
		faucet := ledger.StartServer(t, rpc.Config{Faucet: &rpc.FaucetConfig{Key: rpctest.DeriveKey("faucet", 0), Amount: 5000, GrantsPerHour: 1}})
		client, _ := startClient(t, ledger, Config{Nodes: []string{url, faucet.URL}})
		findNode(client, 1).pauseRequests(time.Hour)
		if amount, result, err := client.RequestFunds(t.Context(), earlier.Transfer.Recipient); amount != 5000 || result.Outcome != Applied || !wasCalled.Load() {
			t.Errorf("amount is %d, result is %+v and error is %v, expected the grant of the second faucet", amount, result, err)
		}
	}
}

func TestOversizedResponsesAreRefusedBeforeDecoding(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	for expected, envelope := range map[string]struct {
		flags byte
		body  []byte
	}{
		"elements":              {0, bytes.Repeat([]byte{0x0a, 0}, 1<<19)},
		"the end of the stream": {2, []byte(`{"error":{"details":[` + strings.Repeat("{},", 1<<16) + `{}]}}`)},
	} {
		body := append(binary.BigEndian.AppendUint32([]byte{envelope.flags}, uint32(len(envelope.body))), envelope.body...)
		client, _ := startClient(t, ledger, Config{Nodes: []string{serveFixedBody(t, ledger, bulrushv1connect.BulrushServiceSubmitStreamProcedure, body)}})
		call := findNode(client, 0).getService().SubmitStream(t.Context())
		_ = call.CloseRequest()
		if _, err := call.Receive(); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %.200v, expected ErrInvalid with %q", err, expected)
		}
		_ = call.CloseResponse()
	}
}

// startSilentClient returns a client whose nodes never respond, and which sends no hedge or retry.
func startSilentClient(t *testing.T) *Client {
	ledger := rpctest.NewChain(t, "test")
	silent := &faultyBackend{Chain: ledger, submit: func(context.Context, *api.SubmitRequest, func([]api.Result)) {}}
	client, _ := startClient(t, ledger, Config{RetryDelay: time.Hour}, silent)
	client.submitter.hedgeBudget.tokens = -1e9
	return client
}

func TestUnprovedRefusalsKeepASendersTransfersInOrder(t *testing.T) {
	t.Parallel()
	client := startSilentClient(t)
	for nonce := range uint64(100) {
		client.SubmitAsync(Transfer{Nonce: nonce}, SubmitOptions{Timeout: time.Hour}, func(Result) {})
	}
	s := client.submitter
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	for _, open := range slices.Clone(s.routes[routeKey{}].submissions) {
		s.handleResponse(open.attempts[0], &api.Result{Status: api.StatusRefused, Reason: api.ReasonNonceConflict}, nil)
	}
	if len(s.routes) > 10 {
		t.Errorf("100 refused transfers have %d routes, expected at most 10", len(s.routes))
	}
}

func TestLowerNoncesPassAWindowThatHigherOnesFill(t *testing.T) {
	t.Parallel()
	client := startSilentClient(t)
	for _, firstNonce := range []uint64{initialWindow, 0} {
		for offset := range uint64(initialWindow) {
			client.SubmitAsync(Transfer{Nonce: firstNonce + offset}, SubmitOptions{Timeout: time.Hour}, func(Result) {})
		}
	}
	s := client.submitter
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, open := range s.routes[routeKey{}].submissions {
		if open.sendCount == 0 {
			t.Fatalf("nonce %d was not sent, although higher nonces wait for it", open.transfer.Nonce)
		}
	}
}

func TestCloseCancelsARefusedSubmission(t *testing.T) {
	t.Parallel()
	client, results := startSilentClient(t), make(chan Result, 1)
	client.SubmitAsync(Transfer{}, SubmitOptions{Timeout: time.Hour}, func(result Result) { results <- result })
	s := client.submitter
	s.mutex.Lock()
	s.handleResponse(s.routes[routeKey{}].submissions[0].attempts[0], &api.Result{Status: api.StatusRefused, Reason: api.ReasonNoQuorum}, nil)
	s.unlockAndDeliverResults()
	client.Close()
	expectResult(t, <-results, StatusRefused, ReasonCanceled)
}
