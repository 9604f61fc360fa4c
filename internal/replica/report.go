package replica

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// reportState tracks what the listener has been told.
type reportState struct {
	state           State
	reason          string
	haltReason      string
	commitConflict  string
	role            signing.State
	heights         chain.FinalHeights
	evidenceCount   int
	newCertificates []*chain.Certificate
	newSummitProofs []*chain.SummitProof
}

// getFaultyPercent returns the weight of the known equivocators.
func (r *Replica) getFaultyPercent() chain.Percent {
	return r.validators.ToPercent(r.sumFaultyWeight())
}

func (r *Replica) sumFaultyWeight() (faultyWeight chain.Weight) {
	for _, evidence := range r.evidence {
		faultyWeight += r.validators.Weights[evidence.GetValidator()]
	}
	return faultyWeight
}

// getDurableHeight returns the highest executed block that is durably final at threshold.
func (r *Replica) getDurableHeight(threshold chain.Percent) chain.Height {
	return min(r.syncedHeights[threshold], r.config.Store.GetAnchoredHeight())
}

func (r *Replica) getThreshold(certificate *chain.Certificate) chain.Percent {
	return certificate.GetThreshold(r.config.Network.GetValidatorsAt(certificate.Commit.Height))
}

// isSafeCertificate reports whether the threshold of certificate exceeds the known equivocation.
func (r *Replica) isSafeCertificate(certificate *chain.Certificate) bool {
	return r.getThreshold(certificate) > r.getFaultyPercent()
}

// raiseCertified logs the certificate of a durable block, and raises the final heights if it is safe.
// The caller syncs the log before the next report.
func (r *Replica) raiseCertified(certificate *chain.Certificate) {
	if r.isSafeCertificate(certificate) {
		r.finalHeights.RaiseHeight(certificate.Commit.Height, r.getThreshold(certificate))
	}
	r.logCertificate(certificate)
	r.recordSigners(certificate)
	r.reports.newCertificates = append(r.reports.newCertificates, certificate)
}

func (r *Replica) noteHalt() {
	if r.reports.haltReason == "" && r.core != nil {
		r.reports.haltReason = r.core.GetHaltReason()
		if r.core.HasExecutionFault() {
			r.reports.haltReason += "; " + blockstore.LedgerRepair
		}
	}
}

func (r *Replica) reportEvidence() {
	for _, evidence := range r.evidence[r.reports.evidenceCount:] {
		r.blockValidator(evidence.GetValidator())
		r.config.Listener.OnEvidence(evidence)
	}
	r.reports.evidenceCount = len(r.evidence)
}

// reportChanges tells the listener what has changed and is durable.
func (r *Replica) reportChanges() {
	listener := r.config.Listener
	r.reportEvidence()
	r.noteHalt()
	r.publishReadBarrier()
	state, reason := r.reportChainHalt(r.requireKnownRules(r.recoverThresholds(r.requireFreshness(r.refineState(r.evaluateState())))))
	r.reads.isInService.Store(state.IsInService())
	continuity := r.evaluateContinuity(state)
	if r.err != nil {
		return
	}
	r.reportProofs()
	if !r.isReportDelayed() {
		r.reportFinality()
	}
	if continuity != r.recovery.continuity {
		r.recovery.continuity = continuity
		listener.OnContinuity(continuity)
	}
	reason = r.addCommitConflict(state, reason)
	r.reports.reason = reason
	if state != r.reports.state {
		r.reports.state = state
		r.config.Logger.Info("changed state", "state", state, "reason", reason)
		listener.OnState(state)
	}
}

// addCommitConflict extends the reason of a stall by the differing commit hashes that prevent a certificate, and logs each new conflict.
func (r *Replica) addCommitConflict(state State, reason string) string {
	if state != StateNoQuorum || r.core == nil {
		return reason
	}
	conflict := r.core.DescribeCommitConflict()
	if conflict == "" {
		return reason
	}
	if conflict != r.reports.commitConflict {
		r.reports.commitConflict = conflict
		r.config.Logger.Error("the validators' results of one block differ", "cause", conflict)
	}
	return reason + "; " + conflict
}

// reportProofs precedes reportFinality, so that a result that the new heights release finds its proof.
func (r *Replica) reportProofs() {
	listener := r.config.Listener
	for _, proof := range r.reports.newSummitProofs {
		listener.OnSummitProof(proof)
	}
	for _, certificate := range r.reports.newCertificates {
		r.offerTransitionCertificate(certificate)
		listener.OnCertificate(certificate)
	}
	r.reports.newSummitProofs, r.reports.newCertificates = nil, nil
}

// reportFinality gives the listener the durable heights of the executed blocks.
func (r *Replica) reportFinality() {
	heights, executedHeight := r.syncedHeights, r.config.Store.GetAnchoredHeight()
	for index := range heights {
		heights[index] = max(min(heights[index], executedHeight), r.reports.heights[index])
	}
	// No sync of the log precedes the report of blocks that were lost and have been fetched again.
	if r.reports.heights[1] < min(heights[1], r.recovery.recoveredHeight) {
		r.recordFailure(r.config.Store.Sync())
	}
	if r.err == nil && heights != r.reports.heights {
		if height := heights[chain.NetworkThreshold]; height != r.reports.heights[chain.NetworkThreshold] {
			r.markMilestone(MilestoneFinal, 0, int(height))
		}
		r.reports.heights = heights
		r.raiseMarker(progress{finalHeight: heights[1]})
		r.config.Listener.OnFinality(&r.reports.heights)
	}
}
