package linkfault

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const scenarioText = `
duration: 1h
groups: [{name: honest, count: 5}, {name: slow, count: 1}]
load: {rate: 1}
faults:
`

func buildRules(t *testing.T, faults string) *Rules {
	t.Helper()
	parsed, err := scenario.Parse([]byte(scenarioText + faults))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.BuildPlan(parsed, scenario.Placement{})
	if err != nil {
		t.Fatal(err)
	}
	return NewRules(plan)
}

func listenOnLoopback(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// connectNodes returns both ends of a connection through a new proxy whose clock is offset.
func connectNodes(t *testing.T, rules *Rules, offset *atomic.Int64, dialer, target int) (proxy *Proxy, dialerEnd, targetEnd net.Conn) {
	t.Helper()
	proxyListener, targetListener := listenOnLoopback(t), listenOnLoopback(t)
	addresses := make([]string, len(rules.plan.Nodes))
	addresses[target] = targetListener.Addr().String()
	proxy = NewProxy(rules, addresses, func() time.Duration { return time.Duration(offset.Load()) })
	go proxy.Serve(t.Context(), proxyListener)
	dialerEnd, err := net.Dial("tcp", proxyListener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	preamble := append(binary.BigEndian.AppendUint16([]byte("BLRS"), mesh.ProtocolVersion), make([]byte, 32)...)
	preamble = append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(preamble, uint16(dialer)), uint16(target)), make([]byte, 28)...)
	if _, err := dialerEnd.Write(preamble); err != nil {
		t.Fatal(err)
	}
	if targetEnd, err = targetListener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialerEnd.Close(), targetEnd.Close() })
	requireReceived(t, targetEnd, preamble)
	return proxy, dialerEnd, targetEnd
}

func requireReceived(t *testing.T, connection net.Conn, expected []byte) {
	t.Helper()
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, received); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("received %.40q with error %v, expected %.40q", received, err, expected)
	}
}

func TestOneWayPartitionBlocksOneDirectionAndThenClosesTheConnection(t *testing.T) {
	t.Parallel()
	rules := buildRules(t, "- {kind: partition, sides: [50, 50], one_way: true, at: 1m, duration: 10m}")
	sides := rules.plan.Partitions[0].Sides
	if _, isProxied := rules.FindProxyHost(sides[0][0], sides[0][1]); isProxied {
		t.Error("a connection within one side uses the proxy")
	}
	var offset atomic.Int64
	proxy, firstEnd, secondEnd := connectNodes(t, rules, &offset, sides[0][0], sides[1][0])
	offset.Store(int64(2 * time.Minute))
	_, _ = secondEnd.Write([]byte("open"))
	requireReceived(t, firstEnd, []byte("open"))
	_, _ = firstEnd.Write([]byte("blocked"))
	if received, _ := io.ReadAll(secondEnd); len(received) != 0 || proxy.GetBlockedCount(0) == 0 {
		t.Errorf("received %q and blocked %d reads, expected only a blocked read", received, proxy.GetBlockedCount(0))
	}
}

func TestShortPartitionDeliversTheHeldBytes(t *testing.T) {
	rules := buildRules(t, "- {kind: partition, sides: [50, 50], at: 1m, duration: 20ms}")
	sides := rules.plan.Partitions[0].Sides
	var offset atomic.Int64
	proxy, dialerEnd, targetEnd := connectNodes(t, rules, &offset, sides[1][0], sides[0][0])
	offset.Store(int64(time.Minute))
	_, _ = dialerEnd.Write([]byte("held"))
	for proxy.GetBlockedCount(0) == 0 {
		time.Sleep(time.Millisecond)
	}
	offset.Store(int64(2 * time.Minute))
	requireReceived(t, targetEnd, []byte("held"))
}

func TestSlowLinkKeepsTheOrderAndLimitsTheRate(t *testing.T) {
	rules := buildRules(t, "- {kind: slow_link, group: slow, link: {delay: 50ms, jitter: 20ms, loss_percent: 1, mbit_per_second: 8}}")
	proxy, dialerEnd, targetEnd := connectNodes(t, rules, new(atomic.Int64), 0, 5)
	var content []byte
	for value := range uint32(50_000) {
		content = binary.BigEndian.AppendUint32(content, value)
	}
	sendTime := time.Now()
	go func() { _, _ = targetEnd.Write(content) }()
	requireReceived(t, dialerEnd, content)
	// The lower bound holds at any machine load: 200 kB at 8 Mbit/s, and the delay.
	if elapsed := time.Since(sendTime); elapsed < 249*time.Millisecond || proxy.GetDelayedCount(0) == 0 {
		t.Errorf("the transfer took %v with %d delayed reads, expected at least 250ms", elapsed, proxy.GetDelayedCount(0))
	}
}
