package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Two quorums can share only a validator with over a third of the weight. The moved home of such a validator therefore
// registers beyond a quorum, until every quorum of its original that has a peer has one that knows the later start.
// With any lower weight, a quorum's registration implies that.

// isSoleQuorumWithPeers reports whether the validator is a quorum by itself, and has an unbanned peer.
func (r *Replica) isSoleQuorumWithPeers() bool {
	return r.validators.IsQuorum(r.validators.Weights[r.self]) && len(r.listUnbannedPeers()) != 0
}

// hasQuorumWithout reports whether an unbanned peer is not excluded, and all such peers form a quorum with the validator.
func (r *Replica) hasQuorumWithout(isExcluded func(chain.ValidatorIndex) bool) bool {
	peers := slices.DeleteFunc(r.listUnbannedPeers(), isExcluded)
	return len(peers) != 0 && r.validators.IsQuorum(r.validators.Weights[r.self]+r.validators.SumWeights(peers))
}

// mayOriginalHaveQuorum reports whether the original of a moved home forms a quorum with peers that have not registered this start.
func (r *Replica) mayOriginalHaveQuorum() bool {
	return r.hasUnfinishedTakeover() && r.hasQuorumWithout(func(peer chain.ValidatorIndex) bool {
		return r.registration.registeredIDs[peer] == r.ownStart.id
	})
}

// needsRegistrationsBeyondQuorum reports whether only mayOriginalHaveQuorum keeps a registration from completing.
func (r *Replica) needsRegistrationsBeyondQuorum() bool {
	return r.registration != nil && r.mayOriginalHaveQuorum() && r.hasRegistrationQuorum()
}

func (r *Replica) describeMissingRegistrations() string {
	acceptingWeight, _ := r.sumRegistrationWeights()
	return fmt.Sprintf("the home was moved, and its original could form a quorum with the validators that have not registered this start "+
		"(weight %d of %d); start them, or delete the original, stop this node and run `bulrush confirm-moved-home`, even if it has run before",
		r.validators.TotalWeight-acceptingWeight, r.validators.TotalWeight)
}

// hasUnrefutedTakeoverReport reports whether a peer of a sole quorum has reported a later start, and none has confirmed this one at or
// after since. A takeover needs every peer, so one confirmation refutes the report. It has no proof, so it causes no halt.
func (r *Replica) hasUnrefutedTakeoverReport(since time.Duration) bool {
	return r.hasTakeoverReport() && r.sumConfirmedWeights(since).upgraded == 0
}

func (r *Replica) hasTakeoverReport() bool {
	return r.isSoleQuorumWithPeers() && r.isRegistered() && slices.ContainsFunc(r.listUnbannedPeers(), r.hasReportedLaterStart)
}

// getRefutationTime returns the time from which a confirmation of peer ends isTakeoverSuspected. A peer that returns
// confirms the original just before it completes the registration of a waiting moved home, which gets time for that.
func (r *Replica) getRefutationTime(peer chain.ValidatorIndex) time.Duration {
	return max(r.unconfirmedPauseEndedAt, r.confirmations[peer].connectedAt+minTakeoverDuration)
}

// isTakeoverSuspected reports whether the report of a later start keeps a sole quorum from signing after a pause.
func (r *Replica) isTakeoverSuspected() bool {
	if r.unconfirmedPauseEndedAt == 0 || !r.hasTakeoverReport() {
		return false
	}
	return !slices.ContainsFunc(r.listUnbannedPeers(), func(peer chain.ValidatorIndex) bool {
		return !r.isOldPeer(peer) && r.hasRespondedSince(peer, r.getRefutationTime(peer)) && !r.hasReportedLaterStart(peer)
	})
}

func (r *Replica) requestRefutations() {
	for _, peer := range r.listUnbannedPeers() {
		r.requestConfirmation(peer, r.getRefutationTime(peer))
	}
}
