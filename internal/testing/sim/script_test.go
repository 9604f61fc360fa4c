package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// runAt calls action at the virtual time at.
func (r *run) runAt(at time.Duration, action func()) {
	r.runWhen(func() bool { return r.now >= at }, action)
}

// firstGrantTime is a time at which a network of NewScenario has just entered era 1, in which each validator holds its first lease.
const firstGrantTime = 2200 * time.Millisecond

// addFault begins fault now.
func (r *run) addFault(fault Fault) {
	fault.Start = r.now
	r.remainingFaults++
	r.beginFault(fault)
}

// sendMessage sends encoded on behalf of sender.
func (r *run) sendMessage(sender, receiver *node, encoded []byte) {
	r.scheduleEvent(r.now, event{node: receiver, message: encoded, sender: sender.id, id: receiver.links[sender.id].connectionID})
}

// getStatus returns the zero status for a stopped node.
func (n *node) getStatus() replica.Status {
	if !n.isRunning() {
		return replica.Status{}
	}
	return n.replica.GetStatus()
}

// decodeProposal returns nil unless encoded is a proposal.
func (r *run) decodeProposal(encoded []byte) *wire.Proposal {
	if encoded[0] != wire.KindProposal {
		return nil
	}
	_, message, err := wire.Decode(r.network, encoded)
	if err != nil {
		panic(err)
	}
	return message.(*wire.Proposal)
}

// decodeLeaseRequest returns nil unless encoded is a lease request.
func (r *run) decodeLeaseRequest(encoded []byte) *chain.LeaseRequest {
	if encoded[0] != wire.KindLeaseRequest {
		return nil
	}
	_, message, err := wire.Decode(r.network, encoded)
	if err != nil {
		panic(err)
	}
	return message.(*wire.LeaseRequest).Request
}

// getProposalRound returns the round of a proposal message, or 0 for any other message.
func (r *run) getProposalRound(encoded []byte) chain.Round {
	if proposal := r.decodeProposal(encoded); proposal != nil {
		return proposal.GetUnit().Header.Body.Round
	}
	return 0
}

// secondEraTime is a time early in era 1. The requests for the first leases end era 0 at round 16.
const secondEraTime = 3 * time.Second

// moveToSecondEra delays the faults and attacks by secondEraTime, for a test that needs an era of full length.
func (s *Scenario) moveToSecondEra() *Scenario {
	s.MinDuration += secondEraTime
	for index := range s.Faults {
		s.Faults[index].Start += secondEraTime
	}
	for index, spec := range s.Nodes {
		if spec.Attack != nil {
			attack := *spec.Attack
			attack.Start += secondEraTime
			s.AddAttacker(index, attack)
		}
	}
	return s
}

// newLongEraScenario returns a network whose eras outlast the scripts, unless lease requests end them.
func newLongEraScenario(validatorCount int) *Scenario {
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.EraChanges, scenario.MinDuration = 40, 1, firstGrantTime
	return scenario
}

// markByzantine exempts node index from the checks and counts its weight as hostile.
func (s *Scenario) markByzantine(index int) {
	s.Nodes[index].NewBehavior = func(Environment) Behavior { return honestBehavior{} }
}

func requireFault(t *testing.T, result *Result, kind FaultKind) {
	t.Helper()
	if result.FaultCounts[kind] == 0 {
		t.Fatalf("no fault of kind %s took effect", kind)
	}
}

func listIndexes(first, count int) []int {
	indexes := make([]int, count)
	for offset := range indexes {
		indexes[offset] = first + offset
	}
	return indexes
}
