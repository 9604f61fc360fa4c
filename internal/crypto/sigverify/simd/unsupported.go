//go:build !amd64 || purego

package simd

import "github.com/bulrush-network/bulrush/internal/chain"

// IsSupported reports false, because this build has no kernels.
func (InstructionSet) IsSupported() bool { return false }

// NewBatchFunction requires a supported set, so this build never calls it.
func (set InstructionSet) NewBatchFunction(...chain.PublicKey) func(checks []chain.SignatureCheck) bool {
	panic("this build has no kernels for " + set)
}

// NewRetainingBatchFunction requires a supported set.
func (set InstructionSet) NewRetainingBatchFunction() func(checks []chain.SignatureCheck) bool {
	return set.NewBatchFunction()
}

// VerifyWithRootSums requires a supported set.
func (set InstructionSet) VerifyWithRootSums(checks []chain.SignatureCheck, _ []byte) bool {
	return set.NewBatchFunction()(checks)
}

// AppendRootSums appends none, because this build has no kernels.
func (InstructionSet) AppendRootSums(buffer []byte, _ []chain.SignatureCheck, _ int) []byte {
	return buffer
}
