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
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// newAmbiguousScenario returns a chain of rules version 2 on which the nodes voidIndexes reject an entry that is submitted at
// submitTime. Their next processes accept it. No snapshot makes a ledger durable.
func newAmbiguousScenario(validatorCount int, submitTime time.Duration, voidIndexes []int, script func(r *run)) *Scenario {
	scenario := NewScenario(1, validatorCount)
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
			scenario := newAmbiguousScenario(4, submitTime, []int{2, 3}, func(r *run) {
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
	scenario := newAmbiguousScenario(4, submitTime, listIndexes(0, 4), func(r *run) {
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

// Two validators of seven execute the block as valid and four as void. The paused seventh may have completed
// a quorum with these four, so a restart must not change their result.
func TestVoidResultThatMayBeCertifiedSurvivesARestart(t *testing.T) {
	t.Parallel()
	for _, kind := range []FaultKind{FaultKill, FaultPowerLoss} {
		t.Run(string(kind), func(t *testing.T) { checkVoidResultSurvives(t, kind) })
	}
}

func checkVoidResultSurvives(t *testing.T, kind FaultKind) {
	const submitTime, restartTime, returnTime = secondEraTime, secondEraTime + 4*time.Second, secondEraTime + 12*time.Second
	var splitHeight, restartedHeight chain.Height
	scenario := newAmbiguousScenario(7, submitTime, listIndexes(2, 5), func(r *run) {
		r.safeThreshold = chain.NetworkThreshold
		r.runAt(restartTime-time.Millisecond, func() { splitHeight = r.nodes[2].getStatus().FinalizedHeight })
		r.runAt(returnTime-time.Millisecond, func() { restartedHeight = r.nodes[2].getStatus().FinalizedHeight })
	})
	scenario.Parameters.EraRounds, scenario.StopsAtHeal, scenario.MinDuration = 64, true, returnTime
	scenario.Faults = []Fault{
		{Kind: FaultPause, Nodes: []int{6}, Start: submitTime - 200*time.Millisecond, Duration: returnTime - submitTime + 200*time.Millisecond},
		{Kind: kind, Nodes: listIndexes(0, 6), Start: restartTime, Duration: time.Second},
	}
	requireFault(t, runChecked(t, scenario), kind)
	if splitHeight == 0 || restartedHeight != splitHeight {
		t.Errorf("the final height rose from %d to %d without the seventh validator", splitHeight, restartedHeight)
	}
}

// The quorum needs the first validator, which has executed a certified void block as valid and halted.
func TestValidatorTakesACertifiedVoidResultWithinItsEra(t *testing.T) {
	t.Parallel()
	hasHalted := false
	scenario := newAmbiguousScenario(4, secondEraTime, listIndexes(1, 3), func(r *run) {
		r.safeThreshold = chain.NetworkThreshold
		r.runWhen(func() bool { return r.nodes[0].getStatus().State == replica.StateHalted }, func() {
			hasHalted = true
			r.addFault(Fault{Kind: FaultKill, Nodes: []int{3}, Duration: 12 * time.Second})
			r.addFault(Fault{Kind: FaultKill, Nodes: listIndexes(0, 3), Duration: time.Second})
		})
	})
	scenario.markByzantine(0)
	scenario.Parameters.EraRounds, scenario.StopsAtHeal, scenario.MinDuration = 64, true, secondEraTime+10*time.Second
	script, state := scenario.script, replica.State("")
	scenario.script = func(r *run) {
		script(r)
		r.runAt(scenario.MinDuration-time.Millisecond, func() { state = r.nodes[0].getStatus().State })
	}
	if requireFault(t, runChecked(t, scenario), FaultKill); !hasHalted || state != replica.StateVoting {
		t.Errorf("the validator had halted: %t, and its state is %s, expected true and voting", hasHalted, state)
	}
}

// The absent validator may have completed a certificate with the two that have the void result, so they keep it.
func TestKnownIssueSplitWithAnAbsentValidatorWaitsForIt(t *testing.T) {
	t.Parallel()
	var state replica.State
	scenario := newAmbiguousScenario(4, secondEraTime, []int{1, 2}, func(r *run) {
		r.safeThreshold = chain.NetworkThreshold
		r.runAt(secondEraTime+15*time.Second, func() { state = r.nodes[0].getStatus().State })
	})
	scenario.Parameters.EraRounds, scenario.StopsAtHeal = 64, true
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{3}, Start: secondEraTime - 200*time.Millisecond, Duration: 16 * time.Second},
		{Kind: FaultKill, Nodes: listIndexes(0, 3), Start: secondEraTime + 4*time.Second, Duration: time.Second},
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
	testutil.ExpectFailure(t, "a chain that 0.5.0 has split waits for an absent validator", func() error {
		if state != replica.StateVoting {
			return fmt.Errorf("the state is %s, although a quorum is upgraded", state)
		}
		return nil
	})
}

// Validator 3 is absent, so validator 0, which alone has a void result, prevents a certificate.
func TestOnlyAThirdOfTheWeightMakesANodeAdviseARepair(t *testing.T) {
	t.Parallel()
	var reasons []string
	scenario := newAmbiguousScenario(4, secondEraTime, []int{0}, func(r *run) {
		r.safeThreshold = chain.NetworkThreshold
		r.runAt(secondEraTime+8*time.Second, func() { reasons = []string{r.nodes[0].getStatus().Reason, r.nodes[1].getStatus().Reason} })
	})
	scenario.Parameters.EraRounds, scenario.StopsAtHeal = 64, true
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: secondEraTime - 200*time.Millisecond, Duration: 9 * time.Second}}
	requireFault(t, runChecked(t, scenario), FaultKill)
	for index, reason := range reasons {
		if !strings.Contains(reason, "different commit hashes") || strings.Contains(reason, "remove data/ledger") != (index == 0) {
			t.Errorf("validator %d has the reason %q, expected the hashes, and a repair only at validator 0", index, reason)
		}
	}
}
