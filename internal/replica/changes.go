package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// kindChange is followed by one membership change.
	kindChange = transport.KindEpochs + 2
	// kindTimedChange is followed by a deadline, as a chain.Timestamp, and one membership change. An observer sends it from rules version 3 on.
	kindTimedChange = transport.KindEpochs + 3
	// changeBytesPerToken converts the size of a change to signature checks. It covers the checks of its keys too.
	changeBytesPerToken = 32
	// observerChangeRate limits those tokens for all observers together.
	observerChangeRate = 2000
	// observerChangeTimeout is the time within which an observer passes a submission to its validators, once. It repeats
	// nothing, because it cannot tell whether they have refused the change.
	observerChangeTimeout = 5 * time.Second
)

// pendingChange is a change whose signatures are checked.
type pendingChange struct {
	*membership.Change
	// message is kindChange and the encoding of the change.
	message []byte
	// isSubmitted is set if a client or an observer of this node has sent the change, last at submittedAt.
	isSubmitted bool
	submittedAt time.Duration
	// isUnsent marks the validators to which the change is due.
	isUnsent map[transport.PeerID]bool
	wasSent  bool
}

// changePool holds the membership changes that apply in the current epoch and wait for a block: one of
// the governance keys, which comes first, and one of each operator. Each validator proposes them in its own turn.
//
// A node never rejects a change that it holds, and each validator gets those that the others hold. One that is cut off may
// hold others, so only a membership.Refusal whose IsFinal holds excludes a change.
type changePool struct {
	pending        []*pendingChange
	checkedEra     chain.Era
	observerBudget tokenbucket.Bucket
	// The validator has entered rounds without a stall since steadySince, and stalls if it enters no other by steadyUntil.
	// Both are 0 until the process has entered a round.
	steadySince, steadyUntil time.Duration
	changeRelay
}

func newChangePool() changePool {
	return changePool{observerBudget: tokenbucket.New(observerChangeRate, 2*membership.MaxChangesSize/changeBytesPerToken)}
}

// ListChanges omits the changes that have expired by the clock. After a stall, the time of the next block can be far older.
func (h host) ListChanges() (changes []*membership.Change) {
	for _, held := range h.changes.pending {
		if held.CheckExpiry(h.config.GetWallTime()) == nil {
			changes = append(changes, held.Change)
		}
	}
	return changes
}

// findChange returns the pending change with that encoding, or nil.
func (p *changePool) findChange(encoded []byte) *pendingChange {
	index := slices.IndexFunc(p.pending, func(held *pendingChange) bool { return bytes.Equal(held.message[1:], encoded) })
	if index < 0 {
		return nil
	}
	return p.pending[index]
}

// findRival returns the pending change with the authority of change, or nil.
func (p *changePool) findRival(change *membership.Change) *pendingChange {
	index := slices.IndexFunc(p.pending, func(held *pendingChange) bool { return held.ValidatorKey == change.ValidatorKey })
	if index < 0 {
		return nil
	}
	return p.pending[index]
}

// isSuperseded reports whether a change from a validator must not replace its rival. Their expiries order
// them at every node alike, since a validator that was disconnected still offers a replaced change.
func (p *changePool) isSuperseded(change *membership.Change) bool {
	rival := p.findRival(change)
	return rival != nil && (rival.ExpiresAt > change.ExpiresAt || (rival.ExpiresAt == change.ExpiresAt && rival.isSubmitted))
}

// addChange replaces the pending change with the same authority. So that can correct a change that no leader can propose.
func (p *changePool) addChange(change *membership.Change) *pendingChange {
	added := &pendingChange{Change: change, message: change.Append([]byte{kindChange}), isUnsent: map[transport.PeerID]bool{}}
	p.removeChanges(func(held *pendingChange) bool { return held.ValidatorKey == change.ValidatorKey })
	if change.IsOperatorChange() {
		p.pending = append(p.pending, added)
	} else {
		p.pending = slices.Insert(p.pending, 0, added)
	}
	return added
}

func (p *changePool) removeChanges(isRemoved func(*pendingChange) bool) {
	p.pending = slices.DeleteFunc(p.pending, isRemoved)
}

// buildChangeContext describes the next block as if every unbanned validator were active.
func (r *Replica) buildChangeContext() membership.Context {
	commit, count := r.config.Store.GetLastCommit(), r.validators.Len()
	context := membership.Context{
		Era: r.getProvenEra(), Height: commit.Height + 1, Time: max(commit.Time, r.config.Network.StartTime),
		Banned: make([]bool, count), Active: slices.Repeat([]bool{true}, count),
	}
	for index, standing := range r.getStandings() {
		context.Banned[index] = standing.Banned
	}
	context.Faulty = context.Banned
	return context
}

func (r *Replica) checkChange(change *membership.Change, context membership.Context) error {
	_, err := membership.GetState(r.config.Network).Apply([]*membership.Change{change}, context)
	return err
}

// checkSubmission checks a change from a client or an observer by the activity that the node sees.
func (r *Replica) checkSubmission(change *membership.Change) error {
	context := r.buildChangeContext()
	// An observer sees only the validators that complete its certificates first.
	if r.isRunning && !r.core.IsBehind() {
		isActive, activeWeight := make([]bool, len(context.Active)), chain.Weight(0)
		for index, weight := range r.validators.Weights {
			if isActive[index] = r.core.GetValidatorView(chain.ValidatorIndex(index)).IsActive; isActive[index] {
				activeWeight += weight
			}
		}
		// Rounds advance only with a quorum, so a view without one is from before the rounds that the node has skipped.
		if r.validators.IsQuorum(activeWeight) {
			context.Active = isActive
		}
	}
	return r.checkChange(change, context)
}

// removeOutdatedChanges follows a change of the era, whose epoch or bans have applied some changes and made others inapplicable.
func (r *Replica) removeOutdatedChanges() {
	context := r.buildChangeContext()
	r.changes.checkedEra = context.Era
	r.changes.removeChanges(func(held *pendingChange) bool { return r.checkChange(held.Change, context) != nil })
}

// isChangePending reports whether change, with any signatures, is in the pool or in the block that the node votes for.
func (r *Replica) isChangePending(change *membership.Change) bool {
	chainID := r.config.Network.ChainID
	id := change.ComputeID(chainID)
	isEqual := func(other *membership.Change) bool {
		return other.ValidatorKey == change.ValidatorKey && other.ComputeID(chainID) == id
	}
	if r.isRunning {
		if head := r.core.GetHead(); head != nil && head.NextEpoch != nil && slices.ContainsFunc(head.NextEpoch.Changes, isEqual) {
			return true
		}
	}
	return slices.ContainsFunc(r.changes.pending, func(held *pendingChange) bool { return isEqual(held.Change) })
}

// checkObsolescence returns a refusal if a submitted change has expired by the clock, or before its rival. That is
// not final, since a block that others have voted for may carry the change until a later one is final.
func (r *Replica) checkObsolescence(change *membership.Change) error {
	if wallTime := r.config.GetWallTime(); change.CheckExpiry(wallTime) != nil {
		return membership.RefuseTemporarily(membership.CauseExpired, "it expired at %s by the node's clock, which shows %s, but no final block is past that time yet",
			membership.FormatSeconds(change.ExpiresAt), membership.FormatSeconds(wallTime.ToSeconds()))
	}
	if rival := r.changes.findRival(change); rival != nil && rival.ExpiresAt > change.ExpiresAt {
		return membership.RefuseTemporarily(membership.CauseConflict, "a pending change of the same signers expires later, at %s", membership.FormatSeconds(rival.ExpiresAt))
	}
	return nil
}

// SubmitChange passes a client's change, whose signatures the caller has checked, to the leaders. A validator does so
// until it is applied or can no longer be. An error is a *membership.Refusal. Call Advance afterwards.
func (r *Replica) SubmitChange(now time.Duration, change *membership.Change) error {
	r.now = now
	if held := r.changes.findChange(change.Append(nil)); held != nil {
		r.spreadChange(held)
	} else if err := cmp.Or(r.checkSubmission(change), r.checkObsolescence(change)); err == nil {
		r.spreadChange(r.changes.addChange(change))
	} else if !r.isChangePending(change) {
		return err
	}
	return nil
}

// recordNewRound updates steadySince and steadyUntil.
func (r *Replica) recordNewRound() {
	if r.now > r.changes.steadyUntil {
		r.changes.steadySince = r.now
	}
	r.changes.steadyUntil = r.now + r.config.Timing.IdleRound + r.core.GetStallDuration()
}

// hasStalledWithin reports whether this validator was paused, cut off or without a quorum in the last duration. The others may
// then have refused a change for its absence, which its own view of the activity does not show.
func (r *Replica) hasStalledWithin(duration time.Duration) bool {
	return !r.isFollower() && r.changes.steadyUntil != 0 && (r.now > r.changes.steadyUntil || r.now-duration < r.changes.steadySince)
}

// handleTimedChange ignores a message that has waited past its deadline. Other validators may have refused the change since.
func (r *Replica) handleTimedChange(peer transport.PeerID, encoded []byte) {
	reader := codec.NewReader(encoded)
	if deadline, wallTime := chain.Timestamp(reader.ReadUint64()), r.config.GetWallTime(); reader.Err() != nil {
		r.penalizePeer(peer, fmt.Errorf("deadline of a membership change: %w", reader.Err()))
	} else if wallTime <= deadline {
		remaining := min(deadline, wallTime.Add(observerChangeTimeout)) - wallTime
		r.handleChange(peer, reader.ReadBytes(reader.Len()), observerChangeTimeout-time.Duration(remaining)*time.Millisecond)
	}
}

// handleChange takes a change from a validator, or from an observer, for which this node then spreads it.
// age is the time since its submission at an observer.
func (r *Replica) handleChange(peer transport.PeerID, encoded []byte, age time.Duration) {
	cost, isFromValidator := countChangeTokens(encoded), int(peer) < r.validators.Len()
	switch held := r.changes.findChange(encoded); {
	case isFromValidator && (!r.isValidator || held != nil):
		return
	case isFromValidator && !r.chargeWork(chain.ValidatorIndex(peer), cost):
		return
	case !isFromValidator && !r.changes.observerBudget.TryTakeTokens(r.now, int64(cost)):
		return
	case held != nil:
		r.spreadChange(held)
		return
	}
	changes, err := membership.DecodeChanges(encoded)
	if err == nil && len(changes) != 1 {
		err = fmt.Errorf("%w: the message has %d changes, expected 1", chain.ErrInvalid, len(changes))
	}
	if err == nil {
		// Its sender may have another block time or other standings, so a refusal is no fault.
		// A validator has accepted the change, so this node holds it whoever is active.
		if isFromValidator && (r.changes.isSuperseded(changes[0]) || r.checkChange(changes[0], r.buildChangeContext()) != nil) ||
			!isFromValidator && (r.hasStalledWithin(age) || r.checkObsolescence(changes[0]) != nil || r.checkSubmission(changes[0]) != nil) {
			return
		}
		err = changes[0].VerifySignatures(r.config.Network.ChainID, r.config.Verifier)
	}
	if err != nil {
		r.penalizePeer(peer, fmt.Errorf("membership change: %w", err))
	} else if added := r.changes.addChange(changes[0]); !isFromValidator {
		r.spreadChange(added)
	}
}
