package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestSingleShardCausesNoComplaintsOfAnHonestBackup(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for _, receiverCount := range []int{0, 5} {
		if count := countBackupComplaints(t, receiverCount); count != 0 {
			t.Errorf("%d blocks complain of the backup after a shard to %d validators, expected 0", count, receiverCount)
		}
	}
}

// countBackupComplaints silences the first leader of one loaded round, apart from one signed shard to receiverCount
// validators before their hedge. It returns the number of blocks of the next 13 rounds that complain of the backup.
func countBackupComplaints(t *testing.T, receiverCount int) int {
	t.Helper()
	const validatorCount, entryBytes, payloadBytes, attackedRound, timeoutPercent = 20, 50 << 10, 513 << 10, 25, 55
	scenario := newLongEraScenario(validatorCount)
	scenario.Parameters.EraRounds, scenario.Costs.NodesPerCore, scenario.MinDuration = 100, 2, secondEraTime+6*time.Second
	for index := range scenario.Nodes {
		scenario.Nodes[index].Bandwidth = 100 << 20
	}
	hasReached := func(n *node, round chain.Round) bool {
		return n.isRunning() && n.getStatus().Era == 1 && n.getStatus().Round >= round
	}
	complaintCount, winnerRank := 0, -1
	attack := func(r *run) {
		leaders := schedule.New(r.network, r.nodes[0].getDAG().Start).GetLeaders(attackedRound)
		hostile, backup, observer := r.nodes[leaders[0]], r.nodes[leaders[1]], r.nodes[leaders[3]]
		shards, err := broadcast.Encode(r.network, hostile.signer, broadcast.Key{Era: 1, Round: attackedRound, Leader: leaders[0]},
			make([]byte, payloadBytes), 32, 32, slices.Repeat(leaders[:1], 32), wire.KindShard)
		testutil.RequireNoError(t, err)
		r.dropsMessage = func(sender, _ *node, _ []byte) bool {
			return sender == hostile && hasReached(hostile, attackedRound) && !hasReached(observer, attackedRound+1)
		}
		receivers := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n == hostile || n == backup })[:receiverCount]
		r.runWhen(func() bool { return hasReached(observer, attackedRound) }, func() {
			r.runAt(r.now+observer.replica.GetCore().GetStatus().Timeout*timeoutPercent/100, func() {
				for _, receiver := range receivers {
					r.sendMessage(hostile, receiver, shards[0])
				}
			})
		})
		r.runWhen(func() bool { return hasReached(observer, attackedRound+14) }, func() {
			for block := observer.replica.GetCore().GetHead(); block.Header != nil && block.Header.Round >= attackedRound; block = block.Parent {
				if block.Header.Round == attackedRound {
					winnerRank = slices.Index(leaders, block.Header.Proposer)
				} else if slices.Contains(block.Header.Complaints, chain.NewComplaint(block.Header.Round-attackedRound, 1)) {
					complaintCount++
				}
			}
		})
	}
	scenario.script = func(r *run) {
		for at := secondEraTime; at < scenario.MinDuration; at += scenario.Timing.MinRound {
			r.runAt(at, func() {
				for index := range 5 {
					r.nodes[index].application.Submit(testkit.PadEntry(fmt.Sprint(r.now, index), entryBytes))
				}
			})
		}
		r.runWhen(func() bool { return hasReached(r.nodes[0], attackedRound-2) }, func() { attack(r) })
	}
	runChecked(t, scenario)
	if winnerRank != 1 {
		t.Fatalf("winnerRank is %d, expected 1", winnerRank)
	}
	return complaintCount
}
