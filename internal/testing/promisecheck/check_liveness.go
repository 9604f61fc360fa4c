//go:build linux

package main

import (
	"slices"
	"time"
)

const (
	maxResumptionRounds = 10
	maxResumptionTime   = 10 * time.Second
	// refusalDelay is the time that a node without a quorum may take to start refusing transfers.
	refusalDelay = 6 * time.Second
)

func (c *Checker) checkExpectations() {
	for _, expectation := range c.Expectations {
		c.counts["expectations_"+expectation.Kind]++
		switch expectation.Kind {
		case kindProgress, kindResumption:
			c.checkProgress(expectation)
		case kindMinority:
			c.checkMinority(expectation)
		case kindReturn:
			c.checkReturn(expectation)
		}
	}
}

func (c *Checker) getStatusAt(node int, limit time.Duration) (status Status) {
	for _, read := range c.statusByNode[node] {
		if read.End <= limit {
			status = read.Status
		}
	}
	return status
}

func (c *Checker) checkProgress(expectation Expectation) {
	baseline := uint64(0)
	for _, read := range c.BlockReads {
		if read.Threshold == defaultThreshold && read.End <= expectation.Start {
			baseline = max(baseline, read.FinalHeight)
		}
	}
	reachedHeights, resumptionTime := map[int]uint64{}, expectation.End
	for _, read := range c.BlockReads {
		if read.Threshold == defaultThreshold && read.End <= expectation.End && read.FinalHeight > baseline {
			reachedHeights[read.Node], resumptionTime = max(reachedHeights[read.Node], read.FinalHeight), min(resumptionTime, read.End)
		}
	}
	// After a timeout, the blocks that were already proposed at Start do not count as progress.
	waitTime, requiredHeight := expectation.End-expectation.Start, baseline+1
	if waitTime >= livenessTimeout {
		requiredHeight += progressBlockCount
	}
	for _, node := range expectation.Nodes {
		if reachedHeights[node] < requiredHeight {
			c.addViolation("P9-stall", "%s did not report height %d within %.0fs after %.3fs (%s); its status is %+v", c.Nodes[node].Name, requiredHeight,
				waitTime.Seconds(), expectation.Start.Seconds(), expectation.Label, c.getStatusAt(node, expectation.End))
		}
	}
	if expectation.Kind != kindResumption {
		return
	}
	delay, roundCount := resumptionTime-expectation.Start, c.countRoundsWithoutFinality(expectation.Start, resumptionTime, baseline)
	c.counts["max_resumption_ms"] = max(c.counts["max_resumption_ms"], int(delay.Milliseconds()))
	c.counts["max_resumption_rounds"] = max(c.counts["max_resumption_rounds"], roundCount)
	if roundCount > maxResumptionRounds || delay > maxResumptionTime {
		c.addViolation("P8-resumption", "finality resumed %d rounds and %.2fs after the heal at %.3fs (%s), expected at most %d rounds and %s",
			roundCount, delay.Seconds(), expectation.Start.Seconds(), expectation.Label, maxResumptionRounds, maxResumptionTime)
	}
}

// countRoundsWithoutFinality returns a lower bound, from status samples, on the rounds that began between start and end.
func (c *Checker) countRoundsWithoutFinality(start, end time.Duration, baseline uint64) (roundCount int) {
	roundsAtStart, roundsAtEnd := map[uint64]int{}, map[uint64]int{}
	for _, read := range c.StatusReads {
		status := read.Status
		if read.Start <= start {
			roundsAtStart[status.Era] = max(roundsAtStart[status.Era], status.Round)
		} else if read.End <= end && status.FinalizedHeight <= baseline && c.Nodes[read.Node].Threshold == defaultThreshold {
			roundsAtEnd[status.Era] = max(roundsAtEnd[status.Era], status.Round)
		}
	}
	for era, round := range roundsAtEnd {
		roundCount += max(round-roundsAtStart[era], 0)
	}
	return roundCount
}

func (c *Checker) checkMinority(expectation Expectation) {
	firstSendTimes := map[string]time.Duration{}
	for _, submission := range c.Submissions {
		if submission.IsSettlement {
			// The Go client has sent some of these transfers earlier, at a time that is not recorded.
			continue
		}
		for _, id := range submission.IDs {
			if sendTime, exists := firstSendTimes[id]; !exists || submission.Start < sendTime {
				firstSendTimes[id] = submission.Start
			}
		}
	}
	isInside := func(call Call) bool {
		return slices.Contains(expectation.Nodes, call.Node) && call.Start > expectation.Start && call.End < expectation.End
	}
	for _, read := range c.BlockReads {
		if !isInside(read.Call) {
			continue
		}
		for _, digest := range read.Digests {
			if block := c.Blocks[digest]; slices.ContainsFunc(block.Entries, func(entry Entry) bool { return firstSendTimes[entry.ID] > expectation.Start }) {
				c.addViolation("P8-minority-finalized", "%s returned height %d, proposed after it lost the quorum (%s)", c.describeCall(read.Call), block.Height, expectation.Label)
			}
		}
	}
	for _, submission := range c.Submissions {
		for index, result := range submission.Results {
			id := submission.IDs[index]
			if !isInside(submission.Call) || firstSendTimes[id] != submission.Start {
				continue
			}
			c.counts["minority_submissions_"+result.Status]++
			if delay := submission.Start - expectation.Start; result.Status == "final" {
				c.addViolation("P8-minority-finalized", "%s reported the new transfer %s final without a quorum (%s)", c.describeCall(submission.Call), id, expectation.Label)
			} else if result.Status != "refused" && result.Status != "expired" && delay > refusalDelay {
				c.addViolation("P8-minority-accepted", "%s answered %s/%s for a new transfer %.1fs after it lost the quorum (%s); its status is %+v", c.describeCall(submission.Call),
					result.Status, result.Reason, delay.Seconds(), expectation.Label, c.getStatusAt(submission.Node, submission.End))
			}
		}
	}
}

func (c *Checker) checkReturn(expectation Expectation) {
	for _, node := range expectation.Nodes {
		expectedState := getHealthyState(c.Nodes[node])
		if !slices.ContainsFunc(c.statusByNode[node], func(read StatusRead) bool {
			return read.Start >= expectation.Start && read.End <= expectation.End && read.Status.State == expectedState
		}) {
			c.addViolation("P9-return", "%s was not %s between %.3fs and %.3fs (%s); its status is %+v", c.Nodes[node].Name, expectedState,
				expectation.Start.Seconds(), expectation.End.Seconds(), expectation.Label, c.getStatusAt(node, expectation.End))
		}
	}
}
