package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// maxExpiryCallCount limits the open GetExpiryProofs calls of the submitter to one node.
const maxExpiryCallCount = 8

var errOrdered = errors.New("the node states that the transfer was ordered")

// expiryClaimKey groups the claims that one query serves. A node prunes the transfers of one second together.
type expiryClaimKey struct {
	claimant  *node
	threshold Percent
	expiresAt uint64
}

// expiryGroup holds attempts whose node has reported an expiry. It grows until its query starts.
type expiryGroup struct {
	attempts []*attempt
}

// handleExpiryClaim has the attempt's node prove that the transfer has expired. That permits signing
// again, so the threshold is at least DefaultThreshold.
func (s *submitter) handleExpiryClaim(claiming *attempt) {
	current := claiming.submission
	if s.client.skipProofs {
		s.finishAttempt(claiming, buildResult(StatusExpired, "", claiming.target))
		return
	}
	key := expiryClaimKey{claiming.target, max(current.threshold, DefaultThreshold), current.transfer.ExpiresAt}
	group := s.expiryGroups[key]
	if group == nil || len(group.attempts) == api.MaxExpiryQueryCount {
		group = new(expiryGroup)
		s.expiryGroups[key] = group
		go s.resolveExpiryGroup(key, group)
	}
	group.attempts = append(group.attempts, claiming)
}

func (s *submitter) resolveExpiryGroup(key expiryClaimKey, group *expiryGroup) {
	key.claimant.expiryCalls <- struct{}{}
	defer func() { <-key.claimant.expiryCalls }()
	s.mutex.Lock()
	if s.expiryGroups[key] == group {
		delete(s.expiryGroups, key)
	}
	attempts := slices.DeleteFunc(group.attempts, func(claiming *attempt) bool { return claiming.isClosed })
	s.mutex.Unlock()
	if len(attempts) == 0 {
		return
	}
	transfers := make([]*Transfer, len(attempts))
	for index, claiming := range attempts {
		transfers[index] = &claiming.submission.transfer
	}
	ctx, cancel := context.WithTimeout(s.client.lifetime, DefaultTimeout)
	defer cancel()
	results, err := s.client.proveExpiries(ctx, key.claimant, transfers, key.threshold)

	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	var failed failure
	if err != nil {
		failed = s.recordUnprovedExpiry(key.claimant, convert.DecodeError(err))
	}
	for index, claiming := range attempts {
		switch {
		case claiming.isClosed:
		case index < len(results):
			s.finishAttempt(claiming, results[index])
		default:
			s.handleFailure(claiming, failed)
		}
	}
}

// recordUnprovedExpiry updates the record of a node that has reported an expiry and then caused err.
func (s *submitter) recordUnprovedExpiry(claimant *node, err error) failure {
	failed := failure{status: StatusUnknown, reason: ReasonUnreachable, err: fmt.Errorf("prove the reported expiry: %w", err)}
	switch _, isPruned := errors.AsType[*PrunedError](err); {
	case isPruned:
		failed.reason = ReasonPruned
	case errors.Is(err, errOrdered), errors.Is(err, ErrInvalid) && !errors.Is(err, errNoCertificate):
		s.client.nodes.recordInvalidResponse(claimant)
		failed.reason = ReasonInvalidProof
	default:
		claimant.recordFault(unreachableAvoidance)
	}
	return failed
}

// fetchAbsences returns one unverified proof per transfer.
func (c *Client) fetchAbsences(ctx context.Context, target *node, transfers []*Transfer, threshold Percent) ([]api.ExpiryProof, error) {
	request := &bulrushv1.GetExpiryProofsRequest{ThresholdPercent: uint32(threshold)}
	for _, expired := range transfers {
		request.Transfers = append(request.Transfers, &bulrushv1.ExpiryQuery{Id: expired.ComputeID(c.network.ChainID).String(), ExpiresAt: expired.ExpiresAt})
	}
	response, err := callMethod(ctx, target.getService().GetExpiryProofs, request)
	if err != nil {
		return nil, err
	}
	if count := len(response.GetProofs()); count != len(transfers) {
		return nil, markMalformed(fmt.Errorf("%d expiry proofs, expected %d", count, len(transfers)))
	}
	proofs, err := convert.DecodeList(response.GetProofs(), "proofs", convert.DecodeExpiryProof)
	return proofs, markMalformed(err)
}

// proveExpiries returns the results of a prefix of transfers, and an error unless that is all of them.
func (c *Client) proveExpiries(ctx context.Context, target *node, transfers []*Transfer, threshold Percent) (results []Result, _ error) {
	proofs, err := c.fetchAbsences(ctx, target, transfers, threshold)
	if err != nil {
		return nil, err
	}
	for index, received := range proofs {
		if signed := transfers[index]; !c.hasValidSignature(signed, signed.ComputeID(c.network.ChainID)) {
			// The transfer may be paid on another chain, so the caller must not sign it again.
			results = append(results, buildResult(StatusRefused, ReasonInvalidSignature, target))
			continue
		}
		if received.Absence == nil {
			return results, errOrdered
		}
		proved, err := c.proveCommit(ctx, received.Height, threshold, target, nil)
		if err == nil {
			err = proof.VerifyExpiry(c.network.ChainID, &proved.commit, (*transfer.Transfer)(transfers[index]), received.Absence)
		}
		if err != nil {
			return results, err
		}
		result := buildResult(StatusExpired, "", target)
		result.Height, result.Time, result.Threshold = received.Height, exportTime(proved.commit.Time), proved.threshold
		results = append(results, result)
	}
	return results, nil
}
