package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// defaultStragglerTimeout is the time for which collectResponses waits for further responses after the first.
const defaultStragglerTimeout = 2 * time.Second

// deadlineMargin is the time by which a node's error for a deadline can precede the end of the caller's context.
const deadlineMargin = 5 * time.Millisecond

// collectPolicy tells collectResponses which nodes to call and when to stop.
type collectPolicy[T any] struct {
	expectedCount int
	// excluded holds the nodes that are not called. It must leave one.
	excluded []*node
	// isSufficient, if set, ends the query before expectedCount responses.
	isSufficient func([]queryResponse[T]) bool
	// callsEveryNode is for a method that few nodes support. The nodes that remain after stragglerTimeout are then called at once.
	callsEveryNode bool
}

// collectResponses returns the first policy.expectedCount successful responses to call, for a statement that has no proof.
// It returns fewer, but at least one, if the other nodes fail or exceed stragglerTimeout. It calls
// the nodes in a fixed order, so that consecutive queries agree. If ctx ends first, it returns the responses so far and an error.
func collectResponses[T any](
	ctx context.Context, inspector *Inspector, policy collectPolicy[T], call func(context.Context, *node) (T, error),
) ([]queryResponse[T], error) {
	callerContext := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(inspector.lifetime, func() { cancel(errClosed) })()
	remaining := inspector.nodes.listCandidates(policy.excluded)
	failures := queryFailures{needsConfirmation: true, nodeCount: len(remaining)}
	responses, openCount := make(chan queryResponse[T], len(remaining)), 0
	startCall := func() {
		if len(remaining) > 0 {
			target := remaining[0]
			remaining, openCount = remaining[1:], openCount+1
			go func() {
				value, err := call(ctx, target)
				responses <- queryResponse[T]{target, value, err}
			}()
		}
	}
	for range policy.expectedCount {
		startCall()
	}
	hedgeTicker := time.NewTicker(cmp.Or(inspector.hedgeDelayOverride, queryHedgeDelay))
	defer hedgeTicker.Stop()
	var collected []queryResponse[T]
	isComplete := func() bool {
		return len(collected) >= policy.expectedCount || (policy.isSufficient != nil && policy.isSufficient(collected))
	}
	var callRemainingSignal <-chan time.Time
	if policy.callsEveryNode {
		callRemainingSignal = time.After(inspector.stragglerTimeout)
	}
	var stragglerTimer *time.Timer
	for openCount > 0 && ctx.Err() == nil && !isComplete() {
		select {
		case response := <-responses:
			openCount--
			if response.err != nil {
				failures.addError(inspector.nodes.recordQueryError(response.source, response.err))
				startCall()
			} else {
				collected = append(collected, response)
			}
		case <-hedgeTicker.C:
			startCall()
		case <-callRemainingSignal:
			for len(remaining) > 0 {
				startCall()
			}
		case <-ctx.Done():
		}
		if stragglerTimer == nil && len(collected) > 0 {
			stragglerTimer = time.AfterFunc(inspector.stragglerTimeout, func() { cancel(nil) })
			defer stragglerTimer.Stop()
		}
	}
	if len(collected) == 0 {
		return nil, errors.Join(context.Cause(ctx), failures.getError())
	}
	if isComplete() {
		return collected, nil
	}
	return collected, inspector.checkInterruption(callerContext)
}

// checkInterruption returns an error if ctx or the client has ended. A node that has not responded by then may have a later state.
func (i *Inspector) checkInterruption(ctx context.Context) error {
	err := context.Cause(ctx)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < deadlineMargin {
		err = cmp.Or(err, context.DeadlineExceeded)
	} else if i.lifetime.Err() != nil {
		err = errClosed
	}
	if err != nil {
		return fmt.Errorf("wait for the nodes that have not responded and may have a later state: %w", err)
	}
	return nil
}

// listCandidates returns the nodes that are not in excluded, with the avoided ones last.
func (s *nodeSet) listCandidates(excluded []*node) []*node {
	var usable, avoided []*node
	now := time.Now()
	for _, candidate := range s.nodes {
		switch {
		case slices.Contains(excluded, candidate):
		case candidate.isAvoided(now):
			avoided = append(avoided, candidate)
		default:
			usable = append(usable, candidate)
		}
	}
	return append(usable, avoided...)
}
