// Package transfer defines the signed transfer, its outcome and the Merkle tree
// that commits to the outcomes of one block. Nodes and clients share it.
package transfer

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/shabatch"
)

const (
	// MaxAmount limits amounts, balances and the total supply, so that each is an exact JSON number.
	MaxAmount = 1<<53 - 1
	// MaxNonce limits nonces for the same reason.
	MaxNonce = 1<<53 - 1
	// Size is the size of an encoded Transfer.
	Size = signedFieldsSize + len(chain.Signature{})
	// SigningMessageSize is the size of the message that the sender signs.
	SigningMessageSize = 1 + len(chain.Hash{})

	signedFieldsSize = 2*len(chain.PublicKey{}) + 8 + 8
	idPreimageSize   = 1 + len(chain.Hash{}) + signedFieldsSize
)

// Transfer moves Amount from Sender to Recipient. A sender's first Nonce is 0.
type Transfer struct {
	Sender    chain.PublicKey
	Recipient chain.PublicKey
	Amount    uint64
	Nonce     uint64
	Signature chain.Signature
}

// SigningMessage is the storage for chain.BuildSigningMessage(chain.DomainTransferSignature, id).
type SigningMessage [SigningMessageSize]byte

// ComputeID returns the SHA-256 digest of the byte chain.DomainTransferID, chainID,
// Sender, Recipient, Amount and Nonce. It does not cover the signature.
func (t *Transfer) ComputeID(chainID chain.Hash) chain.Hash {
	var preimage [idPreimageSize]byte
	t.fillIDPreimage(preimage[:], &chainID)
	return sha256.Sum256(preimage[:])
}

// ComputeIDs sets ids[i] to the id of getTransfer(i). It is faster than ComputeID in a loop.
func ComputeIDs(ids []chain.Hash, chainID chain.Hash, getTransfer func(index int) *Transfer) {
	shabatch.HashMessages(ids, idPreimageSize, func(index int, preimage []byte) { getTransfer(index).fillIDPreimage(preimage, &chainID) })
}

func (t *Transfer) fillIDPreimage(preimage []byte, chainID *chain.Hash) {
	t.appendSignedFields(append(append(preimage[:0], chain.DomainTransferID), chainID[:]...))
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
	return chain.SignatureCheck{Key: &t.Sender, Message: message[:], Signature: &t.Signature}
}

// IsInRange reports whether Amount and Nonce are within MaxAmount and MaxNonce.
// A transfer that is out of range cannot enter a block.
func (t *Transfer) IsInRange() bool { return t.Amount <= MaxAmount && t.Nonce <= MaxNonce }

// Append appends the canonical encoding: Sender, Recipient, Amount, Nonce and Signature.
func (t *Transfer) Append(buffer []byte) []byte {
	return append(t.appendSignedFields(buffer), t.Signature[:]...)
}

func (t *Transfer) appendSignedFields(buffer []byte) []byte {
	buffer = append(append(buffer, t.Sender[:]...), t.Recipient[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, t.Amount), t.Nonce)
}

// Read reads one transfer. The reader fails unless the transfer is in range.
func Read(reader *codec.Reader) (t Transfer) {
	reader.ReadInto(t.Sender[:])
	reader.ReadInto(t.Recipient[:])
	t.Amount, t.Nonce = reader.ReadUint64(), reader.ReadUint64()
	reader.ReadInto(t.Signature[:])
	if !t.IsInRange() {
		reader.Failf("transfer has amount %d and nonce %d, expected at most %d for each", t.Amount, t.Nonce, uint64(MaxAmount))
	}
	return t
}
