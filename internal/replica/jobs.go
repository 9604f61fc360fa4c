package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// Payload checks, execution and syncs are jobs: a Worker runs them, and the next Advance after
// their completion takes the result.
//
// Invariants:
//  1. At most one job runs at a time. It owns the application, the log and the store's writes.
//  2. Meanwhile the replica relays and assembles shards. It defers every other event, in order,
//     and does not advance the core, so no unit leaves before its sync.
//  3. Only an output of the core starts a job on the worker, as the last action of its Advance.

// From either of these limits on, the replica tells its caller to deliver no more messages.
const (
	maxDeferredEvents = 1024
	maxDeferredBytes  = 4 << 20
)

// Worker runs the jobs of one replica. Only the replica's goroutine calls its methods.
type Worker interface {
	// Start begins work. Unless it has returned already, the caller of the replica calls Advance once it has.
	Start(work func()) (hasReturned bool)
	// TryFinish returns true, and makes the worker idle, if work has returned.
	TryFinish() bool
}

type job struct {
	stage Stage
	begin time.Duration
	// complete takes the result, on the replica's goroutine.
	complete func()
}

// deferredEvent is a message, or a new connection if encoded is nil.
type deferredEvent struct {
	peer    transport.PeerID
	encoded []byte
}

type jobState struct {
	// running is nil unless the worker is busy.
	running        *job
	deferredEvents []deferredEvent
	deferredBytes  int
	// hasPostponedTasks is set if the core's last output started a sync instead of its tasks.
	hasPostponedTasks bool
	// speculateAt is the earliest time for a speculation that no unit waits for.
	speculateAt time.Duration
}

// startJob runs work and then complete. With an InlineWorker, both have run when it returns.
func (r *Replica) startJob(stage Stage, work, complete func()) {
	r.openJob(stage, complete)
	if r.config.Worker.Start(work) {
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
