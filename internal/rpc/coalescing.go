package rpc

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// A message costs far more than a result in it, and an overload makes refusals, timeouts and the results of resends
// frequent. So a stream sends fewer than minUncoalescedCount of those with its next block's results,
// or coalescingInterval after its last message (journal/decisions/simple-clients.md).
const (
	coalescingInterval  = 250 * time.Millisecond
	minUncoalescedCount = 64
)

// coalescingState belongs to a resultQueue, whose mutex guards it.
type coalescingState struct {
	writtenAt time.Time
	// timer wakes the writer, if isScheduled is set.
	timer       *time.Timer
	isScheduled bool
}

// scheduleWrite follows the queueing of added, which leaves undecidedCount transfers without a result.
// Its results up to finalHeight are those of resends. It requires the mutex.
func (q *resultQueue) scheduleWrite(added []api.Result, finalHeight chain.Height, undecidedCount int64) {
	state := &q.coalescing
	// A client without an undecided transfer may wait for this result before it sends the next.
	isUrgent := len(q.results) >= minUncoalescedCount || slices.ContainsFunc(added, func(result api.Result) bool {
		return (result.Status == api.StatusFinal && result.Height > finalHeight) || (undecidedCount == 0 && result.Reason != api.ReasonOverloaded)
	})
	switch delay := coalescingInterval - time.Since(state.writtenAt); {
	case isUrgent || delay <= 0:
		q.wakeWriter()
	case state.timer == nil:
		state.timer, state.isScheduled = time.AfterFunc(delay, q.wakeWriter), true
	case !state.isScheduled:
		state.timer.Reset(delay)
		state.isScheduled = true
	}
}

// recordWrite records that the writer has taken all resultCount queued results.
func (s *coalescingState) recordWrite(resultCount int) {
	if s.isScheduled {
		s.timer.Stop()
		s.isScheduled = false
	}
	if resultCount > 0 {
		s.writtenAt = time.Now()
	}
}
