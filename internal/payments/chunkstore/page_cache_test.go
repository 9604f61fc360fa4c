package chunkstore

import (
	"testing"
	"testing/synctest"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
)

func TestRecordsLeaveThePageCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkSize, lastHeight = 100 << 10, 100
		fileSystem := memfs.NewPageCacheFS(memfs.New(1))
		config := newConfig(fileSystem)
		config.MaxFileBytes = 4 << 20
		store := Open(config)
		defer store.Close()
		for height := chain.Height(1); height <= lastHeight; height++ {
			store.AppendRecord(&Record{
				Height: height, ChunkCount: 1, AppendChunk: func(buffer []byte, _ int) []byte { return append(buffer, make([]byte, chunkSize)...) },
			})
			synctest.Wait()
			size := fileSystem.CountCachedBytes(func(string) bool { return true })
			if limit := cachedFileBytes + writebackBytes + chunkSize; size < chunkSize || size > limit {
				t.Fatalf("%d bytes are cached at height %d, expected %d to %d", size, height, chunkSize, limit)
			}
		}
	})
}
