package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestProbeResponseWithAFutureTimeConfirmsNoLaterPause(t *testing.T) {
	f := newRegisteredFixture(t)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	f.deliverProbeResponse(f.now+time.Hour, f.ownStart.id, 1, 2, 3)
	f.advanceTime(minPauseDuration)
	f.requireFence(3, true, "after a pause")
}

func TestUnitsQueuedBeforeATakeoverAreNotSentAfterIt(t *testing.T) {
	f := newRegisteredFixture(t)
	f.fenceAllPeers(f.now)
	if f.sendEncoded(3, []byte{wire.KindShard}); len(f.fences[3].queuedMessages) != 1 {
		t.Fatal("the shard was not queued")
	}
	f.isSuperseded = true
	if f.endFence(3); f.config.Transport.(*testHost).sent[wire.KindShard] != nil {
		t.Error("the queued shard was sent although isSuperseded is true")
	}
}

// newFirstRoundFixture returns a validator that has just registered, so the timeout of its first round is still to come.
func newFirstRoundFixture(t *testing.T) startupFixture {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	for _, peer := range []chain.ValidatorIndex{1, 2, 3} {
		f.applyRegistrationResponse(peer, f.ownStart.id, f.ownStart.id, f.now)
	}
	f.advanceTime(0)
	return f
}

// countUnitsSignedIn advances the time by duration without a pause.
func (f startupFixture) countUnitsSignedIn(duration time.Duration) uint32 {
	initialCount := f.core.CountUnitsByCreator()[f.self]
	for range duration / pauseCheckInterval {
		f.advanceTime(pauseCheckInterval)
	}
	return f.core.CountUnitsByCreator()[f.self] - initialCount
}

func TestCoreSignsNoUnitAfterAnUnconfirmedPause(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		f := newFirstRoundFixture(t)
		if f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now; isPaused {
			f.advanceTime(minPauseDuration)
		}
		if count := f.countUnitsSignedIn(time.Minute); (count == 0) != isPaused {
			t.Errorf("isPaused is %t, but the core has signed %d units", isPaused, count)
		}
	}
}

// The connection to validator 1 is dead, and validator 2 has missed a takeover.
func TestOldPeerConnectionFromBeforeAPauseCountsOnlyAfterTheTimeout(t *testing.T) {
	f := reconnectOldPeer(t)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	f.advanceTime(minPauseDuration)
	if f.deliverConfirmation(2); f.getSigner() != nil {
		t.Fatal("the validator may sign before the transport can detect a dead connection")
	}
	f.requireFence(2, true, "before the timeout")
	if f.countUnitsSignedIn(missingConfirmationTimeout); f.getSigner() == nil {
		t.Error("the signer is nil although the connection has outlasted the timeout")
	}
}

// Validator 1 is old, validator 2 has missed a takeover, and validator 3 needs time to report it.
func TestConfirmationTimeoutBeginsAtTheEndOfAPartition(t *testing.T) {
	for _, isNewConnection := range []bool{false, true} {
		f := reconnectOldPeer(t)
		host := f.config.Transport
		f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
		f.config.Transport = unreachablePeerHost{host, 1}
		f.advanceTime(minPauseDuration)
		f.deliverConfirmation(2)
		f.countUnitsSignedIn(2 * missingConfirmationTimeout)
		if f.config.Transport = host; isNewConnection {
			f.HandleConnected(f.now, 1)
		}
		if f.countUnitsSignedIn(missingConfirmationTimeout - pauseCheckInterval); f.getSigner() != nil {
			t.Errorf("isNewConnection is %t: the validator may sign before the timeout", isNewConnection)
			continue
		}
		f.requireFence(1, true, "before the timeout")
		f.requireFence(2, true, "before the timeout")
		if f.advanceTime(pauseCheckInterval); f.getSigner() == nil {
			t.Errorf("isNewConnection is %t: the signer is nil after the timeout", isNewConnection)
		}
	}
}

// Validators 1 and 2 run an earlier release, and validator 3 is silent.
func TestKnownIssueConnectionResetsDelayAPausedValidator(t *testing.T) {
	f := reconnectOldQuorum(t)
	if f.getSigner() == nil {
		t.Fatal("the signer is nil before the pause")
	}
	host := f.config.Transport
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	if f.advanceTime(minPauseDuration); f.getSigner() != nil {
		t.Fatal("the pause has not suspended signing")
	}
	for range 20 {
		f.config.Transport = unreachablePeerHost{host, 1}
		f.advanceTime(time.Millisecond)
		f.config.Transport = host
		f.HandleConnected(f.now, 1)
		f.countUnitsSignedIn(missingConfirmationTimeout * 2 / 3)
	}
	canSignDuringResets := f.getSigner() != nil
	if f.countUnitsSignedIn(missingConfirmationTimeout); f.getSigner() == nil {
		t.Fatalf("the signer is nil over %s after the last reset", missingConfirmationTimeout)
	}
	testutil.ExpectFailure(t, "each reset restarts the timeout that replaces the confirmations of old peers", func() error {
		if !canSignDuringResets {
			return errors.New("the signer is nil until the resets end")
		}
		return nil
	})
}
