package chain

import (
	"bytes"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// MinEvidenceSize is the smallest size of an encoded Evidence.
const MinEvidenceSize = 2 * (HeaderBodySize + MinHeaderFieldsSize)

// Evidence proves an equivocation: two different headers with the same era,
// creator and sequence. First has the lower id.
type Evidence struct {
	First, Second *Header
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

// AppendSignatureChecks appends the checks of both signatures.
func (e *Evidence) AppendSignatureChecks(checks []SignatureCheck, validators *ValidatorSet) []SignatureCheck {
	return append(checks, e.First.GetSignatureCheck(validators), e.Second.GetSignatureCheck(validators))
}

// Verify checks both signatures of decoded evidence.
func (e *Evidence) Verify(network *Network, verifier Verifier) error {
	if !verifier.VerifyAll(e.AppendSignatureChecks(nil, network.Validators)) {
		return fmt.Errorf("%w: evidence against validator %d has a bad signature", ErrInvalid, e.GetValidator())
	}
	return nil
}
