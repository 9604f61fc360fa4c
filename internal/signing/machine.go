// Package signing owns a validator's key, and decides when this process may sign with it.
// It has no clock, sockets or disk. docs/protocol.md, "Durability and restart", has the rules.
//
// Invariants:
//  1. A process signs in an era only if that era's lease has its token, or after a resumption.
//  2. A token exists only in the memory of one process, so no copy of a disk has it.
//  3. Only a home that owns the lease resumes it. The home's lock admits one process, and its log has
//     every unit that was sent, so neither the peers' reports nor any timeout can cause a double signature.
//  4. Output.Home is durable before the process signs or sends a request.
package signing

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// State is the relation of a process to its key's lease. The client API reports these names.
type State string

// The states. Only StateHolder and StateResumed sign units.
const (
	// StateHolder means that the lease has the token of this process.
	StateHolder State = "holder"
	// StateResumed means that the process continues its home's lease until the era ends, and requests its own.
	StateResumed State = "resumed"
	// StateRequesting means that the process waits for the chain to grant its request.
	StateRequesting State = "requesting"
	// StateStandby means that another home has the lease, and is not known to be silent.
	StateStandby State = "standby"
	// StateNeedsOverride means that another home has the lease, and a stall keeps the chain from transferring it.
	StateNeedsOverride State = "needs_override"
	// StateDuplicate means that another process has signed while this one was the signer. It is final.
	StateDuplicate State = "duplicate"
)

// Config describes one process.
type Config struct {
	Network *chain.Network
	Self    chain.ValidatorIndex
	Key     chain.Signer
	// Seed yields the tokens and home ids. It must differ between processes.
	Seed [32]byte
	// MaxRules is the highest rules version that the process implements.
	MaxRules chain.RulesVersion
	// TakesOver makes the process request the lease, whoever holds it, until one request is granted.
	TakesOver bool
}

// Input is what the caller knows at a call of Advance.
type Input struct {
	// CertifiedHeight is the height of the latest certificate.
	CertifiedHeight chain.Height
	// IsCurrent is set if the start-up query is complete, the era is the latest one, and the process is able to vote.
	IsCurrent bool
	// IsNearlyCurrent is set if the process expects to be current before a request can be granted.
	IsNearlyCurrent bool
	// IsDisplaced is set if most connected peers have their validator connection to another process of the key.
	IsDisplaced bool
}

// Output is what the caller must do after Advance, in the order of the fields.
type Output struct {
	// Home must be synced, unless it is nil.
	Home *Home
	// IsRolledBack is set if the log has turned out to be older than the one that an earlier process wrote.
	IsRolledBack bool
	// Request goes to RequestPeerCount validators, unless it is nil.
	Request          *chain.LeaseRequest
	RequestPeerCount int
	// QueryPeerCount is the number of validators from which to request a Report and the key's highest header.
	QueryPeerCount int
	// Deadline is the latest time of the next Advance.
	Deadline time.Duration
}

// Machine is the signing state of one process. It is not safe for concurrent use.
type Machine struct {
	config Config
	random *rand.Rand
	state  State
	home   Home
	token  chain.LeaseToken
	start  *chain.EraStart
	// hadOverride is set while the home owns the lease, if an override has given it one since token was drawn.
	hadOverride bool
	// hasSigned is set from the first use of GetSigner's result until the process stops being the signer.
	hasSigned bool
	// hasTakeOverOrder is Config.TakesOver until a grant.
	hasTakeOverOrder bool
	// request is the signed request for the current lease and token, or nil.
	request *chain.LeaseRequest
	// foreignUnit is the highest known unit of the key that the log lacked, or nil.
	foreignUnit *unitPosition
	// duplicateUnit is the cause of StateDuplicate.
	duplicateUnit unitPosition

	reports  reports
	progress observation
	// holderActivity is the last time at which the lease or foreignUnit changed, or the process was not current.
	holderActivity observation
	timers         timers
	output         Output
}

type unitPosition struct {
	era      chain.Era
	sequence uint32
}

func (p unitPosition) isAbove(other *unitPosition) bool {
	return other == nil || p.era > other.era || (p.era == other.era && p.sequence > other.sequence)
}

// observation is the certified height at one time.
type observation struct {
	time   time.Duration
	height chain.Height
}

// NewMachine returns the machine of a process that starts from home, with a log of the era of start.
func NewMachine(config Config, home Home, start *chain.EraStart, now time.Duration) *Machine {
	m := &Machine{
		config: config, random: rand.New(rand.NewChaCha8(config.Seed)), state: StateStandby, home: home, start: start,
		hadOverride: home.HasOverride && home.OwnsLease(&start.Leases[config.Self]), hasTakeOverOrder: config.TakesOver, reports: make(reports, config.Network.Validators.Len()),
		progress: observation{time: now}, holderActivity: observation{time: now},
	}
	m.token = m.drawID()
	if home.ID == (chain.HomeID{}) {
		m.home.ID, m.output.Home = m.drawID(), &m.home
	}
	m.EnterEra(now, start)
	return m
}

func (m *Machine) drawID() (id [16]byte) {
	for id == [16]byte{} {
		binary.BigEndian.PutUint64(id[:], m.random.Uint64())
		binary.BigEndian.PutUint64(id[8:], m.random.Uint64())
	}
	return id
}

func (m *Machine) getLease() *chain.Lease { return &m.start.Leases[m.config.Self] }

// GetState returns the current state.
func (m *Machine) GetState() State { return m.state }

// OwnsLease reports whether the lease of the current era belongs to this home.
func (m *Machine) OwnsLease() bool { return m.home.OwnsLease(m.getLease()) }

// MaySign reports whether the process may sign the units of the current era.
func (m *Machine) MaySign() bool { return m.state == StateHolder || m.state == StateResumed }

// HasSigned reports whether the process may sign and has done so.
func (m *Machine) HasSigned() bool { return m.hasSigned }

// GetHome returns the durable state, for a new log.
func (m *Machine) GetHome() Home { return m.home }

// GetToken returns the token of the process. It changes only together with the home id.
func (m *Machine) GetToken() chain.LeaseToken { return m.token }

// HadOverride reports whether the process claims its key's connections by an override. It changes only together with an
// Output.Home, and not at the grant of the process's own lease, because a change closes those connections.
func (m *Machine) HadOverride() bool { return m.hadOverride }

// GetSigner returns the signer of units, endorsements, tips and shards, or nil unless MaySign.
func (m *Machine) GetSigner() chain.Signer {
	if !m.MaySign() {
		return nil
	}
	return unitSigner{m}
}

// GetIdentitySigner returns the signer of messages that only prove the key, and can be no evidence against it.
func (m *Machine) GetIdentitySigner() chain.Signer { return m.config.Key }

type unitSigner struct{ machine *Machine }

func (s unitSigner) Sign(message []byte) chain.Signature {
	m := s.machine
	if !m.MaySign() {
		panic(fmt.Sprintf("signature in state %s of era %d", m.state, m.start.Era))
	}
	m.hasSigned = true
	return m.config.Key.Sign(message)
}

// SetNetwork precedes the EnterEra of a later epoch, in which the key keeps its index.
func (m *Machine) SetNetwork(network *chain.Network) {
	m.config.Network, m.reports = network, make(reports, network.Validators.Len())
}

// EnterEra follows the creation of the log of start's era. The process may have skipped eras.
func (m *Machine) EnterEra(now time.Duration, start *chain.EraStart) {
	previous := m.getLease()
	m.start = start
	lease := m.getLease()
	if lease.FirstEra != previous.FirstEra {
		m.request, m.holderActivity = nil, observation{now, max(m.progress.height, start.Commit.Height)}
		m.timers.firstUnit = timer(now + firstUnitTimeout)
	}
	if hadOverride := m.OwnsLease() && (m.hadOverride || m.home.HasOverride); hadOverride != m.hadOverride {
		m.hadOverride, m.output.Home = hadOverride, &m.home
	}
	home := Home{ID: m.home.ID}
	if lease.Token != m.token {
		// start may be that of an outdated log, whose key was rotated before the confirmation.
		home.ConfirmedAt = m.home.ConfirmedAt
	}
	if m.home.isNamedBy(lease) && m.home != home {
		m.home, m.output.Home = home, &m.home
	}
	switch {
	case m.state == StateDuplicate:
	case !lease.IsWildcard() && lease.Token == m.token:
		m.hasTakeOverOrder = false
		m.setState(StateHolder)
	case m.state == StateResumed && lease.IsWildcard():
		// No lease has been granted, so no other process has a better claim in this era.
	case m.state == StateHolder && m.home.isNamedBy(lease):
		// Only a disk image of this home can have replaced the lease of its running process.
		m.abandonHomeID()
		m.setState(m.selectWaitingState(false))
	default:
		m.setState(m.selectWaitingState(false))
	}
	if m.foreignUnit != nil {
		m.checkForeignUnit(*m.foreignUnit)
	}
}

// HandleForeignHeader takes an authentic header of the key that the log lacks.
func (m *Machine) HandleForeignHeader(now time.Duration, header *chain.Header) {
	unit := unitPosition{header.Body.Era, header.Sequence}
	if unit.isAbove(m.foreignUnit) {
		m.foreignUnit, m.holderActivity = &unit, observation{now, m.progress.height}
	}
	m.checkForeignUnit(unit)
}

func (m *Machine) checkForeignUnit(unit unitPosition) {
	isSigner := m.state == StateHolder || m.hasSigned
	switch {
	case m.state == StateDuplicate || unit.era < m.home.getFirstLoggedEra(m.getLease()):
	case isSigner && unit.era > m.start.Era:
		// That era may have another lease. EnterEra decides.
	case isSigner:
		m.duplicateUnit = unit
		m.abandonHomeID()
		m.setState(StateDuplicate)
	case m.OwnsLease():
		m.output.IsRolledBack = true
		m.abandonHomeID()
		m.setState(m.selectWaitingState(false))
	case !m.home.LacksUnits:
		m.home.LacksUnits, m.output.Home = true, &m.home
	}
}

// abandonHomeID makes the process a standby of its former home. The new token cannot win with an earlier request.
func (m *Machine) abandonHomeID() {
	m.home, m.token, m.request = Home{ID: m.drawID(), LacksUnits: true}, m.drawID(), nil
	m.output.Home, m.hadOverride = &m.home, false
}

func (m *Machine) setState(state State) {
	if m.state == StateDuplicate {
		panic("transition from state duplicate to " + state)
	}
	m.state = state
	m.hasSigned = m.hasSigned && m.MaySign()
}

// selectWaitingState returns the state of a process that may not sign, apart from StateNeedsOverride.
func (m *Machine) selectWaitingState(isHolderSilent bool) State {
	if m.OwnsLease() || m.hasTakeOverOrder || isHolderSilent {
		return StateRequesting
	}
	return StateStandby
}

// Advance takes the transitions that depend on time and on reports, and returns the effects since its last call.
func (m *Machine) Advance(now time.Duration, input Input) Output {
	if input.CertifiedHeight > m.progress.height {
		if now >= m.progress.time+StallTimeout {
			m.timers.repeatedStall = timer(now + StallTimeout)
		}
		m.progress = observation{now, input.CertifiedHeight}
	}
	if !input.IsCurrent {
		m.holderActivity = observation{now, m.progress.height}
	}
	m.output.Deadline = noDeadline
	if m.state != StateHolder && m.state != StateDuplicate && input.IsCurrent {
		m.advanceWithoutLease(now, input.IsDisplaced)
	} else if m.state == StateRequesting && m.OwnsLease() && input.IsNearlyCurrent {
		// If the lease has changed since the era of the log, the request is outdated and has no effect.
		m.repeatRequest(now)
	}
	output := m.output
	m.output = Output{}
	return output
}

func (m *Machine) advanceWithoutLease(now time.Duration, isDisplaced bool) {
	// A resumption needs a quorum of the leases' owners, as the chain does. Other homes only tell the operator of a stall.
	needsValidator := !isDisplaced && m.reports.showStall(now, m.config, m.start, !m.OwnsLease())
	switch {
	case m.state == StateResumed:
	case needsValidator && m.OwnsLease():
		// A process that has just started or caught up knows of the stall only from the holders among its peers.
		if slices.ContainsFunc(m.reports, func(report *receivedReport) bool { return report != nil && report.HoldsLease && report.IsStalled }) {
			m.timers.repeatedStall = timer(now + StallTimeout)
		}
		m.setState(StateResumed)
	case needsValidator && now >= m.progress.time+StallTimeout:
		m.setState(StateNeedsOverride)
	default:
		m.setState(m.selectWaitingState(m.isHolderSilent(now)))
	}
	if m.state == StateResumed || m.selectWaitingState(m.isHolderSilent(now)) == StateRequesting {
		m.repeatRequest(now)
	}
	if m.state != StateResumed {
		m.repeatQueries(now)
	}
}

// isHolderSilent needs both limits: blocks can take milliseconds, and in a stall every validator is silent.
// The time is that of the latest certificate, because the blocks from before a stall can arrive after the holder's last unit.
// No block is certified without a key that is in every quorum, so its holder is never silent.
func (m *Machine) isHolderSilent(now time.Duration) bool {
	hasBegun := m.foreignUnit != nil && m.foreignUnit.era >= m.getLease().FirstEra
	validators := m.config.Network.Validators
	return (hasBegun || m.timers.firstUnit.hasExpired(now)) && validators.IsQuorum(validators.TotalWeight-validators.Weights[m.config.Self]) &&
		m.progress.time >= m.holderActivity.time+silenceTimeout && m.progress.height >= m.holderActivity.height+silenceBlockCount
}

func (m *Machine) repeatRequest(now time.Duration) {
	peerCount := repeatPeerCount
	if m.request == nil {
		peerCount = len(m.reports)
		m.request = &chain.LeaseRequest{
			Validator: m.config.Self, ReplacedEra: m.getLease().FirstEra, Home: m.home.ID, Token: m.token, MaxRules: m.config.MaxRules,
		}
		m.request.Sign(m.config.Network.ChainID, m.config.Key)
		m.timers.request = 0
	}
	if m.timers.request.restartIfExpired(now, requestInterval) {
		m.output.Request, m.output.RequestPeerCount = m.request, peerCount
	}
	m.output.Deadline = min(m.output.Deadline, time.Duration(m.timers.request))
}

// repeatQueries queries every peer while the chain does not grow, and otherwise a few about another home's units.
func (m *Machine) repeatQueries(now time.Duration) {
	if !m.OwnsLease() {
		if m.timers.poll.restartIfExpired(now, pollInterval) {
			m.output.QueryPeerCount = pollPeerCount
		}
		m.output.Deadline = min(m.output.Deadline, time.Duration(m.timers.poll))
	}
	interval := min(max(time.Duration(len(m.reports))*time.Second/stallQueryRate, minStallQueryInterval), maxStallQueryInterval)
	m.timers.stallQuery = max(m.timers.stallQuery, timer(m.progress.time+max(interval, minStallQueryDelay)))
	if m.timers.stallQuery.restartIfExpired(now, interval) {
		m.output.QueryPeerCount = len(m.reports)
	}
	m.output.Deadline = min(m.output.Deadline, time.Duration(m.timers.stallQuery))
}
