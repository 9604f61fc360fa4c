// Package chain defines what validators sign and what clients verify: unit
// headers, blocks, commits, certificates, evidence and the validator set, each
// with its canonical encoding. Values are immutable once they are sealed or decoded.
package chain

import (
	"crypto/sha256"
	"errors"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/types"
)

type (
	// Hash is a 256-bit digest.
	Hash = types.Hash
	// PublicKey is an Ed25519 public key. An account's address is its public key.
	PublicKey = types.PublicKey
	// Signature is an Ed25519 signature.
	Signature = types.Signature
	// ValidatorIndex is a validator's position in the set of one epoch.
	ValidatorIndex = types.ValidatorIndex
	// Weight is voting weight.
	Weight = types.Weight
	// Era numbers the Highway instances from 0.
	Era = types.Era
	// Epoch numbers the runs of eras with one validator set and one set of parameters, from 0.
	Epoch = types.Epoch
	// Round numbers the rounds of one era from 0.
	Round = types.Round
	// Height numbers the blocks across eras. The genesis block has height 0.
	Height = types.Height
	// Percent is a finality threshold as a percentage of the total weight.
	Percent = types.Percent
	// Timestamp is a block time, in milliseconds since the Unix epoch.
	Timestamp = types.Timestamp
)

// MaxThreshold is the highest finality threshold. The lowest is 1.
const MaxThreshold Percent = 66

// ErrInvalid is wrapped by errors about data that decodes but breaks a rule.
var ErrInvalid = errors.New("invalid")

// ErrLaterRules is wrapped by the error about a block whose rules version this build lacks.
var ErrLaterRules = errors.New("unknown rules")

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
	DomainPaymentID
	DomainLeaseRequest
	DomainLeases
	DomainValidatorSet
	DomainChange
	DomainEpoch
	DomainAddressRecord
	DomainBlockChanges
)

// The domains of package freshness.
const (
	DomainFreshnessNonces Domain = iota + 33
	DomainReadIndex
)

// DomainRelay is that of a message between validators that takes a relay.
const DomainRelay Domain = 48

// DomainLastSeal is that of the root of an export's seal.
const DomainLastSeal Domain = 49

// DomainEpochSummary is that of the summary of an anchor's epoch.
const DomainEpochSummary Domain = 50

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

func readTimestamp(reader *codec.Reader) Timestamp {
	timestamp := Timestamp(reader.ReadUint64())
	if timestamp > types.MaxTimestamp {
		reader.Failf("block time is %d, expected at most %d", timestamp, types.MaxTimestamp)
	}
	return timestamp
}
