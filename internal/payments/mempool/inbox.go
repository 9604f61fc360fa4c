package mempool

import (
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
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

// inbox holds the latest batch of each validator. Only the loop modifies it.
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
	batch          packedBatch
	receivedHeight chain.Height
	// resumeTurn is the first turn for which its batches are taken.
	resumeTurn uint64
	// These are the results of PreparePayload for batch. isVerified is nil before it.
	isVerified []bool
	isInvalid  bool
	// wasPrepared is set if any batch was prepared since the last executed block.
	wasPrepared bool
}

func (i *inbox) newSource(peer int) *source {
	held := &i.forwarders[peer]
	return &source{
		peer: transport.PeerID(peer), reader: *codec.NewReader(held.batch.transfers), transferCount: held.batch.count,
		weight: held.batch.count + held.batch.omittedCount, isVerified: held.isVerified, isInvalid: held.isInvalid,
	}
}

func (i *inbox) initializeInbox(validatorCount, capacity int) {
	i.forwarders, i.capacity = make([]forwarder, validatorCount), int64(capacity)
}

func (i *inbox) replaceBatch(source *forwarder, batch packedBatch) {
	i.count.Add(int64(batch.count - source.batch.count))
	source.batch, source.isVerified, source.isInvalid = batch, nil, false
}

// storeBatch halves the longest batch while the inbox is over its capacity, so a
// forwarder can displace only those that sent more than it keeps.
func (i *inbox) storeBatch(source *forwarder, batch packedBatch, height chain.Height) {
	source.receivedHeight = height
	i.unpreparedCount = min(i.unpreparedCount+batch.count, int(i.capacity))
	i.replaceBatch(source, batch)
	for i.count.Load() > i.capacity {
		longest := source
		for index := range i.forwarders {
			if i.forwarders[index].batch.count > longest.batch.count {
				longest = &i.forwarders[index]
			}
		}
		i.replaceBatch(longest, longest.batch.copyFirstHalf())
	}
}

func (i *inbox) expireBatches(height chain.Height) {
	i.preparedCount = 0
	for index := range i.forwarders {
		i.forwarders[index].wasPrepared = false
		if source := &i.forwarders[index]; height >= source.receivedHeight+BatchLifetimeBlocks {
			i.replaceBatch(source, packedBatch{})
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
	if int(peer) >= len(p.inbox.forwarders) {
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
	p.inbox.storeBatch(source, batch, p.executedHeight)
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
