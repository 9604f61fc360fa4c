package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

const (
	// envelopePrefixBytes precede each message of a stream: one byte of flags and a big-endian length.
	envelopePrefixBytes = 5
	minBufferBytes      = 512
)

// requestBody is the body that the methods read. It holds one complete message, so that a slow
// client never holds a slot of the scheduler, or one of the buffers that package connect reuses.
type requestBody struct {
	source io.ReadCloser
	unread []byte
	// isComplete is set at the end of source.
	isComplete, isOversized, hasLease bool
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if len(b.unread) == 0 {
		return 0, io.EOF
	}
	size := copy(buffer, b.unread)
	b.unread = b.unread[size:]
	if len(b.unread) == 0 {
		b.unread = nil
	}
	return size, nil
}

func (b *requestBody) Close() error { return b.source.Close() }

// receiveBody buffers the body of a call with one request message, and begins a step.
func (c *call) receiveBody(contentLength int64) error {
	if contentLength > MaxRequestBytes {
		return c.refuseOversized()
	}
	if err := c.fillBuffer(MaxRequestBytes + 1); err != nil {
		return err
	}
	if len(c.body.unread) > MaxRequestBytes {
		return c.refuseOversized()
	}
	return c.beginFirstStep()
}

// receiveEnvelope releases the previous message of a stream, buffers the next one and begins a step.
// It leaves the end of the stream and a truncated message to the decoder.
func (c *call) receiveEnvelope() error {
	c.task.EndStep()
	c.releaseRequest()
	// A stream may be idle between messages, so the first read has no timeout.
	prefix := make([]byte, envelopePrefixBytes)
	size, err := io.ReadAtLeast(c.body.source, prefix, 1)
	c.body.unread, c.body.isComplete = prefix[:size], errors.Is(err, io.EOF)
	if err != nil && !c.body.isComplete {
		return c.describeReadError(err)
	}
	if err := c.fillBuffer(envelopePrefixBytes); err != nil || len(c.body.unread) < envelopePrefixBytes {
		return err
	}
	messageSize := binary.BigEndian.Uint32(c.body.unread[1:])
	if messageSize > MaxRequestBytes {
		return c.refuseOversized()
	}
	// Each read costs a hand-off to the connection's goroutine, so a small message gets only one.
	c.body.unread = slices.Grow(c.body.unread, min(int(messageSize), smallMessageBytes))
	if err := c.fillBuffer(envelopePrefixBytes + int(messageSize)); err != nil {
		return err
	}
	if err := c.handler.getRateLimiter(c).Wait(c.ctx); err != nil {
		return err
	}
	c.connection.RenewReadAllowance()
	return c.beginRequestStep(chunkCost, chunkCost)
}

// beginFirstStep moves the cost of receiving the request to the class of the call.
func (c *call) beginFirstStep() error {
	defer c.callLease.SetPending(false)
	return c.beginRequestStep(CallCost, quota.GetRequestReadCost(c.isHTTP2))
}

// beginRequestStep charges the receipt only once the step is granted, so that the calls
// in the queue cannot put their class into deficit. It returns readCost to the connection.
func (c *call) beginRequestStep(fixedCost, readCost time.Duration) error {
	if err := c.task.BeginStep(); err != nil {
		return c.describeReadError(err)
	}
	// The excess would take 40% of the calls from a class with a small budget, while the whole budget is unused.
	if readCost > fixedCost && !c.task.ChargeSpareTime(readCost-fixedCost) {
		fixedCost = readCost
	}
	bodyCost := time.Duration(len(c.body.unread)) * byteCost
	c.task.ChargeTime(fixedCost + bodyCost)
	c.connection.ReturnReadCost(readCost + bodyCost)
	return nil
}

// fillBuffer reads until the buffer has size bytes or the body has ended.
func (c *call) fillBuffer(size int) error {
	if len(c.body.unread) >= size {
		return nil
	}
	timeout := c.handler.limits.IOTimeout
	c.reading.startTimer(timeout, c, (*call).interruptReads)
	var err error
	for err == nil && len(c.body.unread) < size && !c.body.isComplete {
		err = c.readChunk(size)
	}
	if c.reading.stopTimer() {
		c.handler.counters.slowClientsDropped.Add(1)
		return newExhaustedError("the request did not arrive within %s", timeout)
	}
	return err
}

// readChunk grows the buffer only as data arrives, and never reads beyond size.
func (c *call) readChunk(size int) error {
	body := &c.body
	length := len(body.unread)
	if length == cap(body.unread) {
		body.unread = slices.Grow(body.unread, min(max(length+1, minBufferBytes), size-length))
	}
	readCount, err := body.source.Read(body.unread[length:min(size, cap(body.unread))])
	body.unread, body.isComplete = body.unread[:length+readCount], errors.Is(err, io.EOF)
	if err != nil && !body.isComplete {
		return c.describeReadError(err)
	}
	if len(body.unread) <= smallMessageBytes {
		return nil
	}
	body.hasLease = true
	if !c.requestLease.TryResize(int64(len(body.unread))) {
		return newExhaustedError("the node holds its limit of %d request bytes", maxBufferedBytes)
	}
	return nil
}

// releaseRequest records that the received message and its decoded form are no longer in memory.
func (c *call) releaseRequest() {
	c.body.unread = nil
	if c.body.hasLease {
		c.requestLease.Release()
		c.body.hasLease = false
	}
}

func (c *call) refuseOversized() error {
	c.body.isOversized = true
	return newExhaustedError("the request is too large, expected at most %d bytes", MaxRequestBytes)
}

func (c *call) describeReadError(err error) error {
	return c.explainEviction(connect.NewError(connect.CodeCanceled, fmt.Errorf("receive the request: %w", err)))
}

// explainEviction replaces the error of an evicted call by the cause.
func (c *call) explainEviction(err error) error {
	if err == nil {
		return nil
	}
	if cause, isEvicted := errors.AsType[*connect.Error](context.Cause(c.ctx)); isEvicted {
		return cause
	}
	return err
}

// callInterceptor connects the methods with their call.
type callInterceptor struct{}

func (callInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, getCall(ctx).explainEviction(err)
	}
}

func (callInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (callInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		current := getCall(ctx)
		if stream.Spec().StreamType == connect.StreamTypeBidi {
			defer context.AfterFunc(ctx, current.interruptReads)()
			stream = bufferedStream{stream, current}
		}
		return current.explainEviction(next(ctx, stream))
	}
}

// bufferedStream is a stream with many request messages.
type bufferedStream struct {
	connect.StreamingHandlerConn
	call *call
}

func (s bufferedStream) Receive(message any) error {
	if err := s.call.receiveEnvelope(); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Receive(message)
}
