package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

func TestOnlyADelayedValidatorEstimatesALag(t *testing.T) {
	t.Parallel()
	const delay, duration, sampleInterval = 600 * time.Millisecond, 6 * time.Second, 50 * time.Millisecond
	scenario := newSlowLinkScenario(8, duration)
	var sampleCount, laggingCount int
	scenario.script = func(r *run) {
		r.delayProposals(t, func(*wire.Proposal) time.Duration { return delay })
		for at := duration / 2; at < duration; at += sampleInterval {
			r.runAt(at, func() {
				sampleCount++
				if lag := r.nodes[0].replica.EstimateLag(); lag > delay*2/3 && lag < 2*delay {
					laggingCount++
				}
				for _, punctual := range r.nodes[1:] {
					if lag := punctual.replica.EstimateLag(); lag != 0 {
						t.Errorf("validator %d estimates a lag of %s at %s, expected 0", punctual.id, lag, at)
					}
				}
			})
		}
	}
	runChecked(t, scenario)
	if sampleCount == 0 || laggingCount < sampleCount*3/4 {
		t.Errorf("validator 0 estimates a lag near %s in %d of %d samples, expected three quarters", delay, laggingCount, sampleCount)
	}
}
