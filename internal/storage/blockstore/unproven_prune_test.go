package blockstore_test

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestUnprovenFileIsPruned(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 400, 200), DiskCap: smallDiskCap}, 300)
	const path = "blocks/0000000000000001.unproven"
	foreignRecord := blockstoretest.NewChain(t, 4, 1, 1).Records[1]
	node.FS.Restart()
	testutil.RequireNoError(t, errors.Join(storage.WriteFile(node.FS, path, blockstoretest.EncodeBlockFrames(foreignRecord)), node.Open()))
	_, err := storage.ReadFile(node.FS, path)
	testutil.RequireNoError(t, errors.Join(err, node.AppendUntil(400)))
	if _, err := storage.ReadFile(node.FS, path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading %s returned %v, expected fs.ErrNotExist", path, err)
	}
}
