package api

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// NodeStatus describes a node's state and, if it is not finalizing, the cause.
type NodeStatus struct {
	// State is voting, observing, catching_up, no_quorum, upgrade_required or halted.
	State string
	// Reason is a sentence that says why the node is not finalizing or not voting, or empty.
	Reason    string
	Version   string
	ChainID   chain.Hash
	PublicKey chain.PublicKey
	// IsValidator is false on an observer, where ValidatorIndex is meaningless.
	IsValidator    bool
	ValidatorIndex chain.ValidatorIndex
	// IsVoting is set in the state voting, and in catching_up if only FinalizedHeight may be outdated.
	IsVoting  bool
	IsArchive bool
	// SigningRole says what this process may sign with the validator's key. It is empty on an observer.
	SigningRole string
	// HasSecondProcess is set if another process runs with this validator's key.
	HasSecondProcess bool

	Era   chain.Era
	Round chain.Round
	// Threshold is the node's own threshold, at which FinalizedHeight is final.
	Threshold       chain.Percent
	FinalizedHeight chain.Height
	EarliestHeight  chain.Height
	// FinalizedTime is the time of the block at FinalizedHeight.
	FinalizedTime chain.Timestamp
	// SinceLastFinal is the time since FinalizedHeight last grew, or since the node started.
	SinceLastFinal time.Duration
	PendingCount   int

	// ReachableWeight is the weight of the connected validators that sign, this node included.
	ReachableWeight chain.Weight
	// QuorumWeight is the smallest weight that finalizes.
	QuorumWeight chain.Weight
	TotalWeight  chain.Weight
	// MissingValidators are the validators that are unreachable, banned or not signing.
	MissingValidators []chain.ValidatorIndex

	// CatchUp is nil unless the node is catching up.
	CatchUp *CatchUpProgress
}

// CatchUpProgress tells how far behind a node is.
type CatchUpProgress struct {
	// Phase names the current step, such as blocks or snapshot.
	Phase        string
	Height       chain.Height
	TargetHeight chain.Height
	// The chunk counts are zero unless a snapshot is being restored.
	RestoredChunkCount int
	TotalChunkCount    int
}

// Peer describes another node as this node sees it.
type Peer struct {
	PublicKey chain.PublicKey
	// IsValidator is false for an observer, whose ValidatorIndex and Weight are meaningless.
	IsValidator    bool
	ValidatorIndex chain.ValidatorIndex
	Weight         chain.Weight
	// Name is a validator's name in the genesis file.
	Name string
	// Address is the peer's host and port, if known.
	Address     string
	IsConnected bool
	// Direction is inbound or outbound for a connected peer.
	Direction string
	// Problem says what fails and in which direction, such as the last dial error, or is empty.
	Problem string
	// LastRound is the round of the peer's latest unit in the current era, or -1.
	LastRound     int64
	IsBanned      bool
	IsEquivocator bool
	SentBytes     uint64
	ReceivedBytes uint64
}
