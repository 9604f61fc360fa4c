package client

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A search of a node's transfers for each late one, or of its queue for each message, makes the work
// quadratic in the backlog. checkRun applies maxScansPerCopy.
func TestWorkPerTransferIsConstant(t *testing.T) {
	t.Parallel()
	for _, scenario := range []latencyScenario{
		{name: "a stall for one sender", rate: 8000, senderCount: 1, stallTime: 3 * time.Second},
		{name: "a silent node exhausts the hedge tokens", rate: 50000, injectFault: setBehavior(1, behaviorSilent)},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			if scenario.injectFault != nil {
				testutil.RequireLongTests(t)
			}
			scenario.nodeCount, scenario.loadDuration = 4, 3*time.Second
			scenario.configureModel = func(model *networkModel) {
				model.roundTime, model.blockCapacity, model.poolCapacity = 250*time.Millisecond, scenario.rate/3, scenario.rate
			}
			if report := checkRun(t, &scenario); report.copiesPerTransfer < 1.01 {
				t.Errorf("the client sent %.3f copies per transfer, expected the fault to cause hedges", report.copiesPerTransfer)
			}
		})
	}
}
