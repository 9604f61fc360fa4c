package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	queryHedgeDelay = 500 * time.Millisecond
	// maxOpenCalls limits the concurrent calls of one query. A further hedge cancels the oldest.
	maxOpenCalls = 4
	// confirmationCount is the number of nodes that must give an unprovable negative response.
	confirmationCount = 3
)

var errClosed = errors.New("the client is closed")

// queryPolicy tells runQuery which nodes to call and when.
type queryPolicy struct {
	// preferred holds the node to call first and receives the node that responded.
	preferred *atomic.Pointer[node]
	// additional, if set, is called at once besides those.
	additional *node
	// initialCount is the number of nodes that are called at once; 0 means 1.
	initialCount int
	// hedgeDelay is the time before the second call, and doubles for each later one; 0 selects queryHedgeDelay.
	hedgeDelay time.Duration
	// needsConfirmation withholds ErrNotFound and *PrunedError unless enough nodes have responded. See queryFailures.
	needsConfirmation bool
}

type openCall struct {
	target *node
	cancel context.CancelFunc
}

type queryResponse[T any] struct {
	source *node
	value  T
	err    error
}

// runQuery returns the first successful response to call. It calls another node
// after each failure and each hedge delay, every node at most once. It gives
// up early once confirmationCount nodes have returned ErrNotFound.
func runQuery[T any](ctx context.Context, inspector *Inspector, policy queryPolicy, call func(context.Context, *node) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(inspector.lifetime, func() { cancel(errClosed) })()
	responses := make(chan queryResponse[T])
	var called []*node
	// openCalls holds the calls that are neither finished nor canceled, oldest first.
	var openCalls []openCall
	// startCall calls target if it is usable, and otherwise any node that was not called yet.
	startCall := func(target *node) {
		if target == nil || target.isAvoided(time.Now()) || slices.Contains(called, target) {
			target = inspector.nodes.selectQuickNode(called)
			if target == nil {
				return
			}
		}
		callContext, cancelCall := context.WithCancel(ctx)
		called, openCalls = append(called, target), append(openCalls, openCall{target, cancelCall})
		if len(openCalls) > maxOpenCalls {
			openCalls[0].cancel()
			openCalls = openCalls[1:]
		}
		go func() {
			value, err := call(callContext, target)
			select {
			case responses <- queryResponse[T]{target, value, err}:
			case <-ctx.Done():
			}
		}()
	}
	if policy.additional != nil {
		startCall(policy.additional)
	}
	startCall(policy.preferred.Load())
	for range policy.initialCount - 1 {
		startCall(nil)
	}
	hedgeDelay := cmp.Or(inspector.hedgeDelayOverride, policy.hedgeDelay, queryHedgeDelay)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var zero T
	failures := queryFailures{needsConfirmation: policy.needsConfirmation, nodeCount: len(inspector.nodes.nodes)}
	for len(openCalls) > 0 && failures.notFoundCount < confirmationCount {
		select {
		case response := <-responses:
			if response.err == nil {
				policy.preferred.Store(response.source)
				return response.value, nil
			}
			// A call that a hedge canceled has its replacement. Another one would cancel the next call, and so on through all nodes.
			index := slices.IndexFunc(openCalls, func(open openCall) bool { return open.target == response.source })
			if index < 0 {
				continue
			}
			openCalls = slices.Delete(openCalls, index, index+1)
			failures.addError(inspector.nodes.recordQueryError(response.source, response.err))
			if failures.notFoundCount < confirmationCount {
				startCall(nil)
			}
		case <-hedgeTimer.C:
			startCall(nil)
			hedgeDelay *= 2
			hedgeTimer.Reset(hedgeDelay)
		case <-ctx.Done():
			return zero, errors.Join(fmt.Errorf("no response from node %s: %w", called[len(called)-1].url,
				context.Cause(ctx)), failures.getError())
		}
	}
	return zero, failures.getError()
}

// recordQueryError updates the node's record and returns err with the node's URL.
func (s *nodeSet) recordQueryError(source *node, err error) error {
	switch {
	case errors.Is(err, errNoCertificate):
		return err
	case errors.Is(err, ErrInvalid):
		s.recordInvalidResponse(source)
	case connect.CodeOf(err) == connect.CodeUnavailable:
		source.recordFault(unreachableAvoidance)
	}
	return fmt.Errorf("node %s: %w", source.url, decodeError(err))
}

// waitForDuration returns after duration, or with the cause of ctx's end.
func waitForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(getTimerDelay(time.Now().Add(duration))):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
