package rpctest

import (
	"net"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// StopAndReservePort is Stop, but the port refuses connections until the test ends. Otherwise the
// server of a parallel test could get the port, and the requests of this test with it.
func (s *Server) StopAndReservePort(t testing.TB) {
	t.Helper()
	defer s.Stop()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	testutil.RequireNoError(t, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	address := s.Listener.Addr().(*net.TCPAddr).AddrPort()
	reserved := &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	testutil.RequireNoError(t, s.Listener.Close())
	testutil.RequireNoError(t, syscall.Bind(socket, reserved))
}
