package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// dataLosses each modify the disk of a stopped node.
var dataLosses = map[string]func(*testing.T, *node){
	"nothing":           func(*testing.T, *node) {},
	"blocks":            removeDirectories(blockDirectory),
	"ledger":            removeDirectories(ledgerDirectory),
	"blocks and ledger": removeDirectories(blockDirectory, ledgerDirectory),
	"bits of blocks":    damageBlockFiles,
	"bits of blocks, and ledger": func(t *testing.T, target *node) {
		damageBlockFiles(t, target)
		removeDirectories(ledgerDirectory)(t, target)
	},
}

func removeDirectories(directories ...string) func(*testing.T, *node) {
	return func(t *testing.T, target *node) {
		for _, directory := range directories {
			testutil.RequireNoError(t, storage.RemoveFiles(target.disk, directory))
		}
	}
}

func damageBlockFiles(t *testing.T, target *node) {
	names, err := target.disk.List(blockDirectory)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		path := filepath.Join(blockDirectory, name)
		content, err := storage.ReadFile(target.disk, path)
		testutil.RequireNoError(t, err)
		content[len(content)/2] ^= 1
		testutil.RequireNoError(t, storage.WriteFile(target.disk, path, content))
	}
}

// restartWithLosses kills the first len(losses) nodes, and starts each again with its entry of dataLosses.
func (r *run) restartWithLosses(t *testing.T, losses ...string) {
	r.addFault(Fault{Kind: FaultKill, Nodes: listIndexes(0, len(losses)), Duration: 200 * time.Millisecond})
	for index, loss := range losses {
		dataLosses[loss](t, r.nodes[index])
		r.nodes[index].forgetDurableState()
	}
}

// stopUntil keeps target stopped until condition holds.
func (r *run) stopUntil(target *node, condition func() bool) {
	target.downCount++
	target.stopProcess(false)
	r.runWhen(condition, func() {
		target.downCount--
		target.startProcess()
	})
}

// runAtHeight calls action once node 0 has executed the block at height.
func (r *run) runAtHeight(height chain.Height, action func()) {
	subject := r.nodes[0]
	r.runWhen(func() bool { return subject.isRunning() && subject.store.GetLastCommit().Height >= height }, action)
}

// firstEraBlockCount is the length of era 0, which ends with the first grants.
const firstEraBlockCount = 16

// newDataLossScenario has about 20 blocks in each later era, each with a payload.
func newDataLossScenario(validatorCount int, snapshotInterval chain.Height) *Scenario {
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval = 20, snapshotInterval
	scenario.SubmitInterval, scenario.EraChanges = 20*time.Millisecond, 1
	return scenario
}

func TestHalfOfTheValidatorsLoseAnyPartOfTheirData(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for first := range dataLosses {
		for second := range dataLosses {
			for _, height := range []chain.Height{19, 21, 23, 33} {
				if first > second {
					continue
				}
				t.Run(fmt.Sprintf("%s; %s; height %d", first, second, height), func(t *testing.T) {
					scenario := newDataLossScenario(4, 16)
					scenario.script = func(r *run) {
						r.runAtHeight(firstEraBlockCount+height, func() { r.restartWithLosses(t, first, second) })
					}
					requireFault(t, runChecked(t, scenario), FaultKill)
				})
			}
		}
	}
}

// No peer has a certificate above the ledger's snapshot at height 32, and none can make one alone.
func TestValidatorsThatLostTheirBlocksVoteWithoutFetchingAny(t *testing.T) {
	t.Parallel()
	for _, losses := range [][]string{{"blocks"}, {"blocks", "blocks"}, {"blocks", "blocks", "nothing", "nothing"}} {
		scenario := newDataLossScenario(len(losses), 16)
		// The checks after the heal need a validator that sends units.
		scenario.StopsAtHeal = len(losses) == 1
		scenario.script = func(r *run) {
			r.runAtHeight(45, func() {})
			r.runWhen(func() bool {
				last := r.nodes[min(1, len(losses)-1)]
				return min(r.nodes[0].store.GetLastCommit().Height, last.store.GetLastCommit().Height) > 32
			}, func() { r.restartWithLosses(t, losses...) })
		}
		if earliest := runChecked(t, scenario).Nodes[0].EarliestHeight; earliest != 33 {
			t.Errorf("%v: earliest height is %d, expected the block after the snapshot at 32", losses, earliest)
		}
	}
}

// Validator 3 stops at height 40. The ledgers of the others return to height 32, which is in the era before.
func TestLogsHoldTheOnlyPayloadsAboveTheLedger(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"blocks", "blocks and ledger"} {
		scenario := newDataLossScenario(4, 16)
		scenario.script = func(r *run) {
			isLost := false
			r.runAtHeight(40, func() { r.stopUntil(r.nodes[3], func() bool { return isLost }) })
			r.runAtHeight(47, func() { r.restartWithLosses(t, loss, loss, loss); isLost = true })
		}
		requireFault(t, runChecked(t, scenario), FaultKill)
	}
}

// The quorum needs validator 2, which needs payloads that validators 0 and 1 have executed and no longer store.
func TestLogsHoldTheOnlyPayloadsBelowTheLedger(t *testing.T) {
	t.Parallel()
	scenario := newDataLossScenario(4, 16)
	scenario.script = func(r *run) {
		isLost := false
		r.runAtHeight(41, func() { r.stopUntil(r.nodes[2], func() bool { return isLost }) })
		r.runAtHeight(51, func() {
			r.restartWithLosses(t, "blocks", "blocks")
			r.stopUntil(r.nodes[3], func() bool { return r.finalHeight > 61 })
			isLost = true
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
}

// Validator 3 holds the last payloads of era 0 without having executed them when the others lose those blocks.
func TestLaggingValidatorExecutesItsLoggedPayloadsUpToACheckpoint(t *testing.T) {
	t.Parallel()
	scenario := newDataLossScenario(4, 16)
	scenario.script = func(r *run) {
		lagging, isLost := r.nodes[3], false
		r.runWhen(func() bool {
			own := lagging.replica.GetCore().GetDAG().GetLatest(3)
			return own != nil && own.Vote.Height != 0 && own.Vote.IsLastOfEra()
		}, func() {
			height := lagging.store.GetLastCommit().Height
			r.stopUntil(lagging, func() bool { return isLost })
			r.runWhen(func() bool {
				return min(r.nodes[0].getStatus().Era, r.nodes[1].getStatus().Era, r.nodes[2].getStatus().Era) == 1
			}, func() {
				if height >= r.nodes[0].getDAG().Genesis.Height {
					t.Errorf("validator 3 stopped at height %d, expected a height below the checkpoint", height)
				}
				r.restartWithLosses(t, "blocks", "blocks", "blocks")
				isLost = true
			})
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
}

// Only validator 3 has a snapshot, and only the others have the blocks after its height.
func TestPrunedValidatorsThatLostTheirLedgersKeepTheirBlocks(t *testing.T) {
	t.Parallel()
	scenario := newDataLossScenario(4, 32)
	for index := range scenario.Nodes {
		scenario.Nodes[index].DiskCap = smallDiskCap
	}
	scenario.script = func(r *run) {
		isLost := false
		r.runAtHeight(120, func() { r.stopUntil(r.nodes[3], func() bool { return isLost }) })
		r.runAtHeight(155, func() {
			if r.nodes[0].store.GetEarliestHeight() == 1 {
				t.Error("validator 0 has pruned no block")
			}
			r.restartWithLosses(t, "ledger", "ledger", "ledger")
			isLost = true
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
}

// The blocks from the ledgers' height, 32, to the start of the era are in no validator's store or log.
func TestBlocksThatEveryValidatorLostAreNamedAndCopiedFromAnArchive(t *testing.T) {
	t.Parallel()
	scenario := newDataLossScenario(4, 16)
	archiveSpec := scenario.Nodes[0]
	archiveSpec.Weight, archiveSpec.IsArchive = 0, true
	scenario.Nodes = append(scenario.Nodes, archiveSpec)
	scenario.script = func(r *run) {
		subject, archive := r.nodes[0], r.nodes[4]
		r.runAtHeight(44, func() { r.restartWithLosses(t, "blocks", "blocks", "blocks", "blocks") })
		r.runWhen(func() bool { return strings.Contains(subject.getStatus().Reason, "has block 33 ") }, func() {
			r.restartWithLosses(t, "nothing")
			path := filepath.Join(blockDirectory, "0000000000000001.active")
			content, err := storage.ReadFile(archive.disk, path)
			testutil.RequireNoError(t, errors.Join(err, storage.WriteFile(subject.disk, path, content)))
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
}
