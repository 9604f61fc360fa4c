package types

import "time"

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
	PublicKey PublicKey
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
	// FinalizedTime is the time of that block. It is 0 if the block has none.
	FinalizedTime Timestamp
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
	// MissingValidators are the validators that are unreachable, banned or not signing. An observer without a recent certificate omits those that it has not dialed.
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
	PublicKey PublicKey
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

// ValidatorList is one node's view of the current validators. It has no proof.
type ValidatorList struct {
	// Epoch is the node's latest epoch.
	Epoch Epoch
	// Validators are in ascending order of index, without the vacant ones.
	Validators []Validator
	// TotalWeight is the sum of their weights.
	TotalWeight Weight
	// Rules is the current rules version.
	Rules RulesVersion
	// ReadyWeight implements the next rules version, which activates at RequiredWeight.
	ReadyWeight, RequiredWeight Weight
}

// Validator describes one validator.
type Validator struct {
	// Index is its index in the set.
	Index ValidatorIndex `json:"index"`
	// Name identifies it across changes of its key.
	Name string `json:"name"`
	// PublicKey is its consensus key.
	PublicKey PublicKey `json:"public_key"`
	// Weight is its voting weight.
	Weight Weight `json:"weight"`
	// Version is the release that it states, or empty.
	Version string `json:"version"`
	// MaxRules is the highest rules version of the process that holds its lease, or 0 before its first lease.
	MaxRules RulesVersion `json:"max_rules_version"`
	// IsActive is set if it has signed a unit in the last few rounds. While the node reaches no quorum, it must reach the validator too.
	IsActive bool `json:"is_active"`
	// IsBanned is set once the chain has evidence against it.
	IsBanned bool `json:"is_banned"`
	// IsSuspended is set while it does not lead, because it has missed turns.
	IsSuspended bool `json:"is_suspended"`
	// ProposedBlocks counts its final blocks since the node started.
	ProposedBlocks uint64 `json:"proposed_blocks"`
	// MissedTurns counts the rounds since then in which it was the first leader, and has no final block.
	MissedTurns uint64 `json:"missed_turns"`
}
