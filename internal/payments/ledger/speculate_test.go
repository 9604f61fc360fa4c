package ledger

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// speculateBlock speculates on the block at height, checks its commit and reports whether it is known.
func (c testChain) speculateBlock(t *testing.T, l *Ledger, height chain.Height) bool {
	t.Helper()
	commit, isKnown, err := l.Speculate(c[height].block, c[height].decoded)
	if err != nil || isKnown && commit != c[height].commit {
		t.Fatalf("speculated commit is %+v with error %v, expected %+v", commit, err, c[height].commit)
	}
	return isKnown
}

// speculateOrphan speculates on a last block of an era that competes with the block at height.
func (c testChain) speculateOrphan(t *testing.T, l *Ledger, height chain.Height, random *rand.Rand) bool {
	t.Helper()
	transfers := make([]transfer.Transfer, 20)
	for index := range transfers {
		transfers[index] = c[height-1].accounts.generateTransfer(random)
	}
	payload := buildTestPayload(t, l, transfers...)
	orphan := testkit.NewBlock(l.config.Network, c[height-1].commit, 0, payload.GetBytes(), true)
	_, isKnown, err := l.Speculate(orphan, payload)
	testutil.RequireNoError(t, err)
	return isKnown
}

func TestSpeculationPredictsCommitsAndLeavesNoTrace(t *testing.T) {
	orphanCount, maxDepth := 0, 0
	for seed := range uint64(4) {
		blocks, _ := generateChain(t, seed, 80)
		random, l := rand.New(rand.NewPCG(seed, 2)), openNewLedger(t)
		for next := chain.Height(1); next <= blocks.getLastHeight(); next++ {
			checkpointAccountCount := l.table.checkpointAccountCount
			last := min(next+chain.Height(random.IntN(7))-1, blocks.getLastHeight())
			for height := next; height <= last; height++ {
				if random.IntN(5) == 0 && blocks.speculateOrphan(t, l, height, random) {
					orphanCount++
					if height < last && blocks.speculateBlock(t, l, height+1) {
						t.Fatalf("block %d was speculated on an orphan", height+1)
					}
					break
				}
				blocks.speculateBlock(t, l, height)
			}
			maxDepth = max(maxDepth, len(l.speculated))
			if random.IntN(4) == 0 {
				testutil.RequireNoError(t, l.Flush())
			}
			blocks.checkState(t, l)
			if l.table.checkpointAccountCount != checkpointAccountCount {
				t.Fatalf("speculation above height %d changed the valid account indexes", next-1)
			}
			testutil.RequireNoError(t, blocks.executeThrough(t, l, next))
			if root := l.TakeOutcomeTree().GetRoot(); root != blocks[next].commit.OutcomeRoot {
				t.Fatalf("the outcome tree at height %d has the root %s of another block", next, root)
			}
		}
	}
	if orphanCount == 0 || maxDepth < 4 {
		t.Fatalf("%d orphans and depth %d, expected some orphans and depth 4", orphanCount, maxDepth)
	}
}

func TestExecuteReusesTheSpeculatedResult(t *testing.T) {
	l := openNewLedger(t)
	payload := buildTestPayload(t, l, newSignedTransfer(0, 1, 5, 0))
	block := testkit.NewBlock(l.config.Network, l.GetLastCommit(), 0, payload.GetBytes(), false)
	speculated, _, err := l.Speculate(block, payload)
	testutil.RequireNoError(t, err)
	// A second execution would drop this entry.
	payload.entries[0].Nonce++
	if commit, _, err := l.Execute(block, payload); err != nil || commit != speculated || commit.OutcomeCount != 1 {
		t.Fatalf("commit is %+v with error %v, expected %+v with one outcome", commit, err, speculated)
	}
}

func TestSpeculationStopsAtAnUnknownSnapshotRootAndAtARestore(t *testing.T) {
	blocks, source := generateNonceChain(t, 3, 22)
	l := openNewLedger(t)
	for height := chain.Height(1); height <= 13; height++ {
		if isKnown := blocks.speculateBlock(t, l, height); isKnown != (height < snapshotInterval*3/2) {
			t.Fatalf("isKnown is %t at height %d", isKnown, height)
		}
	}
	restoreSnapshot(t, l, source)
	if len(l.speculated) != 0 || blocks.speculateBlock(t, l, 3) || !blocks.speculateBlock(t, l, 17) {
		t.Fatal("speculation does not continue from the snapshot at height 16")
	}
	blocks.checkContinuation(t, l)
}

func TestSpeculationOfTheActivationWaitsForItsParent(t *testing.T) {
	blocks, _ := generateChain(t, 3, activationHeight+2)
	l := openNewLedger(t)
	testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, activationHeight-1), l.Flush()))
	if !blocks.speculateBlock(t, l, activationHeight) || blocks.speculateBlock(t, l, activationHeight+1) {
		t.Fatal("speculation does not stop after the last block of rules version 1")
	}
	testutil.RequireNoError(t, blocks.executeThrough(t, l, activationHeight))
	if !blocks.speculateBlock(t, l, activationHeight+1) || !blocks.speculateBlock(t, l, activationHeight+2) {
		t.Fatal("speculation does not continue under rules version 2")
	}
	blocks.checkContinuation(t, l)
}
