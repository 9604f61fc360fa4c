package aggregation

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
)

const (
	// A message waits earlyDelay for others until urgentPercent of the group have arrived. From then
	// on the collector may lack only this one, and it waits urgentDelay.
	earlyDelay    = 20 * time.Millisecond
	urgentDelay   = 4 * time.Millisecond
	urgentPercent = 70
	// collectionLifetime is the time without messages after which a collector's count starts again.
	collectionLifetime = 150 * time.Millisecond
	// maxAggregateEntries is the most messages in one aggregate.
	maxAggregateEntries = 64
	// An origin has each aggregator in a small share of the rounds. These limit its messages through one.
	originMessagesPerSecond = 4
	originMessageBurst      = 8
	// These limit the messages for one collector, which charges them to the aggregator.
	collectorMessagesPerSecond = 16
	collectorMessageBurst      = 144
)

// Aggregator queues the sealed messages of other validators by collector.
type Aggregator struct {
	validators                      *chain.ValidatorSet
	urgentCount                     int
	originBudgets, collectorBudgets []tokenbucket.Bucket
	collections                     []*collection
}

type collection struct {
	collector    chain.ValidatorIndex
	arrivedCount int
	queued       [][]byte
	// dueTime is the time at which queued is sent or, if it is empty, the collection ends.
	dueTime time.Duration
}

// NewAggregator returns an aggregator that expects about groupSize messages for each collector.
func NewAggregator(validators *chain.ValidatorSet, groupSize int) *Aggregator {
	budget := tokenbucket.New(originMessagesPerSecond, originMessageBurst)
	collectorBudget := tokenbucket.New(collectorMessagesPerSecond, collectorMessageBurst)
	return &Aggregator{
		validators: validators, urgentCount: groupSize * urgentPercent / 100,
		originBudgets:    slices.Repeat([]tokenbucket.Bucket{budget}, validators.Len()),
		collectorBudgets: slices.Repeat([]tokenbucket.Bucket{collectorBudget}, validators.Len()),
	}
}

// AddMessage queues a sealed message, unless it exceeds a rate. An error is the fault of origin.
func (a *Aggregator) AddMessage(now time.Duration, origin chain.ValidatorIndex, encoded []byte) error {
	reader := codec.NewReader(encoded[1:])
	collector, sealed := a.validators.ReadIndex(reader), readEntry(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	if !a.originBudgets[origin].TryTakeTokens(now, 1) || !a.collectorBudgets[collector].TryTakeTokens(now, 1) {
		return nil
	}
	index := slices.IndexFunc(a.collections, func(open *collection) bool { return open.collector == collector })
	if index < 0 {
		index = len(a.collections)
		a.collections = append(a.collections, &collection{collector: collector})
	}
	target := a.collections[index]
	if len(target.queued) == 0 {
		target.dueTime = now + earlyDelay
	}
	target.queued = append(target.queued, sealed.appendEncoding(binary.BigEndian.AppendUint16(nil, uint16(origin))))
	target.arrivedCount++
	if target.arrivedCount >= a.urgentCount {
		target.dueTime = min(target.dueTime, now+urgentDelay)
	}
	return nil
}

// SendDue passes the aggregates that are due to send, and returns the time of the next one.
func (a *Aggregator) SendDue(now time.Duration, send func(collector chain.ValidatorIndex, aggregate []byte)) time.Duration {
	a.collections = slices.DeleteFunc(a.collections, func(open *collection) bool { return len(open.queued) == 0 && now >= open.dueTime })
	deadline := time.Duration(math.MaxInt64)
	for _, open := range a.collections {
		if now >= open.dueTime {
			for entries := range slices.Chunk(open.queued, maxAggregateEntries) {
				send(open.collector, append([]byte{KindAggregate}, slices.Concat(entries...)...))
			}
			open.queued, open.dueTime = nil, now+collectionLifetime
		} else if len(open.queued) > 0 {
			deadline = min(deadline, open.dueTime)
		}
	}
	return deadline
}
