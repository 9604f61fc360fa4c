package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// retentionInterval is the time between two status queries for a node's retention.
const retentionInterval = time.Minute

// retentionRecord is a node's last statement of which blocks it holds.
type retentionRecord struct {
	// holdsAllBlocks is also set for an archive with a gap, for which hasGap is set.
	holdsAllBlocks, hasGap bool
	receivedAt             time.Time
}

// partialSearchError is the ErrNotFound of a node that may lack blocks. It does not count toward confirmationCount.
type partialSearchError struct{ error }

func (partialSearchError) Unwrap() error { return ErrNotFound }

// runSearch is runRead for a query by transfer id. The nodes that return ErrNotFound may lag or have pruned
// the transfer's block, so searchOtherNodes and searchCompleteNodes then run concurrently.
func runSearch[T any](ctx context.Context, inspector *Inspector, call func(context.Context, *node) (T, error)) (T, error) {
	var searchedNodes sync.Map
	value, err := runRead(ctx, inspector, func(ctx context.Context, target *node) (T, error) {
		value, err := call(ctx, target)
		if ctx.Err() == nil {
			searchedNodes.Store(target, true)
		}
		return value, err
	})
	if !errors.Is(err, ErrNotFound) || len(inspector.nodes.nodes) <= confirmationCount {
		return value, err
	}
	waitContext, cancel := context.WithTimeout(ctx, inspector.stragglerTimeout)
	defer cancel()
	otherResponses := make(chan []queryResponse[T], 1)
	go func() { otherResponses <- searchOtherNodes(waitContext, inspector, &searchedNodes, call) }()
	if value, err = searchCompleteNodes(ctx, inspector, err, call); !errors.Is(err, ErrNotFound) {
		return value, err
	}
	if responses := <-otherResponses; len(responses) > 0 {
		return responses[0].value, nil
	}
	if errors.Is(err, errPending) {
		return value, err
	}
	return value, cmp.Or(inspector.checkInterruption(ctx), err)
}

// searchOtherNodes calls every node that is no key of searchedNodes, and returns the first successful response, if any.
func searchOtherNodes[T any](
	ctx context.Context, inspector *Inspector, searchedNodes *sync.Map, call func(context.Context, *node) (T, error),
) []queryResponse[T] {
	policy := collectPolicy[T]{isSufficient: func(responses []queryResponse[T]) bool { return len(responses) > 0 }}
	for _, member := range inspector.nodes.nodes {
		if _, isSearched := searchedNodes.Load(member); isSearched {
			policy.excluded = append(policy.excluded, member)
		} else {
			policy.expectedCount++
		}
	}
	if policy.expectedCount == 0 {
		return nil
	}
	responses, _ := collectResponses(ctx, inspector, policy, call)
	return responses
}

// searchCompleteNodes confirms firstErr, an ErrNotFound, at the nodes that hold every block.
func searchCompleteNodes[T any](ctx context.Context, inspector *Inspector, firstErr error, call func(context.Context, *node) (T, error)) (T, error) {
	var value T
	err := firstErr
	if errors.Is(firstErr, errPending) {
		// An unresponsive archive must not block the look-up of a pending transfer.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*inspector.stragglerTimeout)
		defer cancel()
	}
	completeNodes, unknownCount := inspector.findCompleteNodes(ctx)
	if len(completeNodes) > 0 {
		value, err = runRead(ctx, &Inspector{nodes: &nodeSet{nodes: completeNodes}, lifetime: inspector.lifetime}, func(ctx context.Context, target *node) (T, error) {
			value, err := call(ctx, target)
			if connect.CodeOf(err) != connect.CodeNotFound {
				return value, err
			}
			// The node may have pruned blocks since its retentionRecord.
			if !inspector.refreshRetention(ctx, target) || target.retention.Load().hasGap {
				err = partialSearchError{decodeError(err)}
			}
			return value, err
		})
	}
	if err != nil && errors.Is(firstErr, errPending) {
		return value, firstErr
	}
	hasGaplessNode := slices.ContainsFunc(completeNodes, func(member *node) bool { return !member.retention.Load().hasGap })
	if errors.Is(err, ErrNotFound) && !errors.Is(err, errPending) && unknownCount > 0 && !hasGaplessNode {
		return value, fmt.Errorf("%w, since the %d others may include an archive: %s", errUnconfirmed, unknownCount, err.Error())
	}
	return value, err
}

// findCompleteNodes returns the nodes that state that they hold every block, and the number that have never responded.
func (i *Inspector) findCompleteNodes(ctx context.Context) (completeNodes []*node, unknownCount int) {
	var calls sync.WaitGroup
	for _, target := range i.nodes.nodes {
		if record := target.retention.Load(); record != nil && time.Since(record.receivedAt) < retentionInterval {
			continue
		}
		calls.Go(func() { i.refreshRetention(ctx, target) })
	}
	calls.Wait()
	for _, target := range i.nodes.nodes {
		if record := target.retention.Load(); record == nil {
			unknownCount++
		} else if record.holdsAllBlocks {
			completeNodes = append(completeNodes, target)
		}
	}
	return completeNodes, unknownCount
}

func (i *Inspector) refreshRetention(ctx context.Context, target *node) (hasResponded bool) {
	ctx, cancel := context.WithTimeout(ctx, i.stragglerTimeout)
	defer cancel()
	response, err := target.getService().GetStatus(ctx, connect.NewRequest(&bulrushv1.GetStatusRequest{}))
	if err == nil {
		hasGap := response.Msg.GetEarliestHeight() > 1
		target.retention.Store(&retentionRecord{response.Msg.GetIsArchive() || !hasGap, hasGap, time.Now()})
	}
	return err == nil
}
