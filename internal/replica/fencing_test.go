package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// reconnectOldPeer returns a registered validator to which validator 1, of an earlier release, has just connected.
func reconnectOldPeer(t *testing.T) startupFixture {
	f := newStartupFixture(t, true).restartWithRegistration(1)
	if f.deliverRegistration(f.ownStart.id, 2); !f.hasSigned {
		t.Fatal("the validator has not signed")
	}
	f.HandleConnected(f.now, 1)
	return f
}

func newRegisteredFixture(t *testing.T) startupFixture {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.deliverRegistration(f.ownStart.id, 1, 2, 3)
	return f
}

// deliverProbeResponse delivers the responses of peers to a probe of requestedAt.
func (f startupFixture) deliverProbeResponse(requestedAt time.Duration, registered startID, peers ...transport.PeerID) {
	for _, peer := range peers {
		encoded := registered.appendEncoding(startID{token: uint64(requestedAt)}.appendEncoding([]byte{kindRegistrationResponse}))
		testutil.RequireNoError(f.t, f.HandleMessage(f.now, peer, encoded))
		f.advanceTime(time.Millisecond)
	}
}

func (f startupFixture) deliverConfirmation(peers ...transport.PeerID) {
	f.deliverProbeResponse(f.now, f.ownStart.id, peers...)
}

func (f startupFixture) requireFence(peer transport.PeerID, expected bool, situation string) {
	f.t.Helper()
	if isFenced := f.isFenced(peer, wire.KindUnits); isFenced != expected {
		f.t.Fatalf("%s: isFenced is %t for validator %d, expected %t", situation, isFenced, peer, expected)
	}
}

// Validators 1 and 2 run an earlier release, and form a quorum with validator 0.
func reconnectOldQuorum(t *testing.T) startupFixture {
	f := newStartupFixture(t, true).restartWithRegistration(2)
	f.advanceTime(time.Minute)
	f.HandleConnected(f.now, 1)
	return f
}

func TestUnitsAreDelayedForPeersThatCannotConfirmAStart(t *testing.T) {
	f := reconnectOldQuorum(t)
	f.advanceTime(missingConfirmationTimeout - 1)
	f.requireFence(1, true, "before the timeout")
	f.advanceTime(minConfirmationInterval)
	f.requireFence(1, false, "after the timeout")
}

func TestKnownIssueSupersededProcessSendsUnitsToAnOldQuorum(t *testing.T) {
	f := reconnectOldQuorum(t)
	f.advanceTime(2 * missingConfirmationTimeout)
	testutil.ExpectFailure(t, "a process that may be superseded sends units while peers of an earlier release have a third of the weight", func() error {
		if !f.isFenced(1, wire.KindUnits) {
			return errors.New("validator 1 gets units although no peer has confirmed the start since the stall")
		}
		return nil
	})
}

// Validators 2 and 3, which could report a later start, are silent.
func TestSupersededProcessSendsNoUnitsToAnOldPeer(t *testing.T) {
	f := reconnectOldPeer(t)
	f.advanceTime(2 * missingConfirmationTimeout)
	f.requireFence(1, true, "without a confirmation")
}

func TestReconnectedOldPeerGetsUnitsAfterAConfirmation(t *testing.T) {
	f := reconnectOldPeer(t)
	f.deliverConfirmation(2)
	f.requireFence(1, false, "after the confirmation of validator 2")
}

// A copy can take over in less time than the original needs to detect a stall.
func TestNewConnectionNeedsAConfirmationWithoutAStall(t *testing.T) {
	f := newRegisteredFixture(t)
	f.deliverConfirmation(1, 2, 3)
	// The validator's own units count as arrivals too.
	f.counters.UnitsAccepted++
	if f.HandleConnected(f.now, 2); f.isDAGStalled() {
		t.Fatal("isDAGStalled is true, expected false")
	}
	f.advanceTime(time.Millisecond)
	f.requireFence(2, true, "after a new connection")
	f.deliverRegistration(f.ownStart.id, 2)
	f.requireFence(2, false, "after the peer's confirmation")
}

// Validator 3 has no link to the copy, so it has not registered the later start.
func TestSupersededProcessSendsNoUnitsToAnUninformedPeer(t *testing.T) {
	f := newRegisteredFixture(t)
	f.HandleConnected(f.now, 3)
	f.deliverRegistration(f.ownStart.id, 3)
	f.requireFence(3, true, "while the others are silent")
	f.deliverProbeResponse(f.now, startID{count: f.ownStart.id.count + 1}, 1)
	f.requireFence(3, true, "after validator 1 has reported a later start")
}

// A copy has registered at validators 1 and 2. Validator 1 is silent, 2 is hostile, and 3 has no link to the copy.
func TestKnownIssueHostileValidatorConfirmsASupersededProcess(t *testing.T) {
	f := newRegisteredFixture(t)
	f.HandleConnected(f.now, 3)
	f.deliverConfirmation(3)
	f.requireFence(3, true, "after the confirmation of validator 3")
	f.deliverConfirmation(2)
	testutil.ExpectFailure(t, "a third of the weight may share only hostile validators with the quorum that registered a later start", func() error {
		if !f.isFenced(3, wire.KindUnits) {
			return errors.New("validator 3 gets units after a false confirmation of validator 2")
		}
		return nil
	})
}

func TestPausedProcessQueuesUnitsUntilAThirdConfirmsItsStart(t *testing.T) {
	f := newRegisteredFixture(t)
	pausedAt, sent := f.now, f.config.Transport.(*testHost).sent
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	f.advanceTime(minPauseDuration)
	f.sendEncoded(3, []byte{wire.KindShard})
	f.deliverProbeResponse(pausedAt, f.ownStart.id, 1, 2, 3)
	f.requireFence(3, true, "after responses from before the pause")
	if f.deliverConfirmation(3); sent[wire.KindShard] != nil {
		t.Fatal("the queued shard was sent after one confirmation")
	}
	if f.deliverConfirmation(2); sent[wire.KindShard] == nil {
		t.Error("the queued shard was not sent after two confirmations")
	}
}

func TestPausedProcessHasNoSignerUntilAThirdConfirmsItsStart(t *testing.T) {
	f := newRegisteredFixture(t)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	f.advanceTime(minPauseDuration)
	f.deliverConfirmation(3)
	for range 2 * missingConfirmationTimeout / pauseCheckInterval {
		f.advanceTime(pauseCheckInterval)
	}
	if f.getSigner() != nil || f.isConfirmationAwaited() {
		t.Fatalf("the signer is %v and isConfirmationAwaited is %t after the timeout, expected nil and false", f.getSigner(), f.isConfirmationAwaited())
	}
	if f.deliverConfirmation(2); f.getSigner() == nil {
		t.Error("the signer is nil after two confirmations")
	}
}

func TestEveryPauseInWhichACopyCanTakeOverIsDetected(t *testing.T) {
	f := newRegisteredFixture(t)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	for range 8 {
		f.advanceTime(minTakeoverDuration)
		f.requireFence(3, true, "after a pause")
		f.deliverConfirmation(1, 2)
		f.requireFence(3, false, "after the confirmations of a pause")
	}
}

// disconnectedHost has no connections.
type disconnectedHost struct{ transport.Transport }

func (disconnectedHost) IsConnected(transport.PeerID) bool { return false }

func TestMovedHomeWaitsForASilentPeerAsLongAsAPause(t *testing.T) {
	// In the second case, validator 3 has responded through a relay.
	for _, responders := range [][]transport.PeerID{{1, 2}, {1, 2, 3}} {
		f := newRegisteredFixture(t)
		testutil.RequireNoError(t, f.Close())
		config := newStartupFixture(t, false).config
		config.FS, config.Transport = f.config.FS.(*memfs.FS).CopyFiles(), disconnectedHost{config.Transport}
		f = startupFixture{openReplica(t, config), t}
		f.deliverResponses(nil, responders...)
		f.advanceTime(minTakeoverDuration - 1)
		f.requireState(awaitingRemainingPeers, 0)
		f.advanceTime(1)
		f.requireState(startupComplete, 0)
	}
}

// Without a worker, one Advance logs a unit and sends it.
func TestPauseDuringASyncFencesAllPeers(t *testing.T) {
	f := newRegisteredFixture(t)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now + minPauseDuration }, f.now
	f.syncLog()
	f.requireFence(3, true, "after the sync")
}

func TestReconnectingPeerDoesNotProlongTheFenceOfAnother(t *testing.T) {
	f := newRegisteredFixture(t)
	f.HandleConnected(f.now, 3)
	f.deliverConfirmation(3)
	f.HandleConnected(f.now, 1)
	f.deliverConfirmation(2)
	f.requireFence(3, false, "after the confirmations of validators 2 and 3")
}

// A second home has registered a later start at validator 3 only.
func TestPeerWithALaterStartGetsUnitsOnceAQuorumConfirms(t *testing.T) {
	f := newRegisteredFixture(t)
	f.deliverConfirmation(1, 2)
	f.HandleConnected(f.now, 3)
	f.deliverProbeResponse(f.now, startID{era: 9}, 3)
	f.deliverConfirmation(1)
	f.requireFence(3, true, "after one confirmation")
	f.deliverConfirmation(2)
	f.requireFence(3, false, "after the confirmations of a quorum")
}
