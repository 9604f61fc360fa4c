package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// runAbandonedTakeover lets the copy of a sole quorum wait for validator 2, which confirms the original and then registers the
// copy. The original returns last.
func runAbandonedTakeover(t *testing.T, seed uint64) *Result {
	scenario := newRebuildScenario(seed, 3)
	scenario.Nodes[0].Weight, scenario.StopsAtHeal, scenario.MinDuration = 7, true, 45*time.Second
	scenario.markByzantine(0)
	scenario.script = func(r *run) {
		subject, lastPeer := r.nodes[0], r.nodes[2]
		var reattachOther func()
		swapProcesses := func() {
			reattachDetached := subject.detachProcess()
			reattachOther()
			reattachOther = reattachDetached
		}
		var copiedHeight chain.Height
		r.runAt(time.Second, func() {
			copiedHeight, reattachOther = subject.getStatus().FinalizedHeight, subject.detachProcess()
			testutil.RequireNoError(t, replica.ConfirmMove(subject.disk, logDirectory))
			r.dropsMessage = func(sender, receiver *node, _ []byte) bool { return sender == lastPeer || receiver == lastPeer }
			subject.startProcess()
		})
		r.runAt(8*time.Second, func() {
			r.dropsMessage = nil
			swapProcesses()
		})
		hasRegistered := false
		r.runAt(18*time.Second, func() {
			if height := lastPeer.getStatus().FinalizedHeight; height < copiedHeight+5 {
				t.Errorf("seed %d: validator 2 is at height %d, and the home was copied at %d", seed, height, copiedHeight)
			}
			r.dropsMessage = func(sender, _ *node, message []byte) bool {
				hasRegistered = hasRegistered || (sender == lastPeer && message[0] == kindRegistrationResponse)
				return false
			}
			swapProcesses()
		})
		r.runAt(19*time.Second, func() {
			if !hasRegistered {
				t.Errorf("seed %d: the copy has not registered at validator 2", seed)
			}
			swapProcesses()
		})
	}
	return runChecked(t, scenario)
}

func TestPeersOfASoleQuorumVoteAfterAnAbandonedTakeover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		result := runAbandonedTakeover(t, seed)
		expectedHeight := result.Nodes[0].Status.FinalizedHeight
		for index, each := range result.Nodes {
			if each.Status.State != replica.StateVoting || each.Status.FinalizedHeight+4 < expectedHeight || len(each.Equivocators) != 0 {
				t.Errorf("seed %d: validator %d is %s at height %d of %d with evidence against %v, expected voting and none",
					seed, index, each.Status.State, each.Status.FinalizedHeight, expectedHeight, each.Equivocators)
			}
		}
	}
}
