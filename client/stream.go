package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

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
	// In an overload the client uses more nodes, and each holds several blocks of transfers. A few further ones, which only
	// test for space, wait for smallBatchIntervalCount intervals. Those that replace a block's results do not.
	smallBatchIntervalCount = 5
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
	wake   chan struct{}
	// duplexCall is nil until the node has responded on it.
	duplexCall atomic.Pointer[bidiStream]

	// queue holds the unwritten attempts in order, and closed ones that are skipped.
	queue   []*attempt
	written map[uint64]*attempt
	// writtenAt is the time of the last message.
	writtenAt time.Time
	// nextTag is that of the next attempt. The attempts below leftTag have left the node while it was silent.
	nextTag, leftTag uint64
}

func (s *submitter) enqueueAttempt(queued *attempt) {
	stream := s.streams[queued.target]
	if stream == nil {
		stream = &submitStream{target: queued.target, wake: make(chan struct{}, 1), written: map[uint64]*attempt{}}
		s.streams[queued.target] = stream
		go s.runStream(stream)
	}
	if len(stream.queue) > 2*queued.target.countAttempts()+maxBatchCount {
		stream.queue = slices.DeleteFunc(stream.queue, func(other *attempt) bool { return other.isClosed })
	}
	queued.stream, stream.queue = stream, append(stream.queue, queued)
	select {
	case stream.wake <- struct{}{}:
	default:
	}
}

func (a *attempt) detachFromStream() {
	if a.stream != nil && a.isConnected != nil {
		delete(a.stream.written, a.tag)
	}
	a.stream = nil
}

// runStream sends batches until a call fails or the stream is idle, and then fails the attempts that it holds.
func (s *submitter) runStream(stream *submitStream) {
	calls, ctx := errgroup.WithContext(s.client.lifetime)
	calls.SetLimit(2 + maxBatchCallCount)
	calls.Go(func() (err error) {
		for err == nil {
			if err = s.runDuplexCall(ctx, stream); err == nil {
				err = waitForDuration(ctx, duplexRetryDelay)
			}
		}
		return err
	})
	calls.Go(func() error { return s.writeBatches(ctx, stream, calls) })
	err := calls.Wait()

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
	for _, open := range slices.AppendSeq(stream.queue, maps.Values(stream.written)) {
		failed := failure{status: StatusRefused, reason: ReasonUnreachable, err: err}
		if open.isConnected != nil && open.isConnected.Load() {
			failed.status = StatusUnknown
		}
		if !open.isClosed {
			s.handleFailure(open, failed)
		}
	}
}

// runDuplexCall opens a SubmitStream call with an empty request. If the node responds, the call carries all later batches. Otherwise it returns nil.
func (s *submitter) runDuplexCall(ctx context.Context, stream *submitStream) error {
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
		return nil
	}
	stream.duplexCall.Store(call)
	for {
		message, err := call.Receive()
		if err == nil {
			err = s.handleMessage(stream, message)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errStreamEnded, err)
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

// writeBatches returns an error once the stream has failed or is idle. It adds the SubmitBatch calls to calls.
func (s *submitter) writeBatches(ctx context.Context, stream *submitStream, calls *errgroup.Group) error {
	for ctx.Err() == nil {
		isConnected := new(atomic.Bool)
		message, interval := s.takeBatch(stream, isConnected)
		switch call := stream.duplexCall.Load(); {
		case message == nil && interval > 0:
		case message == nil:
			select {
			case <-stream.wake:
			case <-ctx.Done():
			case <-time.After(streamIdleTimeout):
				if s.retireStream(stream) {
					return errStreamEnded
				}
			}
			continue
		case call == nil:
			calls.Go(func() error { return s.runBatchCall(ctx, stream, message, isConnected) })
		default:
			isConnected.Store(true)
			// After io.EOF, Receive reports the cause.
			if err := call.Send(message); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
		if interval > 0 {
			_ = waitForDuration(ctx, interval) // The loop checks ctx.
		}
	}
	return context.Cause(ctx)
}

// retireStream removes the stream if its node holds no attempt.
func (s *submitter) retireStream(stream *submitStream) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream.target.countAttempts() == 0 {
		delete(s.streams, stream.target)
	}
	return stream.target.countAttempts() == 0
}

// takeBatch moves queued attempts of one threshold into a message, which is nil if there are too few, and returns the time until the next.
func (s *submitter) takeBatch(stream *submitStream, isConnected *atomic.Bool) (*bulrushv1.SubmitStreamRequest, time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(stream.queue) > 0 && stream.queue[0].isClosed {
		stream.queue[0], stream.queue = nil, stream.queue[1:]
	}
	if len(stream.queue) == 0 {
		return nil, 0
	}
	now, interval := time.Now(), min(max(s.hedging.delay/batchIntervalsPerHedge, minBatchInterval), maxBatchInterval)
	if !s.isWorthSending(stream, now, interval) {
		return nil, interval / 2
	}
	stream.writtenAt = now
	head, withPath, withProofs := stream.queue[:min(len(stream.queue), maxBatchCount)], !s.client.skipProofs, s.usesInlineProofs()
	message := &bulrushv1.SubmitStreamRequest{
		FirstTag: stream.nextTag, WithPath: withPath, WithSummitProofs: withProofs, WithProvisionalResults: withPath && !withProofs,
		Transfers: make([]byte, 0, len(head)*transfer.Size), ThresholdPercent: uint32(head[0].submission.threshold),
	}
	var deadline time.Time
	kept := slices.DeleteFunc(head, func(queued *attempt) bool {
		current := queued.submission
		if queued.isClosed || uint32(current.threshold) != message.ThresholdPercent {
			return queued.isClosed
		}
		message.Transfers = current.transfer.Append(message.Transfers)
		if current.deadline.After(deadline) {
			deadline = current.deadline
		}
		queued.tag, queued.isConnected, stream.written[stream.nextTag] = stream.nextTag, isConnected, queued
		stream.nextTag++
		return true
	})
	// The attempts of other thresholds move to the end of head, so that the rest of the queue stays where it is.
	takenCount := len(head) - len(kept)
	copy(head[takenCount:], kept)
	clear(head[:takenCount])
	stream.queue, s.scannedCount = stream.queue[takenCount:], s.scannedCount+len(head)
	message.TimeoutMs = convert.ToMilliseconds(min(max(time.Until(deadline), time.Millisecond), api.MaxTimeout))
	if len(head) == maxBatchCount {
		return message, 0
	}
	return message, interval
}

// isWorthSending reports whether the stream's queue justifies a message now.
func (s *submitter) isWorthSending(stream *submitStream, now time.Time, interval time.Duration) bool {
	return !s.isOverloaded(now) || len(s.entries.preferred) <= maxPreferredCount ||
		len(stream.queue) >= min(stream.target.countAttempts()/probeDivisor, maxBatchCount) || now.Sub(stream.writtenAt) >= smallBatchIntervalCount*interval
}

// handleMessage returns an error for an invalid message.
func (s *submitter) handleMessage(stream *submitStream, message *bulrushv1.SubmitStreamResponse) error {
	responses, err := convert.DecodeList(message.GetResults(), "results", convert.DecodeTaggedResult)
	provisionalResults, provisionalErr := convert.DecodeList(message.GetProvisionalResults(), "provisional_results", convert.DecodeProvisionalResult)
	if err := cmp.Or(err, provisionalErr); err != nil {
		return markMalformed(err)
	}
	if err := s.cacheInlineProofs(stream, message); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	for index, result := range message.GetResults() {
		if responded := stream.written[result.GetTag()]; responded != nil {
			s.handleResponse(responded, &responses[index])
		}
	}
	for index, result := range message.GetProvisionalResults() {
		s.handleProvisionalClaim(stream.written[result.GetTag()], &provisionalResults[index])
	}
	return nil
}
