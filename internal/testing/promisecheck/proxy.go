//go:build linux

package main

import (
	"net"
	"sync"
	"time"
)

// blockMode selects how the proxy treats a blocked direction.
type blockMode string

const (
	// modeBuffer delays the bytes until the direction is unblocked, as TCP retransmission does.
	modeBuffer blockMode = "buffer"
	// modeReset closes established and new connections, as a rejecting firewall does.
	modeReset blockMode = "reset"
)

// Network has one TCP proxy per ordered pair of nodes.
type Network struct {
	mutex       sync.Mutex
	changed     *sync.Cond
	mode        blockMode
	isBlocked   func(source, target int) bool
	connections map[*proxyConnection]struct{}
}

type proxyConnection struct {
	source, target    int
	inbound, outbound net.Conn
}

func (p *proxyConnection) closeSockets() {
	p.inbound.Close()
	p.outbound.Close()
}

func blockNothing(int, int) bool { return false }

func newNetwork() *Network {
	network := &Network{mode: modeBuffer, isBlocked: blockNothing, connections: map[*proxyConnection]struct{}{}}
	network.changed = sync.NewCond(&network.mutex)
	return network
}

func (n *Network) setFilter(mode blockMode, isBlocked func(source, target int) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.mode, n.isBlocked = mode, isBlocked
	for connection := range n.connections {
		n.resetIfBlocked(connection)
	}
	n.changed.Broadcast()
}

// resetIfBlocked requires n.mutex.
func (n *Network) resetIfBlocked(connection *proxyConnection) {
	if n.mode == modeReset && (n.isBlocked(connection.source, connection.target) || n.isBlocked(connection.target, connection.source)) {
		connection.closeSockets()
	}
}

// startProxy forwards the connections of node source until the process exits.
func (n *Network) startProxy(listenAddress string, source int, getTarget func() *Node) error {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(inbound, source, getTarget())
		}
	}()
	return nil
}

func (n *Network) serveConnection(inbound net.Conn, source int, target *Node) {
	outbound, err := net.DialTimeout("tcp", target.peerAddress, 2*time.Second)
	if err != nil {
		inbound.Close()
		return
	}
	connection := &proxyConnection{source, target.index, inbound, outbound}
	n.mutex.Lock()
	n.connections[connection] = struct{}{}
	n.resetIfBlocked(connection)
	n.mutex.Unlock()
	go n.copyBytes(connection, outbound, inbound, target.index, source)
	n.copyBytes(connection, inbound, outbound, source, target.index)
	n.mutex.Lock()
	delete(n.connections, connection)
	n.mutex.Unlock()
}

func (n *Network) copyBytes(connection *proxyConnection, reader, writer net.Conn, source, target int) {
	defer connection.closeSockets()
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := reader.Read(buffer)
		n.mutex.Lock()
		for n.mode == modeBuffer && n.isBlocked(source, target) {
			n.changed.Wait()
		}
		n.mutex.Unlock()
		if err != nil {
			return
		}
		if _, err := writer.Write(buffer[:byteCount]); err != nil {
			return
		}
	}
}
