package ledger

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// refreshedMapping counts the bytes of KeepCached.
type refreshedMapping struct {
	storage.Mapping
	keptBytes int
}

func (m *refreshedMapping) KeepCached(_, length int) { m.keptBytes += length }

func TestRefreshCoversThePreferredFilesEvenly(t *testing.T) {
	for accountCount, prefersAddresses := range map[AccountIndex]bool{10_000_000: true, 100_000_000: false} {
		addresses, records, index := new(refreshedMapping), new(refreshedMapping), new(refreshedMapping)
		s, y := &store{limits: getDefaultLimits(), addressMapping: addresses}, new(layout)
		y.geometry, y.indexRuns = s.limits.getGeometry(accountCount), []*dataFile{{prefix: indexFilePrefix, count: int(accountCount), size: 1 << 20, mapping: index}}
		const baseSize = 17_000_000
		for range y.getShardCount() {
			y.shards = append(y.shards, shard{base: &dataFile{prefix: baseFilePrefix, size: baseSize, mapping: records}})
		}
		expectedAddressBytes := 0
		if prefersAddresses {
			expectedAddressBytes = s.getAddressFormat().GetStoredSize(y.getAddressBytes())
		}
		var refresher cacheRefresher
		for block := range refreshBlockCount {
			previousBytes := addresses.keptBytes + records.keptBytes
			// Each flush replaces the layout.
			refresher.refreshPages(s, new(*y), 1000)
			if size := addresses.keptBytes + records.keptBytes - previousBytes; size > 2*cacheStepSize {
				t.Fatalf("%d accounts: block %d refreshed %d bytes, expected at most %d", accountCount, block, size, 2*cacheStepSize)
			}
		}
		if records.keptBytes != len(y.shards)*baseSize || addresses.keptBytes != expectedAddressBytes || index.keptBytes != 0 {
			t.Errorf("%d accounts: refreshed %d bytes of records, %d of addresses and %d of the index, expected %d, %d and 0",
				accountCount, records.keptBytes, addresses.keptBytes, index.keptBytes, len(y.shards)*baseSize, expectedAddressBytes)
		}
	}
}

type uncachedMapping struct{ storage.Mapping }

func (uncachedMapping) IsCached(int) bool { return false }

func TestMissesOfTheIndexCauseNoRequestsForOtherFiles(t *testing.T) {
	const accountCount = 1000
	l := openLargeLedger(t, accountCount, snapshotInterval)
	for _, f := range l.table.layout.indexRuns {
		f.run = statefile.NewRun(l.store.getRunFormat(f), f.getName(), uncachedMapping{f.mapping}, f.count)
	}
	var transfers []*transfer.Transfer
	for number := range accountCount {
		transfers = append(transfers, &transfer.Transfer{Sender: getNumberedAddress(number)})
	}
	l.FindAccounts(transfers)
	if trackers := &l.store.missTrackers; !trackers.index.HasMisses() || trackers.addresses.HasMisses() || trackers.records.HasMisses() {
		t.Errorf("the index, addresses and records have misses: %t, %t and %t, expected only the index",
			trackers.index.HasMisses(), trackers.addresses.HasMisses(), trackers.records.HasMisses())
	}
}

func TestFlushLeavesOnlyAccountsInThePageCache(t *testing.T) {
	config := newTestConfig()
	fileSystem := memfs.NewPageCacheFS(config.FS)
	config.FS = fileSystem
	_, l := generateSpecifiedChain(t, config, chainSpecification{seed: 1, lastHeight: 40, blockInterval: time.Second})
	testutil.RequireNoError(t, l.Flush())
	files := l.store.catalog.getNewest().listDataFiles()
	for _, prefix := range []string{replayFilePrefix, changesFilePrefix, baseFilePrefix} {
		if !slices.ContainsFunc(files, func(f *dataFile) bool { return f.prefix == prefix }) {
			t.Fatalf("the state has no file %s*", prefix)
		}
	}
	for _, f := range files {
		size := fileSystem.CountCachedBytes(func(path string) bool { return filepath.Base(path) == f.getName() })
		if (size == 0) != f.isAttachment() {
			t.Errorf("%d bytes of %s are cached, expected 0 exactly if it is an attachment", size, f.getName())
		}
	}
}
