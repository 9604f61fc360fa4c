package mempool

import (
	"cmp"
	"slices"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// class selects the quota that a transfer is charged to. The classes have
// separate capacities, so transfers that cannot be ordered never displace those that can.
type class uint8

const (
	// classReady is for a transfer that was admitted with every earlier nonce present.
	classReady class = iota
	// classEarly is for a transfer that was admitted behind a missing nonce. It is
	// forwarded, because the missing nonce may reach the leader from another node.
	classEarly
	// classParked is for the transfers of a parked sender, which are not forwarded. They keep
	// this class when the sender resumes, since the other classes may have no space for them.
	// It also takes the transfers that follow an overdraft, which may leave them without funds.
	classParked
	// classUnfunded is for a ready or early transfer whose funds another transfer has spent. It is
	// forwarded, but a block takes only MaxUncoveredCount of a sender. No transfer is admitted to this class.
	classUnfunded
	classCount
)

// shareFactor is how many times the free part of a resource one sender or
// connection may hold. One user gets 4/5 of the resource, n users get 4/(4n+1)
// each, and the rest stays free for users that hold little.
const shareFactor = 4

// quota counts the queued transfers of one class.
type quota struct {
	count             int
	countByConnection map[uint64]int
}

// senderQueue holds the transfers of one sender in ascending order of nonce.
type senderQueue struct {
	sender  chain.PublicKey
	entries []*entry
	// ledgerNonce is the sender's next nonce after the executed blocks, and
	// expectedNonce after the unexecuted blocks too.
	ledgerNonce, expectedNonce uint64
	// scannedNonce is expectedNonce while refreshQueues computes it.
	scannedNonce uint64
	// progressRound is the round in which expectedNonce last changed.
	progressRound uint64
	countByClass  [classCount]int
	isParked      bool
	// spentHeight is the last height with a transfer of the sender.
	spentHeight chain.Height
	// unfundedNonce is the first nonce that the balance at spentHeight does not cover, or noNonce.
	unfundedNonce uint64
	coverage
	overdraftCount int
	// refusedNonce is the lowest missing nonce that a limit of the pool refused to the sender itself, or noNonce.
	refusedNonce uint64
}

func (q *senderQueue) recordRefusal(nonce uint64) {
	if nonce < q.refusedNonce || q.refusedNonce < q.getFirstMissingNonce() {
		q.refusedNonce = nonce
	}
}

// isParkedBehindRefusal reports whether the pool itself caused the gap.
func (q *senderQueue) isParkedBehindRefusal() bool {
	return q.isParked && q.refusedNonce == q.expectedNonce
}

// findNonce returns the index of the first entry with at least nonce.
func (q *senderQueue) findNonce(nonce uint64) (index int, found bool) {
	return slices.BinarySearchFunc(q.entries, nonce, func(e *entry, target uint64) int { return cmp.Compare(e.Nonce, target) })
}

// findReadyRange returns the entries with consecutive nonces from expectedNonce.
// The nonces of the entries before it are in unexecuted blocks.
func (q *senderQueue) findReadyRange() (start, end int) {
	start, _ = q.findNonce(q.expectedNonce)
	return start, start + sort.Search(len(q.entries)-start, func(offset int) bool {
		return q.entries[start+offset].Nonce != q.expectedNonce+uint64(offset)
	})
}

// getFirstMissingNonce returns the lowest nonce that is neither in a block nor queued.
func (q *senderQueue) getFirstMissingNonce() uint64 {
	start, end := q.findReadyRange()
	return q.expectedNonce + uint64(end-start)
}

// chargeEntry adds delta to every count that includes charged.
func (p *Pool) chargeEntry(queue *senderQueue, charged *entry, delta int) {
	queue.countByClass[charged.class] += delta
	if queue.isParked {
		p.inactiveCount += delta
	}
	quota := &p.quotas[charged.class]
	quota.count += delta
	if count := quota.countByConnection[charged.connectionID] + delta; count == 0 {
		delete(quota.countByConnection, charged.connectionID)
	} else {
		quota.countByConnection[charged.connectionID] = count
	}
}

// setExpectedNonce records progress of the sender, which ends its parking.
func (p *Pool) setExpectedNonce(queue *senderQueue, nonce uint64) {
	queue.expectedNonce = nonce
	p.resumeQueue(queue)
}

func (p *Pool) resumeQueue(queue *senderQueue) {
	queue.progressRound = p.round
	p.setParked(queue, false)
}

func (p *Pool) setParked(queue *senderQueue, isParked bool) {
	if queue.isParked == isParked {
		return
	}
	for _, moved := range queue.entries {
		p.chargeEntry(queue, moved, -1)
	}
	queue.isParked = isParked
	if queue.isParkedBehindRefusal() {
		p.expiryRound = p.round
	}
	for _, moved := range queue.entries {
		if isParked {
			moved.class = classParked
		}
		p.chargeEntry(queue, moved, +1)
	}
}
