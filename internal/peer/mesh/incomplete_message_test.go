package mesh

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// startPipeReader gives sender a connection whose frames mesh reads from the returned pipe.
func startPipeReader(ctx context.Context, mesh *Mesh, sender *peer, goroutines *sync.WaitGroup) (*connection, io.Writer) {
	source, sink := io.Pipe()
	link := &connection{socket: &socket{}, peer: sender}
	link.ctx, link.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(link.ctx, func() { _ = source.Close() })
	sender.connection.Store(link)
	goroutines.Go(func() { _ = (&frameReader{mesh: mesh, link: link, source: source}).readFrames() })
	return link, sink
}

func TestWithheldLastBytesDoNotBlockAnHonestValidator(t *testing.T) {
	const hostileCount, hostileBytes, period = 40, 420 << 10, 2700 * time.Millisecond
	config := newUnboundFixture(t, hostileCount+2).buildConfig(0)
	testutil.RunInBubble(t, func(t *testing.T) {
		mesh, err := New(config)
		testutil.RequireNoError(t, err)
		var goroutines sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer goroutines.Wait()
		defer cancel()
		// The kind keeps these messages out of the live inbox.
		frame := append(appendFrameHeader(nil, frameLive, hostileBytes), bytes.Repeat([]byte{transport.FirstCatchUpRequestKind}, hostileBytes)...)
		for _, hostile := range mesh.getPeers()[2 : 2+hostileCount] {
			_, sink := startPipeReader(ctx, mesh, hostile, &goroutines)
			goroutines.Go(func() {
				for ctx.Err() == nil {
					_, _ = sink.Write(frame[:len(frame)-1])
					time.Sleep(period - mesh.getTime()%period)
					_, _ = sink.Write(frame[len(frame)-1:])
					time.Sleep(time.Millisecond)
					mesh.Requests.discardMessages(hostile.id)
				}
			})
		}
		honest, sink := startPipeReader(ctx, mesh, mesh.getPeers()[1], &goroutines)
		message := bytes.Repeat([]byte{1}, 660<<10)
		for _, maxWait := range []time.Duration{500 * time.Millisecond, 0, 0, 0} {
			time.Sleep(10 * time.Millisecond)
			if usedBytes := mesh.memoryPools[transport.LaneLive].getUsedBytes(); usedBytes+len(message) <= liveMemoryCapacity {
				t.Fatalf("the hostile validators hold %d bytes, expected a full pool", usedBytes)
			}
			start := time.Now()
			_, err := sink.Write(append(appendFrameHeader(nil, frameLive, len(message)), message...))
			testutil.RequireNoError(t, err)
			if received := receiveData(t, mesh.Live); !bytes.Equal(received.Data, message) || time.Since(start) > maxWait {
				t.Errorf("%d bytes arrived after %s, expected the message within %s", len(received.Data), time.Since(start), maxWait)
			}
			time.Sleep(period - mesh.getTime()%period)
		}
		testutil.RequireNoError(t, honest.ctx.Err())
	})
}
