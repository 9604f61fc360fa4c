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
	scenario.MaxJobDelay, scenario.MinDuration = 10*time.Millisecond, 4*time.Second
	relayedCount := 0
	scenario.script = func(r *run) {
		// Blocks of this size are coded. One validator after another is slow, so a leader still chooses it as a relay.
		for index := range 30 {
			slow := r.nodes[1+index%15]
			r.runAt(time.Duration(index)*100*time.Millisecond, func() {
				slow.application.Submit(testkit.PadEntry(fmt.Sprint(index), 32<<10))
				slow.extraJobDelay = 200 * time.Millisecond
			})
			r.runAt(time.Duration(index+1)*100*time.Millisecond, func() { slow.extraJobDelay = 0 })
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

func TestCoreRunsBesideExecutionAndStopsOnlyAfterIt(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	scenario.MaxJobDelay = 20 * time.Millisecond
	scenario.Faults = []Fault{{Kind: FaultPause, Nodes: []int{2}, Start: time.Second, Duration: 4 * time.Second}}
	overlapCount, catchUpCount := 0, 0
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			isExecuting := len(sender.workers[1].jobs) != 0
			if isExecuting && (message[0] == wire.KindUnits || message[0] == wire.KindProposal) {
				overlapCount++
			}
			if sender.replica != nil && sender.replica.GetStatus().IsCatchUpActive {
				if catchUpCount++; isExecuting {
					t.Errorf("node %d executes a block in a job during catch-up", sender.key)
				}
			}
			return false
		}
	}
	requireFault(t, runChecked(t, scenario), FaultPause)
	if overlapCount == 0 || catchUpCount == 0 {
		t.Errorf("%d units left during an execution and %d messages during catch-up, expected some of each", overlapCount, catchUpCount)
	}
}
