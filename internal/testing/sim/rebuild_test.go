package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const rebuildTimeout = 15 * time.Second

func (n *node) suspendNode() {
	n.downCount++
	n.stopProcess(false)
}

func (n *node) resumeNode() {
	n.downCount--
	n.startProcess()
}

// destroyDisk stops the node and gives it an empty disk.
func (n *node) destroyDisk() {
	n.suspendNode()
	n.disk = memfs.New(uint64(n.id))
	n.forgetDurableState()
	// A unit of which no copy remains may be signed again. The check for evidence covers all others.
	clear(n.publishedUnits)
}

// runRebuild takes the steps of the rebuild command on the running node, restarts it after a success, and calls complete.
func (n *node) runRebuild(excluded []chain.ValidatorIndex, complete func(error), lost ...chain.ValidatorIndex) {
	rebuilder := replica.NewRebuilder(n.replica, replica.RebuilderConfig{
		Excluded: excluded, Lost: lost, FormatNames: func(indexes []chain.ValidatorIndex) string { return fmt.Sprint(indexes) },
	})
	steps, deadline := []func() error{rebuilder.BeginFetch, rebuilder.WriteSigningState}, n.run.now+rebuildTimeout
	n.run.repeatUntil(func() bool {
		rebuilder.SendRequests()
		n.scheduleBatchEnd()
		err := steps[0]()
		if err == nil {
			steps = steps[1:]
		}
		if len(steps) == 0 {
			n.stopProcess(false)
			n.startProcess()
		} else if err == nil || n.run.now < deadline {
			return false
		}
		complete(err)
		return true
	})
}

func newRebuildScenario(seed uint64, validatorCount int) *Scenario {
	scenario := NewScenario(seed, validatorCount)
	scenario.Parameters.EraRounds = 60
	return scenario
}

// Validator 3 lags when the others lose their disks. A refused rebuild must not change the result of the next one.
func TestRebuildRefusesToReplaceFinalBlocks(t *testing.T) {
	t.Parallel()
	scenario, refusalCount := newRebuildScenario(1, 4), 0
	scenario.script = func(r *run) {
		r.runAt(time.Second, r.nodes[3].suspendNode)
		var rebuildNext func()
		rebuildNext = func() {
			r.nodes[refusalCount].runRebuild(nil, func(err error) {
				testutil.CheckErrorContains(t, err, "weight 1 of 4", "other blocks can become final", "export", "confirm-moved-home")
				refusalCount++
				if r.isFinished = refusalCount == 3; !r.isFinished {
					rebuildNext()
				}
			})
		}
		r.runAt(4*time.Second, func() {
			if laggingHeight := r.nodes[3].reportedHeights[chain.NetworkThreshold]; laggingHeight >= r.finalHeight {
				t.Errorf("validator 3 has height %d, expected less than %d", laggingHeight, r.finalHeight)
			}
			for _, lost := range r.nodes[:3] {
				lost.destroyDisk()
			}
			for _, subject := range r.nodes {
				subject.resumeNode()
			}
			rebuildNext()
		})
	}
	if runChecked(t, scenario); refusalCount != 3 {
		t.Errorf("%d rebuilds have ended, expected 3", refusalCount)
	}
}

// The links of validators 0 and 1 fail in one direction, so the others hold units whose dependencies
// are then lost with both disks. One of the two is rebuilt, and the other returns later.
func TestRebuildResumesTheChainDespitePendingUnits(t *testing.T) {
	t.Parallel()
	pendingCounts := [2]int{}
	for seed := range testutil.SelectCoverage[uint64](16, 40) {
		scenario, rebuilt := newRebuildScenario(seed, 4), chain.ValidatorIndex(seed%2)
		scenario.Timing, scenario.Parameters.EraRounds = consensus.GetDefaultTiming(), 100
		scenario.script = func(r *run) {
			faultTime := time.Second + time.Duration(seed)*23*time.Millisecond
			r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
				return r.now > faultTime && ((sender.id >= 2 && receiver.id == 0) || (sender.id == 1 && receiver.id >= 2))
			}
			r.runAt(faultTime+2*time.Second, func() {
				r.nodes[0].destroyDisk()
				r.nodes[1].destroyDisk()
				r.dropsMessage = nil
				for _, holder := range r.nodes[2:] {
					core := holder.replica.GetCore()
					if core.FindHighestHeader(rebuilt).Sequence > core.GetDAG().GetLatest(rebuilt).Sequence {
						pendingCounts[rebuilt]++
					}
				}
				subject, absent := r.nodes[rebuilt], 1-rebuilt
				subject.resumeNode()
				subject.runRebuild(nil, func(err error) {
					testutil.CheckErrorContains(t, err, fmt.Sprintf("--exclude [%d]", absent))
					subject.runRebuild([]chain.ValidatorIndex{absent}, func(err error) {
						if err != nil {
							t.Errorf("seed %d: %v", seed, err)
						}
						r.nodes[absent].resumeNode()
					})
				})
			})
		}
		runChecked(t, scenario)
	}
	if pendingCounts[0] == 0 || pendingCounts[1] == 0 {
		t.Errorf("peers reported a pending unit of validators 0 and 1 in %v runs, expected some for each", pendingCounts)
	}
}

// hideUnits calls takeBackup while signer is isolated, lets it sign units that only holder receives, and calls complete.
func (r *run) hideUnits(t *testing.T, signer, holder *node, takeBackup, complete func()) {
	isIsolated := func(subject *node) bool {
		return subject == signer || (subject == holder && r.now > firstGrantTime+3*time.Second)
	}
	r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
		return r.now > firstGrantTime+time.Second && isIsolated(sender) != isIsolated(receiver)
	}
	countUnits := func(subject *node) int {
		return len(subject.replica.GetCore().GetDAG().GetChain(chain.ValidatorIndex(signer.id)))
	}
	r.runAt(firstGrantTime+3*time.Second, func() {
		initialCount := countUnits(signer)
		takeBackup()
		r.runAt(firstGrantTime+9*time.Second, func() {
			if countUnits(holder) <= initialCount || countUnits(r.nodes[0]) > initialCount {
				t.Errorf("the holder has %d units of the signer and validator 0 has %d, expected only the holder to exceed %d",
					countUnits(holder), countUnits(r.nodes[0]), initialCount)
			}
			r.dropsMessage = func(sender, receiver *node, _ []byte) bool { return sender == holder || receiver == holder }
			complete()
		})
	})
}

func TestRebuildWaitsForTheHolderOfTheLastUnit(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	// The chain needs the signer once validator 1 has lost its disk too.
	scenario.script = func(r *run) {
		holder, signer := r.nodes[2], r.nodes[3]
		r.hideUnits(t, signer, holder, func() {}, func() {
			signer.destroyDisk()
			signer.resumeNode()
			signer.runRebuild(nil, func(err error) {
				testutil.CheckErrorContains(t, err, "no response from [2]")
				r.dropsMessage = nil
				r.nodes[1].destroyDisk()
				r.nodes[1].resumeNode()
				signer.runRebuild(nil, func(err error) {
					if err != nil {
						t.Error(err)
					}
				}, 1)
			})
		})
	}
	runChecked(t, scenario)
}

func TestRebuildRefusesWhileAQuorumSigns(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	scenario.script = func(r *run) {
		r.runAt(time.Second, func() {
			r.nodes[0].destroyDisk()
			r.nodes[0].resumeNode()
			r.nodes[0].runRebuild(nil, func(err error) { testutil.CheckErrorContains(t, err, "start the node") })
		})
	}
	runChecked(t, scenario)
}

// Four of seven validators lose their disks at any point of an era, and the others restart. Two rebuilds run at once.
func TestConcurrentRebuildsKeepEveryFinalBlock(t *testing.T) {
	t.Parallel()
	for seed := range testutil.SelectCoverage[uint64](9, 30) {
		scenario := NewScenario(seed, 7)
		scenario.script = func(r *run) {
			lossTime := 2*time.Second + time.Duration(seed)*47*time.Millisecond
			r.runAt(lossTime-time.Duration(seed%3)*400*time.Millisecond, r.nodes[6].suspendNode)
			r.runAt(lossTime, func() {
				for _, subject := range r.nodes[:6] {
					if subject.id < 4 {
						subject.destroyDisk()
					} else {
						subject.suspendNode()
					}
				}
			})
			r.runAt(lossTime+time.Second, func() {
				for _, subject := range r.nodes {
					subject.resumeNode()
				}
				for _, subject := range r.nodes[:2] {
					subject.runRebuild(nil, func(err error) {
						if err != nil {
							t.Errorf("seed %d: %v", seed, err)
						}
					}, 0, 1, 2, 3)
				}
			})
		}
		runChecked(t, scenario)
	}
}

func TestFirstUnitAfterARebuildCitesTheWholeDAG(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		scenario := newRebuildScenario(seed, 4)
		scenario.script = func(r *run) {
			subject := r.nodes[0]
			checkFirstUnit := func(err error) {
				testutil.RequireNoError(t, err)
				graph, expectedCounts := subject.replica.GetCore().GetDAG(), subject.replica.GetCore().CountUnitsByCreator()
				r.runWhen(func() bool { return len(graph.GetChain(0)) > int(expectedCounts[0]) }, func() {
					for index, entry := range graph.GetChain(0)[expectedCounts[0]].Panorama.GetEntries() {
						if uint32(entry) < expectedCounts[index] {
							t.Errorf("seed %d: the unit cites %d units of validator %d, expected %d", seed, entry, index, expectedCounts[index])
						}
					}
				})
			}
			r.runAt(firstGrantTime+time.Second+time.Duration(seed)*70*time.Millisecond, func() {
				for _, lost := range r.nodes[:2] {
					lost.destroyDisk()
					lost.resumeNode()
				}
				subject.runRebuild(nil, checkFirstUnit, 1)
			})
		}
		runChecked(t, scenario)
	}
}
