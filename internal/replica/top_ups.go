package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// kindTopUp is followed by a result of Pool.CollectTopUp.
const kindTopUp = transport.FirstOptionalKind + 4

// topUpPercents are the times after a confirmation, in percent of the round estimate, at which a validator next to
// the leader sends top-ups. A distant one sends them a round trip earlier (journal/decisions/earlier-results.md).
var topUpPercents = [application.MaxTopUpCount]time.Duration{50, 75}

// topUpState schedules the top-ups of the last forward: the entries that arrive between it and the leader's proposal.
type topUpState struct {
	era    chain.Era
	round  chain.Round
	leader chain.ValidatorIndex
	// The forward was due at startedAt, and has left at sentAt.
	startedAt, sentAt time.Duration
	// remainingPercents is the end of topUpPercents that has not been used.
	remainingPercents []time.Duration
	// roundTrip is measured at most once per forward.
	roundTrip    time.Duration
	hasRoundTrip bool
}

// scheduleTopUps follows each forward. A validator that has missed the last bundle sends no top-up.
func (r *Replica) scheduleTopUps(forward consensus.Forward) {
	r.topUps = topUpState{era: r.era, round: forward.Round, leader: forward.Leaders[0], startedAt: forward.DueAt, sentAt: r.now}
	leader, found := r.core.FindNextEraLeader()
	if !found {
		leader, _ = r.core.FindLeader()
	}
	if leader == forward.Leaders[0] && r.core.CountLateRounds() == 0 {
		r.topUps.remainingPercents = topUpPercents[:]
	}
}

// sendTopUp sends at most one top-up, and sets no timer while the pool is empty.
func (r *Replica) sendTopUp() {
	state := &r.topUps
	if len(state.remainingPercents) == 0 || !r.isRunning || state.era != r.era || state.round != r.core.GetRound() ||
		!r.config.Application.HasPending() {
		return
	}
	if !state.hasRoundTrip {
		state.roundTrip, _ = r.config.Connections.MeasureRoundTrip(transport.PeerID(state.leader))
		state.hasRoundTrip = true
	}
	isDue := false
	for ; len(state.remainingPercents) != 0; state.remainingPercents = state.remainingPercents[1:] {
		dueAt := state.startedAt + r.estimator.GetEstimate()*state.remainingPercents[0]/100 - state.roundTrip
		if !r.hasReached(dueAt) {
			break
		}
		isDue = dueAt > state.sentAt
	}
	if !isDue {
		return
	}
	defer r.endStage(StageForward, r.beginStage())
	if entries := r.config.Application.CollectTopUp(); entries != nil {
		r.sendRoundMessage(append([]byte{kindTopUp}, entries...), state.leader)
	}
}

// handleTopUp drops a top-up that has missed the proposal. Its sender forwards the entries to the next leader.
func (r *Replica) handleTopUp(peer transport.PeerID, entries []byte) {
	r.traffic[peer].ReceivedBytes += uint64(1 + len(entries))
	if !r.isRunning || !r.core.IsLeading() {
		return
	}
	defer r.endStage(StageForward, r.beginStage())
	if err := r.config.Application.HandleTopUp(peer, entries); err != nil {
		r.penalizePeer(peer, err)
	}
}
