package replica

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// inboundMessage is a decoded message that waits for the next batch of signature checks.
type inboundMessage struct {
	peer    chain.ValidatorIndex
	message wire.Message
}

// HandleMessage takes any message but a catch-up request. The replica keeps
// encoded, so the caller must not reuse it. Call Advance after a batch of
// messages. An error is fatal; a peer's fault is reported to the transport.
func (r *Replica) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	r.now = now
	switch {
	case r.err != nil:
	case len(encoded) == 0:
		r.penalizePeer(peer, fmt.Errorf("%w: empty message", codec.ErrMalformed))
	case encoded[0] >= transport.FirstOptionalKind:
	case encoded[0] >= transport.FirstCatchUpResponseKind:
		r.recordFailure(r.catchUp.HandleMessage(now, peer, encoded))
	case !r.isValidator:
	case int(peer) < r.validators.Len():
		r.traffic[peer].ReceivedBytes += uint64(len(encoded))
		r.handleValidatorMessage(chain.ValidatorIndex(peer), encoded)
	case encoded[0] == wire.KindForward:
		if _, message := r.decodeMessage(peer, encoded); message != nil {
			r.handleForward(peer, message.(*wire.Forward))
		}
	}
	return r.err
}

// decodeMessage returns nil, and penalizes peer, if encoded is malformed.
func (r *Replica) decodeMessage(peer transport.PeerID, encoded []byte) (chain.Era, wire.Message) {
	defer r.endStage(StageDecode, r.beginStage())
	era, message, err := wire.Decode(r.config.Network, encoded)
	if err != nil {
		r.penalizePeer(peer, err)
	}
	return era, message
}

func (r *Replica) handleValidatorMessage(peer chain.ValidatorIndex, encoded []byte) {
	reader := codec.NewReader(encoded)
	kind, era := wire.ReadEnvelope(reader)
	switch kind {
	case wire.KindShard:
		r.handleShard(peer, encoded)
		return
	case wire.KindUnitResponse, wire.KindPayloadResponse:
		r.traffic[peer].FetchedBytes += uint64(len(encoded))
	}
	isBoundToEra := kind <= wire.KindEndorsement && reader.Err() == nil
	if isBoundToEra && !r.admitEra(peer, era, kind, encoded) {
		return
	}
	_, message := r.decodeMessage(transport.PeerID(peer), encoded)
	switch message := message.(type) {
	case nil:
	case *wire.StartupQuery:
		r.answerStartupQuery(peer, message)
	case *wire.StartupAnswer:
		r.handleStartupAnswer(peer, era, message)
	case *wire.CheckpointRequest:
		r.serveCheckpoint(peer, era)
	case *wire.Checkpoint:
		r.handleCheckpoint(peer, message.Checkpoint)
	case *wire.PayloadRequest:
		r.servePayload(peer, message)
	case *wire.PayloadResponse:
		r.handlePayloadResponse(peer, message)
	case *wire.Forward:
		r.handleForward(transport.PeerID(peer), message)
	case *wire.Proposal:
		r.handleProposal(peer, message)
	default:
		r.inbox = append(r.inbox, inboundMessage{peer, message})
	}
}

func (r *Replica) handleForward(peer transport.PeerID, message *wire.Forward) {
	if !r.isRunning {
		return
	}
	defer r.endStage(StageForward, r.beginStage())
	if err := r.config.Application.HandleForward(peer, message.Entries); err != nil {
		r.penalizePeer(peer, err)
	}
}

func (r *Replica) sendMessage(peer chain.ValidatorIndex, era chain.Era, message wire.Message) int {
	encoded := wire.Encode(era, message)
	r.sendEncoded(peer, encoded)
	return len(encoded)
}

func (r *Replica) sendEncoded(peer chain.ValidatorIndex, encoded []byte) {
	r.sendOnLane(peer, transport.LaneLive, encoded)
}

func (r *Replica) sendOnLane(peer chain.ValidatorIndex, lane transport.Lane, encoded []byte) {
	if kind := encoded[0]; kind == wire.KindUnitResponse || kind == wire.KindPayloadResponse || kind == wire.KindCheckpoint {
		r.traffic[peer].ServedBytes += uint64(len(encoded))
	}
	r.config.Transport.Send(transport.PeerID(peer), lane, encoded)
}

// serveRequest answers a request of peer within its budget. build is not called if the budget is exhausted.
func (r *Replica) serveRequest(peer chain.ValidatorIndex, build func() wire.Message) {
	if !r.budgets.IsExhausted(r.now, int(peer)) {
		r.budgets.Charge(r.now, int(peer), r.sendMessage(peer, getEraAfter(r.getDurableCheckpoint()), build()))
	}
}

// GetScheduler returns the node's response scheduler, which the catch-up server shares.
func (r *Replica) GetScheduler() *scheduler.Scheduler { return r.scheduler }
