package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// generationWindow bounds how far apart the generations of two competing connections can be.
const generationWindow = 1 << 20

// maxHandshakeFlushDelay applies if no message follows the handshake.
const maxHandshakeFlushDelay = 100 * time.Millisecond

var (
	errReplaced     = errors.New("replaced by a newer connection")
	errRedundant    = errors.New("another connection to the peer was established first")
	errLocalRefusal = errors.New("this node banned or penalized the peer during the dial")
)

// peer is a validator, an observer slot or a standby slot. Its budget outlives its connections.
type peer struct {
	id transport.PeerID
	// isValidator is also set in an upstream.
	isValidator bool
	// isLocalArbiter tells whether this node decides which connection the pair uses.
	isLocalArbiter bool
	// getPreambleKey returns the secret that this node shares with the validator.
	getPreambleKey func() ([]byte, error)
	// jitter, in [0, 1), staggers this peer's probes and redials.
	jitter           float64
	budget           *peerBudget
	handshakeLimiter *rate.Limiter
	// connection changes only under Mesh.mutex.
	connection atomic.Pointer[connection]

	sentBytes, receivedBytes, receivedCount, droppedSendCount atomic.Uint64
	// probeSample is the latest round trip of a probe, and connectSample that of a TCP connect.
	probeSample, connectSample atomic.Pointer[roundTripSample]

	peerState
}

// peerState is guarded by Mesh.mutex. Times come from Mesh.getTime.
type peerState struct {
	// key never changes in a validator.
	key     chain.PublicKey
	address Address
	// holderAddress is the last address that the home of the lease has stated, or else the first one of a validator. It is
	// empty in an observer. reportedAddress is the last one that Config.OnAddress got, or else the first one.
	holderAddress, reportedAddress string
	// nextAddressResponse is the time from which the peer may get the address records again.
	nextAddressResponse time.Duration
	// leaseHolder is the process that the validator's signing lease names.
	leaseHolder transport.Identity
	// source is the IP address of the last connection.
	source netip.Addr
	// session identifies the observer's process. Its key has held the slot since assignedAt.
	session    uint64
	assignedAt time.Duration
	// No source may take over the observer slot until leaseEnd. A host in leaseNetwork got the last lease.
	leaseEnd     time.Duration
	leaseNetwork netip.Prefix

	// isBlocked is set in an equivocator, at a vacant index, and in a validator that has left the table.
	isBlocked      bool
	penalty        time.Duration
	penalizedUntil time.Duration
	penaltyCount   uint64

	isDialing bool
	// hasRefundedDial is set once refundPromptDial has applied to the peer.
	hasRefundedDial bool
	// handshakeSlotExpiry is when the current dial stops counting toward maxOutboundHandshakes.
	handshakeSlotExpiry time.Duration
	// isUnreachable is true from a failed dial to the next connection.
	isUnreachable bool
	// failureCount counts the dials since the last connection that lasted.
	failureCount int
	// failedAddresses holds the resolved addresses at which a handshake failed, the most recent last.
	failedAddresses []string
	// backoffStart is when the last dial began or the last connection ended.
	backoffStart time.Duration
	// refusedUntil delays the next dial after the peer has refused this node.
	refusedUntil time.Duration
	// rotatedUntil does so after an observer has replaced the peer.
	rotatedUntil time.Duration
	// inboundHandshake is the inbound connection that waits for or is in its TLS handshake.
	inboundHandshake *connection
	// lastGrantTime is when the peer's last inbound handshake was allowed to start.
	lastGrantTime time.Duration

	connectCount                             uint64
	dialError, inboundError, disconnectError error
	// dialFailedAt is PeerStats.DialFailedAt.
	dialFailedAt time.Time
}

// newSlot returns a peer without a key. A standby's slot has the budget of a validator.
func (m *Mesh) newSlot(id transport.PeerID, validatorCount int, hasValidatorBudget bool) *peer {
	return &peer{id: id, isLocalArbiter: true, jitter: rand.Float64(), budget: newPeerBudget(validatorCount, hasValidatorBudget, m.sharedBudgets)}
}

// newKeyedPeer returns a peer whose key never changes, with the budgets of a validator.
func (m *Mesh) newKeyedPeer(id transport.PeerID, key chain.PublicKey, validatorCount int) *peer {
	created := m.newSlot(id, validatorCount, true)
	created.key, created.handshakeLimiter = key, rate.NewLimiter(validatorHandshakeRate, validatorHandshakeBurst)
	created.getPreambleKey = sync.OnceValues(func() ([]byte, error) { return derivePreambleKey(m.config.Key, key) })
	return created
}

func (m *Mesh) newValidator(validators *chain.ValidatorSet, index chain.ValidatorIndex, address Address) *peer {
	created := m.newKeyedPeer(transport.PeerID(index), validators.Keys[index], validators.Len())
	created.isValidator, created.address, created.isBlocked = true, address, validators.IsVacant(index)
	created.isLocalArbiter = !m.isObserver() && isArbiter(m.selfIndex, uint16(index))
	if created.reportedAddress = address.HostPort; !m.isObserver() {
		created.holderAddress = address.HostPort
	}
	return created
}

// isArbiter is true for exactly one order of two distinct validators, and for
// about half of each validator's peers. The arbiter is also the first to dial.
func isArbiter(self, other uint16) bool { return (self < other) == ((self+other)%2 == 1) }

// connection is one TLS connection, from its first byte on.
type connection struct {
	// exportedKey belongs to the caller of GetConnectionKey.
	exportedKey []byte

	socket     *socket
	tls        *tls.Conn
	isOutbound bool
	// version is the negotiated version of the peer protocol.
	version uint8
	// The hellos have named localIdentity, remoteIdentity, remoteSession and remoteAddress.
	localIdentity, remoteIdentity transport.Identity
	remoteSession                 uint64
	remoteAddress                 string
	// isHolderSearch is set in a dial that began while a standby had the validator's slot (holder_search.go).
	isHolderSearch bool
	// lacksLease is set while the connection has a validator's slot, and remoteIdentity lacks that key's lease.
	lacksLease atomic.Bool
	// standbyOf is the validator whose key the other end holds, if it has not got that validator's slot.
	standbyOf *peer
	// sentRole and receivedRole hold the roleFlags of the last frameRole in each direction.
	sentRole, receivedRole atomic.Uint32
	// cancel closes the socket and records the cause.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// These fields are set once, by installConnection.
	peer           *peer
	isFromObserver bool
	generation     uint64
	installed      time.Duration

	// lastReceived is the Mesh.getTime of the last frame.
	lastReceived atomic.Int64
	// isPaused is true while the reader waits for a budget, so silence is not the peer's.
	isPaused atomic.Bool
	// pingSent is the Mesh.getTime of the last ping until its pong arrives, and otherwise 0.
	pingSent atomic.Int64

	// grantSignal is closed and set to nil when an inbound handshake, which has
	// waited since admitted, may start. Mesh.mutex guards both.
	grantSignal chan struct{}
	admitted    time.Duration

	// awaitsAddresses is set from a request for address records to its response. Mesh.mutex guards it.
	awaitsAddresses bool

	livenessState
	sendState
}

func (m *Mesh) newConnection(conn net.Conn, isOutbound bool) *connection {
	link := &connection{socket: newSocket(conn), isOutbound: isOutbound}
	link.ctx, link.cancel = context.WithCancelCause(m.ctx)
	context.AfterFunc(link.ctx, func() { _ = conn.Close() })
	return link
}

// closeWithError closes the connection and returns the first cause that was recorded.
func (c *connection) closeWithError(err error) error {
	c.cancel(err)
	return context.Cause(c.ctx)
}

// abortConnection closes the connection with a reset, so that the kernel does not keep retransmitting its data.
func (c *connection) abortConnection(cause error) {
	if tcpConn, isTCP := c.socket.Conn.(interface{ SetLinger(seconds int) error }); isTCP {
		_ = tcpConn.SetLinger(0) // It fails only if the socket is closed.
	}
	c.cancel(cause)
}

// installConnection makes an authenticated connection the current one of
// target. The caller holds m.mutex.
//
// Both ends converge on the same connection because only the arbiter chooses:
//
//  1. The arbiter drops a connection that it dialed if it has one by then. It
//     always takes one that the peer dialed, because the peer had none, so a
//     restarted peer replaces its stale connection at once.
//  2. It numbers each connection that it takes and sends that generation after its hello.
//  3. The other end takes a connection only after that number, and only if it
//     does not hold a later generation. A restarted arbiter starts from a random number.
func (m *Mesh) installConnection(target *peer, link *connection, received hello) error {
	now := m.getTime()
	if reason := target.findRefusal(now); reason != 0 {
		if link.isOutbound {
			// A refusal among the errors of a dial would count as the peer's.
			return errLocalRefusal
		}
		return reason
	}
	if link.localIdentity != m.identity {
		return errIdentityChanged
	}
	current := target.connection.Load()
	if cmp.Or(link.standbyOf, target).isLocalArbiter {
		if current != nil && link.isOutbound && current.remoteIdentity == link.remoteIdentity {
			return errRedundant
		}
		m.generation++
		received.generation = m.generation
		if _, err := link.tls.Write(binary.BigEndian.AppendUint64(nil, m.generation)); err != nil {
			return err
		}
	} else if current != nil && current.generation-received.generation < generationWindow {
		return errRedundant
	}
	if current != nil {
		current.abortConnection(errReplaced)
		m.detachConnection(current)
	}
	link.peer, link.generation, link.installed = target, received.generation, now
	link.isFromObserver = !target.isValidator
	link.lastReceived.Store(int64(now))
	link.socket.finishHandshake()
	target.connection.Store(link)
	target.source = link.socket.getSource()
	target.connectCount++
	m.recordConnection(target, now)
	target.inboundError = nil
	if link.isOutbound {
		target.dialError = nil
	}
	m.classifyProcess(target)
	// A standby's record must reach its holder too, which then replaces it.
	if record := received.verifiedRecord; record != nil && cmp.Or(link.standbyOf, target).isValidator && record.key == target.key {
		m.storeAddressRecord(record)
	}
	if record := m.addressRecords[target.key]; record != nil {
		m.learnAddress(target, record.address, target.source.IsLoopback())
	}
	if link.standbyOf != nil {
		m.sendRole(link, roleIsStandby)
		sendSignal(m.maintenanceSignal)
	}
	m.flushHandshake(link)
	m.Live.pushNotification(target.id)
	m.config.Logger.Debug("peer connected", "peer", target.id, "outbound", link.isOutbound)
	// A new goroutine starts with a small stack; the handshake has grown this one's.
	m.goroutines.Go(func() { m.runReader(link) })
	return nil
}

// flushHandshake schedules the last bytes of the handshake. A node that starts sends a query on each
// new connection, so it lets them wait for that message, which saves a packet and its acknowledgment.
func (m *Mesh) flushHandshake(link *connection) {
	if m.isUrgent.Load() && link.peer.isValidator && !m.isObserver() {
		time.AfterFunc(maxHandshakeFlushDelay, func() { m.outbox.enqueueControl(link, 0) })
	} else {
		m.outbox.enqueueControl(link, 0)
	}
}

// detachConnection forgets a canceled connection. The caller holds m.mutex.
func (m *Mesh) detachConnection(link *connection) {
	target := link.peer
	if !target.connection.CompareAndSwap(link, nil) {
		return
	}
	m.outbox.discardConnection(link)
	target.disconnectError, target.backoffStart = context.Cause(link.ctx), m.getTime()
	if target.backoffStart-link.installed >= m.timing.stableDuration {
		target.failureCount = 0
	}
	m.config.Logger.Debug("peer disconnected", "peer", target.id, "cause", target.disconnectError)
	sendSignal(m.maintenanceSignal)
}

// findRefusal returns why no connection to the peer is allowed, or 0.
func (p *peerState) findRefusal(now time.Duration) refusal {
	switch {
	case p.isBlocked:
		return refusalBlocked
	case now < p.penalizedUntil:
		return refusalPenalized
	}
	return 0
}

// isWildcardAddress reports whether the host of address is an unspecified IP address, a dial of which leads to this host.
func isWildcardAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return net.ParseIP(host).IsUnspecified()
}

// IsLocalAddress reports whether the host of address is localhost, a loopback
// address or a link-local address. It does not resolve names.
func IsLocalAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	name := "." + strings.TrimSuffix(strings.ToLower(host), ".")
	return strings.HasSuffix(name, ".localhost") || ip.Unmap().IsLoopback() || ip.Unmap().IsLinkLocalUnicast()
}
