package mempool

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// A top-up needs more than one in topUpDivisor of the transfers of a recent block. So a leader gets
// fewer than topUpDivisor top-ups in a round of steady load, however many entry nodes share that load.
const topUpDivisor = 96

// CollectTopUp implements application.Pool. It leaves overdrafts to the next batch.
func (p *Pool) CollectTopUp() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	firstNew := len(p.queue)
	for firstNew > 0 && !p.queue[firstNew-1].wasCollected {
		firstNew--
	}
	covered := slices.DeleteFunc(slices.Clone(p.queue[firstNew:]), func(queued *entry) bool { return queued.isOverdraft })
	if min(len(covered), p.topUpLimit) <= p.congestion.recentCount/topUpDivisor {
		return nil
	}
	for _, queued := range p.queue[firstNew:] {
		queued.wasCollected = true
	}
	entries := interleaveSenders(covered, p.topUpLimit)
	p.topUpLimit -= len(entries)
	p.stats.ForwardedTotal += uint64(len(entries))
	return encodeBatch(entries, 0)
}

// HandleTopUp implements application.Pool. Like HandleForward, it keeps encoded.
func (p *Pool) HandleTopUp(peer transport.PeerID, encoded []byte) error {
	p.growInbox()
	source := &p.inbox.forwarders[peer]
	if p.inbox.turn < source.resumeTurn {
		return nil
	}
	topUp, err := unwrapBatch(encoded)
	if err != nil {
		return err
	}
	if len(source.parts) <= application.MaxTopUpCount && source.transferCount+topUp.count <= maxForwardLimit {
		p.inbox.addPart(source, topUp, p.executedHeight)
	}
	return nil
}
