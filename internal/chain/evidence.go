package chain

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// MinEvidenceSize is the smallest size of an encoded Evidence.
const MinEvidenceSize = 2 * (HeaderBodySize + MinHeaderFieldsSize)

// Evidence proves an equivocation: two different headers with the same era,
// creator and sequence. First has the lower id.
type Evidence struct {
	First, Second *Header
	// signer is nil, or the key that BindSigner has recorded. It is not encoded.
	signer *PublicKey
}

// NewEvidence orders and copies two conflicting headers, so that the evidence
// does not keep the units that contain them in memory.
func NewEvidence(first, second Header) *Evidence {
	if bytes.Compare(first.ID[:], second.ID[:]) > 0 {
		first, second = second, first
	}
	return &Evidence{First: &first, Second: &second}
}

// GetValidator returns the equivocator.
func (e *Evidence) GetValidator() ValidatorIndex { return e.First.Creator }

// GetEra returns the era of the equivocation.
func (e *Evidence) GetEra() Era { return e.First.Body.Era }

// Append appends the canonical encoding.
func (e *Evidence) Append(buffer []byte) []byte { return e.Second.Append(e.First.Append(buffer)) }

// ReadEvidence reads two headers in either order and fails unless they
// conflict. It does not check their signatures.
func ReadEvidence(reader *codec.Reader, network *Network) *Evidence {
	first, second := ReadHeader(reader, network), ReadHeader(reader, network)
	if first.ID == second.ID || first.Creator != second.Creator || first.Sequence != second.Sequence || first.Body.Era != second.Body.Era {
		reader.Failf("evidence headers %s and %s do not conflict", first.ID, second.ID)
	}
	return NewEvidence(*first, *second)
}

// GetKey returns the accused key: the one that had the validator's index in the era of the headers.
func (e *Evidence) GetKey(network *Network) *PublicKey {
	return network.FindByEra(e.GetEra()).Validators.GetKey(e.GetValidator())
}

// BindSigner returns a copy of evidence that was verified in network, which applies in no epoch that would accuse another key.
// The equivocator chooses the era of the headers, and can name one in which its index has the key of its successor.
func (e *Evidence) BindSigner(network *Network) *Evidence {
	return &Evidence{First: e.First, Second: e.Second, signer: e.GetKey(network)}
}

// AppliesIn reports whether the evidence is against a key of the epoch network, or against one that an operator
// has just rotated. So a rotation is no escape from a ban, and a key that leaks later bans nobody.
func (e *Evidence) AppliesIn(network *Network) bool {
	key, validator := *e.GetKey(network), e.GetValidator()
	return key != VacantKey && (e.signer == nil || *e.signer == key) && (key == *network.Validators.GetKey(validator) ||
		(slices.Contains(network.RotatedIndexes, validator) && key == network.Previous.Validators.Keys[validator]))
}

// AppendSignatureChecks appends the checks of both signatures. They fail unless the evidence applies in network.
func (e *Evidence) AppendSignatureChecks(checks []SignatureCheck, network *Network) []SignatureCheck {
	if !e.AppliesIn(network) {
		return e.appendChecksOfKey(checks, &VacantKey)
	}
	return e.appendChecksOfKey(checks, e.GetKey(network))
}

func (e *Evidence) appendChecksOfKey(checks []SignatureCheck, key *PublicKey) []SignatureCheck {
	return append(checks, e.First.getCheckOfKey(key), e.Second.getCheckOfKey(key))
}

// Verify checks both signatures of decoded evidence, which may be of any epoch up to network.
func (e *Evidence) Verify(network *Network, verifier Verifier) error {
	if !verifier.VerifyAll(e.appendChecksOfKey(nil, e.GetKey(network))) {
		return fmt.Errorf("%w: evidence against validator %d has a bad signature", ErrInvalid, e.GetValidator())
	}
	return nil
}
