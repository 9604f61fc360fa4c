package replica

import (
	"cmp"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// secondHomeDisconnection is the time for which a process disconnects after a proof that another one signs.
	secondHomeDisconnection = 2 * time.Minute
	// Without a quorum's responses, the header may be that of an ended process. It then counts only after
	// lateResponseTimeout, and the disconnection doubles from minSecondHomeDisconnection.
	lateResponseTimeout, minSecondHomeDisconnection = time.Second, 5 * time.Second
)

// A peer keeps one connection per key, so two processes with one key replace each other's.
// The one that does not sign therefore disconnects from all validators.
type secondHomeState struct {
	areConnectionsDisabled bool
	// foreignHeader is the highest own header that this process has not signed, and provingHeader
	// its value at the end of the last disconnection. Both may be nil.
	foreignHeader, provingHeader *chain.Header
	// disconnectAt is the end of lateResponseTimeout, or 0.
	disconnectAt, disconnectedUntil, disconnectionDuration time.Duration
}

// detectRunningSigner takes an authentic header with the validator's key that this process has not signed.
func (r *Replica) detectRunningSigner(header *chain.Header) {
	if isHigherHeader(header, r.foreignHeader) {
		r.foreignHeader, r.deadline = header, r.now
	}
}

// scheduleDisconnection sets disconnectedUntil if foreignHeader shows a running process. By rule V5, one that had ended
// before this start is at most a window ahead of the honest responses of a quorum. A quorum may need the other process
// and never respond, so a third suffices, although it may consist of lagging, rolled-back and hostile validators.
func (r *Replica) scheduleDisconnection() {
	if r.foreignHeader == nil {
		return
	}
	if r.now < r.disconnectedUntil {
		r.provingHeader = r.foreignHeader
		return
	}
	respondedWeight := r.GetStartupReport().RespondedWeight
	hasQuorum, exceedsWindow := r.validators.IsQuorum(respondedWeight), r.exceedsStartupWindow(r.foreignHeader)
	isSuspected := exceedsWindow
	if r.provingHeader != nil {
		isSuspected = isHigherHeader(r.foreignHeader, r.provingHeader)
	}
	// The peers of a sole quorum have less than a third. While it abstains, only another process can extend the chain.
	isAbstainingSoleQuorum := r.isSoleQuorumWithPeers() && r.era < r.firstEra && respondedWeight != 0
	if !isSuspected || (!r.intersectsEveryQuorum(respondedWeight) && !isAbstainingSoleQuorum) {
		r.disconnectAt = 0
		return
	}
	if r.disconnectAt = cmp.Or(r.disconnectAt, r.now+lateResponseTimeout); !hasQuorum && !r.hasReached(r.disconnectAt) {
		return
	}
	r.disconnectionDuration = min(max(2*r.disconnectionDuration, minSecondHomeDisconnection), secondHomeDisconnection)
	if hasQuorum && exceedsWindow {
		r.disconnectionDuration = secondHomeDisconnection
	}
	r.provingHeader, r.disconnectAt, r.disconnectedUntil = r.foreignHeader, 0, r.now+r.disconnectionDuration
}

// exceedsStartupWindow reports whether header is over a window ahead of each peer's first start-up response.
func (r *Replica) exceedsStartupWindow(header *chain.Header) bool {
	var reportedEra chain.Era
	var reportedSequence uint32
	for index, response := range r.responses {
		if r.hasProvenResponse(chain.ValidatorIndex(index)) {
			reportedEra = max(reportedEra, response.era)
		}
		// The signature proves a header, even if the era of its response is not proven.
		if response == nil || response.Header == nil {
			continue
		}
		if reportedEra = max(reportedEra, response.Header.Body.Era); response.Header.Body.Era == header.Body.Era {
			reportedSequence = max(reportedSequence, response.Header.Sequence)
		}
	}
	return header.Body.Era >= reportedEra &&
		(header.Body.Era >= reportedEra+abstentionEras || header.Sequence > reportedSequence+r.config.Network.Parameters.Window)
}

// checkRepeatedResponse takes the header of a peer's further start-up response. An abstaining
// process repeats its query on each new connection, and may get no units before its start-up ends.
func (r *Replica) checkRepeatedResponse(peer chain.ValidatorIndex, header *chain.Header) {
	if r.config.SetConnectionsDisabled != nil && header != nil && header.Creator == r.self && !r.isLogged(header) &&
		isHigherHeader(header, r.responses[peer].Header) && r.chargeWork(peer, 1) &&
		r.config.Verifier.VerifyAll([]chain.SignatureCheck{header.GetSignatureCheck(r.validators)}) {
		r.detectRunningSigner(header)
	}
}

// updateValidatorConnections disables the connections for good in a process that can never sign again.
func (r *Replica) updateValidatorConnections() {
	if r.config.SetConnectionsDisabled == nil || !r.isValidator {
		return
	}
	r.scheduleDisconnection()
	isSecondHome := r.config.Signer != nil && !r.hasSigned && (r.hasDuplicate() || !r.hasReached(r.disconnectedUntil)) &&
		!r.isTakingOver() && r.pendingTakeover == nil
	if isSecondHome {
		// No event marks the end of a duplicate.
		r.deadline = min(r.deadline, r.now+startupQueryInterval)
	}
	if isDisabled := isSecondHome || r.isSuperseded || r.findEvidence(r.self) != nil; isDisabled != r.areConnectionsDisabled {
		r.areConnectionsDisabled = isDisabled
		r.config.SetConnectionsDisabled(isDisabled)
		if !isDisabled {
			r.repeatStartup()
		}
	}
}

// repeatStartup starts as after a rollback, because the other process has signed in eras that this one has missed.
func (r *Replica) repeatStartup() {
	clear(r.responses)
	r.startupPhase, r.isRolledBack, r.hasLostData = awaitingQuorum, true, true
	r.startedAt, r.queryAt, r.nonce = r.now, r.now, r.random.Uint64()
	r.updateReadBarrier()
}
