package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/types"
)

// Transfer moves Amount from Sender to Recipient, at most once and only before ExpiresAt. A Wallet fills and signs one.
type Transfer types.Transfer

// GetExpiryTime returns ExpiresAt in UTC.
func (t *Transfer) GetExpiryTime() time.Time { return time.Unix(int64(t.ExpiresAt), 0).UTC() }

// validateFields returns an error for a transfer that no block can hold.
func (t *Transfer) validateFields() error {
	switch {
	case t.ExpiresAt == 0 || t.Nonce != 0:
		return fmt.Errorf("the transfer's ExpiresAt is %d and Nonce is %d, expected an expiry, which replaces the nonce; see Wallet", t.ExpiresAt, t.Nonce)
	case t.Amount == 0 || !t.IsInRange():
		return fmt.Errorf("the transfer's Amount is %d, MaxFee is %d and ExpiresAt is %d, expected 1 to %d, at most that, and at most %d",
			t.Amount, t.MaxFee, t.ExpiresAt, uint64(MaxAmount), transfer.MaxExpiry)
	default:
		return nil
	}
}

// ComputeID returns the hash of chainID and of every field but Signature.
func (t *Transfer) ComputeID(chainID Hash) Hash { return (*transfer.Transfer)(t).ComputeID(chainID) }

// IsInRange reports whether every number is within its limit.
func (t *Transfer) IsInRange() bool { return (*transfer.Transfer)(t).IsInRange() }

// Append appends the canonical encoding, which docs/api.md defines.
func (t *Transfer) Append(buffer []byte) []byte { return (*transfer.Transfer)(t).Append(buffer) }

// Sign sets Signature and returns the id. key must be that of Sender.
func (t *Transfer) Sign(chainID Hash, key *Key) Hash {
	return (*transfer.Transfer)(t).Sign(chainID, key.private)
}

// SignWith is Sign for any Ed25519 signer, such as a hardware module. It passes the signer
// the unhashed message with crypto.Hash(0), and verifies the signature against Sender.
func (t *Transfer) SignWith(chainID Hash, signer crypto.Signer) (Hash, error) {
	if key, isKey := signer.(*Key); isKey && key.GetPublicKey() == t.Sender {
		return t.Sign(chainID, key), nil // A verification would triple the cost.
	}
	id := t.ComputeID(chainID)
	message := chain.BuildSigningMessage(chain.DomainTransferSignature, id)
	signature, err := signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return id, fmt.Errorf("sign transfer %s: %w", id, err)
	}
	if !ed25519.Verify(t.Sender[:], message, signature) {
		return id, fmt.Errorf("the signer's signature of transfer %s is not valid for sender %s", id, t.Sender)
	}
	t.Signature = Signature(signature)
	return id, nil
}

func (c *Client) hasValidSignature(signed *Transfer, id Hash) bool {
	return c.verifier.VerifyAll([]chain.SignatureCheck{(*transfer.Transfer)(signed).GetSignatureCheck(id)})
}

// Outcome is the effect of a final transfer. It is 0 for a transfer that is not final.
type Outcome = types.Outcome

// Each outcome costs the fee; only Applied moves the amount.
const (
	Applied             = types.Applied
	InsufficientFunds   = types.InsufficientFunds
	BelowMinimumBalance = types.BelowMinimumBalance
	AccountLimitReached = types.AccountLimitReached
)
