package payments

import (
	"context"
	"errors"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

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

// WaitForNewBlocks implements api.DataBackend. It returns once the read index has confirmed that the node holds
// every transfer that was final at the call, and waits for at most api.DefaultTimeout.
func (s *Service) WaitForNewBlocks(ctx context.Context) error {
	initial := s.report.Load()
	reason := initial.refusalReason
	if initial.hasLastBlock {
		return nil
	} else if reason != "" {
		return &api.UnavailableError{Reason: reason}
	}
	waitContext, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
	defer cancel()
	s.openReadCount.Add(1)
	defer s.openReadCount.Add(-1)
	sequence := s.readSequence.Add(1)
	s.config.OnPendingRead()
	err := s.reportChanged.WaitUntil(waitContext, func() bool {
		// Like an accepted transfer, a call that has begun outlasts a brief loss of the quorum.
		current := s.report.Load()
		reason = current.getUnavailableReason()
		return reason != "" || (current.refusalReason == "" && current.confirmedReadSequence >= sequence)
	})
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		reason = api.ReasonNoQuorum
	}
	if reason != "" {
		return &api.UnavailableError{Reason: reason}
	}
	return err
}
