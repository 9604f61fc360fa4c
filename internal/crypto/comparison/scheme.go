// Package comparison implements three encodings of the signatures of a bundle, for the benchmarks
// of journal/bundle-signatures.md. It is a separate module, so that the node does not depend on a
// pairing library.
package comparison

import "github.com/bulrush-network/bulrush/internal/chain"

// Confirmation is the signed content of one unit.
type Confirmation struct {
	Creator          int
	BodyHash, UnitID chain.Hash
}

// Scheme is the signature work of one round, for the keys of a fixed validator set.
type Scheme interface {
	// SignShare returns the bytes that the creator sends to the leader.
	SignShare(confirmation Confirmation) []byte
	// CollectShares is the leader's step. It returns the confirmations whose shares are valid, and
	// the signature bytes of their bundle.
	CollectShares(confirmations []Confirmation, shares [][]byte) (valid []Confirmation, encoded []byte)
	// VerifyBundle is each receiver's step.
	VerifyBundle(confirmations []Confirmation, encoded []byte) bool
}
