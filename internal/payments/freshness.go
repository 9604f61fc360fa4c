package payments

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// newBlockCount is the number of times that the final height must rise. The first rise may
// be a block that another node had reported before the call.
const newBlockCount = 2

const (
	lowestThreshold = 1
	// maxBacklogDelay is below the 2 s for which clients wait for a second node.
	maxBacklogDelay = 1500 * time.Millisecond
)

// recordRise must be called when the final height rises. If the node was cut off or paused since the previous
// rise, the next ones are the backlog of that interval, which gets as long to drain.
// That estimate matters while validators of earlier releases count toward ConfirmReads.
func (r *report) recordRise(now time.Time) {
	if !r.riseTime.IsZero() {
		if endTime := now.Add(min(now.Sub(r.riseTime), maxBacklogDelay)); endTime.After(r.backlogEndTime) {
			r.backlogEndTime = endTime
		}
	}
	r.riseTime = now
}

// GetPendingRead implements freshness.ReadQueue.
func (s *Service) GetPendingRead() uint64 {
	if sequence := s.readSequence.Load(); s.openReadCount.Load() != 0 && sequence > s.report.Load().confirmedReadSequence {
		return sequence
	}
	return 0
}

// ConfirmReads implements freshness.ReadQueue.
func (s *Service) ConfirmReads(sequence uint64) {
	s.updateReport(func(next *report) { next.confirmedReadSequence = max(next.confirmedReadSequence, sequence) })
}

// requestConfirmation returns the sequence that ConfirmReads must reach.
func (s *Service) requestConfirmation() uint64 {
	if s.config.OnPendingRead == nil {
		return 0
	}
	defer s.config.OnPendingRead()
	return s.readSequence.Add(1)
}

// WaitForNewBlocks implements api.DataBackend. It waits for at most api.DefaultTimeout.
func (s *Service) WaitForNewBlocks(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
	defer cancel()
	height, remainingCount := s.GetFinalHeight(lowestThreshold), newBlockCount
	reason := s.report.Load().refusalReason
	if reason != "" {
		return &api.UnavailableError{Reason: reason}
	}
	s.openReadCount.Add(1)
	defer s.openReadCount.Add(-1)
	sequence := s.requestConfirmation()
	var backlogEndTime time.Time
	err := s.reportChanged.WaitUntil(waitContext, func() bool {
		if latestHeight := s.GetFinalHeight(lowestThreshold); latestHeight > height {
			if remainingCount == newBlockCount {
				backlogEndTime = s.report.Load().backlogEndTime
			}
			height, remainingCount = latestHeight, remainingCount-1
		}
		// Like an accepted transfer, a call that has begun outlasts a brief loss of the quorum.
		reason = cmp.Or(reason, s.report.Load().getUnavailableReason())
		return reason != "" || remainingCount == 0
	})
	if delay := time.Until(backlogEndTime); err == nil && reason == "" && delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err == nil && reason == "" {
		// The node may have noticed meanwhile that it is behind.
		err = s.reportChanged.WaitUntil(waitContext, func() bool {
			current := s.report.Load()
			reason = current.getUnavailableReason()
			return reason != "" || (current.refusalReason == "" && current.confirmedReadSequence >= sequence)
		})
	}
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		reason = api.ReasonNoQuorum
	}
	if reason != "" {
		return &api.UnavailableError{Reason: reason}
	}
	return err
}
