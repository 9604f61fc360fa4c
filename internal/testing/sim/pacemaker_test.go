package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// scriptedRound is the round of era 0 in which the scripts of this file act.
const scriptedRound = 8

func (n *node) getDAG() *dag.DAG { return n.replica.GetCore().GetDAG() }

// runPartialProposal lets the first proposal of scriptedRound reach only the validators for which
// isServed holds. Its leader sends nothing else in that round and the next, and the
// first three unit requests after it go to peers that do not respond.
func runPartialProposal(t *testing.T, isServed func(receiver *node, isNextLeader bool) bool) *Result {
	t.Helper()
	scenario, droppedCount, requestCount := newLongEraScenario(22), 0, 0
	scenario.SubmitInterval = 10 * time.Millisecond
	var block *chain.Block
	var commits map[chain.Height]chain.Commit
	scenario.script = func(r *run) {
		commits = r.commits
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			if block == nil && r.getProposalRound(message) == scriptedRound {
				block = r.decodeProposal(message).GetUnit().Block
			}
			if block != nil && message[0] == wire.KindUnitRequest && requestCount < 3 {
				requestCount++
				return true
			}
			if block == nil || sender != r.nodes[block.Proposer] || r.finalHeight >= block.Height {
				return false
			}
			next, _ := receiver.replica.GetCore().FindFirstLeader(scriptedRound + 1)
			if message[0] == wire.KindProposal && isServed(receiver, receiver == r.nodes[next]) {
				return false
			}
			droppedCount++
			return true
		}
	}
	result := runChecked(t, scenario)
	if droppedCount == 0 || commits[block.Height].BlockID != block.ID {
		t.Errorf("dropped %d messages, expected some, and a final block of round %d", droppedCount, scriptedRound)
	}
	return result
}

func TestExcludedNextLeaderKeepsItsTurn(t *testing.T) {
	t.Parallel()
	result := runPartialProposal(t, func(_ *node, isNextLeader bool) bool { return !isNextLeader })
	if result.FetchedUnitCount == 0 || result.LeaderTimeoutCount != 0 {
		t.Errorf(
			"%d fetched units and %d timeouts, expected some and none",
			result.FetchedUnitCount,
			result.LeaderTimeoutCount,
		)
	}
}

func TestLeaderWithoutAQuorumPassesOnTheProposal(t *testing.T) {
	t.Parallel()
	result := runPartialProposal(
		t,
		func(receiver *node, isNextLeader bool) bool { return isNextLeader || receiver.id < 9 },
	)
	// A fetch of the proposal has at least a quorum of units.
	if result.FetchedUnitCount >= 15 || result.StallCount != 0 {
		t.Errorf(
			"%d fetched units and %d stalls, expected under 15 and none",
			result.FetchedUnitCount,
			result.StallCount,
		)
	}
}

func TestRoundWhoseLeadersAllFailIsClosed(t *testing.T) {
	t.Parallel()
	scenario, witnessCount := newLongEraScenario(52), 0
	scenario.Parameters.EraRounds, scenario.StopsAtResumption = 2*scriptedRound, true
	scenario.script = func(r *run) {
		var leaders []int
		for _, leader := range schedule.New(r.network, r.network.GetEraStart(nil)).GetLeaders(scriptedRound) {
			leaders = append(leaders, int(leader))
		}
		r.runWhen(func() bool { return r.frontier.round == scriptedRound-2 }, func() {
			r.addFault(Fault{Kind: FaultPause, Nodes: leaders, Duration: 12 * time.Second})
			r.runAt(r.now+11*time.Second, func() {
				if r.finalHeight < scriptedRound {
					t.Errorf("height is %d while %d leaders are paused, expected progress", r.finalHeight, len(leaders))
				}
			})
		})
		r.runWhen(func() bool { return r.frontier.round > scriptedRound+1 }, func() {
			for _, subject := range r.nodes {
				isClosing := func(unit *dag.Unit) bool {
					return unit.Body.GetSlot() == chain.NewSlot(scriptedRound, chain.PhaseWitness)
				}
				if slices.ContainsFunc(subject.getDAG().GetChain(chain.ValidatorIndex(subject.id)), isClosing) {
					witnessCount++
				}
			}
		})
	}
	if runChecked(t, scenario); witnessCount < 35 {
		t.Errorf("%d validators closed round %d with a witness, expected a quorum", witnessCount, scriptedRound)
	}
}

func TestProposalWithoutABlockIsNotConfirmed(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(4)
	scenario.markByzantine(0)
	scenario.script = func(r *run) {
		var sent *chain.Header
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if proposal := r.decodeProposal(message); sent == nil && sender.id == 0 && proposal != nil {
				unit, body := proposal.GetUnit(), *proposal.GetUnit().Header.Body
				body.HasBlock, body.Vote = false, unit.Block.Parent
				unit.Header.Body, unit.Block = body.Seal(r.network.ChainID), nil
				proposal.Payload, sent = nil, &unit.Header
				unit.Header.Sign(sender.signer)
				for _, receiver := range r.nodes[1:] {
					r.sendMessage(sender, receiver, wire.Encode(0, proposal))
				}
			}
			return sent != nil && sender.id == 0
		}
		r.runWhen(func() bool { return sent != nil && r.frontier.round > sent.Body.Round+2 }, func() {
			graph := r.nodes[1].getDAG()
			isOfRound := func(block *dag.Block) bool { return block.Header.Round == sent.Body.Round }
			if graph.FindUnit(0, sent.Sequence, sent.ID) == nil ||
				!slices.ContainsFunc(graph.GetLatest(1).Vote.ListAbove(0), isOfRound) {
				t.Errorf(
					"expected an accepted proposal without a block, and a backup leader's block of round %d",
					sent.Body.Round,
				)
			}
		})
	}
	runChecked(t, scenario)
}

// The quorum needs validator 3, which withholds the checkpoint. Twelve light validators return from
// absence one after another, and then the honest validator 0 does.
func TestReturningValidatorsCannotResetTheBackoff(t *testing.T) {
	t.Parallel()
	const lightCount, returnInterval, maxRoundCount = 12, 20 * time.Second, 50
	scenario := NewScenario(1, 4+lightCount)
	scenario.Parameters.EraRounds, scenario.Timing, scenario.EraChanges = 16, consensus.GetDefaultTiming(), 1
	for index, weight := range []chain.Weight{210, 320, 320, 138} {
		scenario.Nodes[index].Weight = weight
	}
	scenario.Nodes[3].NewBehavior = func(Environment) Behavior { return checkpointWithholder{} }
	const healTime = (lightCount + 1) * returnInterval
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: time.Millisecond, Duration: healTime}}
	for offset := range lightCount {
		scenario.Faults = append(scenario.Faults, Fault{
			Kind: FaultKill, Nodes: []int{4 + offset}, Start: time.Millisecond,
			Duration: time.Duration(offset+1) * returnInterval,
		})
	}
	scenario.SubmitInterval = time.Second
	scenario.script = func(r *run) {
		r.scheduleAction(healTime, func() {
			for index := range chain.ValidatorIndex(lightCount) {
				if r.nodes[1].getDAG().GetLatest(4+index) == nil {
					t.Errorf("validator %d has no unit, expected a return", 4+index)
				}
			}
			if overrun := r.frontier.round - scenario.Parameters.EraRounds; r.frontier.era != 0 ||
				overrun > maxRoundCount {
				t.Errorf("reached %+v, expected at most %d rounds after the end of era 0", r.frontier, maxRoundCount)
			}
		})
	}
	runChecked(t, scenario)
}

func TestOmittedUnitsSkipOnlyAFewLeaders(t *testing.T) {
	t.Parallel()
	const omittedCount, expectedRank = 6, 3
	scenario := newLongEraScenario(31)
	scenario.StopsAtResumption = true
	scenario.script = func(r *run) {
		// In era 0 they would all have lease requests, and so be skipped beyond the limit.
		start := r.network.GetEraStart(nil)
		start.Era = 1
		scheduled := schedule.New(r.network, start).GetLeaders(scriptedRound)
		r.dropsMessage = func(sender, _ *node, _ []byte) bool {
			return r.frontier.era == 1 && r.frontier.round >= 2 && slices.Contains(scheduled[:omittedCount], chain.ValidatorIndex(sender.id))
		}
		subject := r.nodes[scheduled[omittedCount]]
		r.runWhen(func() bool { return subject.getStatus().Era == 1 && subject.getStatus().Round == scriptedRound }, func() {
			leader, _ := subject.replica.GetCore().FindLeader()
			if rank := slices.Index(scheduled, leader); rank != expectedRank {
				t.Errorf("the first awaited leader has rank %d, expected %d", rank, expectedRank)
			}
			r.dropsMessage = nil
		})
	}
	runChecked(t, scenario)
}
