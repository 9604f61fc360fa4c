package sim

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// Check names one property that a run asserts.
type Check string

// The checks run on every event, on every honest node. Each fails if:
//   - order: two nodes hold different commits at one height, final at a threshold above the attackers' weight.
//   - retraction: a reported height falls at any threshold, or a reported block changes, across restarts too.
//   - durability: a reported block is missing after a crash, or a node keeps running after a failed write.
//   - double_signing: a validator sends two units with one era and sequence, or a node holds evidence against it.
//   - single_signer: two homes sign with one key in one era, without an override or a wildcard lease.
//   - freshness: a node with a correct clock is in service although it has lacked a final transfer for 10 s.
//   - certificate, evidence: a client would reject one, a reported block has no proof or, above 33%, no
//     certificate, or evidence is reported twice or lost.
//   - summit_proof: a client would reject a released summit proof, or accept it or a forgery from it above the
//     threshold that a naive computation on its units gives.
//   - validity: a node accepts a shared-body confirmation that a naive evaluation of V1 to V4 rejects.
//   - fork_bound: a node stores more than K * n forks of one validator.
//   - isolation: a node without a quorum finalizes blocks, advances rounds, keeps writing, spins, or reports voting.
//   - resumption, progress: phase 2 or phase 3 of the run fails.
//   - honest_peer, peer_protocol: an honest peer is penalized, or a message is oversized or misaddressed.
//   - halt, fatal_error, panic: a node stops without an injected cause.
//   - refusal: a change applies after a node has refused it for good.
//   - fault_effect: a fault had no effect.
const (
	CheckOrder         Check = "order"
	CheckRetraction    Check = "retraction"
	CheckDurability    Check = "durability"
	CheckDoubleSigning Check = "double_signing"
	CheckSingleSigner  Check = "single_signer"
	CheckFreshness     Check = "freshness"
	CheckCertificate   Check = "certificate"
	CheckSummitProof   Check = "summit_proof"
	CheckEvidence      Check = "evidence"
	CheckValidity      Check = "validity"
	CheckForkBound     Check = "fork_bound"
	CheckIsolation     Check = "isolation"
	CheckResumption    Check = "resumption"
	CheckProgress      Check = "progress"
	CheckHonestPeer    Check = "honest_peer"
	CheckPeerProtocol  Check = "peer_protocol"
	CheckHalt          Check = "halt"
	CheckFatalError    Check = "fatal_error"
	CheckPanic         Check = "panic"
	CheckRefusal       Check = "refusal"
	CheckFaultEffect   Check = "fault_effect"
)

// Violation is the first failed check of a run.
type Violation struct {
	Check  Check
	Time   time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %s: %s", v.Check, v.Time, v.Detail) }

// Traffic counts sent messages.
type Traffic struct{ MessageCount, ByteCount uint64 }

// Result describes a finished run.
type Result struct {
	Scenario *Scenario
	// Violation is nil if every check passed.
	Violation *Violation
	// Digest covers the time, sender, receiver and content of every delivered message.
	Digest uint64

	// Duration is in virtual time. RoundCount sums all eras.
	Duration   time.Duration
	RoundCount int
	Era        chain.Era
	Epoch      chain.Epoch
	Height     chain.Height
	EntryCount int
	// These sum the counters of the honest nodes.
	SentPartCount, JoinedPartCount, FetchedPartCount, FetchedPayloadCount uint64
	// RequestedShardCount is the number of requests for shards that had not arrived in time.
	RequestedShardCount uint64
	// ResumeRounds and ResumeTime run from the heal to the next final block.
	ResumeRounds int
	ResumeTime   time.Duration
	// LongestGap is the longest time without a new final block on any honest node, faults included.
	LongestGap time.Duration
	// CPUTime is the sum of the costs of all nodes.
	CPUTime time.Duration

	// FaultCounts has the faults that took effect.
	FaultCounts map[FaultKind]int
	// Traffic is indexed by message kind.
	Traffic [256]Traffic
	// SummitProofCounts has the number of summit proofs that honest nodes released, by level count.
	SummitProofCounts [chain.MaxLevelCount + 1]int
	// MaxStoredForks is the most forks of one validator that an honest node stored in one era.
	MaxStoredForks int
	// DetectedRollbackCount counts restored disks that kept their signing state.
	DetectedRollbackCount int
	// LongIsolationCount counts nodes that were checked after a long time without a quorum.
	LongIsolationCount int
	PenaltyCount       int
	// RoleChangeCount counts the restarts after a key has joined or left, and EpochOfferCount the dials that got epochs instead of a connection.
	RoleChangeCount, EpochOfferCount int
	// These sum the counters of all honest processes.
	CatchUpCount, FetchedUnitCount, StallCount, LeaderTimeoutCount, TipCollectionCount, WindowCollectionCount uint64

	Nodes []NodeResult
}

// NodeResult is the final state of one node. It is zero for a stopped node.
type NodeResult struct {
	Status  replica.Status
	Views   []replica.ValidatorView
	Heights chain.FinalHeights
	// Equivocators lists the validators against which it holds evidence.
	Equivocators   []chain.ValidatorIndex
	EarliestHeight chain.Height
}

func (n *node) buildNodeResult() NodeResult {
	if !n.isRunning() || n.replica == nil {
		return NodeResult{}
	}
	n.collectCounters()
	return NodeResult{
		Status: n.replica.GetStatus(), Views: n.replica.GetValidatorViews(n.getLocalTime()), Heights: n.heights,
		Equivocators: n.evidence, EarliestHeight: n.store.GetEarliestHeight(),
	}
}

var kindNames = map[wire.Kind]string{
	wire.KindUnits: "units", wire.KindProposal: "proposal", wire.KindShard: "shard", wire.KindPart: "part",
	wire.KindUnitRequest: "unit_request", wire.KindUnitResponse: "unit_response",
	wire.KindTipRequest: "tip_request", wire.KindWindowRequest: "window_request", wire.KindEndorsement: "endorsement",
	wire.KindPayloadRequest: "payload_request", wire.KindPayloadResponse: "payload_response", wire.KindForward: "forward",
	wire.KindEvidenceRequest: "evidence_request", wire.KindEvidenceResponse: "evidence_response", wire.KindRefusal: "refusal",
	wire.KindTipConflict:       "tip_conflict",
	wire.KindCheckpointRequest: "checkpoint_request", wire.KindCheckpoint: "checkpoint",
	wire.KindStartupQuery: "startup_query", wire.KindStartupResponse: "startup_response", wire.KindLeaseRequest: "lease_request",
}

// GetKindName returns a name for the first byte of a message.
func GetKindName(kind byte) string {
	switch name, found := kindNames[kind]; {
	case found:
		return name
	case kind >= transport.FirstCatchUpResponseKind:
		return fmt.Sprint("catch_up_response_", kind)
	case kind >= transport.FirstCatchUpRequestKind:
		return fmt.Sprint("catch_up_request_", kind)
	}
	return fmt.Sprint("kind_", kind)
}
