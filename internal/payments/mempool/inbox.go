package mempool

import (
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// inboxBlocks is the capacity of the inbox in full blocks.
	inboxBlocks = 4
	// BatchLifetimeBlocks is the number of executed blocks after which an unused batch is deleted.
	BatchLifetimeBlocks = 8
	// suspensionTurns is the number of BuildPayload calls for which the batches of
	// a validator are ignored after it forwarded an invalid signature.
	suspensionTurns = 64
)

// inbox holds the latest batch of each validator, with its top-ups. Only the loop modifies it.
type inbox struct {
	forwarders []forwarder
	capacity   int64
	// getSourceHash is nil unless SetSourceHashFunc was called.
	getSourceHash func(transport.PeerID) uint64
	// turn counts the calls to BuildPayload.
	turn uint64
	// unpreparedCount counts the transfers that arrived since the last PreparePayload or BuildPayload,
	// and preparedCount those that PreparePayload has read since the last executed block.
	unpreparedCount, preparedCount int

	count                          atomic.Int64
	invalidBatchesTotal, readTotal atomic.Uint64
}

type forwarder struct {
	// parts are the batch and its top-ups, without the empty ones. They have transferCount transfers.
	parts          []packedBatch
	transferCount  int
	receivedHeight chain.Height
	// resumeTurn is the first turn for which its batches are taken.
	resumeTurn uint64
	// These are the results of PreparePayload for the first preparedPartCount parts.
	prepared          []preparedTransfer
	isInvalid         bool
	preparedPartCount int
	// wasPrepared is set if any batch was prepared since the last executed block.
	wasPrepared bool
}

// newSource returns the parts of a forwarder from firstPart on.
func (i *inbox) newSource(peer, firstPart int) *source {
	held := &i.forwarders[peer]
	created := &source{peer: transport.PeerID(peer), unreadParts: held.parts[firstPart:], isInvalid: held.isInvalid}
	for _, part := range created.unreadParts {
		created.transferCount += part.count
	}
	created.weight = created.transferCount + held.parts[0].omittedCount
	created.prepared = held.prepared[min(len(held.prepared), held.transferCount-created.transferCount):]
	return created
}

func (i *inbox) initializeInbox(validatorCount, capacity int) {
	i.forwarders, i.capacity = make([]forwarder, validatorCount), int64(capacity)
}

// replaceParts discards the results of PreparePayload.
func (i *inbox) replaceParts(source *forwarder, parts ...packedBatch) {
	i.count.Add(-int64(source.transferCount))
	source.parts, source.transferCount, source.prepared, source.isInvalid, source.preparedPartCount = nil, 0, nil, false, 0
	for _, part := range parts {
		i.appendPart(source, part)
	}
}

func (i *inbox) appendPart(source *forwarder, part packedBatch) {
	if part.count != 0 {
		source.parts, source.transferCount = append(source.parts, part), source.transferCount+part.count
		i.count.Add(int64(part.count))
	}
}

// addPart shortens the longest batch while the inbox is over its capacity, so a
// forwarder can displace only those that sent more than it keeps.
func (i *inbox) addPart(source *forwarder, part packedBatch, height chain.Height) {
	source.receivedHeight = height
	i.unpreparedCount = min(i.unpreparedCount+part.count, int(i.capacity))
	i.appendPart(source, part)
	for i.count.Load() > i.capacity {
		longest := source
		for index := range i.forwarders {
			if i.forwarders[index].transferCount > longest.transferCount {
				longest = &i.forwarders[index]
			}
		}
		last := &longest.parts[len(longest.parts)-1]
		*last = last.copyFirstHalf()
		i.replaceParts(longest, longest.parts...)
	}
}

func (i *inbox) expireBatches(height chain.Height) {
	i.preparedCount = 0
	for index := range i.forwarders {
		i.forwarders[index].wasPrepared = false
		if source := &i.forwarders[index]; source.transferCount != 0 && height >= source.receivedHeight+BatchLifetimeBlocks {
			i.replaceParts(source)
		}
	}
}

// finishTurn suspends and returns the forwarders among sources that sent an invalid transfer.
func (i *inbox) finishTurn(sources []*source) (invalidForwarders []transport.PeerID) {
	i.turn++
	i.unpreparedCount = 0
	for _, checked := range sources {
		if checked.isInvalid {
			invalidForwarders = append(invalidForwarders, checked.peer)
			i.forwarders[checked.peer].resumeTurn = i.turn + suspensionTurns
			i.invalidBatchesTotal.Add(1)
		}
	}
	return invalidForwarders
}

// HandleForward implements application.Pool. It keeps a validator's batch without
// decoding or copying it, so the caller must not modify encoded afterwards.
func (p *Pool) HandleForward(peer transport.PeerID, encoded []byte) error {
	if p.growInbox(); int(peer) >= len(p.inbox.forwarders) {
		return p.AdmitForward(peer, encoded)
	}
	source := &p.inbox.forwarders[peer]
	if p.inbox.turn < source.resumeTurn {
		return nil
	}
	batch, err := unwrapBatch(encoded)
	if err != nil {
		return err
	}
	p.inbox.replaceParts(source)
	p.inbox.addPart(source, batch, p.executedHeight)
	return nil
}

// AdmitForward implements application.Pool.
func (p *Pool) AdmitForward(peer transport.PeerID, encoded []byte) error {
	batch, err := unwrapBatch(encoded)
	if err != nil {
		return err
	}
	return p.admitObserverBatch(peer, batch)
}
