package expiry

import (
	"context"
	"sync"

	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/throttle"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// requesterKind tells whether an account has signed the request for a rebuild.
type requesterKind uint8

const (
	requesterAnonymous requesterKind = iota
	requesterAccount
)

// rebuildResult is zero if an earlier rebuild has stored the seal, or if this one was preempted.
type rebuildResult struct {
	seal *replay.BlockSeal
	err  error
}

type clientSlotKey struct {
	requester   requesterKind
	clientIndex int
}

// rebuildQueue orders the requests for Prover.rebuildSlot. Its zero value is empty.
type rebuildQueue struct {
	mutex sync.Mutex
	// An element of clientSlots is full while a request of its client waits for Prover.rebuildSlot or holds it.
	clientSlots map[clientSlotKey]chan struct{}
	// accountRequestCount counts the open requests of requesterAccount.
	accountRequestCount int
	// cancelAnonymous preempts the latest anonymous rebuild, or is nil.
	cancelAnonymous context.CancelFunc
}

func (q *rebuildQueue) getClientSlot(key clientSlotKey) chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.clientSlots == nil {
		q.clientSlots = map[clientSlotKey]chan struct{}{}
	}
	if q.clientSlots[key] == nil {
		q.clientSlots[key] = make(chan struct{}, 1)
	}
	return q.clientSlots[key]
}

// addAccountRequests preempts the anonymous rebuild while the sum of all values of delta is positive.
func (q *rebuildQueue) addAccountRequests(delta int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.accountRequestCount += delta; q.accountRequestCount > 0 && q.cancelAnonymous != nil {
		q.cancelAnonymous()
	}
}

// registerAnonymous calls cancel as soon as a request of an account is open.
func (q *rebuildQueue) registerAnonymous(cancel context.CancelFunc) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.cancelAnonymous = cancel; q.accountRequestCount > 0 {
		cancel()
	}
}

// chargedThrottle runs the work between two yields as one step of task.
type chargedThrottle struct {
	throttle *throttle.Throttle
	task     *quota.Task
}

// YieldProcessor implements processorLimiter.
func (c chargedThrottle) YieldProcessor() error {
	c.task.EndStep()
	if err := c.throttle.YieldProcessor(); err != nil {
		return err
	}
	return c.task.BeginStep()
}

func (p *Prover) acquireSlot(ctx context.Context, slot chan struct{}) error {
	select {
	case slot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-p.lifetime.Done():
		return &api.UnavailableError{Reason: api.ReasonHalted}
	}
}

// waitForRebuild rebuilds the seal of key. One rebuild runs at a time, on at most half of a processor, and clients
// are served round-robin. It outlives ctx and stores its seals, so clients can cause the work for a seal only once.
func (p *Prover) waitForRebuild(ctx context.Context, requester requesterKind, key transfer.Key) rebuildResult {
	if requester == requesterAccount {
		p.rebuildQueue.addAccountRequests(1)
		defer p.rebuildQueue.addAccountRequests(-1)
	}
	task := quota.GetTask(ctx)
	clientSlot := p.rebuildQueue.getClientSlot(clientSlotKey{requester, task.GetClientIndex()})
	if err := p.acquireSlot(ctx, clientSlot); err != nil {
		return rebuildResult{err: err}
	}
	if err := p.acquireSlot(ctx, p.rebuildSlot); err != nil {
		<-clientSlot
		return rebuildResult{err: err}
	}
	rebuildCtx, cancel := context.WithCancel(p.lifetime)
	var chargedTask *quota.Task
	if requester == requesterAnonymous {
		p.rebuildQueue.registerAnonymous(cancel)
		chargedTask = task.NewBackgroundTask(rebuildCtx, quota.ClassQuery)
	}
	done := make(chan rebuildResult, 1)
	go func() {
		defer func() { <-clientSlot }()
		defer func() { <-p.rebuildSlot }()
		defer cancel()
		done <- p.runRebuild(rebuildCtx, chargedTask, key)
	}()
	select {
	case result := <-done:
		return result
	case <-ctx.Done():
		return rebuildResult{err: ctx.Err()}
	}
}

// runRebuild charges its work to task, which may be nil. ctx ends at Close or at a preemption.
func (p *Prover) runRebuild(ctx context.Context, task *quota.Task, key transfer.Key) (result rebuildResult) {
	if isStored, err := p.seals.ReadByKey(key, func(*chunkstore.Reader) error { return nil }); isStored || err != nil {
		return rebuildResult{err: err}
	}
	defer task.EndStep()
	limiter := chargedThrottle{throttle.New(ctx), task}
	if result.err = limiter.YieldProcessor(); result.err == nil {
		result.seal, result.err = p.rebuildSeals(limiter, key)
	}
	if p.lifetime.Err() != nil {
		result.err = &api.UnavailableError{Reason: api.ReasonHalted}
	} else if ctx.Err() != nil {
		result.err = nil
	}
	return result
}
