package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Transfer moves Amount from Sender to Recipient.
type Transfer struct {
	// Sender is the paying account.
	Sender Address
	// Recipient is the receiving account. An amount of at least Parameters.MinimumBalance creates it.
	Recipient Address
	// Amount is at most MaxAmount.
	Amount uint64
	// Nonce is the number of the sender's earlier transfers.
	Nonce uint64
	// Signature is set by Sign or SignWith.
	Signature Signature
}

// ComputeID returns the hash of chainID and of every field but Signature.
func (t *Transfer) ComputeID(chainID Hash) Hash { return (*transfer.Transfer)(t).ComputeID(chainID) }

// IsInRange reports whether Amount and Nonce are at most MaxAmount.
func (t *Transfer) IsInRange() bool { return (*transfer.Transfer)(t).IsInRange() }

// Append appends the canonical encoding of 144 bytes: the fields in order, with big-endian integers.
func (t *Transfer) Append(buffer []byte) []byte { return (*transfer.Transfer)(t).Append(buffer) }

// Sign sets Signature and returns the id. key must be that of Sender.
func (t *Transfer) Sign(chainID Hash, key *Key) Hash {
	return (*transfer.Transfer)(t).Sign(chainID, key.private)
}

// SignRandomized is Sign for a new payment. Its signature is unique, so that Client.VerifyOrigin
// can distinguish the payment from another one with the same id.
func (t *Transfer) SignRandomized(chainID Hash, key *Key) Hash {
	return (*transfer.Transfer)(t).SignRandomized(chainID, key.private, false)
}

// SignPossibleRetry is SignRandomized for a payment that may repeat an attempt whose signature is lost. If this signature is
// executed, VerifyOrigin gives that attempt ReasonNonceConflict, not ReasonStaleNonce. Verify this one's result without a key.
func (t *Transfer) SignPossibleRetry(chainID Hash, key *Key) Hash {
	return (*transfer.Transfer)(t).SignRandomized(chainID, key.private, true)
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

// Outcome is the effect of a final transfer. It is 0 for a transfer that is not final.
type Outcome uint8

// Each outcome consumes the nonce; only Applied moves funds.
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
