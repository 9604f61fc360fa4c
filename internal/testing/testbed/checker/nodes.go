package checker

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	mebibyte = 1 << 20
	// minVotingMbitPerSecond is the link that docs/operations.md requires of a validator.
	minVotingMbitPerSecond = 16
)

// checkStatuses checks that an honest node never halts and never retracts a height while it keeps its disk.
func (c *checker) checkStatuses(node *nodeRecord) {
	outages := c.Plan.ListOutages(node.Index)
	var highest record.Status
	for _, status := range node.statuses {
		isStopping := slices.ContainsFunc(outages, func(outage scenario.Outage) bool { return outage.Start <= status.At && status.At < outage.End })
		if status.State == record.StateHalted && !isStopping {
			c.addViolation(promiseCrash, "node_halted", "%s is halted at %v, height %d", node.Name, status.At, status.Height)
			return
		}
		if status.Height < highest.Height && !hasLostData(outages, highest.At, status.At) {
			c.addViolation("P3", "height_retracted", "%s reported height %d at %v and height %d at %v", node.Name, highest.Height, highest.At, status.Height, status.At)
		}
		highest = status
	}
}

// checkVoting returns the measured time in which an honest validator ran without voting. One that no
// outage or partition affects must vote in the second half of the run, unless its link is too narrow for that.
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
	switch {
	case len(node.statuses) == 0 || len(outages)+len(c.Plan.Partitions) != 0:
	case c.hasNarrowLink(node, c.Plan.Duration/2):
		c.checkServing(node, c.Plan.Duration/2, c.Plan.Duration)
	case !hasVoted:
		c.addViolation("P9", "never_voting", "%s did not vote from %v on", node.Name, c.Plan.Duration/2)
	}
	return notVotingTime
}

// hasNarrowLink reports whether the link of node is below minVotingMbitPerSecond from the time from to the end.
func (c *checker) hasNarrowLink(node *nodeRecord, from time.Duration) bool {
	for _, link := range c.Plan.SlowLinks {
		rate := link.Fault.Link.MbitPerSecond
		if rate > 0 && rate < minVotingMbitPerSecond && link.Start <= from && link.End >= c.Plan.Duration &&
			slices.Contains(link.Nodes, node.Index) {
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

func hasLostData(outages []scenario.Outage, from, to time.Duration) bool {
	return slices.ContainsFunc(outages, func(outage scenario.Outage) bool {
		return record.LosesData(outage) && outage.End > from && outage.Start <= to
	})
}

// checkEvidence requires on every honest node exactly one record per equivocator and no other.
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
		for _, node := range c.nodes {
			if counts, exists := countsByNode[node.Index]; exists && counts[validator] != 1 {
				c.addViolation("P5", "wrong_evidence_count", "%s holds %d evidence records against %s, expected 1", node.Name, counts[validator], c.nodes[validator].Name)
			}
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
