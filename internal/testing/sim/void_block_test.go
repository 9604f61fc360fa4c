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

// voidProposer follows the protocol, but adds a forged entry to each of its payloads.
type voidProposer struct{ honestBehavior }

func (voidProposer) WrapApplication(inner application.Application) application.Application {
	return voidApplication{inner}
}

type voidApplication struct{ application.Application }

func (a voidApplication) BuildPayload(
	unexecuted []application.Payload, maxBytes int,
) (application.Payload, []transport.PeerID) {
	honest, _ := a.Application.BuildPayload(unexecuted, maxBytes)
	return testkit.NewPayload(append(honest.(*testkit.Payload).Entries, testkit.ForgedPrefix)...), nil
}

// A void block is on time and of the usual size, but orders nothing and hides its entries from the next leader.
func TestValidatorsComplainOfAVoidBlock(t *testing.T) {
	t.Parallel()
	const hostileIndex = 3
	scenario := newLongEraScenario(7)
	scenario.Nodes[hostileIndex].NewBehavior = func(Environment) Behavior { return voidProposer{} }
	blocks := map[chain.Round]*chain.Block{}
	var voidRound chain.Round
	scenario.script = func(r *run) {
		for index := range 200 {
			r.runAt(time.Duration(index)*10*time.Millisecond, func() { r.nodes[0].application.Submit(fmt.Sprint(index)) })
		}
		r.dropsMessage = func(_, _ *node, message []byte) bool {
			proposal := r.decodeProposal(message)
			if proposal == nil || proposal.GetUnit().Block == nil || proposal.GetUnit().Block.Era != 0 {
				return false
			}
			block := proposal.GetUnit().Block
			blocks[block.Round] = block
			if block.Proposer == hostileIndex && voidRound == 0 {
				voidRound = block.Round
			}
			return false
		}
	}
	runChecked(t, scenario)
	const age = 3
	reporting := blocks[voidRound+age]
	if voidRound == 0 || reporting == nil || reporting.Proposer == hostileIndex {
		t.Fatalf("no honest block follows a void block of round %d at age %d", voidRound, age)
	}
	if !slices.ContainsFunc(reporting.Complaints, func(complaint chain.Complaint) bool { return complaint.GetAge() == age }) {
		t.Errorf("complaints of round %d are %v, expected one of round %d", reporting.Round, reporting.Complaints, voidRound)
	}
}
