package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

func (f *fixture) checkRecord() *report.Report { return Check(f.Run, []*record.Host{f.Host}) }

func TestCorrectRunPassesWithExactFigures(t *testing.T) {
	result := newFixture(t).checkRecord()
	if len(result.Violations) > 0 {
		t.Fatalf("violations are %+v, expected none", result.Violations)
	}
	window := result.Windows[0]
	for name, values := range map[string][2]float64{
		"final":             {float64(result.Final), float64(result.Offered)},
		"latency max":       {float64(result.Latency.Max), 40500},
		"window max":        {float64(window.Latency.Max), 500},
		"longest gap":       {float64(result.LongestGap), 40500},
		"window gap":        {float64(window.LongestGap), 500},
		"catch-up":          {float64(result.CatchUpMillis), 2000},
		"rounds to resume":  {float64(result.RoundsToResume), 1},
		"time to resume":    {float64(result.ResumeMillis), 500},
		"not voting":        {float64(result.NotVotingMillis), 41500},
		"memory":            {result.PeakRSSMiB, 40},
		"disk":              {result.PeakDiskMiB, 9},
		"forks sent":        {float64(result.ForksSent), 990},
		"stored forks":      {float64(result.MaxStoredForks), 3},
		"highest CPU":       {result.Max.CPUCores, 0.25},
		"restarted CPU":     {result.Nodes[restartingNode].CPUCores, 0.236},
		"highest received":  {result.Max.ReceivedMbit, 2},
		"checked accounts":  {float64(result.CheckedAccountCount), 7},
		"attempted percent": {result.AttemptedPercent, 100},
	} {
		if values[0] != values[1] {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
}

func TestUnfinishedTransferHasInfiniteLatency(t *testing.T) {
	f := newFixture(t)
	f.findSubmission(workload.KindValid).Result = record.ResultUnfinished
	if result := f.checkRecord(); result.Latency.Max != report.Infinite || result.Final != result.Offered-1 {
		t.Errorf("max latency is %v with %d of %d final, expected infinite and one missing", result.Latency.Max, result.Final, result.Offered)
	}
}

func TestResumptionEndsWithTheResultOfALaterTransfer(t *testing.T) {
	f := newFixture(t)
	for index := f.Workload.FindIndex(partitionEnd); index < len(f.Submissions); index++ {
		f.Submissions[index].EndMillis += 11000
	}
	if result := f.checkRecord(); result.ResumeMillis != 11500 {
		t.Errorf("time to resume is %v, expected 11500 ms although a block was final after 500 ms", result.ResumeMillis)
	}
}

func TestUndisturbedValidatorMustVote(t *testing.T) {
	f := newFixture(t)
	f.Plan.Partitions = nil
	f.modifyStatuses(1, 10*time.Second, scenario.Never, func(status *record.Status) { status.State = record.StateCatchingUp })
	result := f.checkRecord()
	if len(result.Violations) != 1 || result.Violations[0].Rule != "never_voting" || result.NotVotingMillis != 90000 {
		t.Errorf("violations are %+v after %v without voting, expected never_voting and 90 s", result.Violations, result.NotVotingMillis)
	}
}

func TestValidatorOnANarrowLinkMustServeWithoutInterruption(t *testing.T) {
	for _, test := range []struct {
		mbitPerSecond              float64
		isReturning, isInterrupted bool
		expectedRules              []string
	}{
		{3, false, false, nil}, {3, false, true, []string{"service_interrupted"}}, {16, false, false, []string{"never_voting"}},
		{3, true, false, nil}, {3, true, true, []string{"service_interrupted"}}, {16, true, false, []string{"not_voting"}},
	} {
		f := newFixture(t)
		if !test.isReturning {
			f.Plan.Partitions = nil
		}
		link := scenario.SlowLink{Nodes: []int{1}}
		link.End, link.Fault = scenario.Never, &scenario.Fault{Link: scenario.LinkShape{MbitPerSecond: test.mbitPerSecond}}
		f.Plan.SlowLinks = append(f.Plan.SlowLinks, link)
		f.modifyStatuses(1, 0, scenario.Never, func(status *record.Status) {
			if test.isInterrupted && status.At == 90*time.Second {
				status.State = record.StateCatchingUp
			} else if status.State == record.StateVoting || !test.isReturning {
				status.State = record.StateObserving
			}
		})
		var rules []string
		for _, violation := range f.checkRecord().Violations {
			if violation.Promise == "P9" {
				rules = append(rules, violation.Rule)
			}
		}
		if !slices.Equal(rules, test.expectedRules) {
			t.Errorf("%+v: violated rules are %v", test, rules)
		}
	}
}

func TestRecordSplitOverSeveralFilesGivesTheSameReport(t *testing.T) {
	f := newFixture(t)
	expected := f.checkRecord()
	half := len(f.Statuses) / 2
	second := &record.Host{ChainID: f.ChainID, Statuses: f.Statuses[half:], Submissions: f.Submissions[500:], Order: f.Order}
	f.Statuses, f.Submissions, f.Order = f.Statuses[:half], f.Submissions[:500], f.Order[:10]
	if result := Check(f.Run, []*record.Host{second, f.Host}); len(result.Violations) > 0 || result.Load != expected.Load {
		t.Errorf("violations are %+v and load is %+v, expected none and %+v", result.Violations, result.Load, expected.Load)
	}
}

func getLastOrdered(f *fixture) *record.Submission {
	entries := f.Order[len(f.Order)-1].Entries
	return &f.Submissions[entries[len(entries)-1].Index]
}

func getValid(f *fixture) *record.Submission { return f.findSubmission(workload.KindValid) }

var tamperings = []struct {
	name, expected string
	tamper         func(*fixture)
}{
	{"final transfer missing from the order", "P1 final_transfer_lost", func(f *fixture) { f.removeEntry(getLastOrdered(f)) }},
	{"final at another height", "P1 final_result_differs", func(f *fixture) { getValid(f).Height-- }},
	{"final at another index", "P1 final_result_differs", func(f *fixture) { getValid(f).Position++ }},
	{"final with another outcome", "P1 final_result_differs", func(f *fixture) { getValid(f).Outcome = transfer.InsufficientFunds }},
	{"order truncated", "P1 final_beyond_archive", func(f *fixture) { f.Order = f.Order[:len(f.Order)-2] }},
	{"expired transfer reported final", "P1 final_transfer_lost", func(f *fixture) { f.findSubmission(workload.KindMistimed).Result = record.ResultFinal }},
	{"time moves back", "P3 time_decreased", func(f *fixture) { f.Order[3].Commit.Time -= 1000; f.sealOrder() }},
	{"bad signature reported final", "P1 final_transfer_lost", func(f *fixture) { f.findSubmission(workload.KindBadSignature).Result = record.ResultFinal }},
	{"node with another block", "P2 conflicting_blocks", func(f *fixture) { f.Nodes[2].Digests.Encoded[80] ^= 1 }},
	{"reader with another block", "P2 conflicting_blocks", func(f *fixture) { f.Readers[len(f.Readers)-1].Digests.Encoded[80] ^= 1 }},
	{"conflict beyond the archive", "P2 conflicting_blocks", func(f *fixture) {
		for node := range 2 {
			f.Nodes[node].Digests.Encoded = append(f.Nodes[node].Digests.Encoded, byte(node), 0, 0, 0, 0, 0, 0, 0)
		}
	}},
	{"blocks swapped", "P3 broken_chain", func(f *fixture) { f.Order[3], f.Order[4] = f.Order[4], f.Order[3] }},
	{"entries reordered", "P3 wrong_outcome_root", func(f *fixture) { slices.Reverse(f.Order[3].Entries) }},
	{"node stops early", "P3 incomplete_order", func(f *fixture) { f.Nodes[1].Digests.Encoded = f.Nodes[1].Digests.Encoded[:80] }},
	{"node cannot be read", "P3 unreadable_order", func(f *fixture) { f.Nodes[1].Error = "connection refused" }},
	{"reader problem", "P3 detected_while_recording", func(f *fixture) { f.Problems = []record.Problem{{Promise: "P3"}} }},
	{"height decreases", "P3 height_retracted", func(f *fixture) {
		f.modifyStatuses(1, 20*time.Second, 21*time.Second, func(status *record.Status) { status.Height -= 5 })
	}},
	{"height decreases in catch-up after a restart", "P3 height_retracted", func(f *fixture) {
		f.modifyStatuses(restartingNode, 10*time.Second, catchUpEnd-blockInterval, func(status *record.Status) { status.Height = 1 })
	}},
	{"result below its threshold", "P4 threshold_not_reached", func(f *fixture) { getValid(f).Threshold = 32 }},
	{"block below the reader's threshold", "P4 threshold_not_reached", func(f *fixture) { f.Readers[len(f.Readers)-1].Thresholds[7] = 49 }},
	{"reader receives nothing", "P4 reader_stalled", func(f *fixture) { f.Readers = f.Readers[:len(f.Readers)-1] }},
	{"evidence missing on one node", "P5 wrong_evidence_count", func(f *fixture) { f.Nodes[3].Evidence = nil }},
	{"evidence missing everywhere", "P5 wrong_evidence_count", func(f *fixture) {
		for index := range f.Nodes {
			f.Nodes[index].Evidence = nil
		}
	}},
	{"evidence recorded twice", "P5 wrong_evidence_count", func(f *fixture) { f.Nodes[3].Evidence = slices.Repeat(f.Nodes[3].Evidence, 2) }},
	{"evidence against no validator", "P5 invalid_evidence", func(f *fixture) { f.Nodes[3].Evidence[0].Validator = 7 }},
	{"forks above the bound", "P6 too_many_forks_stored", func(f *fixture) { f.Metrics[0].MaxStoredForks = 43 }},
	{"evidence against an honest key", "P7 honest_validator_equivocated", func(f *fixture) { f.Nodes[3].Evidence[0].Validator = restartingNode }},
	{"minority advances", "P8 minority_finalized", func(f *fixture) {
		f.modifyStatuses(1, 50*time.Second, partitionEnd+1, func(status *record.Status) { status.Height++ })
	}},
	{"minority keeps accepting", "P8 minority_not_refusing", func(f *fixture) {
		f.modifyStatuses(1, partitionStart, partitionEnd, func(status *record.Status) { status.State = record.StateVoting })
	}},
	{"11 rounds to resume", "P8 slow_resumption", func(f *fixture) {
		f.modifyStatuses(record.NoNode, partitionEnd+1, scenario.Never, func(status *record.Status) { status.Round += 10 })
	}},
	{"never resumes", "P8 no_resumption", func(f *fixture) {
		f.modifyStatuses(record.NoNode, partitionEnd, scenario.Never, func(status *record.Status) { status.Height = 62 })
	}},
	{"never catches up", "P9 not_caught_up", func(f *fixture) {
		f.modifyStatuses(1, partitionEnd, scenario.Never, func(status *record.Status) { status.State = record.StateCatchingUp })
	}},
	{"never votes again", "P9 not_voting", func(f *fixture) {
		f.modifyStatuses(1, partitionEnd, scenario.Never, func(status *record.Status) { status.State = record.StateObserving })
	}},
	{"disk above the cap", "P10 disk_cap", func(f *fixture) { f.Usage[0].DiskBytes = 1<<30 + 1 }},
	{"transfer never ordered", "P11 transfer_not_finalized", func(f *fixture) {
		sent := getLastOrdered(f)
		f.removeEntry(sent)
		sent.Result = record.ResultUnfinished
	}},
	{"ordered but never reported", "P11 final_transfer_unreported", func(f *fixture) { getValid(f).Result = record.ResultUnfinished }},
	{"ordered but refused", "P11 final_transfer_unreported", func(f *fixture) { getValid(f).Result = record.ResultAbandoned }},
	{"valid transfer refused as invalid", "P11 valid_transfer_refused", func(f *fixture) { getValid(f).Result = record.ResultInvalid }},
	{"ordered but proved expired", "P11 expired_transfer_ordered", func(f *fixture) { getValid(f).Result = record.ResultExpired }},
	{"ordered before it was signed again", "P11 expired_transfer_ordered", func(f *fixture) { getValid(f).ResignCount++; getValid(f).ExpiresAt += 30 }},
	{"transfer ordered twice", "P11 duplicate_transfer", func(f *fixture) { f.appendEntry(*f.getEntry(getValid(f))) }},
	{"double spend applied", "P11 wrong_outcome", func(f *fixture) { markApplied(f, workload.KindDoubleSpend) }},
	{"expired transfer ordered", "P11 outside_window", func(f *fixture) { appendApplied(f, workload.KindMistimed) }},
	{"early transfer ordered", "P11 outside_window", func(f *fixture) {
		f.findSubmission(workload.KindMistimed).ExpiresAt = uint32(f.Order[len(f.Order)-1].Commit.Time.ToSeconds() + 61)
		appendApplied(f, workload.KindMistimed)
	}},
	{"bad signature ordered", "P11 forged_transfer", func(f *fixture) { appendApplied(f, workload.KindBadSignature) }},
	{"stored signature invalid", "P11 forged_transfer", func(f *fixture) { f.getEntry(getValid(f)).HasBadSignature = true }},
	{"unknown transfer ordered", "P11 forged_transfer", func(f *fixture) { f.appendEntry(record.Entry{Foreign: &transfer.Transfer{Amount: 1}}) }},
	{"overdraft applied", "P11 wrong_outcome", func(f *fixture) { markApplied(f, workload.KindOverdraft) }},
	{"balance off by one", "P11 wrong_balance", func(f *fixture) { f.Nodes[4].Accounts[0].Balance++ }},
	{"history count off by one", "P11 wrong_balance", func(f *fixture) { f.Nodes[4].Accounts[0].EntryCount++ }},
	{"fees missing from the treasury", "P11 wrong_balance", func(f *fixture) {
		f.Nodes[4].Accounts = append(f.Nodes[4].Accounts, record.Account{Index: workload.TreasuryAccount, Height: chain.Height(len(f.Order))})
	}},
	{"memory at the cap", "limit memory_cap", func(f *fixture) { f.Usage[0].RSSBytes = 256 * mebibyte }},
	{"honest process exits", "crash unexpected_exit", func(f *fixture) { f.Events = append(f.Events, record.Event{Kind: record.EventUnexpectedExit, Node: 1}) }},
	{"node halts", "crash node_halted", func(f *fixture) { f.Statuses[0].State = record.StateHalted }},
	{"94% of the load", "invalid_run clients_behind_schedule", func(f *fixture) { f.Submissions = f.Submissions[:len(f.Submissions)*94/100] }},
	{"94% of the forks", "invalid_run attackers_behind_schedule", func(f *fixture) { f.Attacks[0].ForksSigned = 940 }},
	{"no attacker totals", "invalid_run missing_attack", func(f *fixture) { f.Attacks = nil }},
	{"outage not applied", "invalid_run fault_not_applied", func(f *fixture) { f.Events = nil }},
	{"testbed error", "invalid_run testbed_error", func(f *fixture) {
		f.Events = append(f.Events, record.Event{Kind: record.EventError, Node: record.NoNode})
	}},
	{"no usage samples", "invalid_run missing_samples", func(f *fixture) { f.Usage = nil }},
	{"no final state", "invalid_run missing_summary", func(f *fixture) { f.Nodes = f.Nodes[1:] }},
	{"record of another chain", "invalid_run foreign_record", func(f *fixture) { f.ChainID[0] ^= 1 }},
	{"record of no host", "invalid_run missing_record", func(f *fixture) { f.HostIndex = 1 }},
	{"node out of range", "invalid_run malformed_record", func(f *fixture) { f.Statuses[0].Node = 99 }},
	{"submission twice", "invalid_run malformed_record", func(f *fixture) { f.Submissions = append(f.Submissions, f.Submissions[0]) }},
	{"reader out of range", "invalid_run malformed_record", func(f *fixture) { f.Readers[0].Index = -1 }},
}

func markApplied(f *fixture, kind workload.Kind) {
	sent := f.findSubmission(kind)
	sent.Outcome, f.getEntry(sent).Outcome = transfer.Applied, transfer.Applied
	f.sealOrder()
}

func appendApplied(f *fixture, kind workload.Kind) {
	sent := f.findSubmission(kind)
	f.appendEntry(record.Entry{Index: sent.Index, ExpiresAt: sent.ExpiresAt, Outcome: transfer.Applied})
}

func TestTamperedRecordFails(t *testing.T) {
	for _, tampering := range tamperings {
		t.Run(tampering.name, func(t *testing.T) {
			f := newFixture(t)
			tampering.tamper(f)
			var rules []string
			for _, violation := range f.checkRecord().Violations {
				rules = append(rules, violation.Promise+" "+violation.Rule)
			}
			if !slices.Contains(rules, tampering.expected) {
				t.Errorf("violations are %q, expected %q among them", rules, tampering.expected)
			}
		})
	}
}
