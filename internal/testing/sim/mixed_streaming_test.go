package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A disseminator that does not stream uses an early forward only if it becomes the leader.
func TestValidatorThatStreamsAloneHasTheUsualLatency(t *testing.T) {
	t.Parallel()
	const validatorCount, start, duration, entryInterval = 16, 5 * time.Second, 20 * time.Second, 50 * time.Millisecond
	scenario := newSlowLinkScenario(validatorCount, duration).EnableStreaming()
	scenario.Nodes[1].Weight = 1 // It rarely leads, like validator 0.
	for index := 1; index < validatorCount; index++ {
		scenario.Nodes[index].NeverStreams = true
	}
	var blockCounts [2][]chain.Height
	scenario.script = func(r *run) {
		for at := start; at < duration-3*time.Second; at += entryInterval {
			for index, entryNode := range r.nodes[:2] {
				r.runAt(at, func() {
					entry, height := fmt.Sprint("entry ", index, " at ", at), r.finalHeight
					entryNode.application.Submit(entry)
					entryNode.scheduleBatchEnd()
					r.runWhen(func() bool { return r.nodes[2].application.IsExecuted(entry) }, func() {
						blockCounts[index] = append(blockCounts[index], r.finalHeight-height)
					})
				})
			}
		}
	}
	runChecked(t, scenario)
	var upperQuartiles [2]chain.Height
	for index, counts := range blockCounts {
		slices.Sort(counts)
		upperQuartiles[index] = counts[len(counts)*3/4]
	}
	if upperQuartiles[0] > upperQuartiles[1]+1 || slices.Max(blockCounts[0]) <= slices.Max(blockCounts[1]) {
		t.Errorf("three quarters of the entries are final after %d blocks, and after %d without streaming; expected one more at most, and some early forwards",
			upperQuartiles[0], upperQuartiles[1])
	}
}
