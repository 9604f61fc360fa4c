package client

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

func TestStreamRejectsAFalseHeaderOrSignature(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestProofAndEvidenceHaveTheRequestedForm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestOneNodeCannotHideEvidence(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		url := serveFixedResponse(t, ledger, bulrushv1connect.BulrushServiceListEvidenceProcedure, &bulrushv1.ListEvidenceResponse{})
		client, _ := startClient(t, ledger, Config{Nodes: []string{url}}, nil, nil)
		preferFirstNode(client)
		if records, err := client.ListEvidence(t.Context()); len(records) != 1 {
			t.Errorf("the list has %d records with error %v, expected 1", len(records), err)
		}
	})
}
