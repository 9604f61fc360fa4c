package node

import (
	"cmp"
	"context"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const stateCheckInterval = 500 * time.Millisecond

// publishState gives the payments service the state in which it must act. The caller holds e.mutex.
func (e *eventLog) publishState() {
	state := cmp.Or(e.overridingState, e.state)
	if state.IsInService() && e.isStale.Load() {
		state = replica.StateCatchingUp
	}
	e.Service.OnState(state)
}

// overrideState makes the payments service act as in reportedState, unless the replica has left replicaState.
func (e *eventLog) overrideState(replicaState, reportedState replica.State) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if replicaState == e.state && reportedState != cmp.Or(e.overridingState, e.state) {
		e.overridingState = reportedState
		e.publishState()
	}
}

func (e *eventLog) isStateOverridden() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return cmp.Or(e.overridingState, e.state) != e.state
}

// updateStaleness tells the payments service whether the state has expired. After a
// pause of the process, an API call can run before the replica has noticed that.
func (e *eventLog) updateStaleness() {
	if e.checkStaleness() == e.isStale.Load() {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isStale.Store(e.checkStaleness())
	e.publishState()
}

// runStateMonitor calls GetStatus, which overrides the state, if its result may change without a query.
func (n *node) runStateMonitor(ctx context.Context) error {
	for ticks := time.Tick(stateCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if _, _, lastFinalTime := n.events.getProgress(); time.Since(lastFinalTime) >= stallReportDelay || n.events.isStateOverridden() {
			n.GetStatus()
		}
	}
}

// guardedBackend calls updateStaleness before each call whose result claims that the state is current.
type guardedBackend struct {
	api.DataBackend
	updateStaleness func()
}

// WaitForHeightStatus implements api.DataBackend.
func (b guardedBackend) WaitForHeightStatus(ctx context.Context, threshold chain.Percent) (api.HeightStatus, error) {
	b.updateStaleness()
	return b.DataBackend.WaitForHeightStatus(ctx, threshold)
}

// LookupTransfer implements api.DataBackend.
func (b guardedBackend) LookupTransfer(ctx context.Context, id chain.Hash, threshold chain.Percent, withInclusion bool) (api.Result, error) {
	b.updateStaleness()
	return b.DataBackend.LookupTransfer(ctx, id, threshold, withInclusion)
}

// Submit implements api.DataBackend.
func (b guardedBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.updateStaleness()
	b.DataBackend.Submit(ctx, request, deliver)
}
