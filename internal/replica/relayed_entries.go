package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// kindRelayedEntries is followed by a result of Pool.CollectSelected. The response is a kindForwardReceipt.
	kindRelayedEntries = transport.FirstOptionalKind + 58
	// relayedEntryByteRate limits the batches that one validator gets admitted, each counted as at least minRelayedEntryBytes.
	relayedEntryByteRate = maxUnacknowledgedBytes
	minRelayedEntryBytes = 1 << 10
)

// The core forwards entries only to leaders. Every quorum has an honest validator that is not suspended, but a
// validator with fewer connections may follow the chain and reach no such leader. It then passes its entries on as
// an observer does, and the receiver becomes their entry node too.
type entryRelayState struct {
	// relayedHeight is the executed height at the last search for entries. The next is not before nextAt.
	relayedHeight chain.Height
	nextAt        time.Duration
	// budgets has an element for each validator that has sent a batch.
	budgets map[transport.PeerID]*tokenbucket.Bucket
}

// relayPendingEntries does nothing in a stall, in which no other validator could order the entries either.
func (r *Replica) relayPendingEntries() {
	if r.isFollowingStream() {
		return // followStream relays them.
	}
	height := r.config.Store.GetLastCommit().Height
	// On sparse links an entry may need many hops, and blocks are slow, so it does not wait for one at each hop.
	isGrowing := height != r.entryRelay.relayedHeight || (r.links.areSparse && r.reports.state == StateVoting)
	if !isGrowing || r.now < r.entryRelay.nextAt {
		return
	}
	r.entryRelay.relayedHeight, r.entryRelay.nextAt = height, r.now+followerForwardInterval
	if r.config.Application.HasPending() && r.links.shortageAt != consensus.NoDeadline && !r.isConnectedToQuorum() {
		r.forwardDueEntries()
	} else {
		r.forgetEntries(func(*sentEntry) bool { return true })
	}
}

func (r *Replica) isConnectedToQuorum() bool {
	var connectedWeight chain.Weight
	for index, weight := range r.validators.Weights {
		if validator := chain.ValidatorIndex(index); validator == r.self || r.isHolderConnected(validator) {
			if connectedWeight += weight; r.validators.IsQuorum(connectedWeight) {
				return true
			}
		}
	}
	return false
}

// handleRelayedEntries drops a batch beyond the budget of peer, which repeats it for lack of a receipt.
func (r *Replica) handleRelayedEntries(peer transport.PeerID, entries []byte) {
	if r.entryRelay.budgets == nil {
		r.entryRelay.budgets = map[transport.PeerID]*tokenbucket.Bucket{}
	}
	if r.entryRelay.budgets[peer] == nil {
		r.entryRelay.budgets[peer] = new(tokenbucket.New(relayedEntryByteRate, 2*maxUnacknowledgedBytes))
	}
	if r.entryRelay.budgets[peer].TryTakeTokens(r.now, int64(max(len(entries), minRelayedEntryBytes))) {
		r.admitForwardedEntries(peer, entries)
	}
}
