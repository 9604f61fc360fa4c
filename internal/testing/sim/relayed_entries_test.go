package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Validator 6 reaches only validator 5, which is suspended. No other validator gets an entry.
func TestEntriesOfAValidatorThatReachesNoLeaderBecomeFinal(t *testing.T) {
	t.Parallel()
	const entryCount, submitDelay, duration = 10, 5 * time.Second, 25 * time.Second
	scenario := newDefaultTimingScenario(1, 7)
	scenario.SubmitInterval = 0
	scenario.script = func(r *run) {
		relay, subject := r.nodes[5], r.nodes[6]
		r.suspendLeader(relay, func() {
			var entries []string
			for index := range entryCount {
				entries = append(entries, fmt.Sprint("entry ", index))
				r.runAt(r.now+submitDelay+time.Duration(index)*time.Second, func() {
					subject.application.Submit(entries[index])
					subject.scheduleBatchEnd()
				})
			}
			r.runAt(r.now+duration-time.Second, func() {
				if relay.getDAG().Start.Standings[relay.id].Suspension == 0 || subject.links[0].connectionID != 0 {
					t.Error("validator 6 reaches a leader, expected only a suspended validator")
				}
				if missing := slices.DeleteFunc(entries, r.nodes[0].application.IsExecuted); len(missing) != 0 {
					t.Errorf("entries %q are not executed, expected none", missing)
				}
			})
			r.cutLinksFor(duration, func(first, second int) bool { return second == 6 && first != 5 })
		})
	}
	runChecked(t, scenario)
}
