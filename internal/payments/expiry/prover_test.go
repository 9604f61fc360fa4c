package expiry

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	startSecond   = 1_800_000_000
	accountCount  = 1000
	sealDirectory = "/seals"
)

// testChain is a ledger and a block store, with the transfers that were signed for them.
type testChain struct {
	testing.TB
	*Prover
	blockFS, sealFS *memfs.CountingFS
	serial          int
	transfers       []transfer.Transfer
	isOrdered       map[transfer.Key]bool
}

func newTestChain(tb testing.TB, windowSeconds uint32) *testChain {
	network := pooltest.NewNetwork(tb, 1)
	network.Parameters.ExpiryWindowSeconds = windowSeconds
	state := pooltest.OpenLedger(tb, network, new(pooltest.Verifier), accountCount)
	blockFS, sealFS := memfs.NewCountingFS(memfs.New(1)), memfs.NewCountingFS(memfs.New(2))
	prover := openProver(tb, network, state, openStore(tb, network, state, blockFS), sealFS)
	return &testChain{TB: tb, Prover: prover, blockFS: blockFS, sealFS: sealFS, isOrdered: map[transfer.Key]bool{}}
}

func openProver(tb testing.TB, network *chain.Network, state *ledger.Ledger, store *blockstore.Store, sealFS storage.FS) *Prover {
	seals := chunkstore.Open(chunkstore.Config{
		FS: sealFS, Directory: sealDirectory, ChainID: network.ChainID, MaxFileBytes: 16 << 20, ReadCommit: store.ReadCommit, Logger: slog.New(slog.DiscardHandler),
	})
	prover := NewProver(network, state, store, seals)
	tb.Cleanup(func() { prover.Close(); seals.Close() })
	return prover
}

func openStore(tb testing.TB, network *chain.Network, state *ledger.Ledger, fileSystem storage.FS) *blockstore.Store {
	store, err := executor.OpenStore(state, blockstore.Config{FS: fileSystem, Directory: "/blocks", Network: network, Archive: true})
	testutil.RequireNoError(tb, err)
	tb.Cleanup(func() { testutil.RequireNoError(tb, store.Close()) })
	return store
}

func getKey(signed transfer.Transfer) transfer.Key { return signed.GetKey(pooltest.GetID(signed)) }

// signTransfers returns count transfers. Execution drops one in eight for its max_fee.
func (c *testChain) signTransfers(count int, expiresAt uint64) []transfer.Transfer {
	for range count {
		c.serial++
		c.transfers = append(c.transfers, pooltest.SignTransfer(transfer.Transfer{
			Sender: pooltest.GetAddress(c.serial % accountCount), Recipient: pooltest.GetAddress(0), Amount: 1,
			PaymentID: uint64(c.serial), ExpiresAt: expiresAt, MaxFee: uint64(c.serial % 8),
		}))
	}
	return slices.Clone(c.transfers[len(c.transfers)-count:])
}

func (c *testChain) appendBlock(rules chain.RulesVersion, time chain.Timestamp, transfers ...transfer.Transfer) {
	payload, parent := pooltest.BuildPayload(c, c.ledger, transfers...), c.store.GetLastCommit()
	block := &chain.Block{
		Rules: rules, Time: time, Height: parent.Height + 1, Parent: parent.BlockID,
		PayloadHash: chain.HashPayload(payload.GetBytes()), PayloadSize: uint32(len(payload.GetBytes())),
	}
	_, err := executor.New(c.ledger, c.store).ExecuteBlock(block.Seal(), payload, nil)
	testutil.RequireNoError(c, err)
	record, err := c.store.ReadRecord(block.Height)
	testutil.RequireNoError(c, err)
	if seal := c.ledger.FindRecentSeal(transfer.GetSealEnd(&parent)); seal != nil {
		c.seals.AppendRecord(BuildRecord(seal.Seal, &record.Commit))
	}
	for index, entry := range payload.GetEntries() {
		if record.Outcomes[index] != ledger.Dropped {
			c.isOrdered[entry.GetKey(entry.ID)] = true
		}
	}
}

// restartProver returns a prover like that of a restarted node, whose ledger has no seal in memory.
func (c *testChain) restartProver(store *blockstore.Store, sealFS storage.FS) *Prover {
	return openProver(c, c.network, pooltest.OpenLedger(c, c.network, new(pooltest.Verifier), accountCount), store, sealFS)
}

// forgetSeals is restartProver for a home without stored seals.
func (c *testChain) forgetSeals(store *blockstore.Store) *Prover {
	return c.restartProver(store, memfs.New(3))
}

// checkProofs verifies that exactly those of transfers that were never ordered get a proof.
func (c *testChain) checkProofs(prover *Prover, transfers []transfer.Transfer) (heights map[chain.Height]bool) {
	c.Helper()
	keys := make([]transfer.Key, len(transfers))
	for index, signed := range transfers {
		keys[index] = getKey(signed)
	}
	proofs, err := prover.ProveKeys(c.Context(), keys)
	testutil.RequireNoError(c, err)
	heights = map[chain.Height]bool{}
	commits, err := c.store.ReadCommits(1, c.store.GetLastCommit().Height)
	testutil.RequireNoError(c, err)
	for index, found := range proofs {
		err := proof.VerifyExpiry(c.network.ChainID, &commits[found.Height-1], &transfers[index], found.Absence)
		if isOrdered := c.isOrdered[keys[index]]; (found.Absence == nil) != isOrdered || (err != nil) != isOrdered {
			c.Fatalf("transfer %d with isOrdered %t has the proof %+v and error %v", index, isOrdered, found, err)
		}
		heights[found.Height] = true
	}
	return heights
}

// appendSteadyBlocks fills both ends of a window of 3 s, in two blocks a second.
func (c *testChain) appendSteadyBlocks(secondCount uint64) {
	for second := uint64(startSecond); second < startSecond+secondCount; second++ {
		for _, millisecond := range []uint64{0, 999} {
			c.appendBlock(chain.RulesVersion2, chain.Timestamp(second*1000+millisecond),
				slices.Concat(c.signTransfers(3, second), c.signTransfers(9, second+1), c.signTransfers(9, second+3), c.signTransfers(3, second+4))...)
		}
	}
}

func TestProofsFromMemoryAndFromBlocksAreValid(t *testing.T) {
	c := newTestChain(t, 3)
	c.appendBlock(chain.RulesVersion1, 0)
	c.signTransfers(2, 1)
	c.appendSteadyBlocks(12)
	if last := getKey(c.transfers[len(c.transfers)-1]); c.IsSealed(last) {
		t.Fatal("a transfer is sealed before its expiry")
	}
	c.appendBlock(chain.RulesVersion2, (startSecond+86400)*1000)
	for _, prover := range []*Prover{c.Prover, c.restartProver(c.store, c.sealFS), c.forgetSeals(c.store)} {
		if heights := c.checkProofs(prover, c.transfers); len(heights) != 13 || len(c.isOrdered) == 0 {
			t.Fatalf("%d seals cover %d ordered transfers, expected 13 seals and some transfers", len(heights), len(c.isOrdered))
		}
	}
}

func TestSecondThatSeveralBlocksSealIsRebuilt(t *testing.T) {
	c := newTestChain(t, 3)
	for range 5 {
		c.appendBlock(chain.RulesVersion2, startSecond*1000, c.signTransfers(4000, startSecond+1)...)
	}
	for range 2 {
		c.appendBlock(chain.RulesVersion2, (startSecond+1)*1000)
	}
	if heights := c.checkProofs(c.forgetSeals(c.store), c.transfers); len(heights) != 2 {
		t.Fatalf("%d seals cover the second, expected 2", len(heights))
	}
}

func TestMissingBlockOfTheWindowGivesPrunedError(t *testing.T) {
	const firstStoredHeight = 10
	c := newTestChain(t, 3)
	c.appendSteadyBlocks(12)
	prover := c.forgetSeals(c.copyBlocks(firstStoredHeight))
	// The first stored block is the last of second 4, and so precedes the window that ends at second 8.
	for second := uint64(startSecond); second < startSecond+8; second++ {
		_, err := prover.ProveKeys(t.Context(), []transfer.Key{{ExpiresAt: second}})
		if pruned, isPruned := errors.AsType[*api.PrunedError](err); !isPruned || pruned.EarliestHeight != firstStoredHeight {
			t.Fatalf("error for second %d is %v, expected the earliest height %d", second-startSecond, err, firstStoredHeight)
		}
	}
	c.checkProofs(prover, c.signTransfers(1, startSecond+8))
}

func TestRebuildEndsWithItsContext(t *testing.T) {
	c := newTestChain(t, 3)
	c.appendSteadyBlocks(4)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := c.forgetSeals(c.store).ProveKeys(ctx, []transfer.Key{{ExpiresAt: startSecond + 2}}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected context.Canceled", err)
	}
}
