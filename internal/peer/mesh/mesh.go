// Package mesh connects a node to its peers over TCP with mutually authenticated
// TLS 1.3, and implements transport.Transport.
//
// Validators form a full mesh with one connection per pair, which either end
// may dial. An observer dials a few validators, or its upstreams (upstreams.go), and only
// observers dial it. A connection goes through these steps:
//
//  1. preamble.go, acceptor.go: a cleartext preamble names the chain and the
//     dialer, so that a refusal costs no TLS handshake.
//  2. handshake.go: TLS proves both keys, and one end of the pair decides
//     whether the connection replaces the current one. A second process with
//     a validator's key gets the slot of an observer instead (standby.go, holder_search.go).
//  3. outbox.go: Send queues a message, and Flush encrypts and writes without blocking.
//     Messages that tolerate a loss can take a UDP socket instead (datagram_socket.go).
//  4. reader.go, inbox.go: one goroutine per connection reads within the
//     peer's budget, and Receive takes the messages of all peers in turn.
//  5. dialer.go: one goroutine detects dead paths (liveness.go) and starts
//     dials and inbound handshakes at limited rates (pacing.go).
//  6. addresses.go: signed records tell each node where the validators are.
//
// Lock order: Mesh.mutex, then outbox.mutex or Inbox.mutex or memoryPool.mutex.
package mesh

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/floodguard"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	minPenalty = time.Second
	maxPenalty = time.Minute
	// penaltyResetInterval is the time without a penalty after which the next one is minPenalty again.
	penaltyResetInterval = 10 * time.Minute
)

var (
	errShutdown = errors.New("node is shutting down")
	errBlocked  = errors.New("peer is blocked as an equivocator")
)

// DialFunc opens a connection to the validator peer at address.
type DialFunc func(ctx context.Context, peer transport.PeerID, address string) (net.Conn, error)

// Config configures a Mesh.
type Config struct {
	// Network is the epoch until the first SetNetwork.
	Network *chain.Network
	// Key identifies the node. A key outside the validator set makes it an observer.
	Key *keys.PrivateKey
	// Listener accepts inbound connections, and is closed with the Mesh. If it is
	// nil, the node only dials. Use Listen, which sets the socket options.
	Listener net.Listener
	// Dial defaults to the function Dial.
	Dial DialFunc
	// LookupHost defaults to that of net.DefaultResolver.
	LookupHost LookupFunc
	// Addresses holds one entry per validator. The node advertises its own entry.
	Addresses []Address
	// Version is the release that this validator states to its peers.
	Version string
	// FindAddress returns the address of a validator whose key is new in the argument of SetNetwork.
	FindAddress func(network *chain.Network, validator chain.ValidatorIndex) Address
	// EncodeEpochs returns the message that leads a node from an earlier epoch toward the current one.
	EncodeEpochs func(earlier chain.Epoch) []byte
	// OnAddress, if set, is called when a validator has advertised a new address.
	// It must not block.
	OnAddress func(validator chain.ValidatorIndex, address string)
	// MaxObservers limits the observers that are connected to this node, apart from those with a key in ReservedObservers.
	MaxObservers      int
	ReservedObservers []chain.PublicKey
	// Upstreams, unless it is empty, replaces the validators as the nodes that an observer dials. A validator ignores it.
	Upstreams []Upstream
	// ComputeResponseAllowance returns the bytes beyond its rates that a peer may send for a catch-up request.
	// The default is transport.MaxMessageSize.
	ComputeResponseAllowance func(request []byte) int
	Logger                   *slog.Logger
}

// Address is where a validator is dialed.
type Address struct {
	HostPort string
	// RegisteredHostPort, unless it is empty, gets some of the dials while those of HostPort fail.
	RegisteredHostPort string
	// IsPinned makes the node ignore the addresses that the validator advertises.
	IsPinned bool
}

// Mesh is the set of a node's connections. It is safe for concurrent use.
type Mesh struct {
	// Live, Bulk and Requests hold received messages. Requests holds the catch-up
	// requests of both lanes; Live also holds connection notifications.
	Live, Bulk, Requests *Inbox

	config    Config
	timing    timing
	startTime time.Time
	// selfIndex is the node's validator index, or observerIndex.
	selfIndex uint16
	// session distinguishes this process from another one with the same key.
	session   uint64
	versions  versionRange
	tlsConfig *tls.Config
	// table changes only under mutex.
	table atomic.Pointer[peerTable]

	outbox        *outbox
	memoryPools   [laneCount]*memoryPool
	sharedBudgets *sharedBudgets
	admission     *admission
	counters      counters
	isUrgent      atomic.Bool
	lacksQuorum   atomic.Bool
	// maintenanceSignal wakes runMaintenance.
	maintenanceSignal chan struct{}

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	// mutex guards the fields below and those of peerState.
	mutex         sync.Mutex
	identity      transport.Identity
	generation    uint64
	nextRotation  time.Duration
	lastRotation  time.Duration
	nextPathCheck time.Duration
	// lastQuorumTime is when an observer last found lacksQuorum false.
	lastQuorumTime time.Duration
	// networkDelay is the last result of computeNetworkDelay.
	networkDelay time.Duration
	leaseQueue   leaseQueue
	pacingState
	addressState
}

var _ transport.Connections = (*Mesh)(nil)

// New returns a Mesh that does nothing until Start.
func New(config Config) (*Mesh, error) { return newMesh(config, supportedVersions) }

func newMesh(config Config, versions versionRange) (*Mesh, error) {
	validators := config.Network.Validators
	if len(config.Addresses) != validators.Len() {
		return nil, fmt.Errorf("mesh: %d addresses for %d validators", len(config.Addresses), validators.Len())
	}
	if config.Dial == nil {
		config.Dial = Dial
	}
	if config.LookupHost == nil {
		config.LookupHost = net.DefaultResolver.LookupHost
	}
	if config.ComputeResponseAllowance == nil {
		config.ComputeResponseAllowance = func([]byte) int { return transport.MaxMessageSize }
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	tlsConfig, err := buildTLSConfig(config.Key, config.Network.ChainID, versions)
	if err != nil {
		return nil, err
	}
	m := &Mesh{
		config: config, timing: getDefaultTiming(validators.Len()), startTime: time.Now(), selfIndex: observerIndex,
		session: generateUint64(), generation: generateUint64(), versions: versions, tlsConfig: tlsConfig,
		memoryPools:   [laneCount]*memoryPool{newMemoryPool(liveMemoryCapacity), newMemoryPool(bulkMemoryCapacity)},
		sharedBudgets: newSharedBudgets(config.MaxObservers), admission: newAdmission(validators.Len()),
		maintenanceSignal: make(chan struct{}, 1), pacingState: newPacingState(generateUint64()),
	}
	m.ctx, m.cancel = context.WithCancelCause(context.Background())
	m.addressRecords, m.addressPeerIndex = map[chain.PublicKey]*addressRecord{}, int(generateUint64()%chain.MaxValidators)
	if index, found := validators.FindIndex(config.Key.GetPublicKey()); found {
		m.selfIndex, m.config.Upstreams = uint16(index), nil
		m.signOwnRecord(uint64(m.startTime.UnixMilli()))
	} else {
		if err := config.validateUpstreams(); err != nil {
			return nil, err
		}
		if config.Listener == nil {
			m.config.MaxObservers, m.config.ReservedObservers = 0, nil
		}
		// These intervals grow with the number of connections.
		observerTiming := getDefaultTiming(observerConnectionCount)
		m.timing.probeInterval, m.timing.urgentProbeInterval = observerTiming.probeInterval, observerTiming.urgentProbeInterval
	}
	m.table.Store(m.buildTable(config.Network, &peerTable{}, func(index chain.ValidatorIndex) Address { return config.Addresses[index] }))
	m.outbox = newOutbox(m.getPeers, m.getTime, &m.goroutines)
	loopSignal := make(chan struct{}, 1)
	m.Live = newInbox(liveInboxLimit, loopSignal)
	m.Bulk = newInbox(bulkInboxLimit, loopSignal)
	m.Requests = newInbox(requestInboxLimit, make(chan struct{}, 1))
	return m, nil
}

// Start begins to accept and dial connections.
func (m *Mesh) Start() {
	m.goroutines.Go(func() { m.outbox.runFlusher(m.ctx) })
	m.goroutines.Go(m.runMaintenance)
	if m.config.Listener != nil {
		m.goroutines.Go(m.acceptConnections)
	}
}

// Close writes what can be written at once, closes every connection and waits
// for all goroutines. It must not run concurrently with Flush.
func (m *Mesh) Close() {
	m.Flush()
	m.cancel(errShutdown)
	if m.config.Listener != nil {
		_ = m.config.Listener.Close()
	}
	m.goroutines.Wait()
}

// Send queues message for peer. It drops the message if peer is not connected
// or its queue is full. A background goroutine writes it unless Flush does first.
func (m *Mesh) Send(id transport.PeerID, lane transport.Lane, message []byte) {
	target := m.findPeer(id)
	if target == nil {
		return
	}
	link := target.connection.Load()
	isValid := len(message) != 0 && len(message) <= transport.MaxMessageSize
	if link == nil || link.getPathState() == pathDead || !isValid || !m.outbox.enqueueMessage(link, lane, message) {
		target.droppedSendCount.Add(1)
		return
	}
	if isCatchUpRequest(message) {
		target.budget.expectResponse(m.config.ComputeResponseAllowance(message))
	}
}

// Flush writes the queued messages on the calling goroutine, without blocking,
// with one system call per peer. On a single core it saves the wait until the
// background goroutine is scheduled.
func (m *Mesh) Flush() { m.outbox.flushConnections() }

// IsConnected reports whether a connection to peer exists and its path is not stalled.
func (m *Mesh) IsConnected(id transport.PeerID) bool {
	link := m.findConnection(id)
	return link != nil && link.getPathState() == pathLive
}

// GetUnsentBytes returns the bytes for peer in the send queues and in the kernel's send buffer.
func (m *Mesh) GetUnsentBytes(id transport.PeerID) int {
	link := m.findConnection(id)
	if link == nil {
		return 0
	}
	return m.outbox.getQueuedBytes(link) + link.socket.readUnacknowledgedBytes()
}

// PauseReading discards the undelivered messages of peer, and reads at most one more frame from it
// for duration. TCP then slows its sender.
func (m *Mesh) PauseReading(id transport.PeerID, duration time.Duration) {
	if target := m.findPeer(id); target != nil {
		target.budget.pausedUntil.Store(int64(m.getTime() + duration))
		m.discardReceived(target)
	}
}

// Penalize disconnects peer and refuses it for a time that doubles with each
// penalty. For an observer the penalty applies to its slot, since keys cost nothing.
func (m *Mesh) Penalize(id transport.PeerID, cause error) {
	target := m.findPeer(id)
	if target == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	if now < target.penalizedUntil {
		return
	}
	if now > target.penalizedUntil+penaltyResetInterval {
		target.penalty = 0
	}
	target.penalty = min(max(2*target.penalty, minPenalty), maxPenalty)
	if errors.Is(cause, floodguard.ErrFlood) {
		target.penalty = max(target.penalty, floodguard.MinBackoff)
	}
	target.penalizedUntil = now + target.penalty
	target.penaltyCount++
	m.config.Logger.Warn("peer sent invalid data", "peer", id, "backoff", target.penalty, "cause", cause)
	m.disconnectPeer(target, fmt.Errorf("peer sent invalid data: %w", cause))
}

// BanPeer disconnects a validator and refuses it until the process ends. It penalizes an observer.
func (m *Mesh) BanPeer(id transport.PeerID) {
	target := m.findPeer(id)
	if target != nil && target.isValidator && m.hasUpstreams() {
		return // The validator with that index is no peer.
	}
	if target == nil || !target.isValidator {
		m.Penalize(id, errBlocked)
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	target.isBlocked = true
	m.disconnectPeer(target, errBlocked)
}

// SetUrgent selects a higher handshake rate and shorter backoffs, for a node that lacks a quorum or is catching up.
func (m *Mesh) SetUrgent(isUrgent bool) {
	if m.isUrgent.Swap(isUrgent) != isUrgent {
		sendSignal(m.maintenanceSignal)
	}
}

// SetNoQuorum makes an observer try other validators sooner, since its own may be in a minority partition.
func (m *Mesh) SetNoQuorum(lacksQuorum bool) { m.lacksQuorum.Store(lacksQuorum) }

// disconnectPeer closes the connection and discards the messages not yet delivered. The caller holds m.mutex.
func (m *Mesh) disconnectPeer(target *peer, cause error) {
	if link := target.connection.Load(); link != nil {
		link.abortConnection(cause)
		m.detachConnection(link)
	}
	m.discardReceived(target)
}

func (m *Mesh) discardReceived(target *peer) {
	for _, inbox := range []*Inbox{m.Live, m.Bulk, m.Requests} {
		inbox.discardMessages(target.id)
	}
}

// findConnection returns nil if id has none.
func (m *Mesh) findConnection(id transport.PeerID) *connection {
	if target := m.findPeer(id); target != nil {
		return target.connection.Load()
	}
	return nil
}

func (m *Mesh) isObserver() bool { return m.selfIndex == observerIndex }

// getTime returns the monotonic time since New.
func (m *Mesh) getTime() time.Duration { return time.Since(m.startTime) }

func isCatchUpRequest(message []byte) bool {
	return message[0] >= transport.FirstCatchUpRequestKind && message[0] < transport.FirstCatchUpResponseKind
}

// sendSignal marks a channel of capacity 1 as ready.
func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func generateUint64() uint64 {
	var encoded [8]byte
	_, _ = rand.Read(encoded[:]) // crypto/rand.Read never returns an error.
	return binary.BigEndian.Uint64(encoded[:])
}

// ExpectMessages prepares for one small message from every peer. TCP acknowledges the first
// segment on an idle connection at once, which would double the packets that a leader handles
// before it can propose (journal/decisions/round-latency.md).
func (m *Mesh) ExpectMessages() {
	for _, target := range m.getPeers() {
		if link := target.connection.Load(); link != nil && link.socket.rawConn != nil {
			delayAcknowledgment(link.socket.rawConn)
		}
	}
}
