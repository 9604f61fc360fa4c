package comparison

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/ifma"
)

// ed25519Scheme sends the first bytesPerUnit of each signature: all 64, or 32 and one aggregate scalar.
type ed25519Scheme struct {
	bytesPerUnit int
	signers      []*keys.PrivateKey
	publicKeys   []chain.PublicKey
	verifier     chain.Verifier
	aggregator   ifma.HalfAggregator
}

const halfSignatureSize = len(chain.Signature{}) / 2

// NewFull returns the scheme of the node.
func NewFull(validatorCount int) Scheme { return newEd25519Scheme(validatorCount, 2*halfSignatureSize) }

// NewHalfAggregated returns half-aggregated Ed25519. It needs AVX-512 IFMA.
func NewHalfAggregated(validatorCount int) Scheme {
	return newEd25519Scheme(validatorCount, halfSignatureSize)
}

func newEd25519Scheme(validatorCount, bytesPerUnit int) Scheme {
	scheme := &ed25519Scheme{bytesPerUnit: bytesPerUnit}
	for range validatorCount {
		signer := keys.Generate()
		scheme.signers, scheme.publicKeys = append(scheme.signers, signer), append(scheme.publicKeys, signer.GetPublicKey())
	}
	scheme.verifier, scheme.aggregator = sigverify.New(scheme.publicKeys...), ifma.NewHalfAggregator(scheme.publicKeys)
	return scheme
}

func buildMessage(confirmation Confirmation) []byte {
	return chain.BuildSigningMessage(chain.DomainUnitSignature, confirmation.UnitID)
}

// buildCheck pads signaturePrefix with zeros.
func (s *ed25519Scheme) buildCheck(confirmation Confirmation, signaturePrefix []byte) chain.SignatureCheck {
	signature := new(chain.Signature)
	copy(signature[:], signaturePrefix)
	return chain.SignatureCheck{Key: &s.publicKeys[confirmation.Creator], Message: buildMessage(confirmation), Signature: signature}
}

func (s *ed25519Scheme) SignShare(confirmation Confirmation) []byte {
	signature := s.signers[confirmation.Creator].Sign(buildMessage(confirmation))
	return signature[:]
}

func (s *ed25519Scheme) CollectShares(confirmations []Confirmation, shares [][]byte) (valid []Confirmation, encoded []byte) {
	groups := make([][]chain.SignatureCheck, len(shares))
	for index, share := range shares {
		groups[index] = []chain.SignatureCheck{s.buildCheck(confirmations[index], share)}
	}
	invalid := sigverify.FindInvalid(s.verifier, groups)
	var checks []chain.SignatureCheck
	for index, share := range shares {
		if !slices.Contains(invalid, index) {
			valid, checks = append(valid, confirmations[index]), append(checks, groups[index][0])
			encoded = append(encoded, share[:s.bytesPerUnit]...)
		}
	}
	if s.bytesPerUnit == halfSignatureSize {
		scalar := s.aggregator.AggregateScalars(checks)
		encoded = append(encoded, scalar[:]...)
	}
	return valid, encoded
}

func (s *ed25519Scheme) VerifyBundle(confirmations []Confirmation, encoded []byte) bool {
	checks := make([]chain.SignatureCheck, len(confirmations))
	for index, confirmation := range confirmations {
		checks[index], encoded = s.buildCheck(confirmation, encoded[:s.bytesPerUnit]), encoded[s.bytesPerUnit:]
	}
	if s.bytesPerUnit == halfSignatureSize {
		return s.aggregator.VerifyAggregate(checks, (*[32]byte)(encoded))
	}
	return s.verifier.VerifyAll(checks)
}
