package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// maxLiveResponseBytes is the size above which a response takes the bulk lane, so that units and shards overtake it.
const maxLiveResponseBytes = 8 << 10

// refusalCost, in work tokens, makes a peer that ignores retry times exhaust its work budget.
const refusalCost = 32

// GetScheduler returns the node's response scheduler, which the catch-up server shares.
func (r *Replica) GetScheduler() *scheduler.Scheduler { return r.scheduler }

// enqueueResponse queues a response and returns 0, or returns the time after which peer may retry.
func (r *Replica) enqueueResponse(
	peer chain.ValidatorIndex, class scheduler.Class, build scheduler.Builder,
) time.Duration {
	retryAfter := r.scheduler.EnqueueResponse(r.now, transport.PeerID(peer), class, build)
	if retryAfter != 0 {
		r.peers.Work.ChargeDropped(r.now, peer, refusalCost)
		r.throttlePeer(peer)
	}
	return retryAfter
}

// serveRequest queues a small response, unless the budget of peer is exhausted.
func (r *Replica) serveRequest(peer chain.ValidatorIndex, build func() wire.Message) {
	r.enqueueResponse(peer, scheduler.ClassControl, func(int) ([]byte, int) {
		return wire.Encode(getEraAfter(r.getDurableCheckpoint()), build()), 0
	})
}

// serveCoreRequest queues the core's response to request, or refuses it.
func (r *Replica) serveCoreRequest(request consensus.Request) {
	class := scheduler.ClassFetch
	if request.Kind == wire.KindEvidenceRequest {
		class = scheduler.ClassControl
	}
	retryAfter := r.enqueueResponse(request.Peer, class, func(maxBytes int) ([]byte, int) {
		if !r.isRunning {
			return nil, 0
		}
		message, cost, mustAdvance := r.core.BuildResponse(r.now, request, maxBytes, func(block *chain.Block) []byte {
			return r.findPayload(block.ID)
		})
		if mustAdvance {
			r.deadline = r.now
		}
		if message != nil {
			r.counters.UnitRequestsServed++
		}
		return message, cost
	})
	if retryAfter != 0 {
		r.counters.UnitRequestsRefused++
		r.sendRefusal(request.Peer, class, &wire.Refusal{RequestKind: request.Kind, RetryAfter: retryAfter})
	}
}

func (r *Replica) sendRefusal(peer chain.ValidatorIndex, class scheduler.Class, refusal *wire.Refusal) {
	if r.scheduler.AllowsRefusal(transport.PeerID(peer), class) {
		r.sendResponse(transport.PeerID(peer), wire.Encode(r.era, refusal))
	}
}

// sendResponses builds and sends the responses that are due. It follows the sync of the log.
func (r *Replica) sendResponses() {
	if r.err != nil {
		return
	}
	for _, class := range [...]scheduler.Class{scheduler.ClassControl, scheduler.ClassFetch} {
		deadline := r.scheduler.SendResponses(r.now, class, r.sendResponse)
		r.deadline = min(r.deadline, deadline)
	}
}

func (r *Replica) sendResponse(peer transport.PeerID, message []byte) {
	lane := transport.LaneLive
	if len(message) > maxLiveResponseBytes {
		lane = transport.LaneBulk
	}
	if r.config.Transport.Send(peer, lane, message); int(peer) < len(r.traffic) {
		r.traffic[peer].ServedBytes += uint64(len(message))
	}
}

// getTraffic includes the payloads that the catch-up server's goroutine has sent.
func (r *Replica) getTraffic(peer chain.ValidatorIndex) PeerTraffic {
	traffic := r.traffic[peer]
	traffic.ServedBytes += r.scheduler.GetSentBytes(transport.PeerID(peer), scheduler.ClassStoredPayload)
	return traffic
}

// getBudgetUsage returns the used fraction of the fullest budget of peer.
func (r *Replica) getBudgetUsage(now time.Duration, peer chain.ValidatorIndex) float64 {
	responseUsage := r.scheduler.GetUsage(now, transport.PeerID(peer), scheduler.ClassFetch)
	return max(r.peers.Work.GetUsage(now, peer), responseUsage)
}
