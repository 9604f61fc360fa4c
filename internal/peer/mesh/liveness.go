package mesh

import (
	"errors"
	"slices"
	"time"
)

const (
	// delaySampleLifetime is how long a peer's round-trip time counts toward the network delay.
	delaySampleLifetime = 5 * time.Second
	// maxNetworkDelay bounds the timeouts that grow with the network delay.
	maxNetworkDelay = 4 * time.Second
)

var (
	errProbeTimeout = errors.New("peer did not answer a probe")
	errPathTimeout  = errors.New("peer's host did not acknowledge retransmitted data")
)

// pathStatus is the kernel's view of one TCP connection.
type pathStatus struct {
	// isDrained is true if the peer's host has acknowledged every written byte.
	isDrained bool
	// isRetransmitting is true while data or window probes are repeated for lack
	// of an acknowledgment. It is false for a zero window that the peer confirms.
	isRetransmitting  bool
	acknowledgedBytes uint64
}

// livenessState is the part of a connection that detects its failure. Mesh.mutex guards it.
//
// A dead path is detected from the kernel's acknowledgments, which cost no
// extra packets and do not depend on the peer's process being scheduled or
// reading. Probes only give an idle connection something to acknowledge, and
// detect, much later, a process that has stopped for good.
type livenessState struct {
	// probeSent is the time of the unanswered probe, or 0.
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

func (s *livenessState) recordPathStatus(now time.Duration, status pathStatus) {
	hasProgress := status.acknowledgedBytes != s.path.acknowledgedBytes
	s.path = status
	if !status.isRetransmitting {
		s.stallStart = 0
	} else if hasProgress || s.stallStart == 0 {
		s.stallStart, s.stallDelay = now, 0
	}
}

// checkPaths closes the connections whose path is dead, and returns the time
// of its next call. The caller holds m.mutex.
func (m *Mesh) checkPaths(now time.Duration) time.Duration {
	if now < m.nextPathCheck {
		return m.nextPathCheck
	}
	m.nextPathCheck = now + m.timing.pathCheckInterval
	m.networkDelay = m.computeNetworkDelay(now)
	// A limit below the round-trip time would repeat every segment of an overloaded network.
	extension := (2 * m.networkDelay).Truncate(time.Second)
	for _, target := range m.peers {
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
		if link.stallStart == 0 {
			continue
		}
		link.stallDelay = max(link.stallDelay, m.networkDelay)
		if deadline := link.stallStart + m.timing.pathTimeout + 4*link.stallDelay; now >= deadline {
			link.abortConnection(errPathTimeout)
		} else {
			m.nextPathCheck = min(m.nextPathCheck, deadline)
		}
	}
	return m.nextPathCheck
}

// recordRoundTrip records the duration of a probe or of a TCP connect. The kernel's
// estimate is of no use: on a mostly idle connection it describes minutes past.
func (p *peer) recordRoundTrip(start, end time.Duration) {
	p.roundTrip.Store(int64(end - start))
	p.roundTripEnd.Store(int64(end))
}

// computeNetworkDelay returns the lower quartile of the recent round-trip times, one per
// validator. Overload raises it; a partition or some slow validators do not.
func (m *Mesh) computeNetworkDelay(now time.Duration) time.Duration {
	var delays []time.Duration
	for _, target := range m.peers {
		if end := time.Duration(target.roundTripEnd.Load()); target.isValidator && end != 0 && now-end < delaySampleLifetime {
			delays = append(delays, time.Duration(target.roundTrip.Load()))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return min(delays[(len(delays)-1)/4], maxNetworkDelay)
}

// probeConnections probes the connections that have been silent the longest,
// as far as timing.probeRate allows, and returns the time of its next call. The caller holds m.mutex.
func (m *Mesh) probeConnections(now time.Duration, wasSuspended bool) time.Duration {
	nextTime, interval := now+m.timing.maxSleep, m.timing.probeInterval
	if m.isUrgent.Load() {
		interval = m.timing.urgentProbeInterval
	}
	for {
		var oldest *connection
		var oldestDueTime time.Duration
		for _, target := range m.peers {
			link := target.connection.Load()
			if link == nil {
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
		if dueTime := max(oldestDueTime, m.probePacer.getDueTime(m.timing.probeRate)); dueTime > now {
			return min(nextTime, dueTime)
		}
		m.probePacer.recordEvent(now, m.timing.probeRate)
		m.counters.probeCount.Add(1)
		oldest.probeSent, wasSuspended = now, false
		oldest.pingSent.Store(int64(now))
		m.outbox.enqueueControl(oldest, framePing)
	}
}

// updateProbeState ends a probe that is answered or has timed out, and returns the time from which the peer is silent.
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
