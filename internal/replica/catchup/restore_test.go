package catchup

import (
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestRestorePrunesBeforeItsFirstChunk(t *testing.T) {
	const diskCap = 256 << 10
	blocks := blockstoretest.NewChain(t, 4, 405, 200)
	node := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: diskCap}, 100)
	var f *fixture
	var err error
	testutil.RequireNoError(t, node.Store.Close())
	node.Store, err = executor.OpenStore(node.GetExecutor(), blockstore.Config{
		FS: node.FS, Directory: blockstoretest.Directory, Network: blocks.Network, DiskCap: diskCap,
		ReservedBytes: func() int64 {
			if f != nil && f.client.restorer != nil {
				return diskCap
			}
			return 0
		},
	})
	testutil.RequireNoError(t, err)
	earliestBefore := node.Store.GetEarliestHeight()
	f = newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks}, 405), 1)
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.client.restorer != nil }))
	if earliest := node.Store.GetEarliestHeight(); earliest <= earliestBefore {
		t.Errorf("earliest height is %d after the manifest, expected above %d", earliest, earliestBefore)
	}
}

func TestObstacleNamesTheBlockIfPeersLackTheSnapshotThatTheyOffer(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 405, 200)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 0), openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 405), 1)
	for peer := range f.behaviors {
		f.behaviors[peer] = func(requested request, sent *response) time.Duration {
			if requested.query == queryManifest {
				sent.content, sent.certificate = nil, f.sources[peer].Store.GetLatestCertificate()
			}
			return 0
		}
	}
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return strings.Contains(f.client.DescribeObstacle(), "block 1 ") }))
	if f.requestCounts[queryManifest] == 0 {
		t.Error("no manifest was requested")
	}
	clear(f.behaviors)
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.client.restorer != nil }))
	if obstacle := f.client.DescribeObstacle(); obstacle != "" {
		t.Errorf("obstacle during a restore is %q, expected none", obstacle)
	}
	f.requireCaughtUp(time.Minute)
}

func TestObstacleNamesTheMissingBlockOfTheOnlyValidator(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 1, 2*blockstoretest.EraLength, 1)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 2*blockstoretest.EraLength)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 2), source, 1)
	if obstacle := f.client.DescribeObstacle(); !strings.Contains(obstacle, "block 3 ") {
		t.Errorf("obstacle is %q, expected block 3", obstacle)
	}
	f.startClient(1, true, source.Store.GetLatestCheckpoint())
	for name, client := range map[string]*Client{"an observer": f.client, "a validator at its target": newFixture(t, source, source, 1).client} {
		if obstacle := client.DescribeObstacle(); obstacle != "" {
			t.Errorf("obstacle of %s is %q, expected none", name, obstacle)
		}
	}
}
