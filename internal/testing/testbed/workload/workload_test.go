package workload

import (
	"math"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

func newTestWorkload(t *testing.T) *Workload {
	source, err := scenario.Parse([]byte(`
duration: 20s
warm_up: 2s
groups: [{name: honest, count: 4}]
accounts: {count: 100000}
load: {rate: 1000, changes: [{at: 5s, rate: 0}, {at: 10s, rate: 10000}]}
clients: {misbehavior: {replays_percent: 1, double_spends_percent: 1, overdrafts_percent: 1, nonce_gaps_percent: 1, bad_signatures_percent: 1, new_accounts_percent: 1}}
`))
	if err != nil {
		t.Fatal(err)
	}
	return New(source)
}

func TestScheduleFollowsTheRates(t *testing.T) {
	workload := newTestWorkload(t)
	if workload.Len() != 107_000 {
		t.Fatalf("length is %d, expected 107000", workload.Len())
	}
	for index, expected := range map[int]time.Duration{0: -2 * time.Second, 2000: 0, 6999: 4999 * time.Millisecond, 7000: 10 * time.Second, 57_000: 15 * time.Second} {
		if actual := workload.GetTime(index); actual != expected {
			t.Errorf("submission %d is at %v, expected %v", index, actual, expected)
		}
	}
}

func TestGuessIndexInvertsEverySubmission(t *testing.T) {
	workload := newTestWorkload(t)
	for index := range workload.Len() {
		submission, expected := workload.GetSubmission(index), index
		if submission.Kind == KindReplay {
			expected = submission.Original
		}
		if actual, isInRange := workload.GuessIndex(submission.Amount, workload.GetNewAddress(index)); !isInRange || actual != expected {
			t.Fatalf("submission %d (%s) maps to %d, expected %d", index, submission.Kind, actual, expected)
		}
	}
}

func TestSendersFollowZipfAndCanPay(t *testing.T) {
	workload := newTestWorkload(t)
	balances, counts := workload.ListBalances(), map[int]float64{}
	for index := range workload.Len() {
		submission := workload.GetSubmission(index)
		counts[submission.Sender]++
		if canPay := submission.Amount <= balances[submission.Sender]; canPay == (submission.Kind == KindOverdraft) {
			t.Fatalf("submission %d (%s) has amount %d and its sender has %d", index, submission.Kind, submission.Amount, balances[submission.Sender])
		}
	}
	harmonicSum := math.Log(99_000) + 0.5772
	for _, rank := range []int{0, 1, 9} {
		actual, expected := counts[workload.GetSenderAccount(rank)], float64(workload.Len())/harmonicSum/float64(rank+1)
		if math.Abs(actual/expected-1) > 0.1 {
			t.Errorf("the sender of rank %d has %.0f submissions, expected about %.0f", rank, actual, expected)
		}
	}
}
