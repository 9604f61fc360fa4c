package pacemaker

import "time"

// After an equivocating leader, the collector needs two more exchanges with every validator: one for their tips, and one
// for the endorsements. Timeouts meanwhile would make further collectors and every follower repeat that work. So each
// exchange restarts the timeout once. A hostile collector gains that only for the price of a ban.

// RepairStep is one of those exchanges.
type RepairStep uint8

// The steps, in their order.
const (
	RepairStepOffer RepairStep = iota
	RepairStepEndorsement
	repairStepCount
)

// repairPercent is the time for one step, in percent of the timeout.
const repairPercent = 250

// repairState is reset in each round.
type repairState struct {
	hasRepairStep [repairStepCount]bool
	// repairTurnEnd is the end of the last step of a better leader than this validator, or 0.
	repairTurnEnd time.Duration
}

// RecordRepairStep records that the validator has taken part in step for the collector of leaderRank, which may be its own.
func (p *Pacemaker) RecordRepairStep(now time.Duration, step RepairStep, leaderRank int) {
	end := now + p.getRepairStepDuration()
	if leaderRank < p.start.OwnRank && p.repairTurnEnd == 0 && step == RepairStepEndorsement {
		p.repairTurnEnd = end
	}
	if !p.hasRepairStep[step] {
		p.hasRepairStep[step] = true
		p.timeoutAt = max(p.timeoutAt, end)
	}
}

func (p *Pacemaker) getRepairStepDuration() time.Duration {
	return min(p.GetTimeout()*repairPercent/100, p.config.Timing.MaxTimeout)
}

// AwaitsRepair reports whether a better leader than this validator is about to propose with endorsed tips.
func (p *Pacemaker) AwaitsRepair(now time.Duration) bool { return now < p.repairTurnEnd }

// IsRepairing reports whether RecordRepairStep was called in this round.
func (p *Pacemaker) IsRepairing() bool { return p.hasRepairStep != [repairStepCount]bool{} }
