package mesh

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// delaySampleLifetime is how long a peer's round-trip time counts toward the network delay.
	delaySampleLifetime = 5 * time.Second
	// minDelaySampleCount leaves time to check a slow response against other validators.
	minDelaySampleCount = 4
	// maxNetworkDelay bounds the timeouts that grow with the network delay.
	maxNetworkDelay = 4 * time.Second
	// maxRetransmissionWait is the kernel's retransmission timeout above which a dead path would recover too late.
	maxRetransmissionWait = 2 * time.Second
)

// pathState is the condition of the network path of a connection.
type pathState uint32

const (
	pathLive pathState = iota
	// pathStalled makes the peer count as not connected. Messages are still queued.
	pathStalled
	// pathDead also drops new messages, and makes the node dial the validator again. The connection
	// is kept until that succeeds, so the end of a partition needs no handshakes.
	pathDead
)

var (
	errProbeTimeout = errors.New("peer did not respond to a probe")
	errPathTimeout  = errors.New("peer's host did not acknowledge retransmitted data")
)

// pathStatus is the kernel's view of one TCP connection.
type pathStatus struct {
	// isDrained is true if the peer's host has acknowledged every written byte.
	isDrained bool
	// isRetransmitting is true while data or window probes are repeated for lack
	// of an acknowledgment. It is false for a zero window that the peer confirms.
	isRetransmitting                 bool
	acknowledgedBytes                uint64
	roundTrip, retransmissionTimeout time.Duration
}

// livenessState is the part of a connection that detects its failure. Mesh.mutex guards it.
//
// A dead path is detected from the kernel's acknowledgments, which cost no
// extra packets and do not depend on the peer's process being scheduled or
// reading. Probes only give an idle connection something to acknowledge, and
// detect, much later, a process that has stopped for good.
type livenessState struct {
	// pathState holds a pathState. It may be read without the mutex.
	pathState atomic.Uint32
	// probeSent is the time of the probe in flight, or 0.
	probeSent time.Duration
	// pauseReported is when the peer was last told that a paused reader is alive.
	pauseReported time.Duration
	// path is the last status read.
	path pathStatus
	// stallStart is when retransmissions without progress were first seen, or 0.
	stallStart time.Duration
	// stallDelay is the highest network delay since stallStart. The kernel's
	// next retransmission stays late after the network delay has fallen.
	stallDelay time.Duration
	// retransmissionExtension is what has been added to the limit on the retransmission timeout.
	retransmissionExtension time.Duration
}

func (s *livenessState) getPathState() pathState { return pathState(s.pathState.Load()) }

func (s *livenessState) recordPathStatus(now time.Duration, status pathStatus) {
	hasProgress := status.acknowledgedBytes != s.path.acknowledgedBytes
	s.path = status
	if !status.isRetransmitting {
		s.stallStart = 0
	} else if hasProgress || s.stallStart == 0 {
		s.stallStart, s.stallDelay = now, 0
	}
}

// checkPaths updates the state of each path, and returns the time
// of its next call. The caller holds m.mutex.
func (m *Mesh) checkPaths(now time.Duration) time.Duration {
	if now < m.nextPathCheck {
		return m.nextPathCheck
	}
	m.nextPathCheck = now + m.timing.pathCheckInterval
	m.networkDelay = m.computeNetworkDelay(now)
	// A limit below the round-trip time would repeat every segment of an overloaded network.
	extension := (2 * m.networkDelay).Truncate(time.Second)
	for _, target := range m.getPeers() {
		link := target.connection.Load()
		if link == nil || link.socket.rawConn == nil {
			continue
		}
		if m.outbox.takeWriteFlag(link) || !link.path.isDrained {
			if status, isAvailable := readPathStatus(link.socket.rawConn); isAvailable {
				link.recordPathStatus(now, status)
			}
		}
		if link.retransmissionExtension != extension {
			link.retransmissionExtension = extension
			extendRetransmissionLimit(link.socket.rawConn, extension)
		}
		m.updatePathState(link, now)
	}
	return m.nextPathCheck
}

// updatePathState sets the state that the last status of link implies. The caller holds m.mutex.
func (m *Mesh) updatePathState(link *connection, now time.Duration) {
	state := pathLive
	if link.stallStart != 0 {
		link.stallDelay = max(link.stallDelay, m.networkDelay)
		start := link.stallStart + max(4*link.stallDelay, 2*min(link.path.roundTrip, maxNetworkDelay))
		switch {
		case now >= start+m.timing.pathTimeout:
			state = pathDead
		case now >= start+m.timing.stallTimeout:
			state = pathStalled
		default:
			m.nextPathCheck = min(m.nextPathCheck, start+m.timing.stallTimeout)
		}
	}
	previous := pathState(link.pathState.Swap(uint32(state)))
	// An observer has few connections and takes a slot, so neither end waits for a recovery.
	canRecover := link.peer.isValidator && !m.isObserver() &&
		link.path.retransmissionTimeout <= maxRetransmissionWait+link.retransmissionExtension
	switch {
	case state == pathDead && !canRecover:
		link.abortConnection(errPathTimeout)
	case state == pathLive && previous != pathLive:
		link.peer.failureCount, link.peer.dialError = 0, nil
		m.Live.pushNotification(link.peer.id)
	}
}

// closeDeadConnection closes the connection to target, whose host has just accepted a new one, if its path
// is dead and stays so for timing.recoveryTime. That happens if a middlebox has forgotten the connection.
func (m *Mesh) closeDeadConnection(target *peer) {
	link := target.connection.Load()
	if link == nil || link.getPathState() != pathDead {
		return
	}
	select {
	case <-time.After(m.timing.recoveryTime):
	case <-link.ctx.Done():
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if link.getPathState() == pathDead {
		link.abortConnection(errPathTimeout)
		m.detachConnection(link)
		target.isUnreachable = target.connection.Load() == nil
	}
}

// roundTripSample is a probe or a TCP connect. The kernel's estimate is of no
// use: on a mostly idle connection it describes minutes past.
type roundTripSample struct{ start, end time.Duration }

func (s *roundTripSample) isRecent(now time.Duration) bool {
	return s != nil && now-s.end < delaySampleLifetime
}

// recordRoundTrip records the duration of a probe.
func (p *peer) recordRoundTrip(start, end time.Duration) {
	p.probeSample.Store(&roundTripSample{start, end})
}

// listRoundTrips returns the recent round-trip times, and those of probes alone, in ascending order, at most one per validator.
func (m *Mesh) listRoundTrips(now time.Duration) (delays, probeDelays []time.Duration) {
	for _, target := range m.table.Load().getValidators() {
		if sample := target.probeSample.Load(); sample.isRecent(now) {
			probeDelays = append(probeDelays, sample.end-sample.start)
		} else if sample := target.connectSample.Load(); sample.isRecent(now) {
			delays = append(delays, sample.end-sample.start)
		}
	}
	delays = append(delays, probeDelays...)
	slices.Sort(delays)
	slices.Sort(probeDelays)
	return delays, probeDelays
}

func getLowerQuartile(sorted []time.Duration) time.Duration { return sorted[(len(sorted)-1)/4] }

// computeNetworkDelay returns the lower quartile of the recent round-trip times. Overload raises it; a partition or some
// slow validators do not. Hostile validators can attract all dials, so it is at most that of the probes alone.
func (m *Mesh) computeNetworkDelay(now time.Duration) time.Duration {
	delays, probeDelays := m.listRoundTrips(now)
	connectionCount := 0
	for _, target := range m.getPeers() {
		if target.isValidator && target.connection.Load() != nil {
			connectionCount++
		}
	}
	if len(delays) == 0 || len(delays) < min(connectionCount, minDelaySampleCount) {
		return 0
	}
	delay := min(getLowerQuartile(delays), maxNetworkDelay)
	if len(probeDelays) != 0 {
		delay = min(delay, getLowerQuartile(probeDelays))
	}
	return delay
}

// probeConnections probes the connections that have been silent the longest,
// as far as timing.probeRate allows, and returns the time of its next call. The caller holds m.mutex.
func (m *Mesh) probeConnections(now time.Duration, wasSuspended bool) time.Duration {
	nextTime, interval := now+m.timing.maxSleep, m.timing.probeInterval
	if m.isUrgent.Load() {
		interval = m.timing.urgentProbeInterval
	}
	delays, probeDelays := m.listRoundTrips(now)
	hasSlowConnects := len(delays) > len(probeDelays) && getLowerQuartile(delays) > congestionDelay
	for {
		var oldest *connection
		var oldestDueTime time.Duration
		for _, target := range m.getPeers() {
			link := target.connection.Load()
			if link == nil {
				continue
			}
			if link.getPathState() != pathLive {
				// The response to a probe across the stall would not be a sample of the network delay.
				link.probeSent = 0
				link.pingSent.Store(0)
				continue
			}
			lastReceived := m.updateProbeState(link, now, wasSuspended)
			dueTime := lastReceived + interval + time.Duration(target.jitter*float64(interval/2))
			if link.probeSent == 0 && (oldest == nil || dueTime < oldestDueTime) {
				oldest, oldestDueTime = link, dueTime
			}
		}
		if oldest == nil {
			return nextTime
		}
		// Slow connects are checked against connections that carry traffic too.
		isEarly := hasSlowConnects && oldestDueTime > now
		if isEarly {
			oldestDueTime = now
		}
		if dueTime := max(oldestDueTime, m.probePacer.getDueTime(m.timing.probeRate)); dueTime > now {
			return min(nextTime, dueTime)
		}
		m.probePacer.recordEvent(now, m.timing.probeRate)
		probeCount := m.counters.probeCount.Add(1)
		// Hostile validators can attract all probes by their silence, so a slow response is checked against other validators.
		if isEarly || (probeCount%3 != 0 && len(delays) != 0 && delays[len(delays)-1] > congestionDelay) {
			oldest = cmp.Or(m.drawUnprobedConnection(), oldest)
		}
		oldest.probeSent, wasSuspended = now, false
		oldest.pingSent.Store(int64(now))
		m.outbox.enqueueControl(oldest, framePing)
	}
}

// updateProbeState ends a probe that has a response or has timed out, and returns the time from which the peer is silent.
func (m *Mesh) updateProbeState(link *connection, now time.Duration, wasSuspended bool) time.Duration {
	lastReceived := time.Duration(link.lastReceived.Load())
	if link.isPaused.Load() {
		lastReceived = now
		// The peer's probe may be among the unread bytes.
		if now-link.pauseReported >= m.timing.probeTimeout/4 {
			link.pauseReported = now
			m.outbox.enqueueControl(link, framePong)
		}
	}
	if lastReceived >= link.probeSent || wasSuspended {
		link.probeSent = 0
	}
	if link.probeSent != 0 && now >= link.probeSent+m.timing.probeTimeout {
		link.abortConnection(errProbeTimeout)
	}
	return lastReceived
}

// drawUnprobedConnection draws, by weight, a live connection to a validator without an open probe. It may return nil.
func (m *Mesh) drawUnprobedConnection() (drawn *connection) {
	var totalWeight uint64
	for index, weight := range m.getNetwork().Validators.Weights {
		if link := m.getPeers()[index].connection.Load(); link != nil && link.probeSent == 0 && link.getPathState() == pathLive {
			totalWeight += uint64(weight)
			if rand.Uint64N(totalWeight) < uint64(weight) {
				drawn = link
			}
		}
	}
	return drawn
}
