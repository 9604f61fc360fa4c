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
clients: {misbehavior: {replays_percent: 1, double_spends_percent: 1, overdrafts_percent: 1, mistimed_percent: 1, bad_signatures_percent: 1, new_accounts_percent: 1}}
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
		if actual, isInRange := workload.GuessIndex(submission.PaymentID); !isInRange || actual != expected {
			t.Fatalf("submission %d (%s) maps to %d, expected %d", index, submission.Kind, actual, expected)
		}
	}
}

func TestSendersFollowZipfAndCanPay(t *testing.T) {
	workload := newTestWorkload(t)
	counts := map[int]float64{}
	for index := range workload.Len() {
		submission := workload.GetSubmission(index)
		counts[submission.Sender]++
		if canPay := submission.Amount <= workload.GetGenesisBalance(submission.Sender); canPay == (submission.Kind == KindOverdraft) {
			t.Fatalf("submission %d (%s) has amount %d and its sender has %d", index, submission.Kind, submission.Amount, workload.GetGenesisBalance(submission.Sender))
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

func TestPoissonArrivalsAndPayroll(t *testing.T) {
	source, err := scenario.Parse([]byte(`
duration: 20s
warm_up: 0s
groups: [{name: honest, count: 4}]
accounts: {count: 1000, skew: 0}
load: {rate: 1000, poisson: true, changes: [{at: 10s, rate: 1000, payroll_percent: 80}]}
`))
	if err != nil {
		t.Fatal(err)
	}
	workload := New(source)
	var longGapCount int
	var payrollCounts [2]int
	for index := 1; index < workload.Len(); index++ {
		if workload.GetTime(index)-workload.GetTime(index-1) > time.Millisecond {
			longGapCount++
		}
		if workload.GetSubmission(index).Sender == workload.GetSenderAccount(payrollRank) {
			payrollCounts[workload.GetTime(index)/(10*time.Second)]++
		}
	}
	if longGapCount < 7100 || longGapCount > 7600 {
		t.Errorf("%d of 20000 gaps exceed the mean, expected about 1/e of them", longGapCount)
	}
	if payrollCounts[0] > 50 || payrollCounts[1] < 7800 || payrollCounts[1] > 8200 {
		t.Errorf("the payroll sender has %v submissions in the two halves, expected about 10 and 8000", payrollCounts)
	}
}
