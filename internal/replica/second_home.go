package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// secondHomeDisconnection is the time for which a process disconnects after a proof that another one signs.
const secondHomeDisconnection = 2 * time.Minute

// A peer keeps one connection per key, so two processes with one key replace each other's.
// The one that does not sign therefore disconnects from all validators.
type secondHomeState struct {
	areConnectionsDisabled bool
	// provingHeader is the last header that has proved another signing process, or nil.
	provingHeader     *chain.Header
	disconnectedUntil time.Duration
}

// detectRunningSigner takes an authentic header with the validator's key that this process has not signed.
func (r *Replica) detectRunningSigner(header *chain.Header) {
	if (r.provingHeader == nil && r.exceedsStartupWindow(header)) || (r.provingHeader != nil && isHigherHeader(header, r.provingHeader)) {
		r.provingHeader, r.disconnectedUntil = header, r.now+secondHomeDisconnection
	}
}

// exceedsStartupWindow reports whether header was signed after this start. By rule V5, a process that had ended
// before is at most a window ahead of the responses of any third. A quorum may need the other process, and never respond.
func (r *Replica) exceedsStartupWindow(header *chain.Header) bool {
	var respondedWeight chain.Weight
	var reportedEra chain.Era
	var reportedSequence uint32
	for index, response := range r.responses {
		if !r.hasProvenResponse(chain.ValidatorIndex(index)) {
			continue
		}
		respondedWeight, reportedEra = respondedWeight+r.validators.Weights[index], max(reportedEra, response.era)
		if response.Header != nil && response.Header.Body.Era == header.Body.Era {
			reportedSequence = max(reportedSequence, response.Header.Sequence)
		}
	}
	return r.intersectsEveryQuorum(respondedWeight) && header.Body.Era >= reportedEra &&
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
	isSecondHome := r.config.Signer != nil && !r.hasSigned && (r.hasDuplicate() || !r.hasReached(r.disconnectedUntil))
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
