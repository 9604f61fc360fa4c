package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// recordProposals returns the time and the unit of the first proposal of each era and round that is sent.
func recordProposals(r *run, isDropped func(unit *dag.Candidate, isFirst bool) bool) map[[2]uint64]sentProposal {
	proposals := map[[2]uint64]sentProposal{}
	r.dropsMessage = func(_, _ *node, message []byte) bool {
		proposal := r.decodeProposal(message)
		if proposal == nil {
			return false
		}
		unit := proposal.GetUnit()
		key := [2]uint64{uint64(unit.Header.Body.Era), uint64(unit.Header.Body.Round)}
		if _, isKnown := proposals[key]; !isKnown {
			proposals[key] = sentProposal{r.now, unit, len(proposal.Batch), len(proposal.Payload)}
		}
		return isDropped(unit, proposals[key].unit.Header.Creator == unit.Header.Creator)
	}
	return proposals
}

type sentProposal struct {
	time                   time.Duration
	unit                   *dag.Candidate
	itemCount, payloadSize int
}

func newHandoverScenario() *Scenario {
	scenario := NewLatencyScenario("steady", 1, 8, time.Second)
	scenario.Parameters.EraRounds = 20
	return scenario
}

func TestFirstLeaderOfAnEraProposesTheWaitingEntriesWithTheCheckpoint(t *testing.T) {
	t.Parallel()
	scenario := newHandoverScenario()
	var proposals map[[2]uint64]sentProposal
	scenario.script = func(r *run) { proposals = recordProposals(r, func(*dag.Candidate, bool) bool { return false }) }
	measureChecked(t, scenario, 2*time.Second)
	last, closing, opening := proposals[[2]uint64{2, 20}], proposals[[2]uint64{2, 23}], proposals[[2]uint64{3, 1}]
	if delay := opening.time - closing.time; closing.unit == nil || delay >= scenario.Timing.MinRound/2 || opening.itemCount != 1 {
		t.Fatalf("the first proposal has %d items and follows the checkpoint by %s, expected one item and under half a round", opening.itemCount, delay)
	}
	if opening.payloadSize < 2*last.payloadSize {
		t.Errorf("the first block has %d bytes and the last %d, expected the entries of about three rounds", opening.payloadSize, last.payloadSize)
	}
}

func TestBackupReplacesASilentFirstLeaderOfAnEraWithinTheTimeout(t *testing.T) {
	t.Parallel()
	scenario := newHandoverScenario()
	var proposals map[[2]uint64]sentProposal
	var backupAt time.Duration
	scenario.script = func(r *run) {
		proposals = recordProposals(r, func(unit *dag.Candidate, isFirst bool) bool {
			isOpening := unit.Header.Body.Era == 3 && unit.Header.Body.GetSlot() == chain.NewSlot(1, chain.PhaseProposal)
			if isOpening && !isFirst && backupAt == 0 {
				backupAt = r.now
			}
			return isOpening && isFirst
		})
	}
	measureChecked(t, scenario, 2*time.Second)
	if delay := backupAt - proposals[[2]uint64{3, 1}].time; backupAt == 0 || delay >= scenario.Timing.MinTimeout {
		t.Errorf("the backup proposed at %s, %s after the first leader, expected under %s", backupAt, delay, scenario.Timing.MinTimeout)
	}
}
