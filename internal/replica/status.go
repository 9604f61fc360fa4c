package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
	"github.com/bulrush-network/bulrush/internal/signing"
)

// State says what a node is doing.
type State string

// The states, as the client API reports them.
const (
	StateVoting     State = "voting"
	StateObserving  State = "observing"
	StateCatchingUp State = "catching_up"
	StateNoQuorum   State = "no_quorum"
	StateHalted     State = "halted"
	// StateUpgradeRequired means that the chain has activated a rules version that this build lacks.
	StateUpgradeRequired State = "upgrade_required"
)

// Listener receives events on the replica's goroutine. All but the last two are durable.
type Listener interface {
	// OnFinality gives the blocks that may be reported, in every state. The heights never fall, even
	// across a restart, unless the node loses data. The listener must copy heights.
	OnFinality(heights *chain.FinalHeights)
	// OnContinuity gives each change from ContinuityPending on.
	OnContinuity(continuity Continuity)
	// OnCertificate gives each certificate that is newer or heavier than the last. OnFinality may not cover its block yet.
	OnCertificate(certificate *chain.Certificate)
	// OnSummitProof gives each new or heavier summit proof. OnFinality may not cover its block yet.
	OnSummitProof(proof *chain.SummitProof)
	// OnEvidence gives one record per equivocator, and all records again at every start.
	OnEvidence(evidence *chain.Evidence)
	// OnState gives the first state and each change.
	OnState(state State)
	// OnEarlyProof gives a block's first summit proof of the network threshold, before it is logged or the block
	// is executed. Each signer has synced its unit, so the proof holds whatever this node loses.
	// isCollected is set if this node has it as a collector, before the others.
	OnEarlyProof(proof *chain.SummitProof, isCollected bool)
	// OnSpeculation follows the first Application.Speculate of a block, on the same goroutine. The block may lose.
	OnSpeculation(block *chain.Block, payload application.Payload)
}

// Stage names a part of the replica's work, for timing.
type Stage string

// The stages.
const (
	StageDecode          Stage = "decode"
	StageShards          Stage = "shards"
	StageVerifyUnits     Stage = "verify_units"
	StageConsensus       Stage = "consensus"
	StageValidatePayload Stage = "validate_payload"
	StageVerifyPayload   Stage = "verify_payload"
	StageBuildPayload    Stage = "build_payload"
	StagePreparePayload  Stage = "prepare_payload"
	StageExecute         Stage = "execute"
	StageStore           Stage = "store"
	StageSpeculate       Stage = "speculate"
	StageSync            Stage = "fsync"
	StageBroadcast       Stage = "broadcast"
	StageForward         Stage = "forward"
	StageEraChange       Stage = "era_change"
)

// Profiler times the stages. The replica itself has no clock.
type Profiler interface {
	// Begin returns the current time.
	Begin() time.Duration
	// End records that stage ran from the result of Begin until now.
	End(stage Stage, begin time.Duration)
	// Mark records that the replica has reached milestone now.
	Mark(milestone Milestone, era chain.Era, round chain.Round, value int)
}

// Counters are totals since the process started.
type Counters struct {
	consensus.Counters
	// AggregatedMessages counts the units that arrived through an aggregator.
	AggregatedMessages uint64
	// ProposalsHeld counts the proposals that arrived over a round early.
	ProposalsHeld uint64
	// PartsSent counts the parts that this node has broadcast, PartsJoined those that it has
	// used for the blocks of other leaders, and PartsFetched those of the latter that it had to request.
	PartsSent, PartsJoined, PartsFetched uint64
	// ShardsRequested counts the requests for shards that had not arrived in time.
	ShardsRequested uint64
	// EventsDeferred counts the messages and connections that waited for a job.
	EventsDeferred                                                      uint64
	Eras, CatchUps, PayloadsFetched, ShardsRelayed, Penalties, LogSyncs uint64
}

// Status is a summary of a replica.
type Status struct {
	State State
	// Reason explains every state but StateVoting.
	Reason string
	Era    chain.Era
	consensus.Status
	// FinalizedHeight is the highest block reported at the node's threshold.
	FinalizedHeight chain.Height
	// Lease is zero in an observer.
	Lease signing.Status
	// LogBytes is the size of the write-ahead log.
	LogBytes int64
	// CatchUp is meaningful while IsCatchUpActive is set.
	IsCatchUpActive bool
	CatchUp         catchup.Progress
	Counters        Counters
}

// PeerTraffic counts, in bytes since the process started, the live traffic with one validator.
type PeerTraffic struct {
	// Received is all that it sent, and Fetched the part in responses to requests.
	ReceivedBytes, FetchedBytes uint64
	// ServedBytes counts the responses to its requests.
	ServedBytes uint64
	// RelayedBytes are the copies of its shards that this node forwarded.
	RelayedBytes uint64
}

// ValidatorView is what a node knows of one validator.
type ValidatorView struct {
	consensus.ValidatorView
	PeerTraffic
	// PeakStoredForks is the highest value of StoredForks in any era since the process started.
	PeakStoredForks int
	// BudgetUsage is the used fraction of its request budget.
	BudgetUsage float64
	// IsAbstaining is set if it has stated that it signs nothing, and has signed nothing since.
	// IsSilent is set if the DAG is current and has no recent unit of it.
	IsAbstaining, IsSilent bool
}
