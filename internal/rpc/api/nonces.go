package api

import "github.com/bulrush-network/bulrush/internal/payments/transfer"

// Reasons of the pool with nonces.
const (
	ReasonStaleNonce    Reason = "stale_nonce"
	ReasonNonceTooHigh  Reason = "nonce_too_high"
	ReasonNonceConflict Reason = "nonce_conflict"
	ReasonNoncePruned   Reason = "nonce_pruned"
)

// Conflict is the final transfer that consumed the nonce of a refused one.
type Conflict struct {
	Transfer transfer.Transfer
	Result   Result
}
