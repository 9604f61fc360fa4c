package replica

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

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
	newSummitProofs       []*chain.SummitProof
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

// raiseCertified records that a durable block is final by a certificate, unless known equivocation reaches its threshold.
func (r *Replica) raiseCertified(certificate *chain.Certificate) {
	if threshold := certificate.GetThreshold(r.validators); threshold > r.getFaultyPercent() {
		r.finalHeights.RaiseHeight(certificate.Commit.Height, threshold)
	}
}

func (r *Replica) noteHalt() {
	if r.haltReason == "" && r.core != nil {
		r.haltReason = r.core.GetHaltReason()
		if r.core.HasExecutionFault() {
			r.haltReason += "; " + blockstore.LedgerRepair
		}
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
	r.publishReadBarrier()
	state, reason := r.refineState(r.evaluateState())
	isFirst := !r.hasCaughtUp && state != StateCatchingUp && r.isStarted() && !r.isBelowStartupHeight()
	r.hasCaughtUp = r.hasCaughtUp || isFirst
	heights, executedHeight := r.syncedHeights, r.config.Store.GetLastCommit().Height
	for index := range heights {
		heights[index] = max(min(heights[index], executedHeight), r.reportedHeights[index])
	}
	// A result that the new heights release finds its proof.
	for _, proof := range r.newSummitProofs {
		listener.OnSummitProof(proof)
	}
	r.newSummitProofs = nil
	if isFirst || (r.hasCaughtUp && heights != r.reportedHeights) {
		r.reportedHeights = heights
		listener.OnFinality(&r.reportedHeights)
	}
	for _, certificate := range r.newCertificates {
		listener.OnCertificate(certificate)
	}
	r.newCertificates = nil
	r.reason = reason
	if state != r.state {
		r.state = state
		r.config.Logger.Info("changed state", "state", state, "reason", reason)
		listener.OnState(state)
	}
}
