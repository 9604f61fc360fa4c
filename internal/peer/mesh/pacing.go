package mesh

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxOutboundHandshakes makes dials wait for completions while this node or the network is slow.
	maxOutboundHandshakes = 32
	// Above these network delays, the usual and the urgent handshake rate fall in proportion.
	usualCongestionDelay, urgentCongestionDelay = 750 * time.Millisecond, 120 * time.Millisecond
	// A round trip above congestionDelay is checked against other validators.
	congestionDelay = 300 * time.Millisecond
	// promptDialTime is the longest dial, with its handshake, that shows spare capacity at both ends and between them.
	promptDialTime = 100 * time.Millisecond
	// retriesPerRecovery is the number of retries that a connection to a previously unreachable peer
	// allows beyond timing.retryRate. Retries grow exponentially as long as over 1 in 4 succeeds.
	retriesPerRecovery = 4
	// Of grantCycleLength handshake grants, one prefers a dial and the others an inbound handshake.
	grantCycleLength = 4
)

// eventRate allows one event per interval, and up to burstTime ahead of that schedule.
type eventRate struct{ interval, burstTime time.Duration }

// pacer is a token bucket over Mesh.getTime, whose rate may differ from call to call.
type pacer struct{ fullTime time.Duration }

// getDueTime returns the earliest time of the next event.
func (p *pacer) getDueTime(limit eventRate) time.Duration { return p.fullTime - limit.burstTime }

func (p *pacer) recordEvent(now time.Duration, limit eventRate) {
	p.fullTime = max(p.fullTime, now) + limit.interval
}

// pacingState limits the connection work with all validators together. No
// failure raises a limit, so overload cannot create more work
// (journal/decisions/connection-load.md). Mesh.mutex guards it.
type pacingState struct {
	handshakePacer, retryPacer, probePacer pacer
	grantCount                             int
	// retryCredit is the number of retries that may bypass retryPacer before retryCreditExpiry.
	retryCredit       int
	retryCreditExpiry time.Duration
	// urgentUntil is the end of timing.urgentHandshakeRate.
	urgentUntil time.Duration
	// dialRandom orders the dials that are due at the same time.
	dialRandom *rand.Rand
}

func newPacingState(seed uint64) pacingState {
	return pacingState{dialRandom: rand.New(rand.NewPCG(seed, 0))}
}

// candidate is a peer whose dial, inbound handshake or probe has been due since dueTime.
type candidate struct {
	target  *peer
	dueTime time.Duration
}

func sortCandidates(candidates []candidate) {
	slices.SortStableFunc(candidates, func(first, second candidate) int { return cmp.Compare(first.dueTime, second.dueTime) })
}

// handshakeQueues holds the work that is due, in the order in which it starts.
type handshakeQueues struct {
	// retries holds the dials of peers without a lasting connection since their previous dial.
	inbound, firstDials, retries []candidate
	// dialBudget is the number of dials that may start.
	dialBudget int
	// nextTime is when the queues or dialBudget change without an event.
	nextTime time.Duration
}

func (m *Mesh) buildHandshakeQueues(now time.Duration) handshakeQueues {
	queues := handshakeQueues{dialBudget: maxOutboundHandshakes, nextTime: now + m.timing.maxSleep}
	// A random start spreads the first dials of many nodes, and selects an observer's validators.
	validators := m.table.Load().getValidators()
	start := m.dialRandom.IntN(len(validators))
	for offset := range validators {
		target := validators[(start+offset)%len(validators)]
		if target.isDialing && now < target.handshakeSlotExpiry {
			queues.dialBudget--
			queues.nextTime = min(queues.nextTime, target.handshakeSlotExpiry)
		}
		if link := target.inboundHandshake; link != nil {
			if link.grantSignal != nil {
				queues.inbound = append(queues.inbound, candidate{target, link.admitted})
			}
			continue
		}
		link := target.connection.Load()
		needsDial := link == nil || link.getPathState() == pathDead || link.lacksLease.Load()
		if uint16(target.id) == m.selfIndex || target.isBlocked || target.isDialing || !needsDial {
			continue
		}
		switch dueTime := m.getDialTime(target); {
		case dueTime > now:
			queues.nextTime = min(queues.nextTime, dueTime)
		case target.failureCount == 0 && link == nil:
			queues.firstDials = append(queues.firstDials, candidate{target, dueTime})
		default:
			queues.retries = append(queues.retries, candidate{target, dueTime})
		}
	}
	if m.isObserver() {
		queues.dialBudget = m.countObserverDials(now)
	}
	// The peer with the oldest grant goes first, so repeated handshakes delay only their own peer,
	// and a dialer that times out and dials again keeps its rank.
	slices.SortStableFunc(queues.inbound, func(first, second candidate) int {
		return cmp.Or(cmp.Compare(first.target.lastGrantTime, second.target.lastGrantTime), cmp.Compare(first.dueTime, second.dueTime))
	})
	sortCandidates(queues.firstDials)
	sortCandidates(queues.retries)
	return queues
}

// scheduleHandshakes starts the inbound handshakes that the rates allow. It returns the
// peers to dial, which it has marked as dialing, and the time of its next call. The caller holds m.mutex.
func (m *Mesh) scheduleHandshakes(now time.Duration) (dials []*peer, nextTime time.Duration) {
	queues, limit, maxDelay := m.buildHandshakeQueues(now), m.timing.handshakeRate, usualCongestionDelay
	if m.isUrgent.Load() {
		m.urgentUntil = now + m.timing.urgencyExtension
	}
	if now < m.urgentUntil {
		limit, maxDelay = m.timing.urgentHandshakeRate, urgentCongestionDelay
	}
	if m.networkDelay > maxDelay {
		limit.interval = time.Duration(float64(limit.interval) * float64(m.networkDelay) / float64(maxDelay))
	}
	if now >= m.retryCreditExpiry {
		m.retryCredit = 0
	}
	for ; ; m.grantCount++ {
		retryTime := m.retryPacer.getDueTime(m.timing.retryRate)
		canRetry := len(queues.retries) > 0 && (m.retryCredit > 0 || retryTime <= now)
		canDial := len(dials) < queues.dialBudget && (len(queues.firstDials) > 0 || canRetry)
		if !canDial && len(queues.inbound) == 0 {
			if len(queues.retries) > 0 && !canRetry {
				return dials, min(queues.nextTime, retryTime)
			}
			return dials, queues.nextTime
		}
		if dueTime := m.handshakePacer.getDueTime(limit); dueTime > now {
			return dials, min(queues.nextTime, dueTime)
		}
		m.handshakePacer.recordEvent(now, limit)
		if len(queues.inbound) > 0 && (!canDial || m.grantCount%grantCycleLength != 0) {
			dialer := takeCandidate(&queues.inbound)
			close(dialer.inboundHandshake.grantSignal)
			dialer.inboundHandshake.grantSignal, dialer.lastGrantTime = nil, now
			continue
		}
		source := &queues.retries
		switch {
		// An older retry precedes a first dial, or peers that keep disconnecting could take every dial.
		case len(queues.firstDials) > 0 && (!canRetry || queues.firstDials[0].dueTime <= queues.retries[0].dueTime):
			source = &queues.firstDials
		case m.retryCredit > 0:
			m.retryCredit--
			// Both ends retry after a heal, so each takes its own half first.
			if index := slices.IndexFunc(queues.retries, func(retry candidate) bool { return retry.target.isLocalArbiter }); index > 0 {
				queues.retries[0], queues.retries[index] = queues.retries[index], queues.retries[0]
			}
		default:
			m.retryPacer.recordEvent(now, m.timing.retryRate)
		}
		target := takeCandidate(source)
		target.isDialing, target.backoffStart = true, now
		m.renewHandshakeSlot(target, now)
		target.failureCount++
		dials = append(dials, target)
	}
}

// renewHandshakeSlot counts the dial of target toward maxOutboundHandshakes for as long as
// the network delay explains. A peer that is slower than that does not hold up the others.
func (m *Mesh) renewHandshakeSlot(target *peer, now time.Duration) {
	target.handshakeSlotExpiry = now + m.timing.handshakeSlotTime + 8*m.networkDelay
}

// refundPromptDial follows a successful dial. A prompt one does not count toward the urgent rate, once for each peer.
// So a node that restarts alone connects as fast as its processor allows, and nodes that start together keep to the rate.
// The caller holds m.mutex.
func (m *Mesh) refundPromptDial(target *peer, now time.Duration) {
	if !target.hasRefundedDial && now < m.urgentUntil && now-target.backoffStart <= promptDialTime {
		target.hasRefundedDial = true
		m.handshakePacer.fullTime -= m.timing.urgentHandshakeRate.interval
	}
}

func takeCandidate(candidates *[]candidate) *peer {
	target := (*candidates)[0].target
	*candidates = (*candidates)[1:]
	return target
}

// recordConnection allows more retries if target was unreachable, since a
// partition that has healed for one peer has probably healed for others. The caller holds m.mutex.
func (m *Mesh) recordConnection(target *peer, now time.Duration) {
	if target.isUnreachable {
		target.isUnreachable = false
		m.retryCredit = min(m.retryCredit+retriesPerRecovery, m.getNetwork().Validators.Len()+m.config.MaxObservers)
		m.retryCreditExpiry = now + m.timing.retryCreditTime
		sendSignal(m.maintenanceSignal)
	}
}
