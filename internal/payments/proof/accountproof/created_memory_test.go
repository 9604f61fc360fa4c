package accountproof_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const accountsPerBlock = 100

func buildCreatingBlock(number int) *accountproof.BlockChanges {
	first := number * accountsPerBlock
	block := &accountproof.BlockChanges{ChangeCount: accountsPerBlock, FirstNewIndex: uint32(first)}
	block.GetChange = func(position int) (index uint32, balance, counter uint64) { return uint32(first + position), 1, 1 }
	for position := range accountsPerBlock {
		block.NewAddresses = append(block.NewAddresses, getAddress(first+position))
	}
	return block
}

func TestCreatedAccountsStayWithinTheMemoryFigure(t *testing.T) {
	// docs/ledger.md states documentedSize bytes per recently changed account.
	const interval, documentedSize = 1024, 22
	loadedSize := 0
	expected := accountproof.NewChanges(&accountproof.Summary{})
	changes := expected.WithStore(func(entries []byte) accountproof.RunLoader {
		stored := bytes.Clone(entries)
		clear(entries)
		return func() ([]byte, error) {
			loadedSize += len(stored)
			return stored, nil
		}
	})
	for number := range interval {
		commit, block := &chain.Commit{Height: chain.Height(number + 1)}, buildCreatingBlock(number)
		next, err := changes.AddBlockWithStore(commit, interval, block)
		testutil.RequireNoError(t, err)
		if changes, expected = next, expected.AddBlock(commit, interval, block); changes.ComputeStateRoot() != expected.ComputeStateRoot() {
			t.Fatalf("the store changes the state root at height %d", commit.Height)
		}
	}
	totalSize := 0
	loadedSize = 0
	for depth := range accountproof.LevelCount {
		created, changed := changes.ListEntries(depth)
		for _, entries := range loadRuns(append(created, changed...)) {
			totalSize += len(entries)
		}
	}
	if size := (totalSize - loadedSize) / (interval * accountsPerBlock); size > documentedSize {
		t.Errorf("the changes hold %d bytes per account, expected at most %d", size, documentedSize)
	}
}

func TestFailedLoadOfARunFailsTheBlock(t *testing.T) {
	errLoad := errors.New("load failed")
	changes := accountproof.NewChanges(&accountproof.Summary{}).WithStore(func([]byte) accountproof.RunLoader {
		return func() ([]byte, error) { return nil, errLoad }
	})
	var err error
	for number := 0; number < 256 && err == nil; number++ {
		changes, err = changes.AddBlockWithStore(&chain.Commit{Height: chain.Height(number + 1)}, 1024, buildCreatingBlock(number))
	}
	if !errors.Is(err, errLoad) {
		t.Errorf("the error is %v, expected %v", err, errLoad)
	}
}
