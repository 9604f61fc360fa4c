package client

import (
	"time"

	"github.com/bulrush-network/bulrush/types"
)

type (
	// Address is an account's Ed25519 public key, a [32]byte. String and MarshalText format it as hex,
	// which has no checksum. For people, use Network.FormatAddress and Client.ResolveRecipient.
	Address = types.PublicKey
	// Hash is a transfer id, a block hash or a chain id, a [32]byte with the text methods of Address.
	Hash = types.Hash
	// Signature is an Ed25519 signature, a [64]byte.
	Signature = types.Signature
	// Height numbers the blocks from 1.
	Height = types.Height
	// Era numbers the consensus instances from 0.
	Era = types.Era
	// Epoch numbers the runs of eras with one validator set and one set of parameters, from 0.
	Epoch = types.Epoch
	// Round numbers the rounds of one era from 0.
	Round = types.Round
	// ValidatorIndex is a validator's index in the genesis file.
	ValidatorIndex = types.ValidatorIndex
	// Weight is voting weight.
	Weight = types.Weight
	// Percent is a finality threshold, 1 to MaxThreshold. In an argument, 0 selects DefaultThreshold.
	Percent = types.Percent
	// Timestamp is a block time, in milliseconds since the Unix epoch.
	Timestamp = types.Timestamp
	// Reference is up to 32 bytes of UTF-8 text. String returns it, and UnmarshalText sets it.
	Reference = types.Reference
	// Status is the way in which a submission ended.
	Status = types.Status
	// Reason explains StatusRefused and StatusUnknown.
	Reason = types.Reason
	// Position identifies an entry in the finalized order, by its Height and its Index in that block.
	Position = types.Position
	// PrunedError reports a read below a node's retention, or in a gap of its blocks.
	PrunedError = types.PrunedError
	// NodeStatus describes a node's state and, if it is not finalizing, the cause.
	NodeStatus = types.NodeStatus
	// CatchUpProgress tells how far behind a node is.
	CatchUpProgress = types.CatchUpProgress
	// Peer describes another node as one node sees it.
	Peer = types.Peer
	// ValidatorList is one node's view of the current validators.
	ValidatorList = types.ValidatorList
	// Validator describes one validator.
	Validator = types.Validator
)

// Thresholds and limits.
const (
	DefaultThreshold Percent = 33
	MaxThreshold     Percent = 66
	DefaultTimeout           = 30 * time.Second
	// MaxAmount limits amounts, fees and balances, so that each is an exact JSON number.
	MaxAmount = 1<<53 - 1
)
