package payments

import (
	"cmp"
	"context"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// getServedHeights returns the blocks that clients may see. A node that is catching up or
// halted serves those that a stored certificate covers, since its network may never return.
func (s *Service) getServedHeights() *chain.FinalHeights {
	current := s.report.Load()
	if current.getUnavailableReason() == "" {
		return &current.heights
	}
	heights := new(chain.FinalHeights)
	for threshold, certificate := range current.certificates {
		if certificate != nil {
			heights[threshold] = certificate.Commit.Height
		}
	}
	if latest := s.store.GetLatestCertificate(); latest != nil {
		heights.RaiseHeight(latest.Commit.Height, latest.GetThreshold(s.config.Network.Validators))
	}
	return heights
}

// waitForReport waits until isReached is true. A node that is catching up or halted fails instead of waiting.
func (s *Service) waitForReport(ctx context.Context, isReached func(current *report) bool) error {
	var unavailable error
	err := s.reportChanged.WaitUntil(ctx, func() bool {
		current := s.report.Load()
		if isReached(current) {
			return true
		}
		unavailable = current.checkReadable()
		return unavailable != nil
	})
	return cmp.Or(err, unavailable)
}

// GetFinalHeight implements api.DataBackend.
func (s *Service) GetFinalHeight(threshold chain.Percent) chain.Height {
	return s.getServedHeights()[threshold]
}

// WaitUntilFinal implements api.DataBackend. It returns an *api.UnavailableError
// as soon as the node stops following the chain, so that a stream moves to another node.
func (s *Service) WaitUntilFinal(ctx context.Context, height chain.Height, threshold chain.Percent) error {
	return s.waitForReport(ctx, func(*report) bool { return s.GetFinalHeight(threshold) >= height })
}

// getReachedThreshold returns the threshold of a stored block that may be shown at threshold.
func (s *Service) getReachedThreshold(height chain.Height, threshold chain.Percent) (chain.Percent, error) {
	heights, err := s.getServedHeights(), s.checkRetained(height)
	if err == nil && height > heights[threshold] {
		err = fmt.Errorf("block %d is above the height %d that is final at %d%%: %w",
			height, heights[threshold], threshold, api.ErrNotFound)
	}
	if err != nil {
		return 0, cmp.Or(s.report.Load().checkReadable(), err)
	}
	return heights.GetThreshold(height), nil
}
