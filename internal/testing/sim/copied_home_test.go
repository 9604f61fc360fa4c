package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// stopCleanly ends the process as SIGTERM does.
func (n *node) stopCleanly(t *testing.T) {
	testutil.RequireNoError(t, n.replica.Close())
	n.suspendNode()
}

func (n *node) restoreDisk(backup *memfs.FS) {
	n.suspendNode()
	n.disk = backup
	n.forgetDurableState()
	n.resumeNode()
}

// runRestoreWithHiddenUnits restores the result of takeBackup while the only holder of later units is unreachable.
func runRestoreWithHiddenUnits(t *testing.T, takeBackup func(*node) *memfs.FS) *Result {
	scenario := newRebuildScenario(1, 4)
	scenario.script = func(r *run) {
		holder, signer := r.nodes[2], r.nodes[3]
		var backup *memfs.FS
		r.hideUnits(t, signer, holder, func() { backup = takeBackup(signer) }, func() {
			signer.restoreDisk(backup)
			r.runAt(r.now+time.Minute, func() { r.dropsMessage = nil })
		})
	}
	return Run(scenario, Options{})
}

func TestRestoredFilesNeverSignTwiceWhileTheHolderIsSilent(t *testing.T) {
	t.Parallel()
	result := runRestoreWithHiddenUnits(t, func(signer *node) *memfs.FS { return signer.disk.CopyFiles() })
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// The backup is from a stopped node. The later start signs only units that no peer receives before the restore.
func TestBackupFromBeforeTheLastStartNeverSignsTwice(t *testing.T) {
	t.Parallel()
	for name, copyDisk := range map[string]func(*memfs.FS) *memfs.FS{"files": (*memfs.FS).CopyFiles, "snapshot": (*memfs.FS).Clone} {
		scenario := newRebuildScenario(1, 4)
		scenario.script = func(r *run) {
			signer := r.nodes[3]
			r.runAt(time.Second, func() {
				signer.stopCleanly(t)
				backup, lastPosition := copyDisk(signer.disk), signer.lastPublished
				signer.resumeNode()
				r.dropsMessage = func(sender, _ *node, _ []byte) bool {
					return sender == signer && (signer.lastPublished != lastPosition || len(signer.unpublishedUnits) != 0)
				}
				r.runWhen(func() bool { return signer.lastPublished != lastPosition }, func() {
					r.runAt(r.now+time.Second, func() {
						r.dropsMessage = nil
						signer.restoreDisk(backup)
					})
				})
			})
		}
		if lease := runChecked(t, scenario).Nodes[3].Status.Lease; !lease.MaySign {
			t.Errorf("%s: the restored validator has not regained the lease: %+v", name, lease)
		}
	}
}

// All homes move at once, several times. The operators confirm each move.
func TestChainResumesAfterAllHomesMove(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for seed := range uint64(24) {
		scenario, isClean, hasAbsentValidator := NewScenario(seed, 7), seed%2 == 0, seed%4 < 2
		if hasAbsentValidator {
			scenario.markByzantine(6)
		}
		scenario.script = func(r *run) {
			moved := r.nodes
			if hasAbsentValidator {
				moved = r.nodes[:6]
				r.runAt(500*time.Millisecond, r.nodes[6].suspendNode)
			}
			moveHomes := func() {
				for _, subject := range moved {
					if isClean {
						subject.stopCleanly(t)
					} else {
						subject.suspendNode()
					}
					subject.disk = subject.disk.CopyFiles()
					testutil.RequireNoError(t, replica.ConfirmMove(subject.disk, logDirectory, subject.getWallTime()))
					subject.resumeNode()
				}
			}
			// The second move interrupts the start at a point that depends on the seed.
			for _, delay := range []time.Duration{0, time.Duration(seed) * 1500 * time.Microsecond, 8 * time.Second} {
				r.runAt(2*time.Second+delay, moveHomes)
			}
		}
		runChecked(t, scenario)
	}
}

func TestCopyNamesItsRemedyInAStall(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	scenario.markByzantine(3)
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runAt(time.Second, func() {
			r.nodes[3].suspendNode()
			subject.restoreDisk(subject.disk.CopyFiles())
		})
		r.runAt(20*time.Second, func() {
			if reason := subject.getStatus().Reason; !strings.Contains(reason, "confirm-moved-home") {
				t.Errorf("reason is %q, expected it to name the command", reason)
			}
			subject.stopCleanly(t)
			testutil.RequireNoError(t, replica.ConfirmMove(subject.disk, logDirectory, subject.getWallTime()))
			subject.resumeNode()
		})
	}
	runChecked(t, scenario)
}

// requireViolation checks the worst effect of a limit that docs/threat-model.md states.
func requireViolation(t *testing.T, result *Result, checks ...Check) {
	t.Helper()
	if result.Violation == nil || !slices.Contains(checks, result.Violation.Check) {
		t.Errorf("the violation is %v, expected one of %v", result.Violation, checks)
	}
}

func TestLimitDiskImageInAStallSignsAHiddenSequenceAgain(t *testing.T) {
	t.Parallel()
	requireViolation(t, runRestoreWithHiddenUnits(t, func(signer *node) *memfs.FS { return signer.disk.Clone() }), CheckDoubleSigning)
}

func TestLimitWithheldUnitGetsARebuiltValidatorBanned(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	scenario.markByzantine(2)
	scenario.script = func(r *run) {
		holder, signer := r.nodes[2], r.nodes[3]
		r.hideUnits(t, signer, holder, func() {}, func() {
			signer.destroyDisk()
			signer.resumeNode()
			signer.runRebuild([]chain.ValidatorIndex{2}, func(error) {
				r.runAt(r.now+3*time.Second, func() { r.dropsMessage = nil })
			})
		})
	}
	requireViolation(t, Run(scenario, Options{}), CheckDoubleSigning)
}

func TestLimitLostSigningStateOfAThirdStallsTheChain(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 6)
	scenario.Faults = []Fault{{Kind: FaultWipeDisk, Nodes: []int{4, 5}, Start: time.Second, Duration: time.Second}}
	requireViolation(t, Run(scenario, Options{}), CheckResumption)
}
