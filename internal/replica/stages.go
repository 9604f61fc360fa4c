package replica

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// A block passes through four queues. Each has a Worker, which runs its jobs one at a time and in order:
//
//	parts:   decodes the parts of later payloads, and checks their signatures
//	verify:  decodes a payload, and checks its signatures while it is speculated
//	execute: speculates and executes
//	disk:    syncs the log, and stores executed blocks (disk_jobs.go)
//
// Invariants:
//  1. A job of the first three runs beside the core. It uses only the application's Executor and its own
//     arguments. Its result reaches the replica, the pool and the core in a completion, on the replica's goroutine.
//  2. At most one final block is between the start of its execution and the end of its storing. So the ledger,
//     the pool and the store reach each height in that order, and differ by at most one block.
//  3. The queues hold at most one job of each Stage, apart from up to maxVerifyJobs signature checks and maxPartJobs parts.
//  4. They are empty unless the core runs, because catch-up uses the executor itself.

const maxVerifyJobs, maxPartJobs = 4, 2 * disseminatorCount

// Worker runs the jobs of one queue. Only the replica's goroutine calls its methods.
type Worker interface {
	// Start appends work. Unless it has returned already, the caller of the replica calls Advance once it has.
	Start(work func()) (hasReturned bool)
	// TryFinish removes the oldest work and returns true if that has returned.
	TryFinish() bool
	// Finish waits for the oldest work and removes it.
	Finish()
}

type job struct {
	stage Stage
	begin time.Duration
	// complete takes the result, on the replica's goroutine.
	complete func()
}

type jobQueue struct {
	worker Worker
	jobs   []job
}

func (q *jobQueue) hasJob(stage Stage) bool {
	return slices.ContainsFunc(q.jobs, func(queued job) bool { return queued.stage == stage })
}

// executedBlock is a final block that the ledger and the pool have, and the store lacks.
type executedBlock struct {
	block  *dag.Block
	record *blockstore.Record
}

type stageState struct {
	parts, verify, execute jobQueue
	// areConcurrent is false if each job runs inline, and so delays the core.
	areConcurrent bool
	// unstored is nil unless a block waits for its disk job, or is in it.
	unstored *executedBlock
	// speculateAt is the earliest time for a speculation that no unit waits for.
	speculateAt time.Duration
}

func newStageState(newWorker func() Worker) stageState {
	state := stageState{parts: jobQueue{worker: newWorker()}, verify: jobQueue{worker: newWorker()}, execute: jobQueue{worker: newWorker()}}
	_, isInline := state.verify.worker.(InlineWorker)
	state.areConcurrent = !isInline
	return state
}

func (s *stageState) listQueues() [3]*jobQueue {
	return [...]*jobQueue{&s.parts, &s.verify, &s.execute}
}

// hasBlockJobs omits the jobs of parts.
func (s *stageState) hasBlockJobs() bool { return len(s.verify.jobs)+len(s.execute.jobs) != 0 }

func (s *stageState) hasJobs() bool { return s.hasBlockJobs() || len(s.parts.jobs) != 0 }

// isExecuting reports whether a final block is on its way to the store.
func (s *stageState) isExecuting() bool { return s.unstored != nil || s.execute.hasJob(StageExecute) }

// queueJob runs work, which reads the payloads of entries, and then complete. It reports whether both have run.
func (r *Replica) queueJob(queue *jobQueue, stage Stage, entries []*payloadEntry, work, complete func()) (hasCompleted bool) {
	for _, entry := range entries {
		entry.jobCount++
	}
	queue.jobs = append(queue.jobs, job{stage, r.beginStage(), func() {
		for _, entry := range entries {
			entry.jobCount--
		}
		complete()
	}})
	if hasCompleted = queue.worker.Start(work); hasCompleted {
		r.completeOldest(queue)
	}
	return hasCompleted
}

func (r *Replica) completeOldest(queue *jobQueue) {
	completed := queue.jobs[0]
	queue.jobs = slices.Delete(queue.jobs, 0, 1)
	r.endStage(completed.stage, completed.begin)
	completed.complete()
}

// completeFinishedJobs takes the results that are ready. No disk job may be running.
func (r *Replica) completeFinishedJobs() {
	for _, queue := range r.stages.listQueues() {
		for len(queue.jobs) != 0 && queue.worker.TryFinish() {
			r.completeOldest(queue)
		}
	}
}

// drainStages waits for every job and stores the executed block, before the core stops or is replaced.
func (r *Replica) drainStages() {
	for _, queue := range r.stages.listQueues() {
		for len(queue.jobs) != 0 {
			queue.worker.Finish()
			r.completeOldest(queue)
		}
	}
	if r.stages.unstored != nil && r.err == nil {
		r.storeExecutedBlock(r.runJobInline)
	}
}

// getExecutedCommit returns the commit of the last block that has left the pool.
func (r *Replica) getExecutedCommit() chain.Commit {
	if r.stages.unstored != nil {
		return r.stages.unstored.record.Commit
	}
	return r.config.Store.GetLastCommit()
}
