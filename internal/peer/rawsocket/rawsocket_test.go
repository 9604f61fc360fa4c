package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func openPair(t *testing.T) (client, server *connection) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	accepted, err := Listener{listener}.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return WrapConnection(dialed).(*connection), accepted.(*connection)
}

func TestWriteLargerThanTheSocketBuffersArrivesWhole(t *testing.T) {
	client, server := openPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	testutil.RequireNoError(t, client.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	count, err := client.Write(expected)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("wrote %d bytes with error %v, expected a timeout", count, err)
	}
	testutil.RequireNoError(t, client.SetWriteDeadline(time.Time{}))
	result := make(chan error)
	go func() {
		_, err := client.Write(expected[count:])
		result <- errors.Join(err, client.CloseWrite())
	}()
	actual, err := io.ReadAll(server)
	testutil.RequireNoError(t, errors.Join(err, <-result))
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the %d received bytes differ from the %d sent ones", len(actual), len(expected))
	}
}

func TestReadErrorsMatchThoseOfPackageNet(t *testing.T) {
	for expected, interruptRead := range map[error]func(client, server *connection) error{
		os.ErrDeadlineExceeded: func(_, server *connection) error { return server.SetReadDeadline(time.Now()) },
		net.ErrClosed:          func(_, server *connection) error { return server.Close() },
		syscall.ECONNRESET: func(client, _ *connection) error {
			return errors.Join(client.SetLinger(0), client.Close())
		},
	} {
		client, server := openPair(t)
		result := make(chan error)
		go func() { result <- interruptRead(client, server) }()
		count, err := server.Read(make([]byte, 1))
		testutil.RequireNoError(t, <-result)
		operationErr, found := errors.AsType[*net.OpError](err)
		if count != 0 || !found || operationErr.Op != "read" || !errors.Is(err, expected) {
			t.Errorf("read %d bytes with error %v, expected %v", count, err, expected)
		}
	}
}
