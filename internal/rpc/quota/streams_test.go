package quota

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// net/http drops some canceled streams without a call, so valid requests can leave a count behind.
func TestEarlierUnhandledStreamsDoNotCloseAnotherConnection(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		server := &http.Server{IdleTimeout: time.Minute}
		LimitConnections(server, NewPool(100), nil)
		openStreams := func(streamCount int) *streamCounter {
			socket, _ := net.Pipe()
			counter := &streamCounter{Conn: socket, socket: socket}
			server.ConnContext(t.Context(), counter)
			for range streamCount {
				counter.addStreams(1, false)
			}
			synctest.Wait()
			return counter
		}
		isOpen := func(counter *streamCounter) bool { return counter.SetWriteDeadline(time.Time{}) == nil }
		oldest := openStreams(10 * maxUnhandledStreams)
		if burst := openStreams(16); !isOpen(oldest) || !isOpen(burst) {
			t.Fatal("one connection has used up the limit")
		}
		server.ConnState(oldest, http.StateIdle)
		if size := oldest.lease.size; size != 0 {
			t.Errorf("a connection without streams holds %d", size)
		}
		first := openStreams(MaxStreamsPerConnection)
		for range 2 * maxUnhandledStreams / MaxStreamsPerConnection {
			if !isOpen(openStreams(MaxStreamsPerConnection)) {
				t.Fatal("the newest connection was closed")
			}
		}
		if isOpen(first) || !isOpen(oldest) {
			t.Errorf("the oldest holder is open: %t, the idle connection: %t; expected only the latter", isOpen(first), isOpen(oldest))
		}
	})
}

func TestScannerCountsEachNewStreamOnce(t *testing.T) {
	encodeFrame := func(frameType, streamID byte, payload ...byte) []byte {
		return append([]byte{0, 0, byte(len(payload)), frameType, 0, 0, 0, 0, streamID}, payload...)
	}
	// The body imitates a new stream, and the second HEADERS frame of stream 1 is a trailer.
	received := slices.Concat([]byte(http2Preface), encodeFrame(frameTypeHeaders, 1, 7), encodeFrame(frameTypeData, 1, encodeFrame(frameTypeHeaders, 9)...),
		encodeFrame(frameTypeHeaders, 3), encodeFrame(frameTypeHeaders, 1, 7), encodeFrame(frameTypeHeaders, 5, 7))
	for readSize := 1; readSize <= len(received); readSize++ {
		streamCount := 0
		scanner := &httpScanner{meter: new(readMeter), addStream: func() { streamCount++ }}
		for data := range slices.Chunk(received, readSize) {
			scanner.computeReadCost(data)
		}
		if streamCount != 3 {
			t.Fatalf("reads of %d bytes gave %d streams, expected 3", readSize, streamCount)
		}
	}
}
