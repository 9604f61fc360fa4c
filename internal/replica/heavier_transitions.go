package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// kindTransitionRequest has an epoch, and then one byte with the threshold of each transition of the sender from that epoch on.
	// kindTransitionResponse has an epoch and its transition. A node that has no heavier one does not respond.
	kindTransitionRequest  = transport.FirstOptionalKind + 26
	kindTransitionResponse = transport.FirstOptionalKind + 27
	// maxRequestedTransitions limits the thresholds in one request.
	maxRequestedTransitions = 4096
	// The interval between two requests doubles from the minimum, to which a heavier transition or a new epoch resets it.
	minTransitionInterval, maxTransitionInterval = 100 * time.Millisecond, 5 * time.Second
)

// A node keeps the first valid transition that it gets, which may have a bare quorum. Only the certificates of an epoch's first era raise it,
// and the node may have missed those. It cannot know whether a peer has a heavier one, so it asks each in turn while one is below the maximum.
type heavierTransitionState struct {
	requestAt, interval time.Duration
	// epoch is the node's at the last request.
	epoch chain.Epoch
	// turn counts the validators that were considered for a request.
	turn uint64
	// awaitedPeers holds the peers that may send one response.
	awaitedPeers map[transport.PeerID]bool
}

// fetchHeavierTransitions sends a request to the next connected validator after each interval.
func (r *Replica) fetchHeavierTransitions() {
	state := &r.exchange.heavierTransitions
	if epoch := r.config.Network.Epoch; epoch != state.epoch {
		state.epoch, state.interval, state.requestAt = epoch, minTransitionInterval, r.now+minTransitionInterval
	}
	if state.epoch == 0 || !r.hasReached(state.requestAt) {
		return
	}
	state.interval = min(2*state.interval, maxTransitionInterval)
	state.requestAt = r.now + state.interval
	r.deadline = min(r.deadline, state.requestAt)
	request := r.buildTransitionRequest()
	for attempt := 0; request != nil && attempt < r.validators.Len(); attempt++ {
		state.turn++
		// The seed spreads the requests of all nodes over the validators.
		if peer := chain.ValidatorIndex((r.config.Seed/2 + state.turn) % uint64(r.validators.Len())); r.isReachable(peer) && (!r.isValidator || peer != r.self) {
			if state.awaitedPeers == nil {
				state.awaitedPeers = map[transport.PeerID]bool{}
			}
			state.awaitedPeers[transport.PeerID(peer)] = true
			r.sendEncoded(peer, request)
			return
		}
	}
}

// buildTransitionRequest returns nil if no transition can be raised by a peer.
func (r *Replica) buildTransitionRequest() []byte {
	entries := r.config.Epochs.GetHistory().ListEntries()[1:]
	// The core forms the certificates of its own era.
	if r.isRunning && r.era == r.config.Network.FirstEra {
		entries = entries[:len(entries)-1]
	}
	firstIndex := slices.IndexFunc(entries, func(entry *membership.Entry) bool { return entry.Threshold < chain.MaxThreshold })
	if firstIndex < 0 {
		return nil
	}
	if entries = entries[firstIndex:]; len(entries) > maxRequestedTransitions {
		entries = entries[r.random.IntN((len(entries)-1)/maxRequestedTransitions+1)*maxRequestedTransitions:]
	}
	request := binary.BigEndian.AppendUint32([]byte{kindTransitionRequest}, uint32(entries[0].Network.Epoch))
	for _, entry := range entries[:min(len(entries), maxRequestedTransitions)] {
		request = append(request, byte(entry.Threshold))
	}
	return request
}

// decodeTransitionMessage returns the thresholds of a request, or the transition of a response. The results alias encoded.
func decodeTransitionMessage(encoded []byte) (epoch chain.Epoch, thresholds []byte, transition *membership.Transition, err error) {
	reader := codec.NewReader(encoded)
	kind, epoch := reader.ReadUint8(), chain.Epoch(reader.ReadUint32())
	content := reader.ReadBytes(reader.Len())
	if kind == kindTransitionRequest && len(content) > maxRequestedTransitions {
		reader.Failf("the request has %d thresholds, expected at most %d", len(content), maxRequestedTransitions)
	}
	if err = reader.Finish(); err != nil || kind == kindTransitionRequest {
		return epoch, content, nil, err
	}
	transition, err = membership.DecodeTransition(content)
	return epoch, nil, transition, err
}

// handleTransitionMessage accepts a peer of any epoch, since a transition names its own.
func (r *Replica) handleTransitionMessage(peer transport.PeerID, encoded []byte) {
	state := &r.exchange.heavierTransitions
	if encoded[0] == kindTransitionResponse {
		if !state.awaitedPeers[peer] {
			return
		}
		delete(state.awaitedPeers, peer)
	}
	epoch, thresholds, transition, err := decodeTransitionMessage(slices.Clone(encoded))
	isRaised := false
	if err == nil && transition == nil {
		r.scheduler.EnqueueResponse(r.now, peer, scheduler.ClassControl, func(int) ([]byte, int) {
			return r.buildTransitionResponse(epoch, thresholds), len(encoded)
		})
	} else if err == nil {
		isRaised, err = r.config.Epochs.OfferTransition(epoch, transition)
	}
	switch {
	case errors.Is(err, chain.ErrInvalid) || errors.Is(err, codec.ErrMalformed):
		r.penalizePeer(peer, fmt.Errorf("transition message: %w", err))
	case err != nil:
		r.recordFailure(err)
	case isRaised:
		r.config.Logger.Info("raised the threshold of a transition", "epoch", epoch, "threshold", r.config.Epochs.GetHistory().ListEntries()[epoch].Threshold)
		state.interval, state.requestAt = minTransitionInterval/2, min(state.requestAt, r.now+minTransitionInterval)
	}
}

// buildTransitionResponse selects the first transition from firstEpoch on that exceeds its element of thresholds. It may return nil.
func (r *Replica) buildTransitionResponse(firstEpoch chain.Epoch, thresholds []byte) []byte {
	entries := r.config.Epochs.GetHistory().ListEntries()
	entries = entries[min(uint64(firstEpoch), uint64(len(entries))):]
	for index, entry := range entries[:min(len(entries), len(thresholds))] {
		if entry.Transition != nil && entry.Threshold > chain.Percent(thresholds[index]) {
			return entry.Transition.Append(binary.BigEndian.AppendUint32([]byte{kindTransitionResponse}, uint32(entry.Network.Epoch)))
		}
	}
	return nil
}
