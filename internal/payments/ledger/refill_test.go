package ledger

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// evictedMapping lacks missingBytes in the page cache. Unless staysEvicted is set, a request caches them.
type evictedMapping struct {
	uncachedMapping
	missingBytes, requestedBytes, searchCount int
	staysEvicted                              bool
}

func (m *evictedMapping) StartRead(_, _ int) {}

func (m *evictedMapping) GetBytes(length int) []byte { return make([]byte, length) }

func (m *evictedMapping) RequestMissing(offset, length int) int {
	if offset == 0 {
		m.searchCount++
	}
	size := min(length, m.missingBytes)
	if m.requestedBytes += size; !m.staysEvicted {
		m.missingBytes -= size
	}
	return size
}

func newStoreWithAddresses(addresses storage.Mapping, accountCount AccountIndex) (*store, *layout) {
	s, y := &store{limits: getDefaultLimits(), addressMapping: addresses, mappedFiles: map[string]*dataFile{}}, new(layout)
	y.geometry = s.limits.getGeometry(accountCount)
	return s, y
}

// recordAddressMiss reads from addresses until a sample has missed.
func recordAddressMiss(s *store, addresses *evictedMapping) {
	array := statefile.NewArray(s.getAddressFormat(), addressFileName, addresses, addressSize)
	for !s.missTrackers.addresses.HasMisses() {
		var prefetcher statefile.Prefetcher
		prefetcher.Start(&s.missTrackers.addresses)
		prefetcher.AddBlock(&array, 0)
	}
}

func TestMissRefillsASmallStateInsteadOfRequestsForSinglePages(t *testing.T) {
	const blockSize, blockCount, evictedBytes = 3000, 1000, 10 << 20
	addresses := new(evictedMapping)
	s, y := newStoreWithAddresses(addresses, 8_000_000)
	var refiller cacheRefiller
	for range blockCount {
		refiller.refillPages(s, y, blockSize)
	}
	if expected := blockSize * blockCount / maxRefillEntries; addresses.searchCount < expected-1 || addresses.searchCount > expected+5 {
		t.Fatalf("a cached state was searched %d times, expected about %d", addresses.searchCount, expected)
	}
	addresses.missingBytes = evictedBytes
	recordAddressMiss(s, addresses)
	refiller.refillPages(s, y, blockSize)
	if addresses.requestedBytes != evictedBytes || s.missTrackers.addresses.HasMisses() {
		t.Errorf("%d bytes were requested, and single pages are: %t; expected %d and false",
			addresses.requestedBytes, s.missTrackers.addresses.HasMisses(), evictedBytes)
	}
}

func TestRefillsOfAStateThatExceedsTheMemoryAreBounded(t *testing.T) {
	const blockSize, blockCount = 3000, 1000
	for accountCount, maxBytes := range map[AccountIndex]int{
		8_000_000: maxRefillBytes + cacheStepSize + blockSize*blockCount*refillBytesPerEntry, 100_000_000: 0,
	} {
		addresses := &evictedMapping{missingBytes: cacheStepSize, staysEvicted: true}
		s, y := newStoreWithAddresses(addresses, accountCount)
		recordAddressMiss(s, addresses)
		var refiller cacheRefiller
		for range blockCount {
			refiller.refillPages(s, y, blockSize)
		}
		if addresses.requestedBytes > maxBytes || !s.missTrackers.addresses.HasMisses() {
			t.Errorf("%d accounts: %d bytes were requested, and single pages are: %t; expected at most %d and true",
				accountCount, addresses.requestedBytes, s.missTrackers.addresses.HasMisses(), maxBytes)
		}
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
