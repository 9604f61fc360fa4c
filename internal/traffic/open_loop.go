package traffic

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// dispatchInterval is the least time between two wake-ups of the dispatcher.
	dispatchInterval = time.Millisecond
	// MaxRangeSize limits the indexes of one call of a RangeSender.
	MaxRangeSize = 64
)

// RangeSender sends the requests with the indexes from first to before end. It must not wait for their results.
type RangeSender func(first, end int)

// SendOpenLoop sends each of count requests once its time after start has come, whatever the earlier results.
// getTime must not decrease with the index. One goroutine per processor calls send. It returns after the last call,
// and starts no further one once ctx has ended.
func SendOpenLoop(ctx context.Context, start time.Time, count int, getTime func(index int) time.Duration, send RangeSender) {
	type indexRange struct{ first, end int }
	ranges := make(chan indexRange, runtime.GOMAXPROCS(0))
	var senders sync.WaitGroup
	defer senders.Wait()
	defer close(ranges)
	for range cap(ranges) {
		senders.Go(func() {
			for due := range ranges {
				if ctx.Err() == nil {
					send(due.first, due.end)
				}
			}
		})
	}
	now := time.Since(start)
	for first := 0; first < count && ctx.Err() == nil; {
		end := first
		for end < min(count, first+MaxRangeSize) && getTime(end) <= now {
			end++
		}
		if end > first {
			ranges <- indexRange{first, end}
			first = end
			continue
		}
		select {
		case <-time.After(max(getTime(first), now+dispatchInterval) - time.Since(start)):
		case <-ctx.Done():
		}
		now = time.Since(start)
	}
}
