package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// maxOffers limits the payloads that came with proposals and were not needed yet.
	maxOffers = 16
	// maxOffersPerLeader keeps one leader from evicting the payloads of others.
	maxOffersPerLeader = 3
	// The wait for the answer to a payload request doubles every second request, within these limits.
	minPayloadRetry = 100 * time.Millisecond
	maxPayloadRetry = 2 * time.Second
)

// payloadEntry is the state of the payload of one unexecuted block.
type payloadEntry struct {
	height chain.Height
	// header is nil until the core asks for the block.
	header *chain.Block
	// encoded is set once the bytes are held, and payload once they are valid and logged.
	encoded []byte
	payload application.Payload
	// isLogged is set if encoded was validated before a restart.
	isLogged, isInvalid bool
	requestAt           time.Duration
	requestCount        int
}

// releasablePayload is a payload whose memory the application can reuse. Only GetBytes works after Release.
type releasablePayload interface{ Release() }

type payloadOffer struct {
	leader  chain.ValidatorIndex
	round   chain.Round
	blockID chain.Hash
	encoded []byte
}

type payloadState struct {
	payloads map[chain.Hash]*payloadEntry
	offers   []payloadOffer
	// built is the payload of this node's latest proposal.
	built application.Payload
}

// host implements consensus.Host.
type host struct{ *Replica }

func (h host) NoteLeaderTimeout() { h.config.Application.NoteLeaderTimeout() }

func (h host) HasPending() bool { return h.config.Application.HasPending() }

func (h host) IsConnected(validator chain.ValidatorIndex) bool { return h.isConnected(validator) }

func (r *Replica) isConnected(validator chain.ValidatorIndex) bool {
	return r.config.Transport.IsConnected(transport.PeerID(validator))
}

func (h host) listPayloads(blocks []*dag.Block) []application.Payload {
	payloads := make([]application.Payload, 0, len(blocks))
	for _, block := range blocks {
		if entry := h.payloads[block.ID]; entry != nil && entry.payload != nil {
			payloads = append(payloads, entry.payload)
		}
	}
	return payloads
}

func (h host) CollectForward(unexecuted []*dag.Block) []byte {
	defer h.endStage(StageForward, h.beginStage())
	return h.config.Application.CollectForward(h.listPayloads(unexecuted))
}

func (h host) BuildPayload(unexecuted []*dag.Block) []byte {
	defer h.endStage(StageBuildPayload, h.beginStage())
	payload, invalidForwarders := h.config.Application.BuildPayload(h.listPayloads(unexecuted))
	for _, peer := range invalidForwarders {
		h.penalizePeer(peer, fmt.Errorf("%w: forwarded entry with a bad signature", chain.ErrInvalid))
	}
	h.built = payload
	return payload.GetBytes()
}

func (h host) Execute(block *dag.Block) (chain.Commit, bool) {
	if h.err != nil {
		return chain.Commit{}, false
	}
	defer h.endStage(StageExecute, h.beginStage())
	commit, err := h.config.Store.Append(block.Header, h.payloads[block.ID].payload)
	if err != nil {
		h.recordFailure(fmt.Errorf("execute block %d: %w", block.Height, err))
		return chain.Commit{}, false
	}
	for id, entry := range h.payloads {
		if entry.height <= block.Height {
			if payload, isReleasable := entry.payload.(releasablePayload); isReleasable {
				payload.Release()
			}
			delete(h.payloads, id)
		}
	}
	return commit, true
}

func (h host) LoadPayload(block *dag.Block) bool {
	entry := h.payloads[block.ID]
	if entry == nil {
		entry = &payloadEntry{height: block.Height}
		h.payloads[block.ID] = entry
		// The payload of the current round may still be in transit.
		if block.Header.Round >= h.core.GetRound() {
			entry.requestAt = h.now + h.estimator.GetEstimate()/2
		}
	}
	if entry.payload != nil || entry.isInvalid {
		return !entry.isInvalid
	}
	entry.header = block.Header
	if built := h.built; built != nil && block.Header.Proposer == h.self && block.Header.MatchesPayload(built.GetBytes()) {
		h.built = nil
		h.storePayload(entry, built)
		return true
	}
	if entry.encoded == nil && !h.takeOffer(entry) {
		h.requestPayload(block, entry)
		return false
	}
	h.validatePayload(entry)
	return entry.payload != nil
}

// takeOffer fills entry from the payloads that came with proposals. An empty payload needs no offer.
func (r *Replica) takeOffer(entry *payloadEntry) bool {
	if entry.header.MatchesPayload(nil) {
		entry.encoded = []byte{}
	}
	r.offers = slices.DeleteFunc(r.offers, func(offer payloadOffer) bool {
		if offer.blockID != entry.header.ID {
			return false
		}
		if entry.encoded == nil && entry.header.MatchesPayload(offer.encoded) {
			entry.encoded = offer.encoded
		}
		return true
	})
	return entry.encoded != nil
}

// isOfferAwaited reports whether the node may soon confirm the proposal of offer. Any validator can offer
// payloads for its turns in other rounds, so those are evicted first.
func (r *Replica) isOfferAwaited(offer payloadOffer) bool {
	round := r.core.GetRound()
	return offer.round >= round && offer.round <= round+maxRoundLead && r.core.ExpectsBroadcast(offer.round, offer.leader)
}

func (r *Replica) offerPayload(added payloadOffer) {
	if len(added.encoded) == 0 {
		return
	}
	oldest, ownCount := 0, 0
	for index, offer := range slices.Backward(r.offers) {
		if offer.leader == added.leader {
			if ownCount++; ownCount == maxOffersPerLeader {
				oldest = index
			}
		}
	}
	if ownCount < maxOffersPerLeader && len(r.offers) == maxOffers {
		oldest = max(0, slices.IndexFunc(r.offers, func(offer payloadOffer) bool { return !r.isOfferAwaited(offer) }))
	}
	if ownCount == maxOffersPerLeader || len(r.offers) == maxOffers {
		r.offers = slices.Delete(r.offers, oldest, oldest+1)
	}
	r.offers = append(r.offers, added)
}

func (r *Replica) validatePayload(entry *payloadEntry) {
	defer r.endStage(StageValidatePayload, r.beginStage())
	if entry.isLogged {
		var err error
		if entry.payload, err = r.config.Application.DecodePayload(entry.encoded); err != nil {
			r.recordFailure(fmt.Errorf("decode the logged payload of block %d: %w", entry.height, err))
		}
		return
	}
	payload, err := r.config.Application.ValidatePayload(entry.encoded)
	if err != nil {
		entry.encoded, entry.isInvalid = nil, true
		r.penalizePeer(transport.PeerID(entry.header.Proposer), fmt.Errorf("payload of block %d: %w", entry.height, err))
		return
	}
	r.storePayload(entry, payload)
}

func (r *Replica) storePayload(entry *payloadEntry, payload application.Payload) {
	entry.payload, entry.encoded = payload, payload.GetBytes()
	if len(entry.encoded) != 0 {
		r.log.Append(encodePayloadPrefix(entry), entry.encoded)
	}
}

func (r *Replica) requestPayload(block *dag.Block, entry *payloadEntry) {
	if !r.hasReached(entry.requestAt) {
		return
	}
	if voter, found := r.core.FindVoter(block, entry.requestCount); found {
		r.sendMessage(voter, r.era, &wire.PayloadRequest{Height: block.Height, BlockID: block.ID})
	}
	entry.requestAt = r.now + min(max(r.estimator.GetEstimate(), minPayloadRetry)<<min(entry.requestCount/2, 4), maxPayloadRetry)
	entry.requestCount++
	r.hasReached(entry.requestAt)
}

func (r *Replica) handlePayloadResponse(peer chain.ValidatorIndex, response *wire.PayloadResponse) {
	entry := r.payloads[response.BlockID]
	switch {
	case entry == nil || entry.header == nil || entry.encoded != nil || entry.isInvalid || len(response.Payload) == 0:
	case entry.header.MatchesPayload(response.Payload):
		entry.encoded = response.Payload
		r.counters.PayloadsFetched++
	default:
		r.penalizePeer(transport.PeerID(peer), fmt.Errorf("%w: payload does not match block %s", chain.ErrInvalid, response.BlockID))
	}
}

func (r *Replica) servePayload(peer chain.ValidatorIndex, request *wire.PayloadRequest) {
	r.serveRequest(peer, func() wire.Message {
		response := &wire.PayloadResponse{BlockID: request.BlockID, Payload: r.unstoredPayloads[request.BlockID]}
		if entry := r.payloads[request.BlockID]; entry != nil {
			response.Payload = entry.encoded
		} else if record, err := r.config.Store.ReadRecord(request.Height); err == nil && record.Block.ID == request.BlockID {
			response.Payload = record.Payload
		}
		return response
	})
}
