package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The generated scenario restores two homes from file copies. The seeds select its message schedules.
func TestHomesRestoredTogetherDoNotSignTwice(t *testing.T) {
	t.Parallel()
	for seed := range testutil.SelectCoverage[uint64](20, 80) {
		scenario := GenerateScenario(3, 5)
		scenario.Seed = seed
		if result := Run(scenario, Options{}); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// runPairRestore restores validators 2 and 3, the only holders of the last units of 3. The others
// receive no units for the next 20 s, so every validator responds from a stall.
func runPairRestore(t *testing.T, validatorCount int) *Result {
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.EraChanges = 256, 1
	// Of four validators, the other two are no quorum.
	scenario.StopsAtHeal, scenario.MinDuration = validatorCount == 4, time.Minute
	scenario.script = func(r *run) {
		holder, signer := r.nodes[2], r.nodes[3]
		var holderBackup, signerBackup *memfs.FS
		takeBackups := func() { holderBackup, signerBackup = holder.disk.CopyFiles(), signer.disk.CopyFiles() }
		r.hideUnits(t, signer, holder, takeBackups, func() {
			holder.restoreDisk(holderBackup)
			signer.restoreDisk(signerBackup)
			r.dropsMessage = func(_, receiver *node, message []byte) bool {
				return receiver != holder && receiver != signer && wire.IsBoundToEra(message[0]) && message[0] != wire.KindUnitRequest
			}
			r.runAt(r.now+20*time.Second, func() { r.dropsMessage = nil })
		})
	}
	return Run(scenario, Options{})
}

func TestRestoredHolderCannotExcludeALostUnit(t *testing.T) {
	t.Parallel()
	if result := runPairRestore(t, 7); result.Violation != nil {
		t.Error(result.Violation)
	}
}

func TestThirdRestoredTogetherWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	result := runPairRestore(t, 4)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	for _, restored := range result.Nodes[2:] {
		if lease := restored.Status.Lease; lease.Role != signing.StateNeedsOverride {
			t.Errorf("a restored validator has %+v, expected needs_override", lease)
		}
	}
}
