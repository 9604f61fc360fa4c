package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// The first violation is the halt of the damaged node. A reported wrong outcome would precede it as CheckOrder.
func TestNodeWithDamagedStateHaltsBeforeItReportsAnOutcome(t *testing.T) {
	t.Parallel()
	for _, threshold := range []chain.Percent{10, chain.NetworkThreshold} {
		scenario := newLongEraScenario(4)
		scenario.Nodes[3].Threshold = threshold
		scenario.script = func(r *run) {
			r.runAt(time.Second, func() {
				r.nodes[3].application.DamageState("payment")
				r.nodes[0].application.Submit("payment")
			})
		}
		violation := Run(scenario, Options{}).Violation
		if violation == nil || violation.Check != CheckHalt || !strings.HasPrefix(violation.Detail, "node 3:") {
			t.Errorf("threshold %d: violation is %v, expected a halt of node 3", threshold, violation)
		}
	}
}

func TestSummitProofsGainLevelsAsValidatorsStop(t *testing.T) {
	t.Parallel()
	for stoppedCount, expectedLevelCount := range map[int]int{0: 1, 3: 2} {
		scenario := newLongEraScenario(13)
		if stoppedCount != 0 {
			scenario.Faults = []Fault{{Kind: FaultKill, Nodes: listIndexes(0, stoppedCount), Start: time.Millisecond, Duration: 8 * time.Second}}
		}
		scenario.Parameters.EraRounds = 100
		provedHeights := map[chain.Height]bool{}
		scenario.script = func(r *run) {
			r.observeProof = func(_ *node, proof *chain.SummitProof) {
				isSufficient := proof.GetThreshold(r.network.Validators) >= chain.NetworkThreshold
				if isSufficient && proof.GetClaim().LevelCount == expectedLevelCount {
					provedHeights[proof.Commit.Height] = true
				}
			}
		}
		runChecked(t, scenario.moveToSecondEra())
		if len(provedHeights) < 20 {
			t.Errorf("%d stopped: %d blocks have a proof of %d levels, expected at least 20",
				stoppedCount, len(provedHeights), expectedLevelCount)
		}
	}
}

func TestProvedBlockSurvivesAPowerLossBeforeAnyNodeExecutesIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		scenario := newLongEraScenario(7)
		scenario.Seed, scenario.MinDuration = seed, 2*time.Second
		var proved chain.Commit
		scenario.script = func(r *run) {
			r.observeProof = func(_ *node, proof *chain.SummitProof) {
				hasExecuted := func(n *node) bool { return n.store.GetLastCommit().Height >= proof.Commit.Height }
				if r.now < time.Second || proof.Commit.OutcomeCount == 0 || slices.ContainsFunc(r.nodes, hasExecuted) {
					return
				}
				proved, r.observeProof = proof.Commit, nil
				r.scheduleAction(r.now, func() {
					r.addFault(Fault{Kind: FaultPowerLoss, Nodes: listIndexes(0, 7), Duration: 100 * time.Millisecond})
				})
			}
		}
		// The order check compares every node's block at that height with the proof.
		if result := runChecked(t, scenario); proved.Height == 0 || result.Height <= proved.Height {
			t.Errorf("seed %d: height %d was proved, and the run ended at height %d", seed, proved.Height, result.Height)
		}
	}
}

func TestOrphanedSpeculationLeavesNoTrace(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	scenario.SubmitInterval, scenario.MinDuration = 10*time.Millisecond, 4*time.Second
	var finished *run
	scenario.script = func(r *run) {
		finished = r
		// The first leaders of round 4 and of the era's last round are cut off just before they broadcast.
		isolatedUntil, isHandled := map[*node]time.Duration{}, map[chain.Round]bool{}
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			round := r.getProposalRound(message)
			if (round == 4 || round == scenario.Parameters.EraRounds) && !isHandled[round] {
				isHandled[round], isolatedUntil[sender] = true, r.now+time.Second
			}
			return r.now < isolatedUntil[sender]
		}
	}
	runChecked(t, scenario)
	if count := finished.countOrphanedSpeculations(); count < 2 {
		t.Errorf("%d speculated blocks were orphaned, expected 2", count)
	}
}

// Without the credit, five of seven validators need three levels.
func TestBanCreditSavesSummitLevels(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	scenario.EraChanges = 3
	for index := range 2 {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"fork_bomb"}, Start: attackStart, ForksPerRound: 7})
	}
	creditedCount := 0
	scenario.script = func(r *run) {
		r.observeProof = func(_ *node, proof *chain.SummitProof) {
			isSufficient := proof.GetThreshold(r.network.Validators) >= chain.NetworkThreshold
			if isSufficient && len(proof.Confirmations) == 4 && proof.GetClaim().LevelCount == 1 {
				creditedCount++
			}
		}
	}
	if runChecked(t, scenario); creditedCount == 0 {
		t.Error("no one-level proof by five validators reached the network threshold")
	}
}
