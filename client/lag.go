package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// Once per lagProbeInterval, a block stream requests the header lagProbeDistance blocks ahead from another node.
	lagProbeInterval = 2 * time.Second
	lagProbeDistance = 8
)

// lagProbe moves a block stream away from a node that serves valid blocks too slowly.
type lagProbe struct {
	client *Client
	// nextHeight is the first height that the stream has not received.
	nextHeight atomic.Uint64
	// leadingNode, if set, has proved a block that is clearly ahead of the stream.
	leadingNode atomic.Pointer[node]
	startedAt   time.Time
}

// reviewSource is called before each page of remaining. It may replace source, and starts a probe if one is due.
func (p *lagProbe) reviewSource(ctx context.Context, remaining BlockRange, source *atomic.Pointer[node]) {
	p.nextHeight.Store(uint64(remaining.From))
	if leading := p.leadingNode.Swap(nil); leading != nil {
		source.Store(leading)
	}
	if time.Since(p.startedAt) < lagProbeInterval {
		return
	}
	p.startedAt = time.Now()
	target, height := p.client.nodes.selectNode(rand.Uint64(), source.Load()), remaining.From+lagProbeDistance
	if target == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, blockWaitTime)
		defer cancel()
		_, err := p.client.readPage(ctx, target, BlockRange{From: height, To: height, Threshold: remaining.Threshold, HeadersOnly: true})
		if err == nil && uint64(height) >= p.nextHeight.Load()+lagProbeDistance/2 {
			p.leadingNode.Store(target)
		}
	}()
}
