package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// addOutage adds an outage of node to the plan, with its events.
func (f *fixture) addOutage(node int, kind scenario.FaultKind, start, end time.Duration) {
	f.Plan.Outages = append(f.Plan.Outages, scenario.Outage{Node: node, Interval: scenario.Interval{Start: start, End: end, Fault: &scenario.Fault{Kind: kind}}})
	f.Events = append(f.Events, record.Event{At: start, Kind: record.EventFaultStart, Node: node, Fault: kind},
		record.Event{At: end, Kind: record.EventFaultEnd, Node: node, Fault: kind})
}

func (f *fixture) setState(node int, from, to time.Duration, state string) {
	f.modifyStatuses(node, from, to, func(status *record.Status) { status.State = state })
}

// isolateBomber leaves all honest nodes on the side of the partition that has a quorum.
func (f *fixture) isolateBomber() {
	f.Plan.Partitions[0].Sides = [][]int{{0, 1, 2, 3, 4, 5, 7}, {bomberNode}}
}

func (f *fixture) replacePartitionByPowerLoss() {
	f.Plan.Partitions = nil
	for node := range f.Plan.Nodes {
		f.addOutage(node, scenario.FaultPowerLoss, partitionStart, partitionEnd)
	}
}

// addRead adds a read of restartingNode, whose status has height 11 at 4.5 s and 42 at 20 s.
func (f *fixture) addRead(startMillis int, threshold chain.Percent, height chain.Height) *record.Read {
	start := time.Duration(startMillis) * time.Millisecond
	f.Reads = append(f.Reads, record.Read{Start: start, At: start + 10*time.Millisecond, Node: restartingNode, Threshold: threshold, Height: height})
	return &f.Reads[len(f.Reads)-1]
}

func (f *fixture) replaceKillByWipe() { f.Plan.Outages[0].Fault.Kind = scenario.FaultWipe }

// addWalletPayment orders one payment, and gives the wallet client one result for each of results.
func (f *fixture) addWalletPayment(results ...record.Result) {
	payment, _ := f.Workload.FindWalletPayment()
	expiresAt := uint32(f.Order[len(f.Order)-1].Commit.Time.ToSeconds() + 1)
	f.appendEntry(record.Entry{Outcome: transfer.Applied, Foreign: new(f.Book.BuildTransfer(payment, expiresAt))})
	for _, result := range results {
		f.WalletPayments = append(f.WalletPayments, record.Submission{ExpiresAt: expiresAt, Result: result, Outcome: transfer.Applied, Height: uint32(len(f.Order))})
	}
}

// An empty expectedRule requires a report without violations.
var strictnessCases = []struct {
	name, expectedRule string
	modify             func(*fixture)
}{
	{"prompt resumption after a power loss", "", (*fixture).replacePartitionByPowerLoss},
	{"11 rounds after a power loss", "slow_resumption", func(f *fixture) {
		f.replacePartitionByPowerLoss()
		f.modifyStatuses(record.NoNode, partitionEnd+1, scenario.Never, func(status *record.Status) {
			if status.Height--; status.At > partitionEnd+blockInterval {
				status.Round += 10
			}
		})
	}},
	{"late polls after a power loss", "", func(f *fixture) {
		f.replacePartitionByPowerLoss()
		f.Statuses = slices.DeleteFunc(f.Statuses, func(status record.Status) bool { return status.At > 20*time.Second && status.At < 80*time.Second })
	}},
	{"no vote on the majority side", "never_voting", func(f *fixture) {
		f.isolateBomber()
		f.setState(1, 0, scenario.Never, record.StateObserving)
	}},
	{"votes end soon after a return", "never_voting", func(f *fixture) {
		f.Plan.Partitions = nil
		f.setState(restartingNode, 20*time.Second, scenario.Never, record.StateObserving)
	}},
	{"no return before a partition of other nodes", "not_caught_up", func(f *fixture) {
		f.isolateBomber()
		f.setState(restartingNode, 10*time.Second, scenario.Never, record.StateCatchingUp)
	}},
	{"return only after a second restart", "not_caught_up", func(f *fixture) {
		f.Plan.Partitions = nil
		f.addOutage(restartingNode, scenario.FaultKill, 80*time.Second, 81*time.Second)
		f.setState(restartingNode, 10*time.Second, 82*time.Second, record.StateCatchingUp)
	}},
	{"return that a restart interrupts early", "", func(f *fixture) {
		f.addOutage(restartingNode, scenario.FaultKill, 15*time.Second, 16*time.Second)
		f.setState(restartingNode, 10*time.Second, 17*time.Second, record.StateCatchingUp)
	}},
	{"no return at an unreachable threshold", "not_caught_up", func(f *fixture) {
		f.Plan.Nodes[restartingNode].Group.Threshold = 66
		f.setState(restartingNode, 10*time.Second, scenario.Never, record.StateCatchingUp)
	}},
	{"no vote in the era of a wipe", "", func(f *fixture) {
		f.replaceKillByWipe()
		f.Plan.Partitions = nil
		f.setState(restartingNode, catchUpEnd, scenario.Never, record.StateObserving)
	}},
	{"no vote three eras after a wipe", "not_voting", func(f *fixture) {
		f.replaceKillByWipe()
		f.Plan.Partitions = nil
		f.setState(restartingNode, catchUpEnd, scenario.Never, record.StateObserving)
		f.modifyStatuses(record.NoNode, 90*time.Second, scenario.Never, func(status *record.Status) { status.Era = 3 })
	}},
	{"minority keeps observing", "minority_not_refusing", func(f *fixture) { f.setState(1, partitionStart, partitionEnd, record.StateObserving) }},
	{"no vote on four times the needed link", "never_voting", func(f *fixture) {
		f.Plan.Partitions = nil
		fault := &scenario.Fault{Link: scenario.LinkShape{MbitPerSecond: 8}}
		f.Plan.SlowLinks = []scenario.SlowLink{{Nodes: []int{1}, Interval: scenario.Interval{End: scenario.Never, Fault: fault}}}
		f.setState(1, 0, scenario.Never, record.StateObserving)
	}},
	{"read behind a status", "height_retracted", func(f *fixture) { f.addRead(20100, 33, 41) }},
	{"status behind a read", "height_retracted", func(f *fixture) { f.addRead(20100, 33, 50) }},
	{"read that overlaps a status", "", func(f *fixture) { f.addRead(19995, 33, 41) }},
	{"lower height at a higher threshold", "", func(f *fixture) { f.addRead(20100, 50, 30) }},
	{"height falls at a higher threshold", "height_retracted", func(f *fixture) { f.addRead(20100, 50, 30); f.addRead(20200, 50, 29) }},
	{"stale read after a kill", "height_retracted", func(f *fixture) { f.addRead(10100, 33, 1).IsStale = true }},
	{"stale read after a wipe", "", func(f *fixture) { f.replaceKillByWipe(); f.addRead(10100, 33, 1).IsStale = true }},
	{"unmarked read after a wipe", "height_retracted", func(f *fixture) { f.replaceKillByWipe(); f.addRead(10100, 33, 1) }},
	{"wrong balance during the run", "wrong_balance", func(f *fixture) { f.addRead(20100, 33, 42).Account = &record.Account{Height: 42} }},
	{"final transfer denied after a kill", "transfer_retracted", func(f *fixture) { f.Denials = []record.Denial{{At: catchUpEnd, Node: restartingNode}} }},
	{"wallet payment reported once", "", func(f *fixture) { f.addWalletPayment(record.ResultFinal, record.ResultExpired) }},
	{"wallet payment without a result", "", func(f *fixture) { f.addWalletPayment(record.ResultUnfinished) }},
	{"two wallet payments with one transfer", "wrong_payment_total", func(f *fixture) { f.addWalletPayment(record.ResultFinal, record.ResultFinal) }},
	{"expired wallet payment arrives", "wrong_payment_total", func(f *fixture) { f.addWalletPayment(record.ResultExpired) }},
	{"replay of a final transfer is expired", "expired_transfer_ordered", func(f *fixture) { f.findSubmission(workload.KindReplay).Result = record.ResultExpired }},
	{"abandoned transfer is ordered", "refused_transfer_ordered", func(f *fixture) {
		f.Plan.Clients.OnRefusal, getValid(f).Result = scenario.RefusalAbandon, record.ResultAbandoned
	}},
}

func TestCheckerExcusesOnlyWhatTheScheduleCauses(t *testing.T) {
	for _, test := range strictnessCases {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			test.modify(f)
			violations := f.checkRecord().Violations
			isExpected := test.expectedRule == "" && len(violations) == 0
			for _, violation := range violations {
				isExpected = isExpected || violation.Rule == test.expectedRule
			}
			if !isExpected {
				t.Errorf("violations are %+v, expected rule %q", violations, test.expectedRule)
			}
		})
	}
}
