package sigverify

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/simd"
)

// RootSumBlockBytes is the unit of root sums. Package simd defines their format.
const RootSumBlockBytes = simd.RootSumBlockBytes

// RootSumVerifier is a verifier that can replace most square roots of a batch by 8 bytes each. Every verifier of this package is one.
type RootSumVerifier interface {
	chain.Verifier
	// VerifyWithRootSums is VerifyAll. rootSums may be any bytes, and changes only the time.
	VerifyWithRootSums(checks []chain.SignatureCheck, rootSums []byte) bool
	// AppendRootSums appends up to maxBlockCount blocks of root sums of checks, and possibly none.
	// It is fast if a verifier of NewRetaining has recently seen the checks.
	AppendRootSums(buffer []byte, checks []chain.SignatureCheck, maxBlockCount int) []byte
}

// CountMaxRootSumBlocks returns the most blocks that AppendRootSums appends for checkCount checks.
func CountMaxRootSumBlocks(checkCount int) int { return simd.CountMaxRootSumBlocks(checkCount) }

// NewRetaining is New for signatures that this node may later put into a payload.
func NewRetaining() chain.Verifier {
	retaining := New().(*verifier)
	if retaining.set != "" {
		retaining.verifyBatch = retaining.set.NewRetainingBatchFunction()
	}
	return retaining
}

// AppendRootSums implements RootSumVerifier.
func (v *verifier) AppendRootSums(buffer []byte, checks []chain.SignatureCheck, maxBlockCount int) []byte {
	if v.set == "" {
		return buffer
	}
	return v.set.AppendRootSums(buffer, checks, maxBlockCount)
}

// verifyEquation is verifyBatch with root sums.
func (v *verifier) verifyEquation(checks []chain.SignatureCheck, rootSums []byte) bool {
	if v.set == "" || len(rootSums) == 0 {
		return v.verifyBatch(checks)
	}
	return v.set.VerifyWithRootSums(checks, rootSums)
}
