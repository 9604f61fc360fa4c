// Package mempool holds pending transfers and implements application.Pool.
//
// The path of a transfer:
//
//  1. Admit checks it on a client's goroutine and queues it under its sender.
//  2. Each round, CollectForward sends it to the next leader unless an unexecuted block contains it.
//  3. The leader's BuildPayload merges all forwarded batches by sender and nonce.
//  4. RemoveExecuted deletes it when a block consumes its nonce.
//
// Invariants:
//
//  1. Every queued transfer has a valid signature and a nonce that the ledger has not consumed.
//  2. The pool holds at most one transfer per sender and nonce.
//  3. A transfer leaves the pool only in a Removal. A client's expires only while an earlier nonce is missing.
//  4. No signature check and no ledger read of a client's goroutine runs under the pool's lock.
//
// Unless stated otherwise, methods belong to the consensus loop.
package mempool

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	// NonceWindow is how far a nonce may be ahead of the sender's next one.
	NonceWindow = 16384
	// ParkRounds is the number of rounds without progress after which a sender
	// whose next nonce is missing is no longer forwarded.
	ParkRounds = 24
	// ExpiryRounds is the age at which a transfer expires if an earlier nonce is still missing.
	ExpiryRounds = 512
	// ForwardLifetimeBlocks is the number of blocks after which the peers have executed or expired a forwarded transfer.
	ForwardLifetimeBlocks = 2 * ExpiryRounds

	// expiredIDCount is the smallest number of expired ids that the pool remembers.
	expiredIDCount = 16384
)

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
	// ReadyCount, EarlyCount and ParkedCount are the queued transfers of each class. ParkedCount includes the unfunded ones.
	ReadyCount, EarlyCount, ParkedCount int
	// Capacity is the current limit on ReadyCount.
	Capacity int
	// ForwardLimit is the current limit on the ready transfers in one batch.
	ForwardLimit int
	// PayloadLimit is the current limit on the bytes of a payload that this node builds.
	PayloadLimit int
	// InboxCount is the number of forwarded transfers that wait for BuildPayload.
	InboxCount int

	AcceptedTotal, SupersededTotal, ExpiredTotal uint64
	// ForwardedTotal counts a transfer once per batch.
	ForwardedTotal uint64
	// InvalidBatchesTotal counts forwarded batches with an invalid signature.
	InvalidBatchesTotal uint64
	// CandidatesTotal counts the transfers that this node examined for its own payloads.
	CandidatesTotal uint64
}

// Pool holds the transfers that this node accepted and those forwarded to it.
type Pool struct {
	config Config
	inbox  inbox

	mutex   sync.Mutex
	senders map[chain.PublicKey]*senderQueue
	// queues holds the values of senders in a deterministic order.
	queues []*senderQueue
	// ids maps each queued id to whether a client has submitted it to this node.
	ids map[chain.Hash]bool
	// expiredIDs holds the current and the previous generation. A leader may still
	// hold an expired transfer, so a resubmission must not be refused.
	expiredIDs [2]map[chain.Hash]struct{}
	// expiredUntil holds the height up to which a leader may hold a transfer of each generation. The last
	// element is for the generations that were deleted.
	expiredUntil [3]chain.Height
	quotas       [classCount]quota
	// inactiveCount is the number of transfers in parked queues.
	inactiveCount int
	congestion    congestion
	// executedHeight is the height that the queues reflect.
	executedHeight chain.Height
	// round counts the rounds in which a block was executed and this node offered all
	// it could. It stops during a partition or catch-up, so nothing is parked there.
	round, expiryRound uint64
	// forwardScanHeight is the next height at which expireForwarded searches.
	forwardScanHeight chain.Height
	roundHeight       chain.Height
	nextSequence      uint64
	stats             Stats

	// activeCount is the number of queued transfers that are not parked.
	activeCount atomic.Int64
}

// New returns an empty pool.
func New(config Config) *Pool {
	blockCapacity := estimateBlockCapacity(config.Network)
	pool := &Pool{
		config:         config,
		senders:        map[chain.PublicKey]*senderQueue{},
		ids:            map[chain.Hash]bool{},
		congestion:     newCongestion(config.Network),
		executedHeight: config.Ledger.GetLastCommit().Height,
	}
	pool.inbox.initializeInbox(config.Network.Validators.Len(), inboxBlocks*blockCapacity)
	for class := range pool.quotas {
		pool.quotas[class].countByConnection = map[uint64]int{}
	}
	return pool
}

// HasPending implements application.Pool. Parked transfers do not count.
func (p *Pool) HasPending() bool { return p.activeCount.Load() > 0 || p.inbox.count.Load() > 0 }

// Contains reports whether the transfer is queued, and the height of the last
// block whose transfers were removed. It is safe for concurrent use.
func (p *Pool) Contains(id chain.Hash) (isQueued bool, executedHeight chain.Height) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isQueued = p.ids[id]
	return isQueued, p.executedHeight
}

// GetStats returns the current Stats. It is safe for concurrent use.
func (p *Pool) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := p.stats
	stats.ReadyCount, stats.EarlyCount, stats.ParkedCount = p.quotas[classReady].count, p.quotas[classEarly].count, p.quotas[classParked].count
	stats.ParkedCount += p.quotas[classUnfunded].count
	stats.Capacity, stats.ForwardLimit = p.congestion.getCapacity(classReady), p.congestion.forwardLimit
	stats.PayloadLimit = p.congestion.payloadLimit
	stats.InboxCount, stats.InvalidBatchesTotal = int(p.inbox.count.Load()), p.inbox.invalidBatchesTotal.Load()
	stats.CandidatesTotal = p.inbox.readTotal.Load()
	return stats
}

// unlockAndPublishCount publishes activeCount and releases the mutex. It reports whether activeCount left zero.
func (p *Pool) unlockAndPublishCount() (becameActive bool) {
	count := int64(len(p.ids) - p.inactiveCount)
	previous := p.activeCount.Swap(count)
	p.mutex.Unlock()
	return previous == 0 && count > 0
}

// Cause says why a transfer left the pool.
type Cause uint8

const (
	// CauseExecuted means that the transfer entered the finalized order.
	CauseExecuted Cause = iota
	// CauseSuperseded means that another transfer consumed its nonce.
	CauseSuperseded
	// CauseExpired means that an earlier nonce stayed missing, or that a forwarded transfer is too old. The transfer may still become final.
	CauseExpired
	// CauseRestored means that a snapshot consumed its nonce, with this transfer or another one.
	CauseRestored
)

// Removal reports a transfer that left the pool.
type Removal struct {
	ID    chain.Hash
	Cause Cause
	// Index is the position among the block's outcomes of the transfer that consumed
	// the nonce, for CauseExecuted and CauseSuperseded.
	Index uint32
	// Conflict is that transfer, for CauseSuperseded.
	Conflict *transfer.Transfer
}

// RemoveExecuted removes the transfers whose nonces the block at height consumed,
// and those that expired. The ledger must have executed the block.
func (p *Pool) RemoveExecuted(height chain.Height, payload *ledger.Payload, outcomes []byte) []Removal {
	p.inbox.expireBatches(height)
	p.mutex.Lock()
	defer p.unlockAndPublishCount()
	p.executedHeight = height
	if p.activeCount.Load() == 0 {
		// Nothing needs to be offered, so CollectForward may not be called.
		p.advanceRound()
	}
	entries := payload.GetEntries()
	removals := make([]Removal, 0, min(len(entries), len(p.ids)))
	var orderedCount uint32
	var spentQueues []*senderQueue
	for index := 0; index < len(entries) && len(p.ids) > 0; index++ {
		if outcomes[index] == ledger.Dropped {
			continue
		}
		executed := &entries[index]
		// A queue can be ahead of the block if it was created after the ledger executed it.
		if queue := p.senders[executed.Sender]; queue != nil && queue.ledgerNonce <= executed.Nonce {
			consumed := p.consumeNonce(queue, executed.Nonce+1)
			wasQueued := consumed != nil && consumed.id == executed.ID
			if queue.spentHeight != height {
				queue.spentHeight, spentQueues = height, append(spentQueues, queue)
			}
			if wasQueued {
				removals = append(removals, Removal{ID: consumed.id, Cause: CauseExecuted, Index: orderedCount})
			} else if consumed != nil {
				removals = append(removals, Removal{
					ID: consumed.id, Cause: CauseSuperseded, Index: orderedCount, Conflict: new(executed.Transfer),
				})
				p.stats.SupersededTotal++
			}
		}
		orderedCount++
	}
	for _, queue := range spentQueues {
		p.reclassifyUnfunded(queue)
	}
	p.congestion.recordBlock(len(payload.GetBytes()), len(removals))
	removals = p.expireForwarded(p.expireTransfers(removals))
	p.deleteEmptyQueues()
	return removals
}

// RemoveRestored removes the transfers whose nonces the snapshot at height consumed.
func (p *Pool) RemoveRestored(height chain.Height) []Removal {
	p.mutex.Lock()
	defer p.unlockAndPublishCount()
	p.executedHeight = height
	var removals []Removal
	for _, queue := range p.queues {
		account, err := p.config.Ledger.GetAccount(queue.sender)
		for err == nil {
			consumed := p.consumeNonce(queue, account.Nonce)
			if consumed == nil {
				break
			}
			removals = append(removals, Removal{ID: consumed.id, Cause: CauseRestored})
		}
	}
	removals = p.expireForwarded(removals)
	p.deleteEmptyQueues()
	return removals
}

func (p *Pool) advanceRound() {
	if p.roundHeight != p.executedHeight {
		p.round, p.roundHeight = p.round+1, p.executedHeight
	}
}

// consumeNonce records the sender's next nonce, and removes and returns the
// first transfer of queue if its nonce is lower.
func (p *Pool) consumeNonce(queue *senderQueue, nextNonce uint64) *entry {
	queue.ledgerNonce = nextNonce
	if nextNonce > queue.expectedNonce {
		p.setExpectedNonce(queue, nextNonce)
	}
	if len(queue.entries) == 0 || queue.entries[0].Nonce >= nextNonce {
		return nil
	}
	consumed := queue.entries[0]
	queue.entries[0] = nil
	queue.entries = queue.entries[1:]
	p.releaseEntry(queue, consumed)
	return consumed
}

func (p *Pool) releaseEntry(queue *senderQueue, released *entry) {
	p.chargeEntry(queue, released, -1)
	queue.removeTransfer(released.countedAmount, released.isCovered)
	if released.countedAmount != released.Amount {
		queue.overdraftCount--
	}
	delete(p.ids, released.id)
}

func (p *Pool) deleteEmptyQueues() {
	p.queues = slices.DeleteFunc(p.queues, func(queue *senderQueue) bool {
		if len(queue.entries) == 0 {
			delete(p.senders, queue.sender)
		}
		return len(queue.entries) == 0
	})
}

// expireTransfers removes the transfers behind a missing nonce that are too old, the parked ones behind
// a nonce that this pool refused, and the parked ones of the oldest senders while that class is over its capacity.
func (p *Pool) expireTransfers(removals []Removal) []Removal {
	const scanIntervalRounds = 16
	isOverCapacity := func() bool { return p.quotas[classParked].count > p.congestion.getCapacity(classParked) }
	if p.round < p.expiryRound && !isOverCapacity() {
		return removals
	}
	p.expiryRound = p.round + scanIntervalRounds
	for _, queue := range p.queues {
		_, readyEnd := queue.findReadyRange()
		isBehindRefusal := queue.isParkedBehindRefusal()
		kept := slices.DeleteFunc(queue.entries[readyEnd:], func(early *entry) bool {
			if !isBehindRefusal && p.round-early.round < ExpiryRounds && (early.class != classParked || !isOverCapacity()) {
				return false
			}
			p.releaseEntry(queue, early)
			p.rememberExpired(early.id)
			removals = append(removals, Removal{ID: early.id, Cause: CauseExpired})
			return true
		})
		queue.entries = queue.entries[:readyEnd+len(kept)]
	}
	return removals
}

func (p *Pool) rememberExpired(id chain.Hash) {
	if p.expiredIDs[0] == nil || len(p.expiredIDs[0]) >= expiredIDCount {
		p.expiredIDs = [2]map[chain.Hash]struct{}{{}, p.expiredIDs[0]}
		copy(p.expiredUntil[1:], p.expiredUntil[:])
	}
	p.expiredIDs[0][id], p.expiredUntil[0] = struct{}{}, p.executedHeight+ForwardLifetimeBlocks
	p.stats.ExpiredTotal++
}

// hasDeletedPendingIDs reports whether a leader may still hold an expired transfer that hasExpired does not find.
func (p *Pool) hasDeletedPendingIDs() bool { return p.executedHeight < p.expiredUntil[2] }

func (p *Pool) hasExpired(id chain.Hash) bool {
	_, isRecent := p.expiredIDs[0][id]
	_, isOlder := p.expiredIDs[1][id]
	return isRecent || isOlder
}

// entry is a queued transfer. Transfer and id are immutable.
type entry struct {
	transfer.Transfer
	id           chain.Hash
	connectionID uint64
	// sequence, round and height are the pool's counters at admission.
	sequence, round uint64
	height          chain.Height
	isForwarded     bool
	class           class
	// countedAmount and isCovered are the argument and the result of the queue's addTransfer.
	countedAmount uint64
	isCovered     bool
}
