package checker

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

// maxReturnTime is the total time with a quorum after which a further fault does not excuse a node that has not returned.
const maxReturnTime = time.Minute

// period is the half-open interval from start to end.
type period struct{ start, end time.Duration }

// listScheduleChanges returns the times at which an outage or a partition starts or ends, ascending, between -Never and Never.
func (c *checker) listScheduleChanges() []time.Duration {
	times := []time.Duration{-scenario.Never, scenario.Never}
	for _, outage := range c.Plan.Outages {
		times = append(times, outage.Start, outage.End)
	}
	for _, partition := range c.Plan.Partitions {
		times = append(times, partition.Start, partition.End)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

func (c *checker) listQuorumPeriods() [][]period {
	periods, times := make([][]period, len(c.nodes)), c.listScheduleChanges()
	for index, end := range times[1:] {
		for _, node := range c.listQuorumSide(times[index]) {
			if last := len(periods[node]) - 1; last >= 0 && periods[node][last].end == times[index] {
				periods[node][last].end = end
			} else {
				periods[node] = append(periods[node], period{times[index], end})
			}
		}
	}
	return periods
}

// findInterruption returns the end of the first quorum period of node that ends after the time after.
func (c *checker) findInterruption(node *nodeRecord, after time.Duration) time.Duration {
	for _, connected := range c.quorumPeriods[node.Index] {
		if connected.end > after {
			return connected.end
		}
	}
	return after
}

// findReturnDeadline returns the end of the quorum period in which node reaches maxReturnTime, counted from the time from.
func (c *checker) findReturnDeadline(node *nodeRecord, from time.Duration) (deadline time.Duration, exists bool) {
	remainingTime := maxReturnTime
	for _, connected := range c.quorumPeriods[node.Index] {
		if remainingTime -= max(0, connected.end-max(from, connected.start)); remainingTime <= 0 {
			return connected.end, true
		}
	}
	return scenario.Never, false
}

// checkReturn requires that node catches up and votes between returnTime and its deadline.
// On a narrow link it requires continuous service instead of votes.
func (c *checker) checkReturn(node *nodeRecord, interval scenario.Interval, returnTime time.Duration) {
	deadline, isRequired := c.findReturnDeadline(node, interval.End)
	canAdvance, isNarrow := c.IsThresholdReachable(node.Group.Threshold), c.hasNarrowLink(node, interval.End)
	catchUpTime, votingTime := report.Infinite, report.Infinite
	for _, status := range node.statuses {
		if status.At <= returnTime || status.At >= deadline || !record.IsServingState(status.State) ||
			(canAdvance && status.Height < c.getNetworkHeight(max(returnTime, status.At-maxLag))) {
			continue
		}
		catchUpTime = min(catchUpTime, report.ToMillis(status.At-returnTime))
		if isNarrow {
			c.checkServing(node, status.At, min(c.findInterruption(node, interval.End), c.Plan.Duration))
			votingTime = 0
			break
		}
		if status.State == record.StateVoting || node.IsArchive() {
			votingTime = report.ToMillis(status.At - returnTime)
			break
		}
	}
	interruption := c.findInterruption(node, interval.End)
	switch {
	case isRequired && catchUpTime == report.Infinite:
		node.hasFailedReturn = true
		c.addViolation("P9", "not_caught_up", "%s did not catch up after the %s that ended at %v", node.Name, interval.Fault.Kind, returnTime)
	case isRequired && votingTime == report.Infinite && !c.mayAbstain(node, deadline):
		node.hasFailedReturn = true
		c.addViolation("P9", "not_voting", "%s did not vote after the %s that ended at %v", node.Name, interval.Fault.Kind, returnTime)
	case interruption != scenario.Never && max(catchUpTime, votingTime) >= report.ToMillis(interruption-returnTime):
		// The times would include the next fault.
		return
	}
	c.report.CatchUpMillis, c.report.VotingMillis = max(c.report.CatchUpMillis, catchUpTime), max(c.report.VotingMillis, votingTime)
}
