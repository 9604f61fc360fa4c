package traffic

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOpenLoopSendsEachRequestOnceAtItsTimeUntilTheContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getTime := func(index int) time.Duration { return time.Duration(index) * 5 * time.Microsecond }
		start, sendCounts := time.Now(), make([]atomic.Int32, 4000)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond+time.Microsecond)
		defer cancel()
		SendOpenLoop(ctx, start, len(sendCounts), getTime, func(first, end int) {
			for index := first; index < end; index++ {
				sendCounts[index].Add(1)
				if lag := time.Since(start) - getTime(index); lag < 0 || lag > dispatchInterval || end-first > MaxRangeSize {
					t.Errorf("request %d has a lag of %v in a range of %d, expected at most %v and %d", index, lag, end-first, dispatchInterval, MaxRangeSize)
				}
			}
		})
		for index := range sendCounts {
			if count := sendCounts[index].Load(); count > 1 || (count == 1) != (index <= 2000) {
				t.Fatalf("request %d was sent %d times, expected once up to 2000 and never after it", index, count)
			}
		}
	})
}
