package transfer

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// RandomizedSigner returns another valid signature of message at each call.
type RandomizedSigner interface {
	SignRandomized(message []byte) chain.Signature
}

// GetSignaturePrefix returns the first 8 bytes of Signature, which distinguish two signatures of one id.
func (t *Transfer) GetSignaturePrefix() uint64 { return binary.BigEndian.Uint64(t.Signature[:]) }

// HasRetryMark reports whether the signer of a randomized signature could not exclude
// that the transfer repeats another program's payment. Nodes ignore the mark.
func HasRetryMark(signature chain.Signature) bool { return signature[0] == 0 }

// SignRandomized sets a unique Signature for which HasRetryMark equals mayBeRetry, and returns the id.
// The mark takes 256 signatures on average. Selecting by a public byte reveals nothing about the key.
func (t *Transfer) SignRandomized(chainID chain.Hash, signer RandomizedSigner, mayBeRetry bool) chain.Hash {
	id := t.ComputeID(chainID)
	for message := chain.BuildSigningMessage(chain.DomainTransferSignature, id); ; {
		if t.Signature = signer.SignRandomized(message); HasRetryMark(t.Signature) == mayBeRetry {
			return id
		}
	}
}
