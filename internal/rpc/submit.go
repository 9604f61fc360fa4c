package rpc

import (
	"context"
	"errors"
	"fmt"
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
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// MaxUndecidedPerStream limits the transfers of one stream that have no result yet. Further ones get unknown: overloaded.
	MaxUndecidedPerStream = 8 * api.MaxSubmitCount
	// maxUnansweredPerStream also counts the results that are not written yet. At this
	// limit, which only a client that does not read reaches, the server stops reading the stream.
	maxUnansweredPerStream = MaxUndecidedPerStream + 2*api.MaxSubmitCount
	overloadRetryDelay     = time.Second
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
	return &api.SubmitRequest{
		Transfers: transfers, Threshold: threshold, Timeout: timeout, WithInclusion: options.GetWithPath(), ConnectionID: getConnectionID(ctx),
	}, checkArguments(decodeErr, optionsErr)
}

func (s *service) Submit(ctx context.Context, request *connect.Request[bulrushv1.SubmitRequest]) (*connect.Response[bulrushv1.SubmitResponse], error) {
	transfers, err := convert.DecodeList(request.Msg.GetTransfers(), "transfers", convert.DecodeTransfer)
	submitRequest, err := buildSubmitRequest(ctx, request.Msg, transfers, err)
	if err != nil {
		return nil, err
	}
	results, err := s.submitAndWait(ctx, submitRequest)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&bulrushv1.SubmitResponse{Results: convert.EncodeList(results, convert.EncodeResult)}), nil
}

// submitAndWait returns the results in the order of the request.
func (s *service) submitAndWait(ctx context.Context, request *api.SubmitRequest) ([]api.Result, error) {
	var mutex sync.Mutex
	results, remainingCount, done := make([]api.Result, len(request.Transfers)), len(request.Transfers), make(chan struct{})
	s.backend.Submit(ctx, request, func(delivered []api.Result) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, result := range delivered {
			results[result.RequestIndex] = result
			if remainingCount--; remainingCount == 0 {
				close(done)
			}
		}
	})
	select {
	case <-done:
		return results, nil
	case <-ctx.Done():
		return nil, convert.EncodeError(fmt.Errorf("the call ended before every transfer had a result; resending is safe: %w", ctx.Err()))
	}
}

// resultQueue carries results from the backend to the goroutine that writes a
// stream. Results that arrive during a write share the next message.
type resultQueue struct {
	counters *counters
	// unanswered holds one unit per transfer from its receipt until its result is written.
	unanswered     *semaphore.Weighted
	undecidedCount atomic.Int64
	wake           chan struct{}
	proofs         streamProofs

	mutex    sync.Mutex
	results  []taggedResult
	isClosed bool
}

type taggedResult struct {
	tag    uint64
	result api.Result
}

func (q *resultQueue) pushResults(firstTag uint64, results []api.Result) {
	q.undecidedCount.Add(-int64(len(results)))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return
	}
	q.results = slices.Grow(q.results, len(results))
	for _, result := range results {
		q.results = append(q.results, taggedResult{tag: firstTag + uint64(result.RequestIndex), result: result})
	}
	q.counters.queuedResults.Add(int64(len(results)))
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// takeAll empties the queue. If isLast is set, later results are discarded.
func (q *resultQueue) takeAll(isLast bool) []taggedResult {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results := q.results
	q.results, q.isClosed = nil, isLast
	q.counters.queuedResults.Add(-int64(len(results)))
	return results
}

type submitStream = connect.BidiStream[bulrushv1.SubmitStreamRequest, bulrushv1.SubmitStreamResponse]

func encodeIndex(index *chain.ValidatorIndex) *uint32 {
	if index == nil {
		return nil
	}
	return new(uint32(*index))
}

// writeResults runs until ctx is done or a write fails.
func (s *service) writeResults(ctx context.Context, q *resultQueue, stream *submitStream) {
	defer q.takeAll(true)
	for {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return
		}
		for batch := range slices.Chunk(q.takeAll(false), convert.MaxResultsPerMessage) {
			results := convert.EncodeList(batch, func(queued *taggedResult) *bulrushv1.TaggedResult {
				return convert.EncodeTaggedResult(queued.tag, &queued.result)
			})
			message := &bulrushv1.SubmitStreamResponse{Results: results, ValidatorIndex: encodeIndex(s.validatorIndex)}
			message.CommitChains = q.proofs.takeUnsent(s.backend, batch)
			if s.findLeader != nil {
				message.LeaderIndex = encodeIndex(s.findLeader())
			}
			if stream.Send(message) != nil {
				return
			}
			q.unanswered.Release(int64(len(batch)))
		}
	}
}

func (s *service) SubmitStream(ctx context.Context, stream *submitStream) error {
	current := getCall(ctx)
	current.releaseRequest() // A stream may be idle between messages.
	queue := &resultQueue{counters: s.counters, unanswered: semaphore.NewWeighted(maxUnansweredPerStream), wake: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	defer context.AfterFunc(ctx, current.interruptReads)()
	writer.Go(func() {
		s.writeResults(ctx, queue, stream)
		cancel()
	})
	for {
		message, err := stream.Receive()
		current.releaseRequest()
		if errors.Is(err, io.EOF) {
			// The client has sent everything; the stream ends with its last result.
			return convert.EncodeError(queue.unanswered.Acquire(ctx, maxUnansweredPerStream))
		}
		if err != nil {
			return err
		}
		transfers, err := convert.DecodePackedTransfers(message.GetTransfers())
		request, err := buildSubmitRequest(ctx, message, transfers, err)
		if err != nil {
			return err
		}
		if err := errors.Join(current.waitForRate(ctx, 1), queue.unanswered.Acquire(ctx, int64(len(transfers)))); err != nil {
			return convert.EncodeError(err)
		}
		queue.proofs.setRequested(message.GetWithSummitProofs(), request.Threshold)
		firstTag := message.GetFirstTag()
		if queue.undecidedCount.Add(int64(len(transfers))) > MaxUndecidedPerStream {
			queue.pushResults(firstTag, buildOverloadResults(len(transfers)))
		} else {
			s.backend.Submit(ctx, request, func(results []api.Result) { queue.pushResults(firstTag, results) })
		}
	}
}

func buildOverloadResults(count int) []api.Result {
	results := make([]api.Result, count)
	for index := range results {
		results[index] = api.Result{RequestIndex: index, Status: api.StatusUnknown, Reason: api.ReasonOverloaded, RetryAfter: overloadRetryDelay}
	}
	return results
}
