package rpc_test

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	frameHeaders, frameSettings, framePing = 1, 4, 6
	streamsPerConnection                   = 200
)

func appendFrame(frames []byte, kind, flags byte, streamID uint32, payload string) []byte {
	return append(binary.BigEndian.AppendUint32(append(frames, 0, 0, byte(len(payload)), kind, flags), streamID), payload...)
}

// buildUnreadRequests returns the start of a connection with count requests for /, whose streams have a window of 0.
func buildUnreadRequests(count uint32, encodedHeaders string) []byte {
	const endStreamAndHeaders, zeroWindow = 5, "\x00\x04\x00\x00\x00\x00"
	frames := appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frameSettings, 0, 0, zeroWindow)
	for index := range count {
		frames = appendFrame(frames, frameHeaders, endStreamAndHeaders, 1+2*index, "\x82\x86\x84"+encodedHeaders)
	}
	return frames
}

// sendRejectedRequests uses a header that HTTP/2 forbids. It reports whether the server then responds to a ping.
func sendRejectedRequests(connection net.Conn) (isOpen bool) {
	frames := buildUnreadRequests(streamsPerConnection, "\x00\x02te\x04gzip")
	_, err := connection.Write(appendFrame(frames, framePing, 0, 0, "12345678"))
	for header := make([]byte, 9); err == nil && header[3] != framePing; {
		if _, err = io.ReadFull(connection, header); err == nil {
			_, err = io.CopyN(io.Discard, connection, int64(binary.BigEndian.Uint16(header[1:])))
		}
	}
	return err == nil
}

func TestRejectedStreamsAreBounded(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	handler, err := rpc.NewHandler(rpc.Config{Backend: ledger, Network: ledger.Network})
	testutil.RequireNoError(t, err)
	server := &rpctest.Server{Server: httptest.NewUnstartedServer(handler), Handler: handler}
	server.Config, server.Listener = handler.NewServer(handler, nil), quota.Listener{Listener: server.Listener}
	server.Start()
	defer server.Stop()
	heldCount := 0
	for range 20 {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		testutil.RequireNoError(t, err)
		defer connection.Close()
		if sendRejectedRequests(connection) {
			heldCount += streamsPerConnection
		}
	}
	if heldCount != 5*streamsPerConnection {
		t.Errorf("the server holds %d rejected streams, expected %d", heldCount, 5*streamsPerConnection)
	}
	// Valid requests, more than the remaining limit, do not count.
	for _, httpClient := range []*http.Client{server.Client(), newHTTP2Client(t)} {
		for range streamsPerConnection {
			response, err := httpClient.Post(server.URL+rpc.PathPrefix+"GetStatus", "application/json", strings.NewReader("{}"))
			testutil.RequireNoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			testutil.RequireNoError(t, errors.Join(err, response.Body.Close()))
		}
	}
}
