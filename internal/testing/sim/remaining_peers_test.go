package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// At full size, the responses of the last third are late because their handshakes still wait for the processor.
func TestKnownIssueResumptionAfterAPowerLossWaitsForTheLastPeer(t *testing.T) {
	t.Parallel()
	const validatorCount, lossTime, restartTime = 7, firstGrantTime + time.Second, firstGrantTime + 2*time.Second
	scenario := newLongEraScenario(validatorCount)
	scenario.Faults = []Fault{{Kind: FaultPowerLoss, Nodes: listIndexes(0, validatorCount), Start: lossTime, Duration: restartTime - lossTime}}
	var firstProposalTime time.Duration
	droppedCount := 0
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, encoded []byte) bool {
			if r.now >= restartTime && firstProposalTime == 0 && encoded[0] == wire.KindProposal {
				firstProposalTime = r.now
			}
			isDropped := r.now >= restartTime && firstProposalTime == 0 && sender.id == 0 && encoded[0] == wire.KindStartupResponse
			if isDropped {
				droppedCount++
			}
			return isDropped
		}
	}
	if requireFault(t, runChecked(t, scenario), FaultPowerLoss); droppedCount == 0 || firstProposalTime == 0 {
		t.Fatalf("the first proposal came at %s after %d dropped responses, expected both", firstProposalTime, droppedCount)
	}
	testutil.ExpectFailure(t, "a quorum waits 2 s for the remaining peers, which may hold a unit that reveals a disk image", func() error {
		if delay := firstProposalTime - restartTime; delay > time.Second {
			return fmt.Errorf("the first proposal came %s after the restart", delay)
		}
		return nil
	})
}
