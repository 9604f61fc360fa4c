package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
)

// noQuorumDelay is the time without a new round after which a node reports StateNoQuorum.
const noQuorumDelay = 2 * time.Second

// reportState tracks what the listener has been told.
type reportState struct {
	state           State
	reason          string
	haltReason      string
	reportedHeights chain.FinalHeights
	// hasCaughtUp is set once the node has been current since it started. It reports no block before.
	hasCaughtUp           bool
	reportedEvidenceCount int
	newCertificates       []*chain.Certificate
}

func (r *Replica) addEvidence(evidence *chain.Evidence) bool {
	isNew := !slices.ContainsFunc(r.evidence, func(held *chain.Evidence) bool { return held.GetValidator() == evidence.GetValidator() })
	if isNew {
		r.evidence = append(r.evidence, evidence)
		r.config.Logger.Warn("recorded an equivocation", "validator", evidence.GetValidator(), "era", evidence.GetEra())
	}
	return isNew
}

// getFaultyPercent returns the weight of the known equivocators.
func (r *Replica) getFaultyPercent() chain.Percent {
	var faultyWeight chain.Weight
	for _, evidence := range r.evidence {
		faultyWeight += r.validators.Weights[evidence.GetValidator()]
	}
	return r.validators.ToPercent(faultyWeight)
}

// getDurableHeight returns the highest executed block that is durably final at threshold.
func (r *Replica) getDurableHeight(threshold chain.Percent) chain.Height {
	return min(r.syncedHeights[threshold], r.config.Store.GetLastCommit().Height)
}

// isBelowStartupHeight is false once the known equivocators prevent the node from ever reaching that height.
func (r *Replica) isBelowStartupHeight() bool {
	return r.getDurableHeight(chain.NetworkThreshold) < r.startupHeight && r.getFaultyPercent() < chain.NetworkThreshold
}

// raiseCertified records that a durable block is final by a certificate, unless known equivocation reaches its threshold.
func (r *Replica) raiseCertified(certificate *chain.Certificate) {
	if threshold := certificate.GetThreshold(r.validators); threshold > r.getFaultyPercent() {
		r.finalHeights.Raise(certificate.Commit.Height, threshold)
	}
}

func (r *Replica) noteHalt() {
	if r.haltReason == "" && r.core != nil {
		r.haltReason = r.core.GetHaltReason()
	}
}

// reportChanges tells the listener what has changed and is durable.
func (r *Replica) reportChanges() {
	listener := r.config.Listener
	for _, evidence := range r.evidence[r.reportedEvidenceCount:] {
		r.blockValidator(evidence.GetValidator())
		listener.OnEvidence(evidence)
	}
	r.reportedEvidenceCount = len(r.evidence)

	r.noteHalt()
	state, reason := r.evaluateState()
	isFirst := !r.hasCaughtUp && state != StateCatchingUp && r.isStarted
	r.hasCaughtUp = r.hasCaughtUp || isFirst
	heights, executedHeight := r.syncedHeights, r.config.Store.GetLastCommit().Height
	for index := range heights {
		heights[index] = max(min(heights[index], executedHeight), r.reportedHeights[index])
	}
	if isFirst || (r.hasCaughtUp && heights != r.reportedHeights) {
		r.reportedHeights = heights
		listener.OnFinality(&r.reportedHeights)
	}
	for _, certificate := range r.newCertificates {
		listener.OnCertificate(certificate)
	}
	r.newCertificates = nil
	if r.reason = reason; state != r.state {
		r.state = state
		r.config.Logger.Info("changed state", "state", state, "reason", reason)
		listener.OnState(state)
	}
}

func (r *Replica) evaluateState() (State, string) {
	switch {
	case !r.isValidator:
		return r.evaluateObserverState()
	case r.haltReason != "":
		return StateHalted, r.haltReason
	case r.catchUp.IsActive():
		return StateCatchingUp, "fetching certified blocks or a snapshot"
	case !r.isStarted:
		reason := fmt.Sprintf("weight %d of %d has answered the start-up query, and more than two-thirds must", r.sumAnsweredWeight(), r.validators.TotalWeight)
		if r.log != nil && r.hasReached(r.startedAt+noQuorumDelay) {
			return StateNoQuorum, reason
		}
		return StateCatchingUp, reason
	case !r.isRunning || r.core.IsBehind() || r.isBelowStartupHeight():
		return StateCatchingUp, "fetching the units and payloads of the current era"
	}
	if since, isStalled := r.core.GetStallTime(); isStalled && r.hasReached(since+noQuorumDelay) {
		return StateNoQuorum, fmt.Sprintf("no quorum of validators has reached round %d", r.core.GetRound())
	}
	if r.era < r.firstEra {
		return StateObserving, fmt.Sprintf("the signing state was lost or rolled back, so the validator signs nothing before era %d", r.firstEra)
	}
	return StateVoting, ""
}

// GetStatus returns a summary as of the last Advance.
func (r *Replica) GetStatus() Status {
	status := Status{
		State: r.state, Reason: r.reason, Era: max(r.era, r.getStoreEra()),
		FirstEra: r.firstEra, IsCatchUpActive: r.catchUp.IsActive(), CatchUp: r.catchUp.GetProgress(), Counters: r.counters,
	}
	// Unlike the listener, the status gives the durable height during the start-up too.
	status.FinalizedHeight = max(r.reportedHeights[r.config.Threshold], r.getDurableHeight(r.config.Threshold))
	if r.state == "" {
		status.State = StateCatchingUp
	}
	if r.log != nil {
		status.LogBytes = r.log.GetSize()
	}
	if r.core != nil {
		// During catch-up the core may belong to an earlier era, whose rounds say nothing of this one.
		if status.Status = r.core.GetStatus(); r.era < status.Era {
			status.Round, status.HighestSeenRound = 0, 0
		}
	} else if certificate := r.config.Store.GetLatestCertificate(); certificate != nil && certificate.Headers[0].Body.Era == status.Era {
		status.Round = certificate.Headers[0].Body.Round
	}
	return status
}

// GetValidatorViews returns what the node knows of each validator.
func (r *Replica) GetValidatorViews(now time.Duration) []ValidatorView {
	views := make([]ValidatorView, r.validators.Len())
	for index := range views {
		view := &views[index]
		if r.core != nil {
			view.ValidatorView = r.core.GetValidatorView(chain.ValidatorIndex(index))
		}
		view.PeerTraffic, view.BudgetUsage = r.traffic[index], r.budgets.GetUsage(now, index)
		view.PeakStoredForks = max(r.peakForks[index], view.StoredForks)
	}
	if r.core == nil {
		r.describeFromCertificate(views)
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
