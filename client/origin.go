package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
)

// VerifyOrigin takes the result of submitting a transfer from SignRandomized, and returns it unchanged unless it is
// the final result of another payment with the same id. That happens if the nonce was outdated, and
// yields ReasonStaleNonce. A Wallet calls it by itself.
//
// A block with the deterministic signature of Sign holds either a retry with an explicit nonce or another payment.
// If isRetry is set, because the transfer was submitted before, that counts as this payment.
// Otherwise the result is StatusUnknown with ReasonNonceConflict.
func (c *Client) VerifyOrigin(ctx context.Context, result Result, key *Key, isRetry bool) Result {
	signed := result.Transfer
	if result.Status != StatusFinal || result.signaturePrefix == (*transfer.Transfer)(&signed).GetSignaturePrefix() {
		return result
	}
	deterministic := signed
	deterministic.Sign(c.network.ChainID, key)
	if signed == deterministic || !c.hasValidSignature(&signed, result.ID) {
		return result
	}
	replaced := c.buildRefusal(signed, ReasonStaleNonce, nil)
	replaced.Node, replaced.NodeIndex, replaced.SendCount = result.Node, result.NodeIndex, result.SendCount
	switch signature, err := c.readOrderedSignature(ctx, &result); {
	case err != nil:
		replaced.Status, replaced.Reason = StatusUnknown, ReasonInvalidProof
		replaced.Err = fmt.Errorf("block %d may hold another payment with this id, and its signature could not be read: %w", result.Height, err)
	case signature == signed.Signature, signature == deterministic.Signature && isRetry:
		return result
	case signature == deterministic.Signature:
		replaced.Status, replaced.Reason, replaced.ConflictID = StatusUnknown, ReasonNonceConflict, result.ID
		replaced.Err = fmt.Errorf("another program signed this id too, and its transfer is %s at height %d; "+
			"sign the payment again only if that was not a retry of it", result.Outcome, result.Height)
	default:
		replaced.ConflictID = result.ID
	}
	return replaced
}

// readOrderedSignature returns the signature that the block of a final result holds.
func (c *Client) readOrderedSignature(ctx context.Context, result *Result) (Signature, error) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	policy := queryPolicy{preferred: new(atomic.Pointer[node])}
	if index := slices.IndexFunc(c.nodes.nodes, func(member *node) bool { return member.url == result.Node }); index >= 0 {
		policy.preferred.Store(c.nodes.nodes[index])
	}
	return runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (Signature, error) {
		request := &bulrushv1.GetProofRequest{Id: result.ID.String(), ThresholdPercent: 1, AcceptSummitProof: true}
		response, err := target.getService().GetProof(ctx, connect.NewRequest(request))
		if err != nil {
			return Signature{}, err
		}
		ordered := result.Transfer
		err = convert.ParseField(&ordered.Signature, response.Msg.GetEntry().GetEntry().GetTransfer().GetSignature(), "signature")
		if err == nil && !c.hasValidSignature(&ordered, result.ID) {
			err = fmt.Errorf("the signature of transfer %s is invalid", result.ID)
		}
		return ordered.Signature, markMalformed(err)
	})
}

func (c *Client) hasValidSignature(signed *Transfer, id Hash) bool {
	return c.verifier.VerifyAll([]chain.SignatureCheck{(*transfer.Transfer)(signed).GetSignatureCheck(id)})
}
