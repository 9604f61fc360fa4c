package quota

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// shareDivisor gives the share of a full pool that one client may keep, and that is reserved for each class.
const shareDivisor = 8

// smallClientDivisor gives the share up to which a client is small: by default 2 connections or 4 calls.
const smallClientDivisor = 256

// Pool holds a limited resource, such as connections or bytes. Any client can use all of it while
// there is no other demand. A full pool evicts, in this order of precedence:
//
//  1. from the client that is furthest above its share;
//  2. from the lowest class, except that the classes within their reserved share go last;
//  3. from the pending leases, or else from those and the leases of the clients that are not small, if they hold
//     most of the class and over a share;
//  4. the lease that has made no progress for the longest time. Among the idle connections of a client
//     above its share it is the newest, or a client that reconnects would replace all of them in turn.
//
// It refuses a request that would itself be the first to go, or that would replace a lease of the
// same client whose class is not lower. A Pool is safe for concurrent use.
type Pool struct {
	capacity int64
	// clock orders the progress of the leases.
	clock atomic.Uint64

	mutex        sync.Mutex
	leases       []*Lease
	clientUsages map[Client]*int64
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
	isPending    atomic.Bool

	// The pool's mutex guards these fields.
	class     Class
	size      int64
	isEvicted bool
	// While size is positive, index is the position in the pool's leases, and clientUsage the entry of its clientUsages.
	index       int
	clientUsage *int64
}

// NewPool returns an empty pool.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, clientUsages: map[Client]*int64{}}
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

// SetPending marks a lease whose holder has not started its work, so that an eviction wastes none.
func (l *Lease) SetPending(isPending bool) { l.isPending.Store(isPending) }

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
	if growth == 0 {
		return
	}
	if lease.size == 0 {
		if p.clientUsages[lease.client] == nil {
			p.clientUsages[lease.client] = new(int64)
		}
		lease.index, lease.clientUsage = len(p.leases), p.clientUsages[lease.client]
		p.leases = append(p.leases, lease)
	}
	lease.size = size
	p.stats.Usage += growth
	p.classUsages[lease.class] += growth
	*lease.clientUsage += growth
	if *lease.clientUsage == 0 {
		delete(p.clientUsages, lease.client)
	}
	if size == 0 {
		lastIndex := len(p.leases) - 1
		p.leases[lease.index] = p.leases[lastIndex]
		p.leases[lease.index].index = lease.index
		p.leases = slices.Delete(p.leases, lastIndex, lastIndex+1)
	}
}

// computeRank applies the first two rules of eviction. The lowest rank goes first.
func (p *Pool) computeRank(lease *Lease, clientUsage *int64) int64 {
	share := p.capacity / shareDivisor
	classRank := lease.class
	if lease.class != ClassIdle && p.classUsages[lease.class] <= share {
		classRank += ClassCount
	}
	excess := max(0, *clientUsage-share)
	return int64(classRank) - excess*int64(2*ClassCount)
}

// isEvictedBefore applies the fourth rule to two leases of one rank.
func isEvictedBefore(first, second *Lease, rank int64) bool {
	isAboveShare := rank < 0
	if first.class == ClassIdle && isAboveShare {
		first, second = second, first
	}
	return first.lastProgress.Load() < second.lastProgress.Load()
}

// The tiers divide the leases of one rank for the third rule. Each includes those before it.
const (
	tierPending = iota
	tierLargeClient
	tierAny
	tierCount
)

func (p *Pool) getTier(lease *Lease) int {
	switch {
	case lease.isPending.Load():
		return tierPending
	case *lease.clientUsage > p.capacity/smallClientDivisor:
		return tierLargeClient
	}
	return tierAny
}

// findLowestLease returns the first lease in the order of eviction other than requester, or nil.
func (p *Pool) findLowestLease(requester *Lease) (victim *Lease, victimRank int64) {
	var victims [tierCount]*Lease
	var usages [tierCount]int64
	victimRank = math.MaxInt64
	for _, lease := range p.leases {
		rank := p.computeRank(lease, lease.clientUsage)
		if lease == requester || rank > victimRank {
			continue
		}
		if rank < victimRank {
			victims, usages, victimRank = [tierCount]*Lease{}, [tierCount]int64{}, rank
		}
		for tier := p.getTier(lease); tier < tierCount; tier++ {
			usages[tier] += lease.size
			if victims[tier] == nil || isEvictedBefore(lease, victims[tier], rank) {
				victims[tier] = lease
			}
		}
	}
	// In a small tier, each new lease would evict the previous one at once.
	for tier, usage := range usages {
		if usage > max(p.capacity/shareDivisor, usages[tierAny]/2) {
			return victims[tier], victimRank
		}
	}
	return victims[tierAny], victimRank
}

// findVictim returns the lease to evict in favor of requester, or nil.
func (p *Pool) findVictim(requester *Lease) *Lease {
	victim, victimRank := p.findLowestLease(requester)
	if victim == nil || victimRank > p.computeRank(requester, cmp.Or(p.clientUsages[requester.client], new(int64))) ||
		(victim.client == requester.client && victim.class >= requester.class) {
		return nil
	}
	return victim
}
