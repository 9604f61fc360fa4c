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
	// omitsLatest is the last result of omitsLatestTransition.
	omitsLatest bool
	// observerTurn counts the periodic requests to observers.
	observerTurn int
	// turn counts the validators that were considered for a request.
	turn uint64
	// awaitedPeers has the peers that got a request in this epoch. The value is true while one may send a response.
	awaitedPeers map[transport.PeerID]bool
}

// fetchHeavierTransitions sends a request to the next connected validator and the next observer after each interval.
func (r *Replica) fetchHeavierTransitions() {
	state := &r.exchange.heavierTransitions
	if epoch := r.config.Network.Epoch; epoch != state.epoch {
		state.epoch, state.interval, state.requestAt = epoch, minTransitionInterval, r.now+minTransitionInterval
		clear(state.awaitedPeers)
		for _, observer := range r.listObserversFrom(epoch) {
			r.requestObserverTransition(observer)
		}
		// A process that starts after the first era has made its first requests before.
		if max(r.era, r.getStoreEra()) <= r.config.Network.FirstEra {
			r.config.Epochs.SetPendingEpoch(epoch)
		}
	}
	if state.epoch == 0 {
		return
	}
	omittedLatest := state.omitsLatest
	if state.omitsLatest = r.omitsLatestTransition(); omittedLatest && !state.omitsLatest {
		state.interval, state.requestAt = minTransitionInterval/2, r.now
	}
	if !r.hasReached(state.requestAt) {
		return
	}
	state.interval = min(2*state.interval, maxTransitionInterval)
	if state.interval == maxTransitionInterval && !state.omitsLatest {
		r.config.Epochs.SetPendingEpoch(0)
	}
	state.requestAt = r.now + state.interval
	r.deadline = min(r.deadline, state.requestAt)
	request := r.buildTransitionRequest()
	if request == nil {
		return
	}
	if observers := r.listObserversFrom(1); len(observers) != 0 {
		state.observerTurn++
		r.sendTransitionRequest(observers[state.observerTurn%len(observers)], request)
	}
	for range r.validators.Len() {
		state.turn++
		// The seed spreads the requests of all nodes over the validators.
		if peer := chain.ValidatorIndex((r.config.Seed/2 + state.turn) % uint64(r.validators.Len())); r.isReachable(peer) && (!r.isValidator || peer != r.self) {
			r.floodGuard.RecordRequest(r.now, transport.PeerID(peer))
			r.sendTransitionRequest(transport.PeerID(peer), request)
			return
		}
	}
}

func (r *Replica) sendTransitionRequest(peer transport.PeerID, request []byte) {
	state := &r.exchange.heavierTransitions
	if state.awaitedPeers == nil {
		state.awaitedPeers = map[transport.PeerID]bool{}
	}
	state.awaitedPeers[peer] = true
	r.config.Transport.Send(peer, transport.LaneLive, request)
}

// requestObserverTransition requests the latest transition, of any threshold, once from an observer that has stated its epoch.
// A removed validator returns as one, and may be the only holder of its own signature of the last block.
func (r *Replica) requestObserverTransition(observer transport.PeerID) {
	epoch := r.config.Network.Epoch
	if _, wasRequested := r.exchange.heavierTransitions.awaitedPeers[observer]; !wasRequested && epoch != 0 && r.hasRetiredKey() &&
		r.config.Epochs.GetHistory().ListEntries()[epoch].Threshold < chain.MaxThreshold {
		r.sendTransitionRequest(observer, append(binary.BigEndian.AppendUint32([]byte{kindTransitionRequest}, uint32(epoch)), 0))
	}
}

// omitsLatestTransition reports whether the running core can still form a certificate that has every signer of the previous set.
// The signature of a retired key is only in the certificates of the last block, which differ between nodes.
func (r *Replica) omitsLatestTransition() bool {
	return r.isRunning && r.era == r.config.Network.FirstEra && !r.hasRetiredKey()
}

// hasRetiredKey reports whether the current epoch, which is not 0, lacks a key of the previous one.
func (r *Replica) hasRetiredKey() bool {
	network := r.config.Network
	previous := r.config.Epochs.GetHistory().ListEntries()[network.Epoch-1].Network
	for index, weight := range previous.Validators.Weights {
		if weight != 0 && !network.KeepsKey(previous, chain.ValidatorIndex(index)) {
			return true
		}
	}
	return false
}

// buildTransitionRequest returns nil if no transition can be raised by a peer.
func (r *Replica) buildTransitionRequest() []byte {
	entries := r.config.Epochs.GetHistory().ListEntries()[1:]
	if r.omitsLatestTransition() {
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
		state.awaitedPeers[peer] = false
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
		if entry.Network.Epoch == 0 || entry.Threshold <= chain.Percent(thresholds[index]) {
			continue
		} else if transition, err := r.config.Epochs.GetHistory().GetTransition(entry); err == nil {
			return transition.Append(binary.BigEndian.AppendUint32([]byte{kindTransitionResponse}, uint32(entry.Network.Epoch)))
		}
	}
	return nil
}
