package storage

import (
	"slices"
	"testing"
)

type evictionRecorder struct {
	File
	lengths []int64
}

func (r *evictionRecorder) EvictCache(length int64) { r.lengths = append(r.lengths, length) }

func TestTrimCacheEvictsEachStepOnceAndKeepsTheEnd(t *testing.T) {
	const retainedBytes = evictionStep + 100
	var recorder evictionRecorder
	var oldSize int64
	for _, newSize := range []int64{1, retainedBytes, retainedBytes + evictionStep - 1, retainedBytes + evictionStep, 3 * evictionStep, 9 * evictionStep} {
		TrimCache(&recorder, oldSize, newSize, retainedBytes)
		oldSize = newSize
	}
	if expected := []int64{evictionStep, 7 * evictionStep}; !slices.Equal(recorder.lengths, expected) {
		t.Fatalf("evicted lengths are %v, expected %v", recorder.lengths, expected)
	}
}
