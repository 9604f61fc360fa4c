package quota

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestListenerShowsTLSToHandlersAndRefusesProhibitedCipherSuites(t *testing.T) {
	// This server only supplies a certificate, and a client that trusts it.
	reference := httptest.NewTLSServer(http.NotFoundHandler())
	defer reference.Close()
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Protocols: protocols, IdleTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
		TLSConfig: &tls.Config{Certificates: reference.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			fmt.Fprint(writer, request.Proto, " ", request.TLS != nil && request.TLS.HandshakeComplete)
		}),
	}
	LimitConnections(server, NewPool(10), nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	go func() { _ = server.Serve(Listener{Listener: listener, TLSConfig: server.TLSConfig}) }()
	defer server.Close()
	getResponse := func(usesHTTP2 bool, cipherSuite uint16) (string, error) {
		config := reference.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		config.MaxVersion, config.CipherSuites = tls.VersionTLS12, []uint16{cipherSuite}
		transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: usesHTTP2}
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get("https://" + listener.Addr().String())
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
	for usesHTTP2, expected := range map[bool]string{false: "HTTP/1.1 true", true: "HTTP/2.0 true"} {
		if body, err := getResponse(usesHTTP2, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256); body != expected {
			t.Errorf("response is %q with error %v, expected %q", body, err, expected)
		}
		_, err := getResponse(usesHTTP2, tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA)
		testutil.CheckErrorContains(t, err, "handshake failure")
	}
}
