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
)

// requestPayload keeps the request for the payload of block open until the next call of runTasks.
func (r *Replica) requestPayload(block *dag.Block, entry *payloadEntry) {
	r.missingPayloads = append(r.missingPayloads, block.ID)
	r.peers.Payloads.AddRequest(block.ID, entry.requestAt)
}

// requestPayloads sends the payload requests that are due.
func (r *Replica) requestPayloads() {
	payloads := r.peers.Payloads
	payloads.RemoveRequests(func(id chain.Hash) bool {
		entry := r.payloads[id]
		return !r.isRunning || entry == nil || entry.encoded != nil || !slices.Contains(r.missingPayloads, id)
	})
	due, deadline := payloads.TakeDueRequests(r.now, func(id chain.Hash, peer transport.PeerID) requester.Rank {
		return r.core.RankVoter(r.core.GetDAG().FindBlock(id), chain.ValidatorIndex(peer))
	})
	r.deadline = min(r.deadline, deadline)
	for _, request := range due {
		message := &wire.PayloadRequest{Height: r.payloads[request.Key].height, BlockID: request.Key}
		r.sendMessage(chain.ValidatorIndex(request.Peer), r.era, message)
	}
}

func (r *Replica) handlePayloadResponse(peer chain.ValidatorIndex, response *wire.PayloadResponse) {
	payloads, entry := r.peers.Payloads, r.payloads[response.BlockID]
	if entry == nil || entry.header == nil || entry.encoded != nil || entry.isInvalid {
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

func (r *Replica) servePayload(peer chain.ValidatorIndex, request *wire.PayloadRequest) {
	retryAfter := r.enqueueResponse(peer, scheduler.ClassFetch, func(int) ([]byte, int) {
		payload, wastedBytes := r.findPayload(request)
		return wire.Encode(r.era, &wire.PayloadResponse{BlockID: request.BlockID, Payload: payload}), wastedBytes
	})
	if retryAfter != 0 && r.chargeWork(peer, 1) {
		r.sendMessage(peer, r.era, &wire.Refusal{RequestKind: wire.KindPayloadRequest, RetryAfter: retryAfter})
	}
}

// findPayload returns the requested payload, or nil and the size of another one that was read from the disk.
func (r *Replica) findPayload(request *wire.PayloadRequest) (payload []byte, wastedBytes int) {
	if entry := r.payloads[request.BlockID]; entry != nil && entry.encoded != nil {
		return entry.encoded, 0
	}
	if payload := r.unstoredPayloads[request.BlockID]; payload != nil {
		return payload, 0
	}
	record, err := r.config.Store.ReadRecord(request.Height)
	switch {
	case err != nil:
		return nil, 0
	case record.Block.ID != request.BlockID:
		return nil, len(record.Payload)
	}
	return record.Payload, 0
}
