package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

func TestMissedProposalAndItsPayloadTakeOneRequest(t *testing.T) {
	t.Parallel()
	const missedRound = 12
	scenario := newLongEraScenario(16)
	scenario.SubmitInterval = 2 * time.Millisecond
	var sentCounts [256]int
	var missedBytes int
	var signedRound chain.Round
	scenario.script = func(r *run) {
		var victim *node
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			if sender == victim && r.frontier.round <= missedRound+4 {
				sentCounts[message[0]]++
			}
			if victim != nil || r.getProposalRound(message) != missedRound {
				return false
			}
			for round := range chain.Round(4) {
				if leader, _ := receiver.replica.GetCore().FindFirstLeader(missedRound + round); int(leader) == int(receiver.id) {
					return false
				}
			}
			_, proposal, _ := wire.Decode(r.network, message)
			victim, missedBytes = receiver, len(proposal.(*wire.Proposal).Payload)
			return true
		}
		r.runWhen(func() bool { return r.frontier.round > missedRound+4 }, func() {
			signedRound = victim.replica.GetCore().GetValidatorView(chain.ValidatorIndex(victim.id)).LastRound
		})
	}
	runChecked(t, scenario)
	if missedBytes == 0 || signedRound < missedRound+3 {
		t.Fatalf("the validator missed %d bytes and then signed round %d, expected a payload and a return", missedBytes, signedRound)
	}
	if units, payloads := sentCounts[wire.KindUnitRequest], sentCounts[wire.KindPayloadRequest]; units != 1 || payloads != 0 {
		t.Errorf("%d unit requests and %d payload requests, expected 1 and 0", units, payloads)
	}
}
