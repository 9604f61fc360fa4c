// Package mempool holds pending transfers and implements application.Pool.
//
// The path of a transfer:
//
//  1. Admit checks it on a client's goroutine and queues it.
//  2. Each round, CollectForward sends it to the next leader unless an unexecuted block contains it.
//     If it arrives after that, CollectTopUp may send it to the same leader.
//  3. The leader's BuildPayload merges all forwarded batches by id.
//  4. RemoveExecuted deletes it when a block orders it, reaches its expiry or spends its funds.
//
// Invariants:
//
//  1. Every queued transfer has a valid signature, and no executed block has ordered it or reached its expiry.
//  2. No transfer waits for another.
//  3. A transfer leaves the pool only in a Removal.
//  4. No signature check and no ledger read of a client's goroutine runs under the pool's lock.
//
// Unless stated otherwise, methods belong to the consensus loop.
package mempool

import (
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// shareFactor is how many times the free part of a resource one sender or
// connection may hold. One user gets 4/5 of the resource, n users get 4/(4n+1)
// each, and the rest stays free for users that hold little.
const shareFactor = 4

// Config configures a Pool.
type Config struct {
	Network  *chain.Network
	Ledger   *ledger.Ledger
	Verifier chain.Verifier
	// Budget limits the time spent on the signatures of clients and observers.
	Budget *Budget
	// OnPending, if set, is called when an admission makes HasPending true. It must not block.
	OnPending func()
}

// Stats describes a Pool. Fields that end in Total only grow.
type Stats struct {
	// QueuedCount is the number of transfers that this node accepted and still holds.
	QueuedCount int
	// Capacity is the current limit on the queued transfers that are no overdrafts.
	Capacity int
	// ForwardLimit is the current limit on the transfers in one batch.
	ForwardLimit int
	// PayloadLimit is the current limit on the bytes of a payload that this node builds.
	PayloadLimit int
	// InboxCount is the number of forwarded transfers that wait for BuildPayload.
	InboxCount int

	AcceptedTotal, UnfundedTotal, ExpiredTotal uint64
	// ForwardedTotal counts a transfer once per batch.
	ForwardedTotal uint64
	// InvalidBatchesTotal counts forwarded batches with an invalid signature.
	InvalidBatchesTotal uint64
	// CandidatesTotal counts the transfers that this node examined for its own payloads.
	CandidatesTotal uint64
}

// Pool holds the transfers that this node accepted and those forwarded to it.
type Pool struct {
	// epoch is the one that the fee and the limits are of.
	epoch  *chain.Network
	config Config
	fee    atomic.Uint64
	inbox  inbox

	mutex sync.Mutex
	// queue holds the values of entries in the order of admission.
	queue   []*entry
	entries map[chain.Hash]*entry
	senders map[chain.PublicKey]*sender
	// countByConnection counts the entries that are no overdrafts.
	countByConnection map[uint64]int
	overdraftCount    int
	// deferredCount is the result of countDeferredEntries after the last removal.
	deferredCount int
	// executedHeight is the height that the queue reflects.
	executedHeight chain.Height
	stats          Stats
	// topUpLimit is the number of transfers that the last batch and its top-ups leave of the forward limit.
	topUpLimit int
	holds      holdState
	// Only the loop writes these and executedHeight, so the loop reads them without the lock.
	congestion congestion
	clock      blockClock
	misses     missCounter
	shares     replayShares

	queuedCount atomic.Int64
}

// entry is a queued transfer. Transfer and id are immutable.
type entry struct {
	transfer.Transfer
	id           chain.Hash
	sender       *sender
	connectionID uint64
	hints        ledger.AccountHints
	// height is the pool's executedHeight at admission.
	height chain.Height
	// heldTurn is the turn whose leader is expected to propose the entry, or 0.
	heldTurn application.Turn
	// isOverdraft is set if the sender's earlier entries leave the fee, but not the amount.
	isOverdraft bool
	// isOrdered is set within RemoveExecuted, and isInBlock within collectEntries.
	isOrdered, isInBlock bool
	// wasCollected is set once a batch or a top-up has considered the entry. The entries without it end the queue.
	wasCollected bool
}

// sender sums up the entries of one account.
type sender struct {
	reservation
	entryCount int
	// needsRecheck is set within a removal if the balance may differ from the one that the entries were admitted with.
	needsRecheck bool
	spendable    uint64
	// These belong to interleaveSenders.
	waitingCount, lastIndex int32
}

// New returns an empty pool.
func New(config Config) *Pool {
	commit, parameters := config.Ledger.GetLastCommit(), &config.Network.Parameters
	pool := &Pool{
		config: config, epoch: config.Network,
		entries: map[chain.Hash]*entry{}, senders: map[chain.PublicKey]*sender{}, countByConnection: map[uint64]int{},
		congestion: newCongestion(config.Network), executedHeight: commit.Height,
		clock:  blockClock{windowSeconds: parameters.GetExpiryWindowSeconds(), executedTime: commit.Time},
		shares: newReplayShares(parameters, config.Ledger.GetReplayState().FreeCount),
	}
	pool.inbox.initializeInbox(config.Network.Validators.Len(), inboxBlocks*estimateBlockCapacity(config.Network))
	pool.fee.Store(parameters.TransferFee)
	return pool
}

// HasPending implements application.Pool.
func (p *Pool) HasPending() bool { return p.queuedCount.Load() > 0 || p.inbox.count.Load() > 0 }

// Contains reports whether the transfer is queued, and the height of the last
// block whose transfers were removed. It is safe for concurrent use.
func (p *Pool) Contains(id chain.Hash) (isQueued bool, executedHeight chain.Height) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.entries[id] != nil, p.executedHeight
}

// ListTransfers returns the queued transfers in the order of admission. It is safe for concurrent use.
func (p *Pool) ListTransfers() []transfer.Transfer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	transfers := make([]transfer.Transfer, len(p.queue))
	for index, queued := range p.queue {
		transfers[index] = queued.Transfer
	}
	return transfers
}

// GetStats returns the current Stats. It is safe for concurrent use.
func (p *Pool) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := p.stats
	stats.QueuedCount, stats.Capacity = len(p.queue), p.getCapacity()
	stats.ForwardLimit, stats.PayloadLimit = p.congestion.forwardLimit, p.congestion.payloadLimit
	stats.InboxCount, stats.InvalidBatchesTotal = int(p.inbox.count.Load()), p.inbox.invalidBatchesTotal.Load()
	stats.CandidatesTotal = p.inbox.readTotal.Load()
	return stats
}

// getCapacity returns the limit on the entries that are no overdrafts. Deferred entries compete for no block, so they
// extend the limit, but only up to its greatest earlier value, which bounds the memory. It requires the lock.
func (p *Pool) getCapacity() int {
	return min(p.congestion.capacity+p.deferredCount, p.congestion.peakCapacity)
}

// unlockAndPublishCount publishes queuedCount and releases the mutex. It reports whether queuedCount left zero.
func (p *Pool) unlockAndPublishCount() (becameActive bool) {
	count := int64(len(p.queue))
	previous := p.queuedCount.Swap(count)
	p.mutex.Unlock()
	return previous == 0 && count > 0
}

// insertEntry creates the sender of inserted if that is nil.
func (p *Pool) insertEntry(inserted *entry) {
	if inserted.sender == nil {
		inserted.sender = new(sender)
		p.senders[inserted.Sender] = inserted.sender
	}
	inserted.sender.entryCount++
	p.queue, p.entries[inserted.id] = append(p.queue, inserted), inserted
	p.chargeEntry(inserted)
	p.stats.AcceptedTotal++
}

// deleteEntry takes an entry that is not charged, and leaves it in the queue.
func (p *Pool) deleteEntry(deleted *entry) {
	delete(p.entries, deleted.id)
	if deleted.sender.entryCount--; deleted.sender.entryCount == 0 {
		delete(p.senders, deleted.Sender)
	}
}

// chargeEntry adds an entry to its sender's reservation and to the quota that isOverdraft selects.
func (p *Pool) chargeEntry(charged *entry) {
	charged.sender.addTransfer(charged.Amount, p.fee.Load(), charged.isOverdraft)
	if charged.isOverdraft {
		p.overdraftCount++
	} else {
		p.countByConnection[charged.connectionID]++
	}
}

// releaseEntry reverts chargeEntry.
func (p *Pool) releaseEntry(released *entry) {
	released.sender.removeTransfer(released.Amount, p.fee.Load(), released.isOverdraft)
	switch count := p.countByConnection[released.connectionID]; {
	case released.isOverdraft:
		p.overdraftCount--
	case count == 1:
		delete(p.countByConnection, released.connectionID)
	default:
		p.countByConnection[released.connectionID] = count - 1
	}
}
