package expiry

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/throttle"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// appendLoad appends one block a second, whose transfers expire at the end of the window. It returns one absent key per sealed second.
func (c *testChain) appendLoad(secondCount uint64, blockSize int) (keys []transfer.Key) {
	for second := uint64(startSecond); second < startSecond+secondCount; second++ {
		c.appendBlock(chain.RulesVersion2, chain.Timestamp(second*1000), c.signTransfers(blockSize, second+c.network.Parameters.GetExpiryWindowSeconds())...)
		keys = append(keys, transfer.Key{ExpiresAt: second, ID: chain.Hash{byte(second * 37)}})
	}
	return keys
}

func proveStoredKey(prover *Prover, key transfer.Key) error {
	return prover.ProveWithStoredSeal([]transfer.Key{key}, make([]api.ExpiryProof, 1))
}

func (c *testChain) proveEachKey(prover *Prover, keys []transfer.Key) {
	for _, key := range keys {
		if proofs, err := prover.ProveKeys(c.Context(), []transfer.Key{key}); err != nil || proofs[0].Absence == nil {
			c.Errorf("the proofs for expires_at %d are %v with error %v, expected an absence", key.ExpiresAt, proofs, err)
		}
	}
}

func TestCostOfAProofIsIndependentOfTheWindowAndTheRate(t *testing.T) {
	const maxBytesPerProof = 8 << 10
	for _, load := range []struct {
		windowSeconds uint32
		blockSize     int
	}{{2, 200}, {2, 5000}, {40, 200}} {
		c := newTestChain(t, load.windowSeconds)
		keys := c.appendLoad(uint64(load.windowSeconds)+4, load.blockSize)
		prover := c.restartProver(c.store, c.sealFS)
		// One commit authenticates the earlier records of its file.
		c.proveEachKey(prover, keys[len(keys)-1:])
		for index := range keys {
			var blockBytes int64
			sealBytes := c.sealFS.MeasureReads(func() { blockBytes = c.blockFS.MeasureReads(func() { c.proveEachKey(prover, keys[index:index+1]) }) })
			if blockBytes != 0 || sealBytes == 0 || sealBytes > maxBytesPerProof {
				t.Fatalf("with %+v, a proof reads %d bytes of blocks and %d of seals, expected 0 and 1 to %d", load, blockBytes, sealBytes, maxBytesPerProof)
			}
		}
	}
}

func TestSealIsRebuiltOnlyOnce(t *testing.T) {
	const windowSeconds = 20
	c, sealFS := newTestChain(t, windowSeconds), memfs.New(4)
	keys := c.appendLoad(6*windowSeconds, 50)
	prover := c.restartProver(c.store, sealFS)
	if err := proveStoredKey(prover, keys[70]); !errors.Is(err, ErrNeedsRebuild) {
		t.Fatalf("error is %v, expected ErrNeedsRebuild", err)
	}
	readBytes := c.blockFS.MeasureReads(func() {
		var clients sync.WaitGroup
		for range 8 {
			clients.Go(func() { c.proveEachKey(prover, keys) })
		}
		clients.Wait()
	})
	// A rebuild reads the commits nearby and one and a half windows, for half a window of seals. One rebuild per seal would read each block 20 times.
	if storedBytes := storage.MeasureDirectory(c.blockFS, "/blocks"); readBytes == 0 || readBytes > 5*storedBytes {
		t.Errorf("the rebuilds read %d bytes, expected at most 5 times the %d stored ones", readBytes, storedBytes)
	}
	restarted := c.restartProver(c.store, sealFS)
	for _, key := range keys {
		err := proveStoredKey(restarted, key)
		testutil.RequireNoError(t, err)
	}
}

func TestRebuildOutlivesItsRequest(t *testing.T) {
	c := newTestChain(t, 3)
	key := c.appendLoad(8, 10)[6]
	prover := c.forgetSeals(c.store)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// A canceled request gets the free slot with a probability of one half.
	for range 100 {
		prover.waitForRebuild(ctx, requesterAnonymous, key)
	}
	prover.rebuildSlot <- struct{}{}
	<-prover.rebuildSlot
	err := proveStoredKey(prover, key)
	testutil.RequireNoError(t, err)
}

func TestRebuildBoundsItsKeys(t *testing.T) {
	const blockSize, maxSealCount = 80, 3
	c := newTestChain(t, 20)
	keys := c.appendLoad(60, blockSize)
	prover := c.forgetSeals(c.store)
	prover.maxRebuiltKeys = maxSealCount * blockSize
	c.proveEachKey(prover, keys[40:41])
	storedCount := 0
	for _, key := range keys {
		if err := proveStoredKey(prover, key); err == nil {
			storedCount++
		}
	}
	if storedCount == 0 || storedCount > maxSealCount {
		t.Errorf("one rebuild has stored %d seals, expected 1 to %d", storedCount, maxSealCount)
	}
	c.checkProofs(prover, c.transfers[:30*blockSize])
}

func TestDamagedSealsAreRebuilt(t *testing.T) {
	c := newTestChain(t, 3)
	c.appendLoad(8, 200)
	c.seals.Close()
	names, err := c.sealFS.List(sealDirectory)
	testutil.RequireNoError(t, err)
	path := filepath.Join(sealDirectory, names[0])
	content, err := storage.ReadFile(c.sealFS, path)
	testutil.RequireNoError(t, err)
	content[len(content)-1000] ^= 1
	testutil.RequireNoError(t, storage.WriteFile(c.sealFS, path, content))
	prover := c.restartProver(c.store, c.sealFS)
	if c.checkProofs(prover, c.transfers[:5*200]); prover.seals.GetErrorCount() != 1 {
		t.Errorf("the store counts %d errors, expected 1", prover.seals.GetErrorCount())
	}
}

// A node that has restored a snapshot executes the next seals without having the blocks of their windows.
func TestStoredSealNeedsOnlyItsOwnBlock(t *testing.T) {
	c := newTestChain(t, 3)
	keys := c.appendLoad(12, 10)
	prover := c.restartProver(c.copyBlocks(10), c.sealFS)
	c.proveEachKey(prover, keys[9:])
	if _, err := prover.ProveKeys(t.Context(), keys[8:9]); !errors.As(err, new(*api.PrunedError)) {
		t.Errorf("the error for a seal whose block is missing is %v, expected a PrunedError", err)
	}
}

func TestPrunedKeyReadsNoBlock(t *testing.T) {
	c := newTestChain(t, 3)
	keys, blockFS := c.appendLoad(12, 10), memfs.NewCountingFS(memfs.New(1))
	prover := c.forgetSeals(c.copyBlocksTo(blockstore.Config{FS: blockFS}, 9))
	proveKeys := func() {
		for _, key := range keys {
			if _, err := prover.ProveKeys(t.Context(), []transfer.Key{key}); !errors.As(err, new(*api.PrunedError)) {
				t.Fatalf("the error for expires_at %d is %v, expected a PrunedError", key.ExpiresAt, err)
			}
		}
	}
	proveKeys()
	if readBytes := blockFS.MeasureReads(proveKeys); readBytes != 0 {
		t.Errorf("the requests read %d bytes of blocks, expected none", readBytes)
	}
}

// BenchmarkProveKey uses a chain with 22,000 transfers a second and the default window.
func BenchmarkProveKey(b *testing.B) {
	const blockSize, blocksPerSecond, secondCount = 1100, 20, 92
	c := newTestChain(b, 60)
	c.seals = chunkstore.Open(chunkstore.Config{FS: storage.OSFS{}, Directory: b.TempDir(), MaxFileBytes: 16 << 20, Logger: slog.Default()})
	defer c.seals.Close()
	for index := range uint64(secondCount * blocksPerSecond) {
		time := chain.Timestamp(startSecond*1000 + index*1000/blocksPerSecond)
		c.appendBlock(chain.RulesVersion2, time, c.signTransfers(blockSize, time.ToSeconds()+30)...)
		c.transfers = c.transfers[:0]
		clear(c.isOrdered)
	}
	b.Run("stored", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			err := proveStoredKey(c.Prover, transfer.Key{ExpiresAt: startSecond + 31 + uint64(index%50), ID: chain.Hash{byte(index * 37)}})
			testutil.RequireNoError(b, err)
		}
	})
	b.Run("rebuilt", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			prover := c.forgetSeals(c.store)
			b.StartTimer()
			_, err := prover.rebuildSeals(throttle.New(b.Context()), transfer.Key{ExpiresAt: startSecond + 61})
			testutil.RequireNoError(b, err)
		}
	})
}
