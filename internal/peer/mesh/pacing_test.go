package mesh

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const pacedValidatorCount = 300

// pacedMesh is a Mesh that is never started, and whose handshakes are scheduled in virtual time.
type pacedMesh struct {
	*Mesh
	now time.Duration
}

func newPacedMesh(t *testing.T, isUrgent bool) *pacedMesh {
	config := newUnboundFixture(t, pacedValidatorCount).buildConfig(0)
	config.MaxObservers = 0
	mesh, err := New(config)
	testutil.RequireNoError(t, err)
	mesh.SetUrgent(isUrgent)
	paced := &pacedMesh{Mesh: mesh, now: time.Second}
	paced.setSeed(0)
	return paced
}

// setSeed makes the order and the times of the dials reproducible.
func (m *pacedMesh) setSeed(seed uint64) {
	m.pacingState = newPacingState(seed)
	for _, target := range m.getPeers() {
		target.jitter = m.dialRandom.Float64()
	}
}

func (m *pacedMesh) connectPeer(target *peer) *connection {
	link := &connection{socket: &socket{}, peer: target, cancel: func(error) {}}
	link.lastReceived.Store(int64(m.now))
	target.connection.Store(link)
	m.recordConnection(target, m.now)
	return link
}

// runDials ends each dial at once, with the result of isReachable, and returns the number of dials.
func (m *pacedMesh) runDials(duration time.Duration, isReachable func(*peer) bool) (dialCount int) {
	for end := m.now + duration; m.now < end; m.now += m.timing.minSleep {
		dials, _ := m.scheduleHandshakes(m.now)
		dialCount += len(dials)
		for _, target := range dials {
			if target.isDialing = false; isReachable(target) {
				m.connectPeer(target)
			} else {
				target.isUnreachable = true
			}
		}
	}
	return dialCount
}

func (m *pacedMesh) countConnections() (count int) {
	for _, target := range m.getPeers() {
		if target.connection.Load() != nil {
			count++
		}
	}
	return count
}

func (m *pacedMesh) queueInbound(target *peer) {
	target.inboundHandshake = &connection{grantSignal: make(chan struct{}), admitted: m.now}
}

func getEventLimit(limit eventRate, duration time.Duration) int {
	return int((duration+limit.burstTime)/limit.interval) + 1
}

func reachAll(*peer) bool  { return true }
func reachNone(*peer) bool { return false }

// The fan-out starts at the first retry of a reachable peer, which a random order can delay for seconds.
func TestRetriesHaveOneRateForAllPeersAndFanOutAfterAHeal(t *testing.T) {
	t.Parallel()
	for seed, isUrgent := range []bool{false, true, false, true} {
		mesh := newPacedMesh(t, isUrgent)
		mesh.setSeed(uint64(seed))
		mesh.runDials(time.Minute, reachNone)
		if count, limit := mesh.runDials(time.Minute, reachNone), getEventLimit(mesh.timing.retryRate, time.Minute); count > limit || count < limit/2 {
			t.Errorf("urgent %t: %d retries in a minute, expected about %d", isUrgent, count, limit)
		}
		mesh.SetUrgent(true)
		mesh.runDials(4*time.Second, func(target *peer) bool { return target.id%4 != 0 })
		if count, expected := mesh.countConnections(), pacedValidatorCount*3/4; count != expected {
			t.Errorf("urgent %t: %d connections 4 s after the heal, expected %d", isUrgent, count, expected)
		}
	}
}

func TestOneRecoveryAllowsFewRetries(t *testing.T) {
	t.Parallel()
	mesh := newPacedMesh(t, true)
	mesh.runDials(time.Minute, reachNone)
	mesh.connectPeer(mesh.getPeers()[1])
	if count, limit := mesh.runDials(5*time.Second, reachNone), getEventLimit(mesh.timing.retryRate, 5*time.Second)+retriesPerRecovery; count > limit {
		t.Errorf("%d retries, expected at most %d", count, limit)
	}
}

func TestInboundHandshakesArePacedInOrderAndDoNotStarveDials(t *testing.T) {
	t.Parallel()
	const inboundCount = 100
	mesh := newPacedMesh(t, false)
	for _, target := range mesh.getPeers()[1 : 1+inboundCount] {
		mesh.queueInbound(target)
		mesh.now++
	}
	dialCount, grantedCount := mesh.runDials(2*time.Second, reachAll), 0
	for index, target := range mesh.getPeers()[1 : 1+inboundCount] {
		if target.inboundHandshake.grantSignal == nil {
			if grantedCount++; grantedCount != index+1 {
				t.Fatalf("handshake %d started before an older one", index)
			}
		}
	}
	if limit := getEventLimit(mesh.timing.handshakeRate, 2*time.Second); dialCount+grantedCount > limit || dialCount < limit/5 || grantedCount < limit/2 {
		t.Errorf("%d dials and %d inbound handshakes, expected shares of a total of %d", dialCount, grantedCount, limit)
	}
}

func TestPendingDialsAreBoundedButSlowPeersDoNotHoldTheirSlots(t *testing.T) {
	t.Parallel()
	mesh := newPacedMesh(t, true)
	countDials := func(duration time.Duration) (count int) {
		for end := mesh.now + duration; mesh.now < end; mesh.now += mesh.timing.minSleep {
			dials, _ := mesh.scheduleHandshakes(mesh.now)
			count += len(dials)
		}
		return count
	}
	for range 2 {
		if count := countDials(mesh.timing.handshakeSlotTime); count != maxOutboundHandshakes {
			t.Errorf("%d dials in one slot time, expected %d", count, maxOutboundHandshakes)
		}
	}
}

func TestOnlyADelayOfMostPeersSlowsHandshakes(t *testing.T) {
	t.Parallel()
	for slowCount, expectedDelay := range map[int]time.Duration{pacedValidatorCount / 2: time.Millisecond, pacedValidatorCount: 3 * time.Second} {
		mesh := newPacedMesh(t, true)
		for index, target := range mesh.getPeers() {
			if target.recordRoundTrip(mesh.now-time.Millisecond, mesh.now); index < slowCount {
				target.recordRoundTrip(mesh.now-3*time.Second, mesh.now)
			}
		}
		mesh.checkPaths(mesh.now)
		count := mesh.runDials(2*time.Second, reachAll)
		if mesh.networkDelay != expectedDelay || (count < 50) != (expectedDelay > congestionDelay) {
			t.Errorf("%d slow peers: delay is %s with %d dials, expected %s", slowCount, mesh.networkDelay, count, expectedDelay)
		}
		if delay := mesh.computeNetworkDelay(mesh.now + delaySampleLifetime); delay != 0 {
			t.Errorf("expired samples give a delay of %s", delay)
		}
	}
}

func TestProbesHaveOneRateAndReachEveryPeer(t *testing.T) {
	t.Parallel()
	const duration = 4*time.Minute + 15*time.Second
	for _, isUrgent := range []bool{false, true} {
		mesh := newPacedMesh(t, isUrgent)
		for _, target := range mesh.getPeers()[1:pacedValidatorCount] {
			mesh.connectPeer(target)
		}
		probed := map[*peer]bool{}
		for end := mesh.now + duration; mesh.now < end; {
			mesh.now = max(mesh.probeConnections(mesh.now, false), mesh.now+mesh.timing.minSleep)
			for _, target := range mesh.getPeers()[1:pacedValidatorCount] {
				if link := target.connection.Load(); link.probeSent != 0 {
					probed[target] = true
					link.lastReceived.Store(int64(mesh.now))
				}
			}
		}
		if count, limit := int(mesh.GetStats().ProbeCount), getEventLimit(mesh.timing.probeRate, duration); count > limit || len(probed) != pacedValidatorCount-1 {
			t.Errorf("urgent %t: %d probes reached %d peers, expected at most %d to reach all", isUrgent, count, len(probed), limit)
		}
	}
}

func TestStallStartsWithRetransmissionAndEndsWithProgress(t *testing.T) {
	t.Parallel()
	var state livenessState
	for index, step := range []struct {
		status             pathStatus
		expectedStallStart time.Duration
	}{
		{pathStatus{acknowledgedBytes: 1}, 0},
		{pathStatus{acknowledgedBytes: 1}, 0},
		{pathStatus{acknowledgedBytes: 1, isRetransmitting: true}, 3},
		{pathStatus{acknowledgedBytes: 1, isRetransmitting: true}, 3},
		{pathStatus{acknowledgedBytes: 2, isRetransmitting: true}, 5},
		{pathStatus{acknowledgedBytes: 3, isDrained: true}, 0},
	} {
		if state.recordPathStatus(time.Duration(index+1), step.status); state.stallStart != step.expectedStallStart {
			t.Errorf("step %d: stallStart is %d, expected %d", index, state.stallStart, step.expectedStallStart)
		}
	}
}

func TestFanOutPrefersThePeersThatThisNodeArbitrates(t *testing.T) {
	t.Parallel()
	mesh := newPacedMesh(t, true)
	mesh.runDials(time.Minute, reachNone)
	mesh.connectPeer(mesh.getPeers()[1])
	otherCount := 0
	// The rate allows fewer dials in this time than the node's own half has peers.
	const duration = 340 * time.Millisecond
	dialCount := mesh.runDials(duration, func(target *peer) bool {
		if !target.isLocalArbiter {
			otherCount++
		}
		return true
	})
	if limit := getEventLimit(mesh.timing.retryRate, duration); otherCount > limit || dialCount < 100 {
		t.Errorf("%d of %d dials went to the other half, expected at most the %d of retryRate", otherCount, dialCount, limit)
	}
}

// An honest dialer times out after handshakeTimeout and dials again, so it must not have to wait for every hostile one.
func TestRepeatedInboundHandshakesDoNotStarveAnotherPeer(t *testing.T) {
	t.Parallel()
	mesh := newPacedMesh(t, false)
	mesh.networkDelay = maxNetworkDelay
	hostilePeers, honestPeer := mesh.getPeers()[1:100], mesh.getPeers()[100]
	for _, target := range mesh.getPeers()[1:pacedValidatorCount] {
		mesh.connectPeer(target)
	}
	start := mesh.now + time.Minute
	for ; mesh.now < start+5*time.Minute; mesh.now += mesh.timing.minSleep {
		for _, target := range hostilePeers {
			if link := target.inboundHandshake; link == nil || link.grantSignal == nil {
				mesh.queueInbound(target)
			}
		}
		if link := honestPeer.inboundHandshake; mesh.now >= start && (link == nil || mesh.now-link.admitted >= mesh.timing.handshakeTimeout) {
			mesh.queueInbound(honestPeer)
		}
		mesh.scheduleHandshakes(mesh.now)
		if link := honestPeer.inboundHandshake; link != nil && link.grantSignal == nil {
			break
		}
	}
	if wait := mesh.now - start; wait > time.Second {
		t.Errorf("the handshake waited for %s, expected at most 1s", wait)
	}
}

func TestRepeatedFirstDialsDoNotStarveARetry(t *testing.T) {
	t.Parallel()
	mesh := newPacedMesh(t, false)
	hostilePeers, honestPeer := mesh.getPeers()[1:100], mesh.getPeers()[100]
	mesh.runDials(time.Minute, func(target *peer) bool { return target != honestPeer })
	start := mesh.now + 10*time.Second
	for honestPeer.connection.Load() == nil && mesh.now < start+5*time.Minute {
		// Each hostile peer closes its connection as soon as that resets its backoff.
		for _, target := range hostilePeers {
			if link := target.connection.Load(); link != nil && mesh.now-time.Duration(link.lastReceived.Load()) >= mesh.timing.stableDuration {
				target.connection.Store(nil)
				target.failureCount, target.backoffStart = 0, mesh.now
			}
		}
		mesh.runDials(mesh.timing.minSleep, func(target *peer) bool { return target != honestPeer || mesh.now >= start })
	}
	if wait := mesh.now - start; wait > 2*mesh.timing.maxBackoff {
		t.Errorf("the retry waited for %s, expected at most %s", wait, 2*mesh.timing.maxBackoff)
	}
}

func TestSilentValidatorsWithSlowProbesDoNotSetTheNetworkDelay(t *testing.T) {
	t.Parallel()
	const hostileCount, step = 40, 100 * time.Millisecond
	mesh := newPacedMesh(t, false)
	for _, target := range mesh.getPeers()[1:pacedValidatorCount] {
		mesh.connectPeer(target)
	}
	var congestedTime time.Duration
	for ; mesh.now < 10*time.Minute; mesh.now += step {
		mesh.probeConnections(mesh.now, false)
		for index, target := range mesh.getPeers()[1:pacedValidatorCount] {
			link, roundTrip := target.connection.Load(), time.Millisecond
			if index < hostileCount {
				roundTrip = maxNetworkDelay
			}
			if link.probeSent != 0 {
				target.recordRoundTrip(mesh.now-roundTrip, mesh.now)
			}
			if link.probeSent != 0 || index >= hostileCount {
				link.lastReceived.Store(int64(mesh.now))
			}
		}
		if mesh.computeNetworkDelay(mesh.now) > congestionDelay {
			congestedTime += step
		}
	}
	if mesh.GetStats().ProbeCount < 300 || congestedTime > 30*time.Second {
		t.Errorf("%d probes left the delay high for %s of 10 min, expected at most 30 s", mesh.GetStats().ProbeCount, congestedTime)
	}
}

func TestUrgentHandshakeRateOutlastsTheQuorum(t *testing.T) {
	t.Parallel()
	mesh := newPacedMesh(t, true)
	mesh.runDials(2*time.Second, reachAll)
	mesh.SetUrgent(false)
	mesh.runDials(time.Second, reachAll)
	if count := mesh.countConnections(); count != pacedValidatorCount-1 {
		t.Errorf("%d connections after 3 s, expected %d", count, pacedValidatorCount-1)
	}
}

func TestOnlyPromptFirstDialsExceedTheUrgentRate(t *testing.T) {
	t.Parallel()
	countDials := func(mesh *pacedMesh, dialTime time.Duration) int {
		return mesh.runDials(500*time.Millisecond, func(target *peer) bool {
			mesh.refundPromptDial(target, mesh.now+dialTime)
			return true
		})
	}
	slow, prompt := newPacedMesh(t, true), newPacedMesh(t, true)
	limit := getEventLimit(slow.timing.urgentHandshakeRate, 500*time.Millisecond)
	if slowCount, promptCount := countDials(slow, 2*promptDialTime), countDials(prompt, 0); slowCount > limit || promptCount != pacedValidatorCount-1 {
		t.Fatalf("%d slow and %d prompt dials, expected at most %d and all %d", slowCount, promptCount, limit, pacedValidatorCount-1)
	}
	for _, target := range prompt.getPeers() {
		target.connection.Store(nil)
		target.failureCount = 0
	}
	if count := countDials(prompt, 0); count == 0 || count > limit {
		t.Errorf("%d second dials, expected 1 to %d", count, limit)
	}
}
