package quota

import (
	"sync"
	"sync/atomic"
)

// shareDivisor gives the share of a full pool that one client may keep, and that is reserved for each class.
const shareDivisor = 8

// Pool holds a limited resource, such as connections or bytes. Any client can use all of it while
// there is no other demand. A full pool evicts, in this order of precedence:
//
//  1. from the client that is furthest above its share;
//  2. from the lowest class, except that the classes within their reserved share go last;
//  3. the lease that has made no progress for the longest time. Among the idle connections of a client
//     above its share it is the newest, or a client that reconnects would replace all of them in turn.
//
// It refuses a request that would itself be the first to go, or that would replace a lease of the
// same client whose class is not lower. A Pool is safe for concurrent use.
type Pool struct {
	capacity int64
	// clock orders the progress of the leases.
	clock atomic.Uint64

	mutex        sync.Mutex
	leases       map[*Lease]struct{}
	clientUsages map[Client]int64
	classUsages  [ClassCount]int64
	stats        PoolStats
}

// PoolStats describes a Pool. The counts only grow.
type PoolStats struct {
	Usage                      int64
	EvictedCount, RefusedCount uint64
}

// Lease is one holder's part of a Pool.
type Lease struct {
	pool         *Pool
	client       Client
	evict        func()
	lastProgress atomic.Uint64

	// The pool's mutex guards these fields.
	class     Class
	size      int64
	isEvicted bool
}

// NewPool returns an empty pool.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, leases: map[*Lease]struct{}{}, clientUsages: map[Client]int64{}}
}

// GetStats returns the current values.
func (p *Pool) GetStats() PoolStats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stats
}

// NewLease returns a lease of size 0. evict must free the resource. It runs at most once, on its own goroutine.
func (p *Pool) NewLease(client Client, class Class, evict func()) *Lease {
	return &Lease{pool: p, client: client, class: class, evict: evict}
}

// NoteProgress moves the lease to the end of the eviction order of its class.
func (l *Lease) NoteProgress() { l.lastProgress.Store(l.pool.clock.Add(1)) }

// SetClass moves the lease to class, and counts as progress.
func (l *Lease) SetClass(class Class) {
	l.NoteProgress()
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.pool.classUsages[l.class] -= l.size
	l.pool.classUsages[class] += l.size
	l.class = class
}

// Release sets the size of the lease to 0.
func (l *Lease) Release() { l.TryResize(0) }

// TryResize sets the size of the lease, and evicts others if necessary. A size above the capacity
// counts as the capacity. It returns false if the pool refuses the request or has evicted the lease.
func (l *Lease) TryResize(size int64) bool {
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.isEvicted {
		return false
	}
	if l.size == 0 {
		l.NoteProgress()
	}
	size = min(size, p.capacity)
	for p.stats.Usage+size-l.size > p.capacity {
		victim := p.findVictim(l)
		if victim == nil {
			p.stats.RefusedCount++
			return false
		}
		p.setSize(victim, 0)
		victim.isEvicted = true
		p.stats.EvictedCount++
		go victim.evict()
	}
	p.setSize(l, size)
	return true
}

func (p *Pool) setSize(lease *Lease, size int64) {
	growth := size - lease.size
	lease.size = size
	p.stats.Usage += growth
	p.classUsages[lease.class] += growth
	p.clientUsages[lease.client] += growth
	if p.clientUsages[lease.client] == 0 {
		delete(p.clientUsages, lease.client)
	}
	if size == 0 {
		delete(p.leases, lease)
	} else {
		p.leases[lease] = struct{}{}
	}
}

// computeRank applies the first two rules of eviction. The lowest rank goes first.
func (p *Pool) computeRank(lease *Lease) int64 {
	share := p.capacity / shareDivisor
	classRank := lease.class
	if lease.class != ClassIdle && p.classUsages[lease.class] <= share {
		classRank += ClassCount
	}
	excess := max(0, p.clientUsages[lease.client]-share)
	return int64(classRank) - excess*int64(2*ClassCount)
}

// isEvictedBefore applies the third rule to two leases of one rank.
func isEvictedBefore(first, second *Lease, rank int64) bool {
	isAboveShare := rank < 0
	if first.class == ClassIdle && isAboveShare {
		first, second = second, first
	}
	return first.lastProgress.Load() < second.lastProgress.Load()
}

// findVictim returns the lease to evict in favor of requester, or nil.
func (p *Pool) findVictim(requester *Lease) *Lease {
	var victim *Lease
	var victimRank int64
	for lease := range p.leases {
		if lease == requester {
			continue
		}
		rank := p.computeRank(lease)
		if victim == nil || rank < victimRank || (rank == victimRank && isEvictedBefore(lease, victim, rank)) {
			victim, victimRank = lease, rank
		}
	}
	if victim == nil || victimRank > p.computeRank(requester) ||
		(victim.client == requester.client && victim.class >= requester.class) {
		return nil
	}
	return victim
}
