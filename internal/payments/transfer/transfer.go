// Package transfer defines the signed transfer, its outcome and the Merkle tree
// that commits to the outcomes of one block. Nodes and clients share it.
package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/shabatch"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// MaxAmount limits amounts, fees, balances and the total supply, so that each is an exact JSON number.
	MaxAmount = 1<<53 - 1
	// MaxNonce limits nonces for the same reason.
	MaxNonce = 1<<53 - 1
	// MaxExpiry limits ExpiresAt to the range of block times.
	MaxExpiry = uint64(types.MaxTimestamp) / 1000
	// Size is the size of an encoded Transfer.
	Size = signedFieldsSize + len(chain.Signature{})
	// SigningMessageSize is the size of the message that the sender signs.
	SigningMessageSize = 1 + len(chain.Hash{})

	signedFieldsSize    = 2*len(chain.PublicKey{}) + 4*8 + 1 + types.MaxReferenceSize
	idPreimageSize      = 1 + len(chain.Hash{}) + signedFieldsSize
	nonceIDPreimageSize = 1 + len(chain.Hash{}) + 2*len(chain.PublicKey{}) + 2*8
)

// Transfer moves Amount from Sender to Recipient, at most once and only before ExpiresAt.
type Transfer types.Transfer

// SigningMessage is the storage for chain.BuildSigningMessage(chain.DomainTransferSignature, id).
type SigningMessage [SigningMessageSize]byte

// HasNonce reports whether the transfer has the format of rules versions 0 and 1, which signs only Sender,
// Recipient, Amount and Nonce. Such transfers exist in stored blocks and proofs, and cannot be submitted.
func (t *Transfer) HasNonce() bool { return t.ExpiresAt == 0 }

// IsExpired reports whether no block at or after blockTime can execute the transfer.
func (t *Transfer) IsExpired(blockTime chain.Timestamp) bool {
	return blockTime.ToSeconds() >= t.ExpiresAt
}

// IsEarly reports whether the transfer's window of windowSeconds begins after blockTime.
func (t *Transfer) IsEarly(blockTime chain.Timestamp, windowSeconds uint64) bool {
	return blockTime.ToSeconds()+windowSeconds < t.ExpiresAt
}

// ComputeID returns the SHA-256 digest of the byte chain.DomainPaymentID, chainID
// and the encoding without its signature.
func (t *Transfer) ComputeID(chainID chain.Hash) chain.Hash {
	var preimage [idPreimageSize]byte
	return sha256.Sum256(t.appendIDPreimage(preimage[:0], &chainID))
}

// ComputeIDs sets ids[i] to the id of getTransfer(i). HasNonce must be the same for all. It is faster than ComputeID in a loop.
func ComputeIDs(ids []chain.Hash, chainID chain.Hash, getTransfer func(index int) *Transfer) {
	size := idPreimageSize
	if len(ids) != 0 && getTransfer(0).HasNonce() {
		size = nonceIDPreimageSize
	}
	shabatch.HashMessages(ids, size, func(index int, preimage []byte) { getTransfer(index).appendIDPreimage(preimage[:0], &chainID) })
}

func (t *Transfer) appendIDPreimage(buffer []byte, chainID *chain.Hash) []byte {
	if t.HasNonce() {
		buffer = t.appendPayment(append(append(buffer, chain.DomainTransferID), chainID[:]...))
		return binary.BigEndian.AppendUint64(buffer, t.Nonce)
	}
	return t.appendSignedFields(append(append(buffer, chain.DomainPaymentID), chainID[:]...))
}

// Sign sets Signature and returns the id. The signer must hold the key of Sender.
func (t *Transfer) Sign(chainID chain.Hash, signer chain.Signer) chain.Hash {
	id := t.ComputeID(chainID)
	t.Signature = signer.Sign(chain.BuildSigningMessage(chain.DomainTransferSignature, id))
	return id
}

// GetSignatureCheck returns the check for the transfer with the given id. The check points into t.
func (t *Transfer) GetSignatureCheck(id chain.Hash) chain.SignatureCheck {
	return t.FillSignatureCheck(id, new(SigningMessage))
}

// FillSignatureCheck is GetSignatureCheck without an allocation: it writes the signed message to message.
func (t *Transfer) FillSignatureCheck(id chain.Hash, message *SigningMessage) chain.SignatureCheck {
	message[0] = chain.DomainTransferSignature
	copy(message[1:], id[:])
	key := &t.Sender
	if *key == TreasuryAddress {
		key = &spendPublicKey
	}
	return chain.SignatureCheck{Key: key, Message: message[:], Signature: &t.Signature}
}

// IsInRange reports whether every number is within its limit. A transfer that is out of range cannot enter a block.
func (t *Transfer) IsInRange() bool {
	return t.Amount <= MaxAmount && t.MaxFee <= MaxAmount && t.ExpiresAt <= MaxExpiry && t.Nonce <= MaxNonce
}

// IsExecutable reports whether the transfer can enter a block of rules version 2: it is in range, and has an expiry and an amount.
func (t *Transfer) IsExecutable() bool { return t.IsInRange() && !t.HasNonce() && t.Amount != 0 }

// GetKey returns the key of the transfer with the given id.
func (t *Transfer) GetKey(id chain.Hash) Key { return Key{ExpiresAt: t.ExpiresAt, ID: id} }

// Append appends the canonical encoding of a transfer without a nonce: Sender, Recipient, Amount, PaymentID,
// ExpiresAt, MaxFee, the size of Reference in one byte, Reference padded with zeros, and Signature.
func (t *Transfer) Append(buffer []byte) []byte {
	return append(t.appendSignedFields(buffer), t.Signature[:]...)
}

func (t *Transfer) appendPayment(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer, t.Sender[:]...), t.Recipient[:]...), t.Amount)
}

var referencePadding [types.MaxReferenceSize]byte

func (t *Transfer) appendSignedFields(buffer []byte) []byte {
	buffer = slices.Grow(buffer, signedFieldsSize)[:len(buffer)+signedFieldsSize]
	// Constant offsets and local copies compile to single moves. This runs for every transfer of every block.
	fields, sender, recipient := (*[signedFieldsSize]byte)(buffer[len(buffer)-signedFieldsSize:]), t.Sender, t.Recipient
	*(*chain.PublicKey)(fields[0:]), *(*chain.PublicKey)(fields[32:]) = sender, recipient
	binary.BigEndian.PutUint64(fields[64:], t.Amount)
	binary.BigEndian.PutUint64(fields[72:], t.PaymentID)
	binary.BigEndian.PutUint64(fields[80:], t.ExpiresAt)
	binary.BigEndian.PutUint64(fields[88:], t.MaxFee)
	fields[96], *(*[types.MaxReferenceSize]byte)(fields[97:]) = byte(t.Reference.Len()), referencePadding
	_, _ = t.Reference.AppendText(fields[97:97])
	return buffer
}

// Read reads the output of Append. The reader fails unless the transfer is in range and has an expiry.
func Read(reader *codec.Reader) (t Transfer) {
	reader.ReadInto(t.Sender[:])
	reader.ReadInto(t.Recipient[:])
	t.Amount, t.PaymentID, t.ExpiresAt, t.MaxFee = reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64()
	size, padded := int(reader.ReadUint8()), reader.ReadBytes(types.MaxReferenceSize)
	reader.ReadInto(t.Signature[:])
	switch {
	case reader.Err() != nil:
	case size > len(padded) || !slices.Equal(padded[size:], referencePadding[size:]):
		reader.Failf("transfer has a reference of %d bytes, expected at most %d and zeros after it", size, len(padded))
	case t.HasNonce() || !t.IsInRange():
		reader.Failf("transfer has amount %d, max_fee %d and expires_at %d, expected at most %d for the first two and 1 to %d for the last",
			t.Amount, t.MaxFee, t.ExpiresAt, uint64(MaxAmount), MaxExpiry)
	default:
		if err := t.Reference.UnmarshalText(padded[:size]); err != nil {
			reader.Failf("%v", err)
		}
	}
	return t
}
