package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

// defaultStragglerTimeout is the time for which collectResponses waits for further responses after the first.
const defaultStragglerTimeout = 2 * time.Second

// collectPolicy tells collectResponses which nodes to call and when to stop.
type collectPolicy[T any] struct {
	expectedCount int
	// excluded holds the nodes that are not called. It must leave one.
	excluded []*node
	// isSufficient, if set, ends the query before expectedCount responses.
	isSufficient func([]queryResponse[T]) bool
}

// collectResponses returns the first policy.expectedCount successful responses to call, for a statement that has no proof.
// It returns fewer, but at least one, if the other nodes fail or exceed stragglerTimeout. It calls
// the nodes in a fixed order, so that consecutive queries agree.
func collectResponses[T any](
	ctx context.Context, inspector *Inspector, policy collectPolicy[T], call func(context.Context, *node) (T, error),
) ([]queryResponse[T], error) {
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
	hedgeTicker := time.NewTicker(queryHedgeDelay)
	defer hedgeTicker.Stop()
	var collected []queryResponse[T]
	for openCount > 0 && len(collected) < policy.expectedCount && ctx.Err() == nil && (policy.isSufficient == nil || !policy.isSufficient(collected)) {
		select {
		case response := <-responses:
			openCount--
			if response.err != nil {
				failures.addError(inspector.nodes.recordQueryError(response.source, response.err))
				startCall()
			} else if collected = append(collected, response); len(collected) == 1 {
				defer time.AfterFunc(inspector.stragglerTimeout, func() { cancel(nil) }).Stop()
			}
		case <-hedgeTicker.C:
			startCall()
		case <-ctx.Done():
		}
	}
	if len(collected) == 0 {
		return nil, errors.Join(context.Cause(ctx), failures.getError())
	}
	return collected, nil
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
