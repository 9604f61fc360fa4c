package catchup

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// ledgerAccountCount gives a snapshot of 48 record chunks, 24 MiB.
const ledgerAccountCount = 3 << 19

func getAddress(number int) (address chain.PublicKey) {
	binary.BigEndian.PutUint64(address[:], uint64(number)+1)
	return address
}

// openLedgerNode returns a node that executes with the real ledger and prunes all that it may.
func openLedgerNode(t *testing.T, network *chain.Network) (*blockstoretest.Node, *ledger.Ledger) {
	accounts := make([]genesis.Account, ledgerAccountCount)
	for number := range accounts {
		accounts[number] = genesis.Account{Address: getAddress(number), Balance: 1 << 30}
	}
	opened, err := ledger.Open(ledger.Config{Directory: t.TempDir(), Network: network, GenesisAccounts: genesis.StreamAccounts(accounts), GenesisCount: ledgerAccountCount})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	store, err := executor.OpenStore(opened, blockstore.Config{FS: memfs.New(1), Directory: blockstoretest.Directory, Network: network, DiskCap: 1})
	testutil.RequireNoError(t, err)
	return &blockstoretest.Node{Chain: &blockstoretest.Chain{Network: network}, Store: store}, opened
}

// appendTransfers appends a certified block that changes every chunk and creates an account.
func appendTransfers(t *testing.T, node *blockstoretest.Node, state *ledger.Ledger, random *rand.Rand) {
	const transferCount = 400
	previous, network := state.GetLastCommit(), node.Chain.Network
	height, builder := previous.Height+1, state.NewPayloadBuilder(chain.MaxPayloadLimit, transferCount)
	for index := range transferCount {
		entry := transfer.Transfer{Sender: getAddress(random.IntN(ledgerAccountCount)), Recipient: getAddress(random.IntN(ledgerAccountCount)), Amount: 1 << 20}
		if index == 0 {
			entry.Recipient = getAddress(ledgerAccountCount + int(height))
		}
		builder.Add(&entry, entry.ComputeID(network.ChainID))
	}
	payload := builder.Build()
	block := testkit.NewBlock(network, previous, chain.Era(previous.Height/blockstoretest.EraLength), payload.GetBytes(), height%blockstoretest.EraLength == 0)
	commit, err := executor.New(state, node.Store).ExecuteBlock(block, payload, nil)
	testutil.RequireNoError(t, err)
	certificate := testkit.NewCertificate(network, block.Era, commit, network.Validators.Len())
	testutil.RequireNoError(t, node.Store.SetCertificate(certificate))
	if block.IsLastOfEra() {
		testutil.RequireNoError(t, node.Store.SaveCheckpoint(&chain.Checkpoint{Block: block, Certificate: certificate}))
	}
}

// wholeChunkSource serves the chunks that a client gets when every account has changed.
type wholeChunkSource struct{ *ledger.Ledger }

func (s wholeChunkSource) ReadSnapshotChunk(height chain.Height, index int, _ chain.Height) ([]byte, error) {
	return s.Ledger.ReadSnapshotChunk(height, index, height)
}

func TestRestoreFetchesOnlyChangedAccounts(t *testing.T) {
	// Each block changes up to 800 accounts, which take at most 9 bytes each.
	const baseHeight, lastHeight, maxBytesPerBlock = 10, 104, 800 * 9
	network := blockstoretest.NewChain(t, 7, 0, 0).Network
	openAtHeight := func(height int) (*blockstoretest.Node, *ledger.Ledger) {
		node, state := openLedgerNode(t, network)
		random := rand.New(rand.NewPCG(1, 0))
		for range height {
			appendTransfers(t, node, state, random)
		}
		return node, state
	}
	source, sourceLedger := openAtHeight(lastHeight)
	node, nodeLedger := openAtHeight(baseHeight)
	f, chunkBytes := newFixture(t, node, source, 1), 0
	f.sourceExecutor = sourceLedger
	f.client.config.Executor, f.client.executor = nodeLedger, executor.New(nodeLedger, node.Store)
	for peer := range f.sources {
		f.behaviors[transport.PeerID(peer)] = func(sent request, received *response) time.Duration {
			if sent.query == queryChunk && sent.baseHeight == baseHeight {
				chunkBytes += len(received.content)
			}
			return 0
		}
	}
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return node.GetHeight() == lastHeight }))
	if limit := lastHeight * maxBytesPerBlock; chunkBytes == 0 || chunkBytes > limit {
		t.Errorf("the chunks have %d bytes, expected 1 to %d", chunkBytes, limit)
	}
	if nodeLedger.GetLastCommit() != sourceLedger.GetLastCommit() || len(f.penalized) != 0 {
		t.Errorf("the last commits differ, or the peers %v were penalized", f.penalized)
	}
}

func TestRestoreOverAnAdoptedBlockPenalizesNoPeer(t *testing.T) {
	const lastHeight = 104
	network, random := blockstoretest.NewChain(t, 7, 0, 0).Network, rand.New(rand.NewPCG(1, 0))
	source, sourceLedger := openLedgerNode(t, network)
	for range lastHeight {
		appendTransfers(t, source, sourceLedger, random)
	}
	node, nodeLedger := openLedgerNode(t, network)
	appendTransfers(t, node, nodeLedger, rand.New(rand.NewPCG(2, 0)))
	// A migration has found no proof of that block.
	config := blockstore.Config{FS: memfs.New(1), Directory: blockstoretest.Directory, Network: network}
	files, err := blockstore.OpenFiles(config)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, files.DistrustState(1))
	node.Store, err = executor.OpenStore(nodeLedger, config)
	if testutil.RequireNoError(t, err); node.Store.GetAnchoredHeight() != 0 {
		t.Fatal("the adopted block 1 is anchored")
	}
	f := newFixture(t, node, source, 1)
	f.sourceExecutor = sourceLedger
	f.client.config.Executor, f.client.executor = nodeLedger, executor.New(nodeLedger, node.Store)
	err = f.runUntil(time.Minute, func() bool { return node.GetHeight() == lastHeight || len(f.penalized) != 0 })
	if err != nil || nodeLedger.GetLastCommit() != sourceLedger.GetLastCommit() || len(f.penalized) != 0 {
		t.Errorf("height is %d with error %v and the penalized peers %v, expected %d and none", node.GetHeight(), err, f.penalized, lastHeight)
	}
}

// The link needs 126 s for the snapshot. Peers keep one for at most 112 s, and no block below it.
func TestSnapshotThatOutlastsItsRetentionIsRestored(t *testing.T) {
	const blockTime, bytesPerSecond, timeout = 2 * time.Second, 200_000, 10 * time.Minute
	network, random := blockstoretest.NewChain(t, 7, 0, 0).Network, rand.New(rand.NewPCG(1, 0))
	source, sourceLedger := openLedgerNode(t, network)
	node, nodeLedger := openLedgerNode(t, network)
	for range 80 {
		appendTransfers(t, source, sourceLedger, random)
	}
	f := newFixture(t, node, source, 1)
	f.bytesPerSecond, f.sourceExecutor = bytesPerSecond, wholeChunkSource{sourceLedger}
	f.client.config.Executor, f.client.executor = nodeLedger, executor.New(nodeLedger, node.Store)
	f.setHostileThird(func(requested request, sent *response) time.Duration {
		if requested.query == queryBackfill && len(sent.records) > 1 {
			sent.records[1].Outcomes[1] ^= 1
			sent.records = sent.records[:2]
		}
		return 0
	})
	snapshotHeights := map[chain.Height]bool{}
	testutil.RequireNoError(t, f.runUntil(timeout, func() bool {
		for source.GetHeight() < 80+chain.Height(f.now/blockTime) {
			appendTransfers(t, source, sourceLedger, random)
		}
		if f.client.snapshot != nil {
			snapshotHeights[f.client.snapshot.SnapshotHeight] = true
		}
		return !f.client.IsActive()
	}))
	t.Logf("height %d of %d after %v, %d snapshots and %d bytes", node.GetHeight(), source.GetHeight(), f.now, len(snapshotHeights), f.receivedBytes)
	if expected, err := source.Store.ReadCommit(node.GetHeight()); err != nil || nodeLedger.GetLastCommit() != expected {
		t.Fatalf("commit at height %d differs from the source's at height %d, with error %v", node.GetHeight(), source.GetHeight(), err)
	}
	if len(snapshotHeights) < 4 || len(f.penalized) == 0 {
		t.Fatalf("restore used %d snapshots and penalized %d peers, expected at least 4 and 1", len(snapshotHeights), len(f.penalized))
	}
	for peer := range f.penalized {
		if f.behaviors[peer] == nil {
			t.Fatalf("correct peer %d was penalized", peer)
		}
	}
}

// The chain grows by more than snapshotDistance intervals during every restore.
func TestSlowRestoresDoNotRepeatForEver(t *testing.T) {
	const growth, maxRestoreCount = (snapshotDistance + 2) * blockstoretest.SnapshotInterval, 6
	blocks := blockstoretest.NewChain(t, 4, (maxRestoreCount+2)*growth, 1)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 2*growth)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 0), source, 1)
	restoreCount, earliestHeight := 0, f.node.Store.GetEarliestHeight()
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool {
		if height := f.node.Store.GetEarliestHeight(); height != earliestHeight {
			restoreCount, earliestHeight = restoreCount+1, height
			testutil.RequireNoError(t, source.AppendUntil(source.GetHeight()+growth))
			f.client.Start(f.now, source.Store.GetLatestCheckpoint())
		}
		return !f.client.IsActive() || restoreCount == maxRestoreCount
	}))
	if restoreCount != 1 {
		t.Fatalf("catch-up restored %d snapshots, expected 1 and then blocks", restoreCount)
	}
	f.node.RequireConsistent(t)
}

// A hostile peer serves a snapshot that the others have long pruned, and each chunk just before the timeout.
func TestTrickledObsoleteSnapshotIsAbandoned(t *testing.T) {
	const obsoleteHeight, seedCount = 6 * blockstoretest.SnapshotInterval, 8
	blocks := blockstoretest.NewChain(t, 31, 405, 1)
	stale, source := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, obsoleteHeight+5), openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 405)
	completedCount := 0
	for seed := range uint64(seedCount) {
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 0), stale, seed)
		clear(f.sources[2:])
		f.behaviors[1] = func(request, *response) time.Duration { return time.Second - 2*roundTrip }
		testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.client.GetProgress().RestoredChunkCount > 0 }))
		for peer := 2; peer < len(f.sources); peer++ {
			f.sources[peer] = source
		}
		testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.node.GetHeight() != 0 }))
		if f.node.GetHeight() == obsoleteHeight {
			completedCount++
		}
		f.requireCaughtUp(time.Minute)
	}
	if completedCount != 0 {
		t.Fatalf("%d of %d clients restored all of the obsolete snapshot, expected none", completedCount, seedCount)
	}
}
