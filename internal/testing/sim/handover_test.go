package sim

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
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

// A quorum would wait for slow disk work that all validators do in one round.
func TestValidatorsSaveTheCheckpointAndRotateTheLogInDifferentRounds(t *testing.T) {
	t.Parallel()
	const era = 3
	scenario := NewLatencyScenario("steady", 1, 12, time.Second)
	scenario.Parameters.EraRounds = 20
	earlierHeadFiles, saveRounds, rotationRounds := map[*node][]byte{}, map[*node]chain.Round{}, map[*node]chain.Round{}
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, _ []byte) bool {
			headFile, err := storage.ReadFile(sender.disk, logDirectory+"/log")
			testutil.RequireNoError(t, err)
			// The file starts with its magic, version and salt.
			header, core := headFile[:14], sender.replica.GetCore()
			switch current := core.GetDAG().Start.Era; {
			case current < era:
				earlierHeadFiles[sender] = header
			case current == era:
				if saveRounds[sender] == 0 && sender.store.GetLatestCheckpoint().Block.Era == era-1 {
					saveRounds[sender] = core.GetRound()
				}
				if rotationRounds[sender] == 0 && !bytes.Equal(header, earlierHeadFiles[sender]) {
					rotationRounds[sender] = core.GetRound()
				}
			}
			return false
		}
	}
	measureChecked(t, scenario, time.Second)
	for name, rounds := range map[string]map[*node]chain.Round{"checkpoint": saveRounds, "rotation": rotationRounds} {
		sorted := slices.Sorted(maps.Values(rounds))
		if len(sorted) != len(scenario.Nodes) || sorted[0] < 2 || len(slices.Compact(slices.Clone(sorted))) < 5 {
			t.Errorf("the %s is complete in the rounds %v, expected one for each validator, from 2 on, and at least 5 different ones", name, sorted)
		}
	}
}
