package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	// maxLag is how far a node that has caught up may be behind the most advanced one.
	maxLag = time.Second
	// partitionGrace covers units in flight and the imprecision of an externally applied partition, at each end.
	partitionGrace = 4 * time.Second
	// refusalDelay is the time after which a side without a quorum must report no_quorum.
	refusalDelay      = 20 * time.Second
	maxRoundsToResume = 10
	// maxResumeTime is the time that a quorum must have had before a missing resumption is a violation.
	maxResumeTime = 10 * time.Second
)

// getNetworkHeight returns the highest height that an honest node reported up to at.
func (c *checker) getNetworkHeight(at time.Duration) chain.Height {
	if count := sort.Search(len(c.progress), func(index int) bool { return c.progress[index].At > at }); count > 0 {
		return c.progress[count-1].Height
	}
	return 0
}

// checkFaults checks P8 and P9 for every partition and outage, and that each outage took effect.
func (c *checker) checkFaults() {
	for _, partition := range c.Plan.Partitions {
		c.checkPartition(partition)
	}
	// The outages that end together restore a quorum at the return of the node that completes it.
	returnTimes := map[time.Duration][]time.Duration{}
	for _, outage := range c.Plan.Outages {
		node := &c.nodes[outage.Node]
		if _, exists := node.findEvent(record.EventFaultStart, outage.Start); !exists && !outage.IsExternal {
			c.addViolation(promiseInvalidRun, "fault_not_applied", "no record has the %s of %s at %v", outage.Fault.Kind, node.Name, outage.Start)
		}
		if outage.End == scenario.Never {
			continue
		}
		returnTime, exists := node.findEvent(record.EventFaultEnd, outage.Start)
		if !exists {
			returnTime = outage.End
		}
		returnTimes[outage.End] = append(returnTimes[outage.End], returnTime)
		if node.isHonest() {
			c.checkReturn(node, outage.Interval, returnTime)
		}
	}
	for _, outage := range c.Plan.Outages {
		if times := returnTimes[outage.End]; times != nil && !c.hasQuorum(outage.End-1) && c.hasQuorum(outage.End) {
			slices.Sort(times)
			c.checkResumption(outage.Interval, times[len(times)*2/3])
		}
		delete(returnTimes, outage.End)
	}
}

// findEvent returns the time of the node's first event of kind from the time from on.
func (n *nodeRecord) findEvent(kind record.EventKind, from time.Duration) (time.Duration, bool) {
	for _, event := range n.events {
		if event.Kind == kind && event.At >= from {
			return event.At, true
		}
	}
	return 0, false
}

// hasQuorum reports whether the schedule leaves a connected quorum of honest validators running at the time at.
func (c *checker) hasQuorum(at time.Duration) bool { return c.listQuorumSide(at) != nil }

// listQuorumSide returns the honest nodes that run and are connected to such a quorum at the time at.
func (c *checker) listQuorumSide(at time.Duration) []int {
	isDown := make([]bool, len(c.nodes))
	for _, outage := range c.Plan.Outages {
		isDown[outage.Node] = isDown[outage.Node] || (outage.Start <= at && at < outage.End)
	}
	sides := [][]int{make([]int, len(c.nodes))}
	for index := range c.nodes {
		sides[0][index] = index
	}
	for _, partition := range c.Plan.Partitions {
		if partition.Start <= at && at < partition.End {
			sides = partition.Sides
		}
	}
	for _, side := range sides {
		available := slices.DeleteFunc(slices.Clone(side), func(node int) bool { return isDown[node] || !c.nodes[node].isHonest() })
		if c.Plan.IsQuorum(c.Plan.SumWeights(available)) {
			return available
		}
	}
	return nil
}

func (c *checker) checkPartition(partition scenario.Partition) {
	for sideIndex, side := range partition.Sides {
		if c.Plan.IsQuorum(c.Plan.SumWeights(side)) {
			continue
		}
		hearsQuorum := partition.Fault.OneWay && c.Plan.IsQuorum(c.Plan.SumWeights(slices.Concat(partition.Sides[sideIndex:]...)))
		for _, nodeIndex := range side {
			node := &c.nodes[nodeIndex]
			if !node.isHonest() {
				continue
			}
			if !hearsQuorum {
				c.checkMinorityNode(node, partition)
			}
			if !slices.ContainsFunc(c.Plan.ListOutages(nodeIndex), func(outage scenario.Outage) bool { return outage.Start <= partition.End && partition.End < outage.End }) {
				c.checkReturn(node, partition.Interval, partition.End)
			}
		}
	}
	if c.hasQuorum(partition.Start) {
		at := partition.Start
		c.addRecovery(report.Recovery{Cause: "cut", AtSeconds: roundFigure(at.Seconds()), Millis: c.measureFirstResult(at)})
	}
	if !c.hasQuorum(partition.End-1) && c.hasQuorum(partition.End) {
		c.checkResumption(partition.Interval, partition.End)
	}
}

func (c *checker) checkMinorityNode(node *nodeRecord, partition scenario.Partition) {
	heightLimit := c.getNetworkHeight(partition.Start + partitionGrace)
	for _, status := range node.statuses {
		switch {
		case status.At <= partition.Start+partitionGrace || status.At >= partition.End-partitionGrace:
		case status.Height > heightLimit:
			c.addViolation("P8", "minority_finalized", "%s reached height %d at %v without a quorum since %v, expected at most %d", node.Name, status.Height, status.At, partition.Start, heightLimit)
			return
		case status.At > partition.Start+refusalDelay && record.IsServingState(status.State):
			c.addViolation("P8", "minority_not_refusing", "%s is %s at %v without a quorum since %v", node.Name, status.State, status.At, partition.Start)
			return
		}
	}
}

// findQuorumLoss returns the first time after the time after at which the schedule leaves no quorum.
func (c *checker) findQuorumLoss(after time.Duration) time.Duration {
	for _, at := range c.listScheduleChanges() {
		if at > after && !c.hasQuorum(at) {
			return at
		}
	}
	return scenario.Never
}

// checkResumption measures the time and the rounds from the return of a quorum, at the time at, until the next block is final.
func (c *checker) checkResumption(interval scenario.Interval, at time.Duration) {
	nextFault := c.findQuorumLoss(interval.End)
	recovery := report.Recovery{Cause: string(interval.Fault.Kind), AtSeconds: roundFigure(at.Seconds()), Millis: report.Infinite, FirstResultMillis: report.Infinite}
	baseline := c.findBaseline(interval, at)
	if index := slices.IndexFunc(c.progress, func(status record.Status) bool { return status.Height > baseline.Height }); index >= 0 && c.progress[index].At < nextFault {
		resumed := c.progress[index]
		recovery.Rounds, recovery.Millis = c.countRounds(baseline, resumed), c.measureFirstResult(at)
		recovery.FirstResultMillis = c.measureFirstResultAbove(baseline.Height, at)
		if interval.Fault.Kind != scenario.FaultPartition {
			recovery.Rounds = c.countRoundsAfterOutage(baseline, resumed)
		}
		if recovery.Rounds > maxRoundsToResume {
			c.addViolation("P8", "slow_resumption", "finalization resumed %d rounds after the end of the %s at %v, expected at most %d",
				recovery.Rounds, interval.Fault.Kind, at, maxRoundsToResume)
		}
	} else if nextFault-at < maxResumeTime {
		return
	} else {
		c.addViolation("P8", "no_resumption", "no block became final after the end of the %s at %v", interval.Fault.Kind, at)
	}
	c.addRecovery(recovery)
}

// measureFirstResult returns the time from at until a transfer that was scheduled from then on is final for its client.
func (c *checker) measureFirstResult(at time.Duration) report.Millis {
	first := report.Infinite
	for index := c.Workload.FindIndex(at); index < len(c.submissions); index++ {
		offset := c.Workload.GetTime(index) - at
		if report.ToMillis(offset) >= first {
			break
		}
		if sent := c.findMeasuredSubmission(index); sent != nil && sent.Result == record.ResultFinal {
			first = min(first, report.ToMillis(offset+sent.GetLatency()))
		}
	}
	return first
}

// measureFirstResultAbove returns the time from at until a client has the result of any transfer in a block above height.
func (c *checker) measureFirstResultAbove(height chain.Height, at time.Duration) report.Millis {
	first := report.Infinite
	for index := range c.submissions {
		if sent := &c.submissions[index]; sent.Result == record.ResultFinal && chain.Height(sent.Height) > height {
			if delay := c.Workload.GetTime(index) + sent.GetLatency() - at; delay >= 0 {
				first = min(first, report.ToMillis(delay))
			}
		}
	}
	return first
}

func (c *checker) addRecovery(recovery report.Recovery) {
	c.report.FirstResultMillis = max(c.report.FirstResultMillis, recovery.FirstResultMillis)
	c.report.Recoveries = append(c.report.Recoveries, recovery)
	c.report.RoundsToResume, c.report.ResumeMillis = max(c.report.RoundsToResume, recovery.Rounds), max(c.report.ResumeMillis, recovery.Millis)
}

// findBaseline returns the highest height, and the highest era and round, that honest
// nodes had reached when interval ended at the time at. The last poll before an
// outage is stale, so the first status of each returning node counts too.
func (c *checker) findBaseline(interval scenario.Interval, at time.Duration) (baseline record.Status) {
	for _, node := range c.nodes {
		isReturning := slices.ContainsFunc(c.Plan.ListOutages(node.Index), func(outage scenario.Outage) bool { return outage.End == interval.End })
		for _, status := range node.statuses {
			isFirstAfterReturn := isReturning && status.At > interval.End
			if !node.isHonest() || (status.At > at && (!isFirstAfterReturn || status.At > at+maxLag)) {
				break
			}
			isReturning = isReturning && !isFirstAfterReturn
			baseline.Height = max(baseline.Height, status.Height)
			if status.Era > baseline.Era || (status.Era == baseline.Era && status.Round > baseline.Round) {
				baseline.Era, baseline.Round = status.Era, status.Round
			}
		}
	}
	return baseline
}

// getEraLength returns the round of the last block of era, which has ended. Lease requests can end it before EraRounds.
func (c *checker) getEraLength(era chain.Era) chain.Round {
	next := sort.Search(len(c.order), func(index int) bool { return c.order[index].Era > era })
	if next == 0 || next == len(c.order) {
		return c.Network.Parameters.EraRounds
	}
	return min(c.order[next-1].Round, c.Network.Parameters.EraRounds)
}

func (c *checker) countRounds(from, to record.Status) int {
	count := int(to.Round) - int(from.Round)
	for era := from.Era; era < to.Era; era++ {
		count += int(c.getEraLength(era))
	}
	if to.Era < from.Era {
		return 0
	} else if to.Era > from.Era {
		// An era can run past its last block, so the rounds of the new era count in full.
		return max(count, int(to.Round))
	}
	return max(count, 0)
}

// countRoundsAfterOutage is countRounds without the delay of the polls, which a stopped or starting node does not respond to.
// It starts no earlier than the baseline's block, and takes off one round for each block after the first new one,
// except for the rounds in which a poll shows the stall.
func (c *checker) countRoundsAfterOutage(baseline, resumed record.Status) int {
	if height := int(baseline.Height); height != 0 && height <= len(c.order) {
		if block := &c.order[height-1]; block.Era > baseline.Era || (block.Era == baseline.Era && block.Round > baseline.Round) {
			baseline.Era, baseline.Round = block.Era, block.Round
		}
	}
	count := max(0, c.countRounds(baseline, resumed)-int(resumed.Height-baseline.Height-1))
	for _, node := range c.nodes {
		for _, status := range node.statuses {
			if status.At < resumed.At && status.Era >= baseline.Era && node.isHonest() && node.Group.Threshold <= chain.NetworkThreshold {
				count = max(count, c.countRounds(baseline, status))
			}
		}
	}
	return count
}
