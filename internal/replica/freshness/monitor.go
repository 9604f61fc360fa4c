package freshness

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// renewalAge is the age of the state from which a Monitor sends a request per interval. The
	// time until MaxAge covers three peers in a row that withhold the statements.
	renewalAge = 3 * time.Second
	// replacementInterval is the least time between two replacements of a peer.
	replacementInterval = 100 * time.Millisecond
)

// Monitor requests and verifies the statements for one node.
//
// Validators of earlier releases sign none. So the node is exempt once validators with over a third of
// the weight, which hostile ones alone do not have, were last connected with such a release.
type Monitor struct {
	requester
	// requestAt is the earliest time of the next request.
	requestAt time.Duration
	// expiresAt is the time at which the node's state may be MaxAge old.
	expiresAt time.Duration
	// replaceAt is the earliest time of the next replacement, or 0 while none is needed.
	replaceAt time.Duration
	// evaluatedHeight is the node's height when expiresAt was last computed.
	evaluatedHeight  chain.Height
	hasNewStatements bool
	// lacksSupport is indexed by validator, and unsupportedWeight is the weight of its set elements.
	lacksSupport      []bool
	unsupportedWeight chain.Weight
	// hasSupport is indexed by validator. Neither it nor lacksSupport is set for an unknown release.
	hasSupport []bool
	// newestPeer is the validator that connected last.
	newestPeer transport.PeerID
	// connectionCounts is indexed by validator. A second connection shows that the observer has tried all that it reaches.
	connectionCounts []int
}

// NewMonitor returns a Monitor whose state has expired.
func NewMonitor(config Config) *Monitor {
	count := config.Network.Validators.Len()
	return &Monitor{
		requester: newRequester(config), lacksSupport: make([]bool, count), hasSupport: make([]bool, count),
		connectionCounts: make([]int, count),
	}
}

// RecordCurrent records that the node was current at currentAt by other means, such as its own votes.
func (m *Monitor) RecordCurrent(currentAt time.Duration) {
	m.expiresAt = max(m.expiresAt, currentAt+MaxAge)
}

// HandleConnected records the release of peer.
func (m *Monitor) HandleConnected(peer transport.PeerID) {
	if int(peer) < len(m.lacksSupport) && m.config.isConnected(peer) {
		m.recordSupport(chain.ValidatorIndex(peer), m.config.lacksSupport(peer))
		m.newestPeer = peer
		m.connectionCounts[peer]++
	}
}

func (m *Monitor) recordSupport(validator chain.ValidatorIndex, lacksSupport bool) {
	switch weight := m.config.Network.Validators.Weights[validator]; {
	case lacksSupport == m.lacksSupport[validator]:
	case lacksSupport:
		m.unsupportedWeight += weight
	default:
		m.unsupportedWeight -= weight
	}
	m.lacksSupport[validator], m.hasSupport[validator] = lacksSupport, !lacksSupport
}

// HandleMessage takes a KindResponse. An error is the fault of peer. An invalid signature may be that of its signer.
func (m *Monitor) HandleMessage(peer transport.PeerID, encoded []byte) error {
	received, err := decodeMessage(m.config.Network.Validators, encoded)
	if err != nil {
		return err
	}
	for _, each := range m.acceptStatements(peer, received) {
		m.hasNewStatements = true
		m.recordSupport(each.signer, false)
	}
	return nil
}

// CheckFreshness reports whether the node's state is under MaxAge old, or the node is exempt. It sends a
// request if one is due, and returns the time at which it must be called again while its result matters.
func (m *Monitor) CheckFreshness(now time.Duration) (isFresh bool, deadline time.Duration) {
	m.requests = slices.DeleteFunc(m.requests, func(sent *sentRequest) bool { return now >= sent.sentAt+MaxAge })
	if height := m.config.GetHeight(); m.hasNewStatements || height != m.evaluatedHeight {
		m.evaluatedHeight, m.hasNewStatements = height, false
		m.expiresAt = max(m.expiresAt, m.computeExpiryTime(height))
	}
	isExempt := m.config.Network.Validators.ExceedsOneThird(m.unsupportedWeight)
	renewalTime := m.expiresAt - MaxAge + renewalAge
	if now >= max(renewalTime, m.requestAt) {
		m.requestAt = now + m.config.getInterval()
		m.sendRequest(now)
	}
	deadline = max(renewalTime, m.requestAt)
	switch {
	case now < m.expiresAt:
		m.replaceAt = 0
		return true, min(deadline, m.expiresAt)
	case isExempt:
		return true, deadline
	}
	return false, min(deadline, m.replaceUnsupportedPeers(now))
}

// computeExpiryTime returns the latest time until which the statements up to height cover over a third of the weight, or 0.
func (m *Monitor) computeExpiryTime(height chain.Height) time.Duration {
	type signerExpiry struct {
		signer    chain.ValidatorIndex
		expiresAt time.Duration
	}
	var expiries []signerExpiry
	for _, sent := range m.requests {
		for _, each := range sent.statements {
			if expiresAt := sent.sentAt - each.lag + MaxAge; each.height <= height && expiresAt > m.expiresAt {
				expiries = append(expiries, signerExpiry{each.signer, expiresAt})
			}
		}
	}
	slices.SortFunc(expiries, func(first, second signerExpiry) int { return cmp.Compare(second.expiresAt, first.expiresAt) })
	validators, isCounted := m.config.Network.Validators, map[chain.ValidatorIndex]bool{}
	var weight chain.Weight
	for _, each := range expiries {
		if !isCounted[each.signer] {
			isCounted[each.signer], weight = true, weight+validators.Weights[each.signer]
		}
		if validators.ExceedsOneThird(weight) {
			return each.expiresAt
		}
	}
	return 0
}

// replaceUnsupportedPeers makes an observer find either enough statements or the weight for its exemption.
// It returns the time of its next call.
func (m *Monitor) replaceUnsupportedPeers(now time.Duration) time.Duration {
	if m.unsupportedWeight == 0 || m.config.ReplacePeer == nil {
		return noDeadline
	}
	if m.replaceAt == 0 {
		// The first request may succeed.
		m.replaceAt = now + m.config.getInterval()
	}
	if now < m.replaceAt {
		return m.replaceAt
	}
	hasUnsupportedPeer := false
	for index, lacksSupport := range m.lacksSupport {
		if peer := transport.PeerID(index); lacksSupport && m.config.isConnected(peer) {
			hasUnsupportedPeer = true
			m.config.ReplacePeer(peer)
		}
	}
	// The supporting validators may have at most a third of the weight, so one connection continues the search.
	if !hasUnsupportedPeer && m.connectionCounts[m.newestPeer] == 1 && m.isExemptionPossible() {
		m.config.ReplacePeer(m.newestPeer)
	}
	m.replaceAt = now + replacementInterval
	return m.replaceAt
}

// isExemptionPossible reports whether the validators of an earlier or unknown release have over a third of the weight.
func (m *Monitor) isExemptionPossible() bool {
	validators := m.config.Network.Validators
	var weight chain.Weight
	for index, hasSupport := range m.hasSupport {
		if !hasSupport {
			weight += validators.Weights[index]
		}
	}
	return validators.ExceedsOneThird(weight)
}
