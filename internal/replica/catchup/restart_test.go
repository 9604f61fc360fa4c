package catchup

import (
	"cmp"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// adoptionCounter counts the executed blocks, and those whose signatures need no check.
type adoptionCounter struct {
	application.Executor
	executedCount, adoptedCount int
}

type countedPayload struct {
	application.Payload
	counter *adoptionCounter
}

func (p countedPayload) AdoptCommit(commit *chain.Commit) {
	p.counter.adoptedCount++
	p.Payload.AdoptCommit(commit)
}

func (c *adoptionCounter) DecodePayload(encoded []byte) (application.Payload, error) {
	payload, err := c.Executor.DecodePayload(encoded)
	return countedPayload{payload, c}, err
}

func (c *adoptionCounter) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	c.executedCount++
	return c.Executor.Execute(block, payload.(countedPayload).Payload)
}

func (c *adoptionCounter) PublishExecution(*chain.Commit, application.Payload, []byte) {}

func TestStartChecksNoSignatureOfAnInterruptedCatchUp(t *testing.T) {
	const uncertifiedCount = 2
	built := blockstoretest.NewChain(t, 4, 40, 200<<10)
	node := openNode(t, blockstoretest.Node{Chain: built}, 0)
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: built}, 40), 1)
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return node.GetHeight() >= 4 }))
	provenHeight := node.GetHeight()
	if certificate := node.Store.GetLatestCertificate(); certificate != nil {
		t.Fatalf("the store has a certificate at height %d, expected none", certificate.Commit.Height)
	}
	for range uncertifiedCount {
		testutil.RequireNoError(t, node.AppendUncertified())
	}
	testutil.RequireNoError(t, node.Store.Close())

	counter := &adoptionCounter{Executor: testkit.NewApplication(built.Network)}
	store, err := executor.OpenStore(counter, blockstore.Config{FS: node.FS, Directory: blockstoretest.Directory, Network: built.Network, Verifier: testkit.Verifier{}})
	testutil.RequireNoError(t, err)
	defer store.Close()
	if counter.adoptedCount != int(provenHeight) || counter.executedCount != int(provenHeight)+uncertifiedCount {
		t.Errorf("the start adopted the commits of %d of %d blocks, expected %d of %d",
			counter.adoptedCount, counter.executedCount, provenHeight, provenHeight+uncertifiedCount)
	}
}

// resumingExecutor has an interrupted restore, and records the first snapshot that the client begins.
type resumingExecutor struct {
	application.Executor
	resumableHeight, firstHeight chain.Height
}

func (e *resumingExecutor) ReadResumableHeight() chain.Height { return e.resumableHeight }

func (e *resumingExecutor) BeginRestore(height chain.Height, root chain.Hash, manifest []byte) (application.Restorer, error) {
	e.firstHeight = cmp.Or(e.firstHeight, height)
	return e.Executor.BeginRestore(height, root, manifest)
}

// The last checkpoint, at height 110, names the snapshot at 96. The latest certificate names that at 112.
func TestRestartedRestoreBeginsNoEarlierSnapshotUnlessThePeersLackItsOwn(t *testing.T) {
	built := blockstoretest.NewChain(t, 4, 115, 1)
	source := openNode(t, blockstoretest.Node{Chain: built}, 115)
	for resumableHeight, expectedHeight := range map[chain.Height]chain.Height{0: 96, 112: 112} {
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: built}, 0), source, 1)
		resuming := &resumingExecutor{Executor: f.node.GetExecutor(), resumableHeight: resumableHeight}
		f.client.config.Executor = resuming
		if f.requireCaughtUp(time.Minute); resuming.firstHeight != expectedHeight {
			t.Errorf("with resumableHeight %d, the first snapshot has height %d, expected %d", resumableHeight, resuming.firstHeight, expectedHeight)
		}
	}
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: built}, 0), source, 1)
	f.client.config.Executor = &resumingExecutor{Executor: f.node.GetExecutor(), resumableHeight: 128}
	f.requireCaughtUp(time.Minute)
}
