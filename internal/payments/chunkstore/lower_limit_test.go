package chunkstore

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/memfs"
)

func TestOpenDeletesTheFilesBeyondALowerLimit(t *testing.T) {
	fileSystem := memfs.New(1)
	config := newConfig(fileSystem)
	store := Open(config)
	appendRecords(store, 1, 100)
	store.Close()
	config.MaxBytes = fileSystem.GetUsage() / 2
	store = Open(config)
	defer store.Close()
	if usage := fileSystem.GetUsage(); usage > config.MaxBytes || !listRecords(t, store, 100).Contains(100) {
		t.Errorf("the store has the heights %s in %d bytes, expected the last ones in at most %d", listRecords(t, store, 100), usage, config.MaxBytes)
	}
}
