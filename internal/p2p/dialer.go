package p2p

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxOutboundHandshakes keeps a reconnection storm from filling the run queue ahead of live traffic.
	maxOutboundHandshakes = 32
	// observerConnectionCount is the number of validators that an observer connects to.
	observerConnectionCount = 4
)

var (
	errProbeTimeout = errors.New("peer did not answer a probe")
	errRotated      = errors.New("observer is trying another validator")
)

// timing holds the durations of connection management. Tests shorten them.
type timing struct {
	// dialTimeout is short, so that a new attempt replaces the kernel's SYN backoff.
	dialTimeout      time.Duration
	handshakeTimeout time.Duration
	// handshakeSlotTime is how long a slow peer can hold an outbound handshake slot.
	handshakeSlotTime time.Duration
	// The delay between dials doubles from minBackoff to maxBackoff or maxUrgentBackoff.
	minBackoff, maxBackoff, maxUrgentBackoff time.Duration
	// secondDialerDelay is added at the end of the pair that is not the arbiter.
	secondDialerDelay time.Duration
	// blockedBackoff applies after a peer has said that it blocks this node.
	blockedBackoff time.Duration
	// stableDuration is how long a connection must last to reset the backoff.
	stableDuration time.Duration
	// A connection is probed after probeInterval or urgentProbeInterval of silence.
	probeInterval, urgentProbeInterval time.Duration
	// Without an answer, it is reported after unresponsiveAfter and closed after probeTimeout.
	unresponsiveAfter, probeTimeout time.Duration
	// rotationInterval is how often an observer in the urgent state replaces one validator.
	rotationInterval time.Duration
	// The maintenance goroutine sleeps at least minSleep and at most maxSleep.
	minSleep, maxSleep time.Duration
}

// getDefaultTiming scales the probe intervals with the number of validators,
// so that the probes per second of one node stay about constant.
func getDefaultTiming(validatorCount int) timing {
	count := time.Duration(validatorCount)
	return timing{
		dialTimeout: 2 * time.Second, handshakeTimeout: 8 * time.Second, handshakeSlotTime: 500 * time.Millisecond,
		minBackoff: 100 * time.Millisecond, maxBackoff: 5 * time.Second, maxUrgentBackoff: time.Second,
		secondDialerDelay: 500 * time.Millisecond, blockedBackoff: time.Minute, stableDuration: 3 * time.Second,
		probeInterval: max(count*50*time.Millisecond, 2*time.Second), urgentProbeInterval: max(count*10*time.Millisecond, 500*time.Millisecond),
		unresponsiveAfter: 2 * time.Second, probeTimeout: 6 * time.Second, rotationInterval: 10 * time.Second,
		minSleep: 20 * time.Millisecond, maxSleep: time.Second,
	}
}

// runMaintenance is the only timer of an idle Mesh.
func (m *Mesh) runMaintenance() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for lastRun := m.getTime(); ; {
		select {
		case <-timer.C:
		case <-m.maintenanceSignal:
		case <-m.ctx.Done():
			return
		}
		now := m.getTime()
		// If this process was suspended, the answers to its probes are still unread.
		wasSuspended := now-lastRun > 2*m.timing.maxSleep
		lastRun = now
		timer.Reset(max(m.maintainPeers(now, wasSuspended)-now, m.timing.minSleep))
	}
}

// maintainPeers starts the probes and dials that are due, and returns the time of the next one.
func (m *Mesh) maintainPeers(now time.Duration, wasSuspended bool) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := now + m.timing.maxSleep
	dialBudget := len(m.peers)
	if m.isObserver() {
		dialBudget = m.countObserverDials(now)
	}
	// A random start spreads the first dials of many nodes, and selects an observer's validators.
	start := rand.IntN(len(m.peers))
	for offset := range m.peers {
		target := m.peers[(start+offset)%len(m.peers)]
		if link := target.connection.Load(); link != nil {
			next = min(next, m.probeConnection(link, now, wasSuspended))
			continue
		}
		if !target.isValidator || uint16(target.id) == m.selfIndex || target.isBlocked || target.isDialing || dialBudget <= 0 {
			continue
		}
		if due := m.getDialTime(target); due > now {
			next = min(next, due)
		} else if target.inboundHandshake == nil {
			dialBudget--
			target.isDialing, target.backoffStart = true, now
			target.failureCount++
			address := target.address.HostPort
			m.goroutines.Go(func() { m.finishDial(target, m.dialValidator(target, address)) })
		}
	}
	return next
}

// countObserverDials returns how many more validators an observer should dial.
// One that stays in the urgent state drops its oldest connection now and then,
// since its few validators may all be hostile or cut off.
func (m *Mesh) countObserverDials(now time.Duration) int {
	var oldest *connection
	missingCount := observerConnectionCount
	for _, target := range m.peers {
		link := target.connection.Load()
		if link != nil || target.isDialing {
			missingCount--
		}
		if link != nil && (oldest == nil || link.installed < oldest.installed) {
			oldest = link
		}
	}
	if !m.isUrgent.Load() || missingCount > 0 || len(m.peers) <= observerConnectionCount {
		m.nextRotation = now + m.timing.rotationInterval
	} else if now >= m.nextRotation && oldest != nil {
		m.nextRotation = now + m.timing.rotationInterval
		oldest.peer.refusedUntil = m.nextRotation
		oldest.cancel(errRotated)
	}
	return missingCount
}

func (m *Mesh) getDialTime(target *peer) time.Duration {
	var delay time.Duration
	if target.failureCount > 0 {
		limit := m.timing.maxBackoff
		if m.isUrgent.Load() {
			limit = m.timing.maxUrgentBackoff
		}
		delay = min(m.timing.minBackoff<<min(target.failureCount-1, 16), limit)
		delay -= time.Duration(target.jitter * float64(delay/4))
	}
	if !target.isLocalArbiter && !m.isObserver() {
		delay += m.timing.secondDialerDelay
	}
	return max(target.backoffStart+delay, target.penalizedUntil, target.refusedUntil)
}

// probeConnection returns the time at which link needs attention again.
func (m *Mesh) probeConnection(link *connection, now time.Duration, wasSuspended bool) time.Duration {
	lastReceived := time.Duration(link.lastReceived.Load())
	if link.isPaused.Load() {
		lastReceived = now
	}
	if lastReceived >= link.probeSent || wasSuspended {
		link.probeSent = 0
	}
	if link.probeSent == 0 {
		interval := m.timing.probeInterval
		if m.isUrgent.Load() {
			interval = m.timing.urgentProbeInterval
		}
		if due := lastReceived + interval + time.Duration(link.peer.jitter*float64(interval/2)); due > now {
			return due
		}
		link.probeSent = now
		m.counters.probeCount.Add(1)
		m.outbox.enqueueControl(link, framePing)
	}
	if now >= link.probeSent+m.timing.probeTimeout {
		link.cancel(errProbeTimeout)
	}
	return link.probeSent + m.timing.probeTimeout
}

func (m *Mesh) finishDial(target *peer, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	target.isDialing = false
	if err == nil && target.connection.Load() != nil {
		return
	}
	if err != nil && !errors.Is(err, errRedundant) {
		target.dialError = err
		m.counters.failedDialCount.Add(1)
	}
	if errors.Is(err, refusalBlocked) {
		target.refusedUntil = m.getTime() + m.timing.blockedBackoff
	}
	sendSignal(m.maintenanceSignal)
}

func (m *Mesh) dialValidator(target *peer, address string) error {
	ctx, cancel := context.WithTimeout(m.ctx, m.timing.dialTimeout)
	conn, err := m.config.Dial(ctx, target.id, address)
	cancel()
	if err != nil {
		return err
	}
	link := m.newConnection(conn, true)
	if err := m.handleOutbound(link, target); err != nil {
		return link.closeWithError(err)
	}
	return nil
}

func (m *Mesh) handleOutbound(link *connection, target *peer) error {
	select {
	case m.handshakeSlots <- struct{}{}:
	case <-link.ctx.Done():
		return errShutdown
	}
	releaseSlot := sync.OnceFunc(func() { <-m.handshakeSlots })
	defer releaseSlot()
	defer time.AfterFunc(m.timing.handshakeSlotTime, releaseSlot).Stop()

	m.mutex.Lock()
	isRedundant := target.connection.Load() != nil || target.inboundHandshake != nil
	m.mutex.Unlock()
	if isRedundant {
		return errRedundant
	}
	sent := preamble{chainID: m.config.Network.ChainID, dialer: m.selfIndex, target: uint16(target.id), session: m.session}
	if !m.isObserver() {
		key, err := target.getPreambleKey()
		if err != nil {
			return err
		}
		sent.tag = sent.computeTag(key)
	}
	link.socket.expectsRefusal = true
	_, err := link.socket.Write(sent.encodePreamble())
	if err = errors.Join(err, link.socket.SetDeadline(time.Now().Add(m.timing.handshakeTimeout))); err != nil {
		return fmt.Errorf("send preamble: %w", err)
	}
	return m.authenticateValidator(link, target)
}

// detectDuplicateKey dials the node's own address once. If another process
// answers there with the same key, the handshake reports it at both ends.
func (m *Mesh) detectDuplicateKey() {
	err := m.dialValidator(m.peers[m.selfIndex], m.config.Addresses[m.selfIndex].HostPort)
	if !errors.Is(err, refusalSelf) {
		m.config.Logger.Debug("the node's own address did not lead to this process", "error", err)
	}
}
