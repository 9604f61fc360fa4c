package sim

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// event is an action, a message delivery or a timer of one node.
type event struct {
	action func()
	node   *node
	// message is nil for a timer.
	message []byte
	// sentAt is the time of the step that sent the message.
	sentAt time.Duration
	sender transport.PeerID
	// id identifies the connection of a message, or the timer. A stale id cancels the event.
	id uint32
}

// heapEntry has no pointers, so moving it needs no write barrier.
type heapEntry struct {
	time time.Duration
	// order breaks ties, which makes runs reproducible and keeps messages in order.
	order uint32
	slot  uint32
}

func (e heapEntry) isBefore(other heapEntry) bool {
	return e.time < other.time || (e.time == other.time && e.order < other.order)
}

// clock is the virtual time and its priority queue of events.
type clock struct {
	now       time.Duration
	heap      []heapEntry
	events    []event
	freeSlots []uint32
	nextOrder uint32
}

func (c *clock) scheduleAction(at time.Duration, action func()) {
	c.scheduleEvent(at, event{action: action})
}

func (c *clock) scheduleEvent(at time.Duration, scheduled event) {
	if len(c.freeSlots) == 0 {
		c.freeSlots, c.events = append(c.freeSlots, uint32(len(c.events))), append(c.events, event{})
	}
	entry := heapEntry{time: max(at, c.now), order: c.nextOrder, slot: c.freeSlots[len(c.freeSlots)-1]}
	c.nextOrder++
	c.freeSlots, c.events[entry.slot] = c.freeSlots[:len(c.freeSlots)-1], scheduled
	c.heap = append(c.heap, entry)
	c.moveUp(len(c.heap)-1, entry)
}

func (c *clock) moveUp(index int, entry heapEntry) {
	for index > 0 && entry.isBefore(c.heap[(index-1)/2]) {
		c.heap[index], index = c.heap[(index-1)/2], (index-1)/2
	}
	c.heap[index] = entry
}

// popEvent advances the time to the next event and returns it. The queue must not be empty.
func (c *clock) popEvent() event {
	first, last := c.heap[0], c.heap[len(c.heap)-1]
	c.heap = c.heap[:len(c.heap)-1]
	if len(c.heap) > 0 {
		index := 0
		for child := 1; child < len(c.heap); child = 2*index + 1 {
			if child+1 < len(c.heap) && c.heap[child+1].isBefore(c.heap[child]) {
				child++
			}
			c.heap[index], index = c.heap[child], child
		}
		c.moveUp(index, last)
	}
	popped := c.events[first.slot]
	c.now, c.events[first.slot], c.freeSlots = first.time, event{}, append(c.freeSlots, first.slot)
	return popped
}
