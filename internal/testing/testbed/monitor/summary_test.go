package monitor

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

func TestAuditReadsFewOrdersAtOnceAndOnlyAfterAllStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 300
		var stateCount, orderCount, activeCount atomic.Int64
		readState := func(context.Context, *watchedNode, *record.NodeSummary) error {
			time.Sleep(time.Second)
			stateCount.Add(1)
			return nil
		}
		readOrder := func(ctx context.Context, _ *watchedNode, _ *record.NodeSummary) error {
			defer activeCount.Add(-1)
			if count := activeCount.Add(1); count > maxOrderReaders || stateCount.Load() != nodeCount {
				t.Errorf("%d orders are being read after %d states", count, stateCount.Load())
			}
			time.Sleep(summaryTimeout / 2)
			orderCount.Add(1)
			return ctx.Err()
		}
		m := &Monitor{stopPollers: func() {}}
		nodes := slices.Repeat([]*watchedNode{{Node: new(scenario.Node)}}, nodeCount)
		for _, summary := range m.auditNodes(t.Context(), nodes, readState, readOrder) {
			if summary.Error != "" || orderCount.Load() != nodeCount {
				t.Fatalf("a summary has error %q after %d orders", summary.Error, orderCount.Load())
			}
		}
	})
}
