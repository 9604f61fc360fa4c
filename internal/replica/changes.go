package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// kindChange is followed by one membership change.
	kindChange = transport.KindEpochs + 2
	// The node that took a change from a client sends it to all validators, and then to changeRepeatCount of them in each interval.
	changeRepeatInterval, changeRepeatCount = time.Second, 8
	// changeBytesPerToken converts the size of a change to signature checks. It covers the checks of its keys too.
	changeBytesPerToken = 32
	// observerChangeRate limits those tokens for all observers together.
	observerChangeRate = 2000
)

// changePool holds the membership changes that apply in the current epoch and wait for a block: one of
// the governance keys, which comes first, and one of each operator. Each validator proposes them in its own turn.
type changePool struct {
	pending []*membership.Change
	// submitted are those of pending that this node's clients or observers have sent.
	submitted      []*membership.Change
	repeatAt       time.Duration
	observerBudget tokenbucket.Bucket
}

func newChangePool() changePool {
	return changePool{observerBudget: tokenbucket.New(observerChangeRate, 2*membership.MaxChangesSize/changeBytesPerToken)}
}

func (h host) ListChanges() []*membership.Change { return h.changes.pending }

// findRival returns the pending change with the authority of change, or nil.
func (p *changePool) findRival(change *membership.Change) *membership.Change {
	index := slices.IndexFunc(p.pending, func(held *membership.Change) bool { return held.ValidatorKey == change.ValidatorKey })
	if index < 0 {
		return nil
	}
	return p.pending[index]
}

// addChange replaces the rival of change. So an authority can correct a change that no leader can propose.
func (p *changePool) addChange(change *membership.Change) {
	rival := p.findRival(change)
	p.removeChanges(func(held *membership.Change) bool { return held == rival })
	if change.IsOperatorChange() {
		p.pending = append(p.pending, change)
	} else {
		p.pending = slices.Insert(p.pending, 0, change)
	}
}

func (p *changePool) removeChanges(isRemoved func(*membership.Change) bool) {
	p.pending = slices.DeleteFunc(p.pending, isRemoved)
	p.submitted = slices.DeleteFunc(p.submitted, func(change *membership.Change) bool { return !slices.Contains(p.pending, change) })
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
	return context
}

func (r *Replica) checkChange(change *membership.Change, context membership.Context) error {
	_, err := membership.GetState(r.config.Network).Apply([]*membership.Change{change}, context)
	return err
}

// removeOutdatedChanges follows a change of the epoch, which has applied some changes and made others inapplicable.
func (r *Replica) removeOutdatedChanges() {
	context := r.buildChangeContext()
	r.changes.removeChanges(func(change *membership.Change) bool { return r.checkChange(change, context) != nil })
}

// SubmitChange passes a client's change, whose signatures the caller has checked, to the leaders until it is applied
// or can no longer be. An error is a *membership.Refusal. Call Advance afterwards.
func (r *Replica) SubmitChange(now time.Duration, change *membership.Change) error {
	r.now = now
	context := r.buildChangeContext()
	// An observer sees only the validators that complete its certificates first.
	if r.isRunning && !r.core.IsBehind() {
		for index, view := range r.GetValidatorViews(now) {
			context.Active[index] = view.IsActive
		}
	}
	if err := r.checkChange(change, context); err != nil {
		return err
	}
	r.spreadChange(change)
	return nil
}

func (r *Replica) spreadChange(change *membership.Change) {
	r.changes.addChange(change)
	r.changes.submitted, r.changes.repeatAt = append(r.changes.submitted, change), r.now+changeRepeatInterval
	r.sendChange(change, r.validators.Len())
}

func (r *Replica) sendChange(change *membership.Change, peerCount int) {
	message := change.Append([]byte{kindChange})
	for _, index := range r.random.Perm(r.validators.Len()) {
		if peer := transport.PeerID(index); peerCount > 0 && peer != r.getSelfID() && r.config.Transport.IsConnected(peer) {
			r.config.Transport.Send(peer, transport.LaneLive, message)
			peerCount--
		}
	}
}

// repeatChanges also removes the expired changes.
func (r *Replica) repeatChanges() {
	if len(r.changes.pending) == 0 || !r.hasReached(r.changes.repeatAt) {
		return
	}
	blockTime := r.config.Store.GetLastCommit().Time.ToSeconds()
	r.changes.removeChanges(func(change *membership.Change) bool { return change.ExpiresAt < blockTime })
	for _, change := range r.changes.submitted {
		r.sendChange(change, changeRepeatCount)
	}
	r.changes.repeatAt = r.now + changeRepeatInterval
	r.deadline = min(r.deadline, r.changes.repeatAt)
}

// handleChange takes a change from a validator, or from an observer, for which this node then spreads it.
func (r *Replica) handleChange(peer transport.PeerID, encoded []byte) {
	cost, isFromValidator := 1+len(encoded)/changeBytesPerToken, int(peer) < r.validators.Len()
	isHeld := func(held *membership.Change) bool { return bytes.Equal(held.Append(nil), encoded) }
	switch {
	case !r.isValidator && isFromValidator:
		return
	case isFromValidator && !r.chargeWork(chain.ValidatorIndex(peer), cost):
		return
	case !isFromValidator && !r.changes.observerBudget.TryTakeTokens(r.now, int64(cost)):
		return
	}
	changes, err := membership.DecodeChanges(encoded)
	if err == nil && len(changes) != 1 {
		err = fmt.Errorf("%w: the message has %d changes, expected 1", chain.ErrInvalid, len(changes))
	}
	if err == nil {
		change := changes[0]
		// Its sender may have another block time or other standings, so a refusal is no fault.
		if rival := r.changes.findRival(change); (rival != nil && isHeld(rival)) || r.checkChange(change, r.buildChangeContext()) != nil {
			return
		}
		err = change.VerifySignatures(r.config.Network.ChainID, r.config.Verifier)
	}
	switch {
	case err != nil:
		r.penalizePeer(peer, fmt.Errorf("membership change: %w", err))
	case isFromValidator:
		r.changes.addChange(changes[0])
	default:
		r.spreadChange(changes[0])
	}
}
