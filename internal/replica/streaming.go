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

// Under a high load, validators stream the payloads in parts (journal/decisions/payload-parts.md). On entering round r:
//
//  1. a validator forwards its entries to one disseminator of round r+2, and holds them back until it has that one's part;
//  2. each disseminator of round r+1 builds a part from its forwards and broadcasts it (disseminators.go);
//  3. a validator tells the leader of round r which parts it holds;
//  4. that leader proposes the parts that most hold, followed by the forwards that it has left (part_selection.go).
//
// Each validator decides from the recent blocks whether it streams. They need not agree: a leader uses every forward, whenever it arrives.
// But most disseminators do not lead, so a validator whose early forwards bring no parts pauses them.

const (
	leadRounds = 2
	// Streaming begins at payloads of minStreamedBytes and minStreamedRate bytes per second, below
	// which it saves less than the rounds of its lead. It ends below streamingEndPercent of that.
	minStreamedBytes, minStreamedRate = 112 << 10, 2 << 20
	streamingEndPercent               = 55
	// These are the time constants of the load. It falls slowly, because streaming begins with two small blocks.
	loadRiseRounds, loadDecayRounds = 2, 8
	// From maxMissingParts in a row, each early forward without a part pauses them. The pause begins
	// at minPauseRounds, because the others may be about to stream too, and doubles maxPauseShift times.
	maxMissingParts, minPauseRounds, maxPauseShift = 4, 4, 4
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
	// awaitedParts has, for each recent round for which this node has forwarded early, the disseminator.
	awaitedParts map[chain.Round]chain.ValidatorIndex
	// uncheckedRounds are the keys of awaitedParts for which this node has sent entries, until that round is over.
	uncheckedRounds []chain.Round
	earlyForwardState
	// isDue is set until the early forward and the own part of round have left.
	isDue bool
	disseminatorState
	selectionState
}

// earlyForwardState outlasts an era.
type earlyForwardState struct {
	missingPartCount, pausedRoundCount int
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
	change := r.scalePayloadSize(size) - state.blockBytes
	state.blockBytes += max(change/loadRiseRounds, change/loadDecayRounds)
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
	if state.awaitedParts == nil || state.era != r.era {
		*state = streamingState{
			isActive: state.isActive, blockBytes: state.blockBytes, earlyForwardState: state.earlyForwardState,
			era: r.era, awaitedParts: map[chain.Round]chain.ValidatorIndex{},
		}
	} else if state.round == round {
		return
	}
	state.round, state.isDue = round, true
	r.countMissingParts()
	if !r.stages.verify.hasJob(StageValidatePayload) {
		r.payloads.parts.releaseParts(r.getOldestCitableRound())
	}
	r.payloads.parts.pruneParts(round)
	maps.DeleteFunc(state.awaitedParts, func(other chain.Round, _ chain.ValidatorIndex) bool { return other+lateCitationRounds < round })
	// A decoded part keeps its entries from being forwarded again. Those that it omits need not wait.
	releasedTurn := r.getTurn(round) - 1
	if sender, isAwaited := state.awaitedParts[round]; isAwaited {
		if awaited := r.payloads.parts.findSentPart(sender, round); awaited != nil && awaited.payload != nil {
			releasedTurn++
		}
	}
	r.config.Application.ReleaseTurns(releasedTurn)
	r.updateStreaming()
}

// countMissingParts checks the early forwards for the rounds before the current one. Only punctual validators are sent parts.
func (r *Replica) countMissingParts() {
	state := &r.streaming
	state.pausedRoundCount = max(0, state.pausedRoundCount-1)
	state.uncheckedRounds = slices.DeleteFunc(state.uncheckedRounds, func(round chain.Round) bool {
		switch {
		case round >= state.round:
			return false
		case r.payloads.parts.findSentPart(state.awaitedParts[round], round) != nil:
			state.earlyForwardState = earlyForwardState{}
		case r.core.IsPunctual(r.self):
			if state.missingPartCount++; state.missingPartCount >= maxMissingParts {
				state.pausedRoundCount = minPauseRounds << min(state.missingPartCount-maxMissingParts, maxPauseShift)
			}
		}
		return true
	})
}

// hasForwardedEarly reports whether an early forward replaces forward. Any leader of the round can cite its part.
func (r *Replica) hasForwardedEarly(forward consensus.Forward) bool {
	if _, isAwaited := r.streaming.awaitedParts[forward.Round]; isAwaited {
		return r.streaming.isActive && r.core.GetPayloadLimit() != 0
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

// advanceStreaming follows the own unit of a round with the own part and the early forward.
func (r *Replica) advanceStreaming() {
	state := &r.streaming
	if !r.isRunning || !state.isDue || state.era != r.era || state.round != r.core.GetRound() {
		return
	}
	if state.isDue = false; r.core.GetPayloadLimit() == 0 {
		state.plannedRound = 0
		return
	}
	r.queuePartChecks()
	if r.broadcastPlannedPart(); state.isActive {
		r.planOwnPart()
		r.forwardEarly()
	}
}

// forwardEarly serves a later round if the own messages miss their leaders.
func (r *Replica) forwardEarly() {
	defer r.endStage(StageForward, r.beginStage())
	state := &r.streaming
	target := state.round + leadRounds + r.core.CountLateRounds()
	disseminator, found := r.chooseDisseminator(target)
	if _, isAwaited := state.awaitedParts[target]; isAwaited || !found || (state.pausedRoundCount > 0 && disseminator != r.self) {
		return
	}
	if state.awaitedParts[target] = disseminator; disseminator == r.self {
		return
	}
	if entries := r.collectForward(r.core.GetHead(), target); entries != nil {
		r.sendRoundMessage(wire.Encode(r.era, &wire.Forward{Entries: entries}), disseminator)
		state.uncheckedRounds = append(state.uncheckedRounds, target)
	}
}

// listPendingPayloads returns the effective payloads up to head, and the parts that a proposal may still cite, of this node
// and of its disseminators. With all parts, any disseminator could keep an entry from being forwarded.
func (r *Replica) listPendingPayloads(head *dag.Block) []application.Payload {
	payloads := r.listEffectivePayloads(head)
	for _, stored := range r.payloads.parts {
		sender, isAwaited := r.streaming.awaitedParts[stored.round]
		if (stored.sender == r.self || (isAwaited && stored.sender == sender)) && stored.citedRound == 0 && stored.payload != nil &&
			stored.round >= r.getOldestCitableRound() && r.core.GetPayloadLimit() != 0 {
			payloads = append(payloads, stored.payload)
		}
	}
	return payloads
}
