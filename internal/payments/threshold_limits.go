package payments

import (
	"context"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// getHeights returns the final heights for a caller. One that verifies proofs applies the limits of its own anchor.
func (r *report) getHeights(verifiesProofs bool) *chain.FinalHeights {
	if verifiesProofs {
		return &r.uncappedHeights
	}
	return &r.heights
}

// applyLimits derives next.heights, and reports whether the limits have changed.
func (s *Service) applyLimits(next *report) (hasChanged bool) {
	next.heights = next.uncappedHeights
	if s.config.GetLimits == nil {
		return false
	}
	limits := s.config.GetLimits()
	hasChanged, next.limits = limits != next.limits, limits
	next.heights = limits.CapHeights(next.heights)
	return hasChanged
}

// checkReachable returns an error that wraps membership.ErrThresholdUnreachable if a transition keeps the blocks above
// r.heights from threshold. It returns nil during the first era after that transition, whose certificates can raise it,
// and during the node's first requests for a heavier one.
func (r *report) checkReachable(threshold chain.Percent, verifiesProofs bool) error {
	entry := r.findLimitingTransition(threshold, verifiesProofs)
	if entry == nil {
		return nil
	}
	return fmt.Errorf("%w: the change to epoch %d is certified at only %d%%, so no block above height %d reaches %d%% from epoch %d; "+
		"use a lower threshold, or a later consensus.anchor in the node's configuration",
		membership.ErrThresholdUnreachable, entry.Network.Epoch, entry.Threshold, r.heights[threshold], threshold, r.limits.AnchorEpoch)
}

// checkHeightReachable is checkReachable for the block at height. A block before the limiting transition may
// have reached threshold by a certificate that the node has lost or missed, so only another node can serve it.
func (r *report) checkHeightReachable(height chain.Height, threshold chain.Percent, verifiesProofs bool) error {
	if entry := r.findLimitingTransition(threshold, verifiesProofs); entry != nil && r.mayLackCertificate(height, entry) {
		return fmt.Errorf("%w: the node has no proof at %d%% above height %d, and none follows the change to epoch %d; use another node or a lower threshold",
			errThresholdNotRegained, threshold, r.heights[threshold], entry.Network.Epoch)
	}
	return r.checkReachable(threshold, verifiesProofs)
}

// mayLackCertificate reports whether the block at height precedes the transition of entry, and the node has lost or missed its certificates.
func (r *report) mayLackCertificate(height chain.Height, entry *membership.Entry) bool {
	return height <= max(r.lostHeight, r.limits.MissedHeight) && height < entry.Network.FirstHeight
}

// findLimitingTransition returns the transition about which checkReachable fails, or nil.
func (r *report) findLimitingTransition(threshold chain.Percent, verifiesProofs bool) *membership.Entry {
	if verifiesProofs || r.limits == nil {
		return nil
	}
	entry, latest := r.limits.Transitions[threshold], r.certificates[0]
	if entry == nil || entry.Network.Epoch == r.limits.PendingEpoch || latest == nil || latest.Commit.Epoch < entry.Network.Epoch {
		return nil
	}
	if latest.Commit.Epoch == entry.Network.Epoch && latest.GetEra(entry.Network.Validators) <= entry.Network.FirstEra {
		return nil
	}
	return entry
}

// getLimitReason returns api.ReasonThresholdUnreachable if no further block can reach the threshold of owner, and otherwise "".
func (r *report) getLimitReason(owner *submission) api.Reason {
	if r.findLimitingTransition(owner.threshold, owner.verifiesProofs) == nil || r.getUnavailableReason() != "" {
		return ""
	}
	return api.ReasonThresholdUnreachable
}

// getHeightLimitReason is getLimitReason for a result at height, with the distinction of checkHeightReachable.
func (r *report) getHeightLimitReason(height chain.Height, owner *submission) api.Reason {
	reason := r.getLimitReason(owner)
	if reason != "" && r.mayLackCertificate(height, r.limits.Transitions[owner.threshold]) {
		return api.ReasonCatchingUp
	}
	return reason
}

// CheckOwnThreshold returns an error if a transition has ended finality at the node's threshold.
func (s *Service) CheckOwnThreshold() error {
	return s.report.Load().checkReachable(s.config.Threshold, false)
}

// GetFinalHeightForCaller implements api.DataBackend.
func (s *Service) GetFinalHeightForCaller(ctx context.Context, threshold chain.Percent) chain.Height {
	return s.report.Load().getHeights(api.VerifiesProofs(ctx))[threshold]
}
