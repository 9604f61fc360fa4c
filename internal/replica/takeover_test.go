package replica

import (
	"bytes"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// deliverInventories delivers inventories of a stall, which have extraUnitCount own units beyond the DAG.
func (f startupFixture) deliverInventories(registered startID, extraUnitCount uint32, peers ...transport.PeerID) {
	stated := &inventory{
		nonce: f.nonce, era: f.era, hasSigningState: true, isStalled: true, registeredID: registered, unitCounts: f.core.CountUnitsByCreator(),
	}
	stated.unitCounts[f.self] += extraUnitCount
	for _, peer := range peers {
		testutil.RequireNoError(f.t, f.HandleMessage(f.now, peer, stated.encodeMessage()))
		f.advanceTime(0)
	}
}

// newTakeoverFixture returns a copy of a running validator's home, whose start a quorum without validator 3 has registered in a stall.
func newTakeoverFixture(t *testing.T) (f startupFixture, originalID startID) {
	f = newRegisteredFixture(t)
	originalID, f.config.FS = f.ownStart.id, f.config.FS.(*memfs.FS).CopyFiles()
	f = f.restartWithRegistration(0)
	for range 4 {
		f.advanceTime(noQuorumDelay)
	}
	if f.deliverInventories(originalID, 0, 1, 2, 3); f.registration == nil {
		t.Fatalf("the copy has not begun its registration: %s", f.reason)
	}
	f.deliverRegistration(f.ownStart.id, 1, 2)
	return f, originalID
}

// The original reconnects to validator 3 after that peer's inventory, and delivers its next unit.
func TestCopySignsOnlyAfterInventoriesThatFollowItsRegistration(t *testing.T) {
	f, originalID := newTakeoverFixture(t)
	requireNoSigner := func(situation string) {
		if f.getSigner() != nil {
			t.Fatalf("the copy may sign %s", situation)
		}
	}
	requireNoSigner("after inventories that precede its registration")
	f.deliverInventories(f.ownStart.id, 0, 1, 2)
	f.deliverInventories(originalID, 0, 3)
	requireNoSigner("while validator 3 would confirm the original")
	f.deliverInventories(f.ownStart.id, 1, 3)
	requireNoSigner("while validator 3 holds a further unit")
	if f.deliverInventories(f.ownStart.id, 0, 3); f.getSigner() == nil {
		t.Fatal("the copy may not sign after all inventories")
	}
	testutil.RequireNoError(t, f.log.Sync())
	if f.restartWithRegistration(0).isUnverifiedCopy {
		t.Error("the verified copy is unverified after a crash")
	}
}

func TestCopyIsUnverifiedAfterARestartDuringItsRegistration(t *testing.T) {
	for _, isClean := range []bool{true, false} {
		f, _ := newTakeoverFixture(t)
		if f.rewriteLog(); isClean {
			testutil.RequireNoError(t, f.Close())
		}
		if !f.restartWithRegistration(0).isUnverifiedCopy {
			t.Errorf("isClean %t: isUnverifiedCopy is false", isClean)
		}
	}
}

// Validator 2 has lost its signing state after it registered the copy's start.
func TestCopyRepeatsARegistrationThatAnInventoryLacks(t *testing.T) {
	f, _ := newTakeoverFixture(t)
	f.deliverRegistration(f.ownStart.id, 3)
	f.deliverInventories(f.ownStart.id, 0, 1, 3)
	f.deliverInventories(startID{}, 0, 2)
	sent := f.config.Transport.(*testHost).sent
	clear(sent)
	f.advanceTime(relayInterval)
	expected := encodeRegistrationRequest(f.ownStart.id)
	for _, kind := range []byte{kindRegistrationRequest, KindRelayedMessage} {
		if !bytes.HasSuffix(sent[kind], expected) {
			t.Errorf("the last message of kind %d is %x, expected a registration request", kind, sent[kind])
		}
	}
}

func TestSigningProcessHaltsOnAForeignHeaderInACheckpointOrResponse(t *testing.T) {
	for _, isInCheckpoint := range []bool{true, false} {
		f := newRegisteredFixture(t)
		isDisabled := f.trackDisconnection()
		if certificate := testkit.NewCertificate(f.config.Network, f.era+1, chain.Commit{}, 1); isInCheckpoint {
			f.detectUnknownSignature(&chain.Checkpoint{Certificate: certificate})
		} else {
			f.handleRollback(certificate.Headers[0])
		}
		if f.advanceTime(0); f.state != StateHalted || !*isDisabled {
			t.Errorf("isInCheckpoint %t: the state is %s and isDisabled is %t, expected %s and true", isInCheckpoint, f.state, *isDisabled, StateHalted)
		}
	}
}
