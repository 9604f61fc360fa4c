package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// runRetirement retires the key of validator 3 of four, which has latency, and returns the limit that validator 0 has 4 s later.
func runRetirement(t *testing.T, kind membership.Kind, latency time.Duration, script func(*run)) (limit chain.Percent) {
	t.Helper()
	scenario := newDefaultTimingScenario(1, 4)
	scenario.Nodes[3].Latency, scenario.StopsAtResumption, scenario.StopsAtHeal, scenario.MinDuration = latency, false, true, 7*time.Second
	scenario.AddChange(Change{Start: 3 * time.Second, Kind: kind, Nodes: []int{3}})
	scenario.script = func(r *run) {
		script(r)
		r.runAt(scenario.MinDuration-time.Millisecond, func() { limit = r.nodes[0].getThresholdLimit() })
	}
	requireEpoch(t, runChecked(t, scenario), 1)
	return limit
}

// The validator signs the last block, but its unit is not in the checkpoint, and it gets the epoch from a peer.
func TestTransitionGetsTheSignatureOfARetiredKeyThatArrivesLate(t *testing.T) {
	t.Parallel()
	for _, kind := range []membership.Kind{membership.RemoveValidator, membership.RotateKey} {
		var firstLimit chain.Percent
		limit := runRetirement(t, kind, 20*time.Millisecond, func(r *run) {
			r.runWhen(func() bool { return r.nodes[0].view.Epoch == 1 }, func() { firstLimit = r.nodes[0].getThresholdLimit() })
		})
		if firstLimit != 41 || limit != chain.MaxThreshold {
			t.Errorf("%s: the limit has risen from %d%% to %d%%, expected from 41%% to %d%%", kind, firstLimit, limit, chain.MaxThreshold)
		}
	}
}

// A busy validator reads all messages since the proposal of the change at once, and completes the checkpoint before it has signed.
func TestRetiredKeySignsTheLastBlockAfterItsCheckpoint(t *testing.T) {
	t.Parallel()
	type heldMessage struct {
		sender  *node
		encoded []byte
	}
	limit := runRetirement(t, membership.RemoveValidator, 2*time.Millisecond, func(r *run) {
		subject, held := r.nodes[3], []heldMessage(nil)
		r.runWhen(r.hasProposedChange, func() {
			r.dropsMessage = func(sender, receiver *node, encoded []byte) bool {
				if receiver == subject {
					held = append(held, heldMessage{sender, encoded})
				}
				return receiver == subject
			}
		})
		r.runWhen(func() bool { return r.latest.Epoch == 1 }, func() {
			r.dropsMessage = nil
			for _, message := range held {
				subject.handleMessage(subject.getPeerID(message.sender), message.encoded)
			}
		})
	})
	if limit != chain.MaxThreshold {
		t.Errorf("the limit is %d%%, expected %d%%", limit, chain.MaxThreshold)
	}
}

func TestKnownIssueRetiredKeyThatMissesTheLastRoundsRaisesNoTransition(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "the validator has not finalized the last block when its peers leave the epoch", func() error {
		for latency := 120 * time.Millisecond; latency <= 240*time.Millisecond; latency += 30 * time.Millisecond {
			if limit := runRetirement(t, membership.RemoveValidator, latency, func(*run) {}); limit != chain.MaxThreshold {
				return fmt.Errorf("the limit is %d%% at a latency of %s, expected %d%%", limit, latency, chain.MaxThreshold)
			}
		}
		return nil
	})
}
