package statefile

import "testing"

// countingMapping is a mapping whose pages are all cached or all not.
type countingMapping struct {
	content      []byte
	isCached     bool
	requestCount int
}

func (m *countingMapping) GetBytes(length int) []byte              { return m.content[:length] }
func (m *countingMapping) StartRead(_, _ int)                      { m.requestCount++ }
func (m *countingMapping) IsCached(int) bool                       { return m.isCached }
func (m *countingMapping) KeepCached(_, _ int)                     {}
func (m *countingMapping) VisitMissing(_, _ int, _ func(_, _ int)) {}
func (m *countingMapping) Preload(_, _ int)                        {}
func (m *countingMapping) Close()                                  {}

func TestPagesAreRequestedOnlyAfterAMissAndOnlyOnce(t *testing.T) {
	const pageCount = 2 * samplePeriod
	format := ArrayFormat{BlockSize: minPageSize - checksumSize}
	mapping := &countingMapping{content: make([]byte, pageCount*minPageSize), isCached: true}
	array := NewArray(format, "file", mapping, pageCount*format.BlockSize)
	var tracker MissTracker
	requireRequests := func(step string, expected int) {
		t.Helper()
		var prefetcher Prefetcher
		prefetcher.Start(&tracker)
		for index := range pageCount {
			prefetcher.AddBlock(&array, index)
		}
		prefetcher.LoadAll()
		if mapping.requestCount != expected {
			t.Fatalf("%s: %d pages were requested, expected %d", step, mapping.requestCount, expected)
		}
		mapping.requestCount = 0
	}
	requireRequests("cached", 0)
	mapping.isCached = false
	requireRequests("first miss", 0)
	requireRequests("after the miss", pageCount)
	requireRequests("the same pages", 0)
	mapping.isCached = true
	for range maxCachedSamples * samplePeriod / pageCount {
		tracker.requests = new(pageRequests)
		requireRequests("cached again", pageCount)
	}
	tracker.requests = new(pageRequests)
	requireRequests("after the last sample", 0)
}
