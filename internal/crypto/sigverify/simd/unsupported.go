//go:build !amd64 || purego

package simd

import "github.com/bulrush-network/bulrush/internal/chain"

// IsSupported reports false, because this build has no kernels.
func (InstructionSet) IsSupported() bool { return false }

// NewBatchFunction requires a supported set, so this build never calls it.
func (set InstructionSet) NewBatchFunction(...chain.PublicKey) func(checks []chain.SignatureCheck) bool {
	panic("this build has no kernels for " + set)
}
