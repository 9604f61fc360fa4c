package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

var errAmbiguousSignature = errors.New("the payload has two signatures of the id, and either may have been executed")

// VerifyOrigin turns the result of an id into the result of a payment. A Wallet calls it by itself.
//
// Equal payments with one nonce share an id, so a payment from SignRandomized is identified by its signature. The id belongs
// to the signature that the block executed. For a final result, that signature decides:
//
//   - That of result.Transfer: the result is unchanged.
//   - Another randomized one: StatusRefused with ReasonStaleNonce.
//   - That of Sign or SignPossibleRetry, which may be a retry of this payment
//     or another payment: StatusUnknown with ReasonNonceConflict.
//   - Not proved before ctx ends, or within DefaultTimeout if ctx has no deadline: StatusUnknown.
//
// The block's payload proves the signature.
// A transfer from Sign stands for its id, and its result is unchanged.
// key is nil for an external signer. Every other signature then yields ReasonNonceConflict.
func (c *Client) VerifyOrigin(ctx context.Context, result Result, key *Key) Result {
	signed := result.Transfer
	if result.Status != StatusFinal || (c.skipProofs && result.hasMatchingPrefix()) {
		return result
	}
	deterministic := signed
	if key != nil {
		if deterministic.Sign(c.network.ChainID, key); signed == deterministic {
			return result
		}
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
	}
	replaced := buildUndecidedResult(result)
	switch signature, err := c.proveOrderedSignature(ctx, result); {
	case errors.Is(err, errAmbiguousSignature):
		replaced.ConflictID, replaced.Err = result.ID, err
	case err != nil:
		replaced.Reason = getPayloadFailureReason(err)
		replaced.Err = fmt.Errorf("a transfer with this id is %s at height %d, but no node proved that it is this payment: %w", result.Outcome, result.Height, err)
	case signature == signed.Signature:
		return result
	case key == nil || signature == deterministic.Signature || transfer.HasRetryMark(signature):
		replaced.ConflictID = result.ID
		replaced.Err = fmt.Errorf("a transfer with this id and another signature is %s at height %d; "+
			"sign the payment again only if that was not another attempt of it", result.Outcome, result.Height)
	default:
		replaced.Status, replaced.Reason, replaced.ConflictID = StatusRefused, ReasonStaleNonce, result.ID
	}
	return replaced
}

// buildUndecidedResult returns an unknown result with ReasonNonceConflict for the submission of final.
func buildUndecidedResult(final Result) Result {
	replaced := buildResult(StatusUnknown, ReasonNonceConflict, nil)
	replaced.ID, replaced.Transfer = final.ID, final.Transfer
	replaced.Node, replaced.NodeIndex, replaced.SendCount = final.Node, final.NodeIndex, final.SendCount
	return replaced
}

// MarkPossiblyAccepted must be called if another submission of the transfer may have been accepted.
// It changes a refusal to StatusUnknown, unless a proof shows that another transfer consumed the nonce.
func (r *Result) MarkPossiblyAccepted() {
	if r.Status == StatusRefused && r.Reason != ReasonStaleNonce {
		r.Status = StatusUnknown
	}
}

func (r *Result) hasMatchingPrefix() bool {
	return r.signaturePrefix == (*transfer.Transfer)(&r.Transfer).GetSignaturePrefix()
}

func getPayloadFailureReason(err error) Reason {
	switch _, isPruned := errors.AsType[*PrunedError](err); {
	case isPruned:
		return ReasonNoncePruned
	case errors.Is(err, ErrInvalid):
		return ReasonInvalidProof
	case errors.Is(err, context.Canceled), errors.Is(err, errClosed):
		return ReasonCanceled
	case errors.Is(err, context.DeadlineExceeded):
		return ReasonTimeout
	default:
		return GetFailureReason(err)
	}
}

// proveOrderedSignature returns the signature that the block of a final result executed for its id.
func (c *Client) proveOrderedSignature(ctx context.Context, result Result) (Signature, error) {
	payload, err := c.waitForPayload(ctx, result)
	if err != nil {
		return Signature{}, err
	}
	var ordered Signature
	// Of adjacent entries with one id, only the first can be executed. Another entry between them can make a later one executable.
	candidate, isFound, isAdjacent := result.Transfer, false, true
	for _, entry := range payload.listCandidates(result.Index) {
		if ctx.Err() != nil {
			return Signature{}, context.Cause(ctx)
		}
		candidate.Signature = entry.Signature
		hasEqualFields := entry.Amount == candidate.Amount && entry.Nonce == candidate.Nonce && (entry.Sender == candidate.Sender || entry.Sender == Address{})
		switch {
		case !hasEqualFields || !c.hasValidSignature(&candidate, result.ID):
			isAdjacent = !isFound
		case !isFound:
			ordered, isFound = entry.Signature, true
		case !isAdjacent && entry.Signature != ordered:
			return Signature{}, errAmbiguousSignature
		}
	}
	if !isFound {
		return Signature{}, fmt.Errorf("%w: the payload at height %d has no signature of transfer %s", ErrInvalid, result.Height, result.ID)
	}
	return ordered, nil
}

func (c *Client) hasValidSignature(signed *Transfer, id Hash) bool {
	return c.verifier.VerifyAll([]chain.SignatureCheck{(*transfer.Transfer)(signed).GetSignatureCheck(id)})
}
