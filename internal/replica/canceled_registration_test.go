package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// newCanceledFixture returns a home that has stopped cleanly during its registration.
func newCanceledFixture(t *testing.T) startupFixture {
	f := newRegisteredFixture(t).restartWithRegistration(0)
	testutil.RequireNoError(t, f.Close())
	return f
}

// startCopy starts a process on a copy of the files. seed determines its token.
func (f startupFixture) startCopy(seed uint64) startupFixture {
	config := newStartupFixture(f.t, false).config
	config.FS, config.Seed = f.config.FS.(*memfs.FS).CopyFiles(), seed
	config.LacksRegistration = func(transport.PeerID) bool { return false }
	copied := startupFixture{openReplica(f.t, config), f.t}
	copied.deliverResponses(nil, 1, 2, 3)
	return copied
}

func TestHomeMovedAfterACanceledRegistrationSignsWithAQuorum(t *testing.T) {
	f := newCanceledFixture(t).startCopy(10)
	if f.isUnverifiedCopy {
		t.Fatal("isUnverifiedCopy is true after a clean stop and a move")
	}
	f.deliverRegistration(f.ownStart.id, 1, 2)
	if f.deliverRegistration(f.ownStart.id, 1, 2); f.getSigner() == nil {
		t.Errorf("the signer is nil: %s", f.describeRegistration())
	}
}

func TestOnlyOneHomeSignsAfterACanceledRegistration(t *testing.T) {
	stopped := newCanceledFixture(t)
	canceledID, concurrentCopy, lateCopy := stopped.ownStart.id, stopped.startCopy(10), stopped.startCopy(20)
	original := stopped.restartWithRegistration(0)
	for _, f := range []startupFixture{original, concurrentCopy} {
		if f.deliverRegistration(canceledID, 1, 2); f.getSigner() != nil || f.ownStart.id.count != canceledID.count+1 {
			t.Fatalf("the signer is %v with start id %+v, expected nil and count %d", f.getSigner(), f.ownStart.id, canceledID.count+1)
		}
	}
	for index, f := range []startupFixture{original, concurrentCopy, lateCopy} {
		if f.deliverRegistration(original.ownStart.id, 1, 2); (f.getSigner() != nil) != (index == 0) {
			t.Errorf("the signer of home %d is %v, expected one only for home 0", index, f.getSigner())
		}
	}
}

func TestRepeatedMovesDoNotAdvanceACanceledID(t *testing.T) {
	f := newCanceledFixture(t)
	expectedID := f.ownStart.id
	for seed := range uint64(3) {
		if f = f.startCopy(10 + seed); f.ownStart.id != expectedID || f.isUnverifiedCopy {
			t.Fatalf("start id is %+v and isUnverifiedCopy is %t, expected %+v and false", f.ownStart.id, f.isUnverifiedCopy, expectedID)
		}
		f.deliverRegistration(expectedID, 1)
		f.rewriteLog()
		testutil.RequireNoError(t, f.Close())
	}
}

// An interrupted takeover would sign under the canceled id.
func TestCopyWithACanceledIDAbstainsBesideItsOriginal(t *testing.T) {
	f := newCanceledFixture(t).startCopy(10)
	if isDisabled := f.startDuplicate(); !*isDisabled || f.firstEra != f.era+abstentionEras {
		t.Errorf("isDisabled is %t and firstEra is %d, expected true and %d", *isDisabled, f.firstEra, f.era+abstentionEras)
	}
}

// newCanceledTakeoverFixture returns a moved home that has stopped cleanly during its registration.
func newCanceledTakeoverFixture(t *testing.T) startupFixture {
	f := newMovedFixture(t, 0)
	testutil.RequireNoError(t, f.Close())
	return f
}

func TestSecondMoveDuringATakeoverSignsWithAQuorum(t *testing.T) {
	f := newCanceledTakeoverFixture(t).startCopy(10)
	f.deliverRegistration(f.ownStart.id, 1, 2)
	if f.deliverRegistration(f.ownStart.id, 1, 2); f.getSigner() == nil {
		t.Errorf("the signer is nil: %s", f.reason)
	}
}

func TestOnlyOneHomeSignsAfterACanceledTakeover(t *testing.T) {
	for expectedIndex := range 2 {
		stopped := newCanceledTakeoverFixture(t)
		canceledID, homes := stopped.ownStart.id, []startupFixture{stopped.startCopy(10), stopped.restartWithRegistration(0)}
		for _, f := range homes {
			f.deliverProbeResponse(0, canceledID, 1)
			if f.deliverRegistration(canceledID, 1); f.ownStart.id != canceledID {
				t.Fatalf("start id is %+v without a quorum, expected %+v", f.ownStart.id, canceledID)
			}
			if f.deliverRegistration(canceledID, 2); f.getSigner() != nil {
				t.Fatal("a home may sign under the canceled id")
			}
		}
		for index, f := range homes {
			if f.deliverRegistration(homes[expectedIndex].ownStart.id, 1, 2); (f.getSigner() != nil) != (index == expectedIndex) {
				t.Errorf("the signer of home %d is %v, expected one only for home %d", index, f.getSigner(), expectedIndex)
			}
		}
	}
}

func TestCanceledTakeoverResumesBesideItsOriginal(t *testing.T) {
	f := newCanceledTakeoverFixture(t).restartWithRegistration(0)
	canceledID, isDisabled := f.ownStart.id, f.startDuplicate()
	f.deliverProbeResponse(0, canceledID, 1)
	f.applyRegistrationResponse(1, canceledID, canceledID, f.now)
	f.applyRegistrationResponse(2, canceledID, canceledID, f.now)
	f.advanceTime(0)
	f.deliverRegistration(f.ownStart.id, 1, 2, 3)
	if f.deliverInventories(f.ownStart.id, 0, 1, 2); f.getSigner() != nil || f.ownStart.id.count != canceledID.count+1 {
		t.Fatalf("the signer is %v with start id %+v, expected nil and count %d", f.getSigner(), f.ownStart.id, canceledID.count+1)
	}
	f.deliverInventories(f.ownStart.id, 0, 3)
	if f.advanceTime(0); f.getSigner() == nil || *isDisabled {
		t.Errorf("the signer is %v and isDisabled is %t after all inventories, expected a signer and false", f.getSigner(), *isDisabled)
	}
}

func TestSupersededCanceledTakeoverDoesNotResume(t *testing.T) {
	f := newCanceledTakeoverFixture(t).restartWithRegistration(0)
	canceledID, laterID := f.ownStart.id, startID{count: f.ownStart.id.count + 1}
	f.deliverProbeResponse(0, canceledID, 3)
	f.applyRegistrationResponse(1, canceledID, laterID, f.now)
	f.applyRegistrationResponse(2, canceledID, laterID, f.now)
	if f.deliverProbeResponse(0, canceledID, 3); f.registration != nil || !f.isAbstaining() {
		t.Errorf("registration is %+v and firstEra is %d, expected nil and an abstention", f.registration, f.firstEra)
	}
}
