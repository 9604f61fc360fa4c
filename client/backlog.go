package client

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Transfers for which no node has space wait in one backlog, and leave it oldest first, whatever their sender.
// Each result makes space for the next, so an overloaded node gets few transfers that it must refuse.
// A transfer that would expire in a node's pool goes behind all others, or a long backlog would fill the pools with those.

const (
	// The limits of nodeWindow.size. maxWindow is below the number of open transfers that a node allows a stream.
	minWindow     = 32
	initialWindow = 4096
	maxWindow     = 28000
	// windowGrowth is added per final result while half of the window is in use.
	windowGrowth = 2
	// One retry delay after a refusal, a node gets one in probeDivisor more transfers than
	// it held then. That excess grows about probeGrowthFactor times in each further delay.
	probeDivisor      = 8
	probeGrowthFactor = 8
	// expiringWindow limits a node's attempts of expiring transfers, because it refuses no expired one.
	expiringWindow = 1024
)

// nodeWindow limits the open attempts at one node. The submitter's mutex guards it.
type nodeWindow struct {
	// expiringCount is the part of attemptCount that has attempt.isExpiring.
	attemptCount, expiringCount, size int
	// At refusedAt the node lacked capacity, held heldCount transfers, and asked for a wait of retryDelay.
	refusedAt  time.Time
	heldCount  int
	retryDelay time.Duration
}

func (w *nodeWindow) countAttempt(counted *attempt, change int) {
	w.attemptCount += change
	if counted.isExpiring {
		w.expiringCount += change
	}
}

func (w *nodeWindow) recordRefusal(now time.Time, retryDelay time.Duration) {
	w.refusedAt, w.heldCount, w.retryDelay = now, w.attemptCount, retryDelay
}

func (w *nodeWindow) recordResult() {
	if 2*w.attemptCount >= w.size {
		w.size = min(w.size+windowGrowth, maxWindow)
	}
}

// hasSpace ignores refusals for a submission with a refusal limit, which would otherwise end only at its timeout.
func (w *nodeWindow) hasSpace(next *submission, now time.Time) bool {
	if w.attemptCount >= w.size || (next.isExpiring && w.expiringCount >= expiringWindow) {
		return false
	}
	if w.refusedAt.IsZero() || next.maxRefusals > 0 || w.attemptCount < w.heldCount {
		return true
	}
	growth := (math.Pow(probeGrowthFactor, float64(now.Sub(w.refusedAt))/float64(w.retryDelay)) - 1) / (probeGrowthFactor - 1)
	return float64(w.attemptCount+1-w.heldCount) <= float64(1+w.heldCount/probeDivisor)*growth
}

// submissionHeap implements heap.Interface with the oldest submission first, and the expiring ones last.
type submissionHeap []*submission

func (h submissionHeap) Len() int         { return len(h) }
func (h submissionHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *submissionHeap) Push(pushed any) { *h = append(*h, pushed.(*submission)) }

func (h submissionHeap) Less(i, j int) bool {
	if h[i].isExpiring != h[j].isExpiring {
		return h[j].isExpiring
	}
	return h[i].sequence < h[j].sequence
}

func (h *submissionHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// sendBacklog sends the oldest waiting submissions while a node has space. Those of a route with a pending retry wait for that.
func (s *submitter) sendBacklog() {
	for now := time.Now(); len(s.backlog) > 0; {
		next := s.backlog[0]
		switch current := next.route; {
		case current == nil:
		case !next.isExpiring && s.isOverloaded(now) && next.transfer.GetExpiryTime().Before(s.blockTime.Add(2*s.hedging.delay)):
			next.isExpiring = true
			heap.Fix(&s.backlog, 0)
			continue
		case current.retry.isPending():
			current.postponed = append(current.postponed, next)
		case !s.findSpace(next, now):
			s.blockedAt = now
			s.armQueueTimer()
			return
		default:
			if next.sendCount > 0 {
				s.stats.ResentCount++
			}
			next.isWaiting = false
			s.sendToEntry(next)
			s.scheduleRoute(current)
		}
		heap.Pop(&s.backlog)
	}
}

// findSpace moves the route of next to a preferred node if its own has no space, and reports whether it has one with space.
func (s *submitter) findSpace(next *submission, now time.Time) bool {
	current := next.route
	if current.entry.hasSpace(next, now) {
		return true
	}
	s.rankNodes(now)
	preferred := s.entries.preferred
	start := rand.N(max(1, len(preferred)))
	for offset := range preferred {
		if candidate := preferred[(start+offset)%len(preferred)]; candidate.hasSpace(next, now) && !candidate.isAvoided(now) {
			if candidate.attemptCount == 0 && now.Sub(current.entry.refusedAt) < probeInterval {
				// This node may be full too, or silent, so only results open its window.
				candidate.size = minWindow
			}
			current.entry, current.enteredAt = candidate, now
			return true
		}
	}
	return false
}
