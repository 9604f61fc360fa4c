package pacemaker

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Hostile validators that a quorum needs can keep the rounds going without a certificate, so that
// the era never ends. While a certificate is overdue, a round therefore takes Timing.IdleRound,
// doubled after every backoffDoublingRounds, and the DAG grows logarithmically. Only a certificate
// resets the doubling. Three conditions suspend the wait, so that a healed network resumes at once:
//   - A quorum is aligned. It cannot stay so without producing a summit and a certificate.
//   - A validator has returned. That exempts one round and its share, by weight, of sharedReturnRounds.
//   - Links have recovered (link_recovery.go).
const (
	// maxUncertifiedRounds is the number of rounds after which a certificate is overdue even without
	// a summit. A bare quorum needs up to nine.
	maxUncertifiedRounds  = 12
	backoffDoublingRounds = 2
	// maxBackoffShift limits the duration of a round to Timing.MinRound << maxBackoffShift.
	maxBackoffShift    = 12
	sharedReturnRounds = 48
)

// backoffMode says whether the backoff delays the current round.
type backoffMode uint8

const (
	backoffNone backoffMode = iota
	backoffActive
	backoffSuspendedByAlignment
	backoffSuspendedByReturn
)

// backoffState is reset by each certificate.
type backoffState struct {
	certifiedRound chain.Round
	// Of overdueRoundCount rounds with an overdue certificate, the backoff has delayed delayedRoundCount.
	overdueRoundCount, delayedRoundCount int
	// exemptRoundCount is the number of further rounds that returns have exempted.
	exemptRoundCount int
	hasReturned      map[chain.ValidatorIndex]bool
	recoveryState
}

// RecordCertificate records that a quorum has certified a higher block in round.
func (p *Pacemaker) RecordCertificate(round chain.Round) {
	p.backoffState, p.backoff = backoffState{certifiedRound: round}, backoffNone
	p.floorState = floorState{}
}

// RecordReturn records a current unit of a validator that had missed a round. It exempts rounds once
// per validator between two certificates, and only during the backoff.
func (p *Pacemaker) RecordReturn(validator chain.ValidatorIndex, weight chain.Weight) {
	p.resetFloorForReturn()
	if (p.backoff == backoffNone && p.delayedRoundCount == 0) || p.hasReturned[validator] {
		return
	}
	if p.hasReturned == nil {
		p.hasReturned = map[chain.ValidatorIndex]bool{}
	}
	p.hasReturned[validator] = true
	p.exemptRoundCount += 1 + int(weight*sharedReturnRounds/p.config.TotalWeight)
}

// IsCertificationStalled reports whether a certificate has been overdue for backoffDoublingRounds rounds, delayed or not,
// or is overdue in a stalled round. A validator that waits for a quorum's endorsements of a tip counts no further rounds.
func (p *Pacemaker) IsCertificationStalled() bool {
	return p.overdueRoundCount >= backoffDoublingRounds || (p.backoff != backoffNone && p.attempt >= StalledAttempt)
}

// IsCertificateOverdue reports whether the backoff applies, and so reads Progress.IsQuorumAligned.
func (p *Pacemaker) IsCertificateOverdue(progress *Progress) bool {
	return progress.HasUncertifiedSummit || p.start.Round > p.certifiedRound+maxUncertifiedRounds
}

func (p *Pacemaker) evaluateBackoff(progress *Progress) backoffMode {
	switch {
	case !p.IsCertificateOverdue(progress):
		return backoffNone
	case progress.IsQuorumAligned:
		return backoffSuspendedByAlignment
	case p.exemptRoundCount > 0:
		return backoffSuspendedByReturn
	}
	return backoffActive
}

// countBackoffRound accounts for the round that ends.
func (p *Pacemaker) countBackoffRound(now time.Duration) {
	if p.backoff == backoffNone {
		return
	}
	p.overdueRoundCount++
	switch {
	case p.exemptRoundCount > 0:
		p.exemptRoundCount--
	case p.backoff == backoffActive && now >= p.enteredAt+p.getDelayedRoundDuration()/2:
		p.delayedRoundCount++
		p.recoveryState = recoveryState{}
	case p.backoff == backoffActive:
		p.followedRoundCount++
	}
}

func (p *Pacemaker) getDelayedRoundDuration() time.Duration {
	timing, shift := &p.config.Timing, min(p.delayedRoundCount/backoffDoublingRounds, maxBackoffShift)
	return min(timing.IdleRound<<shift, timing.MinRound<<maxBackoffShift)
}

func (p *Pacemaker) getBackoffDuration(progress *Progress) time.Duration {
	if p.evaluateBackoff(progress) != backoffActive {
		return 0
	}
	return p.getDelayedRoundDuration()
}

// getBackoffEnd returns the time before which no collector acts.
func (p *Pacemaker) getBackoffEnd(progress *Progress) time.Duration {
	return p.enteredAt + p.getBackoffDuration(progress)
}

// GetConfirmationTime returns the time before which the validator confirms nothing, so that hostile
// leaders cannot avoid the backoff. It is early enough for an honest leader's proposal.
func (p *Pacemaker) GetConfirmationTime(progress *Progress) time.Duration {
	if p.mayFollowEndedRound(progress) {
		return p.enteredAt
	}
	return p.enteredAt + p.getBackoffDuration(progress)/2
}
