package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const maxRestoreAttempts = 5

// WrapTransport returns the transport that the honest replica uses.
func (a *Attacker) WrapTransport(inner transport.Transport) transport.Transport {
	a.transport = inner
	return wrappedTransport{inner, a}
}

type wrappedTransport struct {
	transport.Transport
	attacker *Attacker
}

func (t wrappedTransport) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	attacker := t.attacker
	if lane == transport.LaneBulk && message[0] == wire.KindPayloadResponse && attacker.isActive.Load() {
		attacker.bulkPayloadMutex.Lock()
		defer attacker.bulkPayloadMutex.Unlock()
		attacker.bulkPayloads = append(attacker.bulkPayloads, delayedMessage{peer: peer, message: message})
		return
	}
	// Attacks intercept only the live lane, and a large response of the replica takes the bulk lane.
	if message[0] < transport.FirstCatchUpRequestKind {
		lane = transport.LaneLive
	}
	switch {
	case !attacker.isActive.Load():
	case lane == transport.LaneBulk:
		message = attacker.corruptBulk(attacker.padBulk(message))
		if message == nil {
			return
		}
	case attacker.runHooks(func(each attack) bool { return each.interceptSend(peer, message) }):
		attacker.config.Stats.countAction(attacker.behavior)
		return
	}
	t.Transport.Send(peer, lane, message)
}

func (a *Attacker) sendBulkPayloads() {
	a.bulkPayloadMutex.Lock()
	defer a.bulkPayloadMutex.Unlock()
	for _, queued := range a.bulkPayloads {
		wrappedTransport{a.transport, a}.Send(queued.peer, transport.LaneLive, queued.message)
	}
	a.bulkPayloads = nil
}

// Penalize does nothing: an attacker keeps all its connections.
func (wrappedTransport) Penalize(transport.PeerID, error) {}

// PauseReading does nothing.
func (wrappedTransport) PauseReading(transport.PeerID, time.Duration) {}

// BanPeer only records peer, for BeginRestore.
func (t wrappedTransport) BanPeer(peer transport.PeerID) {
	t.attacker.banMutex.Lock()
	defer t.attacker.banMutex.Unlock()
	t.attacker.deferredBans = append(t.attacker.deferredBans, peer)
}

// WrapApplication returns the application that the honest replica uses.
func (a *Attacker) WrapApplication(inner application.Application) application.Application {
	return wrappedApplication{inner, a}
}

type wrappedApplication struct {
	application.Application
	attacker *Attacker
}

// BeginRestore disconnects the exposed attackers after maxRestoreAttempts restores without an executed block.
// Requests to their halted replicas can delay each restore until its snapshot has expired, and the attack would never start.
func (w wrappedApplication) BeginRestore(height chain.Height, root chain.Hash, manifest []byte) (application.Restorer, error) {
	if attacker := w.attacker; attacker.restoreCount.Add(1) > maxRestoreAttempts {
		attacker.banMutex.Lock()
		peers := attacker.deferredBans
		attacker.deferredBans = nil
		attacker.banMutex.Unlock()
		for _, peer := range peers {
			attacker.transport.BanPeer(peer)
		}
	}
	return w.Application.BeginRestore(height, root, manifest)
}

func (w wrappedApplication) PublishExecution(commit *chain.Commit, payload application.Payload, outcomes []byte) {
	w.attacker.restoreCount.Store(0)
	if len(payload.GetBytes()) != 0 {
		w.attacker.lastPayload = payload
	}
	w.Application.PublishExecution(commit, payload, outcomes)
}

func (w wrappedApplication) CollectForward(unexecuted []application.Payload) []byte {
	if w.attacker.isActive.Load() && w.attacker.dropsEntries {
		w.attacker.config.Stats.countAction("drop_transfers")
		return nil
	}
	return w.Application.CollectForward(unexecuted)
}

func (w wrappedApplication) CollectTopUp() []byte {
	if w.attacker.isActive.Load() && w.attacker.dropsEntries {
		return nil
	}
	return w.Application.CollectTopUp()
}

// BuildPayload returns an empty payload where the attack chooses nil.
func (w wrappedApplication) BuildPayload(
	unexecuted []application.Payload, maxBytes int,
) (application.Payload, []transport.PeerID) {
	payload, _ := w.Application.BuildPayload(unexecuted, maxBytes)
	if attacker := w.attacker; attacker.isActive.Load() && attacker.choosePayload != nil {
		attacker.payloadLimit = maxBytes
		payload = attacker.choosePayload(payload)
	}
	if payload == nil {
		// An empty byte string is a valid payload by contract.
		payload, _ = w.DecodePayload(nil)
	}
	return payload, nil
}

// stuffPayload returns a full payload of entries that are already final, or nil.
func (a *Attacker) stuffPayload() application.Payload {
	if a.lastPayload == nil {
		return nil
	}
	return a.config.StuffPayload(a.lastPayload)
}
