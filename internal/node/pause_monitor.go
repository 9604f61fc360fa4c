package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	heartbeatInterval = time.Second
	// maxHeartbeatGap is the time between two heartbeats above which the process counts as paused.
	maxHeartbeatGap = 5 * time.Second
	// resumptionPeriod lets the replica evaluate its state after a pause.
	resumptionPeriod = time.Second
)

// stateDependentReasons are the refusals that a node with a later state of the sender's account may not give.
var stateDependentReasons = []api.Reason{
	api.ReasonUnknownSender, api.ReasonUnknownRecipient, api.ReasonInsufficientFunds, api.ReasonUncoveredLimit, api.ReasonNotYetValid,
}

// pauseMonitor marks the reads of DataBackend as stale after a pause of the process, when an API call
// can run before the replica has noticed that its state is old. It is safe for concurrent use.
type pauseMonitor struct {
	api.DataBackend
	latest atomic.Pointer[heartbeat]
}

type heartbeat struct{ time, resumptionEndTime time.Time }

func (m *pauseMonitor) runHeartbeats(ctx context.Context) error {
	for current := (heartbeat{time: time.Now()}); ; {
		m.latest.Store(new(current))
		select {
		case <-time.After(heartbeatInterval):
		case <-ctx.Done():
			return nil
		}
		current.advanceTime(time.Now())
	}
}

func (h *heartbeat) advanceTime(now time.Time) {
	if now.Sub(h.time) > maxHeartbeatGap {
		h.resumptionEndTime = now.Add(resumptionPeriod)
	}
	h.time = now
}

func (m *pauseMonitor) isResuming() bool {
	latest := m.latest.Load()
	if latest == nil {
		return false
	}
	current := *latest
	current.advanceTime(time.Now())
	return current.time.Before(current.resumptionEndTime)
}

// WaitForHeightStatus implements api.DataBackend.
func (m *pauseMonitor) WaitForHeightStatus(ctx context.Context, threshold chain.Percent) (api.HeightStatus, error) {
	status, err := m.DataBackend.WaitForHeightStatus(ctx, threshold)
	if status == api.HeightCurrent && m.isResuming() {
		status = api.HeightStale
	}
	return status, err
}

// LookupTransfer implements api.DataBackend.
func (m *pauseMonitor) LookupTransfer(ctx context.Context, id chain.Hash, threshold chain.Percent, withInclusion bool) (api.Result, error) {
	// The look-up reads the executed height first, and may then outlast resumptionPeriod.
	wasResuming := m.isResuming()
	result, err := m.DataBackend.LookupTransfer(ctx, id, threshold, withInclusion)
	if wasResuming && (errors.Is(err, api.ErrNotFound) || (err == nil && result.Status != api.StatusFinal)) {
		return api.Result{}, &api.UnavailableError{Reason: api.ReasonCatchingUp}
	}
	return result, err
}

// Submit implements api.DataBackend. After a pause, it replaces stateDependentReasons with catching_up.
func (m *pauseMonitor) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	if !m.isResuming() {
		m.DataBackend.Submit(ctx, request, deliver)
		return
	}
	m.DataBackend.Submit(ctx, request, func(results []api.Result) {
		for index := range results {
			if slices.Contains(stateDependentReasons, results[index].Reason) {
				results[index].Reason = api.ReasonCatchingUp
			}
		}
		deliver(results)
	})
}
