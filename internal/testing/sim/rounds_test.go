package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestDifferentCertificatesStartOneEra(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 10)
	scenario.Jitter = 40 * time.Millisecond
	certificates, eraIDs := map[string]bool{}, map[chain.Hash]bool{}
	scenario.script = func(r *run) {
		// The first leader with a checkpoint keeps it, so the next one collects another.
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			proposal := r.decodeProposal(message)
			isLastBundle := proposal != nil && sender.getStatus().Era == 0 && countFinalizers(proposal, sender) >= 7
			return len(certificates) < 2 && (isLastBundle || message[0] == wire.KindCheckpoint)
		}
		for _, subject := range r.nodes {
			r.runWhen(func() bool { return subject.getStatus().Era == 1 && subject.store.GetLatestCheckpoint() != nil }, func() {
				certificates[string(subject.store.GetLatestCheckpoint().Certificate.Append(nil))] = true
				eraIDs[subject.replica.GetCore().GetDAG().Start.ID] = true
			})
		}
	}
	if runChecked(t, scenario); len(certificates) < 2 || len(eraIDs) != 1 {
		t.Errorf("%d certificates and %d era ids, expected several and one", len(certificates), len(eraIDs))
	}
}

func TestCheckpointCompletedForOneNodeReachesAll(t *testing.T) {
	t.Parallel()
	scenario, droppedCount := NewScenario(1, 7), 0
	scenario.script = func(r *run) {
		// A leader that has completed the checkpoint sends its last bundle to one peer.
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			proposal := r.decodeProposal(message)
			isDropped := proposal != nil && receiver.id != (sender.id+1)%7 && countFinalizers(proposal, sender) >= 5
			if isDropped {
				droppedCount++
			}
			return isDropped
		}
	}
	if result := runChecked(t, scenario); droppedCount == 0 || result.Traffic[wire.KindCheckpoint].MessageCount == 0 {
		t.Errorf("dropped %d bundles and served %d checkpoints, expected some of each", droppedCount, result.Traffic[wire.KindCheckpoint].MessageCount)
	}
}

// countFinalizers returns the number of units in the bundle that name the era's last block as finalized.
func countFinalizers(proposal *wire.Proposal, sender *node) (count int) {
	for _, item := range proposal.Batch {
		unit, unitCount := item.Unit, 1
		if item.Column != nil {
			unit, unitCount = item.Column.Template, item.Column.CountUnits()
		}
		if sender.replica.GetCore().GetDAG().FindBlock(unit.Header.Body.Finalized).IsLastOfEra() {
			count += unitCount
		}
	}
	return count
}

// divergentBehavior executes every block from height 3 on to another commit than its peers.
type divergentBehavior struct{ honestBehavior }

type divergentApplication struct{ application.Application }

func (divergentBehavior) WrapApplication(inner application.Application) application.Application {
	return divergentApplication{inner}
}

func (a divergentApplication) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	if block.Height == 3 {
		payload = testkit.NewPayload("entry that no block has")
	}
	return a.Application.Execute(block, payload)
}

func TestFalseCommitHashHaltsOnlyItsSigner(t *testing.T) {
	t.Parallel()
	scenario, reason := NewScenario(1, 7), ""
	scenario.Nodes[2].NewBehavior = func(Environment) Behavior { return divergentBehavior{} }
	scenario.script = func(r *run) {
		r.runWhen(func() bool { return r.nodes[2].getStatus().State == replica.StateHalted }, func() { reason = r.nodes[2].getStatus().Reason })
	}
	if runChecked(t, scenario); !strings.Contains(reason, "commit hash") {
		t.Errorf("validator 2 halted because %q, expected another commit hash", reason)
	}
}

func TestRoundsWithoutCertificateSlowDown(t *testing.T) {
	t.Parallel()
	// With validator 0 stopped, every quorum includes validator 3, which never advances finalized.
	scenario := NewScenario(1, 4)
	scenario.AddAttacker(3, Attack{Behaviors: []string{"stubborn_voter"}})
	scenario.SubmitInterval = time.Second
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: 300 * time.Millisecond, Duration: 4 * time.Minute}}
	var rounds []chain.Round
	scenario.script = func(r *run) {
		for _, at := range []time.Duration{2 * time.Minute, 4 * time.Minute} {
			r.scheduleAction(at, func() { rounds = append(rounds, r.nodes[1].getStatus().Round) })
		}
	}
	if runChecked(t, scenario); rounds[0] < 15 || rounds[1] > rounds[0]+6 {
		t.Errorf("rounds %v after 2 and 4 minutes, expected at least 15 and then at most 6 more", rounds)
	}
}

func TestValidatorMissesAWindowOfBundles(t *testing.T) {
	t.Parallel()
	for _, kind := range []FaultKind{FaultDropInbound, FaultDropOutbound} {
		scenario := newLongEraScenario(7)
		var missedRounds int
		var status replica.Status
		scenario.script = func(r *run) {
			r.runAt(500*time.Millisecond, func() {
				firstRoundCount := r.roundCount
				r.addFault(Fault{Kind: kind, Nodes: []int{3}, Duration: 2 * time.Second})
				r.runAt(r.now+2*time.Second, func() { missedRounds = r.roundCount - firstRoundCount })
			})
			r.runWhen(func() bool { return r.frontier.round == 39 }, func() {
				if r.nodes[0].replica.GetCore().GetValidatorView(3).IsActive {
					status = r.nodes[3].getStatus()
				}
			})
		}
		runChecked(t, scenario)
		if uint32(missedRounds) <= scenario.Parameters.Window || status.State != replica.StateVoting {
			t.Errorf("%s for %d rounds left validator 3 in state %q, expected more than a window and an active voter in that era", kind, missedRounds, status.State)
		}
	}
}

func TestStaleProposalChangesNoVote(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(7)
	var stale *chain.Block
	var replacement chain.Commit
	scenario.script = func(r *run) {
		var leader *node
		var withheld []byte
		// The first leader of round 5 is cut off with its proposal until another block is final at that height.
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if stale == nil && r.getProposalRound(message) == 5 {
				leader, withheld, stale = sender, message, r.decodeProposal(message).GetUnit().Block
			}
			return sender == leader
		}
		r.runWhen(func() bool { return stale != nil && r.finalHeight > stale.Height }, func() {
			r.dropsMessage, replacement = nil, r.commits[stale.Height]
			for _, receiver := range r.nodes {
				if receiver != leader {
					r.sendMessage(leader, receiver, withheld)
				}
			}
		})
	}
	if runChecked(t, scenario); replacement.Height != stale.Height || replacement.BlockID == stale.ID {
		t.Errorf("block %s is final at height %d, expected another block than the stale one", replacement.BlockID, stale.Height)
	}
}

func TestPartialBundleIsFollowedByAStall(t *testing.T) {
	t.Parallel()
	for receiverCount := 1; receiverCount < 6; receiverCount++ {
		scenario := newLongEraScenario(7)
		scenario.script = func(r *run) {
			// Round 5 reaches some validators, and nobody gets the proposals of rounds 6 and 7.
			r.dropsMessage = func(_, receiver *node, message []byte) bool {
				if message[0] == wire.KindUnitResponse {
					// A fetch after the first timeout would repair the round without a stall.
					return r.frontier.era == 0 && r.frontier.round >= 5 && r.frontier.round <= 7 && receiver.replica.GetStatus().Attempt < pacemaker.StalledAttempt
				}
				round := r.getProposalRound(message)
				return r.frontier.era == 0 && ((round == 5 && int(receiver.id) >= receiverCount) || round == 6 || round == 7)
			}
			r.runWhen(func() bool { return r.frontier.round >= 6 }, func() {
				r.addFault(Fault{Kind: FaultDropOutbound, Nodes: listIndexes(0, receiverCount), Duration: 2 * time.Second})
			})
		}
		if result := runChecked(t, scenario); result.StallCount == 0 {
			t.Errorf("with %d receivers no round stalled", receiverCount)
		}
	}
}

func TestWithheldPayloadIsNeverFinal(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(7)
	scenario.SubmitInterval = 5 * time.Millisecond
	scenario.markByzantine(2)
	var withheld []*chain.Block
	var commits map[chain.Height]chain.Commit
	scenario.script = func(r *run) {
		commits = r.commits
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			proposal := r.decodeProposal(message)
			if sender.id != 2 || proposal == nil || len(proposal.Payload) == 0 {
				return sender.id == 2 && message[0] == wire.KindPayloadResponse
			}
			block := proposal.GetUnit().Block
			withheld, proposal.Payload = append(withheld, block), nil
			r.sendMessage(sender, receiver, wire.Encode(block.Era, proposal))
			return true
		}
	}
	result := runChecked(t, scenario)
	isFinal := slices.ContainsFunc(withheld, func(block *chain.Block) bool { return commits[block.Height].BlockID == block.ID })
	if len(withheld) == 0 || isFinal || result.LongestGap > 2*time.Second {
		t.Errorf("%d withheld proposals, any final: %t, longest finality gap %s", len(withheld), isFinal, result.LongestGap)
	}
}

func TestUnevenWeightsDecideWhichSideContinues(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name      string
		weights   []chain.Weight
		side      []int
		continues bool
	}{
		{"one validator holds a quorum", []chain.Weight{1, 9, 1, 1, 1}, []int{1}, true},
		{"one validator holds two-thirds", []chain.Weight{1, 8, 1, 1, 1}, []int{1}, false},
		{"adjacent validators are absent", slices.Repeat([]chain.Weight{1}, 10), listIndexes(3, 7), true},
		{"65 to 35", slices.Repeat([]chain.Weight{1}, 20), listIndexes(0, 13), false},
		{"50 to 50", slices.Repeat([]chain.Weight{1}, 6), listIndexes(0, 3), false},
	} {
		scenario := NewScenario(1, len(testCase.weights))
		for index, weight := range testCase.weights {
			scenario.Nodes[index].Weight = weight
		}
		scenario.EraChanges = 1
		scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: testCase.side, Start: time.Second, Duration: 6 * time.Second}}
		var heights []chain.Height
		scenario.script = func(r *run) {
			for _, at := range []time.Duration{3 * time.Second, 7 * time.Second} {
				r.runAt(at, func() { heights = append(heights, r.finalHeight) })
			}
		}
		if runChecked(t, scenario); (heights[1] > heights[0]) != testCase.continues {
			t.Errorf("%s: final heights %v during the partition, expected growth: %t", testCase.name, heights, testCase.continues)
		}
	}
}

func TestLongPartitionNeitherGrowsNorSpins(t *testing.T) {
	t.Parallel()
	for _, kind := range []FaultKind{FaultPartition, FaultCutInbound, FaultDropOutbound} {
		scenario := NewScenario(1, 6)
		scenario.Faults = []Fault{{Kind: kind, Nodes: listIndexes(0, 3), Start: time.Second, Duration: 5 * time.Minute}}
		if result := runChecked(t, scenario); result.LongIsolationCount < 3 {
			t.Errorf("%s: %d nodes were checked without a quorum, expected at least 3", kind, result.LongIsolationCount)
		}
	}
}
