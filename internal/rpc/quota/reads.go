package quota

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"net"
	"sync/atomic"
	"time"
)

// These costs estimate the work of net/http, crypto/tls and the kernel on received data.
const (
	readCost   = 4 * time.Microsecond
	frameCost  = 4 * time.Microsecond
	recordCost = 4 * time.Microsecond
	// streamCost covers an HTTP/2 request that is refused, canceled or invalid.
	streamCost  = 100 * time.Microsecond
	prefaceCost = 100 * time.Microsecond
	// A byte of a request body is copied, and any other byte may be parsed.
	bodyByteCost   = 2 * time.Nanosecond
	parsedByteCost = 25 * time.Nanosecond
	// lineCost covers the chunk headers and trailers in an HTTP/1.1 body.
	lineCost = 60 * time.Nanosecond
	// requestAllowance covers the setup of a connection and the headers of one request.
	requestAllowance = 500 * time.Microsecond
	// paymentByteAllowance covers a request body with its framing, but not control frames or tiny chunks.
	paymentByteAllowance = 8 * time.Nanosecond
	// minCharge is the cost that a connection accumulates before it waits for the scheduler.
	minCharge = 40 * time.Microsecond
)

const (
	http2Preface                        = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes, recordHeaderBytes = 9, 5
	frameTypeData, frameTypeHeaders     = 0, 1
)

// readMeter charges the data that one connection receives to ClassIdle, before net/http processes it.
// Calls that get a step return their part, so the budget limits only the data that leads to none.
//
// A flood from thousands of clients leaves each a share of ClassIdle that is too small for one request. So while
// that budget is exhausted, the budget for calls pays for the data that probably belongs to a call: the allowance.
type readMeter struct {
	// The tasks and unchargedCost belong to the goroutine that reads.
	task, paymentTask *Task
	unchargedCost     time.Duration
	// returnableCost is the charged time that no call has returned.
	returnableCost                  atomic.Int64
	openCallCount, openPaymentCount atomic.Int64
	allowance                       atomic.Int64
	hasCarriedPayment               atomic.Bool
	// allowanceRenewed has capacity 1, and interrupts the wait of task.
	allowanceRenewed chan struct{}
}

func (m *readMeter) initializeTasks(ctx context.Context, scheduler *Scheduler, client Client) {
	m.task, m.paymentTask = scheduler.NewTask(ctx, client, ClassIdle), scheduler.NewTask(ctx, client, ClassPayment)
	m.allowanceRenewed = make(chan struct{}, 1)
	m.allowance.Store(int64(requestAllowance))
}

func (m *readMeter) chargeCost(cost time.Duration, byteCount int) error {
	if m.task == nil {
		return nil
	}
	if m.openPaymentCount.Load() > 0 {
		surplus := max(0, m.allowance.Load()-int64(requestAllowance))
		m.allowance.Add(int64(byteCount)*int64(paymentByteAllowance) - surplus)
	}
	m.unchargedCost += cost
	if m.unchargedCost < minCharge {
		return nil
	}
	cost, m.unchargedCost = m.unchargedCost, 0
	for isCharged := m.task.tryCharge(cost); !isCharged; isCharged = m.task.waitAndChargeUnless(m.allowanceRenewed, cost) {
		if m.task.ctx.Err() != nil {
			return net.ErrClosed
		}
		if m.chargeAllowance(cost) {
			return nil
		}
	}
	m.returnableCost.Add(int64(cost))
	return nil
}

// chargeAllowance reports whether the budget for calls has paid cost. It waits only on a connection that has carried a payment.
func (m *readMeter) chargeAllowance(cost time.Duration) bool {
	if m.allowance.Load() < int64(cost) {
		return false
	}
	isCharged := m.task.ChargeSpareTime(cost) || (m.hasCarriedPayment.Load() && m.paymentTask.waitAndCharge(cost) == nil)
	if isCharged {
		m.allowance.Add(-int64(cost))
	}
	return isCharged
}

// RenewReadAllowance records a call or a stream message within the rate limit of its client.
func (c *Connection) RenewReadAllowance() {
	if c == nil || c.streams == nil {
		return
	}
	c.streams.meter.allowance.Store(int64(requestAllowance))
	select {
	case c.streams.meter.allowanceRenewed <- struct{}{}:
	default:
	}
}

// ReturnReadCost returns cost, which a class of calls has been charged, to the budget for received data.
func (c *Connection) ReturnReadCost(cost time.Duration) {
	if c == nil || c.streams == nil {
		return
	}
	meter := &c.streams.meter
	for {
		returnable := meter.returnableCost.Load()
		returned := min(returnable, int64(cost))
		if meter.returnableCost.CompareAndSwap(returnable, returnable-returned) {
			meter.task.returnTime(time.Duration(returned))
			return
		}
	}
}

// GetRequestReadCost returns the cost of receiving a typical request, apart from the bytes of its body.
func GetRequestReadCost(isHTTP2 bool) time.Duration {
	const twoFrameCost = 2 * (2*readCost + frameCost + recordCost)
	if isHTTP2 {
		return streamCost + twoFrameCost
	}
	return twoFrameCost
}

// meteredSocket delays each read until meter has charged it.
type meteredSocket struct {
	net.Conn
	meter       *readMeter
	computeCost func(data []byte) time.Duration
}

// Read implements net.Conn.
func (s *meteredSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		if err := s.meter.chargeCost(s.computeCost(buffer[:count]), count); err != nil {
			return 0, err
		}
	}
	return count, err
}

// frameScanner finds the boundaries of HTTP/2 frames or TLS records.
type frameScanner struct {
	header                     [frameHeaderBytes]byte
	headerLength, payloadBytes int
	byteCost                   time.Duration
}

// headerParser returns the payload size of a frame, its fixed cost and the cost of each payload byte.
type headerParser func(header []byte) (payloadBytes int, fixedCost, byteCost time.Duration)

func (s *frameScanner) scanData(data []byte, headerBytes int, parseHeader headerParser) (cost time.Duration) {
	for len(data) > 0 {
		if count := min(len(data), s.payloadBytes); count > 0 {
			data, s.payloadBytes = data[count:], s.payloadBytes-count
			cost += time.Duration(count) * s.byteCost
			continue
		}
		count := copy(s.header[s.headerLength:headerBytes], data)
		data, s.headerLength = data[count:], (s.headerLength+count)%headerBytes
		if s.headerLength == 0 {
			var fixedCost time.Duration
			s.payloadBytes, fixedCost, s.byteCost = parseHeader(s.header[:headerBytes])
			cost += fixedCost
		}
	}
	return cost
}

// computeRecordCost covers the TLS records without application data too, such as key updates.
func (s *frameScanner) computeRecordCost(data []byte) time.Duration {
	return s.scanData(data, recordHeaderBytes, func(header []byte) (int, time.Duration, time.Duration) {
		return int(header[3])<<8 | int(header[4]), recordCost, 0
	})
}

func (s *httpScanner) parseFrameHeader(header []byte) (payloadBytes int, fixedCost, byteCost time.Duration) {
	payloadBytes = int(header[0])<<16 | int(header[1])<<8 | int(header[2])
	switch header[3] {
	case frameTypeData:
		return payloadBytes, frameCost, bodyByteCost
	case frameTypeHeaders:
		// A new stream has a higher id than all earlier ones, unlike a trailer (RFC 9113, section 5.1.1).
		if streamID := binary.BigEndian.Uint32(header[5:]) & math.MaxInt32; streamID > s.lastStreamID {
			s.lastStreamID = streamID
			s.addStream()
		}
		return payloadBytes, frameCost + streamCost, parsedByteCost
	}
	return payloadBytes, frameCost, parsedByteCost
}

// httpScanner computes the cost of the plaintext of a connection.
type httpScanner struct {
	meter *readMeter
	// addStream is called for each HTTP/2 stream that the client opens.
	addStream     func()
	lastStreamID  uint32
	frames        frameScanner
	prefaceLength int
	isHTTP1       bool
}

func (s *httpScanner) computeReadCost(data []byte) time.Duration {
	cost := readCost
	if !s.isHTTP1 && s.prefaceLength < len(http2Preface) {
		expected := http2Preface[s.prefaceLength:]
		count := min(len(data), len(expected))
		if s.isHTTP1 = string(data[:count]) != expected[:count]; !s.isHTTP1 {
			data, s.prefaceLength = data[count:], s.prefaceLength+count
			if count == len(expected) {
				cost += prefaceCost
			}
		}
	}
	switch {
	case !s.isHTTP1:
		return cost + s.frames.scanData(data, frameHeaderBytes, s.parseFrameHeader)
	case s.meter.openCallCount.Load() > 0:
		return cost + time.Duration(len(data))*bodyByteCost + time.Duration(bytes.Count(data, []byte{'\n'}))*lineCost
	}
	return cost + time.Duration(len(data))*parsedByteCost
}
