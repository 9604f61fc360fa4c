package client

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"io"

	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

// Key is an Ed25519 private key in memory. It implements crypto.Signer and is safe for concurrent use.
type Key struct {
	private *keys.PrivateKey
}

// LoadKey reads a key file that `bulrush keygen` or Key.Save wrote.
func LoadKey(path string) (*Key, error) {
	private, err := keys.Load(path)
	if err != nil {
		return nil, err
	}
	return &Key{private}, nil
}

// GenerateKey returns a new random key.
func GenerateKey() *Key { return &Key{keys.Generate()} }

// DeriveKey returns the key of an RFC 8032 seed.
func DeriveKey(seed [32]byte) *Key { return &Key{keys.FromSeed(seed)} }

// GetPublicKey returns the address of the key's account.
func (k *Key) GetPublicKey() Address { return k.private.GetPublicKey() }

// Save writes a key file that only its owner can read. It fails if path exists.
func (k *Key) Save(path string) error { return k.private.Save(path) }

// ToEd25519 returns the key in the standard library's form. The caller must not modify it.
func (k *Key) ToEd25519() ed25519.PrivateKey { return k.private.ToEd25519() }

// String names the public key only, so that formatting a key never prints the seed.
func (k *Key) String() string { return k.private.String() }

// Public implements crypto.Signer. It returns an ed25519.PublicKey.
func (k *Key) Public() crypto.PublicKey { return k.ToEd25519().Public() }

// Sign implements crypto.Signer, as ed25519.PrivateKey does.
func (k *Key) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return k.ToEd25519().Sign(random, message, options)
}

// GetSignerAddress returns the address of the account that signer controls.
func GetSignerAddress(signer crypto.Signer) (Address, error) {
	key, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(key) != ed25519.PublicKeySize {
		return Address{}, fmt.Errorf("the signer's public key has type %T, expected an ed25519.PublicKey of %d bytes",
			signer.Public(), ed25519.PublicKeySize)
	}
	return Address(key), nil
}

// ValidateAddress returns an error for an address that no key can have: one that is of small
// order or not a canonical point of the curve. That detects about half of all mistyped addresses.
func ValidateAddress(address Address) error { return sigverify.ValidatePublicKey(address) }
