package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// buildExport returns what an export of the node would state now, with block ids for commit hashes, or nil after a refusal.
func (n *node) buildExport() *genesis.Export {
	if !n.isRunning() || n.replica == nil || n.store.GetLastCommit().Height < n.replica.GetCheckpointHeight() {
		return nil
	}
	end, err := n.replica.FindChainEnd()
	if err != nil || end.HasLostHeights {
		return nil
	}
	stored := n.store.GetLastCommit()
	export := &genesis.Export{
		Height: stored.Height, CommitHash: stored.BlockID, FinalHeight: stored.Height, LeaseEra: end.LeaseEra,
		Retirement: genesis.Retirement{
			Key: n.signer.PublicKey, Era: end.Era, Weight: end.Weight, TotalWeight: end.TotalWeight,
			PreviousWeight: end.PreviousWeight, PreviousTotalWeight: end.PreviousTotalWeight,
		},
	}
	var ids []chain.Hash
	for _, block := range end.Blocks {
		export.Height, export.CommitHash, ids = block.Header.Height, block.Header.ID, append(ids, block.Header.ID)
	}
	export.SetAncestors(ids[:max(0, len(ids)-1)])
	export.SetNextWeights(end.NextWeights)
	return export
}

// listAcceptedExports returns those of exports from which a genesis can be built, with the help of the others.
func listAcceptedExports(exports []*genesis.Export) []*genesis.Export {
	return slices.DeleteFunc(slices.Clone(exports), func(chosen *genesis.Export) bool {
		var others []genesis.OwnExport
		for _, other := range exports {
			if own := other.GetOwnExport(""); chosen.CheckOwnExport(own) == nil {
				others = append(others, own)
			}
		}
		_, _, err := chosen.CheckRetiredWeight(others)
		return err != nil
	})
}

// At each proof, all nodes are exported as if every other one were lost at that moment.
func TestNoAcceptedExportOmitsAProvedBlock(t *testing.T) {
	t.Parallel()
	scenarios := map[string]*Scenario{}
	for index, weights := range [][]chain.Weight{{1, 1}, {1, 1, 1}, {1, 1, 1, 1}, {5, 2, 1, 1}, {1, 1, 1, 1, 1, 1, 1}} {
		scenario := NewScenario(uint64(index), len(weights))
		scenario.Jitter, scenario.MinDuration = 40*time.Millisecond, 4*time.Second
		for validator, weight := range weights {
			scenario.Nodes[validator].Weight = weight
		}
		scenarios[fmt.Sprint("weights ", weights)] = scenario
	}
	for seed := range uint64(6) {
		scenarios[fmt.Sprint("changes ", seed)] = GenerateChanges(seed, 5)
	}
	var proofCount, exportableCount, unfinalizedCount int
	for name, scenario := range scenarios {
		scenario.script = func(r *run) {
			r.observeEarlyProof = func(_ *node, proof *chain.SummitProof, _ bool) {
				var exports []*genesis.Export
				for _, subject := range r.nodes {
					if export := subject.buildExport(); export != nil && subject.isHonest() {
						exports = append(exports, export)
					}
				}
				accepted := listAcceptedExports(exports)
				proofCount, exportableCount = proofCount+1, exportableCount+min(1, len(accepted))
				for _, export := range accepted {
					if export.Height < proof.Commit.Height {
						t.Errorf("%s: an export of height %d is accepted after a proof of height %d", name, export.Height, proof.Commit.Height)
					} else if export.FinalHeight < proof.Commit.Height {
						unfinalizedCount++
					}
				}
			}
		}
		runChecked(t, scenario)
	}
	if unfinalizedCount < 100 || exportableCount < proofCount*99/100 {
		t.Errorf("an export was accepted at %d of %d proofs, and %d exports had the block only by a vote, expected 99%% and 100",
			exportableCount, proofCount, unfinalizedCount)
	}
}

// All validators but a third are lost at a random time. Those stall, and export what their disks hold.
func TestSurvivorsOfALostQuorumHaveAnAcceptedExport(t *testing.T) {
	t.Parallel()
	for seed := range testutil.SelectCoverage[uint64](10, 400) {
		validatorCount := 3 + int(seed%5)
		scenario, survivorCount := NewScenario(seed, validatorCount), (validatorCount+2)/3
		scenario.Jitter = time.Duration(seed%4) * 60 * time.Millisecond
		scenario.script = func(r *run) {
			var provedHeight chain.Height
			r.observeEarlyProof = func(_ *node, proof *chain.SummitProof, _ bool) { provedHeight = max(provedHeight, proof.Commit.Height) }
			lossTime := 8*time.Second + time.Duration(r.random.Int64N(int64(time.Second)))
			r.runAt(lossTime, func() {
				for _, lost := range r.nodes[survivorCount:] {
					lost.suspendNode()
				}
			})
			r.runAt(lossTime+3*time.Second, func() {
				var exports []*genesis.Export
				for _, survivor := range r.nodes[:survivorCount] {
					survivor.suspendNode()
					survivor.resumeNode()
					exports = append(exports, survivor.buildExport())
				}
				if accepted := listAcceptedExports(exports); len(accepted) == 0 || accepted[0].Height < max(provedHeight, r.finalHeight) {
					t.Errorf("seed %d: %d exports are accepted, expected one with block %d", seed, len(accepted), max(provedHeight, r.finalHeight))
				}
				r.isFinished = true
			})
		}
		runChecked(t, scenario)
	}
}

// Two of four validators lose their disks, and one is rebuilt. Its lost units may have finalized a block that its log does not support.
func TestRebuiltHomeExportsItsWeightOnlyAfterItsNextUnit(t *testing.T) {
	t.Parallel()
	scenario, checkCount := newRebuildScenario(1, 4), 0
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		checkWeight := func(expectedWeight chain.Weight) {
			checkCount++
			if export := subject.buildExport(); export == nil || export.Retirement.Weight != expectedWeight {
				t.Errorf("the export is %+v, expected the weight %d", export, expectedWeight)
			}
		}
		r.runAt(firstGrantTime+time.Second, func() {
			for _, lost := range r.nodes[:2] {
				lost.destroyDisk()
				lost.resumeNode()
			}
			subject.runRebuild(nil, func(err error) {
				testutil.RequireNoError(t, err)
				checkWeight(0)
				graph := subject.replica.GetCore().GetDAG()
				unitCount := len(graph.GetChain(0))
				r.runWhen(func() bool { return len(graph.GetChain(0)) > unitCount }, func() { checkWeight(scenario.Nodes[0].Weight) })
			}, 1)
		})
	}
	if runChecked(t, scenario); checkCount != 2 {
		t.Errorf("%d exports were checked, expected 2", checkCount)
	}
}

// Each home of weight 1 is exported while it supports the removal of another validator, and lacks its certificate.
func TestExportOfAnUncertifiedRemovalStatesBothWeights(t *testing.T) {
	t.Parallel()
	scenario, exportCount := newGovernedScenario(4), 0
	for index := range scenario.Nodes {
		scenario.Nodes[index].Weight = 1
	}
	scenario.AddChange(Change{Start: 2 * time.Second, Kind: membership.RemoveValidator, Nodes: []int{3}})
	scenario.script = func(r *run) {
		r.observeEarlyProof = func(*node, *chain.SummitProof, bool) {
			for _, subject := range r.nodes[:3] {
				export := subject.buildExport()
				if export == nil || export.Retirement.TotalWeight != 3 || subject.replica.GetCore().GetDAG().Validators.TotalWeight == 3 {
					continue
				}
				exportCount++
				if stated := export.Retirement; stated.Weight != 1 || stated.PreviousWeight != 1 || stated.PreviousTotalWeight != 4 {
					t.Errorf("node %d states %+v, expected the weight 1 of 3, and 1 of 4 before", subject.id, stated)
				}
			}
		}
	}
	if requireEpoch(t, runChecked(t, scenario), 1); exportCount == 0 {
		t.Error("no export ended with the uncertified removal")
	}
}

// Validator 1 is stopped before the change, and validators 2 and 3 are lost while validator 0 supports it without a certificate.
func TestExportOfAnUncertifiedParameterChangeCountsASurvivorThatLacksIt(t *testing.T) {
	t.Parallel()
	requireCountedSurvivor(t, Change{Start: 5 * time.Second, Kind: membership.SetParameter, Name: "era_rounds", Value: 20})
}

func TestExportOfAnUncertifiedWeightChangeCountsASurvivorThatLacksIt(t *testing.T) {
	t.Parallel()
	requireCountedSurvivor(t, Change{Start: 5 * time.Second, Kind: membership.SetWeight, Nodes: []int{2}, Value: 2})
}

func requireCountedSurvivor(t *testing.T, change Change) {
	scenario, acceptedCount := newGovernedScenario(4), 0
	scenario.AddChange(change)
	scenario.script = func(r *run) {
		var stopped *genesis.Export
		r.runAt(4900*time.Millisecond, func() {
			stopped = r.nodes[1].buildExport()
			r.addFault(Fault{Kind: FaultKill, Nodes: []int{1}, Duration: 5 * time.Second})
		})
		r.runWhen(func() bool {
			export := r.nodes[0].buildExport()
			if stopped == nil || export == nil || r.latest.Epoch != 0 || export.Retirement.Era == stopped.Retirement.Era {
				return r.latest.Epoch != 0
			}
			if _, _, err := export.CheckRetiredWeight([]genesis.OwnExport{stopped.GetOwnExport("validator 1")}); err != nil {
				t.Fatal(err)
			}
			if _, _, err := export.CheckRetiredWeight(nil); err == nil {
				t.Fatal("the export of one validator is accepted, expected an error")
			}
			acceptedCount++
			return false
		}, func() {})
	}
	if requireEpoch(t, runChecked(t, scenario), 1); acceptedCount == 0 {
		t.Error("no export ended with the uncertified change")
	}
}
