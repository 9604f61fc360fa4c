package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestOneCollectorHasTheProofFirstAndBeforeItProposes(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]Fault{
		"no faults":        nil,
		"a leader is down": {{Kind: FaultKill, Nodes: []int{5}, Start: 500 * time.Millisecond, Duration: time.Second}},
	} {
		scenario := newLongEraScenario(13)
		scenario.Parameters.EraRounds, scenario.Faults = 100, faults
		isProved := map[chain.Hash]bool{}
		firstCount, collectedCount := 0, 0
		scenario.script = func(r *run) {
			r.observeEarlyProof = func(releaser *node, proof *chain.SummitProof, isCollected bool) {
				hasSentProposal := releaser.replica.GetCore().GetRound() > proof.Proposal.Body.Round+1
				if isCollected {
					collectedCount++
				}
				if isCollected && !hasSentProposal && !isProved[proof.Commit.BlockID] {
					firstCount++
				}
				isProved[proof.Commit.BlockID] = true
			}
		}
		runChecked(t, scenario.moveToSecondEra())
		if provedCount := len(isProved); provedCount < 50 || firstCount < provedCount*9/10 || collectedCount > provedCount*11/10 {
			t.Errorf("%s: of %d blocks, a collector proved %d first and before its proposal, and %d proofs count as collected, expected both within a tenth of at least 50",
				name, provedCount, firstCount, collectedCount)
		}
	}
}

func TestBlockOfAnUnloggedProofSurvivesAPowerLossOfEveryNode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		scenario := newLongEraScenario(7)
		scenario.Seed, scenario.MinDuration = seed, 2*time.Second
		var proved chain.Commit
		scenario.script = func(r *run) {
			r.observeEarlyProof = func(_ *node, proof *chain.SummitProof, _ bool) {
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

func TestCollectorCompletesAProofWithConfirmationsThatMissItsProposal(t *testing.T) {
	t.Parallel()
	// One summit level needs 11 of 13 validators, so the leader's wait ends without it while three have a delay of most of a round.
	scenario := newLongEraScenario(13)
	scenario.Parameters.EraRounds = 100
	lateCount := 0
	scenario.script = func(r *run) {
		for index := range 16 {
			latency := [...]time.Duration{70 * time.Millisecond, 2 * time.Millisecond}[index%2]
			r.runAt(secondEraTime+time.Duration(index+1)*330*time.Millisecond, func() {
				for _, delayed := range r.nodes[:3] {
					delayed.spec.Latency = latency
				}
			})
		}
		r.observeEarlyProof = func(releaser *node, proof *chain.SummitProof, isCollected bool) {
			graph := releaser.replica.GetCore().GetDAG()
			isOutsideDAG := func(header *chain.Header) bool {
				return graph.FindUnit(header.Creator, header.Sequence, header.ID) == nil
			}
			if isCollected && slices.ContainsFunc(proof.Confirmations, isOutsideDAG) {
				lateCount++
			}
		}
	}
	scenario.MinDuration = 6 * time.Second
	runChecked(t, scenario.moveToSecondEra())
	if lateCount < 3 {
		t.Errorf("%d collected proofs have a confirmation that missed the collector's proposal, expected at least 3", lateCount)
	}
}
