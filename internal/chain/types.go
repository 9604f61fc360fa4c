// Package chain defines what validators sign and what clients verify: unit
// headers, blocks, commits, certificates, evidence and the validator set, each
// with its canonical encoding. Values are immutable once they are sealed or decoded.
package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

type (
	// Hash is a 256-bit digest.
	Hash [32]byte
	// PublicKey is an Ed25519 public key. An account's address is its public key.
	PublicKey [32]byte
	// Signature is an Ed25519 signature.
	Signature [64]byte
	// ValidatorIndex is a validator's position in the genesis file.
	ValidatorIndex uint16
	// Weight is voting weight.
	Weight uint64
	// Era numbers the Highway instances from 0.
	Era uint64
	// Round numbers the rounds of one era from 0.
	Round uint32
	// Height numbers the blocks across eras. The genesis block has height 0.
	Height uint64
	// Percent is a finality threshold as a percentage of the total weight.
	Percent uint8
)

// MaxThreshold is the highest finality threshold. The lowest is 1.
const MaxThreshold Percent = 66

// ErrInvalid is wrapped by errors about data that decodes but breaks a rule.
var ErrInvalid = errors.New("invalid")

// Domain is the first byte of every hashed or signed string. It keeps the
// strings of different message types distinct.
type Domain = byte

// The values are part of the stored and signed formats.
const (
	DomainGenesis Domain = iota + 1
	DomainEra
	DomainHeaderBody
	DomainUnitID
	DomainUnitSignature
	DomainPanorama
	DomainBlock
	DomainCommit
	DomainEndorsement
	DomainWindow
	DomainSchedule
	DomainBroadcast
	DomainTransferID
	DomainTransferSignature
	DomainRegistration
	DomainSnapshot
	DomainConfirmation
)

// HashParts returns the SHA-256 digest of domain followed by parts.
func HashParts(domain Domain, parts ...[]byte) Hash {
	buffer := append(make([]byte, 0, 256), domain)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return sha256.Sum256(buffer)
}

// ReadHash reads one hash.
func ReadHash(reader *codec.Reader) (hash Hash) {
	reader.ReadInto(hash[:])
	return hash
}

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
