package client

import (
	"errors"
	"math"
	"time"
)

// Transfers for which no node has space wait in one backlog, and leave it oldest first, whatever their sender.
// Each result makes space for the next, so an overloaded node gets few transfers that it must refuse.
// One that was never sent and would expire or time out in a node's pool is refused. It would use capacity and bring no payment or no result.
// Transfers that had expired at their start need no space in a pool, and can wait for the rebuild of a seal. They have a separate backlog and separate windows.

const (
	// The limits of nodeWindow.size. maxWindow is below the number of open transfers that a node allows a stream.
	minWindow, maxWindow = 32, 28000
	// A node may have initialWindow attempts whatever its size, except after a timeout and in an overload, in which it may be full or silent.
	initialWindow = 4096
	// maxNodeAttemptCount limits both windows of a node together, and is also below that number.
	maxNodeAttemptCount = maxWindow + initialWindow
	// maxWindowGrowth is the factor by which a window grows per latency.
	maxWindowGrowth = 3
	// One retry delay after a refusal, a node gets one in probeDivisor more transfers than
	// it held then. That excess grows about eight times in each further delay.
	probeDivisor = 8
	// Whatever it has refused, a node gets pooledBlockCount times what the last block took from it, so a pool that runs empty is soon refilled.
	pooledBlockCount = 2
	// The network counts as overloaded for blockedDuration after no node had space for the backlog.
	blockedDuration = 500 * time.Millisecond
)

// errExpiredUnsent is the Result.Err of a transfer that the Send methods replace.
var errExpiredUnsent = errors.New("the transfer's lifetime passed before a node had space for it")

// nodeWindow limits the open attempts at one node. The submitter's mutex guards it.
type nodeWindow struct {
	attemptCount, size int
	timedOutAt         time.Time
	// At refusedAt the node lacked capacity, and asked for a wait of retryDelay. heldCount was then countUnreported.
	refusedAt  time.Time
	heldCount  int
	retryDelay time.Duration
	// reportedCount of the attempts have a provisional result. takenCount of those results were for takenHeight, the last.
	reportedCount, takenCount int
	takenHeight               Height
}

// countUnreported returns the number of attempts that may still wait for a block. If the others also kept
// their space, the node's pool would run empty whenever proofs are late.
func (w *nodeWindow) countUnreported() int { return w.attemptCount - w.reportedCount }

// recordProvisionalResult follows the first one of an attempt. A false one gains a node nothing beyond size, which only proofs raise.
func (w *nodeWindow) recordProvisionalResult(height Height) {
	if height != w.takenHeight {
		w.takenHeight, w.takenCount = height, 0
	}
	w.reportedCount++
	w.takenCount++
	w.heldCount = max(w.heldCount, pooledBlockCount*w.takenCount)
}

// backlogQueue holds the submissions that wait for a node with space. None had any at blockedAt.
type backlogQueue struct {
	submissionQueue
	blockedAt time.Time
}

// isBlocked also reports an overload after at, if that is in the past.
func (q *backlogQueue) isBlocked(at time.Time) bool { return at.Sub(q.blockedAt) < blockedDuration }

func (s *submitter) getBacklog(member *submission) *backlogQueue {
	if member.wasExpired {
		return &s.expiredBacklog
	}
	return &s.backlog
}

func (s *submitter) countBacklogItems() int { return s.backlog.Len() + s.expiredBacklog.Len() }

func (n *node) getWindow(member *submission) *nodeWindow {
	if member.wasExpired {
		return &n.expiredWindow
	}
	return &n.nodeWindow
}

func (n *node) countAttempts() int { return n.attemptCount + n.expiredWindow.attemptCount }

// recordResult scales the window that an attempt was sent in to a latency of two thirds of its timeout. It never shrinks the window.
func (w *nodeWindow) recordResult(finished *attempt, now time.Time) {
	growth := min(float64(finished.submission.timeout/3*2)/float64(now.Sub(finished.startedAt)+1), maxWindowGrowth)
	w.size = max(w.size, min(int(growth*float64(finished.windowPosition)), maxWindow))
}

// recordTimeout halves the window that an attempt was sent in. The node still holds the transfer, so it must make no space for another.
func (w *nodeWindow) recordTimeout(late *attempt) {
	w.size, w.timedOutAt = min(w.size, max(late.windowPosition/2, minWindow)), time.Now()
}

// hasSpace ignores refusals for a submission with a refusal limit, which would otherwise end only at its timeout.
func (w *nodeWindow) hasSpace(next *submission, now time.Time, isOverloaded bool) bool {
	if w.attemptCount >= w.size && (isOverloaded || w.attemptCount >= initialWindow || now.Sub(w.timedOutAt) < maxHedgeDelay) {
		return false
	}
	if w.refusedAt.IsZero() || next.maxRefusals > 0 || w.countUnreported() < w.heldCount {
		return true
	}
	growth := (math.Exp2(3*float64(now.Sub(w.refusedAt))/float64(w.retryDelay)) - 1) / 7
	return float64(w.countUnreported()+1-w.heldCount) <= float64(1+w.heldCount/probeDivisor)*growth
}

func (s *submitter) isOverloaded(now time.Time) bool { return s.backlog.isBlocked(now) }

// recordOverload counts a refusal for lack of capacity. A node that holds transfers keeps its rank, because its share of the blocks follows its use.
func (s *submitter) recordOverload(refused *attempt, retryAfter time.Duration) {
	target, window := refused.target, refused.getWindow()
	window.refusedAt, window.heldCount = time.Now(), window.countUnreported()
	window.retryDelay = max(s.retryDelay, min(retryAfter, maxRetryAfter), s.hedging.median/2)
	if target.countAttempts() == 0 {
		target.recordSample(s.knownHeight, entryTimes{s.hedging.delay, s.hedging.delay / 3}, s.hedging.median)
	}
}

func (s *submitter) moveToBacklog(waiting *submission) {
	waiting.entry, waiting.suspect = nil, nil
	s.getBacklog(waiting).moveSubmission(waiting, waiting.sequence)
}

func (s *submitter) isExpiring(checked *submission) bool {
	return checked.transfer.GetExpiryTime().Before(s.blockTime.Add(2 * s.hedging.delay))
}

// isExpired only selects a backlog, so it can use the local clock until the client has read a block time.
func (s *submitter) isExpired(checked *submission, now time.Time) bool {
	if reading, _ := s.client.chainClock.getReading(); !reading.readAt.IsZero() {
		now = reading.estimatePresent()
	}
	expiryTime := checked.transfer.GetExpiryTime()
	return !expiryTime.After(now) || !expiryTime.After(s.blockTime)
}

// hadExpiredAtStart corrects isExpired by the block time of a later result, since the local clock may be slow.
func (s *submitter) hadExpiredAtStart(checked *submission, now time.Time) bool {
	return !checked.transfer.GetExpiryTime().After(s.blockTime.Add(checked.getStartTime().Sub(now)))
}

// hasExpiredUnsent reports whether the lifetime of ended has passed in the backlog, so that no node has seen it.
func (s *submitter) hasExpiredUnsent(ended *submission) bool {
	return ended.sendCount == 0 && !ended.wasExpiring && (s.isExpiring(ended) || s.isExpired(ended, time.Now()))
}

func (s *submitter) sendBacklog(now time.Time) {
	s.sendQueue(&s.backlog, now)
	s.sendQueue(&s.expiredBacklog, now)
}

// sendQueue sends the oldest submissions of queue while a node has space.
func (s *submitter) sendQueue(queue *backlogQueue, now time.Time) {
	for next := queue.findFirst(math.MaxInt64); next != nil; next = queue.findFirst(math.MaxInt64) {
		if next.sendCount == 0 && !next.wasExpired && s.hadExpiredAtStart(next, now) {
			next.wasExpired, next.wasExpiring = true, true
			s.moveToBacklog(next)
			continue
		}
		if next.sendCount == 0 && queue.isBlocked(now) && ((!next.wasExpiring && s.isExpiring(next)) || next.deadline.Sub(now) < min(s.hedging.delay, next.timeout/4*3)) {
			s.finishSubmission(next, buildResult(StatusRefused, ReasonOverloaded, nil))
			continue
		}
		target, isFirstSend := s.findSpace(next, now), next.sendCount == 0
		if target == nil {
			queue.blockedAt = now
			return
		}
		if s.sendToEntry(next, target, now); !isFirstSend {
			s.stats.ResentCount++
		}
		for used := []*node{target}; isFirstSend && len(used) < min(s.fanOut, len(s.client.nodes.nodes)); {
			used = append(used, s.entries.selectEntry(now, time.Time{}, used...))
			s.sendCopy(next, used[len(used)-1], now)
		}
	}
}

// findSpace returns the target of next if that has space. Otherwise it moves the route to a preferred node with space, or returns nil.
func (s *submitter) findSpace(next *submission, now time.Time) *node {
	hasSpace := func(candidate *node) bool {
		return candidate.countAttempts() < maxNodeAttemptCount && candidate.getWindow(next).hasSpace(next, now, s.getBacklog(next).isBlocked(now))
	}
	if target := s.selectTarget(next, now); hasSpace(target) {
		return target
	}
	s.rankNodes(now)
	found := findUsableNode(s.entries.preferred, now, hasSpace)
	if found != nil {
		next.route.entry, next.route.enteredAt = found, now
	}
	return found
}
