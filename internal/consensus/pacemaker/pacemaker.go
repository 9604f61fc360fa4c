// Package pacemaker decides when a validator acts in a round, and to how many leaders it sends its
// units. It affects speed and liveness, never validity. It is deterministic, sees the DAG only
// through Progress, and has one set of rules for every validator count.
//
// A round has ranked leaders, and runs in attempts:
//  1. In attempt a, the validator sends its units to the first 2^a leaders, the collectors.
//  2. A collector that holds a quorum of units of the previous round proposes when its turn comes.
//     The turns of the collectors follow each other in rank order.
//  3. The validator confirms the proposal of any collector and enters the next round.
//  4. A hedge or a timeout begins the next attempt. If no leader succeeds, the validator closes the round with a witness.
//
// Invariants:
//  1. The round only grows. Within a round, the attempt only grows.
//  2. The step is StepFollowing if and only if the validator is not a collector of the attempt.
//  3. A round has at most one witness step.
//  4. Every Duty has a deadline after the current time, so a round never waits without a timer.
//
// journal/decisions/pacemaker.md has the measurements behind the constants.
package pacemaker

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// NoDeadline is the expiry time of a timer that is not running.
const NoDeadline time.Duration = math.MaxInt64

const (
	// StalledAttempt is the attempt from which a round counts as stalled.
	StalledAttempt = 3
	// maxSkippedAttempts is the number of attempts that have one new collector, and so end at once
	// if that collector is unreachable.
	maxSkippedAttempts = 2
	// sharingLeaderCount is the number of leaders that share their units if they get no quorum.
	sharingLeaderCount = 2
	// staggerPercent is the delay, in percent of the timeout, that makes a round of the estimated duration late.
	staggerPercent = latePercent - 100*100/timeoutPercent
)

// Step is the validator's state within a round.
type Step uint8

const (
	// StepFollowing waits for the proposal of another validator.
	StepFollowing Step = iota
	// StepCollecting waits, as a collector, for a quorum of units of the previous round.
	StepCollecting
	// StepPreparing holds that quorum, and waits for its turn and for further units.
	StepPreparing
	// StepWitnessing waits for the witnesses that respond to a leader's witness.
	StepWitnessing
)

func (s Step) String() string {
	return [...]string{"following", "collecting", "preparing", "witnessing"}[s]
}

// nextSteps lists the legal transitions within a round. Evidence can take a quorum away again.
var nextSteps = [...][]Step{
	StepFollowing:  {StepCollecting},
	StepCollecting: {StepPreparing},
	StepPreparing:  {StepCollecting, StepWitnessing},
	StepWitnessing: {StepCollecting},
}

// Action is what the validator must do now.
type Action uint8

const (
	// ActionWait does nothing.
	ActionWait Action = iota
	// ActionTimeOut, ActionSkipLeader and ActionHedge send the own units to the collectors of a new attempt.
	// A hedge precedes the timeout of a first leader that is slower than usual, and may still succeed.
	ActionTimeOut
	ActionSkipLeader
	ActionHedge
	// ActionShareUnits broadcasts the collected units, which are no quorum, with the proposal that
	// they confirm. Validators that never got that proposal can then complete the quorum.
	ActionShareUnits
	// ActionBeginWitnessStep broadcasts the collected quorum with a witness, to which the
	// validators respond with theirs. The caller then calls RecordWitnessStep.
	ActionBeginWitnessStep
	// ActionPropose signs and broadcasts the proposal, and enters the next round.
	ActionPropose
	// ActionCloseRound signs a witness instead of a confirmation, and enters the next round.
	ActionCloseRound
)

func (a Action) String() string {
	return [...]string{
		"wait", "time-out", "skip-leader", "hedge", "share-units", "begin-witness-step", "propose", "close-round",
	}[a]
}

// Duty is the result of AdvanceRound. The last three actions are repeated until the caller performs them.
type Duty struct {
	Action Action
	// Deadline is the time of the next call if the progress does not change.
	Deadline time.Duration
}

// Config describes the pacemaker of one era.
type Config struct {
	Timing Timing
	// Estimator outlives the era.
	Estimator   *DelayEstimator
	TotalWeight chain.Weight
	Quorums     QuorumTable
}

// RoundStart describes a round that the validator enters.
type RoundStart struct {
	Round chain.Round
	// OwnRank is the validator's index among the LeaderCount leaders, or LeaderCount if it is none of them.
	LeaderCount, OwnRank int
	// IsIdle is set if there is nothing to order, so that the leader may wait for Timing.IdleRound.
	IsIdle bool
	// IsLoaded is set if the recent payloads are large enough to determine the duration of a round.
	IsLoaded bool
	// AbsentCount is the number of inactive validators if this validator is a quorum alone, and else 0.
	AbsentCount int
	// MustAwaitPeers is set if this validator is a quorum alone, but needs the units of others. The round then lasts RoundTrip, up to Timing.IdleRound.
	MustAwaitPeers bool
	// RoundTrip is the usual round-trip time to another validator.
	RoundTrip time.Duration
}

// Pacemaker is the round state of one validator in one era.
type Pacemaker struct {
	config Config
	roundState
	backoffState
	floorState
}

// roundState is reset in each round. A time is NoDeadline until its event has occurred.
type roundState struct {
	start   RoundStart
	step    Step
	attempt int
	// enteredAt is the start of the round, collectingAt that of StepCollecting, and witnessStepAt
	// that of the witness step.
	enteredAt, collectingAt, witnessStepAt time.Duration
	// quorumAt and witnessQuorumAt are the times since which Progress.Units and Progress.Witnesses
	// are a quorum. quorumAttempt is the attempt at quorumAt.
	quorumAt, witnessQuorumAt time.Duration
	quorumAttempt             int
	// oneThirdAt is the time at which Progress.Units first exceeded a third of the weight.
	oneThirdAt time.Duration
	// attemptStarts has the start of each attempt that adds some of chain.MaxLeaderCount collectors.
	attemptStarts [5]time.Duration
	// timeoutAt ends the attempt. timeoutLag is the longest time from such an end to its handling.
	timeoutAt, timeoutLag time.Duration
	hedgeDelay            time.Duration
	hasSharedUnits        bool
	backoff               backoffMode
	repairState
	largeBroadcastState
}

// New returns a pacemaker in round 0. The caller calls EnterRound before AdvanceRound.
func New(config Config) *Pacemaker { return &Pacemaker{config: config} }

// GetRound returns the round whose proposal the validator waits for.
func (p *Pacemaker) GetRound() chain.Round { return p.start.Round }

// GetStep returns the step.
func (p *Pacemaker) GetStep() Step { return p.step }

// GetAttempt returns the number of attempts that have ended in this round.
func (p *Pacemaker) GetAttempt() int { return p.attempt }

// GetEntryTime returns the time at which the round began.
func (p *Pacemaker) GetEntryTime() time.Duration { return p.enteredAt }

// IsIdle reports whether there was nothing to order when the round began.
func (p *Pacemaker) IsIdle() bool { return p.start.IsIdle }

// HasWitnessStep reports whether RecordWitnessStep was called in this round.
func (p *Pacemaker) HasWitnessStep() bool { return p.witnessStepAt != NoDeadline }

// CountCollectors returns how many of leaderCount leaders are collectors in attempt.
func CountCollectors(leaderCount, attempt int) int {
	return min(leaderCount, 1<<min(attempt, getFirstAttempt(leaderCount)))
}

// getFirstAttempt returns the first attempt in which the leader of rank is a collector.
func getFirstAttempt(rank int) int { return bits.Len(uint(rank)) }

func (p *Pacemaker) isCollector() bool {
	return p.start.OwnRank < CountCollectors(p.start.LeaderCount, p.attempt)
}

// EnterRound begins attempt 0 of a later round, or of round 0 in a new pacemaker.
func (p *Pacemaker) EnterRound(now time.Duration, start RoundStart) {
	p.assertInvariant(start.Round > p.start.Round || p.start.Round == 0, "the next round is not later")
	p.raiseTimeoutFloor(now)
	p.countBackoffRound(now)
	wasRepairing := p.IsRepairing()
	p.roundState = roundState{
		start: start, enteredAt: now, timeoutAt: now + p.GetTimeout(), oneThirdAt: NoDeadline,
		collectingAt: NoDeadline, witnessStepAt: NoDeadline, quorumAt: NoDeadline, witnessQuorumAt: NoDeadline,
	}
	p.attemptStarts[0], p.hedgeDelay = now, p.getHedgeDelay()
	if wasRepairing {
		// The large bundle of that round is still being validated, and has a backlog of entries behind it.
		p.timeoutAt += p.GetTimeout()
		p.hedgeDelay = p.timeoutAt - now
	}
	if p.start.IsIdle {
		p.timeoutAt += p.config.Timing.IdleRound
	}
	if p.isCollector() {
		p.becomeCollector(now)
	}
}

// AdvanceRound updates the state and returns what is due. The caller first confirms a proposal if it can.
func (p *Pacemaker) AdvanceRound(now time.Duration, progress *Progress) Duty {
	p.backoff = p.evaluateBackoff(progress)
	p.recordQuorums(now, progress)
	p.updateStep()
	duty := Duty{Deadline: NoDeadline}
	for _, each := range p.listTimers(progress) {
		if each.expiresAt <= now && duty.Action == ActionWait {
			duty.Action = each.action
		}
	}
	switch duty.Action {
	case ActionTimeOut, ActionSkipLeader, ActionHedge:
		p.beginNextAttempt(now)
	case ActionShareUnits:
		p.hasSharedUnits = true
	}
	for _, each := range p.listTimers(progress) {
		if each.expiresAt > now {
			duty.Deadline = min(duty.Deadline, each.expiresAt)
		}
	}
	p.assertInvariant(p.isCollector() == (p.step != StepFollowing), "the step contradicts the rank")
	p.assertInvariant(duty.Deadline != NoDeadline, "no timer is running")
	return duty
}

// RecordWitnessStep records that the validator has broadcast a witness as leader, or has responded
// to one. The proposal needs a second exchange, so the timeout restarts.
func (p *Pacemaker) RecordWitnessStep(now time.Duration, leaderRank int) {
	p.assertInvariant(!p.HasWitnessStep(), "second witness step")
	p.RecordExchange(now, leaderRank)
	p.witnessStepAt = now
	p.timeoutAt = max(p.timeoutAt, now+p.GetTimeout())
}

// RecordExchange records that the validator has made or followed a broadcast of the leader of
// leaderRank, and returns whether that leader was late. The estimator gets the time since the
// validator sent it its unit, so the timeouts of failed leaders do not lengthen later ones.
func (p *Pacemaker) RecordExchange(now time.Duration, leaderRank int) (isLate bool) {
	attempt := getFirstAttempt(leaderRank)
	// A backup leader may have fetched its quorum, and then measures nothing.
	if attempt > p.attempt || (attempt > 0 && leaderRank == p.start.OwnRank) {
		return false
	}
	duration := now - p.attemptStarts[attempt]
	switch {
	case p.HasWitnessStep():
		duration = min(duration, now-p.witnessStepAt)
	case p.backoff != backoffNone || (p.start.IsIdle && p.attempt == 0):
		return false
	case p.start.IsIdle:
		duration = min(duration, now-p.enteredAt-p.config.Timing.IdleRound)
	}
	isLate = duration > p.GetTimeout()*latePercent/100
	if duration > 0 {
		p.config.Estimator.AddSample(min(duration, p.config.Timing.MaxTimeout))
	}
	return isLate
}

func (p *Pacemaker) beginNextAttempt(now time.Duration) {
	p.attempt++
	p.timeoutLag = max(p.timeoutLag, now-p.timeoutAt)
	if p.attempt < len(p.attemptStarts) {
		p.attemptStarts[p.attempt] = now
	}
	p.timeoutAt = max(p.timeoutAt, now+p.getAttemptDuration())
	if p.step == StepFollowing && p.isCollector() {
		p.becomeCollector(now)
	}
}

func (p *Pacemaker) becomeCollector(now time.Duration) {
	p.collectingAt = now
	p.changeStep(StepCollecting)
}

// recordQuorums ignores a quorum during the backoff, so that the turns follow each other after it.
func (p *Pacemaker) recordQuorums(now time.Duration, progress *Progress) {
	switch {
	case !p.isQuorum(progress.Units.Arrived) || now < p.getBackoffEnd(progress):
		p.quorumAt = NoDeadline
	case p.quorumAt == NoDeadline:
		p.quorumAt, p.quorumAttempt = now, p.attempt
	}
	if 3*progress.Units.Arrived > p.config.TotalWeight {
		p.oneThirdAt = min(p.oneThirdAt, now)
	}
	if p.isQuorum(progress.Witnesses.Arrived) {
		p.witnessQuorumAt = min(p.witnessQuorumAt, now)
	}
}

// IsQuorumStaggered reports whether the quorum was completed long after its first half, as it is if
// the previous leader has served some validators late.
func (p *Pacemaker) IsQuorumStaggered() bool {
	return p.backoff == backoffNone && p.quorumAt-p.oneThirdAt > p.GetTimeout()*staggerPercent/100
}

func (p *Pacemaker) isQuorum(weight chain.Weight) bool { return 3*weight > 2*p.config.TotalWeight }

func (p *Pacemaker) updateStep() {
	hasQuorum := p.quorumAt != NoDeadline
	if p.step == StepCollecting && hasQuorum {
		p.changeStep(StepPreparing)
	}
	if p.step == StepPreparing && p.HasWitnessStep() {
		p.changeStep(StepWitnessing)
	}
	if p.step >= StepPreparing && !hasQuorum {
		p.changeStep(StepCollecting)
	}
}

func (p *Pacemaker) changeStep(next Step) {
	p.assertInvariant(slices.Contains(nextSteps[p.step], next), "illegal transition to step "+next.String())
	p.step = next
}

func (p *Pacemaker) assertInvariant(holds bool, violation string) {
	if !holds {
		panic(fmt.Sprintf("pacemaker in round %d, attempt %d, step %s: %s",
			p.start.Round, p.attempt, p.step, violation))
	}
}
