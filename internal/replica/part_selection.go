package replica

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// kindPartReceipt is followed by the hashes of the citable parts that the sender holds.
	kindPartReceipt = transport.FirstOptionalKind + 5
	// A part that has missed the proposal of its round may be cited for lateCitationRounds more.
	lateCitationRounds = 2
	// Another's part may have foreignPartFactor times the limit of an own one, since validators estimate the load differently.
	foreignPartFactor = 2
	// citedPartOverhead is the space that a part takes in a block beside its own bytes.
	citedPartOverhead = 2 * application.MaxJoinOverhead
)

type selectionState struct {
	// The last receipt went to receiptLeader in receiptRound.
	receiptLeader chain.ValidatorIndex
	receiptRound  chain.Round
	// partHashes and remainder replace the payload of the last build in its proposal.
	partHashes []chain.Hash
	remainder  []byte
}

func (r *Replica) getOldestCitableRound() chain.Round {
	return max(r.core.GetRound(), lateCitationRounds) - lateCitationRounds
}

// isCitable reports whether a proposal of round may cite stored. A backup leader may repeat the citations of the first.
func (r *Replica) isCitable(stored *part, round chain.Round) bool {
	return (stored.citedRound == 0 || stored.citedRound == round) && stored.round <= round && stored.round+lateCitationRounds >= round && !stored.isOversized
}

// sendPartReceipt precedes the own unit on its way to the leaders of forward.
func (r *Replica) sendPartReceipt(forward consensus.Forward) {
	state, encoded := &r.streaming, []byte{kindPartReceipt}
	if state.receiptRound == forward.Round && state.receiptLeader == forward.Leaders[0] {
		return
	}
	for _, stored := range r.payloads.parts {
		if r.isCitable(stored, forward.Round) && len(encoded) < wire.MaxPartCount*len(stored.hash) {
			encoded = append(encoded, stored.hash[:]...)
		}
	}
	if len(encoded) > 1 {
		state.receiptRound, state.receiptLeader = forward.Round, forward.Leaders[0]
		r.sendRoundMessage(encoded, forward.Leaders...)
	}
}

func (r *Replica) handlePartReceipt(peer chain.ValidatorIndex, hashes []byte) {
	const hashSize = len(chain.Hash{})
	if len(hashes)%hashSize != 0 || len(hashes) > wire.MaxPartCount*hashSize {
		r.penalizePeer(transport.PeerID(peer), fmt.Errorf("%w: receipt of %d bytes, expected up to %d hashes", codec.ErrMalformed, len(hashes), wire.MaxPartCount))
		return
	}
	for hash := range slices.Chunk(hashes, hashSize) {
		held := r.payloads.parts.findMatch(func(stored *part) bool { return stored.hash == chain.Hash(hash) })
		if held != nil && peer != held.sender && !slices.Contains(held.holders, peer) {
			held.holders = append(held.holders, peer)
		}
	}
}

// isAvailable reports whether over half of the weight holds stored. Otherwise a disseminator could give its
// part to the leader alone, and make that leader miss its turn.
func (r *Replica) isAvailable(stored *part) bool {
	weight := r.validators.Weights[r.self]
	if stored.sender != r.self {
		weight += r.validators.Weights[stored.sender]
	}
	for _, holder := range stored.holders {
		weight += r.validators.Weights[holder]
	}
	return 2*weight > r.validators.TotalWeight
}

// isPartUsable keeps a disseminator from filling the blocks of other leaders without fees. stored would follow citedParts.
func (r *Replica) isPartUsable(stored *part, request *consensus.BuildRequest, citedParts []application.Payload) bool {
	return stored.sender == r.self || r.config.Application.IsPartUsable(stored.payload, append(r.listEffectivePayloads(request.Parent), citedParts...))
}

// buildWithParts returns the payload for request: the valid, available and usable parts that fit, oldest first, and a remainder from the pool.
func (r *Replica) buildWithParts(request *consensus.BuildRequest, maxBytes int) application.Payload {
	state := &r.streaming
	state.partHashes, state.remainder = nil, nil
	var payloads []application.Payload
	for _, stored := range r.payloads.parts.sortByRound() {
		size := len(stored.encoded) + citedPartOverhead
		if !r.isCitable(stored, request.Round) || !r.isAvailable(stored) || size > maxBytes || len(payloads) == wire.MaxPartCount ||
			slices.Contains(state.partHashes, stored.hash) {
			continue
		}
		if !stored.isChecked {
			stored.isChecked = true
			payload, err := r.config.Application.ValidatePart(stored.encoded)
			r.completePartCheck(stored, payload, err)
		}
		if stored.payload != nil && r.isPartUsable(stored, request, payloads) {
			payloads, state.partHashes, maxBytes = append(payloads, stored.payload), append(state.partHashes, stored.hash), maxBytes-size
			stored.citedRound = request.Round
		}
	}
	if state.isActive {
		// The timeout fits rounds with parts, so a backlog goes into several rounds.
		maxBytes = min(maxBytes, max(minStreamedBytes, state.blockBytes))
	}
	pending := append(r.listPendingPayloads(request.Parent), payloads...)
	if len(payloads) == 0 {
		built := r.buildFromPool(pending, maxBytes)
		// A validator that is a quorum alone waits for no other's checks.
		if !r.validators.IsQuorum(r.validators.Weights[r.self]) {
			r.config.Application.AddCheckHints(built, r.core.GetDAG().Start.Rules, maxBytes)
		}
		return built
	}
	// A build empties the inbox, which may hold the forwards for the next own part.
	if state.plannedRound == 0 {
		remainder := r.buildFromPool(pending, maxBytes)
		payloads, state.remainder = append(payloads, remainder), remainder.GetBytes()
	}
	joined, err := r.config.Application.JoinPayloads(payloads...)
	if err != nil {
		// A part has another payload version. The entries are forwarded again.
		r.config.Logger.Warn("could not join the parts", "round", request.Round, "error", err)
		state.partHashes = nil
		return r.buildFromPool(pending, 0)
	}
	return joined
}

// citeParts returns proposal with the hashes of its parts instead of their entries.
func (r *Replica) citeParts(proposal *wire.Proposal) *wire.Proposal {
	state := &r.streaming
	if len(state.partHashes) == 0 || len(proposal.Payload) == 0 || proposal.GetLeaderRound() != r.payloads.builtRound {
		return proposal
	}
	return &wire.Proposal{Batch: proposal.Batch, PartHashes: state.partHashes, Payload: state.remainder}
}
