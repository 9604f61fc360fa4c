package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	batchFilePath    = signingDirectory + "/log.batches"
	identityFilePath = signingDirectory + "/identity"
)

// requireNoSignature runs three processes in turn, each in a network that needs the validator.
func (f startupFixture) requireNoSignature(formerID chain.HomeID) {
	f.t.Helper()
	for startCount := range 3 {
		f = f.restartProcess()
		f.completeStartup()
		status := f.GetLeaseStatus()
		if status.Role != signing.StateNeedsOverride || status.HomeID == formerID || f.getHost().sent[wire.KindUnits] != nil {
			f.t.Fatalf("start %d: %+v, expected needs_override, a new home id and no unit", startCount, status)
		}
	}
}

func TestRestartKeepsTheHomeIDAndDrawsAToken(t *testing.T) {
	first := newSigningFixture(t)
	for _, rotatesLog := range []bool{false, true} {
		if rotatesLog {
			first.rewriteLog()
		}
		second := first.restartProcess()
		second.completeStartup()
		before, after := first.getHost().identity, second.getHost().identity
		if after.HomeID != before.HomeID || after.Token == before.Token || !second.signing.MaySign() {
			t.Errorf("identity is %v after %v with %+v, expected the same home, another token and a resumption", after, before, second.GetLeaseStatus())
		}
		first = second
	}
}

func TestHomeWithChangedFilesNeverResumes(t *testing.T) {
	fillBatchFile := func(filler byte, rotatesLog bool) func(startupFixture) {
		return func(f startupFixture) {
			if rotatesLog {
				f.rewriteLog()
			}
			content, err := storage.ReadFile(f.config.FS, batchFilePath)
			testutil.RequireNoError(f.t, err)
			overwriteFile(f, batchFilePath, bytes.Repeat([]byte{filler}, len(content)))
		}
	}
	for name, changeFiles := range map[string]func(startupFixture){
		"copy": func(f startupFixture) { f.config.FS = f.config.FS.(*memfs.FS).CopyFiles() },
		"copy after a clean stop": func(f startupFixture) {
			testutil.RequireNoError(f.t, f.Close())
			f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
		},
		"missing log": func(f startupFixture) {
			testutil.RequireNoError(f.t, DiscardSigningState(f.config.FS, signingDirectory))
		},
		"damaged log": func(f startupFixture) { overwriteFile(f, signingDirectory+"/log", []byte("damaged")) },
		"missing identity file": func(f startupFixture) {
			testutil.RequireNoError(f.t, f.config.FS.Remove(identityFilePath))
			testutil.RequireNoError(f.t, f.config.FS.SyncDirectory(signingDirectory))
		},
		"zeroed batch file":                       fillBatchFile(0, false),
		"zeroed batch file after a rotation":      fillBatchFile(0, true),
		"overwritten batch file after a rotation": fillBatchFile(0xa5, true),
		"batch file from before the last rotation": func(f startupFixture) {
			outdated, err := storage.ReadFile(f.config.FS, batchFilePath)
			testutil.RequireNoError(f.t, err)
			f.rewriteLog()
			f.noteLostHeights()
			f.syncLog()
			overwriteFile(f, batchFilePath, outdated)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSigningFixture(t)
			changeFiles(f)
			// A process that ends before its first sync must not hide the change.
			f.restartProcess()
			f.requireNoSignature(f.GetLeaseStatus().HomeID)
		})
	}
}

// overwriteFile keeps the inode of the file at path.
func overwriteFile(f startupFixture, path string, content []byte) {
	file, err := f.config.FS.Open(path)
	testutil.RequireNoError(f.t, err)
	_, err = file.WriteAt(content, 0)
	testutil.RequireNoError(f.t, errors.Join(err, file.Sync(), file.Close(), f.config.FS.SyncDirectory(signingDirectory)))
}

func TestProofOfARollbackDurablyEndsTheLease(t *testing.T) {
	for name, proveRollback := range map[string]func(startupFixture){
		"header of this era":    func(f startupFixture) { f.deliverResponses(f.signOwnHeader(fixtureEra), 1) },
		"header of a later era": func(f startupFixture) { f.deliverResponses(f.signOwnHeader(7), 1) },
		"header after a quorum": func(f startupFixture) {
			f.deliverResponses(nil, 1, 2)
			f.advanceTime(time.Second)
			f.deliverResponses(f.signOwnHeader(fixtureEra), 3)
		},
		"header after the resumption": func(f startupFixture) {
			f.deliverResponses(nil, 1, 2)
			f.advanceTime(remainingPeersTimeout)
			f.deliverResponses(f.signOwnHeader(fixtureEra), 3)
		},
		"signature in a checkpoint": func(f startupFixture) {
			f.checkSigners(&chain.Certificate{Headers: []*chain.Header{f.signOwnHeader(fixtureEra)}})
			f.advanceTime(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStartupFixture(t, true)
			f.advanceTime(0)
			formerID := f.GetLeaseStatus().HomeID
			if proveRollback(f); f.signing.MaySign() || f.reports.state == StateHalted || f.getHost().identity.HomeID == formerID {
				t.Errorf("%+v in state %s, expected a standby with a new identity", f.GetLeaseStatus(), f.reports.state)
			}
			f.requireNoSignature(formerID)
			if err := ConfirmMove(f.config.FS, signingDirectory, f.config.GetWallTime()); !errors.Is(err, ErrLogLacksUnits) {
				t.Errorf("ConfirmMove returned %v, expected ErrLogLacksUnits", err)
			}
		})
	}
}

func TestSignerHaltsOnAUnitThatItHasNotSigned(t *testing.T) {
	f := newSigningFixture(t)
	formerID := f.GetLeaseStatus().HomeID
	f.deliverResponses(f.signOwnHeader(fixtureEra), 1)
	f.startEra(blockstoretest.NewChain(t, 4, 30, 1).BuildCheckpoint(30), false)
	if f.advanceTime(time.Minute); f.reports.state != StateHalted || f.GetLeaseStatus().Role != signing.StateDuplicate || f.getSigner() != nil {
		t.Errorf("state is %s with %+v, expected halted and duplicate", f.reports.state, f.GetLeaseStatus())
	}
	if restarted := f.restartProcess(); restarted.OwnsLease() || restarted.GetLeaseStatus().HomeID == formerID {
		t.Errorf("%+v after a restart, expected a standby with another home id", restarted.GetLeaseStatus())
	}
}

func TestConfirmedMoveAppliesOnlyToItsOwnFiles(t *testing.T) {
	for _, startsBefore := range []bool{false, true} {
		f := newSigningFixture(t)
		originalID := f.GetLeaseStatus().HomeID
		f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
		testutil.RequireNoError(t, storage.WriteFile(f.config.FS, identityFilePath, []byte("copy")))
		if startsBefore {
			f.requireNoSignature(originalID)
		}
		testutil.RequireNoError(t, ConfirmMove(f.config.FS, signingDirectory, f.config.GetWallTime()))
		f = f.restartProcess()
		if f.completeStartup(); !f.signing.MaySign() || f.GetLeaseStatus().HomeID == originalID {
			t.Errorf("startsBefore %t: %+v, expected a resumption with a new home id", startsBefore, f.GetLeaseStatus())
		}
		nameIndex, _, err := f.getLogFiles().findIdentityFile(f.logIdentity)
		testutil.RequireNoError(t, err)
		if content, err := storage.ReadFile(f.config.FS, f.getLogFiles().getIdentityPath(nameIndex)); string(content) != identityFileContent {
			t.Errorf("the identity file holds %q with error %v, expected a new file", content, err)
		}
		f.config.FS = f.config.FS.(*memfs.FS).CopyFiles()
		f.requireNoSignature(f.GetLeaseStatus().HomeID)
	}
}

func TestMoveOfALostLogCannotBeConfirmed(t *testing.T) {
	f := newStartupFixture(t, false)
	f.completeStartup()
	if err := ConfirmMove(f.config.FS, signingDirectory, f.config.GetWallTime()); !errors.Is(err, ErrLogLacksUnits) {
		t.Errorf("ConfirmMove returned %v, expected ErrLogLacksUnits", err)
	}
}

func TestRetiredHomeNeitherResumesNorRequests(t *testing.T) {
	f := newStartupFixture(t, true)
	f.config.IsRetired = true
	if f.completeStartup(); f.signing.MaySign() || f.getHost().sent[wire.KindLeaseRequest] != nil {
		t.Errorf("%+v in state %s, expected no signature and no request", f.GetLeaseStatus(), f.reports.state)
	}
}

func TestObserverCannotTakeOver(t *testing.T) {
	config, _ := newConfig(t, blockstoretest.NewChain(t, 4, 0, 1), 0)
	config.PublicKey, config.TakesOver = chain.PublicKey{1}, true
	_, err := Open(config, 0)
	testutil.CheckErrorContains(t, err, "not in the validator set")
}
