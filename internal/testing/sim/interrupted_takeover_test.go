package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const kindRegistrationRequest = 48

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
	for seed, originalDuration := range []time.Duration{time.Second, time.Second, 3 * time.Second, 3 * time.Second, 20 * time.Second, 20 * time.Second} {
		confirmsMove, hasChecked := seed%2 == 0, false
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
					era := peer.getStatus().Era
					r.runAt(r.now+25*time.Second, func() {
						if hasChecked = true; peer.getStatus().Era <= era+1 {
							t.Errorf("seed %d: the chain has stalled, and the copy reports %q", seed, subject.getStatus().Reason)
						}
					})
				})
			})
		}
		if equivocators := runChecked(t, scenario).Nodes[1].Equivocators; len(equivocators) != 0 || !hasChecked {
			t.Errorf("seed %d: equivocators are %v and hasChecked is %t, expected none and true", seed, equivocators, hasChecked)
		}
	}
}
