package rpc

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

type callKey struct{}

// call enforces the memory and time limits of one HTTP request. It wraps the
// response writer and the request body.
//
// A deadline on an HTTP/2 stream costs a hand-off to the connection's goroutine
// each time it is set. So call runs its own timers around reads and writes, and
// sets a deadline, in the past, only when one of them fires.
type call struct {
	http.ResponseWriter
	handler        *Handler
	body           io.ReadCloser
	clientPrefix   netip.Prefix
	limiter        *rate.Limiter
	isSubmitStream bool
	readTimer      *time.Timer
	writeTimer     *time.Timer
	// bufferedBytes counts the bytes read since releaseRequest.
	bufferedBytes int64

	// mutex keeps the timers from using the response writer after finish.
	mutex      sync.Mutex
	isFinished bool
	isAborted  bool
}

func (h *Handler) newCall(writer http.ResponseWriter, request *http.Request) *call {
	current := &call{
		ResponseWriter: writer, handler: h, body: request.Body, clientPrefix: getClientPrefix(request.RemoteAddr),
		isSubmitStream: request.URL.Path == bulrushv1connect.BulrushServiceSubmitStreamProcedure,
	}
	current.limiter = h.rateBuckets[maphash.Comparable(h.rateSeed, current.clientPrefix)%rateBucketCount]
	current.readTimer = time.AfterFunc(h.limits.IOTimeout, current.abortCall)
	current.writeTimer = time.AfterFunc(h.limits.IOTimeout, current.abortCall)
	current.writeTimer.Stop()
	return current
}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// abortCall fails the pending and all later reads and writes.
func (c *call) abortCall() {
	c.interruptReads()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isFinished && !c.isAborted {
		c.isAborted = true
		c.handler.counters.slowClientsDropped.Add(1)
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Unix(1, 0))
	}
}

// interruptReads fails the pending and all later reads.
func (c *call) interruptReads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isFinished {
		_ = http.NewResponseController(c.ResponseWriter).SetReadDeadline(time.Unix(1, 0))
	}
}

// finishCall releases the call and bounds the time that net/http spends on the
// buffered response and on the unread part of the request.
func (c *call) finishCall() {
	isBodyUnread := c.readTimer.Stop()
	c.writeTimer.Stop()
	c.releaseRequest()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFinished = true
	if c.isAborted {
		return
	}
	controller, deadline := http.NewResponseController(c.ResponseWriter), time.Now().Add(c.handler.limits.IOTimeout)
	_ = controller.SetWriteDeadline(deadline)
	if isBodyUnread {
		_ = controller.SetReadDeadline(deadline)
	}
}

// releaseRequest records that the received message is complete and no longer in memory.
func (c *call) releaseRequest() {
	c.readTimer.Stop()
	c.handler.counters.bufferedBytes.Add(-c.bufferedBytes)
	c.bufferedBytes = 0
}

// waitForRate delays the call until its client address may make requestCount more requests.
func (c *call) waitForRate(ctx context.Context, requestCount int) error {
	return c.limiter.WaitN(ctx, min(requestCount, c.limiter.Burst()))
}

// Write implements http.ResponseWriter.
func (c *call) Write(data []byte) (int, error) {
	c.writeTimer.Reset(c.handler.limits.IOTimeout)
	defer c.writeTimer.Stop()
	return c.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (c *call) Flush() {
	c.writeTimer.Reset(c.handler.limits.IOTimeout)
	defer c.writeTimer.Stop()
	_ = http.NewResponseController(c.ResponseWriter).Flush() // The next Write reports the error.
}

// requestBody is the request body of a call.
type requestBody struct{ call *call }

func (b requestBody) Read(buffer []byte) (int, error) {
	c := b.call
	size, err := c.body.Read(buffer)
	if errors.Is(err, io.EOF) {
		c.readTimer.Stop()
	} else if c.isSubmitStream && c.bufferedBytes == 0 && size > 0 {
		c.readTimer.Reset(c.handler.limits.IOTimeout)
	}
	c.bufferedBytes += int64(size)
	// Small messages pass even when large ones have used the whole budget.
	const smallMessageBytes = 16 << 10
	if c.handler.counters.bufferedBytes.Add(int64(size)) > maxBufferedBytes && c.bufferedBytes > smallMessageBytes {
		return size, newExhaustedError("the node holds its limit of %d request bytes", maxBufferedBytes)
	}
	return size, err
}

func (b requestBody) Close() error { return b.call.body.Close() }
