package linkfault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/mesh"
)

const (
	// A direction of a connection holds at most maxQueuedChunks reads of up to maxChunkSize bytes.
	maxChunkSize    = 16 << 10
	maxQueuedChunks = 64
	// dialTimeout and stallTimeout equal the node's dial timeout and its time to detect a dead path,
	// so a connection across an emulated partition fails when a real one would.
	dialTimeout  = 2 * time.Second
	stallTimeout = 5 * time.Second
)

// Proxy forwards peer connections to the node that their preamble names.
type Proxy struct {
	rules         *Rules
	peerAddresses []string
	getOffset     func() time.Duration
	// blockedCounts and delayedCounts are indexed like Plan.Partitions and Plan.SlowLinks.
	blockedCounts, delayedCounts []atomic.Uint64

	mutex sync.Mutex
	// busyUntil holds, for each node and direction, when its rate-limited link has sent all queued bytes.
	busyUntil map[linkDirection]time.Time
}

type linkDirection struct {
	node       int
	isOutbound bool
}

type chunk struct {
	data    []byte
	dueTime time.Time
}

// NewProxy returns a proxy. peerAddresses is indexed by node, and getOffset returns the scenario's current time.
func NewProxy(rules *Rules, peerAddresses []string, getOffset func() time.Duration) *Proxy {
	return &Proxy{
		rules: rules, peerAddresses: peerAddresses, getOffset: getOffset, busyUntil: map[linkDirection]time.Time{},
		blockedCounts: make([]atomic.Uint64, len(rules.plan.Partitions)), delayedCounts: make([]atomic.Uint64, len(rules.plan.SlowLinks)),
	}
}

// GetBlockedCount returns the number of reads that Plan.Partitions[index] held back.
func (p *Proxy) GetBlockedCount(index int) uint64 { return p.blockedCounts[index].Load() }

// GetDelayedCount returns the number of reads that Plan.SlowLinks[index] delayed.
func (p *Proxy) GetDelayedCount(index int) uint64 { return p.delayedCounts[index].Load() }

// Serve accepts connections until ctx ends, and then closes listener and all connections.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		inbound, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			handlers.Go(func() { p.handleConnection(ctx, inbound) })
		}
	}
}

func (p *Proxy) handleConnection(ctx context.Context, inbound net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = inbound.Close() })
	var preamble bytes.Buffer
	dialer, target, err := mesh.ReadRoute(io.TeeReader(inbound, &preamble))
	archive := p.rules.plan.GetArchive().Index
	if err != nil || target >= archive {
		return
	}
	// The archive node is the only observer.
	dialer = min(dialer, archive)
	if !p.waitUntilOpen(ctx, dialer, target, dialTimeout) {
		return
	}
	outbound, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", p.peerAddresses[target])
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = outbound.Close() })
	var directions sync.WaitGroup
	directions.Go(func() { p.forwardBytes(ctx, cancel, io.MultiReader(&preamble, inbound), outbound, dialer, target) })
	p.forwardBytes(ctx, cancel, outbound, inbound, target, dialer)
	directions.Wait()
}

// forwardBytes copies one direction in order, and calls closeConnection when that direction ends.
func (p *Proxy) forwardBytes(ctx context.Context, closeConnection func(), reader io.Reader, writer io.Writer, source, destination int) {
	defer closeConnection()
	queue := make(chan chunk, maxQueuedChunks)
	go func() {
		defer close(queue)
		buffer := make([]byte, maxChunkSize)
		for {
			size, err := reader.Read(buffer)
			if err != nil {
				return
			}
			select {
			case queue <- chunk{data: bytes.Clone(buffer[:size]), dueTime: p.scheduleChunk(source, destination, size)}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for next := range queue {
		if !sleepFor(ctx, time.Until(next.dueTime)) || !p.waitUntilOpen(ctx, source, destination, stallTimeout) {
			return
		}
		if _, err := writer.Write(next.data); err != nil {
			return
		}
	}
}

// scheduleChunk returns the time at which size bytes that were read now reach destination.
func (p *Proxy) scheduleChunk(source, destination, size int) time.Time {
	sendTime, delay := time.Now(), p.rules.getSiteDelay(source, destination)
	index, node := p.rules.findSlowLink(source, destination, p.getOffset())
	if index < 0 {
		return sendTime.Add(delay)
	}
	p.delayedCounts[index].Add(1)
	shape := &p.rules.plan.SlowLinks[index].Fault.Link
	if shape.MbitPerSecond > 0 {
		direction := linkDirection{node: node, isOutbound: node == source}
		p.mutex.Lock()
		if busyUntil := p.busyUntil[direction]; busyUntil.After(sendTime) {
			sendTime = busyUntil
		}
		sendTime = sendTime.Add(time.Duration(float64(8*size) / shape.MbitPerSecond * float64(time.Microsecond)))
		p.busyUntil[direction] = sendTime
		p.mutex.Unlock()
	}
	return sendTime.Add(delay + drawDelay(shape, size))
}

// waitUntilOpen waits until no partition blocks source from destination. It returns false after timeout.
func (p *Proxy) waitUntilOpen(ctx context.Context, source, destination int, timeout time.Duration) bool {
	for {
		offset := p.getOffset()
		rule := p.rules.findPartition(source, destination, offset)
		if rule == nil {
			return true
		}
		p.blockedCounts[rule.index].Add(1)
		remaining := rule.End - offset
		if !sleepFor(ctx, min(remaining, timeout)) || remaining > timeout {
			return false
		}
		timeout -= remaining
	}
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return true
	}
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
