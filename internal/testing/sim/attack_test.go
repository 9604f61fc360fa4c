package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/adversary"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const attackStart = 500 * time.Millisecond

// addAttackers makes validators 0 to count-1 run behaviors from attackStart.
func (s *Scenario) addAttackers(count int, behaviors ...string) *Scenario {
	for index := range count {
		s.AddAttacker(index, Attack{Behaviors: behaviors, Start: attackStart, ForksPerRound: 20, BombSize: 20, PayloadBytes: 4 << 10})
	}
	return s
}

// requireRecords checks that each honest node holds exactly one record against each of validators 0 to count-1, and no other.
func requireRecords(t *testing.T, result *Result, count int) {
	t.Helper()
	for index, summary := range result.Nodes[count:] {
		if records := slices.Sorted(slices.Values(summary.Equivocators)); len(records) != count || (count > 0 && int(records[count-1]) != count-1) {
			t.Fatalf("node %d has records against %v, expected the first %d validators", count+index, records, count)
		}
	}
}

func TestRandomAttacksKeepPromises(t *testing.T) {
	t.Parallel()
	effectCounts := map[FaultKind]int{}
	runCount := 0
	lacksEffect := func(behavior string) bool { return effectCounts[FaultKind(behavior)] == 0 }
	RunSeeds(0, 200, 2, func(seed uint64) *Scenario { return GenerateAttackScenario(seed, 4+int(seed%7)) }, func(result *Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\n%s", result.Violation, result.Scenario)
		}
		for kind, count := range result.FaultCounts {
			effectCounts[kind] += count
		}
		runCount++
		return runCount < 60 || slices.ContainsFunc(adversary.ListBehaviors(), lacksEffect)
	})
	for _, behavior := range adversary.ListBehaviors() {
		if effectCounts[FaultKind(behavior)] == 0 {
			t.Errorf("behavior %s took effect in no run", behavior)
		}
	}
}

// The attacker's first forks are lost, and evidence that only it holds then halts its replica.
func TestHaltedAttackerStillEquivocates(t *testing.T) {
	t.Parallel()
	for _, behavior := range []string{"late_forks", "forked_proposals"} {
		scenario := NewScenario(1, 4).addAttackers(1, behavior)
		scenario.script = func(r *run) {
			attacker := r.nodes[0]
			hasForked := func() bool { return attacker.attackStats.ForksSigned.Load() > 0 }
			r.dropsMessage = func(sender, _ *node, _ []byte) bool { return sender == attacker && hasForked() }
			r.runWhen(hasForked, func() {
				era := attacker.getStatus().Era
				_, evidence, _ := wire.Decode(r.network, encodeOwnEvidence(r.network, attacker))
				r.sendMessage(r.nodes[1], attacker, wire.Encode(era, evidence))
				r.runWhen(func() bool { return attacker.state == replica.StateHalted && r.frontier.era > era }, func() {
					if r.dropsMessage = nil; r.isKnownEquivocator(attacker) {
						t.Errorf("%s: the attacker was exposed before it halted", behavior)
					}
				})
			})
		}
		requireRecords(t, runChecked(t, scenario), 1)
	}
}

func TestHostileMixAndDeepForksLeaveShortGaps(t *testing.T) {
	t.Parallel()
	for maxGap, scenario := range map[time.Duration]*Scenario{3 * time.Second: GenerateHostileMix(1, 45), 2 * time.Second: GenerateDeepForks(1, 45)} {
		if result := runChecked(t, scenario); result.LongestGap > maxGap {
			t.Errorf("longest finality gap is %s of virtual time, expected at most %s\n%s", result.LongestGap, maxGap, scenario)
		}
	}
}

func TestAdjacentEquivocatorsAreRecordedOnceAndBanned(t *testing.T) {
	t.Parallel()
	result := runChecked(t, NewScenario(1, 10).addAttackers(3, "fork_bomb"))
	requireRecords(t, result, 3)
	for index, view := range result.Nodes[9].Views {
		if view.IsBanned != (index < 3) {
			t.Errorf("validator %d: banned is %t", index, view.IsBanned)
		}
	}
}

// stallAtFirstFork drops all bundles and unit responses for 4 s from the first fork of validator 0. Every
// validator becomes a collector meanwhile, accepts the attackers' unsolicited units and cites them.
func (s *Scenario) stallAtFirstFork() *Scenario {
	s.script = func(r *run) {
		r.runWhen(func() bool { return r.nodes[0].attackStats.ForksSent.Load() > 0 }, func() {
			r.dropsMessage = func(_, _ *node, message []byte) bool {
				return message[0] == wire.KindProposal || message[0] == wire.KindUnitResponse
			}
			r.runAt(r.now+4*time.Second, func() { r.dropsMessage = nil })
		})
	}
	return s
}

// Each collector takes another chain, and needs the tips of the others.
func TestPrivateChainsForEveryValidatorStayInsideTheBound(t *testing.T) {
	t.Parallel()
	result := runChecked(t, newLongEraScenario(10).addAttackers(3, "private_chains", "withhold_relay").stallAtFirstFork())
	requireRecords(t, result, 3)
	if window := int(result.Scenario.Parameters.Window); result.MaxStoredForks <= window || result.TipCollectionCount == 0 {
		t.Errorf("%d stored forks and %d tip collections, expected more than %d and at least one", result.MaxStoredForks, result.TipCollectionCount, window)
	}
}

func TestReturningValidatorAdmitsForksWithoutHostileEndorsers(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(13).addAttackers(3, "private_chains", "withhold_relay").stallAtFirstFork()
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{12}, Start: attackStart, Duration: 6 * time.Second}}
	result := runChecked(t, scenario.moveToSecondEra())
	requireRecords(t, result, 3)
	if counters := result.Nodes[12].Status.Counters; counters.ForksAccepted == 0 || counters.CatchUps != 0 {
		t.Errorf("the returning validator accepted %d forks in %d catch-ups, expected some and none", counters.ForksAccepted, counters.CatchUps)
	}
}

// Validator 0 signs a fork that only validator 3 sees, and then goes silent. No evidence leaves
// validator 3 until it has recorded it and the others have cited their version.
func TestBareQuorumWithOneHolderOfEvidence(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		scenario := newLongEraScenario(4)
		scenario.markByzantine(0)
		scenario.script = func(r *run) {
			holder, isMuted := r.nodes[3], false
			r.dropsMessage = func(sender, _ *node, _ []byte) bool { return isMuted && sender == holder }
			r.runAt(attackStart, func() {
				isMuted = true
				r.sendMessage(r.nodes[0], holder, encodeFork(holder, 0))
			})
			r.runWhen(func() bool { return len(holder.evidence) == 1 }, func() {
				if len(r.nodes[1].evidence)+len(r.nodes[2].evidence) != 0 {
					t.Error("another validator holds the evidence too")
				}
				isMuted = false
				r.nodes[0].downCount++
				if r.nodes[0].stopProcess(false); restarts {
					r.addFault(Fault{Kind: FaultPowerLoss, Nodes: []int{3}, Duration: 100 * time.Millisecond})
				}
			})
		}
		requireRecords(t, runChecked(t, scenario), 1)
	}
}

// encodeFork returns a message with a sibling of the latest unit of creator that holder has.
func encodeFork(holder *node, creator chain.ValidatorIndex) []byte {
	graph := holder.replica.GetCore().GetDAG()
	unit := graph.GetLatest(creator)
	fork := graph.GetCandidate(unit, graph.GetCitations(unit.Panorama))
	fork.Header.Body = new(*unit.Body)
	fork.Header.Body.CommitHash[0]++
	fork.Header.Body.Seal(graph.Network.ChainID)
	fork.Header.Sign(testkit.NewSigner(int(creator)))
	return wire.Encode(graph.Start.Era, &wire.Units{Batch: wire.Batch{{Unit: fork}}})
}

func TestSplitVotesAndFalseCommitHashesDoNotHoldAnEraOpen(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 10).addAttackers(3, "stubborn_voter")
	scenario.Parameters.EraRounds = 4
	result := runChecked(t, scenario)
	requireFault(t, result, "stubborn_voter")
	if records := result.Nodes[9].Equivocators; len(records) != 0 {
		t.Errorf("records against %v, expected an attack without equivocation", records)
	}
}

func TestEarlyProposalsOfBackupLeadersCauseNoStall(t *testing.T) {
	t.Parallel()
	result := runChecked(t, newLongEraScenario(16).addAttackers(2, "early_proposals"))
	if requireFault(t, result, "early_proposals"); result.StallCount != 0 {
		t.Errorf("%d stalled rounds, expected none", result.StallCount)
	}
}

func TestFarFutureUnitsStayInsideThePendingBudget(t *testing.T) {
	t.Parallel()
	scenario, peakBytes := newLongEraScenario(7).addAttackers(2, "phantom_units"), 0
	// The outage stops the rounds, so no pending unit expires.
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{2, 3, 4}, Start: attackStart, Duration: 5 * time.Second}}
	scenario.script = func(r *run) {
		r.repeatUntil(func() bool {
			peakBytes = max(peakBytes, r.nodes[6].replica.GetCore().GetValidatorView(0).PendingBytes)
			return r.now > 6*time.Second
		})
	}
	if runChecked(t, scenario); peakBytes > admission.MaxPendingBytes || peakBytes < admission.MaxPendingBytes/2 {
		t.Errorf("peak of %d pending bytes, expected 50%% to 100%% of %d", peakBytes, admission.MaxPendingBytes)
	}
}

func TestRequestFloodLeavesUplinksForUnits(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 16).addAttackers(5, "request_flood")
	scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 200, 12*time.Second, true
	for index := range scenario.Nodes {
		scenario.Nodes[index].Bandwidth = 2 << 20
	}
	result := runChecked(t, scenario)
	if servedBytes := result.Nodes[15].Views[0].ServedBytes; servedBytes < 1<<20 || result.Height < 45 {
		t.Errorf("served one attacker %d bytes and reached height %d, expected at least 1 MiB and 45", servedBytes, result.Height)
	}
}

// Half of the weight finalizes blocks with the even nodes, rolls its disks back, and finalizes others with the odd nodes.
// The run checks on every report that no node retracts.
func TestNodesStopInsteadOfRetractingAboveTheirThreshold(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(8)
	for index := range 4 {
		scenario.markByzantine(index)
	}
	scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 400, 30*time.Second, true
	var stoppedHeights []chain.FinalHeights
	scenario.script = func(r *run) {
		r.splitWithRollback(4, 6*time.Second)
		r.runAt(20*time.Second, func() {
			even, odd := r.nodes[4], r.nodes[5]
			height := min(even.heights[chain.NetworkThreshold], odd.heights[chain.NetworkThreshold])
			evenCommit, _ := even.readCommit(height)
			if oddCommit, _ := odd.readCommit(height); evenCommit == oddCommit {
				t.Errorf("both sides have one block at height %d, expected conflicting finality", height)
			}
			for _, subject := range r.nodes[4:] {
				stoppedHeights = append(stoppedHeights, subject.heights)
			}
		})
	}
	result := runChecked(t, scenario)
	requireRecords(t, result, 4)
	for index, summary := range result.Nodes[4:] {
		state := summary.Status.State
		if summary.Heights != stoppedHeights[index] || (state != replica.StateNoQuorum && state != replica.StateHalted) {
			t.Errorf("node %d is %s and reports %v, expected it to stop at %v", 4+index, state, summary.Heights, stoppedHeights[index])
		}
	}
}

// splitWithRollback isolates the honest nodes with an odd index for duration, from the start of era 1. Then it restarts
// the attackers from their disks of that start, and isolates the others until the odd ones have finalized four
// blocks. The attackers' lease requests would end the era soon after that.
func (r *run) splitWithRollback(attackerCount int, duration time.Duration) {
	isolateParity := func(parity transport.PeerID) {
		isIsolated := func(subject *node) bool { return subject.isHonest() && subject.id%2 == parity }
		r.dropsMessage = func(sender, receiver *node, _ []byte) bool { return isIsolated(sender) != isIsolated(receiver) }
	}
	r.runWhen(func() bool { return r.frontier.era == 1 && r.frontier.round >= 2 }, func() {
		start, odd := r.now, r.nodes[attackerCount|1]
		isolateParity(1)
		for _, attacker := range r.nodes[:attackerCount] {
			r.runAt(start+10*time.Millisecond, func() {
				backup := attacker.disk.Clone()
				r.runAt(start+duration-50*time.Millisecond, func() { attacker.stopProcess(false) })
				r.runAt(start+duration, func() {
					attacker.disk = backup
					attacker.disk.Restart()
					attacker.startProcess()
				})
			})
		}
		r.runAt(start+duration, func() {
			isolateParity(0)
			height := odd.heights[chain.NetworkThreshold]
			r.runWhen(func() bool { return odd.heights[chain.NetworkThreshold] >= height+4 }, func() { r.dropsMessage = nil })
		})
	})
}

// A node with a threshold of 10% keeps the blocks that it reported at 10%, although it then learns of 20% equivocators.
func TestRestartKeepsBlocksThatWereReportedBeforeTheEvidence(t *testing.T) {
	t.Parallel()
	// The power loss drops the unsynced block only with some seeds.
	caseCount := 0
	for seed := uint64(0); seed < 20 && caseCount < 6; seed++ {
		if runRestartAfterEvidence(t, seed) {
			caseCount++
		}
	}
	if caseCount < 6 {
		t.Errorf("a block was final at 10%% only in %d of 20 seeds, expected at least 6", caseCount)
	}
}

// runRestartAfterEvidence reports whether a block was still final at 10% only when the evidence was recorded.
func runRestartAfterEvidence(t *testing.T, seed uint64) (hasSuchBlock bool) {
	t.Helper()
	scenario := newLongEraScenario(10)
	scenario.Seed = seed
	scenario.markByzantine(0)
	scenario.markByzantine(1)
	scenario.Nodes[9].Threshold = 10
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{2, 3}, Start: attackStart / 2, Duration: 4 * time.Second}}
	scenario.script = func(r *run) {
		subject := r.nodes[9]
		r.runWhen(func() bool {
			return r.now > attackStart && r.finalHeight > 8 && subject.getStatus().Attempt == 0 && subject.heights[10] > subject.heights[chain.NetworkThreshold]
		}, func() {
			for creator := range chain.ValidatorIndex(2) {
				r.sendMessage(r.nodes[creator], subject, encodeFork(subject, creator))
			}
		})
		r.runWhen(func() bool { return len(subject.evidence) == 2 }, func() {
			hasSuchBlock = subject.heights[10] > subject.heights[chain.NetworkThreshold]
			r.addFault(Fault{Kind: FaultPowerLoss, Nodes: []int{9}, Duration: 100 * time.Millisecond})
		})
	}
	if result := runChecked(t, scenario); result.Nodes[9].Status.State != replica.StateVoting {
		t.Errorf("the restarted node is %s, expected %s", result.Nodes[9].Status.State, replica.StateVoting)
	}
	return hasSuchBlock
}
