package blockindex

import (
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestPageOfAnotherFileIsDamage(t *testing.T) {
	store, fileSystem := newFakeStore(100, 1, 40), memfs.New(1)
	index := openIndex(t, store.getConfig(fileSystem, 2*pageSize))
	waitUntilIdle(t, index)
	testutil.RequireNoError(t, index.Close())
	names, err := fileSystem.List(testDirectory)
	testutil.RequireNoError(t, err)
	first, firstErr := storage.ReadFile(fileSystem, testDirectory+"/"+names[0])
	second, secondErr := storage.ReadFile(fileSystem, testDirectory+"/"+names[1])
	testutil.RequireNoError(t, errors.Join(firstErr, secondErr))
	copy(first[pageSize:2*pageSize], second[pageSize:])
	testutil.RequireNoError(t, storage.WriteFile(fileSystem, testDirectory+"/"+names[0], first))

	index = openIndex(t, store.getConfig(fileSystem, 2*pageSize))
	for position := range store.keysPerBlock {
		if heights, isComplete := index.FindHeights(getKey(1, position), 1, 1, 10); isComplete && !slices.Contains(heights, 1) {
			t.Fatalf("the index denies key %d of block 1", position)
		}
	}
	checkLookups(t, index, store)
}
