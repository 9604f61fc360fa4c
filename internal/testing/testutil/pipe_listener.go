package testutil

import "net"

// PipeListener is a first-in, first-out backlog of in-memory connections, for servers in a synctest bubble.
type PipeListener chan net.Conn

// Addr implements net.Listener.
func (l PipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// Close implements net.Listener.
func (l PipeListener) Close() error {
	close(l)
	return nil
}

// Accept implements net.Listener.
func (l PipeListener) Accept() (net.Conn, error) {
	connection, isOpen := <-l
	if !isOpen {
		return nil, net.ErrClosed
	}
	return connection, nil
}
