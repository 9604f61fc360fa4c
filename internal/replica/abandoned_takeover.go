package replica

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// The waiting copy of a sole quorum can register at its last peer after the original has signed again. The copy then
// abstains, and every peer reports its start. That start is abandoned once a peer has cited a unit that the original
// signed after the first report: the copy's log lacks that unit, so withholding later ones can no longer prevent evidence.
// An abandoned start only ends fences. It never permits a signature.

// startReport is the latest later start that one peer has reported to a sole quorum.
type startReport struct {
	id startID
	// era and sequence are those of the first own unit after the report.
	era         chain.Era
	sequence    uint32
	isAbandoned bool
}

// trackStartReports runs after each step, because the next era's DAG lacks the citations of this one.
func (r *Replica) trackStartReports() {
	if !r.isRunning || !r.hasTakeoverReport() {
		return
	}
	units := r.core.GetDAG()
	for _, peer := range r.listUnbannedPeers() {
		switch report, id := &r.confirmations[peer].report, r.registration.registeredIDs[peer]; {
		case !r.hasReportedLaterStart(peer):
		case report.id != id:
			*report = startReport{id: id, era: r.era, sequence: uint32(len(units.GetChain(r.self)))}
		case !report.isAbandoned:
			report.isAbandoned = units.IsCitedByAThird(r.self, report.era, report.sequence)
		}
	}
}

// hasReportedAbandonedStart includes a start that another peer has reported earlier.
func (r *Replica) hasReportedAbandonedStart(peer chain.ValidatorIndex) bool {
	return slices.ContainsFunc(r.confirmations, func(other peerConfirmation) bool {
		return other.report.isAbandoned && other.report.id == r.registration.registeredIDs[peer]
	})
}

// areLaterStartsAbandoned reports whether a sole quorum signs, and its peers report later starts, but only abandoned ones.
func (r *Replica) areLaterStartsAbandoned() bool {
	return r.hasTakeoverReport() && r.getSigner() != nil && !slices.ContainsFunc(r.listUnbannedPeers(), func(peer chain.ValidatorIndex) bool {
		return r.hasReportedLaterStart(peer) && !r.hasReportedAbandonedStart(peer)
	})
}
