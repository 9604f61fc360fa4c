package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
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

// handleExpiryClaim has the attempt's node prove that the transfer has expired. That permits signing
// again, so the threshold is at least DefaultThreshold.
func (s *submitter) handleExpiryClaim(claiming *attempt) {
	if s.client.skipProofs {
		s.finishAttempt(claiming, buildResult(StatusExpired, "", claiming.target))
		return
	}
	key := expiryClaimKey{claiming.target, max(claiming.submission.threshold, DefaultThreshold), claiming.submission.transfer.ExpiresAt}
	if s.expiryClaims[key] = append(s.expiryClaims[key], claiming); len(s.expiryClaims[key])%api.MaxExpiryQueryCount == 1 {
		go s.resolveExpiryClaims(key)
	}
}

// resolveExpiryClaims queries the first claims of key, once its node has space for a call.
func (s *submitter) resolveExpiryClaims(key expiryClaimKey) {
	key.claimant.expiryCalls <- struct{}{}
	defer func() { <-key.claimant.expiryCalls }()
	s.mutex.Lock()
	attempts := s.expiryClaims[key][:min(len(s.expiryClaims[key]), api.MaxExpiryQueryCount)]
	if s.expiryClaims[key] = s.expiryClaims[key][len(attempts):]; len(s.expiryClaims[key]) == 0 {
		delete(s.expiryClaims, key)
	}
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(s.client.lifetime, DefaultTimeout)
	defer cancel()
	transfers := convert.EncodeList(attempts, func(claiming **attempt) *Transfer { return &(*claiming).submission.transfer })
	absences, err := s.client.fetchAbsences(ctx, key.claimant, transfers, key.threshold)
	results := make([]Result, 0, len(attempts))
	var invalidIndexes []int
	if err == nil {
		invalidIndexes = s.client.findInvalidSignatures(transfers)
	}
	for index := 0; index < len(attempts) && err == nil; index++ {
		// A transfer with an invalid signature may be paid on another chain, so the caller must not sign it again.
		result := buildResult(StatusRefused, ReasonInvalidSignature, key.claimant)
		if !slices.Contains(invalidIndexes, index) {
			result, err = s.client.verifyAbsence(ctx, key, transfers[index], absences[index])
		}
		if err == nil {
			results = append(results, result)
		}
	}
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	if err != nil {
		err = fmt.Errorf("prove the reported expiry: %w", s.client.nodes.recordQueryError(key.claimant, err))
	}
	for index, claiming := range attempts {
		switch {
		case claiming.isClosed:
		case index < len(results):
			s.finishAttempt(claiming, results[index])
		default:
			s.handleProofError(claiming, err)
		}
	}
}

// fetchAbsences returns one unverified proof per transfer.
func (c *Client) fetchAbsences(ctx context.Context, target *node, transfers []*Transfer, threshold Percent) ([]api.ExpiryProof, error) {
	request := &bulrushv1.GetExpiryProofsRequest{ThresholdPercent: uint32(threshold)}
	for _, expired := range transfers {
		request.Transfers = append(request.Transfers, &bulrushv1.ExpiryQuery{Id: expired.ComputeID(c.network.ChainID).String(), ExpiresAt: expired.ExpiresAt})
	}
	response, err := callMethod(ctx, target, service.GetExpiryProofs, request)
	if err != nil {
		return nil, err
	}
	if count := len(response.GetProofs()); count != len(transfers) {
		return nil, markMalformed(fmt.Errorf("%d expiry proofs, expected %d", count, len(transfers)))
	}
	proofs, err := convert.DecodeList(response.GetProofs(), "proofs", convert.DecodeExpiryProof)
	return proofs, markMalformed(err)
}

// findInvalidSignatures checks transfers as one batch, and returns the indexes of those that their senders have not signed for this chain.
func (c *Client) findInvalidSignatures(transfers []*Transfer) []int {
	groups := make([][]chain.SignatureCheck, len(transfers))
	for index, signed := range transfers {
		groups[index] = []chain.SignatureCheck{(*transfer.Transfer)(signed).GetSignatureCheck(signed.ComputeID(c.network.ChainID))}
	}
	return sigverify.FindInvalid(c.verifier, groups)
}

// verifyAbsence requires that the signature of expired is valid.
func (c *Client) verifyAbsence(ctx context.Context, key expiryClaimKey, expired *Transfer, received api.ExpiryProof) (Result, error) {
	if received.Absence == nil {
		return Result{}, markMalformed(errOrdered)
	}
	proved, err := c.proveCommit(ctx, received.Height, key.threshold, key.claimant)
	if err != nil {
		return Result{}, err
	}
	if err := proof.VerifyExpiry(c.network.ChainID, &proved.commit, (*transfer.Transfer)(expired), received.Absence); err != nil {
		return Result{}, err
	}
	result := buildResult(StatusExpired, "", key.claimant)
	result.Height, result.Time, result.Threshold = received.Height, exportTime(proved.commit.Time), proved.threshold
	// An expiry permits a second payment, so a comparison does not suffice at any height.
	return result, c.verifyAncestry(ctx, &proved.commit, func() {})
}
