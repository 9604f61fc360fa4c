package replica

import (
	"bytes"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/memfs"
)

func TestRestartedTakeoverResumesIfAPeerHasRegisteredIt(t *testing.T) {
	f := newMovedFixture(t, 0)
	expectedID := f.ownStart.id
	f.rewriteLog()
	f = f.restartWithRegistration(0)
	isDisabled := f.startDuplicate()
	f.deliverProbeResponse(0, expectedID, 1)
	f.deliverRegistration(expectedID, 1, 2, 3)
	if f.deliverInventories(expectedID, 0, 1, 2); f.getSigner() != nil {
		t.Fatal("the home may sign without the inventory of validator 3")
	}
	f.deliverInventories(expectedID, 0, 3)
	if f.advanceTime(0); f.getSigner() == nil || *isDisabled {
		t.Errorf("the signer is %v and isDisabled is %t after all inventories, expected a signer and false", f.getSigner(), *isDisabled)
	}
}

func TestRestartedTakeoverThatNoPeerHasRegisteredDoesNotHaltTheOriginal(t *testing.T) {
	f := newMovedFixture(t, 0).restartWithRegistration(0)
	isDisabled := f.startDuplicate()
	f.deliverProbeResponse(0, startID{count: 1}, 1, 2, 3)
	if f.advanceTime(takeoverProbeTimeout); !*isDisabled || f.firstEra != f.era+abstentionEras {
		t.Errorf("isDisabled is %t and firstEra is %d, expected true and %d", *isDisabled, f.firstEra, f.era+abstentionEras)
	}
	if request := f.config.Transport.(*testHost).sent[kindRegistrationRequest]; !bytes.Equal(request, encodeRegistrationRequest(startID{})) {
		t.Errorf("the last registration request is %x, expected a probe", request)
	}
}

func TestCopyOfAnUnfinishedTakeoverDoesNotResumeIt(t *testing.T) {
	f := newMovedFixture(t, 0)
	f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
	f = f.restartWithRegistration(0)
	if f.deliverProbeResponse(0, f.ownStart.id, 1, 2, 3); f.isResumingTakeover() || !*f.startDuplicate() {
		t.Error("the second copy resumes the takeover, or stays connected beside the first")
	}
}
