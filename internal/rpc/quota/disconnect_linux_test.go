package quota

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestDisconnectEndsTheWaitForTheScheduler(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	clientEnd, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	serverEnd, err := listener.Accept()
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	connection := &Connection{socket: serverEnd, cancel: cancel}
	defer connection.Close()
	_, err = clientEnd.Write([]byte("unread"))
	testutil.RequireNoError(t, err)
	if connection.isDisconnected() {
		t.Fatal("isDisconnected is true for an open connection")
	}
	testutil.RequireNoError(t, clientEnd.Close())
	task := NewScheduler(50, 1).NewTask(context.WithValue(ctx, connectionKey{}, connection), Client{}, ClassIdle)
	testutil.RequireNoError(t, task.waitAndCharge(time.Minute))
	if err := task.waitAndCharge(time.Microsecond); !errors.Is(err, context.Canceled) {
		t.Errorf("the wait ended with %v, expected %v", err, context.Canceled)
	}
}
