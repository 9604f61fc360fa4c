package sim

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// worker implements replica.Worker on the virtual clock. A job takes effect only at its completion,
// so a crash before that loses it.
type worker struct {
	node *node
	// work is nil while the worker is idle.
	work        func()
	completesAt time.Duration
}

// getWorker runs jobs inline if the scenario has no job delay.
func (n *node) getWorker() replica.Worker {
	if n.run.scenario.MaxJobDelay == 0 {
		return replica.InlineWorker{}
	}
	n.worker.node = n
	return &n.worker
}

func (w *worker) Start(work func()) (hasReturned bool) {
	r := w.node.run
	w.work, w.completesAt = work, r.now+r.drawDuration(r.scenario.MaxJobDelay)+w.node.extraJobDelay
	r.scheduleAction(w.completesAt, func() {
		if w.node.isRunning() && w == &w.node.worker {
			w.node.requestStep()
		}
	})
	return false
}

func (w *worker) TryFinish() bool {
	if w.node.run.now < w.completesAt {
		return false
	}
	w.work()
	w.work = nil
	return true
}
