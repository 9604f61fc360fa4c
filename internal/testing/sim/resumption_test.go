package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// scheduleCount is the number of message schedules with which each scenario runs.
	scheduleCount = 6
	// scheduleStride separates the seeds of those schedules.
	scheduleStride = 1_000_000
)

// requireResumption runs the attack scenario of seed with several message schedules, and checks
// each against limits that are stricter than MaxResumeRounds and MaxResumeTime.
func requireResumption(t *testing.T, seed uint64, maxRounds int, maxTime time.Duration) {
	t.Helper()
	for schedule := range uint64(scheduleCount) {
		scenario := GenerateAttackScenario(seed, 0)
		scenario.Seed += schedule * scheduleStride
		if result := runChecked(t, scenario); result.ResumeRounds > maxRounds || result.ResumeTime > maxTime {
			t.Errorf("seed %d, schedule %d: resumed after %d rounds and %s, expected at most %d and %s",
				seed, schedule, result.ResumeRounds, result.ResumeTime, maxRounds, maxTime)
		}
	}
}

// Each scenario exceeds its limits without the rule that it names (journal/resumption.md).
func TestResumptionKeepsItsMargin(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		seed      uint64
		maxRounds int
		maxTime   time.Duration
	}{
		{"an answer without progress is followed by the next request", 17734, MaxResumeRounds, 3500 * time.Millisecond},
		{"a lost request blocks its peer only briefly", 15949, 7, MaxResumeTime},
		{"rounds slow down while the checkpoint is overdue", 18861, 7, MaxResumeTime},
		{"a proposal that over a third has followed is eligible", 18060, MaxResumeRounds, 2800 * time.Millisecond},
		{"timeouts stay short while answers are quick", 13855, MaxResumeRounds, 5500 * time.Millisecond},
		{"overdue certificates bring full rounds", 3229, 7, MaxResumeTime},
		{"an era change with two summit levels uses full rounds", 3187, 6, MaxResumeTime},
		{"a tip request is repeated soon after an endorser returns", 23229, MaxResumeRounds, 4 * time.Second},
		{"a window request for an earlier unit is repeated", 29700, MaxResumeRounds, 6 * time.Second},
		{"a hostile peer with a clean record cannot take all requests", 229588, MaxResumeRounds, 6 * time.Second},
		{"a validator in catch-up shares its target checkpoint", 16257, MaxResumeRounds, 6 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			requireResumption(t, test.seed, test.maxRounds, test.maxTime)
		})
	}
}

// These seeds once exceeded MaxResumeRounds or MaxResumeTime.
func TestHardestAttackSeedsResume(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{23303, 67116, 84458, 5439, 9428, 55591, 67082, 68581, 72716, 98629} {
		runChecked(t, GenerateAttackScenario(seed, 0))
	}
}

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

func TestFullRoundsAfterAStallDoNotCountAsStalls(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(4)
	scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: []int{0, 1}, Start: 500 * time.Millisecond, Duration: 4 * time.Second}}
	if result := runChecked(t, scenario); result.StallCount == 0 || result.StallCount > 12 {
		t.Errorf("%d stalls, expected 1 to 12, which is at most three for each validator", result.StallCount)
	}
}

// In these seeds a hostile leader proposes no block and votes below the block that others have just confirmed.
func TestProposalWithoutBlockTakesNoVoteBack(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{883, 1093, 2149, 3289, 3361, 3669} {
		scenario := GenerateAttackScenario(seed, 4)
		scenario.script = func(r *run) {
			r.dropsMessage = func(sender, _ *node, message []byte) bool {
				if !sender.isHonest() || message[0] != wire.KindUnits {
					return false
				}
				graph := sender.replica.GetCore().GetDAG()
				unit := graph.GetLatest(chain.ValidatorIndex(sender.id))
				if unit == nil || unit.Body.Phase != chain.PhaseConfirmation || unit.PreviousUnit == nil {
					return false
				}
				if previous := unit.PreviousUnit.Vote; previous != unit.Vote && previous.Supports(unit.Vote) && graph.AllowsVote(unit.Panorama, previous) {
					t.Errorf("seed %d: validator %d took its vote back to height %d in round %d", seed, sender.id, unit.Vote.Height, unit.Body.Round)
				}
				return false
			}
		}
		runChecked(t, scenario)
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
