package rpc

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

const (
	// smallMessageBytes is the size up to which a message needs no lease: the limit on calls bounds those.
	smallMessageBytes = 16 << 10
	// writeChunkBytes is the part of a response that a client must accept within each Limits.IOTimeout.
	writeChunkBytes = 64 << 10

	// CallCost and the costs below estimate the work of the HTTP server and the kernel, which no step covers.
	CallCost  = 60 * time.Microsecond
	chunkCost = 10 * time.Microsecond
	byteCost  = 2 * time.Nanosecond
)

// pastDeadline fails pending reads or writes at once.
var pastDeadline = time.Unix(1, 0)

type callKey struct{}

// call enforces the limits of one HTTP request, and wraps its response writer. A step of the call
// begins when a request message has arrived and ends at the first write, so it covers decoding,
// the method and encoding.
//
// A deadline on an HTTP/2 stream costs a hand-off to the connection's goroutine
// each time it is set. So call runs its own timers around reads and writes, and
// sets a deadline, in the past, only when one of them fires.
type call struct {
	http.ResponseWriter
	handler    *Handler
	ctx        context.Context
	cancel     context.CancelCauseFunc
	client     quota.Client
	class      quota.Class
	connection *quota.Connection
	// writerTask differs from task in a submission stream, which writes on a second goroutine.
	task, writerTask                       *quota.Task
	callLease, requestLease, responseLease *quota.Lease
	// closingLease replaces callLease while net/http still holds a refused or evicted call.
	closingLease     *quota.Lease
	body             requestBody
	reading, writing ioTimer
	// If joinsWrites is set, unsent collects the writes until Flush, so that they share one TCP segment.
	joinsWrites bool
	unsent      []byte
	isHTTP2     bool
	isJSON      bool

	// mutex keeps other goroutines from using the response writer after finishCall.
	mutex      sync.Mutex
	isFinished bool
	isAborted  bool
}

// ioTimer runs while a read or a write can block.
type ioTimer struct {
	timer     *time.Timer
	isRunning atomic.Bool
}

func (t *ioTimer) startTimer(timeout time.Duration, current *call, handleTimeout func(*call)) {
	t.isRunning.Store(true)
	if t.timer == nil {
		t.timer = time.AfterFunc(timeout, func() { handleTimeout(current) })
	} else {
		t.timer.Reset(timeout)
	}
}

func (t *ioTimer) stopTimer() (hasFired bool) {
	t.isRunning.Store(false)
	return !t.timer.Stop()
}

func (h *Handler) newCall(writer http.ResponseWriter, request *http.Request, class quota.Class) *call {
	c := &call{
		ResponseWriter: writer, handler: h, client: quota.ParseClient(request.RemoteAddr), class: class,
		connection: quota.GetConnection(request.Context()), body: requestBody{source: request.Body}, isHTTP2: request.ProtoMajor == 2,
		isJSON: strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json"),
	}
	c.ctx, c.cancel = context.WithCancelCause(api.WithVerifiesProofs(request.Context(), request.Header.Get(api.VerifiesProofsHeader) == "true"))
	c.task = h.scheduler.NewTask(c.ctx, c.client, class)
	c.writerTask = c.task
	c.ctx = quota.WithTask(context.WithValue(c.ctx, callKey{}, c), c.task)
	evictCall := c.evictCall
	c.callLease = h.calls.NewLease(c.client, class, evictCall)
	c.callLease.SetPending(true)
	c.requestLease = h.requestBytes.NewLease(c.client, class, evictCall)
	c.responseLease = h.responseBytes.NewLease(c.client, class, evictCall)
	c.closingLease = h.closingCalls.NewLease(c.client, class, c.connection.Close)
	c.connection.NoteRequest(c.isHTTP2)
	c.connection.AddCalls(class, 1)
	return c
}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// evictCall ends the call in favor of another one. The client gets an error, unless a write is blocked.
func (c *call) evictCall() {
	c.cancel(newExhaustedError("the node ended this call at its limit of open calls or buffered bytes"))
	c.acquireClosingLease()
	if c.writing.isRunning.Load() {
		c.abortCall()
	} else if c.reading.isRunning.Load() {
		c.interruptReads()
	}
}

// acquireClosingLease closes the connection if too many ended calls wait for their clients to read.
func (c *call) acquireClosingLease() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isFinished && !c.closingLease.TryResize(1) {
		c.connection.Close()
	}
}

// abortCall fails the pending and all later reads and writes.
func (c *call) abortCall() {
	c.interruptReads()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isFinished && !c.isAborted {
		c.isAborted = true
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(pastDeadline)
	}
}

// interruptReads fails the pending and all later reads.
func (c *call) interruptReads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isFinished {
		_ = http.NewResponseController(c.ResponseWriter).SetReadDeadline(pastDeadline)
	}
}

// finishCall releases the call and bounds the time that net/http spends on the
// buffered response and on the unread part of the request.
func (c *call) finishCall() {
	// After the handler's return, net/http would wait for the stream's flow control outside every limit.
	if c.isHTTP2 {
		c.Flush()
	}
	c.task.EndStep()
	c.cancel(nil)
	c.releaseRequest()
	c.callLease.Release()
	c.connection.AddCalls(c.class, -1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFinished = true
	c.closingLease.Release()
	// A deadline on a closed HTTP/2 stream would retain its connection until it fires.
	if c.isAborted || c.isHTTP2 {
		return
	}
	controller, deadline := http.NewResponseController(c.ResponseWriter), time.Now().Add(c.handler.limits.IOTimeout)
	_ = controller.SetWriteDeadline(deadline)
	if !c.body.isComplete {
		_ = controller.SetReadDeadline(deadline)
	}
}

// WriteHeader implements http.ResponseWriter. HTTP clients retry status 429, which cannot help an oversized request.
func (c *call) WriteHeader(statusCode int) {
	if statusCode == http.StatusTooManyRequests && c.body.isOversized {
		statusCode = http.StatusRequestEntityTooLarge
	}
	c.ResponseWriter.WriteHeader(statusCode)
}

// Write implements http.ResponseWriter.
func (c *call) Write(data []byte) (int, error) {
	if c.joinsWrites {
		c.unsent = append(c.unsent, data...)
		return len(data), nil
	}
	return c.writeData(data)
}

func (c *call) writeData(data []byte) (int, error) {
	c.beginWrite()
	defer c.endWrite()
	// evictCall aborts only a write that has begun.
	if len(data) > smallMessageBytes && c.ctx.Err() != nil {
		c.abortCall()
		return 0, context.Cause(c.ctx)
	}
	// The encoder reuses buffers, so a short message can hold a large one.
	if cap(data) > smallMessageBytes {
		if !c.responseLease.TryResize(int64(cap(data))) {
			c.abortCall()
			return 0, newExhaustedError("the node holds its limit of %d response bytes", maxResponseBytes)
		}
		defer c.responseLease.Release()
	}
	if cost := chunkCost + time.Duration(len(data))*byteCost; c.writerTask.ChargeTime(cost) {
		c.connection.ReturnReadCost(cost) // The client acknowledges data with flow-control frames.
	}
	writtenBytes := 0
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if writtenBytes > 0 {
			c.responseLease.NoteProgress()
			c.writing.startTimer(c.handler.limits.IOTimeout, c, (*call).abortCall)
		}
		count, err := c.ResponseWriter.Write(chunk)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// Flush implements http.Flusher.
func (c *call) Flush() {
	if data := c.unsent; len(data) != 0 {
		c.unsent = nil
		if cap(data) <= smallMessageBytes {
			c.unsent = data[:0]
		}
		if _, err := c.writeData(data); err != nil {
			c.cancel(err)
			return
		}
	}
	c.beginWrite()
	defer c.endWrite()
	_ = http.NewResponseController(c.ResponseWriter).Flush() // The next Write reports the error.
}

func (c *call) beginWrite() {
	c.writerTask.EndStep()
	c.writing.startTimer(c.handler.limits.IOTimeout, c, (*call).abortCall)
}

func (c *call) endWrite() {
	if c.writing.stopTimer() {
		c.handler.counters.slowClientsDropped.Add(1)
	}
	c.callLease.NoteProgress()
	c.connection.NoteProgress()
}
