package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestSubmissionTakesOneWrite(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	client, _ := startClient(t, ledger, Config{SkipProofs: true}, nil)
	var writeCount atomic.Int64
	client.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return countingConnection{connection, &writeCount}, err
	}
	const transferCount = 40
	for _, signed := range signTransfers(ledger, 0, transferCount) {
		expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusFinal, "")
	}
	if count := writeCount.Load(); count < transferCount || count > transferCount+10 {
		t.Errorf("%d submissions took %d writes, expected one each and a few for the connection", transferCount, count)
	}
}
