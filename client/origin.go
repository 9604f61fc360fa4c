package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// VerifyOrigin takes the result of submitting a transfer from SignRandomized, and returns it unchanged unless it is
// the final result of another payment with the same id. That happens if the nonce was outdated, and
// yields ReasonStaleNonce. A Wallet calls it by itself.
//
// isRetry must be set unless the transfer was submitted for the first time. A block with the deterministic
// signature of Sign then counts as this payment, because a retry with an explicit nonce has that signature.
func (c *Client) VerifyOrigin(ctx context.Context, result Result, key *Key, isRetry bool) Result {
	signed := result.Transfer
	if result.signaturePrefix == 0 || result.signaturePrefix == (*transfer.Transfer)(&signed).GetSignaturePrefix() {
		return result
	}
	deterministic := signed
	deterministic.Sign(c.network.ChainID, key)
	if signed == deterministic || !c.hasValidSignature(&signed, result.ID) {
		return result
	}
	ordered, err := c.readOrderedTransfer(ctx, &result)
	if err == nil && (ordered == signed || (isRetry && ordered == deterministic)) {
		return result
	}
	replaced := c.buildRefusal(signed, ReasonStaleNonce, nil)
	replaced.Node, replaced.NodeIndex, replaced.SendCount = result.Node, result.NodeIndex, result.SendCount
	if err != nil {
		replaced.Status, replaced.Reason = StatusUnknown, ReasonInvalidProof
		replaced.Err = fmt.Errorf("block %d may hold another payment with this id, and could not be read: %w", result.Height, err)
	} else {
		replaced.ConflictID = result.ID
	}
	return replaced
}

// readOrderedTransfer returns the transfer of a final result with the signature that its block holds.
func (c *Client) readOrderedTransfer(ctx context.Context, result *Result) (Transfer, error) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	blocks := BlockRange{From: result.Height, To: result.Height, Threshold: min(result.Threshold, DefaultThreshold), WithTransfers: true}
	page, err := c.waitForPage(ctx, blocks, new(atomic.Pointer[node]))
	if err != nil {
		return Transfer{}, err
	}
	if entries := page[0].Entries; int(result.Index) < len(entries) {
		if ordered := (*Transfer)(entries[result.Index].Transfer); c.hasValidSignature(ordered, result.ID) {
			return *ordered, nil
		}
	}
	return Transfer{}, fmt.Errorf("%w: index %d has no valid signature of transfer %s", ErrInvalid, result.Index, result.ID)
}

func (c *Client) hasValidSignature(signed *Transfer, id Hash) bool {
	return c.verifier.VerifyAll([]chain.SignatureCheck{(*transfer.Transfer)(signed).GetSignatureCheck(id)})
}
