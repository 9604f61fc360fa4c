package client

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

type (
	// Network holds the chain id and the validator set of a genesis file.
	Network = chain.Network
	// Address is an account's Ed25519 public key. UnmarshalText parses it from hex.
	Address = chain.PublicKey
	// Hash is a transfer id, a block hash or a chain id. UnmarshalText parses it from hex.
	Hash = chain.Hash
	// Signature is an Ed25519 signature.
	Signature = chain.Signature
	// Height numbers the blocks from 1.
	Height = chain.Height
	// Era numbers the consensus instances from 0.
	Era = chain.Era
	// ValidatorIndex is a validator's index in the genesis file.
	ValidatorIndex = chain.ValidatorIndex
	// Weight is voting weight.
	Weight = chain.Weight
	// Percent is a finality threshold, 1 to MaxThreshold. In an argument, 0 selects DefaultThreshold.
	Percent = chain.Percent
	// Key is an Ed25519 private key.
	Key = keys.PrivateKey
	// Transfer moves Amount from Sender to Recipient. Its Sign method sets Signature.
	Transfer = transfer.Transfer
	// Outcome is the effect of a final transfer.
	Outcome = transfer.Outcome
	// Status is the way in which a submission ended.
	Status = api.Status
	// Reason explains a status other than StatusFinal.
	Reason = api.Reason
	// Account is a balance and the next nonce.
	Account = api.Account
	// Block is a finalized block. Its height is Commit.Height and its hash is Commit.BlockID.
	Block = api.Block
	// Entry is one transfer of a Block.
	Entry = api.Entry
	// Position is a height and an index in that block.
	Position = api.Position
	// HistoryRequest selects a page of an account's transfers.
	HistoryRequest = api.HistoryRequest
	// HistoryEntry is an Entry with its Position.
	HistoryEntry = api.HistoryEntry
	// HistoryPage is a page of an account's transfers.
	HistoryPage = api.HistoryPage
	// NodeStatus is a node's state and progress.
	NodeStatus = api.NodeStatus
	// Peer is another node as one node sees it.
	Peer = api.Peer
	// Proof shows the position and outcome of a transfer. Its EncodeFile method returns a proof file.
	Proof = proof.Proof
	// PrunedError reports a read below a node's retention.
	PrunedError = api.PrunedError
)

// Thresholds and limits.
const (
	DefaultThreshold = chain.NetworkThreshold
	MaxThreshold     = chain.MaxThreshold
	DefaultTimeout   = api.DefaultTimeout
	MaxAmount        = transfer.MaxAmount
)

// The values of Status.
const (
	StatusFinal   = api.StatusFinal
	StatusRefused = api.StatusRefused
	StatusUnknown = api.StatusUnknown
)

// The values of Outcome. Each consumes the nonce; only Applied moves funds.
const (
	Applied             = transfer.Applied
	InsufficientFunds   = transfer.InsufficientFunds
	BelowMinimumBalance = transfer.BelowMinimumBalance
	AccountLimitReached = transfer.AccountLimitReached
)

// The values of Reason that nodes report.
const (
	ReasonInvalidSignature = api.ReasonInvalidSignature
	ReasonInvalidTransfer  = api.ReasonInvalidTransfer
	ReasonStaleNonce       = api.ReasonStaleNonce
	ReasonUnknownSender    = api.ReasonUnknownSender
	ReasonNonceTooHigh     = api.ReasonNonceTooHigh
	ReasonNonceConflict    = api.ReasonNonceConflict
	ReasonOverloaded       = api.ReasonOverloaded
	ReasonNoQuorum         = api.ReasonNoQuorum
	ReasonCatchingUp       = api.ReasonCatchingUp
	ReasonHalted           = api.ReasonHalted
	ReasonTimeout          = api.ReasonTimeout
	ReasonPending          = api.ReasonPending
)

// The values of Reason that only the client reports.
const (
	// ReasonUnreachable reports that the connection to the node failed.
	ReasonUnreachable Reason = "unreachable"
	// ReasonInvalidProof reports that a node answered final with a proof that does not verify.
	ReasonInvalidProof Reason = "invalid_proof"
	// ReasonCanceled reports that the context ended or the client was closed.
	ReasonCanceled Reason = "canceled"
)

var (
	// ErrNotFound reports a transfer or certificate that the queried nodes do not have.
	ErrNotFound = api.ErrNotFound
	// ErrUnsupported reports that no node is an archive or has a faucet.
	ErrUnsupported = api.ErrUnsupported
	// ErrInvalid is wrapped by the error for an answer or proof that fails verification.
	ErrInvalid = chain.ErrInvalid
)

// LoadGenesis reads a genesis.json.
func LoadGenesis(path string) (*Network, error) { return genesis.Load(path) }

// ParseGenesis parses the contents of a genesis.json.
func ParseGenesis(contents []byte) (*Network, error) { return genesis.Parse(contents) }

// LoadKey reads a key file that `bulrush keygen` or Key.Save wrote.
func LoadKey(path string) (*Key, error) { return keys.Load(path) }

// GenerateKey returns a new random key.
func GenerateKey() *Key { return keys.Generate() }

// DeriveKey returns the key of an RFC 8032 seed.
func DeriveKey(seed [32]byte) *Key { return keys.FromSeed(seed) }
