package api

import "context"

// VerifiesProofsHeader has the value "true" in the requests of a client that proves each result from its own anchor.
// For such a call, the transitions since the node's anchor do not limit the thresholds.
const VerifiesProofsHeader = "Bulrush-Verifies-Proofs"

type verifiesProofsKey struct{}

// WithVerifiesProofs returns a context for which VerifiesProofs returns verifiesProofs.
func WithVerifiesProofs(ctx context.Context, verifiesProofs bool) context.Context {
	if VerifiesProofs(ctx) == verifiesProofs {
		return ctx
	}
	return context.WithValue(ctx, verifiesProofsKey{}, verifiesProofs)
}

// VerifiesProofs reports whether the call of ctx has VerifiesProofsHeader.
func VerifiesProofs(ctx context.Context) bool { return ctx.Value(verifiesProofsKey{}) == true }
