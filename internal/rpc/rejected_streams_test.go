package rpc_test

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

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

// sendFrames reports whether the server responds to a ping after frames.
func sendFrames(connection net.Conn, frames []byte) (isOpen bool) {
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
	const forbiddenHeader = "\x00\x02te\x04gzip"
	var connections []net.Conn
	for range 20 {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		testutil.RequireNoError(t, err)
		defer connection.Close()
		sendFrames(connection, buildUnreadRequests(streamsPerConnection, forbiddenHeader))
		connections = append(connections, connection)
	}
	testutil.WaitUntil(t, time.Minute, "the server holds the rejected streams of 5 connections", func() bool {
		connections = slices.DeleteFunc(connections, func(connection net.Conn) bool { return !sendFrames(connection, nil) })
		return len(connections) == 5
	})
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
