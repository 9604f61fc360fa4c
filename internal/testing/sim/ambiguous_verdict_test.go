package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// newAmbiguousScenario returns a chain of rules version 2 on which the nodes voidIndexes reject an entry that is submitted at
// submitTime. Their next processes accept it. No snapshot makes a ledger durable.
func newAmbiguousScenario(submitTime time.Duration, voidIndexes []int, script func(r *run)) *Scenario {
	scenario := NewScenario(1, 4)
	scenario.Parameters.Rules, scenario.Parameters.SnapshotInterval = chain.RulesVersion2, 1<<16
	scenario.AnnouncedRules = chain.RulesVersion2
	scenario.script = func(r *run) {
		r.runAt(submitTime, func() {
			for _, index := range voidIndexes {
				r.nodes[index].application.RejectsAmbiguousEntries = true
			}
			r.nodes[0].application.Submit(testkit.AmbiguousPrefix)
		})
		script(r)
	}
	return scenario
}

// The submission times cover an era, since no block can follow a split at its last one.
func TestChainThatAVerdictHasSplitResumesAfterARestart(t *testing.T) {
	t.Parallel()
	for offset := range 12 {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			t.Parallel()
			submitTime := 500*time.Millisecond + time.Duration(offset)*100*time.Millisecond
			restartTime := submitTime + 8*time.Second
			var status replica.Status
			scenario := newAmbiguousScenario(submitTime, []int{2, 3}, func(r *run) {
				// Each half attests its own commit hash, which gives proofs of 16%.
				r.safeThreshold = chain.NetworkThreshold
				r.runAt(restartTime-time.Millisecond, func() { status = r.nodes[0].getStatus() })
			})
			scenario.Faults = []Fault{{Kind: FaultKill, Nodes: listIndexes(0, 4), Start: restartTime, Duration: time.Second}}
			requireFault(t, runChecked(t, scenario), FaultKill)
			if status.State != replica.StateNoQuorum || !strings.Contains(status.Reason, "different commit hashes") {
				t.Errorf("before the restart the state is %s (%s), expected a stall that names the commit hashes", status.State, status.Reason)
			}
		})
	}
}

// Each node has reported the void block, whose certificate only its log holds.
func TestBlockThatAQuorumExecutedAsVoidReplays(t *testing.T) {
	t.Parallel()
	const submitTime = secondEraTime
	hasVoidBlock := false
	scenario := newAmbiguousScenario(submitTime, listIndexes(0, 4), func(r *run) {
		r.runWhen(func() bool {
			return !slices.ContainsFunc(r.nodes, func(n *node) bool { return !hasReportedVoidBlock(n) })
		}, func() {
			hasVoidBlock = true
			r.addFault(Fault{Kind: FaultKill, Nodes: listIndexes(0, 4), Duration: time.Second})
		})
	})
	scenario.MinDuration = submitTime + 2*time.Second
	requireFault(t, runChecked(t, scenario), FaultKill)
	if !hasVoidBlock {
		t.Error("the nodes never reported a void block")
	}
}

func hasReportedVoidBlock(n *node) bool {
	if !n.isRunning() {
		return false
	}
	record, err := n.store.ReadRecord(n.getStatus().FinalizedHeight)
	return err == nil && record.Commit.OutcomeCount == 0 && strings.Contains(string(record.Payload), testkit.AmbiguousPrefix)
}
