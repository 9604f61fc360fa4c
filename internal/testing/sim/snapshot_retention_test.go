package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// newDistantRestoreScenario stops validator 3, which is 250 ms from its peers, until they have pruned its next block.
// Validator 0 is a quorum alone, so rounds take about 25 ms.
func newDistantRestoreScenario(snapshotInterval chain.Height) *Scenario {
	scenario := newPruningScenario()
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval = 8, snapshotInterval
	scenario.Timing.MinRound, scenario.Timing.IdleRound = 25*time.Millisecond, 25*time.Millisecond
	scenario.Nodes[0].Weight, scenario.Nodes[3].Latency = 100, 250*time.Millisecond
	for index := range scenario.Nodes {
		scenario.Nodes[index].DiskCap = 1
	}
	outageDuration := 20*time.Second + 3*time.Duration(snapshotInterval)*scenario.Timing.MinRound
	scenario.Faults = []Fault{{Kind: FaultPowerLoss, Nodes: []int{3}, Start: time.Second, Duration: outageDuration}}
	return scenario
}

func TestLongDistantRestoreFinishesWithTheDefaultSnapshotInterval(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	scenario := newDistantRestoreScenario(chain.GetDefaultParameters().SnapshotInterval)
	scenario.Parameters.EraRounds = chain.GetDefaultParameters().EraRounds
	var subject *node
	scenario.script = func(r *run) { subject = r.nodes[3] }
	runChecked(t, scenario)
	if gap, _ := subject.store.ListGaps().FindNext(1); gap.First == 0 {
		t.Errorf("the stored heights are %s, expected a gap below a restored snapshot", subject.store.ListRanges())
	}
}

// Peers keep a snapshot for about 300 ms, which is less than a round trip of validator 3. A restore needs at least two.
func TestLongKnownIssueSnapshotsExpireBeforeARestoreFinishes(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	testutil.ExpectFailure(t, "peers delete each snapshot before a validator has fetched its chunks", func() error {
		violation := Run(newDistantRestoreScenario(4), Options{}).Violation
		if violation == nil {
			return nil
		}
		if violation.Check != CheckProgress {
			t.Fatal(violation)
		}
		return violation
	})
}
