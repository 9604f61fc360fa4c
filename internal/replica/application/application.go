// Package application defines the boundary between ordering and execution.
// Consensus, storage and catch-up treat payloads as opaque bytes.
package application

import (
	"errors"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// ErrSnapshotUnavailable reports a snapshot that this node does not hold.
var ErrSnapshotUnavailable = errors.New("snapshot unavailable")

// Payload is a decoded block payload. An empty byte string is a valid payload.
type Payload interface {
	// GetBytes returns the encoding that the block commits to.
	GetBytes() []byte
	// GetMinRulesVersion returns the first rules version under which a block may have this encoding.
	GetMinRulesVersion() chain.RulesVersion
	// AdoptCommit states the certified or stored commit of the payload's block, so that execution
	// can omit the signature checks.
	AdoptCommit(commit *chain.Commit)
	// HasAmbiguousVerdict reports whether a build without chain.RulesVersion3 may have executed the payload as void
	// in a block of rules, although every signature is valid. Execution then follows the commit of AdoptCommit.
	HasAmbiguousVerdict(rules chain.RulesVersion) bool
	// IsVoid reports whether execution has found a wrong signature, and so has dropped every entry. It is safe for concurrent use.
	IsVoid() bool
}

// Application is everything that a replica needs. The replica's goroutine calls the Pool and PublishExecution.
// Execute and Speculate run one at a time, possibly on another goroutine, and the methods that decode or check a payload on any.
type Application interface {
	Executor
	Pool
}

// Executor applies finalized blocks.
type Executor interface {
	// ValidatePayload decodes a payload of the current era and checks every
	// signature. The result depends only on encoded and on the state at the last
	// checkpoint. The error for an invalid payload wraps chain.ErrInvalid or
	// codec.ErrMalformed; any other error is fatal.
	ValidatePayload(encoded []byte) (Payload, error)
	// PrecheckPayload is ValidatePayload without the signature checks. From chain.RulesVersion1 on,
	// Execute and Speculate make those.
	PrecheckPayload(encoded []byte) (Payload, error)
	// DecodePayload is PrecheckPayload for a payload of any era that is final, or that this node
	// accepted before it restarted.
	DecodePayload(encoded []byte) (Payload, error)
	// ValidatePart is ValidatePayload that also refuses what JoinPayloads would. Any goroutine may call it.
	ValidatePart(encoded []byte) (Payload, error)
	// JoinPayloads returns a payload with the entries of parts, in order, and keeps what is known of their
	// signatures. Its size differs from their sum by at most MaxJoinOverhead for each part. The result is the one that
	// PrecheckPayload gives for its bytes, and an error wraps chain.ErrInvalid. Any goroutine may call it.
	JoinPayloads(parts ...Payload) (Payload, error)
	// AddCheckHints may extend the bytes of a result of BuildPayload, up to maxBytes, by data that shortens the signature checks of
	// a block of rules. Nothing else may have used built, and it cannot be a part afterwards.
	AddCheckHints(built Payload, rules chain.RulesVersion, maxBytes int)
	// CheckSignatures makes the signature checks of payload ahead of Execute or Speculate, or beside them. They run only once.
	CheckSignatures(payload Payload)
	// Execute applies the block at the height after GetLastCommit. It returns the
	// commit and the encoded outcomes, which the block store keeps beside the
	// payload. An error is fatal.
	Execute(block *chain.Block, payload Payload) (commit chain.Commit, outcomes []byte, err error)
	// PublishExecution passes the results of Execute to the pool and its clients, before the block is stored.
	PublishExecution(commit *chain.Commit, payload Payload, outcomes []byte)
	// Speculate returns the commit that Execute will return for block, and changes nothing that any
	// other method or a reader can observe. The parent of block is the last executed block or one of
	// the chain that was last speculated. If ok is false, more blocks must be executed first. An error
	// is fatal.
	Speculate(block *chain.Block, payload Payload) (commit chain.Commit, ok bool, err error)
	// VerifyOutcomes checks that outcomes are the bytes that Execute returned for
	// the block of commit, whose height is at most that of GetLastCommit. An error
	// means that the bytes are invalid.
	VerifyOutcomes(commit *chain.Commit, payload, outcomes []byte) error
	// GetLastCommit returns the commit of the last executed block. After a
	// restart it may be older than the last call to Execute.
	GetLastCommit() chain.Commit
	// GetRetainedHeight returns the height above which blocks must be kept, for
	// crash recovery and for peers that restore the oldest served snapshot.
	GetRetainedHeight() chain.Height
	// GetDiskUsage returns an upper bound on the bytes that the executor's files
	// occupy, including those of a snapshot in progress.
	GetDiskUsage() int64

	// ReadSnapshotManifest returns the manifest of the snapshot at height. It is
	// safe for concurrent use.
	ReadSnapshotManifest(height chain.Height) ([]byte, error)
	// ReadSnapshotChunk returns one chunk of at most 1 MiB. It may omit what a restorer with the
	// state at baseHeight already has. It is safe for concurrent use.
	ReadSnapshotChunk(height chain.Height, index int, baseHeight chain.Height) ([]byte, error)
	// BeginRestore checks manifest against the certified root and starts, or
	// resumes after a crash, the replacement of the state by that snapshot.
	// A mismatch wraps chain.ErrInvalid; any other error is fatal.
	BeginRestore(height chain.Height, root chain.Hash, manifest []byte) (Restorer, error)
	// ReadResumableHeight returns the height of the snapshot whose restore was interrupted, or 0. A BeginRestore below it loses that progress.
	ReadResumableHeight() chain.Height
}

// Restorer receives the chunks of one snapshot in any order.
type Restorer interface {
	// GetBaseHeight returns the baseHeight with which chunks must be requested.
	GetBaseHeight() chain.Height
	// ListMissingChunks returns the indexes of the chunks that are still needed.
	ListMissingChunks() []int
	// WriteChunk checks chunk against the manifest and stores it. A mismatch wraps
	// chain.ErrInvalid; any other error is fatal.
	WriteChunk(index int, chunk []byte) error
	// Finish atomically and durably replaces the state. GetLastCommit then
	// returns the commit at the snapshot's height.
	Finish() error
	// Abort releases the restorer and leaves the state unchanged.
	Abort()
}

// RollingRestorer is a Restorer that keeps its chunks when peers replace the
// snapshot, by applying the blocks between the two snapshots to them. An error
// that wraps chain.ErrInvalid leaves it unchanged; any other error is fatal.
type RollingRestorer interface {
	Restorer
	// RollForward changes to the later snapshot at height, with the checks of
	// BeginRestore. It must not be called while blocks are missing.
	RollForward(height chain.Height, root chain.Hash, manifest []byte) error
	// GetMissingBlocks returns the number of blocks that must still be applied,
	// and the height of the highest. ListMissingChunks may list more once count is 0.
	GetMissingBlocks() (last chain.Height, count uint64)
	// ApplyBlock checks and applies the highest missing block. No chunk may be missing.
	ApplyBlock(commit *chain.Commit, payload, outcomes []byte) error
}

// PoolFullError reports that a pool lacked the space or the CPU time for some entries of an observer's batch.
type PoolFullError struct {
	// IsRefused has one value per entry of the batch.
	IsRefused []bool
}

func (*PoolFullError) Error() string { return "the pool has no capacity for some forwarded entries" }

// MaxJoinOverhead bounds the bytes by which Executor.JoinPayloads changes the size of one part.
const MaxJoinOverhead = 32

// Turn names one round of one era. Later rounds have higher values, and none has 0.
type Turn uint64

// MaxTopUpCount limits the top-ups of one batch.
const MaxTopUpCount = 2

// Pool holds pending entries. The parameter unexecuted lists the payloads of the
// blocks between the last executed block and the block being extended, oldest first.
type Pool interface {
	// CollectForward returns the entries that this node accepted from clients and
	// that unexecuted does not contain, encoded for the next leader, or nil. It is
	// called about once per round, so entries that a leader omitted are sent again.
	CollectForward(unexecuted []Payload) []byte
	// HoldForwarded keeps the entries of the last CollectForward out of batches and payloads until turn is released.
	HoldForwarded(turn Turn)
	// ReleaseTurns ends the holds of the turns up to last.
	ReleaseTurns(last Turn)
	// CollectTopUp returns entries that are new since the last batch or top-up, within the limits of that batch.
	// It returns nil if they are too few for a message.
	CollectTopUp() []byte
	// HandleTopUp adds a validator's top-up to its batch. An error means that the peer sent invalid data.
	HandleTopUp(peer transport.PeerID, encoded []byte) error
	// CollectSelected is CollectForward for an observer. It calls isSelected once for each entry that may be
	// forwarded, and returns about maxBytes at most of the selected ones, with their ids.
	CollectSelected(maxBytes int, isSelected func(id chain.Hash) bool) (encoded []byte, ids []chain.Hash)
	// HandleForward takes a peer's output of CollectForward or CollectSelected. A validator's
	// batch replaces its previous one and is used by the next BuildPayload; an
	// observer's batch goes to AdmitForward. Any error but a *PoolFullError means that the peer sent invalid data.
	HandleForward(peer transport.PeerID, encoded []byte) error
	// AdmitForward treats the batch of any peer as client submissions, with the errors of HandleForward.
	// It runs on any goroutine if replica.Config.QueueObserverWork is set.
	AdmitForward(peer transport.PeerID, encoded []byte) error
	// NoteLeaderTimeout reports that a leader's proposal did not arrive in time, so
	// that the pool can reduce the size of its batches and payloads.
	NoteLeaderTimeout()
	// HasPending reports whether this node holds accepted or forwarded entries
	// that are not executed. An idle network lengthens its rounds.
	HasPending() bool
	// GetPayloadWindow returns the limit on the bytes of a block that this node builds, with all its parts.
	GetPayloadWindow() int
	// PreparePayload does a part of the next BuildPayload's work while the leader waits for units.
	// It returns quickly if few entries are new.
	PreparePayload(unexecuted []Payload)
	// IsPartUsable reports whether a sufficient fraction of the entries of part would pay a fee after unexecuted.
	// It may check only a random sample.
	IsPartUsable(part Payload, unexecuted []Payload) bool
	// BuildPayload returns a valid payload of at most maxBytes from the accepted and forwarded
	// entries, and the peers whose batches had invalid signatures.
	BuildPayload(unexecuted []Payload, maxBytes int) (payload Payload, invalidForwarders []transport.PeerID)
}
