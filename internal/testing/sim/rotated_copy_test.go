package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The copy has started before the rotation, and has seen no unit that its log lacks.
func TestOnlyTheOwnerOfTheOldLeaseIsTheFirstHomeOfARotatedKey(t *testing.T) {
	t.Parallel()
	for _, isCopy := range []bool{false, true} {
		scenario := NewScenario(1, 5)
		scenario.AddChange(Change{Kind: membership.RotateKey, Nodes: []int{0}, Start: 5 * time.Second})
		scenario.script = func(r *run) {
			subject := r.nodes[0]
			oldSigner := subject.signer
			r.runAt(4*time.Second, func() {
				r.dropsMessage = func(sender, _ *node, encoded []byte) bool {
					return sender == subject && r.decodeLeaseRequest(encoded) != nil
				}
				if isCopy {
					subject.restoreDisk(subject.disk.CopyFiles())
				}
			})
			r.runWhen(func() bool { return subject.isRunning() && subject.signer != oldSigner }, func() {
				if r.dropsMessage = nil; subject.replica.OwnsLease() == isCopy {
					t.Errorf("isCopy %t: the home owns the lease of the new key: %t", isCopy, subject.replica.OwnsLease())
				}
			})
		}
		requireEpoch(t, runChecked(t, scenario), 1)
	}
}

// Another home can have taken the lease while this one was stopped.
func TestHomeThatMissedTheLastEraOfItsKeyIsNoFirstHome(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 5)
	scenario.AddChange(Change{Kind: membership.RotateKey, Nodes: []int{0}, Start: 7 * time.Second})
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: 4 * time.Second, Duration: 7 * time.Second}}
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		oldSigner := subject.signer
		r.runWhen(func() bool { return subject.isRunning() && subject.signer != oldSigner }, func() {
			if subject.replica.OwnsLease() {
				t.Error("the home owns the lease of the new key")
			}
		})
	}
	requireEpoch(t, runChecked(t, scenario), 1)
}

// The home is stopped from 4 s to 11 s, and its key is rotated at 7 s.
func TestOnlyAConfirmationAfterARotationAppliesToTheNewKey(t *testing.T) {
	t.Parallel()
	for confirmationTime, expected := range map[time.Duration]bool{5 * time.Second: false, 10500 * time.Millisecond: true} {
		for _, isCopy := range []bool{false, true} {
			scenario := NewScenario(1, 5)
			scenario.AddChange(Change{Kind: membership.RotateKey, Nodes: []int{0}, Start: 7 * time.Second})
			scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: 4 * time.Second, Duration: 7 * time.Second}}
			hasNewKey := false
			scenario.script = func(r *run) {
				subject := r.nodes[0]
				oldSigner := subject.signer
				r.runAt(confirmationTime, func() {
					if isCopy {
						subject.disk = subject.disk.CopyFiles()
					}
					testutil.RequireNoError(t, replica.ConfirmMove(subject.disk, logDirectory, subject.getWallTime()))
				})
				r.runWhen(func() bool { return subject.isRunning() && subject.signer != oldSigner }, func() {
					if hasNewKey = true; subject.replica.OwnsLease() != expected {
						t.Errorf("confirmation at %s, isCopy %t: OwnsLease is %t, expected %t", confirmationTime, isCopy, !expected, expected)
					}
				})
			}
			if requireEpoch(t, runChecked(t, scenario), 1); !hasNewKey {
				t.Error("the node has not opened with the new key")
			}
		}
	}
}

// The home is stopped from 4 s to 11 s, its key is rotated at 7 s, and it observes without the next key until 14 s.
func TestConfirmationAppliesToALateNextKey(t *testing.T) {
	t.Parallel()
	scenario, isChecked := NewScenario(1, 5), false
	scenario.AddChange(Change{Kind: membership.RotateKey, Nodes: []int{0}, Start: 7 * time.Second})
	scenario.Faults, scenario.MinDuration = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: 4 * time.Second, Duration: 7 * time.Second}}, 15*time.Second
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runAt(10500*time.Millisecond, func() {
			testutil.RequireNoError(t, replica.ConfirmMove(subject.disk, logDirectory, subject.getWallTime()))
			signers := subject.signers
			subject.signers = signers[:1]
			r.runAt(13*time.Second, subject.restartProcess)
			r.runAt(14*time.Second, func() {
				if subject.isValidator() {
					t.Error("the node is a validator without its next key")
				}
				subject.signers = signers
				if subject.restartProcess(); !subject.replica.OwnsLease() {
					t.Error("the home does not own the lease of the new key")
				}
				isChecked = true
			})
		})
	}
	if requireEpoch(t, runChecked(t, scenario), 1); !isChecked {
		t.Error("the run ended before the node had its next key")
	}
}

// The validator is removed, observes through two restarts, and is added again with a new key.
func TestHomeThatHasObservedIsTheFirstHomeOfItsNextKeyUnlessItIsACopy(t *testing.T) {
	t.Parallel()
	for _, isCopy := range []bool{false, true} {
		scenario := NewScenario(1, 5)
		scenario.AddChange(Change{Kind: membership.RemoveValidator, Nodes: []int{0}, Start: 3 * time.Second})
		scenario.AddChange(Change{Kind: membership.AddValidator, Nodes: []int{0}, Value: 1, Start: 14 * time.Second})
		scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: 7 * time.Second}, {Kind: FaultPowerLoss, Nodes: []int{0}, Start: 9 * time.Second}}
		scenario.script = func(r *run) {
			subject := r.nodes[0]
			oldSigner := subject.signer
			r.runAt(11*time.Second, func() {
				if subject.isValidator() {
					t.Error("the node is still a validator")
				} else if isCopy {
					subject.restoreDisk(subject.disk.CopyFiles())
				}
			})
			r.runWhen(func() bool { return subject.isRunning() && subject.signer != oldSigner }, func() {
				if subject.replica.OwnsLease() == isCopy {
					t.Errorf("isCopy %t: the home owns the lease of the new key: %t", isCopy, subject.replica.OwnsLease())
				}
			})
		}
		requireEpoch(t, runChecked(t, scenario), 2)
	}
}

// The home has observed since its removal, and is stopped while its validator returns with one key and rotates that.
func TestHomeThatMissedAKeyOfItsValidatorIsNoFirstHome(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 6)
	scenario.AddChange(Change{Kind: membership.RemoveValidator, Nodes: []int{0}, Start: 3 * time.Second})
	scenario.AddChange(Change{Kind: membership.AddValidator, Nodes: []int{0}, Value: 1, Start: 9 * time.Second})
	scenario.AddChange(Change{Kind: membership.RotateKey, Nodes: []int{0}})
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: 8 * time.Second, Duration: 12 * time.Second}}
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runWhen(func() bool {
			return subject.isRunning() && len(subject.signers) == 3 && subject.signer == subject.signers[2]
		}, func() {
			if subject.replica.OwnsLease() {
				t.Error("the home owns the lease of the new key")
			}
		})
	}
	requireEpoch(t, runChecked(t, scenario), 3)
}
