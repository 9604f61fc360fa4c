package rpctest

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// StopAndReservePort is Stop, but the port refuses connections until the test ends. Otherwise the
// server of a parallel test could get the port, and the requests of this test with it.
func (s *Server) StopAndReservePort(t testing.TB) {
	t.Helper()
	defer s.Stop()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = unix.Close(socket) })
	// With SO_REUSEPORT on both sockets, the port is bound again before the listener releases it.
	sharePort := func(descriptor uintptr) {
		testutil.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	}
	listener, err := s.Listener.(*net.TCPListener).SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, listener.Control(sharePort))
	sharePort(uintptr(socket))
	// The accepted connections have only SO_REUSEADDR.
	testutil.RequireNoError(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	address := s.Listener.Addr().(*net.TCPAddr).AddrPort()
	reserved := &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	testutil.RequireNoError(t, unix.Bind(socket, reserved))
}
