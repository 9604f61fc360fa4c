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

// GetClientIndex returns the index of the usage bucket of the task's client, or 0 for a nil Task. The number of buckets is constant.
func (t *Task) GetClientIndex() int {
	if t == nil {
		return 0
	}
	return t.clientIndex
}
