package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Transfer moves Amount from Sender to Recipient, at most once and only before ExpiresAt. A Wallet fills and signs one.
type Transfer struct {
	// Sender is the paying account.
	Sender Address `json:"sender"`
	// Recipient is the receiving account. An amount of at least Parameters.MinimumBalance creates it.
	Recipient Address `json:"recipient"`
	// Amount is 1 to MaxAmount.
	Amount uint64 `json:"amount"`
	// PaymentID is random, so that equal payments have different ids.
	PaymentID uint64 `json:"payment_id,string"`
	// ExpiresAt is the first second, since the Unix epoch, in which no block can execute the transfer.
	ExpiresAt uint64 `json:"expires_at"`
	// MaxFee is the highest fee that the sender accepts.
	MaxFee uint64 `json:"max_fee"`
	// Nonce is set only in a transfer from before rules version 2. Its ExpiresAt is 0, and it cannot be submitted.
	Nonce uint64 `json:"nonce,omitempty"`
	// Signature is set by Sign or SignWith.
	Signature Signature `json:"signature"`
	// Reference is the sender's text for the recipient.
	Reference Reference `json:"reference"`
}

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
type Outcome uint8

// Each outcome costs the fee; only Applied moves the amount.
const (
	// Applied means that the amount moved.
	Applied Outcome = iota + 1
	// InsufficientFunds means that the amount exceeds what the sender can spend.
	InsufficientFunds
	// BelowMinimumBalance means that the recipient has no account and the amount is too small to create one.
	BelowMinimumBalance
	// AccountLimitReached means that the recipient has no account and the account table is full.
	AccountLimitReached
)

const noOutcomeName = "none"

// String returns the name that the API uses, such as "applied", or "none" for 0.
func (o Outcome) String() string {
	if o == 0 {
		return noOutcomeName
	}
	return transfer.Outcome(o).String()
}

// MarshalText returns the result of String.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (o *Outcome) UnmarshalText(text []byte) error {
	if string(text) == noOutcomeName {
		*o = 0
		return nil
	}
	return (*transfer.Outcome)(o).UnmarshalText(text)
}
