package ledger

import (
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// evictedMapping lacks the bytes from missingStart up to missingEnd in the page cache, until a request for their start.
type evictedMapping struct {
	storage.Mapping
	missingStart, missingEnd                  int
	requestedBytes, requestCount, searchCount int
}

func newEvictedMapping(t *testing.T, accountCount int) *evictedMapping {
	file, err := storage.OSFS{}.Create(filepath.Join(t.TempDir(), addressFileName))
	testutil.RequireNoError(t, err)
	defer file.Close()
	// No page is read, so the file stays empty.
	mapping, err := file.Map(accountCount * 2 * addressSize)
	testutil.RequireNoError(t, err)
	t.Cleanup(mapping.Close)
	return &evictedMapping{Mapping: mapping}
}

func (*evictedMapping) IsCached(int) bool { return false }

func (m *evictedMapping) StartRead(offset, length int) {
	if m.requestedBytes, m.requestCount = m.requestedBytes+length, m.requestCount+1; offset == m.missingStart && length > addressSize*2 {
		m.missingStart += length
	}
}

func (m *evictedMapping) VisitMissing(offset, length int, visit func(offset, length int)) {
	if offset == 0 {
		m.searchCount++
	}
	if start, end := max(offset, m.missingStart), min(offset+length, m.missingEnd); start < end {
		visit(start, end-start)
	}
}

func newStoreWithAddresses(addresses storage.Mapping, accountCount AccountIndex) (*store, *layout) {
	s, y := &store{limits: getDefaultLimits(), addressMapping: addresses, mappedFiles: map[string]*dataFile{}}, new(layout)
	y.geometry = s.limits.getGeometry(accountCount)
	return s, y
}

// requestAddresses does what the decoding of a payload does first, for the accounts below count.
func requestAddresses(s *store, addresses *evictedMapping, count int) {
	array := statefile.NewArray(s.getAddressFormat(), addressFileName, addresses, count*addressSize)
	var prefetcher statefile.Prefetcher
	prefetcher.StartRequests(&s.missTrackers.addresses)
	for index := range count {
		prefetcher.AddBlock(&array, index)
	}
}

func TestMissRefillsASmallStateInsteadOfRequestsForSinglePages(t *testing.T) {
	const accountCount, blockSize, blockCount, evictedBytes = 8_000_000, 3000, 1000, 10 << 20
	addresses := newEvictedMapping(t, accountCount)
	s, y := newStoreWithAddresses(addresses, accountCount)
	var refiller cacheRefiller
	for range blockCount {
		refiller.refillPages(s, y, blockSize)
	}
	if expected := blockSize * blockCount / maxRefillEntries; addresses.searchCount < expected-1 || addresses.searchCount > expected+5 {
		t.Fatalf("a cached state was searched %d times, expected about %d", addresses.searchCount, expected)
	}
	addresses.missingEnd = evictedBytes
	requestAddresses(s, addresses, blockSize)
	refiller.refillPages(s, y, blockSize)
	if addresses.requestedBytes != evictedBytes || s.missTrackers.addresses.HasMisses() {
		t.Errorf("%d bytes were requested, and single pages are: %t; expected %d and false",
			addresses.requestedBytes, s.missTrackers.addresses.HasMisses(), evictedBytes)
	}
}

func TestOnlyMissingPagesAreRequestedBeyondTheBudgetOfRefills(t *testing.T) {
	const accountCount, blockSize, missingPageCount, pageSize = 8_000_000, 3000, 1024, 4096
	addresses := newEvictedMapping(t, accountCount)
	s, y := newStoreWithAddresses(addresses, accountCount)
	var refiller cacheRefiller
	addresses.missingEnd = maxRefillBytes + missingPageCount*pageSize
	refiller.refillPages(s, y, blockSize)
	if addresses.requestedBytes != maxRefillBytes || !IsPageCacheShort() {
		t.Fatalf("%d bytes were refilled, and the page cache is short: %t; expected %d and true", addresses.requestedBytes, IsPageCacheShort(), maxRefillBytes)
	}
	addresses.requestCount = 0
	if requestAddresses(s, addresses, accountCount); addresses.requestCount != missingPageCount {
		t.Errorf("all addresses took %d requests, expected %d", addresses.requestCount, missingPageCount)
	}
	// A large state is never searched, so its samples must resume.
	y.accountCount, addresses.searchCount = 100_000_000, 0
	refiller.refillPages(s, y, blockSize)
	if addresses.searchCount != 0 || s.missTrackers.addresses.HasMisses() {
		t.Fatalf("a large state was searched %d times, or keeps the last result", addresses.searchCount)
	}
	requestAddresses(s, addresses, blockSize)
	if refiller.refillPages(s, y, blockSize); !s.missTrackers.addresses.HasMisses() {
		t.Error("the samples of a large state have no effect")
	}
}

func TestLargeBlocksRefreshASmallStateSooner(t *testing.T) {
	const blockSize = 8192
	addresses := new(refreshedMapping)
	s, y := newStoreWithAddresses(addresses, 8_000_000)
	var refresher cacheRefresher
	for range smallRefreshEntryCount/blockSize + 1 {
		refresher.refreshPages(s, y, blockSize)
	}
	if expected := s.getAddressFormat().GetStoredSize(y.getAddressBytes()); addresses.keptBytes < expected {
		t.Errorf("%d bytes were refreshed, expected at least %d", addresses.keptBytes, expected)
	}
}
