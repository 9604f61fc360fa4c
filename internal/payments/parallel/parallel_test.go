package parallel

import (
	"runtime"
	"slices"
	"testing"
)

func TestRangesCoverEachIndexOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	for count := range 40 {
		visitCounts := make([]int, count)
		VisitRanges(count, 4, func(first, end int) {
			if end-first < min(4, count) {
				t.Errorf("range %d to %d of %d is shorter than 4", first, end, count)
			}
			for index := first; index < end; index++ {
				visitCounts[index]++
			}
		})
		if !slices.Equal(visitCounts, slices.Repeat([]int{1}, count)) {
			t.Errorf("the visit counts are %v, expected 1 each", visitCounts)
		}
	}
}
