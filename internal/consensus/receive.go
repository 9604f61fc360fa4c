package consensus

import (
	"errors"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// source says how a batch arrived.
type source uint8

const (
	sourceDirect source = iota
	sourceBundle
	sourceResponse
	sourceLog
)

// maxPendingPerResponse limits the blocked units that are kept from one
// response. They only steer the next request, which returns the others again.
const maxPendingPerResponse = 8

// errNotAdmitted reports a unit of an equivocator without an endorsed tip.
var errNotAdmitted = errors.New("unit of an equivocator is not below an endorsed tip")

// receiveBatch processes the items in order and stops at the first invalid one.
func (c *Core) receiveBatch(peer chain.ValidatorIndex, batch wire.Batch, origin source) error {
	var grants admission.Grants
	blockedCount, unproven := 0, unprovenUnits{}
	// A pending unit may wait for every unit of the batch in turn, so it is retried only once, at the end.
	defer c.retryUnblocked()
	for _, item := range batch {
		switch {
		case item.Evidence != nil && (origin == sourceDirect || (origin == sourceBundle && grants == nil)):
			// A bundle can overtake one with the equivocator's last unit. The first unit that needs
			// the evidence, and nothing else, has it recorded.
			c.addUnrecordedEvidence(item.Evidence)
		case item.Evidence != nil && origin == sourceBundle:
			c.receiveEarlyEvidence(item.Evidence)
		case item.Evidence != nil:
			c.recordEvidence(item.Evidence)
		case item.Proof != nil:
			if grants == nil {
				grants = admission.Grants{}
			}
			if err := c.forks.AddProof(grants, item.Proof); err != nil {
				return err
			}
		case item.Column != nil:
			if err := c.receiveColumn(peer, item.Column, grants, origin); err != nil {
				return err
			}
		default:
			pending := admission.Pending{Candidate: item.Unit, Peer: peer, ArrivalRound: c.round, IsBundled: origin == sourceBundle}
			isBlocked, err := c.receiveUnit(pending, grants[item.Unit.Header.ID], origin, origin != sourceResponse || blockedCount < maxPendingPerResponse)
			if header := &item.Unit.Header; err == nil && origin == sourceResponse && grants[header.ID] == nil {
				err = c.checkUnprovenUnit(peer, unproven, header)
			}
			if err != nil {
				return err
			}
			if isBlocked {
				blockedCount++
			}
		}
	}
	return nil
}

// receiveUnit accepts one unit, or keeps a copy of it pending if mayWait is set.
func (c *Core) receiveUnit(pending admission.Pending, grant *admission.Grant, origin source, mayWait bool) (isBlocked bool, err error) {
	header := &pending.Candidate.Header
	if c.graph.FindUnit(header.Creator, header.Sequence, header.ID) != nil {
		return false, nil
	}
	if header.Creator == c.config.Self && origin != sourceLog {
		c.noteUnknownOwnUnit(header)
	}
	c.detectEquivocation(header, origin)
	if origin == sourceDirect && c.isKnownEquivocator(header.Creator) {
		return false, nil
	}
	// Unsolicited units stay out of the DAG of a validator that does not need
	// them, so an attacker cannot choose the first chain that each node follows.
	pending.IsDeferred = origin == sourceDirect && !c.acceptsUnsolicitedUnits()
	if !pending.IsDeferred {
		var unit *dag.Unit
		unit, err = c.admitCandidate(pending.Candidate, grant)
		switch {
		case err == nil:
			c.unblocked = c.pending.TakeWaiters(c.unblocked, unit.Creator, unit.GetEntry())
			return false, nil
		case errors.Is(err, chain.ErrInvalid) || origin == sourceLog:
			return false, err
		case errors.Is(err, errNotAdmitted):
			c.config.Counters.ForksRefused++
			return false, nil
		}
	}
	if pending.IsDeferred {
		c.recordEarlyUnit(header)
		c.countLateConfirmation(header)
	}
	if mayWait {
		stored := pending
		stored.Candidate = new(*pending.Candidate)
		c.pending.Add(&stored)
		c.setBlocked(&stored, err)
		c.scheduleFetch()
	}
	return true, nil
}

// admitCandidate applies rules A1 and A2 and then adds the unit to the DAG.
func (c *Core) admitCandidate(candidate *dag.Candidate, grant *admission.Grant) (*dag.Unit, error) {
	header := &candidate.Header
	if int(header.Sequence) < len(c.graph.GetChain(header.Creator)) || c.isBeyondFork(header) {
		c.recordEvidenceAgainst(header.Creator)
	}
	isFaulty := c.graph.IsFaulty(header.Creator)
	if isFaulty && grant == nil {
		return nil, errNotAdmitted
	}
	unit, err := c.graph.Add(candidate)
	for c.recordMissingEvidence(err) {
		if c.graph.IsFaulty(header.Creator) != isFaulty {
			return nil, errNotAdmitted
		}
		unit, err = c.graph.Add(candidate)
	}
	if err != nil {
		return nil, err
	}
	if isFaulty {
		c.forks.SetGrant(unit, grant)
		c.config.Counters.ForksAccepted++
	}
	c.noteAccepted(unit)
	return unit, nil
}

// recordMissingEvidence records the evidence that err names as missing, and reports whether the core held it.
func (c *Core) recordMissingEvidence(err error) bool {
	missing, isMissing := errors.AsType[*dag.MissingError](err)
	return isMissing && missing.Entry == dag.Faulty && !c.isPulling() && c.recordEvidenceAgainst(missing.Validator)
}

// isBeyondFork reports whether header follows another unit than the last of its creator's first chain.
func (c *Core) isBeyondFork(header *chain.Header) bool {
	latest := c.graph.GetLatest(header.Creator)
	return latest != nil && header.Sequence == latest.Sequence+1 && header.Previous != latest.ID
}

// noteAccepted updates everything that follows the DAG.
func (c *Core) noteAccepted(unit *dag.Unit) {
	c.config.Counters.UnitsAccepted++
	if !c.pending.IsEmpty() {
		for _, other := range slices.Clone(c.pending.GetCopies(&unit.Header)) {
			if other.Candidate.Header.ID == unit.ID || other.IsDeferred {
				c.pending.Remove(other)
			}
		}
	}
	c.hasNewProposal = c.hasNewProposal || unit.Body.Phase == chain.PhaseProposal
	c.noteRoundProgress(unit)
	c.countFinalized(unit)
}

func (c *Core) setBlocked(pending *admission.Pending, cause error) {
	var missing *dag.MissingError
	errors.As(cause, &missing)
	c.pending.SetMissing(pending, missing)
}

// retryPending tries the ready units, and the units that their acceptance unblocks.
func (c *Core) retryPending(ready []*admission.Pending) {
	for next := 0; next < len(ready); next++ {
		pending := ready[next]
		if pending.IsRemoved() {
			continue
		}
		pending.IsDeferred = false
		unit, err := c.admitCandidate(pending.Candidate, nil)
		switch {
		case err == nil:
			ready = c.pending.TakeWaiters(ready, unit.Creator, unit.GetEntry())
			c.mustDetect = c.mustDetect || pending.IsBundled
		case errors.Is(err, chain.ErrInvalid):
			c.penalizePeer(pending.Peer, err)
			c.pending.Remove(pending)
		case errors.Is(err, errNotAdmitted):
			c.pending.Remove(pending)
		default:
			c.setBlocked(pending, err)
		}
	}
}

// releaseDeferred tries the deferred units once the validator collects units.
func (c *Core) releaseDeferred() {
	if c.acceptsUnsolicitedUnits() {
		c.retryPending(c.pending.Filter(func(pending *admission.Pending) bool { return pending.IsDeferred }))
	}
}
