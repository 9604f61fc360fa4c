package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestValidatorRelaysShardsWhileItsJobRuns(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(16)
	scenario.MaxJobDelay, scenario.MinDuration = 100*time.Millisecond, 3*time.Second
	relayedCount := 0
	scenario.script = func(r *run) {
		// The others need not wait for these three, whose disk jobs outlast a round.
		for _, slow := range r.nodes[1:4] {
			slow.extraJobDelay = 500 * time.Millisecond
		}
		// Blocks of this size are coded.
		for index := range 30 {
			r.runAt(time.Duration(index)*50*time.Millisecond, func() {
				r.nodes[1+index%15].application.Submit(testkit.PadEntry(fmt.Sprint(index), 32<<10))
			})
		}
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if message[0] == wire.KindShard && sender.hasDiskJob() {
				relayedCount++
			}
			return false
		}
	}
	if runChecked(t, scenario); relayedCount == 0 {
		t.Error("no shard was relayed during a disk job")
	}
}
