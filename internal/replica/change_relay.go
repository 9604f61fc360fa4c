package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/floodguard"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// The validator that took a change from a client sends it to all validators, and then to changeRepeatCount of them in each interval.
	changeRepeatInterval, changeRepeatCount = time.Second, 8
	// changeBurstTokens is the capacity of the budget for one peer. Its rate in tokens is at most the node's share of packets.
	// A change costs at least six tokens, so the changes stay within the flood guard's burst, a sixth of that share, and the work budget.
	changeBurstTokens = 64
)

// changeRelay paces the messages with changes, so that no client can make the node exceed its limits at a peer.
type changeRelay struct {
	sendBudgets map[transport.PeerID]*tokenbucket.Bucket
	// sendAt is the earliest time at which a budget allows an unsent change.
	sendAt, repeatAt time.Duration
}

func countChangeTokens(encoded []byte) int { return 1 + len(encoded)/changeBytesPerToken }

// spreadChange follows each submission of held. A validator has its own repetitions, so only the first one counts there.
func (r *Replica) spreadChange(held *pendingChange) {
	if held.isSubmitted && !r.isFollower() {
		return
	}
	held.isSubmitted, held.submittedAt, r.changes.sendAt = true, r.now, 0
	for index := range r.validators.Len() {
		held.isUnsent[transport.PeerID(index)] = true
	}
}

// offerChanges makes all pending changes due to a validator that has connected, since a restart empties its pool.
// An observer omits those that it has sent, which the validators may have refused.
func (r *Replica) offerChanges(peer transport.PeerID) {
	if int(peer) >= r.validators.Len() {
		return
	}
	// A build without rules version 3 lets an outdated change replace its correction.
	ordersRivals := len(r.changes.pending) != 0 && r.config.Network.GetEraStart(r.checkpoint).Rules >= chain.RulesVersion3
	for _, held := range r.changes.pending {
		if (!r.isFollower() || !held.wasSent) && (ordersRivals || held.isSubmitted) {
			held.isUnsent[peer], r.changes.sendAt = true, 0
		}
	}
}

func (r *Replica) getChangeBudget(peer transport.PeerID) *tokenbucket.Bucket {
	if r.changes.sendBudgets == nil {
		r.changes.sendBudgets = map[transport.PeerID]*tokenbucket.Bucket{}
	}
	rate := int64(min(floodguard.GetShareRate(r.validators.Len()), changeBurstTokens))
	if r.changes.sendBudgets[peer] == nil {
		r.changes.sendBudgets[peer] = new(tokenbucket.New(rate, changeBurstTokens))
	}
	r.changes.sendBudgets[peer].SetRate(r.now, rate)
	return r.changes.sendBudgets[peer]
}

// repeatChanges sends the due changes. It removes one only once a final block is past its expiry, since an earlier block may carry it.
func (r *Replica) repeatChanges() {
	if len(r.changes.pending) == 0 {
		return
	}
	if r.now >= r.changes.repeatAt {
		if r.jobs.running == nil && !r.hasLaterEpoch() && r.changes.checkedEra != r.getProvenEra() {
			r.removeOutdatedChanges()
		}
		blockTime := r.config.Store.GetLastCommit().Time
		r.changes.removeChanges(func(held *pendingChange) bool {
			return held.CheckExpiry(blockTime) != nil || (r.isFollower() && r.now >= held.submittedAt+observerChangeTimeout)
		})
		r.scheduleRepetitions()
		r.changes.repeatAt = r.now + changeRepeatInterval
	}
	if r.now >= r.changes.sendAt {
		r.sendDueChanges()
	}
	r.deadline = min(r.deadline, r.changes.repeatAt, r.changes.sendAt)
}

// scheduleRepetitions selects peers whose budgets are unused, so that a repetition delays no new change.
func (r *Replica) scheduleRepetitions() {
	if r.isFollower() || !slices.ContainsFunc(r.changes.pending, func(held *pendingChange) bool { return held.isSubmitted }) {
		return
	}
	recipients := r.listRecipients()
	for _, recipient := range recipients[:min(changeRepeatCount, len(recipients))] {
		if peer := transport.PeerID(recipient); r.getChangeBudget(peer).CountTokens(r.now) == changeBurstTokens {
			for _, held := range r.changes.pending {
				held.isUnsent[peer] = held.isUnsent[peer] || held.isSubmitted
			}
		}
	}
	r.changes.sendAt = 0
}

// encodeChangeMessage adds a deadline to the change of an observer. The last block's time corrects a slow clock.
func (r *Replica) encodeChangeMessage(held *pendingChange) []byte {
	if !r.isFollower() || r.config.Network.GetEraStart(r.checkpoint).Rules < chain.RulesVersion3 {
		return held.message
	}
	deadline := max(r.config.GetWallTime(), r.config.Store.GetLastCommit().Time).Add(held.submittedAt + observerChangeTimeout - r.now)
	return append(binary.BigEndian.AppendUint64([]byte{kindTimedChange}, uint64(deadline)), held.message[1:]...)
}

// sendDueChanges sends in the order of the pool, so operators cannot delay the change of the governance keys for long.
func (r *Replica) sendDueChanges() {
	r.changes.sendAt = r.changes.repeatAt
	wallTime := r.config.GetWallTime()
	for _, held := range r.changes.pending {
		if len(held.isUnsent) == 0 || held.CheckExpiry(wallTime) != nil {
			continue
		}
		for index := range r.validators.Len() {
			peer := transport.PeerID(index)
			if held.isUnsent[peer] && peer != r.getSelfID() && r.config.Transport.IsConnected(peer) {
				budget := r.getChangeBudget(peer)
				if budget.CountTokens(r.now) <= 0 {
					r.changes.sendAt = min(r.changes.sendAt, budget.GetRefillTime(2))
					continue
				}
				budget.TakeTokens(r.now, int64(countChangeTokens(held.message[1:])))
				r.config.Transport.Send(peer, transport.LaneLive, r.encodeChangeMessage(held))
				held.wasSent = true
			}
			delete(held.isUnsent, peer)
		}
	}
}
