package expiry

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	startSecond  = 1_800_000_000
	accountCount = 1000
)

// testChain is a ledger and a block store, with the transfers that were signed for them.
type testChain struct {
	testing.TB
	*Prover
	serial    int
	transfers []transfer.Transfer
	isOrdered map[transfer.Key]bool
}

func newTestChain(tb testing.TB, windowSeconds uint32) *testChain {
	network := pooltest.NewNetwork(tb, 1)
	network.Parameters.ExpiryWindowSeconds = windowSeconds
	state := pooltest.OpenLedger(tb, network, new(pooltest.Verifier), accountCount)
	return &testChain{TB: tb, Prover: NewProver(network, state, openStore(tb, network, state)), isOrdered: map[transfer.Key]bool{}}
}

func openStore(tb testing.TB, network *chain.Network, state *ledger.Ledger) *blockstore.Store {
	store, err := executor.OpenStore(state, blockstore.Config{FS: memfs.New(1), Directory: "/blocks", Network: network, Archive: true})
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
	for index, entry := range payload.GetEntries() {
		if record.Outcomes[index] != ledger.Dropped {
			c.isOrdered[entry.GetKey(entry.ID)] = true
		}
	}
}

// forgetSeals returns a prover like that of a restarted node, whose ledger has no seal in memory.
func (c *testChain) forgetSeals(store *blockstore.Store) *Prover {
	return NewProver(c.network, pooltest.OpenLedger(c, c.network, new(pooltest.Verifier), accountCount), store)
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
	for _, prover := range []*Prover{c.Prover, c.forgetSeals(c.store)} {
		if heights := c.checkProofs(prover, c.transfers); len(heights) != 13 || len(c.isOrdered) == 0 {
			t.Fatalf("%d seals cover %d ordered transfers, expected 13 seals and some transfers", len(heights), len(c.isOrdered))
		}
		if isRebuilt := len(prover.rebuilt) != 0; isRebuilt == (prover == c.Prover) || len(prover.rebuilt) > rebuiltSealCount {
			t.Fatalf("%d rebuilt seals are in memory", len(prover.rebuilt))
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
	restored := openStore(t, c.network, pooltest.OpenLedger(t, c.network, new(pooltest.Verifier), accountCount))
	snapshotCommit, err := c.store.ReadCommit(firstStoredHeight - 1)
	testutil.RequireNoError(t, errors.Join(err, restored.ContinueFrom(snapshotCommit)))
	for height := chain.Height(firstStoredHeight); height <= c.store.GetLastCommit().Height; height++ {
		record, err := c.store.ReadRecord(height)
		testutil.RequireNoError(t, errors.Join(err, restored.Append(record)))
	}
	prover := c.forgetSeals(restored)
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

// BenchmarkRebuildSeal rebuilds one seal of a chain with 22,000 transfers a second and the default window.
func BenchmarkRebuildSeal(b *testing.B) {
	const blockSize, blocksPerSecond = 1100, 20
	c := newTestChain(b, 60)
	for index := range uint64(62 * blocksPerSecond) {
		time := chain.Timestamp(startSecond*1000 + index*1000/blocksPerSecond)
		c.appendBlock(chain.RulesVersion2, time, c.signTransfers(blockSize, time.ToSeconds()+30)...)
		c.transfers = c.transfers[:0]
	}
	clear(c.isOrdered)
	height, err := c.findSealHeight(transfer.Key{ExpiresAt: startSecond + 61})
	testutil.RequireNoError(b, err)
	for b.Loop() {
		_, err := c.rebuildSeal(b.Context(), height)
		testutil.RequireNoError(b, err)
	}
}
