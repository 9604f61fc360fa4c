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

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
)

const (
	queryHedgeDelay = 500 * time.Millisecond
	// maxOpenCalls limits the concurrent calls for one response. A further hedge cancels the oldest.
	maxOpenCalls = 4
	// confirmationCount is the number of nodes that must give an unprovable response.
	confirmationCount = 3
	// defaultStragglerTimeout is the time for which a query waits for further responses after the first.
	defaultStragglerTimeout = 2 * time.Second
	secondResponseTimeout   = 5 * defaultStragglerTimeout
	// deadlineMargin is the time by which a node's error for a deadline can precede the end of the caller's context.
	deadlineMargin = 5 * time.Millisecond
	// maxCallRetryDelay limits the backoff of retryCall.
	maxCallRetryDelay = 2 * time.Second
)

var (
	errClosed = errors.New("the client is closed")
	// errUnconfirmed replaces a negative response that the nodes which failed might contradict.
	errUnconfirmed = errors.New("too few nodes responded to confirm that the data is missing")
	// errPartlyPruned is errUnconfirmed for a *PrunedError.
	errPartlyPruned = fmt.Errorf("%w or pruned", errUnconfirmed)
)

// queryPolicy tells a query which nodes to call and when. A zero field selects its default.
type queryPolicy struct {
	// preferred holds the node to call first, and receives the node that responded. Random quick nodes follow, and the hedge
	// delay doubles each time. Without it, or with callsEveryNode, the order is fixed, so that consecutive queries agree, and the delay is constant.
	preferred *atomic.Pointer[node]
	// pinned, if set, is called besides those, even if it is avoided, and no hedge cancels it. fallback is called first after a failure or a hedge delay.
	pinned, fallback *node
	excluded         []*node
	// count is the number of nodes that are called at once; 0 means 1.
	count                        int
	hedgeDelay, stragglerTimeout time.Duration
	// needsTwoResponses makes the first response wait for secondResponseTimeout, and the second start the straggler timeout.
	needsTwoResponses bool
	// callsEveryNode is for a method that few nodes support. Those that remain after the straggler timeout are called at once.
	callsEveryNode bool
	// isSearch is for a query by transfer id. The first nodes that return ErrNotFound may lag or lack the transfer's block,
	// so all others are then called at once, and have twice the straggler timeout.
	isSearch bool
	// skipsConfirmation returns ErrNotFound and *PrunedError however few nodes have responded. See combineFailures.
	skipsConfirmation bool
	// retriesFailedNodes runs retryCall for each failed node while the first call of another is open. It requires a count of at most 1.
	// A retry can only end the query with a success: it neither prolongs the query nor changes its error.
	retriesFailedNodes bool
}

// nodeCall is the part of a query that runs for one node.
type nodeCall[T any] func(context.Context, *node) (T, error)

type unaryMethod[Request, Response any] = func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

func callMethod[Request, Response any](ctx context.Context, target *node, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	return bindMethod(method, request, func(_ context.Context, _ *node, response *Response) (*Response, error) { return response, nil })(ctx, target)
}

// bindMethod returns the call that sends request to a unary method, and passes a successful response to handle.
func bindMethod[Request, Response, T any](method unaryMethod[Request, Response], request *Request, handle func(context.Context, *node, *Response) (T, error)) nodeCall[T] {
	return func(ctx context.Context, target *node) (value T, _ error) {
		response, err := method(target.getService(), ctx, connect.NewRequest(request))
		if err != nil {
			return value, err
		}
		return handle(ctx, target, response.Msg)
	}
}

// runRead is runQuery with the default policy.
func runRead[T any](ctx context.Context, inspector *Inspector, call nodeCall[T]) (T, error) {
	return runQuery(ctx, inspector, queryPolicy{preferred: &inspector.readNode}, call)
}

// runQuery returns the first successful response to call.
func runQuery[T any](ctx context.Context, inspector *Inspector, policy queryPolicy, call nodeCall[T]) (value T, _ error) {
	values, err := collectResponses(ctx, inspector, policy, func(values []T) bool { return len(values) > 0 }, call)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// collectResponses returns the first policy.count successful responses to call, or fewer once isSufficient, which may be nil, accepts them.
// It also returns fewer, but at least one, if the other nodes fail or exceed the straggler timeout. It calls a further node after
// each failure and each hedge delay, every node at most once unless policy.retriesFailedNodes is set.
// If ctx ends first, it returns the responses so far and an error.
func collectResponses[T any](callerContext context.Context, inspector *Inspector, policy queryPolicy, isSufficient func([]T) bool, call nodeCall[T]) ([]T, error) {
	ctx, cancel := context.WithCancelCause(callerContext)
	defer cancel(nil)
	defer context.AfterFunc(inspector.lifetime, func() { cancel(errClosed) })()
	type pendingCall struct {
		target *node
		cancel context.CancelFunc
		value  T
		err    error
	}
	nodes, called, finished := inspector.nodes, slices.Clone(policy.excluded), make(chan *pendingCall)
	// open holds the calls that are neither finished nor canceled, oldest first.
	var open []*pendingCall
	isRandom := policy.preferred != nil && !policy.callsEveryNode
	reportResult := func(done *pendingCall) {
		select {
		case finished <- done:
		case <-ctx.Done():
		}
	}
	// startCalls calls count nodes that were not called yet, beginning with target if that is usable.
	startCalls := func(target *node, count int) {
		for ; count > 0 && len(called) < len(nodes.nodes); count-- {
			if target == nil || (target.isAvoided(time.Now()) && target != policy.pinned) || slices.Contains(called, target) {
				target = nodes.selectQueryNode(isRandom, called)
			}
			callContext, cancelCall := context.WithCancel(ctx)
			started := &pendingCall{target: target, cancel: cancelCall}
			called, open = append(called, target), append(open, started)
			go func() {
				started.value, started.err = call(callContext, started.target)
				if reportResult(started); started.err != nil && policy.retriesFailedNodes {
					if value, err := retryCall(callContext, nodes, started.target, started.err, call); err == nil {
						reportResult(&pendingCall{target: started.target, value: value})
					}
				}
			}()
		}
	}
	if policy.pinned != nil {
		startCalls(policy.pinned, 1)
	}
	count, preferred := max(policy.count, 1), cmp.Or(policy.preferred, new(atomic.Pointer[node]))
	startCalls(preferred.Load(), count)
	hedgeDelay, stragglerTimeout := cmp.Or(policy.hedgeDelay, queryHedgeDelay), cmp.Or(policy.stragglerTimeout, defaultStragglerTimeout)
	var callAllSignal, endSignal <-chan time.Time
	if policy.callsEveryNode {
		callAllSignal = time.After(stragglerTimeout)
	}
	var values []T
	var failures []error
	for hedgeSignal := time.After(hedgeDelay); len(open) > 0; {
		select {
		case done := <-finished:
			// A call that a hedge canceled has its replacement. Another one would cancel the next call, and so on through all nodes.
			if done.err != nil && !slices.Contains(open, done) {
				continue
			}
			if open = slices.DeleteFunc(open, func(other *pendingCall) bool { return other == done }); done.err != nil {
				failures = append(failures, nodes.recordQueryError(done.target, done.err))
			} else if values = append(values, done.value); len(values) == 1 {
				preferred.Store(done.target)
				endSignal = time.After(stragglerTimeout)
				if policy.needsTwoResponses {
					endSignal = time.After(secondResponseTimeout)
				}
			} else if len(values) == 2 && policy.needsTwoResponses {
				endSignal = time.After(stragglerTimeout)
			}
			switch {
			case len(values) == count || (len(values) > 0 && isSufficient != nil && isSufficient(values)):
				return values, nil
			case policy.isSearch && endSignal == nil && countErrors(failures, ErrNotFound) == confirmationCount:
				endSignal = time.After(2 * stragglerTimeout)
				startCalls(nil, len(nodes.nodes))
			case done.err != nil:
				startCalls(policy.fallback, 1)
			}
		case <-hedgeSignal:
			if isRandom {
				if hedgeDelay *= 2; len(open) >= max(maxOpenCalls, count+1) && len(called) < len(nodes.nodes) {
					oldest := slices.IndexFunc(open, func(other *pendingCall) bool { return other.target != policy.pinned })
					open[oldest].cancel()
					open = slices.Delete(open, oldest, oldest+1)
				}
			}
			startCalls(policy.fallback, 1)
			hedgeSignal = time.After(hedgeDelay)
		case <-callAllSignal:
			startCalls(nil, len(nodes.nodes))
		case <-endSignal:
			open = nil
		case <-ctx.Done():
			failures, open = append(failures, fmt.Errorf("no response from node %s: %w", open[0].target.url, context.Cause(ctx))), nil
		}
	}
	err := combineFailures(failures, len(nodes.nodes)-len(policy.excluded), policy.skipsConfirmation)
	if interruption := inspector.checkInterruption(callerContext); len(values) > 0 || (interruption != nil && policy.isSearch) {
		return values, interruption
	} else if cause := context.Cause(ctx); cause != nil && !errors.Is(err, cause) {
		err = errors.Join(cause, err)
	}
	return nil, err
}

// retryCall repeats a call that failed with err, with exponential backoff, until it succeeds, ctx ends, or target's data is pruned or invalid.
// A transient failure of a retry records no fault, so the retries do not lengthen the avoidance of a node that restarts.
func retryCall[T any](ctx context.Context, nodes *nodeSet, target *node, err error, call nodeCall[T]) (value T, _ error) {
	for delay := pageRetryDelay; err != nil; delay = min(2*delay, maxCallRetryDelay) {
		if errors.Is(err, ErrInvalid) || errors.As(convert.DecodeError(err), new(*PrunedError)) || waitForDuration(ctx, delay) != nil {
			break
		}
		if value, err = call(ctx, target); errors.Is(err, ErrInvalid) {
			err = nodes.recordQueryError(target, err)
		}
	}
	return value, err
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

func countErrors(failures []error, target error) int {
	return len(slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, target) }))
}

// combineFailures returns the most informative error of a query to nodeCount nodes. Unless it skips the confirmation, a *PrunedError
// takes all nodes, and ErrNotFound takes all, or confirmationCount of which one holds every block.
func combineFailures(failures []error, nodeCount int, skipsConfirmation bool) error {
	var best, lastTransient, earliestPruned error
	var hasCompleteSearch bool
	// lackingCount counts the nodes that a retry cannot make serve the data.
	lackingCount, notFoundCount, earliestHeight := 0, countErrors(failures, ErrNotFound), Height(0)
	for _, err := range failures {
		if best == nil || rankError(err) >= rankError(best) {
			best = err
		}
		pruned, isPruned := errors.AsType[*PrunedError](err)
		if isPruned && (earliestPruned == nil || pruned.EarliestHeight < earliestHeight) {
			earliestPruned, earliestHeight = err, pruned.EarliestHeight
		}
		switch {
		case errors.Is(err, ErrNotFound):
			hasCompleteSearch = hasCompleteSearch || !errors.As(err, new(*api.PartialSearchError))
		case isPruned, errors.Is(err, ErrUnsupported), errors.Is(err, ErrInvalid):
			lackingCount++
		default:
			lastTransient = err
		}
	}
	switch {
	case skipsConfirmation || errors.Is(best, errPending):
		return best
	case earliestPruned != nil && lackingCount == nodeCount:
		return earliestPruned
	case earliestPruned != nil:
		return errors.Join(fmt.Errorf("%w: %s", errPartlyPruned, earliestPruned.Error()), lastTransient)
	case errors.Is(best, ErrNotFound) && notFoundCount < nodeCount && (notFoundCount < confirmationCount || !hasCompleteSearch):
		return errors.Join(fmt.Errorf("%w: %s", errUnconfirmed, best.Error()), lastTransient)
	default:
		return best
	}
}

// rankError orders errors by how much they tell the caller about the requested data.
func rankError(err error) int {
	switch {
	case errors.Is(err, ErrUnsupported):
		return 0
	case errors.Is(err, errPending):
		return 4
	case errors.As(err, new(*PrunedError)), errors.Is(err, ErrNotFound):
		return 3
	case errors.Is(err, ErrInvalid), errors.Is(err, ErrAnchorExpired):
		return 2
	default:
		return 1
	}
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
	return fmt.Errorf("node %s: %w", source.url, convert.DecodeError(err))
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
