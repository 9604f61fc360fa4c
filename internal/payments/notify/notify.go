// Package notify lets goroutines wait, with a context, for a condition on state
// that another goroutine changes.
package notify

import (
	"cmp"
	"context"
	"sync"

	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// Broadcaster wakes all waiters. The zero value is ready to use.
type Broadcaster struct {
	mutex   sync.Mutex
	changed chan struct{} // nil while nobody waits
}

// Broadcast makes every waiter evaluate its condition again. It does not block.
func (b *Broadcaster) Broadcast() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// WaitUntil returns nil once condition is true, or the error of ctx. It
// evaluates condition without a lock, at once and after each Broadcast.
// A client's call is charged for the evaluations, and not for the wait.
func (b *Broadcaster) WaitUntil(ctx context.Context, condition func() bool) error {
	if condition() {
		return nil
	}
	for {
		changed := b.addSubscriber()
		if condition() {
			return nil
		}
		hasChanged, err := quota.RunBetweenSteps(ctx, func() bool {
			select {
			case <-changed:
				return true
			case <-ctx.Done():
				return false
			}
		})
		if err != nil || !hasChanged {
			return cmp.Or(err, ctx.Err())
		}
	}
}

func (b *Broadcaster) addSubscriber() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed
}
