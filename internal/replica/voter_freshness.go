package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

// citationRenewalAge is the age of the last cited own unit from which the validator checks for a later one.
const citationRenewalAge = time.Second

// MaxCitationIdleRounds is the number of idle rounds that the citation of an own unit may take.
const MaxCitationIdleRounds = 8

// timedUnit identifies an own unit. signedAt is 0 unless this process has signed it.
type timedUnit struct {
	id       chain.Hash
	era      chain.Era
	sequence uint32
	signedAt time.Duration
	// finalHeight is the final height at the time of the signature.
	finalHeight chain.Height
}

// voterFreshnessState bounds the age of a voting validator's state: units that cite an own unit are newer than its signature.
type voterFreshnessState struct {
	latestOwnUnit, awaitedOwnUnit timedUnit
	citationRenewalAt             time.Duration
	// citedOwnUnit is the last awaitedOwnUnit that over a third of the weight has cited.
	citedOwnUnit timedUnit
	// freshHeight is the last final height at which the state was known to be under freshness.MaxAge old.
	freshHeight chain.Height
	// checkedArrivalCount is arrivalCount at the last check for citations of awaitedOwnUnit.
	checkedArrivalCount uint64
	// isStaleVoter is the last argument of Config.SetStaleVoter.
	isStaleVoter bool
}

// checkVoterFreshness requires recent citations or statements in StateVoting. It does not change
// the state, because validators that resume after a stall must sign statements for each other.
func (r *Replica) checkVoterFreshness(state State) {
	// No block becomes final without a validator that has over a third of the weight.
	if r.config.SetStaleVoter == nil || !r.isValidator || r.validators.ExceedsOneThird(r.validators.Weights[r.self]) {
		if state == StateVoting {
			r.freshnessMonitor.RecordCurrent(r.now)
		}
		return
	}
	r.trackLatestOwnUnit()
	finalHeight := r.finalHeights[chain.NetworkThreshold]
	if r.now < r.startedAt+freshness.MaxAge {
		r.freshHeight = finalHeight
	}
	if state != StateVoting {
		return
	}
	r.recordCitations()
	isFresh, deadline := r.freshnessMonitor.CheckFreshness(r.now)
	if isFresh {
		r.freshHeight = finalHeight
	}
	// In a long idle round no citation arrives, and the statement of a peer that is one block ahead does not count.
	expiresAt := max(r.startedAt, r.citedOwnUnit.signedAt) + MaxCitationIdleRounds*r.config.Timing.IdleRound
	areRoundsIdle := finalHeight <= max(r.freshHeight, r.citedOwnUnit.finalHeight)+MaxCitationIdleRounds
	if !isFresh && areRoundsIdle && r.now < expiresAt {
		isFresh, deadline = true, min(deadline, expiresAt)
	}
	if r.deadline = min(r.deadline, deadline); isFresh == r.isStaleVoter {
		r.isStaleVoter = !isFresh
		r.config.SetStaleVoter(r.isStaleVoter)
	}
}

func (r *Replica) trackLatestOwnUnit() {
	if header := r.getHighestHeader(r.self); header != nil && header.ID != r.latestOwnUnit.id {
		r.latestOwnUnit = timedUnit{id: header.ID, era: header.Body.Era, sequence: header.Sequence, finalHeight: r.finalHeights[chain.NetworkThreshold]}
		if r.signing.HasSigned() {
			r.latestOwnUnit.signedAt = r.now
		}
	}
}

func (r *Replica) recordCitations() {
	if r.now < r.citationRenewalAt || r.arrivalCount == r.checkedArrivalCount {
		return
	}
	r.checkedArrivalCount = r.arrivalCount
	if awaited := r.awaitedOwnUnit; r.core.GetDAG().IsCitedByAThird(r.self, awaited.era, awaited.sequence) {
		r.freshnessMonitor.RecordCurrent(awaited.signedAt)
		r.citedOwnUnit = awaited
		r.awaitedOwnUnit, r.citationRenewalAt = r.latestOwnUnit, awaited.signedAt+citationRenewalAge
	}
}
