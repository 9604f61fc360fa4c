package replica

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/signing"
)

// noQuorumDelay is the time without a new round after which a node reports StateNoQuorum.
const noQuorumDelay = 2 * time.Second

func (r *Replica) evaluateState() (State, string) {
	if !r.isValidator {
		return r.evaluateObserverState()
	}
	state, reason := r.evaluateValidatorState()
	switch {
	case state == StateHalted || r.signing.MaySign():
		return state, reason
	case state == StateVoting || state == StateObserving:
		return StateObserving, r.signing.GetStatus().Reason
	}
	return state, reason + "; " + r.signing.GetStatus().Reason
}

// isBanned reports whether the node holds evidence against its own key, or a block that bans it.
func (r *Replica) isBanned() bool { return r.core != nil && r.core.GetDAG().IsFaulty(r.self) }

func (r *Replica) evaluateValidatorState() (State, string) {
	switch {
	case r.isBanned():
		return StateHalted, "banned: this validator's key signed two units with one sequence, and each peer that has both refuses it for good; " +
			"if other nodes list no evidence, only this home is affected: stop it and keep the other process with this key"
	case r.reports.haltReason != "":
		return StateHalted, r.reports.haltReason
	case r.config.IsRetired && r.isStarted() && !r.catchUp.IsActive():
		return StateHalted, "retired: this home was exported for a new genesis, so it signs nothing more"
	// Before its start-up query is complete, a standby reports no new heights.
	case r.standby.isActive && r.isStarted():
		return r.evaluateObserverState()
	case r.catchUp.IsActive():
		return StateCatchingUp, "fetching certified blocks or a snapshot"
	case !r.isStarted():
		reason := fmt.Sprintf("weight %d of %d has responded to the start-up query, and more than two-thirds must",
			r.sumRespondedWeight(), r.validators.TotalWeight)
		if r.startup.phase == awaitingQuorum && !r.barrier.hasLostData && r.hasReached(r.startedAt+noQuorumDelay) {
			return StateNoQuorum, reason
		}
		return StateCatchingUp, reason
	case r.isReadBarrierUnknown() && !r.barrier.hasLostData && r.hasReached(r.startedAt+signing.StallTimeout):
		return StateNoQuorum, "validators that have lost no data are no quorum among those that have responded to the start-up query"
	case r.isBehind():
		return StateCatchingUp, "fetching the units and payloads of the current era"
	}
	since, isStalled := r.core.GetStallTime()
	if r.participation.hasJoinedStall || (isStalled && r.hasReached(since+noQuorumDelay)) {
		return StateNoQuorum, fmt.Sprintf("no quorum of validators has reached round %d", r.core.GetRound())
	}
	// After a stall, only a final block ends the state. Otherwise the finality timeout could expire just after it has ended.
	// A long idle round could delay that block, and the state refuses the entries that would end the round.
	isStallUnresolved := r.reports.state == StateNoQuorum && r.now >= r.participation.finalizedAt+noQuorumDelay && r.config.Timing.IdleRound <= maxTypicalRound
	if isStallUnresolved || (r.hasReached(r.participation.finalizedAt+minFinalityTimeout) && r.hasReached(r.participation.finalizedAt+r.getFinalityTimeout())) {
		return StateNoQuorum, fmt.Sprintf("no block has become final after height %d", r.participation.lastFinalHeight)
	}
	return StateVoting, ""
}

// GetStatus returns a summary as of the last Advance.
func (r *Replica) GetStatus() Status {
	status := Status{
		State: r.reports.state, Reason: r.reports.reason, Era: max(r.era, r.getStoreEra()),
		Lease: r.GetLeaseStatus(), IsCatchUpActive: r.catchUp.IsActive(), CatchUp: r.catchUp.GetProgress(), Counters: r.counters,
	}
	// Unlike the listener, the status gives the durable height during the start-up too.
	status.FinalizedHeight = max(r.reports.heights[r.config.Threshold], r.getDurableHeight(r.config.Threshold))
	if r.reports.state == "" {
		status.State = StateCatchingUp
	}
	// An era change since the last Advance may have given the signing lease to another home.
	if status.State == StateVoting && !r.signing.MaySign() {
		status.State, status.Reason = StateObserving, status.Lease.Reason
	}
	status.LogBytes = r.GetLogBytes()
	if !r.isFollower() {
		// During catch-up the core may belong to an earlier era, whose rounds say nothing of this one.
		status.Status = r.core.GetStatus()
		if r.era < status.Era {
			status.Round, status.HighestSeenRound = 0, 0
		}
	} else if certificate := r.config.Store.GetLatestCertificate(); certificate != nil && certificate.Headers[0].Body.Era == status.Era {
		status.Round = certificate.Headers[0].Body.Round
	}
	status.FaultyWeight = max(status.FaultyWeight, r.sumFaultyWeight())
	if r.isFollower() {
		for index, view := range r.GetValidatorViews(r.now) {
			if view.IsActive {
				status.ActiveWeight += r.validators.Weights[index]
			}
		}
	}
	return status
}

// GetLoggedFinalHeight returns the highest block that the log records as final at any threshold, since clients choose theirs.
// After a loss of blocks, it can exceed the executed height.
func (r *Replica) GetLoggedFinalHeight() chain.Height { return r.syncedHeights[1] }

// GetValidatorViews returns what the node knows of each validator.
func (r *Replica) GetValidatorViews(now time.Duration) []ValidatorView {
	views := make([]ValidatorView, r.validators.Len())
	for index := range views {
		view := &views[index]
		if !r.isFollower() {
			view.ValidatorView = r.core.GetValidatorView(chain.ValidatorIndex(index))
		}
		view.PeerTraffic, view.BudgetUsage = r.getTraffic(chain.ValidatorIndex(index)), r.getBudgetUsage(now, chain.ValidatorIndex(index))
		view.PeakStoredForks = max(r.peakForks[index], view.StoredForks)
	}
	if r.isFollower() {
		r.describeFromCertificate(views)
	} else {
		r.describeParticipation(now, views)
	}
	return views
}

// GetRecentUnits returns the units of the last roundCount rounds. An observer holds none.
func (r *Replica) GetRecentUnits(roundCount int) []consensus.UnitView {
	if r.core == nil {
		return nil
	}
	return r.core.GetRecentUnits(roundCount)
}

// GetCore returns the current era's core for read-only inspection, or nil.
func (r *Replica) GetCore() *consensus.Core { return r.core }
