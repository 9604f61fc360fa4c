package payments

import (
	"cmp"
	"context"
	"errors"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// newBlockCount is the number of times that the final height must rise. The first rise may
// be a block that another node had reported before the call.
const newBlockCount = 2

// WaitForNewBlocks implements api.DataBackend. It waits for at most api.DefaultTimeout.
func (s *Service) WaitForNewBlocks(ctx context.Context) error {
	const lowestThreshold = 1
	waitContext, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
	defer cancel()
	height, remainingCount := s.GetFinalHeight(lowestThreshold), newBlockCount
	reason := s.report.Load().refusalReason
	err := s.reportChanged.WaitUntil(waitContext, func() bool {
		if latestHeight := s.GetFinalHeight(lowestThreshold); latestHeight > height {
			height, remainingCount = latestHeight, remainingCount-1
		}
		// Like an accepted transfer, a call that has begun outlasts a brief loss of the quorum.
		reason = cmp.Or(reason, s.report.Load().getUnavailableReason())
		return reason != "" || remainingCount == 0
	})
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		reason = api.ReasonNoQuorum
	}
	if reason != "" {
		return &api.UnavailableError{Reason: reason}
	}
	return err
}
