package mesh

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// lookupTimeout covers three name servers with the resolver's defaults, two attempts of 5 s each.
	lookupTimeout = 30 * time.Second
	// maxDialedAddresses limits the connects of one dial, since a validator chooses its own records.
	maxDialedAddresses = 8
	// nextAddressDelay is the wait for a connect before the next address is tried beside it.
	nextAddressDelay = 250 * time.Millisecond
)

// LookupFunc returns the IP addresses of host, in the order of preference.
type LookupFunc func(ctx context.Context, host string) ([]string, error)

// connectResult is the result of one TCP connect, which lasted from start to end.
type connectResult struct {
	conn       net.Conn
	address    string
	start, end time.Duration
	err        error
}

// isRemotelyAdvertised reports whether only a validator on another host vouches for address.
func (m *Mesh) isRemotelyAdvertised(id transport.PeerID, address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	target := m.findPeer(id)
	registered := target.address.RegisteredHostPort
	return uint16(id) != m.selfIndex && !target.address.IsPinned && registered != "" && address != registered &&
		!IsLocalAddress(registered) && !target.source.IsLoopback()
}

// resolveAddress returns the addresses to connect to. Beyond maxDialedAddresses, they are a random choice.
func (m *Mesh) resolveAddress(id transport.PeerID, address string) ([]string, error) {
	if isWildcardAddress(address) && m.isRemotelyAdvertised(id, address) {
		return nil, fmt.Errorf("advertised address %s is a wildcard, which leads to this node's own host", address)
	}
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || host == "" || parseErr == nil {
		// Config.Dial reports a malformed address.
		return []string{address}, nil
	}
	ctx, cancel := context.WithTimeout(m.ctx, lookupTimeout)
	defer cancel()
	hosts, err := m.config.LookupHost(ctx, host)
	if len(hosts) != 0 && m.isRemotelyAdvertised(id, address) {
		hosts = slices.DeleteFunc(hosts, func(resolved string) bool {
			hostPort := net.JoinHostPort(resolved, port)
			return IsLocalAddress(hostPort) || isWildcardAddress(hostPort)
		})
		if len(hosts) == 0 {
			return nil, fmt.Errorf("advertised host %s resolves only to addresses of this node's own host or link", host)
		}
	}
	addresses := make([]string, len(hosts))
	for index := range hosts {
		addresses[index] = net.JoinHostPort(hosts[index], port)
	}
	if len(addresses) > maxDialedAddresses {
		rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	}
	if err == nil && len(addresses) == 0 {
		err = &net.DNSError{Err: "no address", Name: host, IsNotFound: true}
	}
	return addresses[:min(len(addresses), maxDialedAddresses)], err
}

// connectAddress returns the first connection to any IP address of address. timeout applies to each connect, and not
// to the lookup: the resolver starts every lookup at the first name server, and turns to the next only after seconds.
func (m *Mesh) connectAddress(id transport.PeerID, address string, timeout time.Duration) connectResult {
	addresses, err := m.resolveAddress(id, address)
	for _, group := range m.groupAddresses(m.findPeer(id), addresses) {
		result := m.connectFirstAddress(id, group, timeout)
		if result.conn != nil {
			return result
		}
		err = cmp.Or(err, result.err)
	}
	return connectResult{err: err}
}

// groupAddresses returns the addresses without a failed handshake, and then each other one alone, the oldest failure
// first. An address that accepts TCP but is not the validator would otherwise win the race of every dial.
func (m *Mesh) groupAddresses(target *peer, addresses []string) [][]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	groups := [][]string{addresses}
	for _, failed := range target.failedAddresses {
		if slices.Contains(groups[0], failed) {
			groups[0] = slices.DeleteFunc(groups[0], func(address string) bool { return address == failed })
			groups = append(groups, []string{failed})
		}
	}
	return groups
}

// recordFailedHandshake keeps enough addresses for the advertised and the registered name.
func (m *Mesh) recordFailedHandshake(target *peer, address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	failed := append(slices.DeleteFunc(target.failedAddresses, func(other string) bool { return other == address }), address)
	target.failedAddresses = failed[max(len(failed)-2*maxDialedAddresses, 0):]
}

// connectFirstAddress starts a connect to one of remaining after each nextAddressDelay, and returns the first that succeeds.
func (m *Mesh) connectFirstAddress(id transport.PeerID, remaining []string, timeout time.Duration) connectResult {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	results, selected := make(chan connectResult), connectResult{}
	for pendingCount := 0; pendingCount+len(remaining) != 0; {
		var nextSignal <-chan time.Time
		if len(remaining) != 0 {
			next := remaining[0]
			go func() { results <- m.connectOnce(ctx, id, next, timeout) }()
			remaining, pendingCount, nextSignal = remaining[1:], pendingCount+1, time.After(nextAddressDelay)
		}
		select {
		case <-nextSignal:
		case result := <-results:
			pendingCount--
			switch {
			case selected.conn == nil && result.err == nil:
				selected, remaining = result, nil
				cancel()
			case selected.conn == nil:
				selected.err = cmp.Or(selected.err, result.err)
			case result.err == nil:
				_ = result.conn.Close()
			}
		}
	}
	return selected
}

func (m *Mesh) connectOnce(ctx context.Context, id transport.PeerID, address string, timeout time.Duration) connectResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := m.getTime()
	conn, err := m.config.Dial(ctx, id, address)
	return connectResult{conn, address, start, m.getTime(), err}
}
