package checker

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	mebibyte = 1 << 20
	// A validator must vote on a link that has votingRateFactor times the traffic of the live rounds: its
	// probe needs twice that. It must also vote on documentedMbitPerSecond, the link in docs/operations.md.
	votingRateFactor        = 2.5
	documentedMbitPerSecond = 16
)

// checkStatuses checks that an honest node never halts.
func (c *checker) checkStatuses(node *nodeRecord) {
	outages := c.Plan.ListOutages(node.Index)
	for _, status := range node.statuses {
		isStopping := slices.ContainsFunc(outages, func(outage scenario.Outage) bool { return outage.Start <= status.At && status.At < outage.End })
		if status.State == record.StateHalted && !isStopping {
			c.addViolation(promiseCrash, "node_halted", "%s is halted at %v, height %d", node.Name, status.At, status.Height)
			return
		}
	}
}

// checkVoting returns the measured time in which an honest validator ran without voting. It must vote in
// the second half of the run if the schedule gives it the time, unless its link is too narrow for that.
func (c *checker) checkVoting(node *nodeRecord) (notVotingTime time.Duration) {
	outages := c.Plan.ListOutages(node.Index)
	hasVoted := false
	for index, status := range node.statuses {
		if status.State == record.StateVoting {
			hasVoted = hasVoted || status.At >= c.Plan.Duration/2
			continue
		}
		end := c.Plan.Duration
		if index+1 < len(node.statuses) {
			end = min(end, node.statuses[index+1].At)
		}
		for _, outage := range outages {
			if outage.End > status.At {
				end = min(end, outage.Start)
			}
		}
		notVotingTime += max(0, end-max(0, status.At))
	}
	_, isRequired := c.findReturnDeadline(node, c.Plan.Duration/2)
	switch {
	case len(node.statuses) == 0 || !isRequired:
	case c.hasNarrowLink(node, c.Plan.Duration/2):
		// checkReturn covers the time after an interruption.
		c.checkServing(node, c.Plan.Duration/2, min(c.Plan.Duration, c.findInterruption(node, -scenario.Never)))
	case !hasVoted && !c.mayAbstain(node, scenario.Never) && !node.hasFailedReturn:
		c.addViolation("P9", "never_voting", "%s did not vote from %v on", node.Name, c.Plan.Duration/2)
	}
	return notVotingTime
}

// hasNarrowLink reports whether the link of node is too slow for the live rounds from the time from to the end.
func (c *checker) hasNarrowLink(node *nodeRecord, from time.Duration) bool {
	for _, link := range c.Plan.SlowLinks {
		rate := link.Fault.Link.MbitPerSecond
		if rate > 0 && rate < documentedMbitPerSecond && link.Start <= from && link.End >= c.Plan.Duration &&
			slices.Contains(link.Nodes, node.Index) && rate < votingRateFactor*c.measureLiveRate(from) {
			return true
		}
	}
	return false
}

// checkServing requires that node serves clients at all times between from and to.
func (c *checker) checkServing(node *nodeRecord, from, to time.Duration) {
	for _, status := range node.statuses {
		if status.At >= from && status.At < to && !record.IsServingState(status.State) {
			c.addViolation("P9", "service_interrupted", "%s is %s at %v, expected it to serve clients from %v on",
				node.Name, status.State, status.At, from)
			return
		}
	}
}

// measureLiveRate returns the median traffic in Mbit/s of the honest validators from the time from on, in the busier direction.
func (c *checker) measureLiveRate(from time.Duration) float64 {
	var rates []float64
	for index := range c.nodes {
		if node := &c.nodes[index]; node.isHonestValidator() {
			series := newResourceSeries(node)
			used := series.measurePeriod(from, c.Plan.Duration)
			rates = append(rates, max(used.SentMbit, used.ReceivedMbit))
		}
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}

// mayAbstain reports whether node has lost its log, and has not served through the era in which it must sign again before deadline.
func (c *checker) mayAbstain(node *nodeRecord, deadline time.Duration) bool {
	const abstainedEraCount = 2
	if !c.hasLostData(node, -scenario.Never, deadline-1) {
		return false
	}
	serving := slices.DeleteFunc(slices.Clone(node.statuses), func(status record.Status) bool {
		return status.At >= deadline || !record.IsServingState(status.State) || c.hasLostData(node, status.At, deadline-1)
	})
	return len(serving) == 0 || serving[len(serving)-1].Era <= serving[0].Era+abstainedEraCount
}

// checkEvidence requires on every honest node exactly one record per key of an equivocator and no other.
func (c *checker) checkEvidence() {
	isEquivocator := make([]bool, len(c.Plan.ListValidators()))
	countsByNode := map[int][]int{}
	for _, node := range c.nodes {
		// The sender of a layered bomb signs one unit of its own; the forks are those of its accomplices.
		if node.attack != nil && node.attack.ForksSent > 0 && !node.IsArchive() && !slices.Contains(node.Group.Behaviors, "layered_bomb") {
			isEquivocator[node.Index] = true
		}
		if !node.isHonest() || node.summary == nil || node.summary.Error != "" {
			continue
		}
		counts := make([]int, len(isEquivocator))
		countsByNode[node.Index] = counts
		for _, evidence := range node.summary.Evidence {
			switch {
			case evidence.Validator < 0 || evidence.Validator >= len(counts):
				c.addViolation("P5", "invalid_evidence", "%s holds evidence against validator %d that does not exist", node.Name, evidence.Validator)
			case c.nodes[evidence.Validator].isHonest():
				c.addViolation("P7", "honest_validator_equivocated", "%s holds evidence against %s in era %d", node.Name, c.nodes[evidence.Validator].Name, evidence.Era)
			default:
				isEquivocator[evidence.Validator] = true
				counts[evidence.Validator]++
			}
		}
	}
	for validator := range isEquivocator {
		if !isEquivocator[validator] {
			continue
		}
		c.report.EquivocatorCount++
		// The runner has seen a ban before each reinstatement, and the last key does not attack.
		retiredKeyCount := c.Plan.CountReinstatements(c.nodes[validator].Group)
		expected := max(1, retiredKeyCount)
		for _, node := range c.nodes {
			counts, exists := countsByNode[node.Index]
			// No peer sends the evidence against a retired key to a node that has lost it.
			if !exists || counts[validator] == expected || (counts[validator] < retiredKeyCount && c.hasLostData(&node, 0, scenario.Never)) {
				continue
			}
			c.addViolation("P5", "wrong_evidence_count", "%s holds %d evidence records against %s, expected %d", node.Name, counts[validator], c.nodes[validator].Name, expected)
		}
	}
}

// checkResources checks the memory, disk and stored forks of the honest validators.
func (c *checker) checkResources() {
	// Fork admission stores at most Window units of an equivocator for each validator's endorsed tip.
	forkLimit := int(c.Network.Parameters.Window) * len(c.Plan.ListValidators())
	for _, node := range c.nodes {
		if !node.isHonestValidator() {
			continue
		}
		if len(node.usage) == 0 || len(node.statuses) == 0 || len(node.metrics) == 0 {
			c.addViolation(promiseInvalidRun, "missing_samples", "%s has %d usage samples, %d statuses and %d metrics samples, expected some of each",
				node.Name, len(node.usage), len(node.statuses), len(node.metrics))
		}
		var peakRSS, peakDisk record.Usage
		for _, usage := range node.usage {
			if usage.RSSBytes > peakRSS.RSSBytes {
				peakRSS = usage
			}
			if usage.DiskBytes > peakDisk.DiskBytes {
				peakDisk = usage
			}
			c.report.PeakMappedMiB = max(c.report.PeakMappedMiB, toMiB(usage.MappedBytes))
		}
		c.report.PeakRSSMiB = max(c.report.PeakRSSMiB, toMiB(peakRSS.RSSBytes))
		c.report.PeakDiskMiB = max(c.report.PeakDiskMiB, toMiB(peakDisk.DiskBytes))
		if maxRSSBytes := uint64(c.Plan.MemoryCap); peakRSS.RSSBytes >= maxRSSBytes {
			c.addViolation(promiseLimit, "memory_cap", "%s has %.1f MiB resident at %v, expected less than %.0f MiB", node.Name, toMiB(peakRSS.RSSBytes), peakRSS.At, toMiB(maxRSSBytes))
		}
		if diskCap := uint64(c.Plan.DiskCap); peakDisk.DiskBytes > diskCap {
			c.addViolation("P10", "disk_cap", "%s uses %.1f MiB of disk at %v, expected at most %.1f MiB", node.Name, toMiB(peakDisk.DiskBytes), peakDisk.At, toMiB(diskCap))
		}
		storedForks := 0
		for _, metrics := range node.metrics {
			storedForks = max(storedForks, metrics.MaxStoredForks)
		}
		c.report.MaxStoredForks = max(c.report.MaxStoredForks, storedForks)
		if storedForks > forkLimit {
			c.addViolation("P6", "too_many_forks_stored", "%s stored %d forks of one validator, expected at most %d", node.Name, storedForks, forkLimit)
		}
	}
}

func (c *checker) checkAttackers() {
	for _, node := range c.nodes {
		if node.isHonest() {
			continue
		}
		c.report.HostileCount++
		if node.attack == nil {
			c.addViolation(promiseInvalidRun, "missing_attack", "no record has the totals of %s", node.Name)
			continue
		}
		c.report.Attackers = append(c.report.Attackers, *node.attack)
		c.report.ForksSent += node.attack.ForksSent
		c.report.AttackerDeliveredBytes += node.attack.DeliveredBytes
		if attempted := min(node.attack.ForksSigned, node.attack.ForksSent); 100*attempted < minAttemptedPercent*node.attack.ForksScheduled {
			c.addViolation(promiseInvalidRun, "attackers_behind_schedule", "%s signed %d and sent %d of %d forks, expected at least %d%%",
				node.Name, node.attack.ForksSigned, node.attack.ForksSent, node.attack.ForksScheduled, minAttemptedPercent)
		}
	}
}

func toMiB(byteCount uint64) float64 { return roundFigure(float64(byteCount) / mebibyte) }
