// Package keys holds Ed25519 private keys and their file format.
package keys

import (
	"crypto/ed25519"
	"crypto/rand"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// PrivateKey is an Ed25519 private key. It implements chain.Signer and is safe
// for concurrent use.
type PrivateKey struct {
	// getBytes is a function because package fmt prints the contents of any other unexported field.
	getBytes func() ed25519.PrivateKey
}

// Generate returns a new random key.
func Generate() *PrivateKey {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return FromSeed(seed)
}

// FromSeed derives a key from an RFC 8032 seed.
func FromSeed(seed [ed25519.SeedSize]byte) *PrivateKey {
	key := ed25519.NewKeyFromSeed(seed[:])
	return &PrivateKey{getBytes: func() ed25519.PrivateKey { return key }}
}

// Sign returns the deterministic signature of message.
func (k *PrivateKey) Sign(message []byte) chain.Signature {
	return chain.Signature(voi.Sign(voi.PrivateKey(k.getBytes()), message))
}

// GetPublicKey returns the public key.
func (k *PrivateKey) GetPublicKey() chain.PublicKey {
	return chain.PublicKey(k.getBytes()[ed25519.SeedSize:])
}

// ToEd25519 returns the key in the standard library's form. The caller must not modify it.
func (k *PrivateKey) ToEd25519() ed25519.PrivateKey { return k.getBytes() }

// String names the public key only, so that formatting a key never prints the seed.
func (k *PrivateKey) String() string { return "private key of " + k.GetPublicKey().String() }
