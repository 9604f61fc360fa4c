package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

type currentBackend struct{ api.DataBackend }

func (currentBackend) WaitForHeightStatus(context.Context, chain.Percent) (api.HeightStatus, error) {
	return api.HeightCurrent, nil
}

func TestReadIsStaleAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor, latest := &pauseMonitor{DataBackend: currentBackend{}}, &heartbeat{time: time.Now()}
		monitor.latest.Store(latest)
		expectStatus := func(delay time.Duration, expected api.HeightStatus) {
			t.Helper()
			time.Sleep(delay)
			if status, _ := monitor.WaitForHeightStatus(t.Context(), chain.NetworkThreshold); status != expected {
				t.Errorf("the status is %v, expected %v", status, expected)
			}
		}
		expectStatus(maxHeartbeatGap, api.HeightCurrent)
		expectStatus(time.Second, api.HeightStale)
		latest.advanceTime(time.Now())
		expectStatus(0, api.HeightStale)
		expectStatus(resumptionPeriod, api.HeightCurrent)
		go func() { _ = monitor.runHeartbeats(t.Context()) }()
		expectStatus(time.Minute, api.HeightCurrent)
	})
}
