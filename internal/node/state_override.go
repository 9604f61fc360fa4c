package node

import (
	"cmp"
	"context"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

const stateCheckInterval = 500 * time.Millisecond

// overrideState makes the payments service act as in reportedState, unless the replica has left replicaState.
func (e *eventLog) overrideState(replicaState, reportedState replica.State) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if replicaState == e.state && reportedState != cmp.Or(e.overridingState, e.state) {
		e.overridingState = reportedState
		e.Service.OnState(reportedState)
	}
}

func (e *eventLog) isStateOverridden() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return cmp.Or(e.overridingState, e.state) != e.state
}

// runStateMonitor calls GetStatus, which overrides the state, if its result may change without a query.
func (n *node) runStateMonitor(ctx context.Context) error {
	for ticks := time.Tick(stateCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		_, _, lastFinalTime := n.events.getProgress()
		if time.Since(lastFinalTime) >= stallReportDelay || n.getExcessCitationLag() > maxCitationLag || n.events.isStateOverridden() {
			n.GetStatus()
		}
	}
}

// getExcessCitationLag returns the citation lag, or 0 if idle rounds explain it.
func (n *node) getExcessCitationLag() time.Duration {
	lag, _ := n.events.getCitationLag()
	return n.ignoreIdleLag(lag)
}

func (n *node) ignoreIdleLag(lag time.Duration) time.Duration {
	if lag > maxCitationLagRounds*n.home.Config.Consensus.IdleRound.Duration {
		return lag
	}
	return 0
}

// getLag returns the lag that the validator states to the nodes that follow it.
func (n *node) getLag() time.Duration {
	_, blockAge := n.events.getCitationLag()
	return max(n.replica.GetLag(), n.ignoreIdleLag(blockAge))
}

// setStaleVoter implements replica.Config.SetStaleVoter.
func (e *eventLog) setStaleVoter(isStale bool) {
	e.isStaleVoter.Store(isStale)
	if isStale {
		e.overrideState(replica.StateVoting, replica.StateCatchingUp)
	} else if lag, _ := e.getCitationLag(); lag <= maxCitationLag {
		e.overrideState(replica.StateVoting, replica.StateVoting)
	}
}
