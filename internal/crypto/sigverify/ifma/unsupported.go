//go:build !amd64

package ifma

import "github.com/bulrush-network/bulrush/internal/chain"

// GetBatchFunction returns nil, because only amd64 processors have AVX-512 IFMA.
func GetBatchFunction(...chain.PublicKey) func(checks []chain.SignatureCheck) bool { return nil }
