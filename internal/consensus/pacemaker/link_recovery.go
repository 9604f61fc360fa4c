package pacemaker

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Slow or cut links can keep rounds from certifying although no validator misses one. Their recovery
// changes nothing in the DAG, so the caller probes the links during a long backoff:
//   - A recovered link exempts its validator's share, by weight, of sharedRecoveryRounds.
//   - A validator whose own links never failed follows, for as many rounds, the third that has ended the round.
//
// Both allowances are renewed by each delayed round. So earlier faults do not exhaust them, and hostile
// validators can multiply the rounds of a backoff only by a constant.
const (
	sharedRecoveryRounds = 12
	// minProbedBackoff is the duration of a delayed round from which the links are probed.
	minProbedBackoff = time.Second
)

// recoveryState is reset by each delayed round.
type recoveryState struct {
	hasRecovered    map[chain.ValidatorIndex]bool
	recoveredWeight chain.Weight
	// followedRoundCount is the number of rounds that other validators have ended early.
	followedRoundCount int
}

// NeedsLinkProbes reports whether the backoff is so long that the caller must detect recovered links.
func (p *Pacemaker) NeedsLinkProbes() bool {
	return p.delayedRoundCount > 0 && p.getDelayedRoundDuration() >= minProbedBackoff
}

// RecordLinkRecovery records that validator responds promptly after it was slow or unreachable.
func (p *Pacemaker) RecordLinkRecovery(validator chain.ValidatorIndex, weight chain.Weight) {
	if !p.NeedsLinkProbes() || p.hasRecovered[validator] {
		return
	}
	if p.hasRecovered == nil {
		p.hasRecovered = map[chain.ValidatorIndex]bool{}
	}
	previousCount := p.countRecoveryRounds()
	p.hasRecovered[validator] = true
	p.recoveredWeight += weight
	p.exemptRoundCount += p.countRecoveryRounds() - previousCount
	if 3*p.recoveredWeight > p.config.TotalWeight {
		p.resetTimeoutFloor()
	}
}

// countRecoveryRounds rounds up.
func (p *Pacemaker) countRecoveryRounds() int {
	return int((p.recoveredWeight*sharedRecoveryRounds + p.config.TotalWeight - 1) / p.config.TotalWeight)
}

// mayFollowEndedRound reports whether the wait of this round ends because that of an honest validator has.
func (p *Pacemaker) mayFollowEndedRound(progress *Progress) bool {
	return progress.HasRoundEnded && p.NeedsLinkProbes() && p.followedRoundCount < sharedRecoveryRounds
}
