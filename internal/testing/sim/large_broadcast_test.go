package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestOnlyALargeProposalInTransitPostponesTheHedge(t *testing.T) {
	t.Parallel()
	const faultTime, entryBytes = secondEraTime + 3*time.Second, 50 << 10
	for entryCount, isLarge := range map[int]bool{2: false, 12: true} {
		scenario := newLongEraScenario(16)
		// Validators on a shared core do not stream their payloads in parts.
		scenario.Parameters.EraRounds, scenario.Costs.NodesPerCore, scenario.MinDuration = 100, 2, faultTime+time.Second
		for index := range scenario.Nodes {
			scenario.Nodes[index].Bandwidth = 100 << 20
		}
		var cut *broadcast.Shard
		hasHedged := false
		scenario.script = func(r *run) {
			for at := secondEraTime; at < faultTime; at += scenario.Timing.MinRound {
				r.runAt(at, func() {
					for index := range entryCount {
						r.nodes[index].application.Submit(testkit.PadEntry(fmt.Sprint(r.now, index), entryBytes))
					}
				})
			}
			// One proposal reaches the validators only with its first shard.
			r.dropsMessage = func(_, _ *node, message []byte) bool {
				if r.now < faultTime-time.Second || message[0] != wire.KindShard {
					return false
				}
				shard, err := broadcast.DecodeShard(r.network, message)
				if err == nil && cut == nil && shard.DataShards > 1 {
					cut = shard
					observer := r.nodes[(int(shard.Key.Leader)+8)%len(r.nodes)].replica.GetCore()
					r.runAt(r.now+observer.GetStatus().Timeout/2, func() { hasHedged = observer.GetStatus().Attempt > 0 })
				}
				return err == nil && cut != nil && shard.Key == cut.Key && shard.Index != 0
			}
		}
		runChecked(t, scenario)
		if cut == nil || (cut.DataLength >= 512<<10) != isLarge {
			t.Fatalf("%d entries a round: no proposal of the expected size was cut", entryCount)
		}
		if hasHedged == isLarge {
			t.Errorf("half a timeout after the broadcast of %d bytes, hasHedged is %t, expected %t", cut.DataLength, hasHedged, !isLarge)
		}
	}
}
