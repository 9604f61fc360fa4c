package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/types"
)

// ErrUnknownRecipient is wrapped by the error for a recipient in hex that has no account.
var ErrUnknownRecipient = errors.New("hex has no checksum, so it is accepted only for an account that exists")

// FormatAddress returns address in Bech32m, with the prefix of the network.
func (n *Network) FormatAddress(address Address) string {
	return types.FormatAddress(n.ChainID, address)
}

// ParseAddress parses the result of FormatAddress, or 64 hex digits. For a recipient, use Client.ResolveRecipient.
func (n *Network) ParseAddress(text string) (Address, error) {
	address, _, err := parseAddress(n.ChainID, n.PredecessorChainID, text)
	return address, err
}

// parseAddress accepts the prefix of the predecessor too, so that an export invalidates no published address.
func parseAddress(chainID, predecessorChainID Hash, text string) (address Address, isHex bool, err error) {
	address, isHex, err = types.ParseAddressOrHex(chainID, text)
	if errors.Is(err, types.ErrOtherNetwork) && predecessorChainID != (Hash{}) {
		if inherited, inheritedErr := types.ParseAddress(predecessorChainID, text); inheritedErr == nil {
			return inherited, false, nil
		}
	}
	return address, isHex, err
}

// ResolveRecipient parses an address that a person has entered, and refuses every change of one character.
// A Bech32m address needs no query. For 64 hex digits, it checks with HasAccounts that the account exists.
func (c *Client) ResolveRecipient(ctx context.Context, text string) (Address, error) {
	address, isHex, err := parseAddress(c.network.ChainID, c.network.PredecessorChainID, text)
	if err == nil {
		err = validateRecipient(address)
	}
	if err != nil || !isHex {
		return address, err
	}
	switch exists, err := c.HasAccounts(ctx, []Address{address}); {
	case slices.Contains(exists, true):
		return address, nil
	case err != nil:
		return Address{}, fmt.Errorf("check that %s has an account: %w", address, err)
	}
	return Address{}, fmt.Errorf("%s has no account: %w; ask the recipient for the address that starts with %s1",
		address, ErrUnknownRecipient, types.DeriveAddressPrefix(c.network.ChainID))
}

func validateRecipient(address Address) error {
	if err := ValidateAddress(address); err != nil {
		return fmt.Errorf("no key has the recipient's address: %w", err)
	}
	return nil
}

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
