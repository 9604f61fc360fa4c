package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// Under a high load, validators stream the payloads in parts (journal/decisions/payload-parts.md). In round r:
//
//  1. a validator forwards its entries to one disseminator of round r+leadRounds, and holds them back until a block can have them;
//  2. each of those builds a part from its forwards and broadcasts it (disseminators.go);
//  3. a validator tells the leader of round r which parts it holds;
//  4. that leader proposes the parts that most hold, followed by the forwards that it has left (part_selection.go).
//
// Each validator decides from the recent blocks whether it streams. They need not agree: a leader uses every forward, whenever it arrives.

const (
	leadRounds = 2
	// Streaming begins at payloads of minStreamedBytes and minStreamedRate bytes per second, below
	// which it saves less than the rounds of its lead. It ends below streamingEndPercent of that.
	minStreamedBytes, minStreamedRate = 112 << 10, 2 << 20
	streamingEndPercent               = 55
	// loadSmoothing is the inverse of the weight of one round in the load.
	loadSmoothing = 4
	// The first round of streaming has a forward for each round of the lead, extraForwardPercent of the round estimate apart.
	extraForwardPercent = 33
)

// StreamingConfig has what the decision to stream depends on, beside the load.
type StreamingConfig struct {
	// IsCoreShared, if set, reports whether the process mostly waits for its core. Streaming
	// fills the time in which validators wait for a leader, and such a core has none.
	IsCoreShared func() bool
	// PayloadScale, if above 1, makes each payload count as that many times its size, so that small simulations stream.
	PayloadScale int
}

type streamingState struct {
	isActive bool
	// blockBytes is a moving average of the median payload size.
	blockBytes int
	era        chain.Era
	round      chain.Round
	// isForwarded marks the rounds, from round on, for which this node has forwarded early.
	isForwarded map[chain.Round]bool
	// forwardAt is the time of the next early forward.
	forwardAt time.Duration
	disseminatorState
	selectionState
}

func (r *Replica) getTurn(round chain.Round) application.Turn {
	return application.Turn(r.era+1)<<32 + application.Turn(round)
}

func (r *Replica) scalePayloadSize(size int) int {
	return size * max(1, r.config.Streaming.PayloadScale)
}

// updateStreaming keeps the last decision while the era has too few blocks.
func (r *Replica) updateStreaming() {
	state, isCoreShared := &r.streaming, r.config.Streaming.IsCoreShared
	size, isKnown := r.core.GetRecentPayloadSize()
	if !isKnown {
		return
	}
	state.blockBytes += (r.scalePayloadSize(size) - state.blockBytes) / loadSmoothing
	minBytes := max(minStreamedBytes, int(minStreamedRate*r.estimator.GetEstimate()/time.Second))
	if state.isActive {
		minBytes = minBytes * streamingEndPercent / 100
	}
	// A validator that is a quorum alone limits its payloads to its uplink instead.
	state.isActive = state.blockBytes >= minBytes && !r.validators.IsQuorum(slices.Max(r.validators.Weights)) && (isCoreShared == nil || !isCoreShared())
}

// enterStreamingRound schedules the early forward and the own part, once for each round of the core.
func (r *Replica) enterStreamingRound() {
	state, round := &r.streaming, r.core.GetRound()
	if state.isForwarded == nil || state.era != r.era {
		*state = streamingState{isActive: state.isActive, blockBytes: state.blockBytes, era: r.era, isForwarded: map[chain.Round]bool{}}
	} else if state.round == round {
		return
	}
	state.round, state.forwardAt = round, consensus.NoDeadline
	r.config.Application.ReleaseTurns(r.getTurn(round) - 1)
	if !r.stages.verify.hasJob(StageValidatePayload) {
		r.payloads.parts.releaseParts(max(round, lateCitationRounds) - lateCitationRounds)
	}
	r.payloads.parts.pruneParts(round)
	maps.DeleteFunc(state.isForwarded, func(other chain.Round, _ bool) bool { return other < round })
	state.ownParts = slices.DeleteFunc(state.ownParts, func(own *part) bool { return own.round+lateCitationRounds < round })
	if r.updateStreaming(); !state.isActive || r.core.GetPayloadLimit() == 0 {
		state.plannedParts = nil
		return
	}
	state.forwardAt = r.now
	if !state.isForwarded[round] {
		state.forwardAt += r.estimator.GetEstimate() * extraForwardPercent / 100
	}
	r.planOwnParts()
}

// hasForwardedEarly reports whether an early forward replaces forward. Any leader of the round can cite its part.
func (r *Replica) hasForwardedEarly(forward consensus.Forward) bool {
	if r.streaming.isForwarded[forward.Round] {
		return r.streaming.isActive
	}
	// The leader that got the last forward of this round has failed.
	r.config.Application.ReleaseTurns(r.getTurn(forward.Round))
	return false
}

// collectForward returns the entries for a block that extends head or a descendant, by round at the latest.
func (r *Replica) collectForward(head *dag.Block, round chain.Round) []byte {
	entries := r.config.Application.CollectForward(r.listPendingPayloads(head))
	if r.streaming.isActive {
		r.config.Application.HoldForwarded(r.getTurn(round))
	}
	return entries
}

// advanceStreaming sends the early forward and the own part when they are due.
func (r *Replica) advanceStreaming() {
	state := &r.streaming
	if !r.isRunning || !state.isActive || state.era != r.era || state.round != r.core.GetRound() {
		return
	}
	if r.hasReached(state.forwardAt) {
		r.forwardEarly()
	}
	r.broadcastDuePart()
}

// forwardEarly serves the first of the next rounds that has not had a forward.
func (r *Replica) forwardEarly() {
	defer r.endStage(StageForward, r.beginStage())
	state := &r.streaming
	target, lastRound := state.round+max(1, r.core.CountLateRounds()), state.round+leadRounds
	for target < lastRound && state.isForwarded[target] {
		target++
	}
	if state.forwardAt = consensus.NoDeadline; target < lastRound {
		state.forwardAt = r.now + r.estimator.GetEstimate()*extraForwardPercent/100
		r.hasReached(state.forwardAt)
	}
	disseminator, found := r.chooseDisseminator(target)
	if state.isForwarded[target] = found; !found || disseminator == r.self {
		return
	}
	if entries := r.collectForward(r.core.GetHead(), target+lateCitationRounds); entries != nil {
		r.sendRoundMessage(wire.Encode(r.era, &wire.Forward{Entries: entries}), disseminator)
	}
}

// listPendingPayloads returns the effective payloads up to head, and the own parts that no proposal has cited.
func (r *Replica) listPendingPayloads(head *dag.Block) []application.Payload {
	payloads := r.listEffectivePayloads(head)
	for _, own := range r.streaming.ownParts {
		if own.citedRound == 0 {
			payloads = append(payloads, own.payload)
		}
	}
	return payloads
}

// scaleRecentSize returns percent of the recent payload size.
func (s *streamingState) scaleRecentSize(percent int) int {
	return max(minStreamedBytes, s.blockBytes) * percent / 100
}
