package replica

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// The registration of a moved home halts its original, and cannot be withdrawn. If the original has resumed just before
// it arrives, an abstention would leave the key without a signer. So the home becomes an unverified copy instead, which
// keeps its registration and fetches the original's units. It is then equal to a copy that was made after those units.

// needsCurrentResponses reports whether a start-up response counts only while its connection lasts. An original that
// resumes replaces the connections of a moved home, which must learn of its units before it begins a registration.
func (r *Replica) needsCurrentResponses() bool {
	return r.isMovedHome && !r.isStarted() && !r.lacksSigningState()
}

func (r *Replica) discardDisconnectedResponses() {
	if !r.needsCurrentResponses() {
		return
	}
	for index, response := range r.responses {
		if response != nil && response.wasConnected && !r.isConnected(chain.ValidatorIndex(index)) {
			r.responses[index] = nil
		}
	}
}

// isTakingOver reports whether a moved home is between the beginning of its registration and its first signature.
// It is false if that registration cannot halt the original. A sole quorum can finalize blocks that no inventory shows.
func (r *Replica) isTakingOver() bool {
	return r.isMovedHome && r.registration != nil && r.ownStart.status != startCanceled && !r.hasSigned &&
		!r.doOldPeersPreventHalt() && !r.isSoleQuorumWithPeers()
}

// doOldPeersPreventHalt reports whether some peers register no starts, and the others lack the third that halts the original.
func (r *Replica) doOldPeersPreventHalt() bool {
	peers := r.listUnbannedPeers()
	return slices.ContainsFunc(peers, r.isOldPeer) && !r.intersectsEveryQuorum(r.validators.SumWeights(slices.DeleteFunc(peers, r.isOldPeer)))
}

func (r *Replica) isTakeoverInterrupted() bool {
	return r.registration != nil && r.registration.isInterrupted
}

// suspendSigning takes the knowledge that another process may have signed up to era.
func (r *Replica) suspendSigning(era chain.Era, cause string) {
	if pending := r.pendingTakeover; pending != nil {
		pending.signedEra, pending.cause = max(pending.signedEra, era), cause
		return
	}
	if !r.isTakingOver() || era+abstentionEras <= r.firstEra {
		r.handleOtherProcess(era, cause)
		return
	}
	if !r.registration.isInterrupted {
		r.config.Logger.Warn("the original of this home ran during the takeover, so the validator signs nothing "+
			"for two eras, or in a stall until every validator has responded", "cause", cause)
	}
	r.registration.isInterrupted, r.copyFirstEra = true, max(r.copyFirstEra, max(era, r.getProvenEra())+abstentionEras)
	clear(r.inventories)
	if r.isUnverifiedCopy {
		return
	}
	r.ownStart.status, r.hasLostData, r.queryAt = startRequested, true, r.now
	clear(r.fences)
	r.markCopyUnverified()
	r.updateReadBarrier()
	r.syncLog()
}

// handleDuplicate interrupts a takeover only once, because a halted original still proves the key in handshakes.
func (r *Replica) handleDuplicate() {
	if !r.isTakingOver() || !r.registration.isInterrupted {
		r.suspendSigning(r.getProvenEra(), "another process holds this validator's key")
	}
}

// mayLackUnitOfOriginal reports whether, after an interrupted takeover, the DAG lacks a known unit of the
// original, or a peer may have lost one. Every unbanned peer must have an inventory.
func (r *Replica) mayLackUnitOfOriginal() bool {
	isMissing := func(header *chain.Header) bool {
		return header != nil && header.Body.Era >= r.era && !r.isLogged(header)
	}
	return r.isTakeoverInterrupted() && (isMissing(r.foreignHeader) || isMissing(r.core.FindHighestHeader(r.self)) ||
		slices.ContainsFunc(r.listUnbannedPeers(), r.lacksPeerSigningState))
}

// requestUnitsOfOriginal sends a request to a random holder, because the core's own requests back off in a stall.
func (r *Replica) requestUnitsOfOriginal() {
	holders := slices.DeleteFunc(r.listUnbannedPeers(), func(peer chain.ValidatorIndex) bool {
		return r.inventories[peer] == nil || !r.lacksUnitsOf(r.inventories[peer], r.self)
	})
	if len(holders) != 0 && r.isTakeoverInterrupted() {
		r.core.RequestUnitsFrom(holders[r.random.IntN(len(holders))])
	}
}
