package chain

// Signer signs with one private key. Signing is deterministic.
type Signer interface {
	Sign(message []byte) Signature
}

// SignatureCheck is one signature to verify.
type SignatureCheck struct {
	Key       *PublicKey
	Message   []byte
	Signature *Signature
}

// Verifier checks Ed25519 signatures under ZIP-215 rules. It is safe for concurrent use.
type Verifier interface {
	// VerifyAll reports whether every check is valid. It is true for no checks.
	VerifyAll(checks []SignatureCheck) bool
}

// BuildSigningMessage returns the bytes that are signed for digest in domain.
func BuildSigningMessage(domain Domain, digest Hash) []byte {
	return append(append(make([]byte, 0, 1+len(digest)), domain), digest[:]...)
}
