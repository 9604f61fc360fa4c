package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Validators 0 to 2 miss the proposal that completes the summit of the era's last block, and record
// evidence against validators 9 to 12, which are in that summit. The checkpoint needs all of 0 to 8.
func TestSummitIsDetectedAfterEvidenceAgainstItsSenders(t *testing.T) {
	t.Parallel()
	const laggingCount, honestCount, validatorCount, lastHeight = 3, 9, 13, 4
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.EraChanges = lastHeight, 1
	for index := honestCount; index < validatorCount; index++ {
		scenario.markByzantine(index)
	}
	var lastProposalRound chain.Round
	scenario.script = func(r *run) {
		hasSummit, isHealed := false, false
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			if r.frontier.era == 0 && sender.isHonest() {
				lastProposalRound = max(lastProposalRound, r.getProposalRound(message))
			}
			hasSummit = hasSummit || lastProposalRound == lastHeight+2
			isPartitioned := !isHealed && min(sender.id, receiver.id) < laggingCount
			return hasSummit && (isPartitioned || !sender.isHonest())
		}
		r.runWhen(func() bool { return hasSummit }, func() {
			for _, lagging := range r.nodes[:laggingCount] {
				for _, hostile := range r.nodes[honestCount:] {
					r.sendMessage(hostile, lagging, encodeFork(lagging, chain.ValidatorIndex(hostile.id)))
				}
			}
			r.runAt(r.now+3*time.Second, func() {
				isHealed = true
				for index, subject := range r.nodes[:honestCount] {
					graph, isLagging := subject.getDAG(), index < laggingCount
					hasEvidence := graph.GetFaultyWeight() == validatorCount-honestCount
					isFinal := graph.GetLatest(chain.ValidatorIndex(index)).Finalized.IsLastOfEra()
					if hasEvidence != isLagging || isFinal == isLagging {
						t.Errorf("validator %d at the heal: hasEvidence is %t and isFinal is %t, expected %t and %t",
							index, hasEvidence, isFinal, isLagging, !isLagging)
					}
				}
			})
		})
	}
	runChecked(t, scenario)
	if lastProposalRound > lastHeight+3 {
		t.Errorf("era 0 has a proposal of round %d, expected none after round %d", lastProposalRound, lastHeight+3)
	}
}
