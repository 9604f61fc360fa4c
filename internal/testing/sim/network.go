package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/floodguard"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// deadConnectionTimeout is the time after which a silent connection is closed.
	deadConnectionTimeout = 3 * time.Second
	// maxRedialDelay bounds the random wait before a connection attempt.
	maxRedialDelay = 500 * time.Millisecond
	// penaltyDuration is the time for which a penalized peer is refused.
	penaltyDuration = 2 * time.Second
	// minCountedQueueTime is the wait for the uplink from which GetUnsentBytes counts a live message.
	minCountedQueueTime = 100 * time.Millisecond
	// framingBytes is added to each message for the transmission time.
	framingBytes = 80
)

// link is one node's end of the connection to one peer.
type link struct {
	// connectionID is zero while this end is closed. A message is delivered only
	// if the receiving end still has the id with which it was sent.
	connectionID uint32
	// cutCount and dropCount are the active faults on outgoing messages. A cut
	// holds them until it ends or the connection times out; a drop discards them.
	cutCount, dropCount uint8
	hasIntercepted      bool
	// hasLostDatagram is set if the last outgoing datagram was dropped.
	hasLostDatagram bool
	// identity is that of the remote process. isStandby is set if this end has not given it the validator connection.
	identity  transport.Identity
	isStandby bool
	// isObserver is set if the remote process has connected as an observer.
	isObserver            bool
	isBlocked, isDialing  bool
	refusedUntil, cutTime time.Duration
	// readsFrom is the end of a pause in reading.
	readsFrom time.Duration
	// lastArrivals keeps the messages of each lane in order.
	lastArrivals [2]time.Duration
	held         []event
	packets      packetState
	// bulkMessages includes the unacknowledged messages that GetUnsentBytes counts.
	bulkMessages []sentMessage
}

type sentMessage struct {
	size           int
	acknowledgedAt time.Duration
}

func (l *link) isOpen() bool { return l.cutCount == 0 && l.dropCount == 0 }

// endpoint implements transport.Transport for one node.
type endpoint struct{ *node }

// Send implements transport.Transport.
func (e endpoint) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	run := e.run
	if len(message) == 0 || len(message) > transport.MaxMessageSize || peer == e.key || int(peer) >= 2*len(e.links) {
		e.recordViolation(CheckPeerProtocol, "sent %d bytes to peer %d", len(message), peer)
		return
	}
	e.inspectOutgoing(message)
	receiver, outgoing := e.findPeerNode(peer), e.findLink(peer)
	if outgoing.connectionID == 0 || (run.dropsMessage != nil && run.dropsMessage(e.node, receiver, message)) {
		return
	}
	traffic := &run.result.Traffic[message[0]]
	traffic.MessageCount++
	traffic.ByteCount += uint64(len(message))
	e.chargeSend(receiver.id, len(message))
	if lane == transport.LaneDatagram {
		lane = transport.LaneLive
		followsGap := outgoing.hasLostDatagram
		if outgoing.hasLostDatagram = run.dropsDatagram != nil && run.dropsDatagram(e.node, receiver); outgoing.hasLostDatagram {
			return
		}
		receiver.lossMeter.RecordDatagram(run.now, followsGap)
	}
	// Live messages wait only for live messages; bulk messages wait for both lanes.
	start := max(e.getCompletionTime()+e.sendDelay, e.uplinkFreeAt[transport.LaneLive], e.uplinkFreeAt[lane])
	e.uplinkFreeAt[lane] = start + time.Duration(int64(len(message)+framingBytes)*int64(time.Second)/e.spec.Bandwidth)
	delay := e.getPropagationDelay(receiver) + run.drawDuration(run.scenario.Jitter)
	if lane == transport.LaneLive {
		delay += 2 * e.getPropagationDelay(receiver) * time.Duration(broadcast.CountExtraRoundTrips(len(message), run.scenario.InitialWindowBytes))
	}
	if extra := e.extraDelay + receiver.extraDelay; extra > 0 {
		delay += extra/2 + run.drawDuration(extra/2)
		e.delayedCount++
		receiver.delayedCount++
	}
	delay += e.spec.SlowLink.scheduleMessage(run, &e.slowUplinkFreeAt, len(message)+framingBytes)
	delay += receiver.spec.SlowLink.scheduleMessage(run, &receiver.slowDownlinkFreeAt, len(message)+framingBytes)
	outgoing.lastArrivals[lane] = max(outgoing.lastArrivals[lane], e.uplinkFreeAt[lane]+delay)
	run.scheduleEvent(outgoing.lastArrivals[lane], event{node: receiver, message: message, sentAt: run.now, sender: e.id, id: outgoing.connectionID})
	if lane == transport.LaneBulk || e.isQuorumAlone() || e.uplinkFreeAt[lane] > e.getCompletionTime()+minCountedQueueTime {
		isAcknowledged := func(sent sentMessage) bool { return sent.acknowledgedAt <= run.now }
		sent := sentMessage{len(message), outgoing.lastArrivals[lane] + delay}
		outgoing.bulkMessages = append(slices.DeleteFunc(outgoing.bulkMessages, isAcknowledged), sent)
	}
}

// GetDatagramLossRate implements transport.Connections.
func (e endpoint) GetDatagramLossRate() float64 { return e.lossMeter.GetRate(e.run.now) }

func (e endpoint) isQuorumAlone() bool { return e.view.Validators.IsQuorum(e.getWeight()) }

// GetUnsentBytes implements transport.Transport. It counts the live lane only for a validator that is a quorum alone, or behind a backlog.
func (e endpoint) GetUnsentBytes(peer transport.PeerID) (byteCount int) {
	for _, sent := range e.findLink(peer).bulkMessages {
		if sent.acknowledgedAt > e.run.now {
			byteCount += sent.size
		}
	}
	return byteCount
}

// IsConnected implements transport.Transport.
func (e endpoint) IsConnected(peer transport.PeerID) bool {
	return e.findLink(peer).connectionID != 0
}

// PauseReading implements transport.Transport. The messages that arrive meanwhile are lost.
func (e endpoint) PauseReading(peer transport.PeerID, duration time.Duration) {
	e.findLink(peer).readsFrom = e.run.now + duration
	if e.isHonestPeer(peer) {
		e.recordViolation(CheckHonestPeer, "paused reading from honest node %d", peer)
	}
}

// Penalize implements transport.Transport.
func (e endpoint) Penalize(peer transport.PeerID, cause error) {
	e.run.result.PenaltyCount++
	e.logger.Info("simulator: penalized peer", "peer", peer, "cause", cause)
	if e.isHonestPeer(peer) {
		e.recordViolation(CheckHonestPeer, "penalized honest node %d: %v", peer, cause)
	}
	if remote := e.findPeerNode(peer); remote != nil {
		e.links[remote.id].refusedUntil = e.run.now + penaltyDuration
		if errors.Is(cause, floodguard.ErrFlood) {
			e.links[remote.id].refusedUntil = e.run.now + floodguard.MinBackoff
		}
		e.run.closeConnection(e.node, remote, 0)
	}
}

func (e endpoint) isHonestPeer(peer transport.PeerID) bool {
	if e.hasUpstreams() {
		return true
	} else if int(peer) < len(e.validatorNodes) {
		return e.validatorNodes[peer] != nil && e.validatorNodes[peer].isHonest()
	}
	return e.run.nodes[int(peer)%len(e.run.nodes)].isHonest()
}

// BanPeer implements transport.Transport.
func (e endpoint) BanPeer(peer transport.PeerID) {
	holder := e.run.findHolder(e.view, chain.ValidatorIndex(peer))
	if holder == nil || e.hasUpstreams() {
		return
	}
	if holder.isHonest() {
		e.recordViolation(CheckHonestPeer, "blocked honest node %d", holder.id)
	}
	for _, home := range holder.listHomes() {
		e.links[home.id].isBlocked = true
		e.run.closeConnection(e.node, home, 0)
	}
}

// deliverMessage applies the faults of the link at the time of arrival.
func (r *run) deliverMessage(delivery event) {
	receiver := delivery.node
	switch outgoing := &r.nodes[delivery.sender].links[receiver.id]; {
	case outgoing.dropCount > 0:
		outgoing.hasIntercepted = true
	case outgoing.cutCount > 0:
		outgoing.hasIntercepted = true
		outgoing.held = append(outgoing.held, delivery)
	case receiver.links[delivery.sender].connectionID != delivery.id:
	case r.now < receiver.links[delivery.sender].readsFrom:
	case receiver.pauseCount > 0:
		receiver.inbox = append(receiver.inbox, delivery)
	default:
		receiver.chargeReceipt(&delivery)
		receiver.handleMessage(receiver.getPeerID(r.nodes[delivery.sender]), delivery.message)
	}
}

// closeConnection closes the end of local at once. The remote end notices after the latency plus detectionDelay.
func (r *run) closeConnection(local, remote *node, detectionDelay time.Duration) {
	id := local.links[remote.id].connectionID
	if id == 0 {
		return
	}
	local.links[remote.id].connectionID = 0
	r.scheduleDial(local, remote)
	local.promoteStandbys()
	r.scheduleAction(r.now+local.spec.Latency+remote.spec.Latency+detectionDelay, func() {
		if remote.links[local.id].connectionID == id {
			remote.links[local.id].connectionID = 0
			remote.promoteStandbys()
		}
	})
}

// scheduleDial connects two nodes after a random delay, unless that is impossible
// then. Each event that makes it possible again calls scheduleDial.
func (r *run) scheduleDial(first, second *node) {
	forward, backward := &first.links[second.id], &second.links[first.id]
	if first.getOriginal() == second.getOriginal() || forward.isDialing || !first.isRunning() || !second.isRunning() {
		return
	}
	forward.isDialing, backward.isDialing = true, true
	delay := 2*(first.spec.Latency+second.spec.Latency) + r.drawDuration(min(maxRedialDelay, r.now+10*time.Millisecond))
	r.scheduleAction(max(r.now, forward.refusedUntil, backward.refusedUntil)+delay, func() {
		forward.isDialing, backward.isDialing = false, false
		switch {
		case forward.connectionID != 0 && forward.connectionID == backward.connectionID:
		case !first.isRunning() || !second.isRunning() || first.pauseCount > 0 || second.pauseCount > 0:
		case forward.cutCount > 0 || backward.cutCount > 0 || !r.authenticatesPair(first, second) || forward.isBlocked || backward.isBlocked:
		case r.now < max(forward.refusedUntil, backward.refusedUntil):
			r.scheduleDial(first, second)
		case (!first.isValidator() && !first.acceptsProcess(second)) || (!second.isValidator() && !second.acceptsProcess(first)):
		default:
			r.lastConnectionID++
			first.installConnection(second, r.lastConnectionID)
			second.installConnection(first, r.lastConnectionID)
			first.handleConnected(first.getPeerID(second))
			second.handleConnected(second.getPeerID(first))
		}
	})
}

// cutLink holds the messages from sender to receiver until restoreLink.
func (r *run) cutLink(sender, receiver *node) {
	outgoing := &sender.links[receiver.id]
	outgoing.cutCount++
	if outgoing.cutCount > 1 {
		return
	}
	outgoing.cutTime = r.now
	r.scheduleAction(r.now+deadConnectionTimeout, func() {
		if outgoing.cutCount > 0 && r.now-outgoing.cutTime >= deadConnectionTimeout {
			r.closeConnection(receiver, sender, 0)
		}
	})
}

func (r *run) restoreLink(sender, receiver *node) {
	outgoing := &sender.links[receiver.id]
	outgoing.cutCount--
	if outgoing.cutCount > 0 {
		return
	}
	held := outgoing.held
	outgoing.held = nil
	for _, delivery := range held {
		r.deliverMessage(delivery)
	}
	r.scheduleDial(sender, receiver)
}

// canHearQuorum reports whether the running validators from which messages can reach target, over any
// number of hops, are a quorum in the epoch of target or in a later one.
func (r *run) canHearQuorum(target *node) bool {
	isReached, hasReachedHome := make([]bool, len(r.nodes)), make([]bool, len(r.nodes))
	isReached[target.id] = true
	for queue := []*node{target}; len(queue) > 0; queue = queue[1:] {
		hasReachedHome[queue[0].getOriginal().id] = true
		for index, sender := range r.nodes {
			if !isReached[index] && sender.isRunning() && sender.pauseCount == 0 && sender.links[queue[0].id].isOpen() {
				isReached[index], queue = true, append(queue, sender)
			}
		}
	}
	isQuorumIn := func(network *chain.Network) bool {
		var weight chain.Weight
		for index, memberWeight := range network.Validators.Weights {
			if memberWeight != 0 && hasReachedHome[r.findHolder(network, chain.ValidatorIndex(index)).id] {
				weight += memberWeight
			}
		}
		return network.Validators.IsQuorum(weight)
	}
	for network := r.latest; network.Epoch > target.view.Epoch; network = network.Previous {
		if isQuorumIn(network) {
			return true
		}
	}
	return isQuorumIn(target.view)
}
