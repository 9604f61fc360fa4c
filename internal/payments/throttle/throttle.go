// Package throttle limits background work, which may share one core with the consensus loop.
package throttle

import (
	"context"
	"time"
)

// timeSlice is how long background work runs before it sleeps.
const timeSlice = 2 * time.Millisecond

// maxSleepTime keeps a paused process or a slow disk from delaying the work for as long again.
const maxSleepTime = 10 * timeSlice

// Throttle limits one goroutine to about half of the wall time, in short slices.
type Throttle struct {
	ctx        context.Context
	sliceStart time.Time
}

// New returns a Throttle whose first time slice starts now.
func New(ctx context.Context) *Throttle { return &Throttle{ctx, time.Now()} }

// YieldProcessor sleeps for as long as the work has run, if the time slice is over. It returns the error of the context.
func (t *Throttle) YieldProcessor() error {
	if elapsed := time.Since(t.sliceStart); elapsed >= timeSlice {
		time.Sleep(min(elapsed, maxSleepTime))
		t.sliceStart = time.Now()
	}
	return t.ctx.Err()
}
