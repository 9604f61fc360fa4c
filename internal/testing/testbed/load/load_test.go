package load

import (
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

// The scenario has 1,000 submissions in its first 100 s and none in the hour after them.
const scenarioPrefix = `
duration: 1h
warm_up: 0s
groups: [{name: honest, count: 4}]
accounts: {count: 1000}
load: {rate: 10, changes: [{at: 100s, rate: 0}]}
`

var blockTime = time.Unix(1_700_000_000, 0)

func getBlockTime() time.Time { return blockTime }

// newOverdueRun returns a run whose submissions are all due, so that the test does not wait.
func newOverdueRun(t *testing.T, clientSettings string) *record.Run {
	run := recordtest.NewRun(t, scenarioPrefix+"clients: "+clientSettings)
	run.Start = time.Now().Add(-100 * time.Second)
	return run
}

func TestGeneratorSendsEveryKindWithoutWaitingForResponses(t *testing.T) {
	run := newOverdueRun(t, "{misbehavior: {replays_percent: 5, double_spends_percent: 5, overdrafts_percent: 5, mistimed_percent: 5, bad_signatures_percent: 5, new_accounts_percent: 5}}")
	var lock sync.Mutex
	var callbacks []func(client.Result)
	sendCounts := map[client.Transfer]int{}
	generator := newGenerator(run, func(signed client.Transfer, _ client.SubmitOptions, deliver func(client.Result)) {
		lock.Lock()
		defer lock.Unlock()
		callbacks = append(callbacks, deliver)
		sendCounts[signed]++
	}, getBlockTime)
	generator.sendAll(t.Context(), 0)
	if len(callbacks) != run.Workload.Len() {
		t.Fatalf("sent %d transfers before the first response, expected %d", len(callbacks), run.Workload.Len())
	}
	for _, deliver := range callbacks {
		deliver(client.Result{Status: client.StatusFinal, Height: 7})
	}
	kindCounts := map[workload.Kind]int{}
	for index, result := range generator.results {
		submission := run.Workload.GetSubmission(index)
		kindCounts[submission.Kind]++
		built, now := run.Book.BuildTransfer(submission, result.ExpiresAt), types.NewTimestamp(blockTime)
		isMistimed := built.IsExpired(now) || built.IsEarly(now, run.Network.Parameters.GetExpiryWindowSeconds())
		if isMistimed != (submission.Kind == workload.KindMistimed) || result.Height != 7 || result.GetLatency() < 100*time.Second-run.Workload.GetTime(index) {
			t.Fatalf("submission %d (%s) has result %+v, expected an expiry that suits its kind, height 7 and a latency from its scheduled time", index, submission.Kind, result)
		}
	}
	badSignatureCount, verifier := 0, sigverify.New()
	for signed := range sendCounts {
		if !verifier.VerifyAll([]chain.SignatureCheck{(*transfer.Transfer)(&signed).GetSignatureCheck(signed.ComputeID(run.Network.ChainID))}) {
			badSignatureCount++
		}
	}
	if replayCount := run.Workload.Len() - len(sendCounts); len(kindCounts) != 7 || replayCount != kindCounts[workload.KindReplay] || badSignatureCount != kindCounts[workload.KindBadSignature] {
		t.Errorf("sent %d replays and %d bad signatures, expected those of %v with all 7 kinds", replayCount, badSignatureCount, kindCounts)
	}
}

func TestGeneratorSendsItsWholeScheduleInVirtualTime(t *testing.T) {
	run := recordtest.NewRun(t, "{duration: 6s, warm_up: 0s, groups: [{name: honest, count: 4}], accounts: {count: 1000}, load: {rate: 50}}")
	testutil.RunInBubble(t, func(t *testing.T) {
		run.Start = time.Now()
		generator := newGenerator(run, func(_ client.Transfer, _ client.SubmitOptions, deliver func(client.Result)) {
			deliver(client.Result{Status: client.StatusFinal})
		}, getBlockTime)
		generator.sendAll(t.Context(), 0)
		for index := range 300 {
			if result := generator.results[index].Result; result != record.ResultFinal {
				t.Fatalf("submission %d is %s, expected final", index, result)
			}
		}
	})
}

func TestBlockedClientDelaysNoOtherInstance(t *testing.T) {
	run := recordtest.NewRun(t, "{duration: 20s, warm_up: 0s, groups: [{name: honest, count: 4}], accounts: {count: 1000}, load: {rate: 50}, clients: {instances: 2}}")
	testutil.RunInBubble(t, func(t *testing.T) {
		run.Start = time.Now()
		generator := newGenerator(run, func(signed client.Transfer, _ client.SubmitOptions, deliver func(client.Result)) {
			if selectInstance(signed.Sender, 2) == 0 {
				time.Sleep(time.Until(run.Start.Add(run.Plan.Duration)))
			}
			deliver(client.Result{Status: client.StatusFinal})
		}, getBlockTime)
		generator.sendAll(t.Context(), 0)
		var maxLagMillis [2]uint32
		for index, result := range generator.results {
			instance := selectInstance(run.Book.BuildTransfer(run.Workload.GetSubmission(index), result.ExpiresAt).Sender, 2)
			maxLagMillis[instance] = max(maxLagMillis[instance], result.SendMillis)
		}
		if maxLagMillis[0] < 10_000 || maxLagMillis[1] > 1 {
			t.Errorf("the send lags are up to %v ms, expected over 10,000 at the blocked client and at most 1 at the other", maxLagMillis)
		}
	})
}

func TestRefusedTransferIsAbandoned(t *testing.T) {
	run := newOverdueRun(t, "{on_refusal: abandon}")
	generator := newGenerator(run, func(signed client.Transfer, options client.SubmitOptions, deliver func(client.Result)) {
		if options.MaxRefusals != 1 {
			t.Errorf("MaxRefusals is %d, expected 1", options.MaxRefusals)
		}
		if signed.Amount%2 == 0 {
			deliver(client.Result{Status: client.StatusRefused, Reason: client.ReasonOverloaded})
			return
		}
		deliver(client.Result{Status: client.StatusFinal})
	}, getBlockTime)
	generator.sendAll(t.Context(), 0)
	if count := generator.reasonCounts["refused_overloaded"]; count != 500 {
		t.Errorf("counted %d refusals, expected 500", count)
	}
}

func TestExpiredPaymentIsSignedAgainFromTheTimeOfItsProof(t *testing.T) {
	run, proofTime := newOverdueRun(t, "{}"), blockTime.Add(100*time.Second)
	generator := newGenerator(run, func(signed client.Transfer, _ client.SubmitOptions, deliver func(client.Result)) {
		if int64(signed.ExpiresAt) <= proofTime.Unix() {
			deliver(client.Result{Status: client.StatusExpired, Time: proofTime})
			return
		}
		deliver(client.Result{Status: client.StatusFinal})
	}, getBlockTime)
	generator.sendAll(t.Context(), 0)
	generator.pending.Wait()
	for index, result := range generator.results {
		if result.Result != record.ResultFinal || result.ResignCount != 1 || int64(result.ExpiresAt) != proofTime.Unix()+30 {
			t.Fatalf("submission %d has result %+v, expected final after one further signature", index, result)
		}
	}
}

func TestClientHostsPartitionTheWorkload(t *testing.T) {
	run := newOverdueRun(t, "{}")
	run.Plan.ClientCount = 3
	sendCounts := make([]int, run.Workload.Len())
	for clientIndex := range run.Plan.ClientCount {
		generator := newGenerator(run, func(_ client.Transfer, _ client.SubmitOptions, deliver func(client.Result)) {
			deliver(client.Result{Status: client.StatusUnknown})
		}, getBlockTime)
		generator.sendAll(t.Context(), clientIndex)
		for index, result := range generator.results {
			if result.Result == record.ResultUnfinished {
				sendCounts[index]++
			}
		}
	}
	for index, count := range sendCounts {
		if count != 1 {
			t.Fatalf("submission %d was sent %d times, expected once", index, count)
		}
	}
}
