package client

import (
	"context"
	"errors"
	"io"
	"slices"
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
)

var errStreamEnded = errors.New("the node ended the submission stream")

type bidiStream = connect.BidiStreamForClient[bulrushv1.SubmitStreamRequest, bulrushv1.SubmitStreamResponse]

// submitStream carries every attempt for one node. The submitter's mutex guards the fields after wake.
type submitStream struct {
	target *node
	cancel context.CancelFunc
	wake   chan struct{}

	// queue holds the unwritten attempts in order, and closed ones that are skipped.
	queue       []*attempt
	queuedCount int
	written     map[uint64]*attempt
	nextTag     uint64
	// isEstablished is set once a message has left. Until then the node has received no transfer.
	isEstablished bool
}

func (s *submitter) enqueueAttempt(queued *attempt) {
	stream := s.streams[queued.target]
	if stream == nil {
		ctx, cancel := context.WithCancel(s.client.lifetime)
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

// runStream runs one call until it fails or is idle, and then fails the attempts that it holds.
func (s *submitter) runStream(ctx context.Context, stream *submitStream) {
	call := stream.target.getService().SubmitStream(ctx)
	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		s.writeBatches(ctx, stream, call)
		_ = call.CloseRequest() // Receive reports the error.
	}()
	err := s.readResponses(stream, call)
	stream.cancel()
	_ = call.CloseRequest()
	<-writerDone
	_ = call.CloseResponse()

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
		if open.isWritten && stream.isEstablished {
			failed.status = StatusUnknown
		}
		s.handleFailure(open, failed)
	}
}

func (s *submitter) writeBatches(ctx context.Context, stream *submitStream, call *bidiStream) {
	idleTimer := time.NewTimer(streamIdleTimeout)
	defer idleTimer.Stop()
	for isFirst := true; ; {
		select {
		case <-stream.wake:
		case <-idleTimer.C:
			if s.retireStream(stream) {
				return
			}
		case <-ctx.Done():
			return
		}
		for message := s.takeBatch(stream); message != nil; message = s.takeBatch(stream) {
			if call.Send(message) != nil {
				return
			}
			if isFirst {
				s.mutex.Lock()
				stream.isEstablished, isFirst = true, false
				s.unlockAndDeliverResults()
			}
			if len(message.GetTransfers()) < maxBatchCount*transfer.Size {
				time.Sleep(s.getBatchInterval())
			}
		}
		idleTimer.Reset(streamIdleTimeout)
	}
}

func (s *submitter) getBatchInterval() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(max(s.hedging.delay/batchIntervalsPerHedge, minBatchInterval), maxBatchInterval)
}

// retireStream ends the stream and returns true if it holds no attempt.
func (s *submitter) retireStream(stream *submitStream) bool {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	if stream.queuedCount > 0 || len(stream.written) > 0 {
		return false
	}
	delete(s.streams, stream.target)
	stream.cancel()
	return true
}

// takeBatch moves queued attempts of one threshold into a message. It returns nil if there are none.
func (s *submitter) takeBatch(stream *submitStream) *bulrushv1.SubmitStreamRequest {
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
		stream.nextTag++
		stream.queuedCount--
		return true
	})
	message.TimeoutMs = convert.ToMilliseconds(min(max(time.Until(deadline), time.Millisecond), api.MaxTimeout))
	return message
}

// applyHints records which validator source is, and returns the node of the leader that it names, or nil.
// A node states one index, and takes it from another node only while that one is avoided.
func (s *submitter) applyHints(source *node, message *bulrushv1.SubmitStreamResponse) (leader *node) {
	if index := message.ValidatorIndex; index != nil && int(*index) < len(s.validatorNodes) && s.validatorNodes[*index] != source {
		if holder := s.validatorNodes[*index]; (holder == nil || holder.isAvoided(time.Now())) && !slices.Contains(s.validatorNodes, source) {
			s.validatorNodes[*index] = source
		}
	}
	if index := message.LeaderIndex; index != nil && int(*index) < len(s.validatorNodes) {
		return s.validatorNodes[*index]
	}
	return nil
}

// readResponses returns the cause of the stream's end.
func (s *submitter) readResponses(stream *submitStream, call *bidiStream) error {
	for {
		message, err := call.Receive()
		if errors.Is(err, io.EOF) {
			return errStreamEnded
		} else if err != nil {
			return err
		}
		responses, err := convert.DecodeList(message.GetResults(), "results", convert.DecodeTaggedResult)
		if err != nil {
			return markMalformed(err)
		}
		if err := s.cacheInlineProofs(stream, message); err != nil {
			return err
		}
		s.mutex.Lock()
		leader := s.applyHints(stream.target, message)
		for index, result := range message.GetResults() {
			if responded := stream.written[result.GetTag()]; responded != nil {
				s.handleResponse(responded, &responses[index], leader)
			}
		}
		s.unlockAndDeliverResults()
	}
}
