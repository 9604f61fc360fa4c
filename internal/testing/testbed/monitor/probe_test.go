package monitor

import (
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func TestProbeRecordsEachCallThatDeniesAServedTransfer(t *testing.T) {
	entry := &bulrushv1.PositionedEntry{Height: 7, Entry: &bulrushv1.Entry{Id: "a", Outcome: "applied"}}
	final := &bulrushv1.Result{Status: "final", Height: 7, Outcome: "applied"}
	// Each call has a consistent response and a denial.
	responses := map[string][2]proto.Message{
		"ReadBlocks": {
			&bulrushv1.ReadBlocksResponse{FinalHeight: 7, Blocks: []*bulrushv1.Block{{Entries: []*bulrushv1.Entry{entry.GetEntry()}}}},
			&bulrushv1.ReadBlocksResponse{},
		},
		"LookupTransfer":       {&bulrushv1.LookupTransferResponse{Result: final}, &bulrushv1.LookupTransferResponse{Result: &bulrushv1.Result{Status: "unknown"}}},
		"GetProof":             {&bulrushv1.GetProofResponse{Entry: entry}, &bulrushv1.GetProofResponse{}},
		"Submit":               {&bulrushv1.SubmitResponse{Results: []*bulrushv1.Result{final}}, &bulrushv1.SubmitResponse{Results: []*bulrushv1.Result{{Status: "refused"}}}},
		"ListAccountTransfers": {&bulrushv1.ListAccountTransfersResponse{Entries: []*bulrushv1.PositionedEntry{entry}}, &bulrushv1.ListAccountTransfersResponse{}},
	}
	run := recordtest.NewRun(t, scenarioText)
	for denyingCall := range responses {
		var isDenying atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			response := responses[path.Base(request.URL.Path)][0]
			if isDenying.Load() && path.Base(request.URL.Path) == denyingCall {
				response = responses[denyingCall][1]
			}
			encoded, _ := proto.Marshal(response)
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(encoded)
		}))
		t.Cleanup(server.Close)
		run.APIURLs = slices.Repeat([]string{server.URL}, len(run.Plan.Nodes))
		m := &Monitor{run: run, recorder: record.NewRecorder(run, 0)}
		p := m.newProber(&watchedNode{Node: run.Plan.GetArchive()}, server.Client())
		for _, denies := range []bool{false, false, true} {
			isDenying.Store(denies)
			p.probeNode(t.Context())
		}
		m.recorder.Update(func(host *record.Host) {
			if len(host.Denials) != 1 || !strings.HasPrefix(host.Denials[0].Detail, denyingCall) || len(host.Reads) != 15 {
				t.Errorf("denials are %+v with %d reads, expected one of %s with 15", host.Denials, len(host.Reads), denyingCall)
			}
		})
	}
}
