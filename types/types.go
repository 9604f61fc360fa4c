// Package types defines the scalar values that nodes and the Go client share.
// Package client has an alias of each, so a program need not import this package.
package types

import (
	"encoding/hex"
	"fmt"
)

type (
	// Hash is a 256-bit digest. Its text form is hex.
	Hash [32]byte
	// PublicKey is an Ed25519 public key. An account's address is its public key. Its text form is hex.
	PublicKey [32]byte
	// Signature is an Ed25519 signature. Its text form is hex.
	Signature [64]byte
	// ValidatorIndex is a validator's position in the set of one epoch.
	ValidatorIndex uint16
	// Weight is voting weight.
	Weight uint64
	// Era numbers the Highway instances from 0.
	Era uint64
	// Epoch numbers the runs of eras with one validator set and one set of parameters, from 0.
	Epoch uint32
	// Round numbers the rounds of one era from 0.
	Round uint32
	// Height numbers the blocks across eras. The genesis block has height 0.
	Height uint64
	// Percent is a finality threshold as a percentage of the total weight.
	Percent uint8
	// RulesVersion numbers the rule sets of the protocol from 0.
	RulesVersion uint32
)

// String returns the hash in hex.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText returns the hash in hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText parses 64 hex digits.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text, "hash") }

// String returns the key in hex.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns the key in hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText parses 64 hex digits.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text, "public key") }

// MarshalText returns the signature in hex.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText parses 128 hex digits.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text, "signature") }

func decodeHex(destination, text []byte, name string) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hex digits", name, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s is not hex: %w", name, err)
	}
	return nil
}
