package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// addStandbys adds a standby of each of validators, and returns their machines.
func (s *Scenario) addStandbys(validators ...int) (standbys []int) {
	for _, validator := range validators {
		standbys = append(standbys, s.AddSecondHome(validator))
	}
	s.Faults = append(s.Faults, Fault{Kind: FaultRunStandby, Nodes: standbys})
	return standbys
}

const sitePartitionTime = 5 * time.Second

func TestRebuildRefusesTheResponseOfAStandby(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	standby := scenario.addStandbys(1)[0]
	scenario.Faults = append(scenario.Faults, Fault{Kind: FaultPartition, Nodes: []int{1}, Start: sitePartitionTime, Duration: rebuildTimeout + time.Second})
	var rebuildErrors []error
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runAt(sitePartitionTime, func() {
			subject.destroyDisk()
			subject.resumeNode()
			subject.runRebuild(nil, func(err error) {
				if subject.findPeerNode(1) != r.nodes[standby] {
					t.Error("the standby lacks the connection of validator 1")
				}
				rebuildErrors = append(rebuildErrors, err)
			})
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
	testutil.CheckErrorContains(t, rebuildErrors[0], "no response from [1] with its signing state", "--lost [1]")
}

// The standbys of validators 2 and 3 have their keys' connections to validator 0, whose last units reach no other validator.
// Validator 0 is then rebuilt, and the first standby gets its key's connections while validator 2 restarts.
func TestRebuiltKeyConflictsWithNoUnitOfAStandby(t *testing.T) {
	t.Parallel()
	const lossTime, rebuildTime = sitePartitionTime + 12*time.Second, sitePartitionTime + 20*time.Second
	for _, absence := range []FaultKind{"", FaultKill, FaultPartition} {
		scenario := newRebuildScenario(1, 4)
		scenario.Parameters.EraRounds, scenario.Nodes[0].Weight = 1024, 2
		standbys := scenario.addStandbys(2, 3)
		standby, isRebuilt := standbys[0], false
		scenario.Faults = append(scenario.Faults,
			Fault{Kind: FaultPartition, Nodes: append([]int{0}, standbys...), Start: sitePartitionTime, Duration: lossTime - sitePartitionTime + 50*time.Millisecond})
		if absence != "" {
			scenario.Faults = append(scenario.Faults, Fault{Kind: absence, Nodes: standbys, Start: lossTime, Duration: 23 * time.Second})
		}
		if absence == FaultPartition {
			// The other standby still has the units after the first has reconnected.
			scenario.Faults = append(scenario.Faults,
				Fault{Kind: absence, Nodes: standbys[1:], Bridges: standbys[:1], Start: lossTime, Duration: 33 * time.Second})
		}
		scenario.Faults = append(scenario.Faults, Fault{Kind: FaultKill, Nodes: []int{2}, Start: lossTime + 20*time.Second, Duration: 15 * time.Second})
		scenario.script = func(r *run) {
			subject := r.nodes[0]
			r.runAt(sitePartitionTime-300*time.Millisecond, func() {
				r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
					return sender == subject && !slices.Contains(standbys, int(receiver.id))
				}
			})
			r.runAt(lossTime-time.Millisecond, func() {
				if r.nodes[standby].replica.GetCore().GetValidatorView(0).LastRound <= r.nodes[1].replica.GetCore().GetValidatorView(0).LastRound {
					t.Fatal("the standby has no unit of validator 0 that validator 1 lacks")
				}
				r.dropsMessage = nil
				subject.destroyDisk()
			})
			r.runAt(rebuildTime, func() {
				subject.resumeNode()
				subject.runRebuild(nil, func(err error) {
					testutil.RequireNoError(t, err)
					isRebuilt = true
					// The era must not end before the standby has the connections.
					r.addFault(Fault{Kind: FaultKill, Nodes: []int{1, 3}, Duration: lossTime + 35*time.Second - r.now})
				})
			})
			r.runAt(lossTime+34*time.Second, func() {
				if subject.findPeerNode(2) != r.nodes[standby] || !subject.replica.OwnsLease() {
					t.Errorf("absence %q: validator 0 is %+v, expected the lease and a connection to the standby", absence, subject.getStatus().Lease)
				}
			})
		}
		if requireFault(t, runChecked(t, scenario), FaultPartition); !isRebuilt {
			t.Error("the rebuild has not ended")
		}
	}
}

// Validator 0 has direct links to the standby of validator 1, and none to its holder.
func TestRebuildReachesAHolderBehindItsStandbyThroughARelay(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	scenario.Nodes[0].Weight, scenario.StopsAtHeal = 2, true
	standby := scenario.addStandbys(1)[0]
	scenario.Faults = append(scenario.Faults,
		Fault{Kind: FaultPartition, Nodes: []int{1}, Bridges: []int{2, 3, standby}, Start: sitePartitionTime, Duration: 2 * rebuildTimeout})
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runAt(sitePartitionTime, func() {
			subject.destroyDisk()
			subject.resumeNode()
			subject.runRebuild(nil, func(err error) { testutil.RequireNoError(t, err) })
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}

// Validator 0 loses its home at the site with the quorum, and returns at that of validator 6 and five standbys.
func TestStandbysGiveNoReadBarrier(t *testing.T) {
	t.Parallel()
	const lossTime, checkTime = sitePartitionTime + 4*time.Second, sitePartitionTime + 10*time.Second
	scenario := newRebuildScenario(1, 7)
	secondSite := append(scenario.addStandbys(1, 2, 3, 4, 5), 6)
	scenario.Faults = append(scenario.Faults,
		Fault{Kind: FaultPartition, Nodes: secondSite, Start: sitePartitionTime, Duration: lossTime - sitePartitionTime + 100*time.Millisecond},
		Fault{Kind: FaultPartition, Nodes: append([]int{0}, secondSite...), Start: lossTime, Duration: checkTime - lossTime + time.Second})
	scenario.script = func(r *run) {
		subject, reportedHeight := r.nodes[0], chain.Height(0)
		r.runAt(lossTime, func() {
			reportedHeight = subject.reportedHeights[chain.NetworkThreshold]
			subject.destroyDisk()
			subject.resumeNode()
		})
		r.runAt(checkTime, func() {
			if subject.findPeerNode(1) != r.nodes[secondSite[0]] || r.nodes[6].store.GetLastCommit().Height >= reportedHeight {
				t.Fatal("validator 0 is not connected to a site that lags")
			}
			if barrier := subject.replica.GetReadBarrier(); barrier != math.MaxUint64 || subject.continuity.AllowsFinalHeight() {
				t.Errorf("the barrier is %d with continuity %d after height %d was reported, expected none", barrier, subject.continuity, reportedHeight)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}

// Validator 0 is recovered at the site of validator 6 and five standbys, while its former process still has its connections there.
func TestRecoveredValidatorInStandbyModeKeepsItsReadBarrier(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 7)
	recovered := scenario.AddSecondHome(0)
	secondSite := append(scenario.addStandbys(1, 2, 3, 4, 5), 6, recovered)
	scenario.Faults = append(scenario.Faults,
		Fault{Kind: FaultPartition, Nodes: secondSite, Bridges: []int{0}, Start: sitePartitionTime, Duration: 10 * time.Second})
	scenario.script = func(r *run) {
		subject, reportedHeight := r.nodes[recovered], chain.Height(0)
		r.runAt(sitePartitionTime, func() {
			r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
				return sender == r.nodes[0] && slices.Contains(secondSite, int(receiver.id))
			}
		})
		r.runAt(sitePartitionTime+time.Second, func() {
			reportedHeight = r.nodes[0].reportedHeights[chain.NetworkThreshold]
			subject.startSecondHome(FaultRunStandby)
		})
		r.runAt(sitePartitionTime+4*time.Second, func() {
			if r.dropsMessage = nil; r.nodes[6].findPeerNode(0) != r.nodes[0] || subject.store.GetLastCommit().Height >= reportedHeight {
				t.Fatal("the recovered home is no standby at a site that lags")
			}
			if state := subject.getStatus().State; subject.continuity.AllowsFinalHeight() || state.IsInService() {
				t.Errorf("the state is %s with continuity %d below height %d, expected no service", state, subject.continuity, reportedHeight)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}

// The image of validator 0 is at the site of validator 1 and two standbys, none of which has its last units.
func TestStandbysCompleteNoQuorumForTheResumptionOfADiskImage(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	standbys, image := scenario.addStandbys(2, 3), scenario.AddSecondHome(0)
	scenario.Faults = append(scenario.Faults,
		Fault{Kind: FaultPartition, Nodes: append(standbys, 1, image), Start: sitePartitionTime, Duration: 15 * time.Second})
	scenario.StopsAtHeal = true
	scenario.script = func(r *run) {
		subject := r.nodes[image]
		r.runAt(sitePartitionTime+10*time.Millisecond, func() { subject.startSecondHome(FaultRunImage) })
		r.runAt(sitePartitionTime+14*time.Second, func() {
			if role := subject.getStatus().Lease.Role; role != signing.StateRequesting || subject.findPeerNode(2) != r.nodes[standbys[0]] {
				t.Errorf("the image has the role %s, expected %s beside the standbys", role, signing.StateRequesting)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}

// Validator 0 reaches one holder and two standbys. Only relays can bring it the units of a quorum.
func TestValidatorBesideStandbysUsesRelays(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	standbys := scenario.addStandbys(2, 3)
	scenario.Faults = append(scenario.Faults,
		Fault{Kind: FaultPartition, Nodes: []int{0}, Bridges: append(standbys, 1), Start: sitePartitionTime, Duration: 20 * time.Second})
	scenario.script = func(r *run) {
		subject, hasUsedRelay := r.nodes[0], false
		r.dropsMessage = func(sender, _ *node, encoded []byte) bool {
			hasUsedRelay = hasUsedRelay || (sender == subject && subject.findPeerNode(2) == r.nodes[standbys[0]] && encoded[0] == replica.KindRelayedMessage)
			return false
		}
		r.runAt(sitePartitionTime+6*time.Second, subject.restartProcess)
		r.runAt(sitePartitionTime+19*time.Second, func() {
			if status := subject.getStatus(); !hasUsedRelay || status.State != replica.StateVoting {
				t.Errorf("validator 0 is %s (%s), and has used a relay: %t", status.State, status.Reason, hasUsedRelay)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}

func TestRandomStandbysKeepPromises(t *testing.T) {
	t.Parallel()
	faultCounts := map[FaultKind]int{}
	for seed := range testutil.SelectCoverage[uint64](6, 32) {
		for kind, count := range runChecked(t, GenerateStandbys(seed, 4)).FaultCounts {
			faultCounts[kind] += count
		}
	}
	if faultCounts[FaultRunStandby] == 0 || faultCounts[FaultPartition] == 0 || faultCounts[FaultWipeDisk]+faultCounts[FaultWipeLog] == 0 {
		t.Errorf("the faults that took effect are %v, expected standbys, partitions and lost homes", faultCounts)
	}
}

// The first process of validator 0 continues as a standby after a failover. Its successor's home is then moved in a stall.
func TestFormerHolderYieldsToAConfirmedHome(t *testing.T) {
	t.Parallel()
	runChecked(t, newTwoHomesScenario(t, 1, []chain.Weight{1, 1, 1, 1}, func(h *twoHomes) {
		h.addStep(0, h.startSecond(FaultRunStandby))
		h.addStep(2*time.Second, h.startFault(FaultPause, h.first, 15*time.Second))
		h.addStep(20*time.Second, h.requireRole(h.first, signing.StateStandby), h.requireRole(h.second, signing.StateHolder),
			h.stallChain(25*time.Second), h.second.suspendNode)
		h.addStep(5*time.Second, func() {
			if h.nodes[1].findPeerNode(0) != h.first {
				t.Error("the former holder lacks the connection of its key")
			}
			h.second.disk = h.second.disk.CopyFiles()
			testutil.RequireNoError(t, replica.ConfirmMove(h.second.disk, logDirectory, h.second.getWallTime()))
			h.second.resumeNode()
		})
		h.addStep(15*time.Second, h.requireRole(h.second, signing.StateHolder))
	}))
}

// The second home of validator 0 reaches one holder, which treats it as a standby, and two standbys, which do not.
func TestStandbyBesideOtherStandbysFollowsTheChain(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	scenario.Parameters.EraRounds = 400
	standbys, second := scenario.addStandbys(2, 3), scenario.AddSecondHome(0)
	scenario.Faults = append(scenario.Faults,
		Fault{Kind: FaultPartition, Nodes: []int{second}, Bridges: append(standbys, 1), Start: time.Second, Duration: 25 * time.Second},
		Fault{Kind: FaultPartition, Nodes: standbys, Bridges: []int{1, 2, 3, second}, Start: time.Second, Duration: 25 * time.Second})
	scenario.script = func(r *run) {
		subject := r.nodes[second]
		r.runAt(5*time.Second, func() { subject.startSecondHome(FaultRunStandby) })
		r.runAt(25*time.Second, func() {
			if r.nodes[standbys[0]].findPeerNode(0) != subject || r.nodes[standbys[1]].findPeerNode(0) != subject || r.nodes[1].findPeerNode(0) == subject {
				t.Fatal("expected the connection of validator 0 at both standbys, and not at validator 1")
			}
			if height, expected := subject.store.GetLastCommit().Height, r.nodes[1].store.GetLastCommit().Height; height+10 < expected {
				t.Errorf("the second home is at height %d, expected about %d", height, expected)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}
