package checker

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
)

const overloadScenario = `
duration: 200s
warm_up: 0s
drain: 200s
groups: [{name: honest, count: 4}]
accounts: {count: 1000}
load: {rate: 10, changes: [{at: 20s, rate: 200}, {at: 60s, rate: 10}]}
`

// queueModel serves a run's transfers in their order, at 100/s and with a further 100 ms, except from one second to another.
type queueModel struct {
	fromSecond, toSecond, rate, delayMillis int
	faults                                  string
}

func (q queueModel) checkRun(t *testing.T) *report.Report {
	run := recordtest.NewRun(t, overloadScenario+q.faults)
	from, to := time.Duration(q.fromSecond)*time.Second, time.Duration(q.toSecond)*time.Second
	host := &record.Host{ChainID: run.Network.ChainID}
	var servedAt time.Duration
	for index := range run.Workload.Len() {
		rate, delayMillis := 100, 100
		if servedAt = max(servedAt, run.Workload.GetTime(index)); servedAt >= from && servedAt < to && q.rate == 0 {
			servedAt = to
		} else if servedAt >= from && servedAt < to {
			rate, delayMillis = q.rate, q.delayMillis
		}
		servedAt += time.Second / time.Duration(rate)
		endMillis := int((servedAt - run.Workload.GetTime(index)).Milliseconds()) + delayMillis
		host.Submissions = append(host.Submissions, record.Submission{Index: uint32(index), Result: record.ResultFinal, EndMillis: uint32(endMillis)})
	}
	// The validators vote from second 75 on.
	for node := range 4 {
		for at := 75 * time.Second; at < run.Plan.Duration; at += time.Second {
			host.Statuses = append(host.Statuses, record.Status{At: at, Node: node, State: record.StateVoting})
		}
	}
	checked := Check(run, []*record.Host{host})
	checked.Violations = slices.DeleteFunc(checked.Violations, func(other report.Violation) bool { return other.Promise != promiseRecovery })
	return checked
}

func TestCheckerRequiresRecoveryFromABacklog(t *testing.T) {
	const outage = "faults: [{kind: kill, percent: 100, at: 50s, duration: 10s}]"
	for name, test := range map[string]struct {
		model        queueModel
		expectedRule string
	}{
		"drain at the capacity":         {queueModel{}, ""},
		"drain at 85% of it":            {queueModel{60, 100, 85, 100, ""}, ""},
		"collapse that drains at last":  {queueModel{70, 90, 70, 100, ""}, "slow_drain"},
		"latency stays high":            {queueModel{110, 200, 100, 170, ""}, "latency_after_backlog"},
		"no quorum votes":               {queueModel{50, 75, 0, 0, outage}, ""},
		"a quorum votes without effect": {queueModel{50, 80, 0, 0, outage}, "slow_drain"},
	} {
		t.Run(name, func(t *testing.T) {
			checked, rule := test.model.checkRun(t), ""
			for _, violation := range checked.Violations {
				rule += violation.Rule
			}
			if rule != test.expectedRule {
				t.Errorf("violations are %+v, expected rule %q", checked.Violations, test.expectedRule)
			}
			if backlogs := checked.Backlogs; len(backlogs) != 1 || backlogs[0].FromSeconds != 20 || math.Abs(backlogs[0].Capacity-100) > 1 || checked.Throughputs[3] != 100 {
				t.Errorf("backlogs are %+v and throughputs %v, expected one from 20 s with a capacity of 100/s", backlogs, checked.Throughputs)
			}
		})
	}
}
