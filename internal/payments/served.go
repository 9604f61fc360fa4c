package payments

import (
	"cmp"
	"context"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// waitForReport waits until isReached is true. A node that is catching up or halted fails instead of waiting.
func (s *Service) waitForReport(ctx context.Context, isReached func(current *report) bool) error {
	var unavailable error
	err := s.reportChanged.WaitUntil(ctx, func() bool {
		current := s.report.Load()
		if isReached(current) {
			return true
		}
		unavailable = current.checkFollowing()
		return unavailable != nil
	})
	return cmp.Or(err, unavailable)
}

// GetFinalHeight implements api.DataBackend.
func (s *Service) GetFinalHeight(threshold chain.Percent) chain.Height {
	return s.report.Load().heights[threshold]
}

// GetLostHeight returns the height at which the node caught up after a loss of data, or 0.
func (s *Service) GetLostHeight() chain.Height { return s.report.Load().lostHeight }

// WaitForHeightStatus implements api.DataBackend.
func (s *Service) WaitForHeightStatus(ctx context.Context, threshold chain.Percent) (api.HeightStatus, error) {
	var current *report
	err := s.reportChanged.WaitUntil(ctx, func() bool {
		current = s.report.Load()
		return current.continuity != replica.ContinuityPending
	})
	switch {
	case err != nil || current.continuity == replica.ContinuityLostOffline:
		return api.HeightUnknown, err
	case !current.continuity.AllowsFinalHeight():
		return api.HeightUnknown, current.checkReadable()
	case current.getHeights(api.VerifiesProofs(ctx))[threshold] < current.lostHeight:
		// The final height is unknown for the same reason as the first block, which is before any transition.
		return api.HeightUnknown, cmp.Or[error](current.checkHeightReachable(1, threshold, api.VerifiesProofs(ctx)), errThresholdNotRegained)
	case !current.hasLastBlock && (current.continuity != replica.ContinuityVerified || current.refusalReason != ""):
		return api.HeightStale, nil
	}
	return api.HeightCurrent, nil
}

// WaitUntilFinal implements api.DataBackend. It returns an *api.UnavailableError
// as soon as the node stops following the chain, so that a stream moves to another node.
func (s *Service) WaitUntilFinal(ctx context.Context, height chain.Height, threshold chain.Percent) error {
	var limitErr error
	verifiesProofs := api.VerifiesProofs(ctx)
	err := s.waitForReport(ctx, func(current *report) bool {
		if current.getHeights(verifiesProofs)[threshold] >= height {
			return true
		} else if current.getUnavailableReason() == "" {
			limitErr = current.checkHeightReachable(height, threshold, verifiesProofs)
		}
		return limitErr != nil
	})
	return cmp.Or(err, limitErr)
}

// getReachedThreshold returns the threshold of a stored block that may be shown at threshold.
func (s *Service) getReachedThreshold(ctx context.Context, height chain.Height, threshold chain.Percent) (chain.Percent, error) {
	heights, err := s.report.Load().getHeights(api.VerifiesProofs(ctx)), s.checkRetained(height)
	if err == nil && height > heights[threshold] {
		err = fmt.Errorf("block %d is above the height %d that is final at %d%%: %w",
			height, heights[threshold], threshold, api.ErrNotFound)
	}
	if err != nil {
		return 0, cmp.Or(s.report.Load().checkReadable(), err)
	}
	return heights.GetThreshold(height), nil
}
