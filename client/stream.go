package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// The shortest time between two messages to one node is a fraction of the hedge delay, which follows the
	// latency, within these limits. A message costs the node far more than a further transfer in it.
	minBatchInterval       = 5 * time.Millisecond
	maxBatchInterval       = 100 * time.Millisecond
	batchIntervalsPerHedge = 30
	maxBatchCount          = 1024
	// streamIdleTimeout closes a stream that has nothing to send or receive.
	streamIdleTimeout = time.Minute
	// maxBatchCallCount limits the open SubmitBatch calls to one node. Over HTTP/1.1, each takes a connection.
	maxBatchCallCount = 32
	// A node has pingTimeout to respond on a new SubmitStream call. After a failure, the next call follows duplexRetryDelay.
	duplexRetryDelay = 30 * time.Second
)

var errStreamEnded = errors.New("the node ended the submission stream")

type bidiStream = connect.BidiStreamForClient[bulrushv1.SubmitStreamRequest, bulrushv1.SubmitStreamResponse]

// submitStream carries every attempt for one node. Each batch is a SubmitBatch call, until the node has responded on
// a SubmitStream call. That never happens behind a proxy that speaks HTTP/1.1 on either side, or that buffers requests.
// The first failure of a call with transfers ends all calls. The submitter's mutex guards the fields from queue on.
type submitStream struct {
	target *node
	cancel context.CancelCauseFunc
	wake   chan struct{}
	// duplexCall is nil until the node has responded on it.
	duplexCall atomic.Pointer[bidiStream]
	// batchCallCount is the number of open SubmitBatch calls.
	batchCallCount atomic.Int32

	// queue holds the unwritten attempts in order, and closed ones that are skipped.
	queue       []*attempt
	queuedCount int
	written     map[uint64]*attempt
	nextTag     uint64
}

func (s *submitter) enqueueAttempt(queued *attempt) {
	stream := s.streams[queued.target]
	if stream == nil {
		ctx, cancel := context.WithCancelCause(s.client.lifetime)
		stream = &submitStream{target: queued.target, cancel: cancel, wake: make(chan struct{}, 1), written: map[uint64]*attempt{}}
		s.streams[queued.target] = stream
		go s.runStream(ctx, stream)
	}
	if len(stream.queue) > 2*stream.queuedCount+maxBatchCount {
		stream.queue = slices.DeleteFunc(stream.queue, func(other *attempt) bool { return other.isClosed })
	}
	queued.stream, stream.queue = stream, append(stream.queue, queued)
	stream.queuedCount++
	select {
	case stream.wake <- struct{}{}:
	default:
	}
}

func (a *attempt) detachFromStream() {
	if a.stream != nil && a.isWritten {
		delete(a.stream.written, a.tag)
	} else if a.stream != nil {
		a.stream.queuedCount--
	}
	a.stream = nil
}

// runStream sends batches until a call fails or the stream is idle, and then fails the attempts that it holds.
func (s *submitter) runStream(ctx context.Context, stream *submitStream) {
	var calls sync.WaitGroup
	calls.Go(func() {
		for s.runDuplexCall(ctx, stream); waitForDuration(ctx, duplexRetryDelay) == nil; {
			s.runDuplexCall(ctx, stream)
		}
	})
	s.writeBatches(ctx, stream, &calls)
	calls.Wait()
	err := context.Cause(ctx)

	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	if s.streams[stream.target] != stream {
		return
	}
	delete(s.streams, stream.target)
	if errors.Is(err, ErrInvalid) {
		s.client.nodes.recordInvalidResponse(stream.target)
	} else {
		stream.target.recordFault(unreachableAvoidance)
	}
	for _, open := range stream.written {
		stream.queue = append(stream.queue, open)
	}
	for _, open := range stream.queue {
		if open.isClosed {
			continue
		}
		failed := failure{status: StatusRefused, reason: ReasonUnreachable, err: err}
		if open.isWritten && open.isConnected.Load() {
			failed.status = StatusUnknown
		}
		s.handleFailure(open, failed)
	}
}

// runDuplexCall opens a SubmitStream call with an empty request. If the node responds, the call carries all later batches.
func (s *submitter) runDuplexCall(ctx context.Context, stream *submitStream) {
	ctx, cancel := context.WithCancel(ctx)
	call := stream.target.getService().SubmitStream(ctx)
	defer func() {
		cancel()
		_, _ = call.CloseRequest(), call.CloseResponse() // Receive has reported the error.
	}()
	context.AfterFunc(ctx, func() { _ = call.CloseRequest() })
	pingTimer := time.AfterFunc(pingTimeout, cancel)
	_ = call.Send(new(bulrushv1.SubmitStreamRequest))
	if _, err := call.Receive(); !pingTimer.Stop() || err != nil {
		return
	}
	stream.duplexCall.Store(call)
	for {
		message, err := call.Receive()
		if errors.Is(err, io.EOF) {
			err = errStreamEnded
		} else if err == nil {
			err = s.handleMessage(stream, message)
		}
		if err != nil {
			stream.cancel(err)
			return
		}
	}
}

// runBatchCall returns nil if each transfer of message has had a response or is no longer awaited.
func (s *submitter) runBatchCall(ctx context.Context, stream *submitStream, message *bulrushv1.SubmitStreamRequest, isConnected *atomic.Bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	call, err := stream.target.getService().SubmitBatch(ctx, connect.NewRequest(message))
	if err != nil {
		return err
	}
	defer func() {
		cancel()
		_ = call.Close()
	}()
	for call.Receive() {
		if err := s.handleMessage(stream, call.Msg()); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range uint64(len(message.GetTransfers()) / transfer.Size) {
		if stream.written[message.GetFirstTag()+index] != nil {
			return cmp.Or(call.Err(), errStreamEnded)
		}
	}
	return nil
}

// writeBatches returns once ctx has ended. It adds its goroutines to calls.
func (s *submitter) writeBatches(ctx context.Context, stream *submitStream, calls *sync.WaitGroup) {
	idleTimer := time.NewTimer(streamIdleTimeout)
	defer idleTimer.Stop()
	for ctx.Err() == nil {
		select {
		case <-stream.wake:
		case <-idleTimer.C:
			s.retireStream(stream)
		case <-ctx.Done():
		}
		for count := s.writeBatch(ctx, stream, calls); count > 0; count = s.writeBatch(ctx, stream, calls) {
			if count < maxBatchCount {
				_ = waitForDuration(ctx, s.getBatchInterval()) // The next writeBatch checks ctx.
			}
		}
		idleTimer.Reset(streamIdleTimeout)
	}
}

// writeBatch returns the number of transfers that it has sent. That is 0 if none is queued or the stream has ended.
func (s *submitter) writeBatch(ctx context.Context, stream *submitStream, calls *sync.WaitGroup) int {
	// Waiting here, not in a call, lets the next batch grow.
	for stream.duplexCall.Load() == nil && stream.batchCallCount.Load() == maxBatchCallCount && ctx.Err() == nil {
		_ = waitForDuration(ctx, s.getBatchInterval())
	}
	if ctx.Err() != nil {
		return 0
	}
	isConnected := new(atomic.Bool)
	message := s.takeBatch(stream, isConnected)
	if message == nil {
		return 0
	}
	if call := stream.duplexCall.Load(); call != nil {
		isConnected.Store(true)
		if err := call.Send(message); err != nil && !errors.Is(err, io.EOF) {
			stream.cancel(err) // After io.EOF, Receive reports the cause.
		}
	} else {
		stream.batchCallCount.Add(1)
		calls.Go(func() {
			if err := s.runBatchCall(ctx, stream, message, isConnected); err != nil {
				stream.cancel(err)
			}
			stream.batchCallCount.Add(-1)
		})
	}
	return len(message.GetTransfers()) / transfer.Size
}

func (s *submitter) getBatchInterval() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(max(s.hedging.delay/batchIntervalsPerHedge, minBatchInterval), maxBatchInterval)
}

// retireStream ends the stream if it holds no attempt.
func (s *submitter) retireStream(stream *submitStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream.queuedCount == 0 && len(stream.written) == 0 {
		delete(s.streams, stream.target)
		stream.cancel(nil)
	}
}

// takeBatch moves queued attempts of one threshold into a message. It returns nil if there are none.
func (s *submitter) takeBatch(stream *submitStream, isConnected *atomic.Bool) *bulrushv1.SubmitStreamRequest {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	if stream.queuedCount == 0 {
		stream.queue = nil
		return nil
	}
	message := &bulrushv1.SubmitStreamRequest{
		FirstTag: stream.nextTag, WithPath: !s.client.skipProofs, Transfers: make([]byte, 0, min(stream.queuedCount, maxBatchCount)*transfer.Size),
	}
	message.WithSummitProofs = s.usesInlineProofs()
	var deadline time.Time
	stream.queue = slices.DeleteFunc(stream.queue, func(queued *attempt) bool {
		current := queued.submission
		if queued.isClosed {
			return true
		}
		if len(message.Transfers) == cap(message.Transfers) || (len(message.Transfers) > 0 && uint32(current.threshold) != message.ThresholdPercent) {
			return false
		}
		message.Transfers, message.ThresholdPercent = current.transfer.Append(message.Transfers), uint32(current.threshold)
		if current.deadline.After(deadline) {
			deadline = current.deadline
		}
		queued.tag, queued.isWritten, stream.written[stream.nextTag] = stream.nextTag, true, queued
		queued.isConnected = isConnected
		// Higher thresholds take more than the first proof.
		if message.WithProvisionalResults = message.WithPath && !message.WithSummitProofs && current.threshold <= DefaultThreshold; message.WithProvisionalResults {
			queued.provisionalAllowance = maxProvisionalCount
		}
		stream.nextTag++
		stream.queuedCount--
		return true
	})
	message.TimeoutMs = convert.ToMilliseconds(min(max(time.Until(deadline), time.Millisecond), api.MaxTimeout))
	return message
}

// handleMessage returns an error for an invalid message.
func (s *submitter) handleMessage(stream *submitStream, message *bulrushv1.SubmitStreamResponse) error {
	responses, err := convert.DecodeList(message.GetResults(), "results", convert.DecodeTaggedResult)
	if err != nil {
		return markMalformed(err)
	}
	provisionalResults, err := convert.DecodeList(message.GetProvisionalResults(), "provisional_results", convert.DecodeProvisionalResult)
	if err != nil {
		return markMalformed(err)
	}
	if err := s.cacheInlineProofs(stream, message); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	if message.ValidatorIndex != nil {
		s.recordValidatorIndex(stream.target, message.GetValidatorIndex())
	}
	var leader *node
	if message.LeaderIndex != nil {
		leader = s.validatorNodes[message.GetLeaderIndex()]
	}
	for index, result := range message.GetResults() {
		if responded := stream.written[result.GetTag()]; responded != nil {
			s.handleResponse(responded, &responses[index], leader)
		} else if index == 0 || responses[index].Height != responses[index-1].Height {
			s.handleRedundantResult(&responses[index], stream.target, leader)
		}
	}
	for index, result := range message.GetProvisionalResults() {
		s.handleProvisionalClaim(stream.written[result.GetTag()], &provisionalResults[index])
	}
	return nil
}
