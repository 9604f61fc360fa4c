package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// MaxUndecidedPerStream limits the transfers of one stream that have no result yet. Further ones get unknown: overloaded.
	MaxUndecidedPerStream = 8 * api.MaxSubmitCount
	// maxInFlightPerStream also counts the results that are not written yet. At this
	// limit, which only a client that does not read reaches, the server stops reading the stream.
	maxInFlightPerStream = MaxUndecidedPerStream + 2*api.MaxSubmitCount
	overloadRetryDelay   = time.Second
	// queuedResultBytes is about the memory of one queued result without its Merkle path.
	queuedResultBytes = 192
)

// submitOptions is the part that the two submission requests have in common.
type submitOptions interface {
	waitOptions
	GetWithPath() bool
}

func buildSubmitRequest(ctx context.Context, options submitOptions, transfers []transfer.Transfer, decodeErr error) (*api.SubmitRequest, error) {
	if decodeErr == nil && (len(transfers) == 0 || len(transfers) > api.MaxSubmitCount) {
		decodeErr = fmt.Errorf("the request has %d transfers, expected 1 to %d", len(transfers), api.MaxSubmitCount)
	}
	threshold, timeout, optionsErr := parseWaitOptions(options)
	current := getCall(ctx)
	return &api.SubmitRequest{
		Transfers: transfers, Threshold: threshold, Timeout: timeout, WithInclusion: options.GetWithPath(),
		ConnectionID: api.BuildConnectionID(maphash.Comparable(current.handler.rateSeed, current.client), current.connection.GetID()),
	}, checkArguments(decodeErr, optionsErr)
}

func (s *service) Submit(ctx context.Context, request *connect.Request[bulrushv1.SubmitRequest]) (*connect.Response[bulrushv1.SubmitResponse], error) {
	transfers, hasHexRecipient, err := convert.DecodeSubmittedTransfers(request.Msg.GetTransfers(), s.network.ChainID)
	submitRequest, err := buildSubmitRequest(ctx, request.Msg, transfers, err)
	if err != nil {
		return nil, err
	}
	submitRequest.HasHexRecipient = hasHexRecipient
	results, err := s.submitAndWait(ctx, submitRequest)
	if err != nil {
		return nil, err
	}
	if err := quota.GetTask(ctx).BeginStep(); err != nil {
		return nil, convert.EncodeError(err)
	}
	return connect.NewResponse(&bulrushv1.SubmitResponse{Results: convert.EncodeList(results, convert.EncodeResult)}), nil
}

// submitAndWait returns the results in the order of the request. It ends the current step.
func (s *service) submitAndWait(ctx context.Context, request *api.SubmitRequest) ([]api.Result, error) {
	var mutex sync.Mutex
	results, remainingCount, done := make([]api.Result, len(request.Transfers)), len(request.Transfers), make(chan struct{})
	s.backend.Submit(ctx, request, func(delivered []api.Result) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, result := range delivered {
			results[result.RequestIndex] = result
			remainingCount--
			if remainingCount == 0 {
				close(done)
			}
		}
	})
	quota.GetTask(ctx).EndStep()
	select {
	case <-done:
		return results, nil
	case <-ctx.Done():
		return nil, convert.EncodeError(fmt.Errorf("the call ended before every transfer had a result; resending is safe: %w", ctx.Err()))
	}
}

// resultQueue carries results from the backend to the goroutine that writes a
// stream. Results that arrive during a write share the next message, as do those that scheduleWrite postpones.
type resultQueue struct {
	call *call
	// lease holds unwrittenBytes, if they exceed smallMessageBytes.
	lease *quota.Lease
	// inFlight holds one unit per transfer from its receipt until its result is written.
	inFlight       *semaphore.Weighted
	undecidedCount atomic.Int64
	// isProbed is set from a request without transfers until its response is written.
	isProbed atomic.Bool
	wake     chan struct{}
	proofs   streamProofs

	mutex          sync.Mutex
	results        []taggedResult
	provisional    []*bulrushv1.ProvisionalResult
	unwrittenBytes int64
	isClosed       bool
	coalescing     coalescingState
}

type taggedResult struct {
	tag    uint64
	result api.Result
}

// pushResults takes results of a request that arrived when finalHeight was final at its threshold.
func (q *resultQueue) pushResults(firstTag uint64, finalHeight chain.Height, results []api.Result) {
	undecidedCount := q.undecidedCount.Add(-int64(len(results)))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return
	}
	q.results = slices.Grow(q.results, len(results))
	for _, result := range results {
		q.results = append(q.results, taggedResult{tag: firstTag + uint64(result.RequestIndex), result: result})
	}
	q.call.handler.counters.queuedResults.Add(int64(len(results)))
	q.addUnwrittenBytes(computeQueuedBytes(q.results[len(q.results)-len(results):]))
	q.scheduleWrite(results, finalHeight, undecidedCount)
}

func (q *resultQueue) wakeWriter() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

func computeQueuedBytes(results []taggedResult) (size int64) {
	for index := range results {
		size += queuedResultBytes + int64(len(results[index].result.Inclusion.Path)*len(chain.Hash{}))
	}
	return size
}

// addUnwrittenBytes requires the mutex. It ends a stream whose results the node has no memory for.
func (q *resultQueue) addUnwrittenBytes(growth int64) {
	hadLease := q.unwrittenBytes > smallMessageBytes
	q.unwrittenBytes += growth
	if q.unwrittenBytes <= smallMessageBytes {
		if hadLease {
			q.lease.Release()
		}
	} else if !q.lease.TryResize(q.unwrittenBytes) {
		go q.call.evictCall()
	}
}

// releaseWritten frees the memory and the window of the results in batch.
func (q *resultQueue) releaseWritten(batch []taggedResult) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addUnwrittenBytes(-computeQueuedBytes(batch))
	q.inFlight.Release(int64(len(batch)))
	clear(batch)
}

// takeAll empties the queue. If isLast is set, later results are discarded.
func (q *resultQueue) takeAll(isLast bool) []taggedResult {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results := q.results
	q.results, q.isClosed = nil, isLast
	q.coalescing.recordWrite(len(results))
	q.call.handler.counters.queuedResults.Add(-int64(len(results)))
	return results
}

// resultSender writes one message of a submission stream.
type resultSender func(*bulrushv1.SubmitStreamResponse) error

// writeResults runs until ctx is done or a write fails.
func (s *service) writeResults(ctx context.Context, q *resultQueue, send resultSender) {
	defer q.lease.Release()
	defer q.takeAll(true)
	defer q.call.writerTask.EndStep()
	for {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return
		}
		if q.isProbed.Swap(false) {
			if q.call.writerTask.BeginStep() != nil || send(new(bulrushv1.SubmitStreamResponse)) != nil {
				return
			}
		}
		if q.writeProvisional(send) != nil {
			return
		}
		for batch := range slices.Chunk(q.takeAll(false), convert.MaxResultsPerMessage) {
			if q.call.writerTask.BeginStep() != nil {
				return
			}
			results := convert.EncodeList(batch, func(queued *taggedResult) *bulrushv1.TaggedResult {
				return convert.EncodeTaggedResult(queued.tag, &queued.result)
			})
			if send(&bulrushv1.SubmitStreamResponse{Results: results, CommitChains: q.proofs.takeUnsent(s.backend, batch)}) != nil {
				return
			}
			q.releaseWritten(batch)
		}
	}
}

func (s *service) SubmitStream(ctx context.Context, stream *connect.BidiStream[bulrushv1.SubmitStreamRequest, bulrushv1.SubmitStreamResponse]) error {
	return s.serveSubmissions(ctx, stream.Receive, stream.Send)
}

func (s *service) SubmitBatch(
	ctx context.Context, request *connect.Request[bulrushv1.SubmitStreamRequest], stream *connect.ServerStream[bulrushv1.SubmitStreamResponse],
) error {
	unread := request.Msg
	return s.serveSubmissions(ctx, func() (message *bulrushv1.SubmitStreamRequest, _ error) {
		if message, unread = unread, nil; message == nil {
			return nil, io.EOF
		}
		return message, nil
	}, stream.Send)
}

// serveSubmissions submits each request until receive returns io.EOF, and ends with the last result.
func (s *service) serveSubmissions(ctx context.Context, receive func() (*bulrushv1.SubmitStreamRequest, error), send resultSender) error {
	current := getCall(ctx)
	current.joinsWrites = true
	current.writerTask = current.handler.scheduler.NewTask(ctx, current.client, current.class)
	queue := &resultQueue{
		call: current, lease: current.handler.responseBytes.NewLease(current.client, current.class, current.evictCall),
		inFlight: semaphore.NewWeighted(maxInFlightPerStream), wake: make(chan struct{}, 1),
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer current.cancel(nil)
	defer current.task.EndStep()
	writer.Go(func() {
		s.writeResults(ctx, queue, send)
		current.cancel(nil)
	})
	for {
		message, err := receive()
		if errors.Is(err, io.EOF) {
			return queue.acquireWindow(ctx, maxInFlightPerStream)
		}
		if err != nil {
			return err
		}
		if len(message.GetTransfers()) == 0 {
			queue.isProbed.Store(true)
			queue.wakeWriter()
			continue
		}
		transfers, err := convert.DecodePackedTransfers(message.GetTransfers())
		request, err := buildSubmitRequest(ctx, message, transfers, err)
		if err != nil {
			return err
		}
		if err := queue.acquireWindow(ctx, int64(len(transfers))); err != nil {
			return err
		}
		queue.proofs.setRequested(message.GetWithSummitProofs(), request.Threshold)
		firstTag, finalHeight := message.GetFirstTag(), s.backend.GetFinalHeight(request.Threshold)
		if message.GetWithProvisionalResults() && !current.isJSON {
			request.DeliverProvisional = func(results []api.ProvisionalResult) { queue.pushProvisional(firstTag, results) }
		}
		if queue.undecidedCount.Add(int64(len(transfers))) > MaxUndecidedPerStream || current.task.GetWaitTime() > maxSubmissionWait {
			queue.pushResults(firstTag, finalHeight, buildOverloadResults(len(transfers)))
		} else {
			s.backend.Submit(ctx, request, func(results []api.Result) { queue.pushResults(firstTag, finalHeight, results) })
		}
	}
}

// A message that has waited longer than maxSubmissionWait for the CPU budget gets overloaded. Otherwise the
// client would learn of the overload only from seconds of queued messages, and would add hedges to them.
const maxSubmissionWait = 100 * time.Millisecond

// acquireWindow waits until the stream has room for transferCount further transfers.
func (q *resultQueue) acquireWindow(ctx context.Context, transferCount int64) error {
	if q.inFlight.TryAcquire(transferCount) {
		return nil
	}
	acquireErr, stepErr := quota.RunBetweenSteps(ctx, func() error { return q.inFlight.Acquire(ctx, transferCount) })
	return convert.EncodeError(cmp.Or(acquireErr, stepErr))
}

func buildOverloadResults(count int) []api.Result {
	results := make([]api.Result, count)
	for index := range results {
		results[index] = api.Result{RequestIndex: index, Status: api.StatusUnknown, Reason: api.ReasonOverloaded, RetryAfter: overloadRetryDelay}
	}
	return results
}
