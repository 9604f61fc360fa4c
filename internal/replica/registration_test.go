package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// restartWithRegistration reopens the log after a power loss. The peers up to lastOldPeer run an earlier release.
func (f startupFixture) restartWithRegistration(lastOldPeer transport.PeerID) startupFixture {
	config := newStartupFixture(f.t, false).config
	f.config.FS.(*memfs.FS).Crash()
	config.FS, config.Seed = f.config.FS, f.config.Seed+1
	config.LacksRegistration = func(peer transport.PeerID) bool { return peer <= lastOldPeer }
	restarted := startupFixture{openReplica(f.t, config), f.t}
	restarted.deliverResponses(nil, 1, 2, 3)
	return restarted
}

func (f startupFixture) deliverRegistration(registered startID, peers ...transport.PeerID) {
	for _, peer := range peers {
		encoded := registered.appendEncoding(f.ownStart.id.appendEncoding([]byte{kindRegistrationResponse}))
		testutil.RequireNoError(f.t, f.HandleMessage(f.now, peer, encoded))
		f.advanceTime(time.Minute)
		f.advanceTime(time.Minute)
	}
}

func TestValidatorSignsOnlyAfterAQuorumHasRegisteredItsStart(t *testing.T) {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.deliverRegistration(f.ownStart.id, 1)
	f.deliverRegistration(startID{era: 99}, 2)
	if f.hasSigned || f.isAbstaining() || f.state == StateVoting {
		t.Fatalf("hasSigned is %t in state %s with first era %d, expected a wait", f.hasSigned, f.state, f.firstEra)
	}
	if f.deliverRegistration(f.ownStart.id, 3); !f.hasSigned {
		t.Error("one rejection has kept the validator from signing")
	}
}

func TestPeersOfAnEarlierReleaseDoNotBlockARegistration(t *testing.T) {
	f := newStartupFixture(t, true).restartWithRegistration(2)
	if f.advanceTime(0); !f.isRegistered() {
		t.Error(f.describeRegistration())
	}
}

func TestRepeatedStartsDoNotAdvanceAnUnregisteredID(t *testing.T) {
	first := newStartupFixture(t, true).restartWithRegistration(0)
	if second := first.restartWithRegistration(0); second.ownStart.id != first.ownStart.id {
		t.Errorf("start id is %+v, expected %+v", second.ownStart.id, first.ownStart.id)
	}
}

func TestRegisteredProcessHaltsOnceAThirdReportsASuccessor(t *testing.T) {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.deliverRegistration(f.ownStart.id, 1, 2)
	f.deliverRegistration(startID{count: f.ownStart.id.count + 1}, 1, 2)
	if f.state != StateHalted || f.getSigner() != nil {
		t.Errorf("state is %s, expected halted", f.state)
	}
}

func TestRegisteredIDSurvivesAPowerLossAndALogRotation(t *testing.T) {
	f, expected := newStartupFixture(t, true).restartWithRegistration(0), startID{count: 5, token: 1}
	for index, requested := range []startID{expected, {count: 5, token: 2}, {count: 4, token: 3}} {
		testutil.RequireNoError(t, f.HandleMessage(f.now, 1, requested.appendEncoding([]byte{kindRegistrationRequest})))
		f.advanceTime(minRegistrySyncInterval)
		reader := codec.NewReader(f.config.Transport.(*testHost).sent[kindRegistrationResponse][1:])
		if echoed, registered := readStartID(reader), readStartID(reader); echoed != requested || registered != expected {
			t.Errorf("response to %+v is %+v and %+v, expected the registered id %+v", requested, echoed, registered, expected)
		}
		if index == 1 {
			f.rewriteLog()
		}
		f = f.restartWithRegistration(0)
	}
}

func TestZeroedBatchFileIsNotTrusted(t *testing.T) {
	for _, filler := range []byte{0, 0xa5} {
		f, path := newStartupFixture(t, true).restartWithRegistration(0), signingDirectory+"/log.batches"
		f.deliverRegistration(f.ownStart.id, 1, 2)
		f.rewriteLog()
		content, err := storage.ReadFile(f.config.FS, path)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, storage.WriteFile(f.config.FS, path, bytes.Repeat([]byte{filler}, len(content))))
		openReplica(t, f.config)
		for startCount := range 3 {
			if f = f.restartWithRegistration(0); !f.isAbstaining() {
				t.Errorf("filler %#x: the validator does not abstain after %d earlier starts", filler, startCount)
			}
			testutil.RequireNoError(t, f.Close())
		}
	}
}

func TestMovedHomeGetsANewIdentityFile(t *testing.T) {
	f := newStartupFixture(t, true).restartWithRegistration(0)
	f.deliverRegistration(f.ownStart.id, 1, 2)
	testutil.RequireNoError(t, f.Close())
	f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
	testutil.RequireNoError(t, storage.WriteFile(f.config.FS, f.getIdentityPath(), []byte("copy")))
	if content, err := storage.ReadFile(f.restartWithRegistration(0).config.FS, f.getIdentityPath()); string(content) != identityFileContent {
		t.Errorf("the identity file holds %q with error %v, expected a new file", content, err)
	}
}

func FuzzRegistrationDecoders(f *testing.F) {
	f.Add(make([]byte, 24))
	f.Add(make([]byte, 26))
	f.Add(make([]byte, 48))
	f.Add(new(ownStart).encodeRecord()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		fixture := newStartupFixture(t, true).restartWithRegistration(0)
		for _, kind := range []byte{kindRegistrationRequest, kindRegistrationResponse} {
			testutil.RequireNoError(t, fixture.HandleMessage(0, 1, append([]byte{kind}, body...)))
		}
		for _, kind := range []byte{recordOwnStart, recordPeerStarts, recordTakeover} {
			_ = fixture.replayRecord(append([]byte{kind}, body...))
		}
		fixture.advanceTime(time.Second)
	})
}

func TestZeroedBatchFileIsNotTrustedAfterARotationDuringRegistration(t *testing.T) {
	f, path := newStartupFixture(t, true).restartWithRegistration(0), signingDirectory+"/log.batches"
	f.rewriteLog()
	if f.deliverRegistration(f.ownStart.id, 1, 2); !f.hasSigned {
		t.Fatal("the validator has not signed after its registration")
	}
	content, err := storage.ReadFile(f.config.FS, path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, storage.WriteFile(f.config.FS, path, make([]byte, len(content))))
	if f = f.restartWithRegistration(0); !f.isAbstaining() {
		t.Errorf("the validator does not abstain, and repeats the start id %+v", f.ownStart.id)
	}
}

func TestBatchFileFromBeforeTheLastRotationIsNotTrusted(t *testing.T) {
	f, path := newStartupFixture(t, true).restartWithRegistration(0), signingDirectory+"/log.batches"
	outdated, err := storage.ReadFile(f.config.FS, path)
	testutil.RequireNoError(t, err)
	f.rewriteLog()
	if f.deliverRegistration(f.ownStart.id, 1, 2); !f.hasSigned {
		t.Fatal("the validator has not signed after its registration")
	}
	file, err := f.config.FS.Open(path)
	testutil.RequireNoError(t, err)
	size, err := file.GetSize()
	testutil.RequireNoError(t, err)
	// The copy keeps the inode and the size.
	_, err = file.WriteAt(append(outdated, make([]byte, max(0, size-int64(len(outdated))))...), 0)
	testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	for startCount := range 2 {
		if f = f.restartWithRegistration(0); !f.isAbstaining() {
			t.Errorf("the validator does not abstain after %d earlier starts", startCount)
		}
	}
}
