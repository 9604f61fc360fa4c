package replica

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// With several disseminators, the first leaders of a round each build a part from a share of the
// forwarders. Whoever proposes in that round or the next cites the valid parts that it holds.

// disseminatorCount is the number of validators that build a part for one round.
const disseminatorCount = 4

// expectsPart allows for one disseminator more, since a node that lags may have an outdated order.
func (r *Replica) expectsPart(round chain.Round, sender chain.ValidatorIndex) bool {
	return round+retainedPartRounds >= r.core.GetRound() && slices.Contains(r.core.ListDisseminators(round, disseminatorCount+1), sender)
}

// isCitable reports whether a proposal of round may cite stored.
func (r *Replica) isCitable(stored *part, round chain.Round) bool {
	_, isCited := r.streaming.citedParts[stored.hash]
	return !isCited && stored.round <= round && stored.round+1 >= round
}

// buildWithCitedParts returns the payload for request: the citable parts that fit, and a remainder from the pool.
func (r *Replica) buildWithCitedParts(request *consensus.BuildRequest, maxBytes int) application.Payload {
	state := &r.streaming
	state.partHashes, state.remainder = nil, nil
	if state.leadRounds == 0 && len(r.payloads.parts) == 0 {
		return r.buildFromPool(r.listPendingPayloads(request.Parent, 0), maxBytes)
	}
	var payloads []application.Payload
	maxBytes -= application.MaxJoinOverhead
	for _, stored := range r.payloads.parts {
		size := len(stored.encoded) + application.MaxJoinOverhead
		if !r.isCitable(stored, request.Round) || size >= maxBytes || len(payloads) == wire.MaxPartCount {
			continue
		}
		if !stored.isChecked {
			stored.isChecked = true
			if payload, err := r.config.Application.ValidatePayload(stored.encoded); err == nil {
				stored.payload = payload
			}
		}
		if stored.payload != nil {
			payloads, state.partHashes, maxBytes = append(payloads, stored.payload), append(state.partHashes, stored.hash), maxBytes-size
			state.citedParts[stored.hash] = request.Round
		}
	}
	remainder := r.buildFromPool(append(r.listPendingPayloads(request.Parent, 0), payloads...), min(maxBytes, max(minStreamedBytes, state.blockBytes)*inlinePercent/100))
	joined, err := r.config.Application.JoinPayloads(append(payloads, remainder)...)
	if err != nil {
		state.partHashes = nil
		return remainder
	}
	state.remainder = remainder.GetBytes()
	return joined
}
