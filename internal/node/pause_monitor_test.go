package node

import (
	"context"
	"errors"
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

type lookupBackend struct {
	api.DataBackend
	result api.Result
	err    error
}

func (b lookupBackend) LookupTransfer(context.Context, chain.Hash, chain.Percent, bool) (api.Result, error) {
	return b.result, b.err
}

func TestLookupIsNotNegativeAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, backend := range []lookupBackend{
			{err: api.ErrNotFound},
			{result: api.Result{Status: api.StatusUnknown, Reason: api.ReasonPending}},
			{result: api.Result{Status: api.StatusFinal}},
		} {
			for _, gap := range []time.Duration{maxHeartbeatGap, maxHeartbeatGap + 1} {
				monitor := &pauseMonitor{DataBackend: backend}
				monitor.latest.Store(&heartbeat{time: time.Now().Add(-gap)})
				_, err := monitor.LookupTransfer(t.Context(), chain.Hash{}, chain.NetworkThreshold, false)
				_, isUnavailable := errors.AsType[*api.UnavailableError](err)
				if isUnavailable != (gap > maxHeartbeatGap && backend.result.Status != api.StatusFinal) {
					t.Errorf("the error for %+v after a gap of %s is %v", backend, gap, err)
				}
			}
		}
	})
}

func (b lookupBackend) Submit(_ context.Context, _ *api.SubmitRequest, deliver func([]api.Result)) {
	deliver([]api.Result{b.result})
}

func TestRefusalAfterAPauseIsNotBasedOnTheOldState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for reason, dependsOnState := range map[api.Reason]bool{
			api.ReasonUnknownSender: true, api.ReasonNonceTooHigh: true, api.ReasonNonceConflict: true, api.ReasonUncoveredLimit: true,
			api.ReasonInvalidSignature: false, api.ReasonStaleNonce: false, api.ReasonHalted: false,
		} {
			for _, gap := range []time.Duration{maxHeartbeatGap, maxHeartbeatGap + 1} {
				expected := api.Result{Status: api.StatusRefused, Reason: reason}
				monitor := &pauseMonitor{DataBackend: lookupBackend{result: expected}}
				monitor.latest.Store(&heartbeat{time: time.Now().Add(-gap)})
				if dependsOnState && gap > maxHeartbeatGap {
					expected.Reason = api.ReasonCatchingUp
				}
				var actual api.Result
				monitor.Submit(t.Context(), &api.SubmitRequest{}, func(results []api.Result) { actual = results[0] })
				if actual.Status != expected.Status || actual.Reason != expected.Reason {
					t.Errorf("after a gap of %s, %s becomes %s with %s, expected %s", gap, reason, actual.Status, actual.Reason, expected.Reason)
				}
			}
		}
	})
}
