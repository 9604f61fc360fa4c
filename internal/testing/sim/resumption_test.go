package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFetchAfterFirstTimeoutRepairsPartialBundle(t *testing.T) {
	t.Parallel()
	scenario, droppedCount := newLongEraScenario(22), 0
	scenario.script = func(r *run) {
		var first *node
		// The first proposal of round 5 moves too many validators on for a backup leader, and too few for a quorum.
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			if r.frontier.era != 0 || r.getProposalRound(message) != 5 {
				return false
			}
			if first == nil {
				first = sender
			}
			isDropped := sender != first || (receiver.id+22-first.id)%22 > 7
			if isDropped {
				droppedCount++
			}
			return isDropped
		}
	}
	if result := runChecked(t, scenario); droppedCount == 0 || result.FetchedUnitCount == 0 || result.StallCount != 0 {
		t.Errorf("dropped %d proposals, fetched %d units and stalled %d times, expected drops, fetches and no stall",
			droppedCount, result.FetchedUnitCount, result.StallCount)
	}
}

func TestLostWindowRequestIsRepeated(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(7)
	var stalledHeight, resumedHeight chain.Height
	requestCount := 0
	scenario.script = func(r *run) {
		// Nobody cites the units of validator 3, so it exhausts its window. Then the quorum needs it.
		stopTime := time.Hour
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if sender.id == 3 && message[0] == wire.KindWindowRequest && r.now < stopTime+3*time.Second {
				requestCount++
				return true
			}
			return sender.id == 3 && r.frontier.round > 2 && r.now < stopTime+2*time.Second
		}
		r.runWhen(func() bool { return r.frontier.round >= 15 }, func() {
			stopTime = r.now
			r.remainingFaults++
			r.beginFault(Fault{Kind: FaultKill, Nodes: []int{5, 6}, Start: r.now, Duration: 8 * time.Second})
			r.scheduleAction(r.now+2*time.Second, func() { stalledHeight = r.finalHeight })
			r.scheduleAction(r.now+7*time.Second, func() { resumedHeight = r.finalHeight })
		})
	}
	runChecked(t, scenario)
	if requestCount <= 6 || resumedHeight == stalledHeight {
		t.Errorf("dropped %d window requests and went from height %d to %d, expected more than 6 and progress",
			requestCount, stalledHeight, resumedHeight)
	}
}

func TestRoundsAfterAHealDoNotStall(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(4)
	scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: []int{0, 1}, Start: 500 * time.Millisecond, Duration: 4 * time.Second}}
	if result := runChecked(t, scenario); result.StallCount == 0 || result.StallCount > 12 {
		t.Errorf("%d stalls, expected 1 to 12, which is at most three for each validator", result.StallCount)
	}
}

func TestLeaderExposedDuringItsRoundIsSkipped(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(7)
	scenario.markByzantine(0)
	scenario.script = func(r *run) {
		subject := r.nodes[1]
		awaitsHostileLeader := func() bool {
			leader, found := subject.replica.GetCore().FindLeader()
			return found && leader == 0
		}
		r.dropsMessage = func(sender, _ *node, message []byte) bool { return sender.id == 0 && message[0] == wire.KindProposal }
		r.runWhen(func() bool { return subject.getStatus().Round >= 2 && awaitsHostileLeader() }, func() {
			r.sendMessage(r.nodes[0], subject, encodeFork(subject, 0))
			r.runAt(r.now+20*time.Millisecond, func() {
				if awaitsHostileLeader() {
					t.Error("validator 1 still waits for leader 0, expected the next leader 20 ms after the evidence")
				}
			})
		})
	}
	runChecked(t, scenario)
}

// Validator 3 completes the checkpoint for validator 0 alone, which lacks the era's blocks and stops its core.
func TestValidatorInCatchUpSharesItsTargetCheckpoint(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.Nodes[3].NewBehavior = func(Environment) Behavior { return checkpointWithholder{} }
	scenario.script = func(r *run) {
		lagging, honest, hostile := r.nodes[0], r.nodes[1], r.nodes[3]
		r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
			return r.frontier.round >= 2 && (sender == lagging || receiver == lagging)
		}
		getLatest := func(index chain.ValidatorIndex) *dag.Unit { return r.nodes[index].getDAG().GetLatest(index) }
		r.runWhen(func() bool {
			return r.finalHeight > 0 && getLatest(1).Finalized.IsLastOfEra() && getLatest(2).Finalized.IsLastOfEra()
		}, func() {
			withheld := chain.Header{Body: getLatest(1).Body, Creator: 3}
			withheld.Sign(hostile.signer)
			checkpoint := &chain.Checkpoint{Block: getLatest(1).Finalized.Header, Certificate: &chain.Certificate{
				Commit: honest.store.GetLastCommit(), Headers: []*chain.Header{&getLatest(1).Header, &getLatest(2).Header, &withheld},
			}}
			r.sendMessage(hostile, lagging, wire.Encode(1, &wire.Checkpoint{Checkpoint: checkpoint}))
			r.runWhen(func() bool { return lagging.getStatus().Counters.CatchUps > 0 }, func() {
				if r.frontier.era != 0 {
					t.Error("an honest validator has completed the checkpoint itself")
				}
				r.dropsMessage = nil
				hostile.downCount++
				hostile.stopProcess(false)
			})
		})
	}
	runChecked(t, scenario)
}

// secondCheckpointWithholder is a checkpointWithholder from era 1 on, in which it holds its lease.
type secondCheckpointWithholder struct{ honestBehavior }

func (secondCheckpointWithholder) WrapApplication(inner application.Application) application.Application {
	return falseLaterCommit{inner}
}

type falseLaterCommit struct{ application.Application }

func (a falseLaterCommit) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	if block.Era == 0 {
		return a.Application.Execute(block, payload)
	}
	return falseLastCommit(a).Execute(block, payload)
}

// Validator 3 restarts. The other holders are a quorum only with validator 0, which keeps the rounds going and the era from ending.
func TestHostileHolderDoesNotDelayTheResumptionOfARestartedValidator(t *testing.T) {
	t.Parallel()
	scenario := newDefaultTimingScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.MinDuration = 200, 10*time.Second
	scenario.Nodes[0].NewBehavior = func(Environment) Behavior { return secondCheckpointWithholder{} }
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: 3 * time.Second, Duration: 100 * time.Millisecond}}
	hasResumed := false
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, _ []byte) bool {
			status := sender.replica.GetLeaseStatus()
			hasResumed = hasResumed || (sender.id == 3 && status.Era == 1 && status.Role == signing.StateResumed)
			return false
		}
	}
	if result := runChecked(t, scenario); !hasResumed || result.LongestGap >= signing.StallTimeout/2 {
		t.Errorf("hasResumed is %t after a gap of %s, expected a resumption within %s", hasResumed, result.LongestGap, signing.StallTimeout/2)
	}
}

// A leader sends each validator its own fork of a proposal. The bandwidth is 2 MiB/s at 300 validators,
// scaled by the square of validatorCount.
func TestLongKnownIssuePrivateProposalsDelayTheResumption(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	const validatorCount, attackerCount = 60, 19
	scenario := newDefaultTimingScenario(1, validatorCount)
	for index := range scenario.Nodes {
		scenario.Nodes[index].Bandwidth = (2 << 20) * validatorCount * validatorCount / (300 * 300)
	}
	// Without attackers, this bandwidth meets MaxResumeTime.
	runChecked(t, scenario)
	for index := range attackerCount {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"private_proposals"}, ForksPerRound: validatorCount})
	}
	result := Run(scenario, Options{})
	requireFault(t, result, "private_proposals")
	testutil.ExpectFailure(t, "private proposals on low-bandwidth uplinks delay the resumption beyond 10 s", func() error {
		if result.Violation == nil {
			return nil
		}
		if result.Violation.Check != CheckResumption {
			t.Fatal(result.Violation)
		}
		return result.Violation
	})
}

// Hostile validators with almost a third of the weight count in rounds and in no certificate, partly beside restarted validators.
func TestAttackScenariosThatResumedAfterElevenRoundsResumeInTime(t *testing.T) {
	t.Parallel()
	for _, scenario := range []*Scenario{GenerateAttackScenario(94000064, 100), GenerateAttackScenario(131000318, 0), GenerateAttackScenario(94008922, 25)} {
		scenario.StopsAtResumption = true
		runChecked(t, scenario)
	}
}

// Eight of 25 validators sign no certificate, so each one needs the validator that has restarted. So do the
// endorsements of a tip, for which some honest validators wait in one round.
func TestLongRestartBesideAHostileThirdResumesInTime(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	runSchedules(t, 94008922, 25, 60)
}

// Four validators restart beside a third with bloated_units. The honest holders are no quorum without the reports of the other three.
func TestRestartedValidatorsCountInEachOthersStall(t *testing.T) {
	t.Parallel()
	runSchedules(t, 3020273, 0, 3)
}

// runSchedules runs one attack scenario up to its resumption, with scheduleCount message schedules.
func runSchedules(t *testing.T, scenarioSeed uint64, validatorCount int, scheduleCount uint64) {
	t.Helper()
	for seed := range scheduleCount {
		scenario := GenerateAttackScenario(scenarioSeed, validatorCount)
		scenario.Seed, scenario.StopsAtResumption = seed, true
		if result := runChecked(t, scenario); len(result.FaultCounts) < 2 {
			t.Fatalf("schedule %d has the faults %v, expected a restart and an attack", seed, result.FaultCounts)
		}
	}
}
