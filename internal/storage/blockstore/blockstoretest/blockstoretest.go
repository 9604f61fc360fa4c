// Package blockstoretest builds certified chains and block stores on an in-memory file system, for tests.
package blockstoretest

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	// EraLength is the number of blocks in each era.
	EraLength = 10
	// SnapshotInterval is the number of blocks between snapshots.
	SnapshotInterval = 16
	// Directory holds the block store.
	Directory = "blocks"
)

// Chain is a finalized chain.
type Chain struct {
	Network *chain.Network
	// Records is indexed by height. Index 0 has only the genesis commit.
	Records []*blockstore.Record
}

// NewChain returns blockCount blocks of validatorCount equal validators. Each payload has a
// distinct entry and a repeated one of paddingSize bytes, so that the state stays small.
func NewChain(t testing.TB, validatorCount, blockCount, paddingSize int) *Chain {
	t.Helper()
	parameters, weights := chain.GetDefaultParameters(), make([]chain.Weight, validatorCount)
	parameters.SnapshotInterval = SnapshotInterval
	for index := range weights {
		weights[index] = 1
	}
	network, _ := testkit.NewNetwork(weights, parameters)
	built, app := &Chain{network, []*blockstore.Record{{Commit: network.GetGenesisCommit()}}}, testkit.NewApplication(network)
	for height := 1; height <= blockCount; height++ {
		payload := testkit.NewPayload(fmt.Sprint("entry ", height), strings.Repeat("x", paddingSize))
		block := testkit.NewBlock(network, app.GetLastCommit(), chain.Era((height-1)/EraLength), payload.GetBytes(), height%EraLength == 0)
		commit, outcomes, err := app.Execute(block, payload)
		testutil.RequireNoError(t, err)
		built.Records = append(built.Records, &blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes})
	}
	return built
}

// BuildCertificate returns the certificate of the smallest quorum for height.
func (c *Chain) BuildCertificate(height chain.Height) *chain.Certificate {
	return testkit.NewCertificate(c.Network, c.Records[height].Block.Era, c.Records[height].Commit, 2*c.Network.Validators.Len()/3+1)
}

// BuildCheckpoint returns the checkpoint at height, a multiple of EraLength.
func (c *Chain) BuildCheckpoint(height chain.Height) *chain.Checkpoint {
	return &chain.Checkpoint{Block: c.Records[height].Block, Certificate: c.BuildCertificate(height)}
}

// Node is a block store with its executor. Set the fields up to ArchiveHeights, then call Open.
type Node struct {
	Chain   *Chain
	FS      *memfs.FS
	DiskCap int64
	// FaultyHeight, unless it is 0, is a block that gets wrong outcomes, as it does from a damaged ledger.
	FaultyHeight   chain.Height
	Archive        bool
	ArchiveHeights chain.HeightRange

	App   *testkit.Application
	Store *blockstore.Store
}

type faultyExecutor struct {
	*testkit.Application
	node *Node
}

func (e faultyExecutor) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	if block.Height == e.node.FaultyHeight {
		payload = testkit.NewPayload()
	}
	return e.Application.Execute(block, payload)
}

// GetExecutor returns App with the node's injected fault.
func (n *Node) GetExecutor() application.Executor { return faultyExecutor{n.App, n} }

// Open recovers App and Store from FS, as a starting process does.
func (n *Node) Open() (err error) {
	if n.App, err = testkit.OpenApplication(n.Chain.Network, n.FS, "state"); err != nil {
		return err
	}
	n.Store, err = executor.OpenStore(n.GetExecutor(), blockstore.Config{
		FS: n.FS, Directory: Directory, Network: n.Chain.Network, Verifier: testkit.Verifier{}, DiskCap: n.DiskCap, Archive: n.Archive,
		ArchiveHeights: n.ArchiveHeights,
	})
	if err == nil {
		n.App.BeforeFlush = n.Store.Sync
	}
	return err
}

// GetHeight returns the height of the last stored block.
func (n *Node) GetHeight() chain.Height { return n.Store.GetLastCommit().Height }

// AppendUncertified appends the next block.
func (n *Node) AppendUncertified() error {
	record := n.Chain.Records[n.GetHeight()+1]
	payload, err := n.App.DecodePayload(record.Payload)
	if err == nil {
		_, err = executor.New(n.GetExecutor(), n.Store).ExecuteBlock(record.Block, payload, nil)
	}
	return err
}

// AppendUntil appends and certifies the blocks up to last and saves the checkpoints, as a validator does.
func (n *Node) AppendUntil(last chain.Height) (err error) {
	for height := n.GetHeight() + 1; height <= last && err == nil; height++ {
		if err := n.AppendUncertified(); err != nil {
			return err
		}
		if n.Chain.Records[height].Block.IsLastOfEra() {
			err = n.Store.SaveCheckpoint(n.Chain.BuildCheckpoint(height))
		} else {
			err = n.Store.SetCertificate(n.Chain.BuildCertificate(height))
		}
	}
	return err
}

// RequireConsistent fails unless the executor, the checkpoint and every block from the earliest height agree with the chain.
func (n *Node) RequireConsistent(t testing.TB) {
	t.Helper()
	last := n.GetHeight()
	if expected := n.Chain.Records[last].Commit; n.Store.GetLastCommit() != expected || n.App.GetLastCommit() != expected {
		t.Fatalf("store at height %d or executor at height %d has a wrong commit", last, n.App.GetLastCommit().Height)
	}
	if checkpoint := n.Store.GetLatestCheckpoint(); checkpoint != nil && checkpoint.Block.Height > last {
		t.Fatalf("checkpoint at height %d is above the last block, %d", checkpoint.Block.Height, last)
	}
	for height := n.Store.GetEarliestHeight(); height <= last; height++ {
		if record, err := n.Store.ReadRecord(height); err != nil || !reflect.DeepEqual(record, n.Chain.Records[height]) {
			t.Fatalf("block %d differs from the chain, with error %v", height, err)
		}
	}
}
