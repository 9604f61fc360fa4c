package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// trackHomes extends the script. After the run, its result lists the nodes whose home id differs from that just before since.
func trackHomes(scenario *Scenario, since time.Duration) (listChanged func() []int) {
	var nodes []*node
	var formerIDs []chain.HomeID
	script := scenario.script
	scenario.script = func(r *run) {
		if nodes = r.nodes; script != nil {
			script(r)
		}
		r.runAt(since-2*scriptInterval, func() {
			for _, subject := range nodes {
				formerIDs = append(formerIDs, subject.getStatus().Lease.HomeID)
			}
		})
	}
	return func() (indexes []int) {
		for index, subject := range nodes {
			if subject.getStatus().Lease.HomeID != formerIDs[index] {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
}

func TestFirstBootWaitsForAQuorum(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: listIndexes(0, 3), Duration: 5 * time.Second}}
	scenario.script = func(r *run) {
		r.runAt(4*time.Second, func() {
			if status := r.nodes[6].getStatus(); status.State != replica.StateNoQuorum || status.StoredUnits != 0 {
				t.Errorf("state %s with %d units, expected no_quorum and none", status.State, status.StoredUnits)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
}

func TestPowerLossEverywhereKeepsSigningState(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		scenario := NewScenario(seed, 4)
		scenario.EraChanges = 1
		start := time.Second + time.Duration(seed)*37*time.Millisecond
		// Each validator loses power in the middle of a write, and the rest follow.
		scenario.Faults = []Fault{
			{Kind: FaultCrashAtOperation, Nodes: listIndexes(0, 4), Start: start, Duration: time.Second, Operation: 1 + int(seed%3)},
			{Kind: FaultPowerLoss, Nodes: listIndexes(0, 4), Start: start + 1500*time.Millisecond, Duration: time.Second},
		}
		changedHomes := trackHomes(scenario, start)
		if runChecked(t, scenario); len(changedHomes()) != 0 {
			t.Errorf("seed %d: validators %v have lost their home ids", seed, changedHomes())
		}
	}
}

// newPruningScenario returns a small network with short eras whose stores keep only what they must.
func newPruningScenario() *Scenario {
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval, scenario.EraChanges = 4, 4, 1
	for index := range scenario.Nodes {
		scenario.Nodes[index].DiskCap = smallDiskCap
	}
	return scenario
}

// TestCrashAtEveryDiskOperation fails each write and sync in turn, from the start of a process until it has changed eras twice.
func TestCrashAtEveryDiskOperation(t *testing.T) {
	t.Parallel()
	for name, precedingFault := range map[string]Fault{
		"recovery":             {Kind: FaultPowerLoss, Duration: 200 * time.Millisecond},
		"catch-up by snapshot": {Kind: FaultWipeDisk, Duration: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			precedingFault.Nodes, precedingFault.Start = []int{1}, 1200*time.Millisecond
			scenario, operationCount := newPruningScenario(), 0
			scenario.Faults = []Fault{precedingFault}
			scenario.script = func(r *run) {
				subject := r.nodes[1]
				r.runAt(precedingFault.Start+100*time.Millisecond, func() {
					initialCount := subject.disk.GetOperationCount()
					r.runWhen(func() bool { return subject.getStatus().Counters.Eras >= 2 }, func() { operationCount = subject.disk.GetOperationCount() - initialCount })
				})
			}
			runChecked(t, scenario)
			t.Logf("%d disk operations", operationCount)
			for operation := 1; operation <= operationCount; operation += testutil.SelectCoverage(5, 1) {
				for _, kind := range []FaultKind{FaultCrashAtOperation, FaultKillAtOperation} {
					scenario.script, scenario.Faults = nil, []Fault{precedingFault, {
						Kind: kind, Nodes: []int{1}, Start: precedingFault.Start + 100*time.Millisecond, Duration: 100 * time.Millisecond, Operation: operation,
					}}
					changedHomes := trackHomes(scenario, precedingFault.Start)
					if requireFault(t, runChecked(t, scenario), kind); precedingFault.Kind == FaultPowerLoss && len(changedHomes()) != 0 {
						t.Errorf("%s %d lost the signing state", kind, operation)
					}
				}
			}
		})
	}
}

func TestKillDuringStateFlushNeedsNoPeer(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(4)
	var reportedHeight, recoveredHeight chain.Height
	scenario.script = func(r *run) {
		subject := r.nodes[1]
		r.runAt(500*time.Millisecond, func() {
			subject.application.BeforeFlush = func() error {
				err := subject.store.Sync()
				// The second operation of a flush writes the new state.
				r.addFault(Fault{Kind: FaultKillAtOperation, Nodes: []int{1}, Operation: 2, Duration: 100 * time.Millisecond})
				r.addFault(Fault{Kind: FaultPartition, Nodes: []int{1}, Duration: time.Second})
				reportedHeight = subject.heights[1]
				r.runAt(r.now+500*time.Millisecond, func() { recoveredHeight = subject.store.GetLastCommit().Height })
				return err
			}
			r.runWhen(func() bool { return reportedHeight != 0 }, func() {})
		})
	}
	if requireFault(t, runChecked(t, scenario), FaultKillAtOperation); recoveredHeight < reportedHeight {
		t.Errorf("recovered height %d without peers, expected at least %d", recoveredHeight, reportedHeight)
	}
}

func TestLostDataNeverCausesDoubleSigning(t *testing.T) {
	t.Parallel()
	for kind, losesHomeID := range map[FaultKind]bool{
		FaultWipeDisk: true, FaultWipeLog: true, FaultDamageLog: true, FaultTruncateLog: true, FaultRestoreDisk: true,
		FaultWipeBlocks: false, FaultWipeLedger: false, FaultDiskFull: false, FaultDiskError: false,
	} {
		scenario := NewScenario(1, 4)
		scenario.Faults = []Fault{{Kind: kind, Nodes: []int{2}, Start: 1500 * time.Millisecond, Duration: 2 * time.Second, Operation: 2}}
		changedHomes := trackHomes(scenario, scenario.Faults[0].Start)
		result := runChecked(t, scenario)
		if requireFault(t, result, kind); (len(changedHomes()) != 0) != losesHomeID {
			t.Errorf("%s: validators %v have new home ids, expected one: %t", kind, changedHomes(), losesHomeID)
		}
		if kind == FaultRestoreDisk && result.DetectedRollbackCount == 0 {
			t.Error("the restored disk did not keep its signing state")
		}
	}
}

func TestWipedValidatorThatWasFirstIntoAnEra(t *testing.T) {
	t.Parallel()
	scenario, wipedIndex := NewScenario(1, 4), -1
	scenario.script = func(r *run) {
		// Nothing that the first node in era 1 sends arrives, so its peers respond to its start-up query from era 0.
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			isLastBundle := message[0] == wire.KindProposal && countFinalizers(r.decodeProposal(message), sender) >= 3
			if wipedIndex < 0 && isLastBundle {
				wipedIndex = int(sender.id)
				r.runWhen(func() bool { return sender.lastPublished.era == 1 }, func() {
					r.dropsMessage = nil
					r.addFault(Fault{Kind: FaultWipeDisk, Nodes: []int{wipedIndex}, Duration: time.Millisecond})
				})
			}
			return int(sender.id) == wipedIndex
		}
		r.runWhen(func() bool { return wipedIndex >= 0 }, func() {})
	}
	if firstEra := runChecked(t, scenario).Nodes[wipedIndex].Status.Lease.Lease.FirstEra; firstEra < 2 {
		t.Errorf("the wiped validator signs from era %d, expected era 2 or later", firstEra)
	}
}

func TestReplayOfOwnUnitsStopsNobody(t *testing.T) {
	t.Parallel()
	scenario, replayCount := NewScenario(1, 4), 0
	scenario.Faults = []Fault{{Kind: FaultWipeLog, Nodes: []int{2}, Start: 1500 * time.Millisecond, Duration: 50 * time.Millisecond}}
	scenario.script = func(r *run) {
		type bundle struct {
			leader  *node
			encoded []byte
		}
		var bundles []bundle
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			if receiver.id == 2 && (message[0] == wire.KindProposal || message[0] == wire.KindUnitResponse) {
				bundles = append(bundles, bundle{sender, message})
			}
			return false
		}
		// The bundles and responses hold the units that validator 2 signed before and after the wipe.
		for at := time.Second; at < 5*time.Second; at += 300 * time.Millisecond {
			r.runAt(at, func() {
				for _, old := range bundles {
					r.sendMessage(old.leader, r.nodes[2], old.encoded)
					replayCount++
				}
			})
		}
	}
	changedHomes := trackHomes(scenario, time.Second)
	if runChecked(t, scenario); replayCount == 0 || len(changedHomes()) != 1 {
		t.Errorf("%d replays and new home ids at %v, expected replays and lost signing state", replayCount, changedHomes())
	}
}
