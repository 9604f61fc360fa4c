package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const kindRegistrationRequest, kindRegistrationResponse, kindInventoryRequest = 48, 49, 160

// detachProcess disconnects the process as if it were paused, and leaves a copy of its files. The result makes it the node's process again.
func (n *node) detachProcess() (reattachProcess func()) {
	detached, detachedDisk := n.incarnation, n.disk
	n.disk = detachedDisk.CopyFiles()
	n.stopProcess(false)
	n.forgetDurableState()
	return func() {
		n.incarnation, n.disk, n.pauseCount = detached, detachedDisk, 1
		n.resumeProcess()
	}
}

// The quorum needs validator 0. Its original runs for originalDuration while the copy's registration requests are delayed.
func TestCopyVotesAfterItsOriginalRanDuringTheRegistration(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, runInterruptedTakeovers(t, noRestart))
}

// Without the original's units in its log, the restarted copy would abstain.
func TestCopyVotesAfterARestartDuringAnInterruptedTakeover(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, runInterruptedTakeovers(t, restartAfterFetch))
}

func TestCopyVotesAfterARestartBeforeItHasFetchedTheUnitsOfItsOriginal(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, runInterruptedTakeovers(t, restartBeforeFetch))
}

// restartPoint selects the inventory request at which the copy restarts.
type restartPoint int

const (
	noRestart restartPoint = iota
	restartBeforeFetch
	restartAfterFetch
)

// runInterruptedTakeovers returns an error for the first run in which the chain stalls.
func runInterruptedTakeovers(t *testing.T, restart restartPoint) (stall error) {
	for seed, originalDuration := range []time.Duration{time.Second, time.Second, 3 * time.Second, 3 * time.Second, 20 * time.Second, 20 * time.Second} {
		// A confirmed home requests no inventory before it has fetched a unit of its original.
		confirmsMove, hasChecked := seed%2 == 0 && restart != restartBeforeFetch, false
		scenario := newRebuildScenario(uint64(seed), 4)
		scenario.Nodes[0].Weight, scenario.StopsAtHeal, scenario.MinDuration = 2, true, originalDuration+35*time.Second
		scenario.markByzantine(0)
		scenario.script = func(r *run) {
			subject, peer := r.nodes[0], r.nodes[1]
			var reattachOriginal func()
			var hasRequested bool
			r.runAt(time.Second, func() {
				if reattachOriginal = subject.detachProcess(); confirmsMove {
					testutil.RequireNoError(t, replica.ConfirmMove(subject.disk, logDirectory))
				}
				r.dropsMessage = func(sender, _ *node, message []byte) bool {
					hasRequested = hasRequested || (sender == subject && message[0] == kindRegistrationRequest)
					return hasRequested && sender == subject
				}
				subject.startProcess()
			})
			r.runWhen(func() bool { return hasRequested }, func() {
				reattachCopy, copiedID := subject.detachProcess(), peer.replica.GetCore().FindHighestHeader(0).ID
				r.dropsMessage = nil
				reattachOriginal()
				r.runAt(r.now+originalDuration, func() {
					if header := peer.replica.GetCore().FindHighestHeader(0); header != nil && header.ID == copiedID {
						t.Errorf("seed %d: validator 1 has no further unit of the original", seed)
					}
					subject.detachProcess()
					reattachCopy()
					var hasRequestedInventory, isRegisteredBeforeCatchUp, hasRestarted bool
					hasFetchedUnits := func() bool {
						held, latest := subject.replica.GetCore().GetDAG().GetLatest(0), peer.replica.GetCore().GetDAG().GetLatest(0)
						return held != nil && latest != nil && held.ID == latest.ID
					}
					if restart != noRestart {
						needsCatchUp := subject.getStatus().Era < peer.getStatus().Era
						r.dropsMessage = func(sender, _ *node, message []byte) bool {
							hasRequestedInventory = hasRequestedInventory || (sender == subject && message[0] == kindInventoryRequest && hasFetchedUnits() == (restart == restartAfterFetch))
							// A catch-up would fetch the units before the first inventory request, so it is withheld.
							if restart == restartBeforeFetch && needsCatchUp {
								isRegisteredBeforeCatchUp = isRegisteredBeforeCatchUp || (message[0] == kindRegistrationResponse && sender == peer && !hasFetchedUnits())
								return sender == subject && message[0] != kindRegistrationRequest
							}
							return hasRequestedInventory && sender == subject
						}
						r.runWhen(func() bool { return hasRequestedInventory || isRegisteredBeforeCatchUp }, func() {
							r.dropsMessage, hasRestarted = nil, true
							if records := subject.replica.GetCore().TakeRecords(); restart == restartAfterFetch && len(records) != 0 {
								t.Errorf("seed %d: the copy has %d unlogged records in the stall, expected 0", seed, len(records))
							}
							subject.stopCleanly(t)
							subject.resumeNode()
						})
					}
					era := peer.getStatus().Era
					r.runAt(r.now+25*time.Second, func() {
						if hasChecked = hasRestarted == (restart != noRestart); peer.getStatus().Era <= era+1 {
							stall = fmt.Errorf("seed %d: the chain has stalled, and the copy reports %q", seed, subject.getStatus().Reason)
						}
					})
				})
			})
		}
		if equivocators := runChecked(t, scenario).Nodes[1].Equivocators; len(equivocators) != 0 || !hasChecked {
			t.Errorf("seed %d: equivocators are %v and hasChecked is %t, expected none and true", seed, equivocators, hasChecked)
		}
		if stall != nil {
			return stall
		}
	}
	return nil
}
