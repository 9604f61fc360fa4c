package replica

import (
	"encoding/binary"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// abstentionEras is the number of eras that a validator skips if its log may lack a unit of its
// key: the latest era that it knows of, and the next, which a signer may have entered already.
const abstentionEras = 2

// trackingSigner sets hasSigned.
type trackingSigner struct{ replica *Replica }

func (s trackingSigner) Sign(message []byte) chain.Signature {
	s.replica.hasSigned = true
	return s.replica.config.Signer.Sign(message)
}

// getSigner returns nil if the validator must not sign in the current era.
func (r *Replica) getSigner() chain.Signer {
	if !r.isValidator || r.config.Signer == nil || r.era < r.firstEra || r.haltReason != "" ||
		r.isUnverifiedCopy || r.needsRegistration() || r.unconfirmedPauseEndedAt != 0 {
		return nil
	}
	return trackingSigner{r}
}

func (r *Replica) isAbstaining() bool {
	return r.isValidator && (r.log == nil || r.era < r.firstEra || r.isUnverifiedCopy)
}

func (r *Replica) hasDuplicate() bool { return r.config.HasDuplicate != nil && r.config.HasDuplicate() }

// isHigherHeader orders the headers of one creator. other may be nil.
func isHigherHeader(header, other *chain.Header) bool {
	return other == nil || header.Body.Era > other.Body.Era ||
		(header.Body.Era == other.Body.Era && header.Sequence > other.Sequence)
}

// isLogged reports whether the log accounts for a header with the validator's key.
func (r *Replica) isLogged(header *chain.Header) bool {
	if r.core != nil && header.Body.Era == r.era {
		return r.core.GetDAG().FindUnit(r.self, header.Sequence, header.ID) != nil
	}
	return !isHigherHeader(header, r.getHighestHeader(r.self))
}

// abstainFrom makes the validator sign nothing up to the era after era. That is durable at once if
// a log exists, and otherwise when finishStartup creates one.
func (r *Replica) abstainFrom(era chain.Era, cause string) {
	firstEra := era + abstentionEras
	if firstEra <= r.firstEra {
		return
	}
	r.config.Logger.Warn("the validator signs nothing before first_era", "first_era", firstEra, "cause", cause)
	wasAbstaining := r.isAbstaining()
	r.firstEra, r.hasSigned, r.hasLostData = firstEra, false, true
	r.updateReadBarrier()
	r.noteLostHeights()
	if r.log != nil {
		r.core.SetSigner(nil)
		r.endRegistration()
		r.logFirstEra(firstEra)
	}
	for index := range r.validators.Len() {
		peer := chain.ValidatorIndex(index)
		if !wasAbstaining && peer != r.self && r.isConnected(peer) {
			r.queryPeer(peer)
		}
	}
}

func (r *Replica) logFirstEra(firstEra chain.Era) {
	r.log.Append(binary.BigEndian.AppendUint64([]byte{recordFirstEra}, uint64(firstEra)))
	r.syncLog()
}

// handleRollback takes an authentic header of a start-up response that the log lacks.
func (r *Replica) handleRollback(header *chain.Header) {
	r.detectRunningSigner(header)
	if header.Body.Era >= r.era {
		r.markOwnUnitsUnverified()
	}
	if header.Body.Era < r.firstEra {
		return
	}
	r.isRolledBack = true
	r.suspendSigning(max(header.Body.Era, r.startupEra), "a peer holds a unit that the signing state lacks")
}

// handleUnknownOwnUnit takes a received unit with the validator's key that the log lacks. A process
// that has signed halts, because both are signing. For any other, the unit proves a rollback or a
// duplicate, and each era with such a unit extends the abstention.
func (r *Replica) handleUnknownOwnUnit(header *chain.Header) {
	cause := fmt.Sprintf("another process signed sequence %d of era %d with this validator's key",
		header.Sequence, header.Body.Era)
	if !r.isLogged(header) {
		r.markOwnUnitsUnverified()
	}
	r.detectRunningSigner(header)
	r.suspendSigning(header.Body.Era, cause)
}

// handleOtherProcess takes the knowledge that another process may have signed with the key up to era.
func (r *Replica) handleOtherProcess(era chain.Era, cause string) {
	if r.hasSigned {
		r.isSuperseded = true
		r.core.Halt(cause + "; never start this home again without `bulrush discard-signing-state`")
	}
	r.abstainFrom(era, cause)
}

// detectUnknownSignature covers an era that the validator has skipped by catch-up, without its units.
func (r *Replica) detectUnknownSignature(checkpoint *chain.Checkpoint) {
	for _, header := range checkpoint.Certificate.Headers {
		if header.Creator == r.self && !r.isLogged(header) {
			// The abstention makes handleRollback ignore later headers, so the start-up must know of the rollback now.
			r.isRolledBack = r.isRolledBack || header.Body.Era >= r.firstEra
			r.detectRunningSigner(header)
			r.suspendSigning(header.Body.Era, "a checkpoint has a signature that the signing state lacks")
		}
	}
}
