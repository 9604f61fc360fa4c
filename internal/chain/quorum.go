package chain

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// ValidatorSignature is one validator's signature.
type ValidatorSignature struct {
	Signer    ValidatorIndex
	Signature Signature
}

// QuorumSignatures are a quorum's endorsements of one digest, in ascending order of signer.
type QuorumSignatures []ValidatorSignature

// AppendSignatureChecks appends the check of each signature over digest.
func (q QuorumSignatures) AppendSignatureChecks(checks []SignatureCheck, validators *ValidatorSet, digest Hash) []SignatureCheck {
	message := BuildSigningMessage(DomainEndorsement, digest)
	for index := range q {
		checks = append(checks, SignatureCheck{Key: &validators.Keys[q[index].Signer], Message: message, Signature: &q[index].Signature})
	}
	return checks
}

// Append appends the canonical encoding.
func (q QuorumSignatures) Append(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(q))
	for index := range q {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(q[index].Signer)), q[index].Signature[:]...)
	}
	return buffer
}

// ReadQuorumSignatures fails unless the signers are ascending and form a quorum. It does not check the signatures.
func ReadQuorumSignatures(reader *codec.Reader, validators *ValidatorSet) QuorumSignatures {
	signatures := make(QuorumSignatures, reader.ReadCount(validators.Len(), 2+len(Signature{})))
	var weight Weight
	for index := range signatures {
		signatures[index].Signer = validators.ReadIndex(reader)
		reader.ReadInto(signatures[index].Signature[:])
		if index > 0 && signatures[index].Signer <= signatures[index-1].Signer {
			reader.Failf("signer %d is repeated or out of order", signatures[index].Signer)
		}
		weight += validators.Weights[signatures[index].Signer]
	}
	if !validators.IsQuorum(weight) {
		reader.Failf("%d signers of weight %d are not a quorum", len(signatures), weight)
	}
	return signatures
}
