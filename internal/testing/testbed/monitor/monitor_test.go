package monitor

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
)

const scenarioText = "{duration: 10s, groups: [{name: honest, count: 4}], accounts: {count: 1000}, load: {rate: 10}}"

func TestCompactBlockExposesAlteredTransfers(t *testing.T) {
	run := recordtest.NewRun(t, scenarioText)
	reader := &orderReader{Run: run, node: &watchedNode{Node: run.Plan.GetArchive()}, recorder: record.NewRecorder(run, 0)}
	block := &client.Block{}
	for index := range 3 {
		submission := run.Workload.GetSubmission(10 + index)
		signed := run.Book.BuildTransfer(submission, 4)
		if index == 1 {
			signed.Recipient[0] ^= 1
		}
		id := signed.Sign(run.Network.ChainID, run.Workload.DeriveAccountKey(submission.Sender))
		block.Entries = append(block.Entries, client.Entry{ID: id, Outcome: client.Applied, Transfer: (*client.Transfer)(&signed)})
	}
	block.Entries[2].Transfer.Signature[40] ^= 1
	expected := []record.Entry{
		{Index: 10, ExpiresAt: 4, Outcome: transfer.Applied},
		{Outcome: transfer.Applied, Foreign: (*transfer.Transfer)(block.Entries[1].Transfer)},
		{Index: 12, ExpiresAt: 4, Outcome: transfer.Applied, HasBadSignature: true},
	}
	if entries := reader.compactBlock(block, sigverify.New()).Entries; !reflect.DeepEqual(entries, expected) {
		t.Errorf("entries are %+v, expected %+v", entries, expected)
	}
}

func TestFastPollsEndOnceTheNodeHasAdvanced(t *testing.T) {
	node := &watchedNode{faultEnds: []time.Duration{100 * time.Second}}
	for _, test := range []struct {
		nowSeconds, advancedAtSeconds int
		expected                      bool
	}{{90, 10, false}, {100, 10, true}, {130, 10, true}, {130, 105, false}, {170, 10, false}} {
		if actual := node.isRecovering(time.Duration(test.nowSeconds)*time.Second, time.Duration(test.advancedAtSeconds)*time.Second); actual != test.expected {
			t.Errorf("isRecovering(%d s, %d s) is %t, expected %t", test.nowSeconds, test.advancedAtSeconds, actual, test.expected)
		}
	}
}

func TestRecordMetricsReadsTrafficAndForks(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `# HELP bulrush_p2p_sent_bytes_total Frame bytes 7
bulrush_p2p_sent_bytes_total 1.5e+06
bulrush_p2p_received_bytes_total 20
bulrush_validator_stored_forks{validator="a b"} 9
bulrush_validator_stored_forks{validator="c"} 4
bulrush_stage_seconds_sum{stage="fsync"} 0.5
undefined_total NaN
`)
	}))
	defer server.Close()
	run := recordtest.NewRun(t, scenarioText)
	run.MetricsURLs = []string{server.URL}
	m := &Monitor{run: run, recorder: record.NewRecorder(run, 0)}
	values, err := m.recordMetrics(t.Context(), &watchedNode{Node: &run.Plan.Nodes[0]})
	expectedTotals := map[string]float64{"p2p_sent_bytes_total": 1.5e6, "p2p_received_bytes_total": 20, "stage_seconds_sum{stage=fsync}": 0.5}
	if totals := selectTotals(values); err != nil || !maps.Equal(totals, expectedTotals) {
		t.Fatalf("totals are %v with error %v, expected %v", totals, err, expectedTotals)
	}
	m.recorder.Update(func(host *record.Host) {
		if expected := (record.Metrics{At: host.Metrics[0].At, SentBytes: 1_500_000, ReceivedBytes: 20, MaxStoredForks: 9}); host.Metrics[0] != expected {
			t.Errorf("sample is %+v, expected %+v", host.Metrics[0], expected)
		}
	})
}
