package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/aggregation"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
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
	r.recordMessageArrival(peer)
	switch {
	case r.ReportRecoveredState() != nil:
	case len(encoded) == 0:
		r.penalizePeer(peer, fmt.Errorf("%w: empty message", codec.ErrMalformed))
	case r.deferEvent(deferredEvent{peer, encoded}):
	case !r.links.areSparse && r.checkFlood(now, peer):
	case r.screenEpoch(peer, encoded):
	case encoded[0] == kindChange:
		r.handleChange(peer, encoded[1:], observerChangeTimeout)
	case encoded[0] == kindTimedChange:
		r.handleTimedChange(peer, encoded[1:])
	case encoded[0] == kindSubscription:
		r.handleSubscription(peer, encoded)
	case encoded[0] == kindBanRequest || encoded[0] == kindBanResponse:
		r.handleBanMessage(peer, encoded)
	case encoded[0] == kindCertificateRequest || encoded[0] == kindCertificateResponse:
		r.handleCertificateMessage(peer, encoded)
	case encoded[0] == kindForwardReceipt:
		r.handleForwardReceipt(peer, encoded)
	case (encoded[0] == kindLinkProbe || encoded[0] == kindLinkProbeResponse) && r.isValidatorLink(peer):
		r.handleLinkProbeMessage(chain.ValidatorIndex(peer), encoded)
	case encoded[0] == kindPartReceipt && r.isValidatorLink(peer):
		r.handlePartReceipt(chain.ValidatorIndex(peer), encoded[1:])
	case encoded[0] == kindShardRequest && r.isValidatorLink(peer):
		r.handleShardRequest(chain.ValidatorIndex(peer), encoded)
	case encoded[0] == kindTopUp && r.isValidatorLink(peer):
		r.handleTopUp(peer, encoded[1:])
	case encoded[0] == kindRelayedEntries && r.isValidatorLink(peer):
		r.handleRelayedEntries(peer, encoded[1:])
	case encoded[0] >= freshness.KindRequest && encoded[0] <= freshness.KindResponse:
		r.handleFreshnessMessage(peer, encoded)
	case encoded[0] == KindRelayedMessage && r.isValidatorLink(peer):
		r.handleRelayedMessage(chain.ValidatorIndex(peer), encoded)
	case encoded[0] == KindRelayedMessage && r.isValidator:
		r.handleStandbyRelayedMessage(peer, encoded)
	case encoded[0] == kindLinkShortage && r.isValidatorLink(peer):
		r.handleLinkShortage(peer, encoded)
	case encoded[0] == kindDistances:
		r.handleDistances(peer, encoded[1:])
	case (encoded[0] == kindInventoryRequest || encoded[0] == kindInventoryResponse) && r.isValidatorLink(peer):
		r.handleInventoryMessage(chain.ValidatorIndex(peer), encoded)
	case encoded[0] >= transport.FirstOptionalKind:
	case encoded[0] >= transport.FirstCatchUpResponseKind:
		r.recordFailure(r.catchUp.HandleMessage(now, peer, encoded))
	case !r.isValidator && (int(peer) < r.validators.Len() || encoded[0] != wire.KindForward):
	case int(peer) < r.validators.Len():
		r.traffic[peer].ReceivedBytes += uint64(len(encoded))
		r.handleValidatorMessage(chain.ValidatorIndex(peer), encoded)
	case encoded[0] == wire.KindStartupQuery || encoded[0] == wire.KindLeaseRequest:
		r.handleStandbyMessage(peer, encoded)
	case encoded[0] == wire.KindForward:
		if _, message := r.decodeMessage(peer, encoded); message != nil {
			r.admitForwardedEntries(peer, message.(*wire.Forward).Entries)
		}
	}
	return r.err
}

// isValidatorLink reports whether both this node and peer are validators.
func (r *Replica) isValidatorLink(peer transport.PeerID) bool {
	return r.isValidator && int(peer) < r.validators.Len()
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
	case aggregation.KindSealed, aggregation.KindAggregate:
		r.handleAggregationMessage(peer, encoded)
		return
	case wire.KindShard:
		r.handleShard(peer, encoded)
		return
	case wire.KindUnitResponse, wire.KindPayloadResponse, wire.KindEvidenceResponse:
		r.traffic[peer].FetchedBytes += uint64(len(encoded))
	}
	isBoundToEra := wire.IsBoundToEra(kind) && reader.Err() == nil
	if isBoundToEra && !r.admitEra(peer, era, kind, encoded) {
		if kind == wire.KindProposal && !r.isStarted() {
			r.checkStartupBundle(peer, encoded)
		}
		return
	}
	if r.ignoresUnits(peer, kind) {
		return
	}
	if isBoundToEra && !r.core.ScreenEnvelope(r.now, peer, kind, len(encoded)) {
		r.throttlePeer(peer)
		return
	}
	_, message := r.decodeMessage(transport.PeerID(peer), encoded)
	switch message := message.(type) {
	case nil:
	case *wire.StartupQuery:
		r.serveStartupQuery(transport.PeerID(peer), peer, message)
		r.notePeerEra(peer, era)
	case *wire.LeaseRequest:
		r.handleLeaseRequest(transport.PeerID(peer), peer, message)
	case *wire.StartupResponse:
		r.handleStartupResponse(peer, era, message)
	case *wire.CheckpointRequest:
		r.serveCheckpoint(peer, era)
	case *wire.Checkpoint:
		r.handleCheckpoint(peer, message.Checkpoint)
	case *wire.PayloadRequest:
		r.servePayload(peer, message)
	case *wire.PayloadResponse:
		r.handlePayloadResponse(peer, message)
	case *wire.Refusal:
		r.peers.RecordRefusal(r.now, peer, message)
	case *wire.Forward:
		if !r.isForwardOutdated(era) {
			r.handleForward(transport.PeerID(peer), message)
		}
	case *wire.Proposal:
		r.handleProposal(peer, message, encoded)
	case *wire.Part:
		r.handlePart(peer, message)
	case *wire.UnitResponse:
		for _, attached := range message.Payloads {
			r.offerPayload(payloadOffer{leader: peer, blockID: attached.BlockID, encoded: attached.Payload}, len(encoded))
		}
		r.inbox = append(r.inbox, inboundMessage{peer, message})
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

func (r *Replica) sendMessage(peer chain.ValidatorIndex, era chain.Era, message wire.Message) {
	r.sendEncoded(peer, wire.Encode(era, message))
}

func (r *Replica) sendEncoded(peer chain.ValidatorIndex, encoded []byte) {
	r.floodGuard.RecordRequest(r.now, transport.PeerID(peer))
	r.config.Transport.Send(transport.PeerID(peer), transport.LaneLive, encoded)
}

// throttlePeer pauses the reading from peer, after a dropped message, if its work budget is exhausted.
func (r *Replica) throttlePeer(peer chain.ValidatorIndex) {
	if pause := r.peers.Work.ComputePause(r.now, peer); pause != 0 {
		r.config.Transport.PauseReading(transport.PeerID(peer), pause)
	}
}

// chargeWork reports whether the work budget of peer covers signatureCount checks, and charges them only then.
func (r *Replica) chargeWork(peer chain.ValidatorIndex, signatureCount int) bool {
	_, isCharged := r.peers.Work.TryCharge(r.now, peer, signatureCount, r.validators.Len())
	if !isCharged {
		r.counters.MessagesOverBudget++
	}
	return isCharged
}

// handleInbox verifies the queued consensus messages as one batch and hands them to the core.
// Messages that exceed a work budget form the next batch, if units were accepted and have refunded tokens.
func (r *Replica) handleInbox() {
	r.deliverEarlyProposals()
	for screened := r.core.ScreenDeferred(); len(screened)+len(r.inbox) != 0; screened = r.core.ScreenDeferred() {
		unitCount := r.counters.UnitsAccepted
		r.handleBatch(screened)
		if r.counters.UnitsAccepted == unitCount {
			r.inbox = slices.DeleteFunc(r.inbox, func(inbound inboundMessage) bool {
				hasRemainder := r.core.DropMessage(inbound.peer, inbound.message)
				r.throttlePeer(inbound.peer)
				return !hasRemainder
			})
		}
	}
}

// handleBatch moves the messages that the budgets cover from the inbox to screened, and verifies and handles the result.
func (r *Replica) handleBatch(screened []consensus.Screened) {
	begin := r.beginStage()
	r.inbox = slices.DeleteFunc(r.inbox, func(inbound inboundMessage) bool {
		message, err := r.core.ScreenMessage(inbound.peer, inbound.message)
		switch {
		case errors.Is(err, consensus.ErrOverBudget):
			return false
		case err != nil:
			r.penalizePeer(transport.PeerID(inbound.peer), err)
		default:
			screened = append(screened, message)
		}
		return true
	})
	verified, penalties := consensus.Verify(r.config.Verifier, screened)
	r.endStage(StageVerifyUnits, begin)
	for _, penalty := range penalties {
		r.penalizePeer(transport.PeerID(penalty.Peer), penalty.Cause)
	}
	begin = r.beginStage()
	for _, message := range verified {
		r.core.HandleMessage(r.now, message)
	}
	r.endStage(StageConsensus, begin)
}
