package replica

import (
	"cmp"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// recordTakeover holds a takeoverRecord.
	recordTakeover = 10
	// takeoverProbeTimeout is the time from the first response until a pendingTakeover is abandoned.
	takeoverProbeTimeout = 3 * time.Second
)

// takeoverRecord states that a moved home has begun to register id. It does not apply to a copy of files.
type takeoverRecord struct {
	id    startID
	files logIdentity
}

func (t *takeoverRecord) encodeRecord() []byte {
	return t.files.appendEncoding(t.id.appendEncoding([]byte{recordTakeover}))
}

// pendingTakeover is a takeover during which the previous process ended. It resumes only if a peer has
// registered its start id, because the registration would otherwise halt an original that is still voting.
type pendingTakeover struct {
	// abandonAt is 0 until a peer has responded.
	abandonAt time.Duration
	// signedEra and cause are the arguments of a postponed suspendSigning, unless cause is "".
	signedEra chain.Era
	cause     string
}

// logTakeover precedes the sync of a moved home's new start id.
func (r *Replica) logTakeover() {
	// An unverified copy may lack the identity file. After any other error, a restart does not resume the takeover.
	files, _ := r.getLogIdentity()
	r.takeover = takeoverRecord{r.ownStart.id, files}
	r.log.Append(r.takeover.encodeRecord())
}

func (r *Replica) hasUnfinishedTakeover() bool {
	return (r.ownStart.status == startRequested || r.ownStart.status == startCanceled) &&
		r.takeover.id == r.ownStart.id && min(r.era, r.ownStart.id.era) >= r.firstEra
}

// detectUnfinishedTakeover follows the replay of the log. No registration halts an original that is a quorum by itself.
func (r *Replica) detectUnfinishedTakeover() {
	if !r.hasUnfinishedTakeover() || !r.needsRegistration() || r.validators.IsQuorum(r.validators.Weights[r.self]) {
		return
	}
	// detectCopiedLog has reported any error but a missing identity file.
	if files, _ := r.getLogIdentity(); files == r.takeover.files {
		r.pendingTakeover = new(pendingTakeover)
	}
}

// probeTakeover requests the registered start id, at a position that no peer records.
func (r *Replica) probeTakeover(peer chain.ValidatorIndex) {
	if r.pendingTakeover != nil && !r.isOldPeer(peer) {
		r.sendEncoded(peer, encodeRegistrationRequest(startID{}))
	}
}

func (r *Replica) handleTakeoverProbeResponse(registered startID) {
	pending := r.pendingTakeover
	if registered != r.ownStart.id || !r.hasUnfinishedTakeover() {
		pending.abandonAt = cmp.Or(pending.abandonAt, r.now+takeoverProbeTimeout)
		return
	}
	r.resumeTakeover()
}

// resumeTakeover keeps pendingTakeover until the registration of a canceled id is complete, because no process may sign under that id.
func (r *Replica) resumeTakeover() {
	r.isMovedHome = true
	if r.beginRegistration(); r.ownStart.status != startCanceled {
		r.registration.isResumed = true
		r.endPendingTakeover()
	}
}

func (r *Replica) isCompletingCanceledTakeover() bool {
	return r.pendingTakeover != nil && r.registration != nil
}

func (r *Replica) expirePendingTakeover() {
	pending := r.pendingTakeover
	if pending == nil {
		return
	}
	switch {
	case r.isCompletingCanceledTakeover() && r.startupPhase == awaitingQuorum:
		return
	case r.isCompletingCanceledTakeover():
		pending.abandonAt = max(r.quorumAt, r.registration.beganAt) + takeoverProbeTimeout
	case r.lastResponseAt != 0:
		pending.abandonAt = cmp.Or(pending.abandonAt, r.now+takeoverProbeTimeout)
	}
	if pending.abandonAt != 0 && r.hasReached(pending.abandonAt) {
		r.endPendingTakeover()
	}
}

func (r *Replica) endPendingTakeover() {
	pending := r.pendingTakeover
	if r.pendingTakeover = nil; pending.cause != "" {
		r.suspendSigning(pending.signedEra, pending.cause)
	}
}

// isResumingTakeover reports whether an own unit that the log lacks is no proof of a rollback.
func (r *Replica) isResumingTakeover() bool {
	return r.pendingTakeover != nil || (r.registration != nil && r.registration.isResumed)
}
