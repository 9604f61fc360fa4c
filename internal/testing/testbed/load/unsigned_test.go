package load

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestPaymentsWaitUnsignedWithTheirScheduledTime(t *testing.T) {
	for capacityAt, expected := range map[time.Duration]record.Result{100 * time.Second: record.ResultFinal, time.Hour: record.ResultUnfinished} {
		run := recordtest.NewRun(t, "{duration: 10s, drain: 200s, warm_up: 0s, groups: [{name: honest, count: 4}], accounts: {count: 1000}, load: {rate: 50}}")
		testutil.RunInBubble(t, func(t *testing.T) {
			run.Start = time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), run.Plan.Duration+run.Plan.Drain)
			defer cancel()
			var mutex sync.Mutex
			sendCount := 0
			generator := newGenerator(run, func(signed client.Transfer, _ client.SubmitOptions, deliver func(client.Result)) {
				if lifetime := time.Until(signed.GetExpiryTime()); lifetime < 29*time.Second {
					t.Errorf("a transfer was sent with a lifetime of %v, expected 30 s", lifetime)
				}
				mutex.Lock()
				defer mutex.Unlock()
				sendCount++
				deliver(client.Result{Status: client.StatusFinal})
			}, time.Now)
			generator.waitForCapacity = func(ctx context.Context, _ []workload.Submission) error {
				run.SleepUntil(ctx, capacityAt)
				return ctx.Err()
			}
			generator.sendAll(ctx, 0)
			generator.pending.Wait()
			for index, result := range generator.results {
				endsAt := run.Workload.GetTime(index) + result.GetLatency()
				if int(result.Index) != index || result.Result != expected || result.SendMillis > 1 || endsAt != min(capacityAt, run.Plan.Duration+run.Plan.Drain) {
					t.Fatalf("submission %d has result %+v, expected %s with a latency from its scheduled time", index, result, expected)
				}
			}
			if expected == record.ResultFinal && sendCount != run.Workload.Len() {
				t.Errorf("%d transfers were sent, expected %d", sendCount, run.Workload.Len())
			}
		})
	}
}
