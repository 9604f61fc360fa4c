package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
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
	runInVirtualTime(t, checkWriteCount)
}

func checkWriteCount(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	client, _ := startClient(t, ledger, Config{SkipProofs: true}, nil)
	var writeCount atomic.Int64
	client.transport.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dialTestServer(ctx, network, address)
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

func TestOversizedResponsesAreRefusedBeforeDecoding(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	for expected, envelope := range map[string]struct {
		flags byte
		body  []byte
	}{
		"elements":              {0, bytes.Repeat([]byte{0x0a, 0}, 1<<19)},
		"the end of the stream": {2, []byte(`{"error":{"details":[` + strings.Repeat("{},", 1<<16) + `{}]}}`)},
	} {
		body := append(binary.BigEndian.AppendUint32([]byte{envelope.flags}, uint32(len(envelope.body))), envelope.body...)
		client, _ := startClient(t, ledger, Config{Nodes: []string{serveFixedBody(t, ledger, bulrushv1connect.BulrushServiceSubmitStreamProcedure, body)}})
		call := findNode(client, 0).getService().SubmitStream(t.Context())
		_ = call.CloseRequest()
		if _, err := call.Receive(); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %.200v, expected ErrInvalid with %q", err, expected)
		}
		_ = call.CloseResponse()
	}
}
