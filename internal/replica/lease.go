package replica

import (
	"cmp"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/signing"
)

// openSigning creates the signing state machine of a validator whose log is of the era of start.
func (r *Replica) openSigning(home signing.Home, start *chain.EraStart) {
	seed := chain.HashParts(chain.DomainLeaseRequest, r.config.Entropy[:], binary.BigEndian.AppendUint64(nil, r.config.Seed), r.config.PublicKey[:])
	r.signing = signing.NewMachine(signing.Config{
		Network: r.config.Network, Self: r.self, Key: r.config.Signer, Seed: seed,
		MaxRules: cmp.Or(r.config.AnnouncedRules, chain.LatestRulesVersion), TakesOver: r.config.TakesOver,
	}, r.checkMarker(home), start, r.now)
	// Nothing else may use the key.
	r.config.Signer = nil
	r.announceLeases(start)
	r.announceIdentity()
}

func (r *Replica) announceIdentity() {
	r.config.Connections.SetIdentity(transport.Identity{HomeID: r.signing.GetHome().ID, Token: r.signing.GetToken(), HasOverride: r.signing.HadOverride()})
}

// announceLeases tells the transport and the pool of requests of the leases of start.
func (r *Replica) announceLeases(start *chain.EraStart) {
	holders := make([]transport.Identity, len(start.Leases))
	for index, lease := range start.Leases {
		holders[index] = transport.Identity{HomeID: lease.Home, Token: lease.Token}
	}
	r.config.Connections.SetLeaseHolders(holders)
	r.leaseRequests.pool.EnterEra(start)
	if r.startup.responses != nil && !r.isStartupObsolete() {
		r.updateReadBarrier()
	}
}

// ownsLatestLease reports whether the home owns the lease of the log's era, and no verified checkpoint has moved it.
func (r *Replica) ownsLatestLease() bool {
	if !r.signing.OwnsLease() || r.getProvenEra() == r.era {
		return r.signing.OwnsLease()
	}
	home, leases := r.signing.GetHome(), r.config.Network.GetEraStart(r.getProvenCheckpoint()).Leases
	return int(r.self) < len(leases) && home.OwnsLease(&leases[r.self])
}

// hasLaterLease reports whether the chain has granted the key of peer a lease after era.
func (r *Replica) hasLaterLease(peer chain.ValidatorIndex, era chain.Era) bool {
	leases := r.core.GetDAG().Start.Leases
	return int(peer) < len(leases) && leases[peer].FirstEra > era
}

// GetLeaseStatus returns the signing state of a validator, and the zero value in an observer.
func (r *Replica) GetLeaseStatus() signing.Status {
	if !r.isValidator {
		return signing.Status{}
	}
	return r.signing.GetStatus()
}

// getSigner returns nil unless the process may sign in the era of the log.
func (r *Replica) getSigner() chain.Signer {
	if r.signing == nil || r.reports.haltReason != "" {
		return nil
	}
	return r.signing.GetSigner()
}

// isAbstaining reports whether the validator signs nothing although no other process of its key is known to run.
func (r *Replica) isAbstaining() bool {
	return r.isValidator && !r.signing.MaySign() && !r.signing.OwnsLease() && !r.standby.isActive
}

// isAbleToVote reports whether a lease would make this process vote.
func (r *Replica) isAbleToVote() bool {
	// The request of a validator that waits for the next era ends this one early.
	isCurrent := !r.catchUp.IsActive() || r.catchUp.IsAwaitingEra() || (r.standby.isActive && r.catchUp.IsCaughtUp())
	hasEarlierEras := r.checkpoint == nil || r.config.Store.GetLastCommit().Height >= r.checkpoint.Block.Height
	return isCurrent && r.isStarted() && r.getProvenEra() == r.era && hasEarlierEras && r.mayRequestLease()
}

func (r *Replica) mayRequestLease() bool {
	return r.reports.haltReason == "" && !r.isBanned() && r.allowsRounds() && !r.config.IsRebuilding && !r.config.IsRetired
}

// isNearlyCurrent lets the wait for a grant overlap with the remaining connections and blocks. The responses of a third
// of the weight include an honest one, which would have shown that this home is a disk image, or that its original runs.
func (r *Replica) isNearlyCurrent() bool {
	return r.signing.GetState() == signing.StateRequesting && (!r.catchUp.IsActive() || r.catchUp.IsNearlyCaughtUp()) &&
		r.mayRequestLease() && !r.standby.isActive && r.validators.ExceedsOneThird(r.sumHolderWeight())
}

// advanceSigning runs the signing state machine and performs its effects. No job may be running.
func (r *Replica) advanceSigning() {
	if r.err != nil {
		return
	}
	output := r.signing.Advance(r.now, signing.Input{
		CertifiedHeight: r.getLatestCertifiedHeight(), IsCurrent: r.isAbleToVote(), IsNearlyCurrent: r.isNearlyCurrent(),
		IsDisplaced: r.standby.isActive || r.awaitsRemainingPeers(),
	})
	r.deadline = min(r.deadline, output.Deadline)
	if output.IsRolledBack {
		r.config.Logger.Warn("a peer holds a unit of this key that the signing state lacks, so this home gives up its lease")
		r.noteLostData()
	}
	if output.Home != nil {
		r.log.Append(encodeHomeRecord(*output.Home, r.logIdentity))
		if r.syncLog(); r.err != nil {
			return
		}
		r.announceIdentity()
	}
	r.core.SetSigner(r.getSigner())
	if output.Request != nil {
		r.sendLeaseRequest(output.Request, output.RequestPeerCount)
	}
	r.queryRandomPeers(output.QueryPeerCount)
	r.reportRole()
}

func (r *Replica) reportRole() {
	if r.signing.GetState() == r.reports.role {
		return
	}
	status := r.signing.GetStatus()
	r.reports.role = status.Role
	r.config.Logger.Info("changed the signing role", "role", status.Role, "era", status.Era, "reason", status.Reason)
	if status.Role == signing.StateDuplicate {
		r.core.Halt(status.Reason)
	}
}

// isHigherHeader orders the headers of one creator. other may be nil.
func isHigherHeader(header, other *chain.Header) bool {
	return other == nil || header.Body.Era > other.Body.Era ||
		(header.Body.Era == other.Body.Era && header.Sequence > other.Sequence)
}

// isLogged reports whether the log accounts for a header with the validator's key.
func (r *Replica) isLogged(header *chain.Header) bool {
	if header.Body.Era == r.era {
		return r.core.GetDAG().FindUnit(r.self, header.Sequence, header.ID) != nil
	}
	return !isHigherHeader(header, r.getHighestHeader(r.self))
}

// handleForeignHeader takes an authentic header of the validator's key that the log lacks.
// Its effect is durable before the log gets that unit.
func (r *Replica) handleForeignHeader(header *chain.Header) {
	r.signing.HandleForeignHeader(r.now, header)
	r.advanceSigning()
}

// checkSigners finds the key's units in an era whose DAG the process has skipped.
func (r *Replica) checkSigners(certificate *chain.Certificate) {
	for _, header := range certificate.Headers {
		if header.Creator == r.self && !r.isLogged(header) {
			r.signing.HandleForeignHeader(r.now, header)
		}
	}
}
