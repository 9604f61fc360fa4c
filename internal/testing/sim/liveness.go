package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
)

const (
	// MaxResumeRounds and MaxResumeTime bound the wait for a new final block after the heal (P8).
	MaxResumeRounds = 10
	MaxResumeTime   = 10 * time.Second
	// convergenceTimeout bounds the wait for the era changes, and for every node and entry, after the heal.
	convergenceTimeout = 3 * time.Minute
	// noQuorumTime is the time after which an isolated validator must say so and stop writing.
	noQuorumTime = 15 * time.Second
	// pollInterval is the period of the checks that no event triggers.
	pollInterval = 50 * time.Millisecond
)

// position orders the rounds of all eras.
type position struct {
	era   chain.Era
	round chain.Round
}

func (p position) isAfter(other position) bool {
	return p.era > other.era || (p.era == other.era && p.round > other.round)
}

// isolation describes a node that cannot hear a quorum.
type isolation struct {
	// frontier is the latest round of any node when the topology last changed.
	frontier position
	since    time.Duration
	// operationCount is the node's disk operation count at since + noQuorumTime, or 0 before that.
	operationCount int
	// heights and lastPublished are the node's values when operationCount was set.
	heights       chain.FinalHeights
	lastPublished unitPosition
}

// progress is the state of the liveness checks.
type progress struct {
	// frontier is the latest round that an honest node has entered, and roundCount the number of rounds up to it.
	frontier   position
	roundCount int
	// finalHeight is the highest block that an honest node has reported at the network threshold.
	finalHeight chain.Height

	remainingFaults   int
	isTopologyChanged bool
	// hasLateUnits is set by a script while isolated nodes process units that it has withheld. They may
	// then write, but only together with a higher final height or a new own unit.
	hasLateUnits bool
	// heal is nil until the last fault has ended.
	heal *healState
}

// healState is the progress at the heal time.
type healState struct {
	time        time.Duration
	era         chain.Era
	roundCount  int
	finalHeight chain.Height
	hasResumed  bool
	// targetHeight is nonzero once the load has stopped. Every node must reach it.
	targetHeight chain.Height
}

func (r *run) noteTopologyChange() { r.isTopologyChanged = true }

func (r *run) updateIsolation() {
	r.isTopologyChanged = false
	for _, subject := range r.nodes {
		subject.isolation = nil
		if subject.isRunning() && subject.isHonest() && !r.canHearQuorum(subject) {
			subject.isolation = &isolation{frontier: r.frontier, since: r.now}
		}
	}
}

// isolationSlack is the number of rounds that units signed before an isolation can still complete, an attacker's included.
const isolationSlack = 2

// checkPosition advances the frontier, and checks that an isolated node's DAG does not grow (P8).
func (n *node) checkPosition() {
	run, status := n.run, n.replica.GetStatus()
	current := position{status.Era, status.Round}
	if current.isAfter(run.frontier) {
		if current.era == run.frontier.era {
			run.roundCount += int(current.round - run.frontier.round)
		} else {
			run.roundCount += int(current.round) + 1
		}
		run.frontier = current
	}
	if n.isolation == nil || run.isTopologyChanged {
		return
	}
	frontier := n.isolation.frontier
	limit := position{frontier.era, frontier.round + isolationSlack}
	if current.era == frontier.era+1 {
		limit = position{current.era, isolationSlack}
	}
	if current.isAfter(limit) {
		n.recordViolation(CheckIsolation, "reached %+v without a quorum; the network was at %+v", current, frontier)
	}
}

// checkIsolatedFinality checks that an isolated node reports no block that was proposed after its isolation (P8).
func (n *node) checkIsolatedFinality() {
	if n.isolation == nil || n.run.isTopologyChanged {
		return
	}
	if record, err := n.store.ReadRecord(n.heights[1]); err == nil && record.Block != nil {
		if proposed := (position{record.Block.Era, record.Block.Round}); proposed.isAfter(n.isolation.frontier) {
			n.recordViolation(CheckIsolation, "finalized a block of %+v without a quorum; the network was at %+v", proposed, n.isolation.frontier)
		}
	}
}

// checkLongIsolation checks that a node without a quorum says so and stops writing (P8).
func (n *node) checkLongIsolation() {
	if n.isolation == nil || n.pauseCount > 0 || n.run.now < n.isolation.since+noQuorumTime || n.run.safeThreshold > 1 {
		return
	}
	isFirstCheck := n.isolation.operationCount == 0
	if isFirstCheck {
		n.run.result.LongIsolationCount++
	}
	hasNewResult := n.heights != n.isolation.heights || n.lastPublished != n.isolation.lastPublished
	if isFirstCheck || (n.run.hasLateUnits && hasNewResult) {
		n.isolation.operationCount = n.disk.GetOperationCount()
		n.isolation.heights, n.isolation.lastPublished = n.heights, n.lastPublished
	}
	if count := n.disk.GetOperationCount(); count != n.isolation.operationCount {
		n.recordViolation(CheckIsolation, "wrote to its disk after %s without a quorum", n.run.now-n.isolation.since)
	}
	if n.state == replica.StateVoting {
		n.recordViolation(CheckIsolation, "is in state %s after %s without a quorum", n.state, n.run.now-n.isolation.since)
	}
}

// noteFinality records the first new final block after the heal.
func (r *run) noteFinality(reporter *node) {
	height := reporter.heights[chain.NetworkThreshold]
	if height <= r.finalHeight {
		return
	}
	r.result.LongestGap, r.lastFinalityTime = max(r.result.LongestGap, r.now-r.lastFinalityTime), r.now
	r.recordFinalTimes(reporter, height)
	r.finalHeight = height
	if r.heal != nil && !r.heal.hasResumed {
		r.checkResumption()
		r.heal.hasResumed = true
		r.isFinished = r.isFinished || r.scenario.StopsAtResumption
	}
}

func (r *run) checkResumption() {
	r.result.ResumeRounds, r.result.ResumeTime = r.roundCount-r.heal.roundCount, r.now-r.heal.time
	if r.result.ResumeRounds > MaxResumeRounds || r.result.ResumeTime > MaxResumeTime {
		r.recordViolation(CheckResumption, "no block above height %d is final %d rounds and %s after the heal\n%s",
			r.heal.finalHeight, r.result.ResumeRounds, r.result.ResumeTime, r.describeNodes())
	}
}

// runPeriodicChecks runs the periodic checks and moves the run through its phases.
func (r *run) runPeriodicChecks() {
	r.scheduleAction(r.now+pollInterval, r.runPeriodicChecks)
	if r.isTopologyChanged {
		r.updateIsolation()
	}
	for _, subject := range r.nodes {
		if subject.isRunning() {
			subject.checkLongIsolation()
		}
	}
	switch {
	case r.heal == nil && r.remainingFaults == 0 && r.now >= r.scenario.MinDuration:
		r.logger.Info("simulator: healed", "height", r.finalHeight)
		r.heal = &healState{time: r.now, era: r.frontier.era, roundCount: r.roundCount, finalHeight: r.finalHeight}
		r.isFinished = r.scenario.StopsAtHeal
	case r.heal == nil && r.remainingFaults > 0 && r.now > r.getScheduleEnd()+2*maxExtension:
		r.recordViolation(CheckFaultEffect, "%d faults have not ended", r.remainingFaults)
	case r.heal == nil:
	case !r.heal.hasResumed:
		r.checkResumption()
	default:
		obstacle := r.findObstacle()
		r.isFinished = obstacle == ""
		if !r.isFinished && r.now > r.heal.time+convergenceTimeout {
			r.recordViolation(CheckProgress, "%s after the heal, %s\n%s", convergenceTimeout, obstacle, r.describeNodes())
		}
	}
}

func (r *run) getScheduleEnd() (end time.Duration) {
	for _, fault := range r.scenario.Faults {
		end = max(end, fault.Start+fault.Duration)
	}
	return end
}

// findObstacle returns the first condition for the end of the run that does not hold yet, or "".
func (r *run) findObstacle() string {
	if r.finishedChangeCount < len(r.scenario.Changes) {
		return fmt.Sprintf("change %+v is not applied", r.scenario.Changes[r.finishedChangeCount])
	}
	lastEra := max(r.heal.era, r.latest.FirstEra) + chain.Era(r.scenario.EraChanges)
	if r.frontier.era < lastEra {
		return "the eras have not changed"
	}
	if obstacle := r.findAttackObstacle(); obstacle != "" {
		return obstacle
	}
	if r.heal.targetHeight == 0 {
		r.heal.targetHeight = r.finalHeight
	}
	votesInLastEra := func(home *node) bool {
		if !home.isRunning() || home.state != replica.StateVoting {
			return false
		}
		// The only validator of a set that is not banned sends no units.
		unbannedWeight := r.latest.Validators.TotalWeight
		for index, weight := range r.latest.Validators.Weights {
			if slices.Contains(home.evidence, chain.ValidatorIndex(index)) {
				unbannedWeight -= weight
			}
		}
		isAlone := home.getWeight() == unbannedWeight && len(r.scenario.Changes) != 0
		return home.lastPublished.era >= lastEra || isAlone
	}
	var equivocators []chain.ValidatorIndex
	var survivors []*node
	for _, subject := range r.nodes {
		if subject.isHonest() && subject.spec.SecondHomeOf == nil && !subject.isRunning() {
			return fmt.Sprintf("node %d is stopped", subject.id)
		}
		// A node whose own threshold the attackers reach may halt.
		if subject.isHonest() && (subject.isRunning() || subject.spec.SecondHomeOf == nil) && subject.state != replica.StateHalted && !subject.isStandbyOfSoleValidator() {
			survivors, equivocators = append(survivors, subject), append(equivocators, subject.evidence...)
		}
	}
	for _, subject := range survivors {
		subject.pendingEntries = slices.DeleteFunc(subject.pendingEntries, subject.application.IsExecuted)
		switch {
		case subject.heights[chain.NetworkThreshold] < r.heal.targetHeight:
			return fmt.Sprintf("node %d has not reached height %d", subject.id, r.heal.targetHeight)
		case subject.isValidator() && !slices.ContainsFunc(subject.listHomes(), votesInLastEra):
			return fmt.Sprintf("validator %d does not vote", subject.id)
		case subject.spec.IsArchive && subject.store.GetEarliestHeight() > 1 && slices.ContainsFunc(survivors, subject.canFetchAllBlocksFrom):
			return fmt.Sprintf("archive %d lacks the blocks below height %d", subject.id, subject.store.GetEarliestHeight())
		case len(subject.pendingEntries) > 0:
			return fmt.Sprintf("entries %v of node %d are not final", subject.pendingEntries, subject.id)
		case slices.ContainsFunc(equivocators, func(other chain.ValidatorIndex) bool { return !slices.Contains(subject.evidence, other) }):
			return fmt.Sprintf("node %d has evidence against %v only", subject.id, subject.evidence)
		}
	}
	return ""
}

func (n *node) canFetchAllBlocksFrom(source *node) bool {
	isPeer := source.isValidator()
	if n.hasUpstreams() {
		isPeer = n.findUpstreamIndex(source) >= 0
	}
	return isPeer && source.spec.DiskCap == largeDiskCap && source.store.GetEarliestHeight() == 1
}

// submitEntry gives one entry to a random honest node and schedules the next (P11).
func (r *run) submitEntry() {
	if r.heal != nil && r.heal.targetHeight != 0 {
		return
	}
	r.scheduleAction(r.now+r.drawDuration(2*r.scenario.SubmitInterval), r.submitEntry)
	entryNode := r.nodes[r.random.IntN(len(r.nodes))]
	if !entryNode.isHonest() || !entryNode.isRunning() || entryNode.pauseCount > 0 ||
		(entryNode.state != replica.StateVoting && entryNode.state != replica.StateObserving) {
		return
	}
	r.result.EntryCount++
	entry := fmt.Sprint("entry ", r.result.EntryCount)
	entryNode.application.Submit(entry)
	entryNode.pendingEntries = append(entryNode.pendingEntries, entry)
	entryNode.scheduleBatchEnd()
}

// maxDescribedNodes limits the lines of describeNodes.
const maxDescribedNodes = 40

func (r *run) describeNodes() string {
	var text strings.Builder
	for _, subject := range r.nodes[:min(len(r.nodes), maxDescribedNodes)] {
		if !subject.isRunning() {
			fmt.Fprintf(&text, "  node %d: stopped\n", subject.id)
			continue
		}
		status := subject.replica.GetStatus()
		fmt.Fprintf(&text, "  node %d: weight %d, honest %t, %s, era %d (%s), round %d (seen %d), attempt %d, height %d, %s\n",
			subject.id, subject.spec.Weight, subject.isHonest(), status.State, status.Era, status.Lease.Role,
			status.Round, status.HighestSeenRound, status.Attempt, subject.store.GetLastCommit().Height, status.Reason)
	}
	return text.String()
}
