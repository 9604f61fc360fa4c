package quota

import (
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
type readMeter struct {
	// task and unchargedCost belong to the goroutine that reads.
	task          *Task
	unchargedCost time.Duration
	// returnableCost is the charged time that no call has returned.
	returnableCost atomic.Int64
	openCallCount  atomic.Int64
}

func (m *readMeter) chargeCost(cost time.Duration) error {
	m.unchargedCost += cost
	if m.unchargedCost < minCharge {
		return nil
	}
	cost, m.unchargedCost = m.unchargedCost, 0
	if m.task.waitAndCharge(cost) != nil {
		return net.ErrClosed
	}
	m.returnableCost.Add(int64(cost))
	return nil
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
		if err := s.meter.chargeCost(s.computeCost(buffer[:count])); err != nil {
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

func parseFrameHeader(header []byte) (payloadBytes int, fixedCost, byteCost time.Duration) {
	payloadBytes = int(header[0])<<16 | int(header[1])<<8 | int(header[2])
	switch header[3] {
	case frameTypeData:
		return payloadBytes, frameCost, bodyByteCost
	case frameTypeHeaders:
		return payloadBytes, frameCost + streamCost, parsedByteCost
	}
	return payloadBytes, frameCost, parsedByteCost
}

// httpScanner computes the cost of the plaintext of a connection.
type httpScanner struct {
	meter         *readMeter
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
		return cost + s.frames.scanData(data, frameHeaderBytes, parseFrameHeader)
	case s.meter.openCallCount.Load() > 0:
		return cost + time.Duration(len(data))*bodyByteCost
	}
	return cost + time.Duration(len(data))*parsedByteCost
}
