package pacemaker

import "time"

const (
	// timeoutPercent is the timeout in percent of the delay estimate.
	timeoutPercent = 250
	// maxDoubledTimeout limits the doubling of the timeout, and so the time for which a lost unit stays lost.
	maxDoubledTimeout = 500 * time.Millisecond
	// maxTimeoutShift keeps the doubling from overflowing.
	maxTimeoutShift = 10
	// upperHedgePercent is the shortest hedge delay in percent of the upper estimate.
	upperHedgePercent = 110
	// maxUncertifiedHedgedRounds is the number of rounds after a certificate in which validators hedge.
	maxUncertifiedHedgedRounds = 4
	// minLoadedLevelWait covers the usual stalls of a machine that keeps up.
	minLoadedLevelWait = 60 * time.Millisecond
	// roundPerAbsentValidator is the time in which half of a 2 MB/s uplink sends one peer a bundle. A validator
	// that is a quorum alone waits for nobody, and absent validators cannot return from behind its send queue.
	roundPerAbsentValidator = 2 * time.Millisecond
)

// These durations are in percent of the timeout.
const (
	// latePercent is the duration of a round above which its leader was late.
	latePercent = 67
	// sharePercent is a collector's wait for a quorum before it shares its units.
	sharePercent = 60
	// turnPercent separates the turns of two collectors. It covers one broadcast.
	turnPercent = 50
	// witnessPercent limits the wait for witnesses, without which the proposal is valid too.
	witnessPercent = 70
)

// These durations are in percent of the delay estimate.
const (
	// levelWaitPercent is the wait after a quorum for units that would save a summit level, and so a round.
	levelWaitPercent = 50
	// loadedLevelWaitPercent replaces it under a load, down to minLoadedLevelWait. Later units
	// come from saturated machines, which would set the pace of all (journal/decisions/saturated-rounds.md).
	loadedLevelWaitPercent = 20
	// marginWaitPercent is the wait after a quorum for units that only make such a loss less likely.
	marginWaitPercent = 15
	// backupWaitPercent is the shortest collection of a backup leader, in which the forwarded entries arrive.
	backupWaitPercent = 50
	// hedgePercent is the shortest wait for the first leader before the second gets the units too.
	hedgePercent = 150
)

// timer makes action due from expiresAt on.
type timer struct {
	action    Action
	expiresAt time.Duration
}

// listTimers returns all timers, by falling priority.
func (p *Pacemaker) listTimers(progress *Progress) [8]timer {
	return [...]timer{
		{ActionTimeOut, p.timeoutAt},
		{ActionSkipLeader, p.getSkipTime(progress)},
		{ActionHedge, p.getHedgeTime()},
		{ActionCloseRound, p.getCloseTime(progress)},
		{ActionShareUnits, p.getShareTime(progress)},
		p.getLeaderTimer(progress),
		{ActionWait, p.GetConfirmationTime(progress)},
		{ActionWait, p.getBackoffEnd(progress)},
	}
}

// GetTimeout returns the wait for one leader.
func (p *Pacemaker) GetTimeout() time.Duration {
	timing := &p.config.Timing
	return min(max(p.scaleEstimate(timeoutPercent), timing.MinTimeout, p.timeoutFloor), timing.MaxTimeout)
}

func (p *Pacemaker) scaleEstimate(percent time.Duration) time.Duration {
	return p.config.Estimator.GetEstimate() * percent / 100
}

// getAttemptDuration returns one timeout for each new collector of an attempt after the first.
func (p *Pacemaker) getAttemptDuration() time.Duration {
	timeout := p.GetTimeout()
	return max(timeout, min(timeout<<min(p.attempt-1, maxTimeoutShift), maxDoubledTimeout))
}

func (p *Pacemaker) getSkipTime(progress *Progress) time.Duration {
	if progress.HasLeaderFailed && p.attempt < min(maxSkippedAttempts, p.start.LeaderCount-1) {
		return p.enteredAt
	}
	return NoDeadline
}

// getHedgeDelay returns the wait for the first leader. It exceeds nearly all recent rounds, and leaves a
// round trip for fetching the previous proposal, which a hostile leader can withhold from its successor.
func (p *Pacemaker) getHedgeDelay() time.Duration {
	usualDelay := p.GetTimeout()*hedgePercent/timeoutPercent + p.start.RoundTrip
	return max(usualDelay, p.config.Estimator.GetUpperEstimate()*upperHedgePercent/100)
}

// getHedgeTime applies only while rounds certify blocks. Otherwise the first leader is unlikely to be the cause.
func (p *Pacemaker) getHedgeTime() time.Duration {
	if p.attempt > 0 || p.start.LeaderCount < 2 || p.start.IsIdle || p.HasWitnessStep() || p.IsRepairing() || p.backoff != backoffNone ||
		p.certifiedRound == 0 || p.start.Round > p.certifiedRound+maxUncertifiedHedgedRounds {
		return NoDeadline
	}
	return max(p.enteredAt, p.largeBroadcastAt) + p.hedgeDelay
}

// getShareTime does not apply to round 1, whose units confirm no proposal.
func (p *Pacemaker) getShareTime(progress *Progress) time.Duration {
	if p.step != StepCollecting || p.hasSharedUnits || (progress.IsRepairRound && p.attempt < 2) || p.start.OwnRank >= sharingLeaderCount ||
		p.start.Round <= 1 || p.isQuorum(progress.Units.Arrived) {
		return NoDeadline
	}
	shareAt := p.collectingAt + p.GetTimeout()*sharePercent/100
	if p.oneThirdAt == NoDeadline || p.start.OwnRank != 0 {
		return shareAt
	}
	// The second half of a quorum usually follows the first closely. For a backup leader, it may only not have hedged yet.
	return min(shareAt, max(p.collectingAt, p.oneThirdAt)+p.GetTimeout()*staggerPercent/100+p.start.RoundTrip)
}

// getCloseTime returns the time at which all leaders have had their turns, or an earlier one if
// the round has ended for other validators and a second attempt has not brought their proposal.
func (p *Pacemaker) getCloseTime(progress *Progress) time.Duration {
	switch {
	case progress.HasRoundEnded && p.attempt >= 2:
		return p.GetConfirmationTime(progress)
	case p.quorumAt != NoDeadline && p.attempt >= 1 && p.start.LeaderCount == 1 && p.start.OwnRank == 0:
		// One sync can outlast the first timeout and all turns, so the only leader's turns begin after that timeout.
		return max(p.quorumAt, p.attemptStarts[1]) + p.getTurnsDuration(p.start.LeaderCount+2)
	case p.quorumAt != NoDeadline && p.attempt >= getFirstAttempt(p.start.LeaderCount):
		return p.quorumAt + p.getTurnsDuration(p.start.LeaderCount+2)
	}
	return NoDeadline
}

func (p *Pacemaker) getTurnsDuration(turnCount int) time.Duration {
	return time.Duration(turnCount) * p.GetTimeout() * turnPercent / 100
}

// getLeaderTimer returns the next broadcast of a collector that holds a quorum.
func (p *Pacemaker) getLeaderTimer(progress *Progress) timer {
	switch p.step {
	case StepPreparing:
		expiresAt := max(p.getTurnTime(progress), p.quorumAt+p.getUnitWait(&progress.Units))
		if progress.AwaitsOffers {
			expiresAt = max(expiresAt, p.quorumAt+p.getRepairStepDuration())
		}
		if progress.NeedsWitnessStep {
			return timer{ActionBeginWitnessStep, expiresAt}
		}
		return timer{ActionPropose, expiresAt}
	case StepWitnessing:
		expiresAt := max(p.witnessStepAt, p.collectingAt) + p.GetTimeout()*witnessPercent/100
		if p.witnessQuorumAt != NoDeadline {
			expiresAt = min(expiresAt, p.witnessQuorumAt+p.getUnitWait(&progress.Witnesses))
		}
		return timer{ActionPropose, max(expiresAt, p.getTurnTime(progress))}
	}
	return timer{ActionWait, NoDeadline}
}

// getTurnTime returns the earliest broadcast of a collector that holds a quorum.
func (p *Pacemaker) getTurnTime(progress *Progress) time.Duration {
	minRound := p.config.Timing.MinRound
	if progress.IsIdle {
		minRound = p.config.Timing.IdleRound
	}
	minRound = max(minRound, time.Duration(p.start.AbsentCount)*roundPerAbsentValidator)
	if p.start.MustAwaitPeers {
		minRound = max(minRound, min(p.start.RoundTrip, p.config.Timing.IdleRound))
	}
	rank := p.start.OwnRank
	if rank == 0 {
		return p.enteredAt + minRound
	}
	// Each attempt before a prompt quorum was the turn of one better rank. After a stall, all
	// collectors get their quorums together, and every better rank still has its turn.
	earlierTurnCount := rank
	if p.quorumAttempt <= getFirstAttempt(rank)+1 {
		earlierTurnCount -= getFirstAttempt(rank)
	}
	// An honest validator has confirmed another proposal, so its payload can be fetched.
	if progress.HasRoundEnded {
		earlierTurnCount++
	}
	return max(p.enteredAt+minRound, p.collectingAt+p.scaleEstimate(backupWaitPercent),
		p.quorumAt+p.getTurnsDuration(earlierTurnCount), p.repairTurnEnd, p.broadcastTurnEnd)
}

// getUnitWait returns how long after its quorum a collector waits for the missing units of tally.
func (p *Pacemaker) getUnitWait(tally *Tally) time.Duration {
	quorums := p.config.Quorums
	savesLevel := quorums.CountLevels(tally.Expected) < quorums.CountLevels(tally.Arrived) ||
		quorums.CountLevels(tally.Previous) < quorums.CountLevels(tally.Repeated)
	if savesLevel || (tally.OrphansHead && tally.Arrived < tally.Expected) {
		wait := min(p.scaleEstimate(levelWaitPercent), p.GetTimeout()/4)
		if !p.start.IsLoaded || tally.OrphansHead {
			return wait
		}
		return min(wait, max(p.scaleEstimate(loadedLevelWaitPercent), minLoadedLevelWait))
	}
	// The next leader needs the same validators again, so a margin spares it the wait for the slowest of them.
	required := quorums.GetRequiredWeight(tally.Active)
	if tally.Arrived < min((required+tally.Active+1)/2, max(required, tally.Expected)) {
		return min(p.scaleEstimate(marginWaitPercent), p.GetTimeout()/4)
	}
	return 0
}
