package replica

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// requestPayload keeps the request for the payload of block open until the next call of runTasks.
func (r *Replica) requestPayload(block *dag.Block, entry *payloadEntry) {
	r.payloads.missing = append(r.payloads.missing, block.ID)
	r.peers.Payloads.AddRequest(block.ID, entry.requestAt)
}

// requestPayloads sends the payload requests that are due.
func (r *Replica) requestPayloads() {
	payloads := r.peers.Payloads
	payloads.RemoveRequests(func(id chain.Hash) bool {
		if r.isRunning && slices.Contains(r.payloads.missingParts, id) {
			return false
		}
		entry := r.payloads.entries[id]
		return !r.isRunning || entry == nil || entry.encoded != nil || !slices.Contains(r.payloads.missing, id)
	})
	due, deadline := payloads.TakeDueRequests(r.now, func(id chain.Hash, peer transport.PeerID) requester.Rank {
		if slices.Contains(r.payloads.missingParts, id) {
			return r.core.RankPartHolder(chain.ValidatorIndex(peer))
		}
		return r.core.RankVoter(r.core.GetDAG().FindBlock(id), chain.ValidatorIndex(peer))
	})
	r.deadline = min(r.deadline, deadline)
	for _, request := range due {
		message := &wire.PayloadRequest{BlockID: request.Key}
		if entry := r.payloads.entries[request.Key]; entry != nil {
			message.Height = entry.height
		}
		r.sendMessage(chain.ValidatorIndex(request.Peer), r.era, message)
	}
}

func (r *Replica) handlePayloadResponse(peer chain.ValidatorIndex, response *wire.PayloadResponse) {
	payloads, entry := r.peers.Payloads, r.payloads.entries[response.BlockID]
	if entry == nil {
		r.handlePartResponse(peer, response)
		return
	}
	if entry.header == nil || entry.encoded != nil || entry.isInvalid {
		return
	}
	outcome := requester.OutcomeEmpty
	switch {
	case len(response.Payload) == 0:
	case entry.header.MatchesPayload(response.Payload):
		entry.encoded, outcome = response.Payload, requester.OutcomeComplete
		r.counters.PayloadsFetched++
	default:
		cause := fmt.Errorf("%w: payload does not match block %s", chain.ErrInvalid, response.BlockID)
		r.penalizePeer(transport.PeerID(peer), cause)
	}
	payloads.RecordResponse(r.now, response.BlockID, transport.PeerID(peer), outcome)
}

// servePayload leaves every read of the store to the catch-up server's goroutine.
func (r *Replica) servePayload(peer chain.ValidatorIndex, request *wire.PayloadRequest) {
	class, build := scheduler.ClassStoredPayload, newStoredPayloadBuilder(r.config.Store, r.era, request)
	if buildStored := build; r.findPayload(request.BlockID) != nil || !r.config.Store.HasBlock(request.Height) {
		class, build = scheduler.ClassFetch, func(int) ([]byte, int) {
			payload := r.findPayload(request.BlockID)
			if payload == nil && r.config.Store.HasBlock(request.Height) {
				// The payload has left the memory while the response waited.
				r.scheduler.EnqueueResponse(r.now, transport.PeerID(peer), scheduler.ClassStoredPayload, buildStored)
				return nil, 0
			}
			if payload == nil && !r.peers.NegativeResponses.TryTakeTokens(r.now, 1) {
				return nil, 0
			}
			return wire.Encode(r.era, &wire.PayloadResponse{BlockID: request.BlockID, Payload: payload}), 0
		}
	}
	if retryAfter := r.enqueueResponse(peer, class, build); retryAfter != 0 && r.chargeWork(peer, 1) && r.peers.NegativeResponses.TryTakeTokens(r.now, 1) {
		r.sendRefusal(peer, class, &wire.Refusal{RequestKind: wire.KindPayloadRequest, RetryAfter: retryAfter})
	}
}

// newStoredPayloadBuilder returns a builder that any goroutine may run.
func newStoredPayloadBuilder(store *blockstore.Store, era chain.Era, request *wire.PayloadRequest) scheduler.Builder {
	return func(int) ([]byte, int) {
		reader, response := store.NewReader(), &wire.PayloadResponse{BlockID: request.BlockID}
		record, err := reader.ReadRecord(request.Height)
		extraCost := scheduler.DiskReadCost * reader.IndexReadCount
		if err == nil && record.Block.ID == request.BlockID {
			response.Payload = record.Payload
		} else if err == nil {
			extraCost += len(record.Payload)
		}
		return wire.Encode(era, response), extraCost
	}
}

// findPayload returns the payload of a block if it is in memory, or nil.
func (r *Replica) findPayload(blockID chain.Hash) []byte {
	if entry := r.payloads.entries[blockID]; entry != nil && entry.encoded != nil {
		return entry.encoded
	}
	for _, recent := range r.payloads.recent {
		if recent.blockID == blockID {
			return recent.encoded
		}
	}
	if part := r.payloads.parts.findPart(blockID); part != nil {
		return part.encoded
	}
	return r.payloads.unstored[blockID]
}
