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

// exceedsStartupWindow reports whether header was signed after this start. By rule V5, a process
// that had ended before is at most a window ahead of the start-up responses.
func (r *Replica) exceedsStartupWindow(header *chain.Header) bool {
	if !r.isStarted() || header.Body.Era < r.startupEra {
		return false
	}
	var reportedSequence uint32
	for _, response := range r.responses {
		if response != nil && response.Header != nil && response.Header.Body.Era == header.Body.Era {
			reportedSequence = max(reportedSequence, response.Header.Sequence)
		}
	}
	return header.Body.Era >= r.startupEra+abstentionEras || header.Sequence > reportedSequence+r.config.Network.Parameters.Window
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
