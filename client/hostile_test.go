package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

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
	servers[2].Stop()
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
