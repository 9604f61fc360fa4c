package client

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// NodeStatus describes a node's state and, if it is not finalizing, the cause.
type NodeStatus struct {
	// State is voting, observing, catching_up, no_quorum, upgrade_required or halted.
	State string
	// Reason is a sentence that says why the node is not finalizing or not voting, or empty.
	Reason string
	// Version is the version of the node's executable.
	Version string
	// ChainID is the hash of the node's genesis.
	ChainID Hash
	// PublicKey is the node's key.
	PublicKey Address
	// IsValidator is false on an observer.
	IsValidator bool
	// ValidatorIndex is the node's index if IsValidator is set.
	ValidatorIndex ValidatorIndex
	// IsVoting is set in the state voting, and in catching_up if the validator signs units and only FinalizedHeight may be outdated.
	IsVoting bool
	// SigningRole is holder, resumed, requesting, standby, needs_override or duplicate, and empty on an observer.
	SigningRole string
	// HasSecondProcess is set if validators report another process with this node's key.
	HasSecondProcess bool
	// IsArchive is set on a node that prunes no block.
	IsArchive bool

	// Era is the node's current era.
	Era Era
	// Round is the node's current round.
	Round Round
	// Threshold is the node's own threshold.
	Threshold Percent
	// FinalizedHeight is the highest block that is final at Threshold.
	FinalizedHeight Height
	// FinalizedTime is the time of that block. It is zero if the block has none.
	FinalizedTime time.Time
	// EarliestHeight is the height from which the node holds every block.
	EarliestHeight Height
	// SinceLastFinal is the time since FinalizedHeight last grew, or since the node started.
	SinceLastFinal time.Duration
	// PendingCount is the number of transfers in the node's pool.
	PendingCount int

	// ReachableWeight is the weight of the connected validators that sign, this node included.
	ReachableWeight Weight
	// QuorumWeight is the smallest weight that finalizes.
	QuorumWeight Weight
	// TotalWeight is the weight of all validators.
	TotalWeight Weight
	// MissingValidators are the validators that are unreachable, banned or not signing.
	MissingValidators []ValidatorIndex

	// CatchUp is nil unless the node is catching up.
	CatchUp *CatchUpProgress
}

// CatchUpProgress tells how far behind a node is.
type CatchUpProgress struct {
	// Phase names the current step, such as blocks or snapshot.
	Phase string
	// Height is the last block that the node has executed.
	Height Height
	// TargetHeight is the highest block that the node knows to be final.
	TargetHeight Height
	// RestoredChunkCount is the number of snapshot chunks that the node has fetched.
	RestoredChunkCount int
	// TotalChunkCount is zero unless a snapshot is being restored.
	TotalChunkCount int
}

// Peer describes another node as one node sees it.
type Peer struct {
	// PublicKey is the peer's key.
	PublicKey Address
	// IsValidator is false for an observer.
	IsValidator bool
	// ValidatorIndex is the peer's index if IsValidator is set.
	ValidatorIndex ValidatorIndex
	// Weight is the peer's weight if IsValidator is set.
	Weight Weight
	// Name is a validator's name in the genesis file.
	Name string
	// Address is the peer's host and port, if known.
	Address string
	// IsConnected is set while the node has a connection to the peer.
	IsConnected bool
	// Direction is inbound or outbound for a connected peer.
	Direction string
	// Problem says what fails and in which direction, such as the last dial error, or is empty.
	Problem string
	// LastRound is the round of the peer's latest unit in the current era, or -1.
	LastRound int64
	// IsBanned is set for a validator that the chain has excluded.
	IsBanned bool
	// IsEquivocator is set if the node holds evidence against the validator.
	IsEquivocator bool
	// SentBytes counts the bytes that the node has sent to the peer.
	SentBytes uint64
	// ReceivedBytes counts the bytes that the node has received from the peer.
	ReceivedBytes uint64
}

func exportStatus(status *api.NodeStatus) NodeStatus {
	return NodeStatus{
		State: status.State, IsVoting: status.IsVoting || status.State == "voting", Reason: status.Reason, Version: status.Version,
		ChainID: status.ChainID, PublicKey: status.PublicKey,
		IsValidator: status.IsValidator, ValidatorIndex: status.ValidatorIndex, IsArchive: status.IsArchive,
		SigningRole: status.SigningRole, HasSecondProcess: status.HasSecondProcess,
		Era: status.Era, Round: status.Round, Threshold: status.Threshold,
		FinalizedHeight: status.FinalizedHeight, FinalizedTime: exportTime(status.FinalizedTime), EarliestHeight: status.EarliestHeight,
		SinceLastFinal: status.SinceLastFinal, PendingCount: status.PendingCount,
		ReachableWeight: status.ReachableWeight, QuorumWeight: status.QuorumWeight, TotalWeight: status.TotalWeight,
		MissingValidators: status.MissingValidators,
		CatchUp:           (*CatchUpProgress)(status.CatchUp),
	}
}
