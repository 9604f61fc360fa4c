package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

// failedRound is a round of era 1 in which the delay estimate has settled.
const failedRound = 40

// newFailedTurnScenario returns 15 validators with the shipped timing, and their schedule in era.
func newFailedTurnScenario(era chain.Era) (*Scenario, func(*run, chain.Round) []chain.ValidatorIndex) {
	return NewLatencyScenario("steady", 1, 15, time.Second), func(r *run, round chain.Round) []chain.ValidatorIndex {
		start := r.network.GetEraStart(nil)
		start.Era = era
		return schedule.New(r.network, start).GetLeaders(round)
	}
}

func TestBackupOfASilentLeaderProposesBeforeTheTimeout(t *testing.T) {
	t.Parallel()
	scenario, getLeaders := newFailedTurnScenario(1)
	var startTime, endTime time.Duration
	scenario.script = func(r *run) {
		leaders := getLeaders(r, failedRound)
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			proposal := r.decodeProposal(message)
			if proposal == nil || proposal.GetUnit().Header.Body.Era != 1 {
				return false
			}
			switch round := proposal.GetLeaderRound(); {
			case round == failedRound-1 && startTime == 0:
				startTime = r.now
			case round == failedRound && sender == r.nodes[leaders[0]]:
				return true
			case round == failedRound && sender == r.nodes[leaders[1]] && endTime == 0:
				endTime = r.now
			}
			return false
		}
	}
	if result := measureChecked(t, scenario, time.Second); startTime == 0 || endTime == 0 || result.LeaderTimeoutCount == 0 {
		t.Fatalf("proposals at %s and %s and %d timeouts, expected a backup's proposal that counts as a timeout",
			startTime, endTime, result.LeaderTimeoutCount)
	}
	if duration := endTime - startTime; duration >= scenario.Timing.MinTimeout {
		t.Errorf("the backup proposed after %s, expected under %s", duration, scenario.Timing.MinTimeout)
	}
}

func TestOversizedProposalEndsItsTurnAtOnce(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(4)
	scenario.Nodes[3].NewBehavior = func(Environment) Behavior { return oversizedProposer{} }
	var before, after replica.Status
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runWhen(func() bool {
			if !subject.isRunning() {
				return false
			}
			unit := subject.getDAG().GetLatest(3)
			if unit == nil || !unit.Body.HasBlock {
				before = subject.getStatus()
				return false
			}
			return true
		}, func() { r.runAt(r.now+5*time.Millisecond, func() { after = subject.getStatus() }) })
	}
	runChecked(t, scenario)
	if count := after.Counters.LeaderTimeouts - before.Counters.LeaderTimeouts; before.Attempt != 0 || after.Attempt != 1 || count != 0 {
		t.Errorf("attempts %d and %d with %d timeouts between, expected 0 and 1 with none", before.Attempt, after.Attempt, count)
	}
}

func TestEarlyEraEndWaitsForTheVerdictOnAMissedTurn(t *testing.T) {
	t.Parallel()
	scenario, getLeaders := newFailedTurnScenario(0)
	var silent chain.ValidatorIndex
	var start *chain.EraStart
	scenario.script = func(r *run) {
		silent = getLeaders(r, leases.MinEraRounds)[0]
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			return start == nil && sender == r.nodes[silent] && r.getProposalRound(message) == leases.MinEraRounds
		}
		r.runWhen(func() bool { return r.nodes[0].getStatus().Era == 1 }, func() { start = r.nodes[0].getDAG().Start })
	}
	measureChecked(t, scenario, time.Second)
	if round := start.Block.Round; round > 2*leases.MinEraRounds || start.Standings[silent].Suspension == 0 {
		t.Errorf("era 0 ended in round %d with standing %+v, expected an early end and a suspension", round, start.Standings[silent])
	}
}

func TestOnlyTheFirstLeaderIsSkippedForTheLastBundle(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		// The first missingCount leaders are missing from the bundle that is bundleAge rounds old.
		missingCount, expectedRank int
		bundleAge                  chain.Round
	}{{1, 0, 2}, {1, 1, 1}, {2, 0, 1}} {
		scenario, getLeaders := newFailedTurnScenario(1)
		rank, droppedCount := -1, 0
		scenario.script = func(r *run) {
			leaders := getLeaders(r, failedRound)
			r.dropsMessage = func(sender, _ *node, message []byte) bool {
				if sender.replica.GetCore() == nil || sender.getDAG().Start.Era != 1 {
					return false
				}
				senderRank := slices.Index(leaders, chain.ValidatorIndex(sender.id))
				if rank < 0 && r.getProposalRound(message) == failedRound {
					rank = senderRank
				}
				if senderRank < 0 || senderRank >= test.missingCount || message[0] != wire.KindUnits ||
					sender.replica.GetCore().GetRound() != failedRound-test.bundleAge {
					return false
				}
				droppedCount++
				return true
			}
		}
		result := measureChecked(t, scenario, time.Second)
		if rank != test.expectedRank || droppedCount != test.missingCount || result.LeaderTimeoutCount != 0 {
			t.Errorf("%+v: rank %d led after %d dropped messages and with %d timeouts, expected no timeout",
				test, rank, droppedCount, result.LeaderTimeoutCount)
		}
	}
}

func TestValidatorThatMissedABundleForwardsToTheNextLeaderToo(t *testing.T) {
	t.Parallel()
	for _, hasMissed := range []bool{false, true} {
		scenario, getLeaders := newFailedTurnScenario(1)
		var recipients, expected []chain.ValidatorIndex
		scenario.script = func(r *run) {
			var leaders []chain.ValidatorIndex
			for round := chain.Round(failedRound - 3); round <= failedRound+1; round++ {
				leaders = append(leaders, getLeaders(r, round)[0])
			}
			if expected = leaders[3:4]; hasMissed {
				expected = leaders[3:]
			}
			subject := r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return !slices.Contains(leaders, chain.ValidatorIndex(n.id)) })]
			isInRound := func(round chain.Round) bool {
				core := subject.replica.GetCore()
				return core != nil && core.GetDAG().Start.Era == 1 && core.GetRound() == round
			}
			r.runWhen(func() bool { return subject.isRunning() && isInRound(failedRound-1) }, func() {
				r.runAt(r.now+5*time.Millisecond, func() { subject.application.Submit("entry of the subject") })
			})
			r.dropsMessage = func(sender, receiver *node, message []byte) bool {
				if sender == subject && message[0] == wire.KindForward && isInRound(failedRound) {
					recipients = append(recipients, chain.ValidatorIndex(receiver.id))
				}
				return hasMissed && sender == subject && message[0] == wire.KindUnits && isInRound(failedRound-3)
			}
		}
		if measureChecked(t, scenario, time.Second); !slices.Equal(recipients, expected) {
			t.Errorf("hasMissed is %t: forwards went to %v, expected %v", hasMissed, recipients, expected)
		}
	}
}

func TestLeaderIsUrgentFromTwoRoundsBeforeItsTurn(t *testing.T) {
	t.Parallel()
	scenario, getLeaders := newFailedTurnScenario(1)
	var urgencies []consensus.Urgency
	scenario.script = func(r *run) {
		subject := r.nodes[getLeaders(r, failedRound)[0]]
		for round := chain.Round(failedRound - 2); round <= failedRound; round++ {
			r.runWhen(func() bool {
				return subject.isRunning() && subject.getStatus().Era == 1 && subject.getStatus().Round == round
			}, func() { urgencies = append(urgencies, subject.replica.GetUrgency()) })
		}
	}
	expected := []consensus.Urgency{consensus.UrgencyUpcoming, consensus.UrgencyLeading, consensus.UrgencyLeading}
	if measureChecked(t, scenario, time.Second); !slices.Equal(urgencies, expected) {
		t.Errorf("the urgencies are %v, expected %v", urgencies, expected)
	}
}

func TestRelaysDropAnOversizedProposal(t *testing.T) {
	t.Parallel()
	checkRelaysDropOversizedShards(t, 13<<20)
}

func TestRelaysDropAnOversizedProposalAfterItsRound(t *testing.T) {
	t.Parallel()
	// At this rate, most shards leave after the backup has proposed.
	checkRelaysDropOversizedShards(t, 1<<20)
}

// checkRelaysDropOversizedShards gives the hostile leader an uplink of bandwidth bytes per second.
func checkRelaysDropOversizedShards(t *testing.T, bandwidth int64) {
	t.Helper()
	const validatorCount, hostileIndex = 20, 3
	scenario := newLongEraScenario(validatorCount)
	scenario.MinDuration = 3 * time.Second
	scenario.Nodes[hostileIndex].Weight, scenario.Nodes[hostileIndex].Bandwidth = 4, bandwidth
	scenario.Nodes[hostileIndex].NewBehavior = func(Environment) Behavior { return oversizedProposer{} }
	var sentCount, relayedCount int
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if message[0] != wire.KindShard {
				return false
			}
			// The limit needs a proposal of the era.
			if shard, err := broadcast.DecodeShard(r.network, message); err == nil && shard.DataLength > oversizedPayloadBytes && shard.Key.Round > 1 {
				if sender.id == hostileIndex {
					sentCount++
				} else {
					relayedCount++
				}
			}
			return false
		}
	}
	if runChecked(t, scenario); sentCount == 0 || relayedCount != 0 {
		t.Errorf("the leader sent %d shards and relays %d, expected some and none", sentCount, relayedCount)
	}
}
