package mesh

import (
	"errors"
	"fmt"
	"time"
)

// observerConnectionCount is the number of validators that an observer connects to.
const observerConnectionCount = 4

// Of registeredDialPeriod failing dials of a validator, the last goes to its registered address.
const registeredDialPeriod = 4

var errRotated = errors.New("observer is trying another validator")

// timing holds the durations of connection management. Tests shorten them.
type timing struct {
	// dialTimeout is short, so that a new attempt replaces the kernel's SYN backoff. It grows with the network delay.
	dialTimeout time.Duration
	// pendingTimeout applies to an inbound connection without a validator's preamble tag.
	// handshakeTimeout is longer, since giving up on a slow validator only repeats the work.
	pendingTimeout, handshakeTimeout time.Duration
	// handshakeSlotTime is how long a slow peer counts toward maxOutboundHandshakes. It grows with the network delay.
	handshakeSlotTime time.Duration
	// handshakeRate or urgentHandshakeRate limits the sum of dials and validators' inbound handshakes.
	handshakeRate, urgentHandshakeRate eventRate
	// retryRate limits the repeated dials of all peers together.
	retryRate eventRate
	// retryCreditTime is how long retries may exceed retryRate after an unreachable peer has connected.
	retryCreditTime time.Duration
	// The delay between dials of one peer doubles from minBackoff to maxBackoff or maxUrgentBackoff.
	minBackoff, maxBackoff, maxUrgentBackoff time.Duration
	// secondDialerDelay is added at the end of the pair that is not the arbiter.
	secondDialerDelay time.Duration
	// blockedBackoff applies after a peer has said that it blocks this node.
	blockedBackoff time.Duration
	// stableDuration is how long a connection must last to reset the backoff.
	stableDuration time.Duration
	// Connections with unacknowledged data are checked every pathCheckInterval. A path that retransmits without
	// progress is stalled after stallTimeout and dead after pathTimeout. Both grow with the network delay.
	pathCheckInterval, stallTimeout, pathTimeout time.Duration
	// recoveryTime is how long a dead path gets to recover once a new connection has shown that the host is reachable.
	recoveryTime time.Duration
	// urgencyExtension is how long urgentHandshakeRate outlasts the urgent state, which ends with a mere quorum.
	urgencyExtension time.Duration
	// A connection may be probed after probeInterval or urgentProbeInterval of silence.
	probeInterval, urgentProbeInterval time.Duration
	// probeRate limits the probes of all connections together.
	probeRate eventRate
	// Without a response, a connection is reported after unresponsiveAfter and closed after probeTimeout.
	unresponsiveAfter, probeTimeout time.Duration
	// An observer replaces one validator after each rotationInterval in the urgent state, or else slowRotationInterval.
	rotationInterval, slowRotationInterval time.Duration
	// A host that has waited for an observer slot holds it for at least leaseDuration. It must dial again
	// within waiterTimeout, which covers maxBackoff and a dial of each validator at retryRate.
	leaseDuration, waiterTimeout time.Duration
	// addressInterval is the time between two requests for address records.
	addressInterval time.Duration
	// The maintenance goroutine sleeps at least minSleep and at most maxSleep.
	minSleep, maxSleep time.Duration
	// maxDatagramSilence is the time without any datagram after which each path needs a new probe.
	maxDatagramSilence time.Duration
}

func getDefaultTiming(validatorCount int) timing {
	count := time.Duration(validatorCount)
	return timing{
		dialTimeout: 2 * time.Second, pendingTimeout: 8 * time.Second, handshakeTimeout: 20 * time.Second, handshakeSlotTime: 500 * time.Millisecond,
		handshakeRate: eventRate{time.Second / 10, 500 * time.Millisecond}, urgentHandshakeRate: eventRate{time.Second / 250, 200 * time.Millisecond},
		retryRate: eventRate{time.Second / 5, time.Second}, retryCreditTime: 2 * time.Second,
		minBackoff: 500 * time.Millisecond, maxBackoff: 10 * time.Second, maxUrgentBackoff: time.Second,
		secondDialerDelay: 500 * time.Millisecond, blockedBackoff: time.Minute, stableDuration: 3 * time.Second,
		pathCheckInterval: 250 * time.Millisecond, stallTimeout: 500 * time.Millisecond, pathTimeout: 3 * time.Second,
		recoveryTime: 1500 * time.Millisecond, urgencyExtension: 3 * time.Second,
		probeInterval: max(count*300*time.Millisecond, 2*time.Second), urgentProbeInterval: max(count*10*time.Millisecond, 500*time.Millisecond),
		probeRate: eventRate{time.Second / 2, 4 * time.Second}, unresponsiveAfter: 2 * time.Second, probeTimeout: 30 * time.Second,
		rotationInterval: 10 * time.Second, slowRotationInterval: time.Minute, minSleep: 20 * time.Millisecond, maxSleep: time.Second,
		maxDatagramSilence: 3 * time.Second,
		addressInterval:    max(count*20*time.Millisecond, 2*time.Second), leaseDuration: 30 * time.Second, waiterTimeout: 20*time.Second + count*250*time.Millisecond,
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
		// If this process was suspended, the responses to its probes are still unread.
		wasSuspended := now-lastRun > 2*m.timing.maxSleep
		lastRun = now
		timer.Reset(max(m.maintainPeers(now, wasSuspended)-now, m.timing.minSleep))
	}
}

// maintainPeers starts the checks, probes and handshakes that are due, and returns the time of the next one.
func (m *Mesh) maintainPeers(now time.Duration, wasSuspended bool) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	checkTime := min(m.checkPaths(now), m.probeConnections(now, wasSuspended))
	m.maintainStandbys()
	m.requestAddresses(now)
	dials, handshakeTime := m.scheduleHandshakes(now)
	for _, target := range dials {
		address, timeout := target.selectDialAddress(), m.timing.dialTimeout+2*m.networkDelay
		m.goroutines.Go(func() { m.finishDial(target, m.dialValidator(target, address, timeout)) })
	}
	return min(checkTime, handshakeTime)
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
	return max(target.backoffStart+delay, target.penalizedUntil, target.refusedUntil, target.rotatedUntil)
}

func (m *Mesh) finishDial(target *peer, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if target.isDialing = false; err == nil {
		m.refundPromptDial(target, m.getTime())
	}
	if errors.Is(err, refusalVersion) && !errors.Is(target.dialError, refusalVersion) {
		m.config.Logger.Warn("cannot connect to a validator", "peer", target.id, "error", err)
	}
	if err != nil && !errors.Is(err, errRedundant) {
		target.dialError, target.isUnreachable = err, target.connection.Load() == nil || target.reachesOnlyStandby()
		target.dialFailedAt = time.Now()
		m.counters.failedDialCount.Add(1)
	}
	if err == nil || errors.Is(err, refusalRate) || errors.Is(err, refusalObserverLimit) {
		target.dialFailedAt = time.Time{}
	}
	if errors.Is(err, refusalBlocked) {
		target.refusedUntil = m.getTime() + m.timing.blockedBackoff
	}
	sendSignal(m.maintenanceSignal)
}

func (m *Mesh) dialValidator(target *peer, address string, timeout time.Duration) error {
	connected := m.connectAddress(target.id, address, timeout)
	if connected.err != nil {
		return connected.err
	}
	target.connectSample.Store(&roundTripSample{connected.start, connected.end})
	link := m.newConnection(connected.conn, true)
	m.closeDeadConnection(target)
	if err := m.handleOutbound(link, target); err != nil {
		if !errors.Is(err, errRedundant) {
			m.recordFailedHandshake(target, connected.address)
		}
		return link.closeWithError(err)
	}
	return nil
}

func (m *Mesh) handleOutbound(link *connection, target *peer) error {
	m.mutex.Lock()
	m.renewHandshakeSlot(target, m.getTime())
	link.isHolderSearch = target.reachesOnlyStandby()
	isRedundant := (target.connection.Load() != nil && !link.isHolderSearch) || target.inboundHandshake != nil
	m.mutex.Unlock()
	if isRedundant {
		link.abortConnection(errRedundant)
		return errRedundant
	}
	sent := preamble{
		versions: m.versions, chainID: m.config.Network.ChainID, dialer: m.selfIndex, target: uint16(target.id), session: m.session,
		epoch: m.getNetwork().Epoch,
	}
	if m.hasUpstreams() {
		sent.target = observerIndex
	}
	key, err := target.getPreambleKey()
	if err != nil {
		return err
	}
	sent.tag = sent.computeTag(key)
	link.socket.expectsRefusal = true
	_, err = link.socket.Write(sent.encodePreamble())
	if err = errors.Join(err, link.socket.SetDeadline(time.Now().Add(m.timing.handshakeTimeout))); err != nil {
		return fmt.Errorf("send preamble: %w", err)
	}
	err = m.authenticateValidator(link, target)
	if offer, found := errors.AsType[epochOffer](err); found {
		return errors.Join(err, m.receiveEpochs(link, target, offer))
	}
	if errors.Is(err, refusalVersion) {
		return fmt.Errorf("%w, and this node speaks %s", err, m.versions)
	}
	return err
}
