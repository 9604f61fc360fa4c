//go:build linux

package main

import (
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"
)

// Network injects link faults. Without proxies a tc filter in the private network namespace drops
// packets. With proxies a blocked direction is delayed, or reset.
type Network struct {
	cluster     *Cluster
	mutex       sync.Mutex
	changed     *sync.Cond
	blocked     []uint64
	resetsLinks bool
	// mayDelayLinks lets half of the filters delay the blocked connections of proxies instead of resetting them.
	mayDelayLinks bool
	connections   map[*proxyConnection]struct{}
}

type proxyConnection struct {
	source, target    int
	inbound, outbound net.Conn
}

func (p *proxyConnection) closeSockets() { p.inbound.Close(); p.outbound.Close() }

func getLinkAddress(source, target *Node) string {
	return fmt.Sprintf("127.1.%d.%d:%d", source.index+1, target.index+1, target.peerPort)
}

func newNetwork(c *Cluster) *Network {
	n := &Network{cluster: c, blocked: make([]uint64, len(c.nodes)), connections: map[*proxyConnection]struct{}{}}
	n.changed = sync.NewCond(&n.mutex)
	for _, source := range c.nodes {
		for _, target := range c.validators {
			if !c.topology.HasProxies || source == target {
				continue
			}
			listener, err := net.Listen("tcp", getLinkAddress(source, target))
			requireSuccess(err)
			go func() {
				for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
					go n.serveConnection(inbound, source, target)
				}
			}()
		}
	}
	return n
}

// setFilter blocks the directions for which isBlocked is true. Without proxies it drops lossPercent of their packets.
func (n *Network) setFilter(description string, lossPercent int, isBlocked func(source, target *Node) bool) {
	c := n.cluster
	blocked, common := make([]uint64, len(c.nodes)), make([]uint64, len(c.nodes))
	for _, source := range c.nodes {
		for _, target := range c.nodes {
			if source != target && isBlocked(source, target) {
				blocked[source.index] |= 1 << target.index
			}
		}
		common[source.index] = blocked[source.index] & n.blocked[source.index]
	}
	// The record never claims a block that is not in effect.
	c.recordMutex.Lock()
	c.record.Events = append(c.record.Events, Event{Time: c.getTime(), Node: -1, Action: "filter", Blocked: common})
	c.recordMutex.Unlock()
	if !c.topology.HasProxies {
		n.installPacketFilter(blocked, lossPercent)
		if lossPercent < 100 {
			blocked = make([]uint64, len(c.nodes))
		}
	}
	n.mutex.Lock()
	n.blocked, n.resetsLinks = blocked, c.topology.HasProxies && (!n.mayDelayLinks || c.random.IntN(2) == 0)
	for connection := range n.connections {
		n.resetIfBlocked(connection)
	}
	n.changed.Broadcast()
	n.mutex.Unlock()
	c.recordEvent(Event{Node: -1, Action: "filter", Detail: fmt.Sprintf("%s loss=%d%% reset=%t", description, lossPercent, n.resetsLinks), Blocked: blocked})
}

func (n *Network) healLinks() { n.setFilter("heal", 0, func(_, _ *Node) bool { return false }) }

// installPacketFilter compiles blocked into a classic BPF program for the ingress of the loopback interface.
func (n *Network) installPacketFilter(blocked []uint64, lossPercent int) {
	const loadWord, jumpEqual, jumpAlways, jumpGreater, returnValue, randomOffset, actionDrop = 0x20, 0x15, 0x05, 0x25, 0x06, 0xfffff038, 2
	var program [][4]uint32
	for _, offset := range []uint32{30, 26} {
		program = append(program, [4]uint32{loadWord, 0, 0, offset})
		for source, mask := range blocked {
			var addresses []uint32
			for target := range blocked {
				if mask>>target&1 == 1 && offset == 30 {
					addresses = append(addresses, uint32(0x7f010000|(source+1)<<8|(target+1)))
				} else if mask>>target&1 == 1 {
					addresses = append(addresses, uint32(0x7f010000|(target+1)<<8|(source+1)))
				}
			}
			for index, address := range addresses {
				program = append(program, [4]uint32{jumpEqual, uint32(len(addresses) - index), 0, address})
			}
			program = append(program, [4]uint32{jumpAlways, 0, 0, 1}, [4]uint32{jumpAlways, 0, 0, 0})
		}
	}
	for index := range program {
		if program[index] == [4]uint32{jumpAlways, 0, 0, 0} {
			program[index][3] = uint32(len(program) - index)
		}
	}
	program = append(program, [4]uint32{returnValue}, [4]uint32{loadWord, 0, 0, randomOffset},
		[4]uint32{jumpGreater, 1, 0, uint32(uint64(lossPercent) * 0xffffffff / 100)}, [4]uint32{returnValue, 0, 0, actionDrop}, [4]uint32{returnValue})
	parts := []string{fmt.Sprint(len(program))}
	for _, instruction := range program {
		parts = append(parts, strings.Trim(fmt.Sprint(instruction), "[]"))
	}
	path := n.cluster.getPath("filter.bpf")
	requireSuccess(os.WriteFile(path, []byte(strings.Join(parts, ",")), 0o600))
	runTrafficControl("filter replace dev lo parent ffff: protocol ip prio 1 handle 1 bpf da bytecode-file %s", path)
}

func runTrafficControl(format string, arguments ...any) string {
	return runCommand("tc", strings.Fields(fmt.Sprintf(format, arguments...))...)
}

// limitRate limits the peer traffic of node in each direction, with a queue of queueBytes. A rate of 0 removes the limit.
func (n *Network) limitRate(node *Node, kbitPerSecond, queueBytes int) {
	node.recordAction("rate_limit", fmt.Sprintf("%d kbit/s, queue %d bytes", kbitPerSecond, queueBytes))
	if kbitPerSecond == 0 {
		runTrafficControl("qdisc del dev lo root")
		return
	}
	runTrafficControl("qdisc add dev lo root handle 1: htb")
	for class, fields := range map[int][2]string{1: {"16", "12"}, 2: {"12", "16"}} {
		runTrafficControl("class add dev lo parent 1: classid 1:%d htb rate %dkbit", class, kbitPerSecond)
		runTrafficControl("qdisc add dev lo parent 1:%d bfifo limit %d", class, queueBytes)
		runTrafficControl("filter add dev lo parent 1: protocol ip prio 1 u32 match u32 %#x 0xffff00ff at %s flowid 1:%d", 0x7f010000|(node.index+1), fields[0], class)
		runTrafficControl("filter add dev lo parent 1: protocol ip prio 1 u32 match u32 %#x 0xffffff00 at %s flowid 1:%d", 0x7f010000|(node.index+1)<<8, fields[1], class)
	}
}

func (n *Network) isBlocked(source, target int) bool { return n.blocked[source]>>target&1 == 1 }

func (n *Network) resetIfBlocked(connection *proxyConnection) {
	if n.resetsLinks && (n.isBlocked(connection.source, connection.target) || n.isBlocked(connection.target, connection.source)) {
		connection.closeSockets()
	}
}

func (n *Network) serveConnection(inbound net.Conn, source, target *Node) {
	outbound, err := net.DialTimeout("tcp", fmt.Sprintf("127.0.0.1:%d", target.peerPort), 2*time.Second)
	if err != nil {
		inbound.Close()
		return
	}
	connection := &proxyConnection{source.index, target.index, inbound, outbound}
	n.mutex.Lock()
	n.connections[connection] = struct{}{}
	n.resetIfBlocked(connection)
	n.mutex.Unlock()
	go n.copyBytes(connection, outbound, inbound, target.index, source.index)
	n.copyBytes(connection, inbound, outbound, source.index, target.index)
	n.mutex.Lock()
	delete(n.connections, connection)
	n.mutex.Unlock()
}

func (n *Network) copyBytes(connection *proxyConnection, reader, writer net.Conn, source, target int) {
	type segment struct {
		content []byte
		dueTime time.Time
	}
	queue := make(chan segment, 64)
	go func() {
		defer close(queue)
		buffer := make([]byte, 32<<10)
		for byteCount, err := reader.Read(buffer); err == nil; byteCount, err = reader.Read(buffer) {
			queue <- segment{append([]byte(nil), buffer[:byteCount]...), time.Now().Add(n.cluster.topology.Latency)}
		}
	}()
	for queued := range queue {
		time.Sleep(time.Until(queued.dueTime))
		n.mutex.Lock()
		for !n.resetsLinks && n.isBlocked(source, target) {
			n.changed.Wait()
		}
		n.mutex.Unlock()
		if _, err := writer.Write(queued.content); err != nil {
			connection.closeSockets()
		}
	}
	connection.closeSockets()
}
