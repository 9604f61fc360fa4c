package mesh

import (
	"container/list"
	"crypto/hmac"
	"errors"
	"hash/maphash"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	validatorHandshakeRate  = 1
	validatorHandshakeBurst = 6

	observerHandshakeRate  = 10
	observerHandshakeBurst = 32
	sourceHandshakeRate    = 1
	sourceHandshakeBurst   = 16
	// sourceBucketCount is the number of rate limiters that source addresses are hashed to.
	sourceBucketCount = 256

	// extraPendingCount is the number of unauthenticated connections allowed beyond one per validator.
	extraPendingCount = 256
	// prefetchSize holds a preamble and a TLS ClientHello.
	prefetchSize     = 512
	acceptRetryDelay = 50 * time.Millisecond
)

var errPendingLimit = errors.New("too many unauthenticated connections")

// admission bounds what unauthenticated connections cost.
//
//  1. A connection that has not proved a validator's preamble tag is pending.
//     Beyond the limit the oldest is closed; an honest one is pending for a moment only.
//  2. Each validator has one inbound TLS handshake at a time and its own rate,
//     and then waits for the rate of all validators (pacing.go).
//  3. Observers' handshakes have a rate per source address and, unless they have a lease, a common one.
type admission struct {
	observerLimiter *rate.Limiter
	sourceSeed      maphash.Seed

	mutex           sync.Mutex
	maxPendingCount int
	pending         list.List
	sourceLimiters  [sourceBucketCount]*rate.Limiter
}

func newAdmission(validatorCount int) *admission {
	return &admission{
		maxPendingCount: validatorCount + extraPendingCount, sourceSeed: maphash.MakeSeed(),
		observerLimiter: rate.NewLimiter(observerHandshakeRate, observerHandshakeBurst),
	}
}

func (a *admission) setValidatorCount(validatorCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.maxPendingCount = validatorCount + extraPendingCount
}

func (a *admission) addPending(link *connection) *list.Element {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pending.Len() >= a.maxPendingCount {
		a.pending.Remove(a.pending.Front()).(*connection).cancel(errPendingLimit)
	}
	return a.pending.PushBack(link)
}

// removePending may be called again for the same element.
func (a *admission) removePending(element *list.Element) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending.Remove(element)
}

func (a *admission) getPendingCount() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.pending.Len()
}

func (a *admission) allowObserverDial(source netip.Addr) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	limiter := &a.sourceLimiters[maphash.Comparable(a.sourceSeed, getHost(source).As16())%sourceBucketCount]
	if *limiter == nil {
		*limiter = rate.NewLimiter(sourceHandshakeRate, sourceHandshakeBurst)
	}
	return (*limiter).Allow()
}

func (m *Mesh) acceptConnections() {
	for {
		conn, err := m.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && m.ctx.Err() != nil {
			return
		}
		if err != nil {
			m.config.Logger.Warn("cannot accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		m.counters.acceptedCount.Add(1)
		link := m.newConnection(conn, false)
		element := m.admission.addPending(link)
		m.goroutines.Go(func() {
			defer m.admission.removePending(element)
			if err := m.handleInbound(link, element); err != nil {
				m.counters.rejectedCount.Add(1)
				if reason, found := errors.AsType[refusal](err); found && link.tls == nil {
					_, _ = conn.Write(encodeRefusal(reason, m.versions)) // The reason is a courtesy.
					// A reset takes one packet instead of three, and leaves no socket in TIME_WAIT.
					link.abortConnection(err)
				}
				link.cancel(err)
			}
		})
	}
}

func (m *Mesh) handleInbound(link *connection, pendingElement *list.Element) error {
	if err := link.socket.SetDeadline(time.Now().Add(m.timing.pendingTimeout)); err != nil {
		return err
	}
	received, err := m.readPreamble(link.socket)
	if err != nil {
		return err
	}
	table := m.table.Load()
	dialer, err := m.findDialer(table, &received)
	if received.epoch > table.network.Epoch {
		m.endRefusal(table.findPeer(transport.PeerID(received.dialer)))
	}
	if received.epoch < table.network.Epoch && (dialer == nil || err != nil) {
		return m.serveEpochs(link, received.epoch)
	} else if err != nil {
		return err
	}
	if dialer == nil {
		if slot := m.findReservedSlot(table, &received); slot != nil {
			if !slot.handshakeLimiter.Allow() {
				return refusalRate
			}
			m.admission.removePending(pendingElement)
			return m.authenticateReservedObserver(link, slot)
		}
		leasedSlot, err := m.admitObserver(link.socket.getSource())
		if errors.Is(err, refusalObserverLimit) {
			if former := m.findFormerValidator(table, &received); former != nil {
				return m.authenticateFormerValidator(link, former)
			}
		}
		if err != nil {
			return err
		}
		return m.authenticateObserver(link, &received, leasedSlot)
	}
	grantSignal := make(chan struct{})
	if err := m.admitValidator(link, dialer, grantSignal); err != nil {
		return err
	}
	m.admission.removePending(pendingElement)
	select {
	case <-grantSignal:
		err = link.socket.SetDeadline(time.Now().Add(m.timing.handshakeTimeout))
	case <-link.ctx.Done():
		err = link.ctx.Err()
	}
	if err == nil {
		err = m.authenticateValidator(link, dialer)
	}
	if err != nil {
		err = link.closeWithError(err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if dialer.inboundHandshake == link {
		dialer.inboundHandshake = nil
		if err != nil && dialer.connection.Load() == nil {
			dialer.inboundError = err
			sendSignal(m.maintenanceSignal)
		}
	}
	return err
}

// readPreamble returns a preamble of this chain.
func (m *Mesh) readPreamble(source *socket) (preamble, error) {
	buffer := make([]byte, prefetchSize)
	count, err := io.ReadAtLeast(source, buffer, preambleSize)
	if err != nil {
		return preamble{}, err
	}
	source.prefetched = buffer[preambleSize:count]
	received, reason := decodePreamble(buffer[:preambleSize], m.versions)
	switch {
	case reason != 0:
		return preamble{}, reason
	case received.chainID != m.config.Network.ChainID:
		return preamble{}, refusalChain
	}
	return received, nil
}

// findDialer returns the validator whose tag received has, or nil for an observer.
func (m *Mesh) findDialer(table *peerTable, received *preamble) (*peer, error) {
	switch {
	case received.dialer == observerIndex && (received.target == m.selfIndex || received.target == observerIndex):
		return nil, nil
	case received.target != m.selfIndex || m.isObserver():
		return nil, refusalTarget
	case received.dialer == m.selfIndex:
		return nil, refusalSelf
	case *table.network.Validators.GetKey(chain.ValidatorIndex(received.dialer)) != chain.VacantKey:
	case received.epoch > table.network.Epoch:
		return nil, refusalTag
	default:
		return nil, refusalMalformed
	}
	dialer := table.peers[received.dialer]
	key, err := dialer.getPreambleKey()
	if err != nil {
		return nil, err
	}
	if expected := received.computeTag(key); !hmac.Equal(expected[:], received.tag[:]) {
		return nil, refusalTag
	}
	return dialer, nil
}

// admitObserver allows a handshake with source. leasedSlot is nil unless source has waited for a slot.
func (m *Mesh) admitObserver(source netip.Addr) (leasedSlot *peer, err error) {
	if !m.admission.allowObserverDial(source) {
		return nil, refusalRate
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// No observer has the zero key, so this finds only a slot that it may take.
	if m.findObserverSlot(chain.PublicKey{}, 0, source) == nil {
		err = refusalObserverLimit
	} else if !m.admission.observerLimiter.Allow() {
		err = refusalRate
	}
	// Another host can take a free slot during each handshake, so a waiter needs its lease even then.
	if err != nil || m.leaseQueue.findWaiter(source) >= 0 {
		if leasedSlot = m.leaseQueue.requestLease(m.getObserverSlots(), source, m.getTime(), &m.timing); leasedSlot != nil {
			return leasedSlot, nil
		}
	}
	return nil, err
}

// admitValidator queues link for its handshake, which may start once grantSignal is closed.
func (m *Mesh) admitValidator(link *connection, dialer *peer, grantSignal chan struct{}) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reason := dialer.findRefusal(m.getTime())
	if reason == 0 && !dialer.handshakeLimiter.Allow() {
		reason = refusalRate
	}
	if reason != 0 {
		dialer.inboundError = reason
		return reason
	}
	if dialer.inboundHandshake != nil {
		dialer.inboundHandshake.cancel(errReplaced)
	}
	dialer.inboundHandshake, link.grantSignal, link.admitted = link, grantSignal, m.getTime()
	sendSignal(m.maintenanceSignal)
	return nil
}
