package sim

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// A cut of the outbound direction ends with all units of its duration at once. The run fails if an honest peer is paused.
func TestBacklogFromAnEarlierEraDoesNotPauseItsSender(t *testing.T) {
	t.Parallel()
	const backlogCount = 100
	scenario := NewScenario(1, 4)
	scenario.script = func(r *run) {
		var stale []byte
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if stale == nil && sender.id == 1 && message[0] == wire.KindUnits {
				stale = message
			}
			return false
		}
		r.runWhen(func() bool { return stale != nil && r.nodes[0].getStatus().Era > 1 }, func() {
			for range backlogCount {
				r.sendMessage(r.nodes[1], r.nodes[0], stale)
			}
		})
	}
	runChecked(t, scenario)
}
