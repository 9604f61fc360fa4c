package adversary

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// Config describes one attacker.
type Config struct {
	Network  *chain.Network
	Index    chain.ValidatorIndex
	Signer   chain.Signer
	Verifier chain.Verifier
	Seed     uint64
	// Behaviors are names from ListBehaviors.
	Behaviors []string
	// IsStarted reports whether the attack has begun. Until then the node is honest.
	IsStarted func(now time.Duration) bool
	// Accomplices holds the keys of the colluding validators, which may include this one.
	Accomplices map[chain.ValidatorIndex]chain.Signer
	// ForksPerRound is the rate of fork_bomb, and RoundInterval the length of its rounds.
	ForksPerRound int
	RoundInterval time.Duration
	// BombSize is the number of forks of layered_bomb and late_forks.
	BombSize int
	// StuffPayload returns a valid payload of the greatest size that repeats the
	// entries of payload. ForgePayload returns an invalid payload. Either may return nil.
	StuffPayload, ForgePayload func(payload application.Payload) application.Payload
	// InflatePayload returns a valid payload of nearly maxBytes that has an outcome, but at most
	// one entry of the unexecuted payload. It may return nil.
	InflatePayload func(payload application.Payload, maxBytes int) application.Payload
	// Stats receives the counts.
	Stats *Stats
}

// Stats counts what an attacker did. It may be read concurrently.
type Stats struct {
	// ForksScheduled is what the rate demanded, ForksSigned what was signed, and ForksSent what was given to the transport.
	ForksScheduled, ForksSigned, ForksSent atomic.Uint64
	// BytesDelivered counts the attack messages that were queued on a live connection.
	BytesDelivered atomic.Uint64
	// Actions counts every deviation from the protocol.
	Actions atomic.Uint64
	// behaviorActions splits Actions by the index of the behavior in ListBehaviors.
	behaviorActions [maxBehaviorCount]atomic.Uint64
}

const maxBehaviorCount = 64

// GetActionCount returns the part of Actions that is due to one behavior.
func (s *Stats) GetActionCount(behavior string) uint64 {
	return s.behaviorActions[slices.Index(behaviorNames, behavior)].Load()
}

// countAction counts one deviation of behavior and returns the total of all behaviors.
func (s *Stats) countAction(behavior string) uint64 {
	s.behaviorActions[slices.Index(behaviorNames, behavior)].Add(1)
	return s.Actions.Add(1)
}

// attack is one behavior. Embedding passive supplies the hooks that it does not need.
type attack interface {
	// interceptSend sees each live message of the honest replica, and returns true to keep it from being sent.
	interceptSend(peer transport.PeerID, message []byte) bool
	// interceptReceive sees each message from a peer, and returns true to hide it from the replica.
	interceptReceive(peer transport.PeerID, message []byte) bool
	// advanceAttack runs after each step of the replica.
	advanceAttack()
}

type passive struct{}

func (passive) interceptSend(transport.PeerID, []byte) bool    { return false }
func (passive) interceptReceive(transport.PeerID, []byte) bool { return false }
func (passive) advanceAttack()                                 {}

var constructors = map[string]func(*Attacker) attack{
	"backoff_reset":          newBackoffReset,
	"evidence_flood":         newEvidenceFlood,
	"signature_flood":        newSignatureFlood,
	"shard_flood":            newShardFlood,
	"private_proposals":      newPrivateProposals,
	"fork_bomb":              newForkBomb,
	"layered_bomb":           newLayeredBomb,
	"private_chains":         newPrivateChains,
	"late_forks":             newLateForks,
	"twins":                  newTwins,
	"forked_proposals":       newForkedProposals,
	"bad_leader":             newBadLeader,
	"withhold_relay":         newWithholdingRelay,
	"stubborn_voter":         newStubbornVoter,
	"phantom_units":          newPhantomUnits,
	"bad_signatures":         newBadSignatures,
	"request_flood":          newRequestFlood,
	"invented_tips":          newInventedTips,
	"drop_transfers":         newTransferDropper,
	"mutated_units":          newMutatedUnits,
	"early_proposals":        newEarlyProposals,
	"false_attestations":     newFalseAttestations,
	"both_forms":             newBothForms,
	"wrong_preimages":        newWrongPreimages,
	"invalid_confirmations":  newInvalidConfirmations,
	"endorsed_confirmations": newEndorsedConfirmations,
	"forged_shards":          newForgedShards,
	"bad_catchup":            newBadCatchUp,
	"old_payload_requests":   newOldPayloadRequests,
	"padded_catchup":         newPaddedCatchUp,
	"single_unit_responses":  newSingleUnitResponses,
	"bad_parts":              newBadParts,
	"leader_only_parts":      newLeaderOnlyParts,
	"part_flood":             newPartFlood,
	"lease_flood":            newLeaseFlood,
	"lease_censor":           newLeaseCensor,

	"slow_leader":           newSlowLeader,
	"excluding_leader":      newExcludingLeader,
	"slow_excluding_leader": newSlowExcludingLeader,
	"bare_quorum_leader":    newBareQuorumLeader,
	"late_confirmations":    newLateConfirmations,
	"erratic_confirmations": newErraticConfirmations,
	"deadline_leader":       newDeadlineLeader,
	"stealthy_leader":       newStealthyLeader,
	"splitting_leader":      newSplittingLeader,
	"framing_leader":        newFramingLeader,
	"stuffing_leader":       newStuffingLeader,
	"bloated_units":         newBloatedUnits,
	"paced_flood":           newPacedFlood,
	"packet_flood":          newPacketFlood,
	"staggered_leader":      newStaggeredLeader,
	"framed_relays":         newFramedRelays,
}

// behaviorNames is set by init, because the constructors refer to it.
var behaviorNames []string

func init() { behaviorNames = slices.Sorted(maps.Keys(constructors)) }

// ListBehaviors returns the names of all attacks, sorted.
func ListBehaviors() []string { return slices.Clone(behaviorNames) }

// Attacker wraps the components of one node. Call each Wrap method once.
type Attacker struct {
	config  Config
	random  *rand.Rand
	attacks []attack
	// behavior names the attack whose hook is running.
	behavior string
	// isActive, corruptsBulk and padsBulk are also read by the catch-up server's goroutine.
	isActive               atomic.Bool
	corruptsBulk, padsBulk bool
	// bulkPayloads holds the payload responses that wait for the hooks, which run only on the replica's goroutine.
	bulkPayloads     []delayedMessage
	bulkPayloadMutex sync.Mutex
	// deferredBans holds the peers that the replica has banned. restoreCount counts its restores since the last executed block.
	deferredBans []transport.PeerID
	banMutex     sync.Mutex
	restoreCount atomic.Int32

	transport transport.Transport
	process   transport.Process
	getCore   func() *consensus.Core

	now, deadline time.Duration
	delayed       []delayedMessage
	// choosePayload, if set, replaces the payloads that the node proposes.
	choosePayload func(honest application.Payload) application.Payload
	// payloadLimit is the size of the largest payload that validators confirm in the current turn.
	payloadLimit int
	dropsEntries bool
	// lastPayload is the latest executed payload with content, or nil.
	lastPayload application.Payload
}

type delayedMessage struct {
	at      time.Duration
	peer    transport.PeerID
	message []byte
}

// New returns an attacker, or an error that names an unknown behavior.
func New(config Config) (*Attacker, error) {
	attacker := &Attacker{config: config, random: rand.New(rand.NewPCG(config.Seed, uint64(config.Index)))}
	for _, name := range config.Behaviors {
		construct, found := constructors[name]
		if !found {
			return nil, fmt.Errorf("behavior is %q, expected one of %v", name, ListBehaviors())
		}
		attacker.attacks = append(attacker.attacks, construct(attacker))
	}
	return attacker, nil
}

// WrapProcess returns the event interface of the attacking node.
// inner must also have replica.Replica's GetCore.
func (a *Attacker) WrapProcess(inner transport.Process) transport.Process {
	a.process, a.getCore = inner, inner.(interface{ GetCore() *consensus.Core }).GetCore
	return wrappedProcess{a}
}

type wrappedProcess struct{ *Attacker }

func (p wrappedProcess) HandleConnected(now time.Duration, peer transport.PeerID) {
	p.now = now
	p.process.HandleConnected(now, peer)
}

func (p wrappedProcess) HandleMessage(now time.Duration, peer transport.PeerID, message []byte) error {
	p.now = now
	if p.isActive.Load() && len(message) != 0 && p.runHooks(func(each attack) bool { return each.interceptReceive(peer, message) }) {
		return nil
	}
	return p.process.HandleMessage(now, peer, message)
}

func (p wrappedProcess) Advance(now time.Duration) (time.Duration, error) {
	p.now, p.deadline = now, consensus.NoDeadline
	if !p.isActive.Load() && p.getCore() != nil && p.config.IsStarted(now) {
		p.isActive.Store(true)
	}
	deadline, err := p.process.Advance(now)
	if err != nil || !p.isActive.Load() {
		return deadline, err
	}
	p.sendBulkPayloads()
	p.runHooks(func(each attack) bool {
		each.advanceAttack()
		return false
	})
	p.delayed = slices.DeleteFunc(p.delayed, func(delayed delayedMessage) bool {
		if !p.hasReached(delayed.at) {
			return false
		}
		p.transmitMessage(delayed.peer, delayed.message)
		return true
	})
	return min(deadline, p.deadline), nil
}

// runHooks calls hook for each attack until it returns true, and reports whether it did.
func (a *Attacker) runHooks(hook func(attack) bool) bool {
	for index, each := range a.attacks {
		a.behavior = a.config.Behaviors[index]
		if hook(each) {
			return true
		}
	}
	return false
}

// hasReached reports whether deadline has passed, and otherwise schedules the next Advance no later than it.
func (a *Attacker) hasReached(deadline time.Duration) bool {
	if a.now < deadline {
		a.deadline = min(a.deadline, deadline)
	}
	return a.now >= deadline
}

// isDue reports whether a periodic action is due, and schedules the next one.
func (a *Attacker) isDue(next *time.Duration, interval time.Duration) bool {
	if !a.hasReached(*next) {
		return false
	}
	*next = a.now + interval
	return !a.hasReached(*next)
}

func (a *Attacker) getDAG() *dag.DAG { return a.getCore().GetDAG() }

func (a *Attacker) encodeMessage(message wire.Message) []byte {
	return wire.Encode(a.getDAG().Start.Era, message)
}

// sendAttackMessage sends an attack message, which no attack intercepts.
func (a *Attacker) sendAttackMessage(peer transport.PeerID, message []byte) {
	a.config.Stats.countAction(a.behavior)
	a.transmitMessage(peer, message)
}

func (a *Attacker) transmitMessage(peer transport.PeerID, message []byte) {
	if a.transport.IsConnected(peer) {
		a.config.Stats.BytesDelivered.Add(uint64(len(message)))
	}
	a.transport.Send(peer, transport.LaneLive, message)
}

// listTargets returns the validators other than this one and its accomplices.
func (a *Attacker) listTargets() []transport.PeerID {
	var targets []transport.PeerID
	for index := range a.config.Network.Validators.Len() {
		if validator := chain.ValidatorIndex(index); validator != a.config.Index && a.config.Accomplices[validator] == nil {
			targets = append(targets, transport.PeerID(index))
		}
	}
	return targets
}

func (a *Attacker) pickTarget() transport.PeerID {
	targets := a.listTargets()
	return targets[a.random.IntN(len(targets))]
}

func (a *Attacker) sendToTargets(message []byte) {
	for _, peer := range a.listTargets() {
		a.sendAttackMessage(peer, message)
	}
}

func (a *Attacker) generateHash() (hash chain.Hash) {
	for index := range hash {
		hash[index] = byte(a.random.Uint32())
	}
	return hash
}
