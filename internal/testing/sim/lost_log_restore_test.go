package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// runRestoreWithoutLog deletes the log of a validator that has reported a block with only a summit proof. The validator
// returns after its peers have pruned that block. The results are its final store and the block's height.
func runRestoreWithoutLog(t *testing.T) (store *blockstore.Store, reportedHeight chain.Height) {
	t.Helper()
	scenario := newPruningScenario()
	scenario.Nodes[0].DiskCap = largeDiskCap
	var subject *node
	scenario.script = func(r *run) {
		subject = r.nodes[0]
		r.runWhen(func() bool {
			// Peers keep the certificate of a snapshot's height after they have pruned its block.
			return r.now > 2*time.Second && subject.heights[1] > subject.store.GetLatestCertificate().Commit.Height &&
				uint64(subject.heights[1])%uint64(scenario.Parameters.SnapshotInterval) == 2
		}, func() {
			reportedHeight = subject.heights[1]
			r.remainingFaults++
			r.beginFault(Fault{Kind: FaultWipeLog, Nodes: []int{0}, Start: r.now, Duration: 20 * time.Second})
		})
	}
	runChecked(t, scenario)
	if gap, _ := subject.store.ListGaps().FindNext(reportedHeight + 1); gap.First == 0 || gap.First > reportedHeight+1 {
		t.Fatalf("the gaps are %s, expected one after block %d", subject.store.ListGaps(), reportedHeight)
	}
	return subject.store, reportedHeight
}

func TestRestoreKeepsTheReportedBlocksOfALostLog(t *testing.T) {
	t.Parallel()
	if store, reportedHeight := runRestoreWithoutLog(t); !store.HasBlock(reportedHeight) {
		t.Errorf("the stored heights are %s, expected the reported block %d", store.ListRanges(), reportedHeight)
	}
}

func TestKnownIssueLastBlockOfALostLogHasNoProof(t *testing.T) {
	t.Parallel()
	store, reportedHeight := runRestoreWithoutLog(t)
	testutil.ExpectFailure(t, "only the lost log held a proof of the block", func() error {
		if _, err := store.FindCertificate(reportedHeight, 1); err != nil {
			return fmt.Errorf("block %d has no proof: %w", reportedHeight, err)
		}
		return nil
	})
}
