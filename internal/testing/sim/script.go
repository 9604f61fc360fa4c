package sim

import "time"

// scriptInterval is the period at which a script evaluates its conditions.
const scriptInterval = time.Millisecond

// repeatUntil calls step at every scriptInterval until it returns true. The network does not heal before.
func (r *run) repeatUntil(step func() bool) {
	r.remainingFaults++
	var repeat func()
	repeat = func() {
		if step() {
			r.remainingFaults--
		} else {
			r.scheduleAction(r.now+scriptInterval, repeat)
		}
	}
	r.scheduleAction(r.now+scriptInterval, repeat)
}

// runWhen calls action once, as soon as condition holds. The run fails if it never does.
func (r *run) runWhen(condition func() bool, action func()) {
	r.repeatUntil(func() bool {
		holds := condition()
		if holds {
			action()
		}
		return holds
	})
}
