package sim

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// worker implements replica.Worker on the virtual clock. A job takes effect in the second half of its
// duration, so a crash before that loses it, and the core runs both before and after the effect.
type worker struct {
	node *node
	jobs []queuedJob
}

type queuedJob struct {
	// work is nil once it has run.
	work                func()
	runsAt, completesAt time.Duration
}

// newWorker runs jobs inline if the scenario has no job delay.
func (n *node) newWorker() replica.Worker {
	if n.run.scenario.MaxJobDelay == 0 {
		return replica.InlineWorker{}
	}
	n.workers = append(n.workers, &worker{node: n})
	return n.workers[len(n.workers)-1]
}

func (w *worker) Start(work func()) (hasReturned bool) {
	r, startsAt := w.node.run, w.node.run.now
	if len(w.jobs) != 0 {
		startsAt = max(startsAt, w.jobs[len(w.jobs)-1].completesAt)
	}
	duration := r.drawDuration(r.scenario.MaxJobDelay) + w.node.extraJobDelay
	w.jobs = append(w.jobs, queuedJob{work, startsAt + duration/2, startsAt + duration})
	r.scheduleAction(startsAt+duration, func() {
		if w.node.isRunning() && slices.Contains(w.node.workers, w) {
			w.node.requestStep()
		}
	})
	return false
}

func (w *worker) TryFinish() bool {
	now := w.node.run.now
	if now >= w.jobs[0].runsAt {
		w.runOldest()
	}
	if now < w.jobs[0].completesAt {
		return false
	}
	w.Finish()
	return true
}

func (w *worker) Finish() {
	w.runOldest()
	w.jobs = w.jobs[1:]
}

func (w *worker) runOldest() {
	if work := w.jobs[0].work; work != nil {
		w.jobs[0].work = nil
		work()
	}
}

// hasDiskJob reports whether the last worker that the replica has created is busy.
func (n *node) hasDiskJob() bool {
	return len(n.workers) != 0 && len(n.workers[len(n.workers)-1].jobs) != 0
}

// hasUntakenResult reports whether a job has taken effect, and the replica does not know its result yet.
func (n *node) hasUntakenResult() bool {
	return slices.ContainsFunc(n.workers, func(checked *worker) bool { return len(checked.jobs) != 0 && checked.jobs[0].work == nil })
}
