package client

import (
	"math/rand/v2"
	"time"
)

const (
	// immediateRetryCount is the number of failures after which a submission starts to back off.
	immediateRetryCount = 2
	maxBackoffShift     = 3
	// maxRetryAfter limits the retry hint of a node.
	maxRetryAfter = 2 * time.Second
	// A result earns retriesPerResult resends, or retriesPerResentResult if it needed a retry itself. So
	// the resends that fail are proportional to the network's throughput, and a backlog drains exponentially.
	retriesPerResult       = 0.125
	retriesPerResentResult = 1.5
)

// scheduleRetry is called when the latest copy of a submission has ended without a result.
func (s *submitter) scheduleRetry(retried *submission, retryAfter time.Duration) {
	now := time.Now()
	s.leaveEntry(retried, now)
	// Each node that has pruned the result earns an immediate retry, because only one node may be an archive.
	backoffCount := retried.retryCount - min(immediateRetryCount, len(s.client.nodes.nodes)-1) - len(retried.prunedNodes)
	if retried.retryCount++; backoffCount < 0 {
		s.moveToBacklog(retried)
		return
	}
	delay := max(s.retryDelay<<min(backoffCount, maxBackoffShift), min(retryAfter, maxRetryAfter))
	retried.entry = nil
	// Transfers that were refused together must not be retried together.
	s.retries.scheduleSubmission(retried, now.Add(delay+rand.N(delay/4+1)))
}

func (s *submitter) startRetries(now time.Time) {
	for due := s.retries.findDue(now); due != nil; due = s.retries.findDue(now) {
		s.retries.tokens--
		s.moveToBacklog(due)
	}
}

// recordSuccess follows a final or expired result. The first after an outage makes every retry due, at the pace of the tokens.
func (s *submitter) recordSuccess(finished *submission, now time.Time) {
	if finished.refusalCount > 0 {
		s.retries.tokens += retriesPerResentResult
	} else {
		s.retries.tokens += retriesPerResult
	}
	if now.Sub(s.progressAt) > s.retryDelay<<(maxBackoffShift-1) {
		for index := range s.retries.submissionQueue {
			s.retries.submissionQueue[index].key = 0
		}
	}
	s.progressAt = now
}
