// Package consensus is the deterministic Highway core of one validator in one
// era. It has no goroutines, clock, sockets or disk, and treats payloads as opaque.
//
// The caller repeats five steps:
//  1. Pass each message to ScreenMessage, which drops duplicates, and check the rest with Verify.
//  2. Pass each Verified message to HandleMessage.
//  3. Call Advance, which signs whatever is due and returns an Output.
//  4. Append Output.Records to the log, sync it if Output.MustSync is set, and
//     only then send and report.
//  5. Perform Output.Tasks, and pass each result to its completion event.
package consensus

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/finality"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// Host holds the facts that the core reads from its caller. Its methods change nothing.
type Host interface {
	// HasPending reports whether entries wait for a block.
	HasPending() bool
	// IsConnected reports whether a message to validator can be delivered now.
	IsConnected(validator chain.ValidatorIndex) bool
	// GetRoundTrip returns the median round-trip time to the validators, without queueing, or 0 if it is unknown.
	GetRoundTrip() time.Duration
	// GetWallTime returns the local clock, which may be wrong and may move back.
	GetWallTime() chain.Timestamp
	// ListLeaseRequests returns the pending requests, whose signatures are checked, oldest first.
	// The core skips those that are outdated or ordered.
	ListLeaseRequests() []*chain.LeaseRequest
	// ListChanges returns the pending membership changes, whose signatures are checked. The core skips those that do not apply.
	ListChanges() []*membership.Change
}

// Config describes one core. The pointers to mutable state outlive the era.
type Config struct {
	Network *chain.Network
	Start   *chain.EraStart
	Self    chain.ValidatorIndex
	// Signer is nil in an era in which the validator must not sign.
	Signer chain.Signer
	// Threshold is the node's own threshold. Blocks are executed at it if it is
	// below the network threshold.
	Threshold chain.Percent
	Timing    Timing
	Host      Host
	Logger    *slog.Logger
	// Evidence holds the records of earlier eras and of certified blocks.
	Evidence []*chain.Evidence
	// HasSparseLinks reports whether too few validators are connected for a leader to collect directly. It may be nil.
	HasSparseLinks func() bool
	// Handover is nil unless this process has run the previous era to its end.
	Handover *Handover

	Random    *rand.Rand
	Estimator *pacemaker.DelayEstimator
	Peers     *Peers
	Counters  *Counters
}

// Send is one message for one peer.
type Send struct {
	Peer    chain.ValidatorIndex
	Message []byte
	// IsRepeat is set if Peer was sent the same content before. The caller omits it while that may still be queued.
	IsRepeat bool
}

// Request is a peer's request, for which the caller calls BuildResponse once it can send the response.
type Request struct {
	Peer chain.ValidatorIndex
	Kind wire.Kind
}

// Forward tells the caller to send its pending entries to Leaders, except those in the blocks up to
// Head, which may be nil. If it sends any, it calls HandleForwarded.
type Forward struct {
	Round   chain.Round
	Leaders []chain.ValidatorIndex
	Head    *dag.Block
	// DueAt is the time of the Advance, which precedes any sync.
	DueAt time.Duration
}

// Penalty names a peer that sent provably invalid data.
type Penalty struct {
	Peer  chain.ValidatorIndex
	Cause error
}

// Output is what the caller must do after Advance.
type Output struct {
	Tasks
	// Records go to the write-ahead log, and back to Replay after a restart.
	Records [][]byte
	// MustSync is set if a message depends on Records or on earlier records.
	MustSync bool
	Forwards []Forward
	Sends    []Send
	Requests []Request
	// LeaderTimeoutCount is the number of waits for a leader that have timed out.
	LeaderTimeoutCount int
	// Proposals are to be broadcast to every validator.
	Proposals []*wire.Proposal
	Penalties []Penalty
	// NewEquivocators lists validators that were just seen to equivocate.
	NewEquivocators []chain.ValidatorIndex
	// UnknownOwnHeader is a received header with the validator's key that the DAG lacked, or nil.
	// The core has stopped signing.
	UnknownOwnHeader *chain.Header
	// Evidence lists the new records.
	Evidence []*chain.Evidence
	// Certificates are for executed blocks, each newer or heavier than the last.
	Certificates []*chain.Certificate
	// SummitProofs are for clients. Their blocks may not be executed or final at this node yet.
	SummitProofs []*chain.SummitProof
	// EarlyProofs are the first summit proofs of unexecuted blocks that reach the network threshold.
	// They depend on no record of this Output, so they need not wait for its sync.
	EarlyProofs []*chain.SummitProof
	// Checkpoint ends the era. The core must not be used to sign afterwards.
	Checkpoint *chain.Checkpoint
	// Deadline is the time of the next call to Advance if no message arrives.
	Deadline time.Duration
}

// Core is the state of one validator in one era. It is not safe for concurrent use.
type Core struct {
	config     Config
	validators *chain.ValidatorSet
	graph      *dag.DAG
	schedule   *schedule.Schedule
	detector   *finality.Detector
	pending    *admission.PendingSet
	forks      *admission.Forks
	endorser   *admission.Endorser

	// now is the time of the current call.
	now    time.Duration
	output Output
	// haltReason is set once the validator has stopped signing for good.
	haltReason      string
	hasEndedSigning bool
	// requiredUnitCounts is nil, or has the lowest entry of each validator in an own panorama.
	requiredUnitCounts []uint32

	roundState
	finalityState
	executionState
	attestationState
	evidenceState
	fetchState
	endorsementState
	columnState
	logState
}

// New returns the core of an empty era. The caller replays the era's records, if any, and then calls Begin.
func New(config Config) *Core {
	leaders := schedule.New(config.Network, config.Start)
	graph := dag.New(config.Network, config.Start, leaders)
	count := graph.Validators.Len()
	core := &Core{
		config: config, validators: graph.Validators, graph: graph, schedule: leaders, detector: finality.NewDetector(graph),
		pending: admission.NewPendingSet(count), forks: admission.NewForks(graph), endorser: admission.NewEndorser(),
	}
	core.initializeRounds()
	core.payloads = map[*dag.Block]payloadStatus{}
	core.attestationTallies = map[chain.Hash]*attestationTally{}
	core.commits = map[*dag.Block]chain.Commit{}
	core.certifiedHeight = graph.Genesis.Height
	core.unrecorded = make([]*unrecordedEvidence, count)
	core.initializePeers()
	for _, evidence := range config.Evidence {
		// The units that an equivocator has signed in this era must be accepted first.
		validator := evidence.GetValidator()
		if evidence.GetEra() == config.Start.Era && !graph.IsFaulty(validator) && validator != config.Self {
			core.addUnrecordedEvidence(evidence)
		} else {
			core.forks.Record(evidence)
		}
	}
	core.markLogged()
	return core
}

// Begin starts the timers. executed is the last executed commit, at or above the
// era's start. Unless isSynchronized is set, the core first fetches the units
// that its peers hold.
func (c *Core) Begin(now time.Duration, executed chain.Commit, isSynchronized bool) {
	c.now, c.lastCommit, c.isSynchronized = now, executed, isSynchronized
	c.mustDetect = true
	c.resolveExecutedBlock()
	c.resumeRounds()
	c.beginFetch()
}

// Advance does everything that is due at now and returns the accumulated effects.
func (c *Core) Advance(now time.Duration) Output {
	c.now, c.output.Deadline = now, NoDeadline
	c.buildEarlyProofs()
	for {
		c.advanceFinality()
		if c.output.Checkpoint != nil {
			c.finishEra()
			break
		}
		if c.output.IsBlocking || !c.advanceRound() {
			c.advanceFetch()
			c.advanceCollections()
			c.advanceEvidenceFetch()
			break
		}
	}
	if c.mustLogUnits() {
		c.appendUnitRecords()
	}
	c.finishTasks()
	output := c.output
	c.output, c.hasUnsyncedUnit = Output{}, false
	return output
}

// hasReached reports whether deadline has passed, and otherwise schedules the next Advance no later than it.
func (c *Core) hasReached(deadline time.Duration) bool {
	if c.now >= deadline {
		return true
	}
	c.output.Deadline = min(c.output.Deadline, deadline)
	return false
}

func (c *Core) haltCore(reason string) {
	if c.haltReason == "" {
		c.haltReason = reason
		c.config.Logger.Error("stopped signing", "reason", reason)
	}
}

func (c *Core) canSign() bool {
	return c.config.Signer != nil && !c.hasEndedSigning && c.output.UnknownOwnHeader == nil && c.haltReason == "" && !c.graph.IsFaulty(c.config.Self)
}

func (c *Core) encodeMessage(message wire.Message) []byte {
	return wire.Encode(c.config.Start.Era, message)
}

// repeatMessage is sendMessage for a retransmission.
func (c *Core) repeatMessage(peer chain.ValidatorIndex, message []byte) {
	if peer != c.config.Self {
		c.output.Sends = append(c.output.Sends, Send{Peer: peer, Message: message, IsRepeat: true})
	}
}

func (c *Core) sendMessage(peer chain.ValidatorIndex, message []byte) {
	if peer != c.config.Self {
		c.output.Sends = append(c.output.Sends, Send{Peer: peer, Message: message})
	}
}

func (c *Core) penalizePeer(peer chain.ValidatorIndex, cause error) {
	c.output.Penalties = append(c.output.Penalties, Penalty{peer, cause})
}
