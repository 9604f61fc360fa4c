package checker

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
)

const (
	promiseRecovery = "recovery"

	// A backlog exists while the transfers without a result after overdueAge exceed one second of the run's mean load.
	overdueAge = 3 * time.Second
	// The capacity is the rate of final results in the first capacityPeriod of an overload.
	capacityPeriod = 15 * time.Second
	// While a backlog exists and a quorum votes, each drainPeriod must reach minDrainPercent of the capacity.
	drainPeriod     = 10 * time.Second
	minDrainPercent = 80
	// From one drainPeriod after the backlog, the p99 may be maxLatencyRatio times that before the overload.
	maxLatencyRatio = 1.5
)

func (m *measurements) measureThroughput(from, to time.Duration) float64 {
	return roundFigure(float64(len(selectTimes(m.finalTimes, from, to))) / (to - from).Seconds())
}

// listBacklogPeriods returns the periods with a backlog, in whole seconds. It joins those less than drainPeriod apart.
func (m *measurements) listBacklogPeriods() (periods []period) {
	// overdueChanges has, for each second, the change of the number of overdue transfers.
	overdueChanges, measuredCount := make([]int, (m.Plan.Duration+m.Plan.Drain)/time.Second+1), 0
	for index := m.Workload.FindIndex(0); index < len(m.submissions); index++ {
		sent, scheduledAt := m.findMeasuredSubmission(index), m.Workload.GetTime(index)
		if sent == nil {
			continue
		}
		if measuredCount++; sent.GetLatency() > overdueAge {
			getSecond := func(age time.Duration) int { return min(int((scheduledAt+age)/time.Second)+1, len(overdueChanges)-1) }
			overdueChanges[getSecond(overdueAge)]++
			overdueChanges[getSecond(sent.GetLatency())]--
		}
	}
	overdueCount := 0
	for second, change := range overdueChanges {
		at, last := time.Duration(second)*time.Second, len(periods)-1
		switch overdueCount += change; {
		case float64(overdueCount) <= float64(measuredCount)/m.Plan.Duration.Seconds():
		case last >= 0 && at-periods[last].end < drainPeriod:
			periods[last].end = at
		default:
			periods = append(periods, period{at, at})
		}
	}
	return periods
}

// findOverloadStart returns the last rise of the offered rate within capacityPeriod before the backlog, or else when its first transfers were due.
func (m *measurements) findOverloadStart(backlog period) time.Duration {
	start, rate := max(0, backlog.start-overdueAge), m.Plan.Load.Rate
	for _, change := range m.Plan.Load.Changes {
		if change.Rate > rate && change.At <= backlog.start && change.At >= backlog.start-capacityPeriod {
			start = change.At
		}
		rate = change.Rate
	}
	return start
}

// isQuorumVoting reports whether a quorum of honest validators has last reported the state voting, within overdueAge before at.
func (c *checker) isQuorumVoting(at time.Duration) bool {
	return c.Plan.IsQuorum(c.Plan.SumWeights(slices.DeleteFunc(c.listQuorumSide(at), func(node int) bool {
		statuses := c.nodes[node].statuses
		next, _ := slices.BinarySearchFunc(statuses, record.Status{At: at}, compareStatusTimes)
		return next == 0 || statuses[next-1].State != record.StateVoting || statuses[next-1].At < at-overdueAge
	})))
}

// measureCapacity returns the rate from start on. If a loss of the quorum interrupts that, it returns the rate before the loss, a lower bound.
func (m *measurements) measureCapacity(start time.Duration) float64 {
	end := start
	for end > 0 && !m.hasQuorum(end) {
		end -= time.Second
	}
	end = min(m.findQuorumLoss(end), start+capacityPeriod)
	return m.measureThroughput(max(end-capacityPeriod, -m.Plan.WarmUp-time.Second), end)
}

// checkBacklogs requires that each backlog drains at the capacity, and that the latency then returns.
func (m *measurements) checkBacklogs() {
	periods := m.listBacklogPeriods()
	for _, backlog := range periods {
		start := m.findOverloadStart(backlog)
		entry := report.Backlog{FromSeconds: start.Seconds(), ToSeconds: backlog.end.Seconds(), Capacity: m.measureCapacity(start)}
		hasLostQuorum := m.findQuorumLoss(start-overdueAge) <= start
		for from := start; from+drainPeriod <= backlog.end; from += time.Second {
			hasLostQuorum = !m.hasQuorum(from) || m.findQuorumLoss(from) < from+drainPeriod || (hasLostQuorum && !m.isQuorumVoting(from))
			if hasLostQuorum || from < start+capacityPeriod {
				continue
			}
			throughput := m.measureThroughput(from, from+drainPeriod)
			entry.Throughputs = append(entry.Throughputs, throughput)
			if 100*throughput < minDrainPercent*entry.Capacity {
				m.addViolation(promiseRecovery, "slow_drain", "%.0f transfers/s became final from %v to %v during a backlog, expected at least %d%% of the capacity of %.0f/s",
					throughput, from, from+drainPeriod, minDrainPercent, entry.Capacity)
			}
			from += drainPeriod - time.Second
		}
		m.report.Backlogs = append(m.report.Backlogs, entry)
	}
	if len(periods) > 0 {
		m.checkLatencyAfterBacklog(m.findOverloadStart(periods[0]), periods[len(periods)-1].end)
	}
}

// checkLatencyAfterBacklog applies to a scenario whose rate returns to the first one, and that has drainPeriod to measure at both ends.
func (m *measurements) checkLatencyAfterBacklog(overloadStart, backlogEnd time.Duration) {
	changes := m.Plan.Load.Changes
	if len(changes) == 0 || changes[len(changes)-1].Rate > m.Plan.Load.Rate {
		return
	}
	// The transfers of the last second before an overload are still open when it begins.
	beforeEnd, afterStart := min(overloadStart, changes[0].At), max(backlogEnd, changes[len(changes)-1].At)+drainPeriod
	if beforeEnd < drainPeriod || afterStart+drainPeriod > m.Plan.Duration {
		return
	}
	last := &m.report.Backlogs[len(m.report.Backlogs)-1]
	last.P99Before, last.P99After = m.measurePeriod(0, beforeEnd-time.Second).Latency.P99, m.measurePeriod(afterStart, m.Plan.Duration).Latency.P99
	if last.P99After/maxLatencyRatio > last.P99Before {
		m.addViolation(promiseRecovery, "latency_after_backlog", "the p99 from %v on is %v, expected at most %g times the %v before the overload",
			afterStart, last.P99After, maxLatencyRatio, last.P99Before)
	}
}

// listThroughputs returns the rate of final results in each drainPeriod, up to the last one.
func (m *measurements) listThroughputs() (throughputs []float64) {
	for from := time.Duration(0); len(m.finalTimes) > 0 && from <= m.finalTimes[len(m.finalTimes)-1]; from += drainPeriod {
		throughputs = append(throughputs, m.measureThroughput(from, from+drainPeriod))
	}
	return throughputs
}
