package quota

import "context"

// NewBackgroundTask returns a task of the same client in class, for work that another goroutine does
// on behalf of t. Its waits end with ctx. A nil Task returns nil.
func (t *Task) NewBackgroundTask(ctx context.Context, class Class) *Task {
	if t == nil {
		return nil
	}
	return &Task{scheduler: t.scheduler, ctx: ctx, class: class, clientIndex: t.clientIndex}
}
