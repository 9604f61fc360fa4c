package replica

import (
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A disk job owns the log and the store's writes. The core pauses for it, while the other stages continue.
//
// Invariants:
//  1. Meanwhile the replica relays and assembles shards. It defers every other event, in order,
//     and does not advance the core, so no unit leaves before its sync.
//  2. Only an output of the core starts a disk job on the worker, as the last action of its Advance.

// From either of these limits on, the replica tells its caller to deliver no more messages.
const (
	maxDeferredEvents = 1024
	maxDeferredBytes  = 4 << 20
)

// deferredEvent is a message, or a new connection if encoded is nil.
type deferredEvent struct {
	peer    transport.PeerID
	encoded []byte
}

type jobState struct {
	worker Worker
	// running is nil unless the worker is busy.
	running        *job
	deferredEvents []deferredEvent
	deferredBytes  int
	// hasPostponedTasks is set if the core's last output started a sync instead of its tasks.
	hasPostponedTasks bool
}

// startJob runs work as a disk job, and then complete. With an InlineWorker, both have run when it returns.
func (r *Replica) startJob(stage Stage, work, complete func()) {
	r.openJob(stage, complete)
	if r.jobs.worker.Start(work) {
		r.completeJob()
	}
}

func (r *Replica) runJobInline(stage Stage, work, complete func()) {
	r.openJob(stage, complete)
	work()
	r.completeJob()
}

func (r *Replica) openJob(stage Stage, complete func()) {
	if r.jobs.running != nil {
		panic("a job of stage " + stage + " started during one of stage " + r.jobs.running.stage)
	}
	r.jobs.running = &job{stage: stage, begin: r.beginStage(), complete: complete}
}

func (r *Replica) completeJob() {
	completed := r.jobs.running
	r.jobs.running = nil
	r.endStage(completed.stage, completed.begin)
	completed.complete()
}

// deferEvent queues an event and returns true, unless it can be handled now.
func (r *Replica) deferEvent(event deferredEvent) bool {
	if r.jobs.running == nil && len(r.jobs.deferredEvents) == 0 {
		return false
	}
	// A shard counts too, because the decoded broadcast waits in the inbox.
	r.jobs.deferredBytes += len(event.encoded)
	if len(event.encoded) != 0 && event.encoded[0] == wire.KindShard {
		return false
	}
	r.jobs.deferredEvents = append(r.jobs.deferredEvents, event)
	r.counters.EventsDeferred++
	return true
}

func (r *Replica) handleDeferredEvents() {
	events := r.jobs.deferredEvents
	r.jobs.deferredEvents, r.jobs.deferredBytes = nil, 0
	for _, event := range events {
		if event.encoded == nil {
			r.HandleConnected(r.now, event.peer)
		} else {
			r.recordFailure(r.HandleMessage(r.now, event.peer, event.encoded))
		}
	}
}

// AcceptsMessages is false while the queue of deferred events is full.
func (r *Replica) AcceptsMessages() bool {
	return len(r.jobs.deferredEvents) < maxDeferredEvents && r.jobs.deferredBytes < maxDeferredBytes
}
