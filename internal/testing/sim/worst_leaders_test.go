package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// The successor gets the hostile proposal on time, so only its own collection shows the attack.
func TestDelayedSuccessorComplainsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	for _, behavior := range []string{"framing_leader", "staggered_leader"} {
		scenario := NewLatencyScenario("slow-leaders", 1, 15, duration)
		scenario.ReplaceBehaviors([]string{behavior})
		var delayedCount, complaintCount int
		scenario.script = func(r *run) {
			var attackRound chain.Round
			r.runAt(measurementStart, func() { attackRound = r.nodes[0].replica.GetCore().GetRound() })
			r.runAt(measurementStart+duration, func() {
				observer := r.nodes[slices.IndexFunc(r.nodes, (*node).isHonest)]
				for block := observer.replica.GetCore().GetHead(); block.Parent.Header != nil; block = block.Parent {
					header, parent := block.Header, block.Parent.Header
					if !r.nodes[header.Proposer].isHonest() || parent.Round+1 != header.Round {
						continue
					}
					isDelayed := !r.nodes[parent.Proposer].isHonest() && parent.Round > attackRound
					if isDelayed {
						delayedCount++
					}
					if isDelayed && slices.ContainsFunc(header.Complaints, isOfPreviousRound) {
						complaintCount++
					}
				}
			})
		}
		measureChecked(t, scenario, duration)
		if delayedCount == 0 || complaintCount != delayedCount {
			t.Errorf("%s: %d of %d successors complained, expected all and at least 1",
				behavior, complaintCount, delayedCount)
		}
	}
}

func isOfPreviousRound(complaint chain.Complaint) bool { return complaint.GetAge() == 1 }

const oversizedPayloadBytes = 600 << 10

// oversizedProposer follows the protocol, but ignores the limit on its payloads.
type oversizedProposer struct{ honestBehavior }

func (oversizedProposer) WrapApplication(inner application.Application) application.Application {
	return oversizedApplication{inner}
}

type oversizedApplication struct{ application.Application }

func (oversizedApplication) BuildPayload([]application.Payload, int) (application.Payload, []transport.PeerID) {
	return testkit.NewPayload(testkit.PadEntry("oversized", oversizedPayloadBytes)), nil
}

// measureLargestPayloads returns the largest payload sizes that validator 0 has seen proposed, and has voted for.
func measureLargestPayloads(t *testing.T, scenario *Scenario, backlogBytes int) (proposedSize, votedSize uint32) {
	t.Helper()
	const entryBytes = 16 << 10
	scenario.script = func(r *run) {
		for index := range backlogBytes / entryBytes {
			r.runAt(secondEraTime+time.Second, func() { r.nodes[0].application.Submit(testkit.PadEntry(fmt.Sprint(index), entryBytes)) })
		}
		r.dropsMessage = func(sender, _ *node, _ []byte) bool {
			if sender != r.nodes[0] || sender.replica.GetCore() == nil {
				return false
			}
			for _, unit := range sender.getDAG().GetUnits() {
				if block := unit.Vote.Header; block != nil {
					proposedSize = max(proposedSize, block.PayloadSize)
					if unit.Creator == chain.ValidatorIndex(sender.id) {
						votedSize = max(votedSize, block.PayloadSize)
					}
				}
			}
			return false
		}
	}
	runChecked(t, scenario)
	return proposedSize, votedSize
}

func TestSuddenLargePayloadGetsNoVote(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(4)
	scenario.Nodes[3].NewBehavior = func(Environment) Behavior { return oversizedProposer{} }
	proposedSize, votedSize := measureLargestPayloads(t, scenario, 0)
	if proposedSize < oversizedPayloadBytes || votedSize >= oversizedPayloadBytes {
		t.Errorf("payloads of %d bytes were proposed and of %d voted for, expected only the former to reach %d",
			proposedSize, votedSize, oversizedPayloadBytes)
	}
}

func TestPayloadLimitGrowsWithABacklog(t *testing.T) {
	t.Parallel()
	if _, votedSize := measureLargestPayloads(t, newLongEraScenario(4), 4<<20); votedSize < oversizedPayloadBytes {
		t.Errorf("the largest payload with a vote has %d bytes, expected at least %d", votedSize, oversizedPayloadBytes)
	}
}
