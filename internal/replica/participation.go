package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// signingRounds is the age, in rounds, up to which a validator's latest unit shows that it signs.
	signingRounds = 8
	// A node reports StateNoQuorum after finalityTimeoutRounds typical rounds without a final block,
	// which is more than an era change takes with a bare quorum. The duration of a typical round
	// counts only up to maxTypicalRound, because hostile leaders can raise it.
	finalityTimeoutRounds = 24
	maxTypicalRound       = 500 * time.Millisecond
	minFinalityTimeout    = 5 * time.Second
	// maxSilentRounds is the number of idle rounds that may pass without a new certificate.
	maxSilentRounds = 4
	// maxResidualRounds is the number of rounds above its highest unit that a validator can enter with
	// units that were signed before a stall.
	maxResidualRounds = 2
)

// participationState tracks which validators sign and whether the chain advances, independently of
// the round logic.
type participationState struct {
	// notices is indexed by validator.
	notices []abstentionNotice
	// finalizedAt is when the final height became lastFinalHeight, or when the node was last behind.
	lastFinalHeight chain.Height
	finalizedAt     time.Duration
	// roundEnteredAt is when the round became lastRound.
	lastRound      chain.Round
	roundEnteredAt time.Duration
	wasBehind      bool
	// quorumSeenAt is the latest of the start-up, a live round's entry and a new certificate from catch-up.
	quorumSeenAt time.Duration
	// hasJoinedStall is set from the end of a catch-up without a recent quorum until the next live round. That
	// catch-up restarts the timeouts and finalizes old blocks, which would hide the stall.
	hasJoinedStall bool
	// residualRoundCount is the number of further rounds that are not live, because old units may complete them.
	residualRoundCount int
}

// abstentionNotice is a peer's statement that it signs nothing. It expires with the peer's next unit.
type abstentionNotice struct {
	isAbstaining bool
	// lastHeader is a copy of the peer's highest header at the time of the statement, or nil.
	lastHeader *chain.Header
}

func (r *Replica) recordNotice(peer chain.ValidatorIndex, isAbstaining bool) {
	r.participation.notices[peer] = abstentionNotice{isAbstaining: isAbstaining}
	if header := r.findHighestReceivedHeader(peer); isAbstaining && header != nil {
		r.participation.notices[peer].lastHeader = new(*header)
	}
}

func (r *Replica) isPeerAbstaining(peer chain.ValidatorIndex) bool {
	notice, header := &r.participation.notices[peer], r.getHighestHeader(peer)
	return notice.isAbstaining && (header == nil || !isHigherHeader(header, notice.lastHeader))
}

func (r *Replica) isBehind() bool {
	return !r.isRunning || r.core.IsBehind() || r.isBelowStartupHeight()
}

func (r *Replica) trackProgress() {
	r.trackArrivals()
	height, isBehind := r.getDurableHeight(chain.NetworkThreshold), r.isBehind()
	if height != r.participation.lastFinalHeight || isBehind || r.participation.wasBehind {
		r.participation.lastFinalHeight, r.participation.finalizedAt, r.participation.roundEnteredAt = height, r.now, r.now
	}
	isNewRound := r.isRunning && r.core.GetRound() != r.participation.lastRound
	if isNewRound {
		// The first round of an era counts as one.
		r.participation.residualRoundCount -= max(int(r.core.GetRound())-int(r.participation.lastRound), 1)
		r.participation.lastRound, r.participation.roundEnteredAt = r.core.GetRound(), r.now
		r.recordNewRound()
	}
	isLiveRound := isNewRound && !isBehind && !r.participation.wasBehind && (!r.participation.hasJoinedStall || r.participation.residualRoundCount < 0)
	switch {
	case !r.isStarted() || r.catchUp.IsChainGrowing() || isLiveRound:
		r.participation.quorumSeenAt, r.participation.hasJoinedStall = r.now, false
	case r.participation.wasBehind && !isBehind:
		r.participation.hasJoinedStall = r.now >= r.participation.quorumSeenAt+r.getSilenceLimit()
		r.participation.residualRoundCount = int(r.core.GetHighestRound()) + maxResidualRounds - int(r.participation.lastRound)
	}
	r.participation.wasBehind = isBehind
}

// getSilenceLimit returns the time without a new certificate after which a node outside the live rounds stops serving.
func (r *Replica) getSilenceLimit() time.Duration {
	return max(observerSilenceLimit, maxSilentRounds*r.config.Timing.IdleRound)
}

func (r *Replica) getFinalityTimeout() time.Duration {
	round := max(min(r.core.GetStatus().RoundEstimate, maxTypicalRound), r.config.Timing.IdleRound)
	return max(minFinalityTimeout, finalityTimeoutRounds*round)
}

// describeParticipation sets IsAbstaining and IsSilent in a validator's views.
func (r *Replica) describeParticipation(now time.Duration, views []ValidatorView) {
	var highestRound chain.Round
	for index := range views {
		highestRound = max(highestRound, views[index].LastRound)
	}
	maxAge := chain.Round(signingRounds)
	if now >= r.participation.roundEnteredAt+max(noQuorumDelay, 2*r.config.Timing.IdleRound) {
		// Each validator that signs has had the time to reach the highest round.
		maxAge = 0
	}
	hasCurrentUnits := r.isRunning && !r.core.IsBehind()
	for index := range views {
		validator, view := chain.ValidatorIndex(index), &views[index]
		view.IsAbstaining = r.isPeerAbstaining(validator)
		view.IsSilent = hasCurrentUnits && !r.hasRecentUnit(validator, highestRound, maxAge)
	}
	views[r.self].IsAbstaining = r.isAbstaining()
}

// hasRecentUnit reports whether validator has a unit at most maxAge rounds before round, counted across an era change.
func (r *Replica) hasRecentUnit(validator chain.ValidatorIndex, round, maxAge chain.Round) bool {
	switch header := r.getHighestHeader(validator); {
	case header == nil:
		return false
	case header.Body.Era == r.era:
		return header.Body.Round+maxAge >= round
	default:
		return header.Body.Era+1 == r.era && round < maxAge &&
			header.Body.Round+maxAge >= r.checkpoint.Block.Round+round
	}
}
