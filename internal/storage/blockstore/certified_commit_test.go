package blockstore_test

import (
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A power loss can keep the mark and lose its block, which another one may then replace.
func TestMarkAppliesOnlyToItsOwnCommit(t *testing.T) {
	const markedHeight = 5
	path := filepath.Join(blockstoretest.Directory, "certified-commit")
	marked := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 8, 10)}, markedHeight)
	testutil.RequireNoError(t, marked.Store.MarkLastCommitCertified())
	mark, err := storage.ReadFile(marked.FS, path)
	testutil.RequireNoError(t, err)
	for name, test := range map[string]struct {
		chain                        *blockstoretest.Chain
		storedHeight, expectedHeight chain.Height
		mark                         []byte
	}{
		"same block":     {marked.Chain, 8, markedHeight, mark},
		"missing block":  {marked.Chain, markedHeight - 1, 0, mark},
		"other block":    {blockstoretest.NewChain(t, 4, 8, 11), 8, 0, mark},
		"truncated mark": {marked.Chain, 8, 0, mark[:len(mark)-1]},
	} {
		node := openNode(t, blockstoretest.Node{Chain: test.chain}, test.storedHeight)
		testutil.RequireNoError(t, node.Store.Close())
		file, err := node.FS.Create(path)
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt(test.mark, 0)
		testutil.RequireNoError(t, err)
		network := test.chain.Network
		store, err := blockstore.Open(blockstore.Config{
			FS: node.FS, Directory: blockstoretest.Directory, Network: network, Verifier: testkit.Verifier{}, State: testkit.NewApplication(network),
		})
		testutil.RequireNoError(t, err)
		if height, err := store.ReadMarkedHeight(); height != test.expectedHeight || err != nil {
			t.Errorf("%s: the marked height is %d with error %v, expected %d", name, height, err, test.expectedHeight)
		}
	}
}

func TestSyncedCertificateSurvivesAPowerLoss(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 8, 10)}, 8)
	testutil.RequireNoError(t, node.Store.SyncWithCertificate())
	node.FS.Crash()
	testutil.RequireNoError(t, node.Open())
	if node.App.TrustedCount != 8 {
		t.Errorf("the start omitted the signature checks of %d blocks, expected 8", node.App.TrustedCount)
	}
}
