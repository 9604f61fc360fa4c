package quota

import (
	"context"
	"hash/maphash"
	"time"
)

// Task is the work of one goroutine for one call. A step lasts from BeginStep to EndStep, and must
// not wait for the client or for consensus. A nil Task has no limit.
type Task struct {
	scheduler   *Scheduler
	ctx         context.Context
	class       Class
	clientIndex int
	// granted is closed when the task leaves the queue with a slot.
	granted                 chan struct{}
	isRunning, hasRun       bool
	stepStartTime, waitTime time.Duration
}

type taskKey struct{}

// NewTask returns a task whose waits end with ctx. A nil Scheduler returns nil.
func (s *Scheduler) NewTask(ctx context.Context, client Client, class Class) *Task {
	if s == nil {
		return nil
	}
	clientIndex := int(maphash.Comparable(s.seed, client) % clientBucketCount)
	return &Task{scheduler: s, ctx: ctx, class: class, clientIndex: clientIndex}
}

// WithTask returns a context for the goroutine that runs task.
func WithTask(ctx context.Context, task *Task) context.Context {
	return context.WithValue(ctx, taskKey{}, task)
}

// GetTask returns the task of ctx, or nil.
func GetTask(ctx context.Context) *Task {
	task, _ := ctx.Value(taskKey{}).(*Task)
	return task
}

// BeginStep ends the current step, if any, and waits until the task may compute again.
// It fails only if the task's context ends.
func (t *Task) BeginStep() error {
	if t == nil {
		return nil
	}
	t.EndStep()
	requestTime := t.scheduler.getTime()
	if t.ctx.Err() != nil || !t.scheduler.acquireSlot(t, nil) {
		return t.ctx.Err()
	}
	t.isRunning, t.hasRun, t.stepStartTime = true, true, t.scheduler.getTime()
	t.waitTime = t.stepStartTime - requestTime
	return nil
}

// GetWaitTime returns the time for which the last step has waited for its slot and tokens.
func (t *Task) GetWaitTime() time.Duration {
	if t == nil {
		return 0
	}
	return t.waitTime
}

// ExcludeWait removes wait from the charge of the current step, which has spent it blocked on a mutex.
func (t *Task) ExcludeWait(wait time.Duration) {
	if t != nil && t.isRunning {
		t.stepStartTime += wait
	}
}

// EndStep charges the current step, if any, and frees its slot.
func (t *Task) EndStep() {
	if t == nil || !t.isRunning {
		return
	}
	t.isRunning = false
	now := t.scheduler.getTime()
	t.scheduler.chargeTask(t, now, min(now-t.stepStartTime, t.scheduler.queues[t.class].stepCostLimit), 1)
}

// ChargeTime charges work outside a step, such as that of the HTTP server and the kernel, and reports whether it did.
// A task that never had a step is not charged: nothing would bound the deficit that such tasks leave to their class.
func (t *Task) ChargeTime(cost time.Duration) bool {
	if t == nil || !t.hasRun {
		return false
	}
	t.scheduler.chargeTask(t, t.scheduler.getTime(), cost, 0)
	return true
}

// ChargeSpareTime charges cost to the part of the whole budget that no call uses, and reports whether there was one.
func (t *Task) ChargeSpareTime(cost time.Duration) bool {
	return t != nil && t.scheduler.takeSpareTokens(t, cost)
}

// waitAndCharge waits like BeginStep, and charges cost instead of the elapsed time.
func (t *Task) waitAndCharge(cost time.Duration) error {
	if t == nil || t.waitAndChargeUnless(nil, cost) {
		return nil
	}
	return t.ctx.Err()
}

// waitAndChargeUnless returns false if interrupt receives a value or the task's context ends first.
// It closes the connection of that context if the client disconnects, which no read can detect meanwhile.
func (t *Task) waitAndChargeUnless(interrupt <-chan struct{}, cost time.Duration) bool {
	if t.ctx.Err() != nil {
		return false
	}
	defer GetConnection(t.ctx).watchDisconnect()()
	if !t.scheduler.acquireSlot(t, interrupt) {
		return false
	}
	t.scheduler.chargeTask(t, t.scheduler.getTime(), cost, 1)
	return true
}

// tryCharge charges cost if the class has tokens and no task waits for them.
func (t *Task) tryCharge(cost time.Duration) bool {
	if !t.scheduler.tryAcquireSlot(t) {
		return false
	}
	t.scheduler.chargeTask(t, t.scheduler.getTime(), cost, 1)
	return true
}

func (t *Task) returnTime(cost time.Duration) {
	if t != nil && cost > 0 {
		t.scheduler.returnCost(t, cost)
	}
}

// RunBetweenSteps calls wait, which blocks and computes little, between two steps of the task of ctx.
func RunBetweenSteps[Result any](ctx context.Context, wait func() Result) (Result, error) {
	task := GetTask(ctx)
	task.EndStep()
	result := wait()
	return result, task.BeginStep()
}
