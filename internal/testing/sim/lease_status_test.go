package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/signing"
)

// A node can publish its status between the completion of an era change and the next Advance.
func TestFormerLeaseHolderDoesNotReportVoting(t *testing.T) {
	t.Parallel()
	sampleCount := 0
	scenario := newTwoHomesScenario(t, 1, []chain.Weight{1, 1, 1, 1}, func(h *twoHomes) {
		h.addStep(0, h.startSecond(FaultRunStandby))
		h.runWhen(func() bool { return h.now > h.time+2*time.Second }, func() {
			h.dropsMessage = func(sender, _ *node, _ []byte) bool {
				if sender != h.first || !sender.isRunning() {
					return false
				}
				status := sender.replica.GetStatus()
				if status.Lease.Role != signing.StateStandby {
					return true
				}
				if sampleCount++; status.State == replica.StateVoting {
					t.Errorf("the former holder is voting in era %d at %s, expected observing", status.Era, h.now)
				}
				return false
			}
			h.runWhen(func() bool { return sampleCount != 0 }, func() {})
		})
	})
	runChecked(t, scenario)
}
