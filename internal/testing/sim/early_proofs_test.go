package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestAnnouncedCollectorHasTheProofFirstAndBeforeItProposes(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(13)
	scenario.Parameters.EraRounds = 100
	collectors, blockRounds := map[chain.Hash]chain.ValidatorIndex{}, map[chain.Hash]chain.Round{}
	provedCount, expectedCount := 0, 0
	scenario.script = func(r *run) {
		isProved := map[chain.Hash]bool{}
		r.observeSpeculation = func(block *chain.Block, _ *testkit.Payload, collector chain.ValidatorIndex) {
			collectors[block.ID], blockRounds[block.ID] = collector, block.Round
		}
		r.observeEarlyProof = func(releaser *node, proof *chain.SummitProof) {
			blockID := proof.Commit.BlockID
			if isProved[blockID] {
				return
			}
			isProved[blockID] = true
			provedCount++
			hasSentProposal := releaser.replica.GetCore().GetRound() > blockRounds[blockID]+2
			if int(releaser.id) == int(collectors[blockID]) && !hasSentProposal {
				expectedCount++
			}
		}
	}
	runChecked(t, scenario.moveToSecondEra())
	if provedCount < 50 || expectedCount < provedCount*9/10 {
		t.Errorf("%d of %d blocks were first proved by their collector before its proposal, expected nine tenths of at least 50", expectedCount, provedCount)
	}
}

func TestBlockOfAnUnloggedProofSurvivesAPowerLossOfEveryNode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		scenario := newLongEraScenario(7)
		scenario.Seed, scenario.MinDuration = seed, 2*time.Second
		var proved chain.Commit
		scenario.script = func(r *run) {
			r.observeEarlyProof = func(_ *node, proof *chain.SummitProof) {
				hasLoggedProof := func(n *node) bool { return n.provenHeight >= proof.Commit.Height }
				if r.now < time.Second || proof.Commit.OutcomeCount == 0 || slices.ContainsFunc(r.nodes, hasLoggedProof) {
					return
				}
				proved, r.observeEarlyProof = proof.Commit, nil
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
