package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const testTimeout = 2 * time.Minute

// testNode is an initialized home whose key also owns a funded account.
type testNode struct {
	directory string
	key       *keys.PrivateKey
	settings  config.Config
	network   *client.Network
	hooks     Hooks
}

func createNodes(t *testing.T, count int) []*testNode {
	t.Helper()
	return createNodesWithParameters(t, slices.Repeat([]chain.Weight{1}, count), chain.GetDefaultParameters())
}

func createNodesWithParameters(t *testing.T, weights []chain.Weight, parameters chain.Parameters) (nodes []*testNode) {
	t.Helper()
	basePort, err := devnet.FindFreePorts(3 * len(weights))
	testutil.RequireNoError(t, err)
	var validators []genesis.Validator
	var accounts []genesis.Account
	for index, weight := range weights {
		formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+3*index+offset) }
		created := &testNode{directory: t.TempDir(), key: keys.Generate(), settings: config.GetDefault()}
		created.settings.API.ListenAddress, created.settings.Metrics.ListenAddress = formatAddress(1), formatAddress(2)
		validators = append(validators, genesis.Validator{Name: fmt.Sprint("v", index), Key: created.key.GetPublicKey(), Weight: weight, Address: formatAddress(0)})
		accounts = append(accounts, genesis.Account{Address: created.key.GetPublicKey(), Balance: 1_000_000})
		nodes = append(nodes, created)
	}
	genesisPath := filepath.Join(t.TempDir(), genesis.FileName)
	_, err = genesis.Build(genesisPath, "test", parameters, validators, genesis.StreamAccounts(accounts))
	testutil.RequireNoError(t, err)
	for _, created := range nodes {
		created.network, err = client.LoadGenesis(genesisPath)
		testutil.RequireNoError(t, err)
		_, err = home.Create(created.directory, home.CreateOptions{GenesisPath: genesisPath, Key: created.key})
		testutil.RequireNoError(t, err)
	}
	return nodes
}

func (n *testNode) runNode(ctx context.Context, logOutput io.Writer) error {
	if err := n.settings.Save(filepath.Join(n.directory, home.ConfigFile)); err != nil {
		return err
	}
	return Run(ctx, Options{Home: n.directory, LogOutput: logOutput, Hooks: n.hooks})
}

// startNode returns a function that stops the node and requires a clean shutdown.
func (n *testNode) startNode(t *testing.T) (stopNode func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- n.runNode(ctx, t.Output()) }()
	stopNode = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Run returned %v", err)
		}
	})
	t.Cleanup(stopNode)
	return stopNode
}

// getResponseBody returns an error unless the response from url has statusCode and contains expectedText.
func getResponseBody(httpClient *http.Client, url string, statusCode int, expectedText string) (string, error) {
	response, err := httpClient.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != statusCode || !bytes.Contains(body, []byte(expectedText)) {
		return "", fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

// waitForResponse polls url until the response has statusCode and contains expectedText, and returns the body.
func waitForResponse(t *testing.T, httpClient *http.Client, url string, statusCode int, expectedText string) string {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		body, err := getResponseBody(httpClient, url, statusCode, expectedText)
		if err == nil {
			return body
		}
		if time.Now().After(deadline) {
			t.Fatalf("GET %s: expected status %d with %q, last result: %v", url, statusCode, expectedText, err)
		}
	}
}

func (n *testNode) waitForMetricsPage(t *testing.T, path string, statusCode int, expectedText string) string {
	t.Helper()
	return waitForResponse(t, http.DefaultClient, "http://"+n.settings.Metrics.ListenAddress+path, statusCode, expectedText)
}

func (n *testNode) newClient(t *testing.T, scheme string, tlsConfig *tls.Config) *client.Client {
	t.Helper()
	created, err := client.New(client.Config{Nodes: []string{scheme + "://" + n.settings.API.ListenAddress}, Network: n.network, TLSConfig: tlsConfig})
	testutil.RequireNoError(t, err)
	t.Cleanup(created.Close)
	return created
}

func requireFinalTransfer(t *testing.T, nodeClient *client.Client, key *keys.PrivateKey) client.Result {
	t.Helper()
	var result client.Result
	var err error
	// A slow sync can stall the chain, and Send then fails before it signs.
	testutil.WaitUntil(t, testTimeout, "the wallet has signed the transfer", func() bool {
		result, err = nodeClient.NewWallet(key.ToEd25519()).Send(t.Context(), keys.Generate().GetPublicKey(), 5000, client.SubmitOptions{Timeout: testTimeout})
		stallReasons := []client.Reason{client.ReasonCatchingUp, client.ReasonNoQuorum, client.ReasonTimeout}
		// The timeout of the wait for the node's threshold has no reason that the client decodes.
		isStalled := slices.Contains(stallReasons, client.GetFailureReason(err)) || errors.Is(err, context.DeadlineExceeded) ||
			connect.CodeOf(err) == connect.CodeDeadlineExceeded || strings.Contains(fmt.Sprint(err), "node is unavailable: timeout")
		return !isStalled
	})
	if err != nil || result.Status != client.StatusFinal || result.Outcome != client.Applied {
		t.Fatalf("transfer has result %+v and error %v", result, err)
	}
	return result
}

func TestReadinessAndQuorumMarginFollowPeers(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 4)
	first := nodes[0]
	first.startNode(t)
	nodes[1].startNode(t)
	first.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "signing weight 2 of 4 and a quorum is 3; unreachable: v2, v3")
	first.waitForMetricsPage(t, "/healthz", http.StatusOK, "ok")
	first.waitForMetricsPage(t, "/metrics", http.StatusOK, "bulrush_quorum_margin_ratio -0.25\n")
	stopThird := nodes[2].startNode(t)
	first.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	first.waitForMetricsPage(t, "/metrics", http.StatusOK, "bulrush_quorum_margin_ratio 0\n")
	stopThird()
	first.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "no_quorum")
}

func TestDeployFilesNameOnlyExistingMetrics(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 2)
	first := nodes[0]
	first.startNode(t)
	nodes[1].startNode(t)
	first.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	requireFinalTransfer(t, first.newClient(t, "http", nil), first.key)
	exposition := first.waitForMetricsPage(t, "/metrics", http.StatusOK, "") + first.waitForMetricsPage(t, "/metrics/peers", http.StatusOK, "")
	selectorPattern := regexp.MustCompile(`\b((?:bulrush|go|process)_\w+)(?:\{([^}]*)\})?`)
	matcherPattern := regexp.MustCompile(`(\w+)=~?\\?"([^"\\]*)`)
	for _, path := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/operations.md"} {
		content, err := os.ReadFile(filepath.Join("../..", path))
		testutil.RequireNoError(t, err)
		selectors := selectorPattern.FindAllStringSubmatch(string(content), -1)
		if len(selectors) < 5 || (strings.HasSuffix(path, ".json") && !json.Valid(content)) {
			t.Errorf("%s is malformed or names only %d metrics", path, len(selectors))
		}
		for _, selector := range selectors {
			patterns := []string{`[ {]`}
			for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
				// Prometheus adds these two labels.
				if label := matcher[1]; label != "job" && label != "instance" {
					for value := range strings.SplitSeq(matcher[2], "|") {
						patterns = append(patterns, fmt.Sprintf(`\{.*\b%s="%s"`, label, value))
					}
				}
			}
			for _, pattern := range patterns {
				if !regexp.MustCompile(`(?m)^` + selector[1] + pattern).MatchString(exposition) {
					t.Errorf("%s names %s, but no series matches %s", path, selector[0], pattern)
				}
			}
		}
	}
}

func TestAPIAndStatusPageUseTLS(t *testing.T) {
	t.Parallel()
	// httptest provides a certificate for 127.0.0.1 and a client that trusts it.
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	certificate, only := certificateSource.TLS.Certificates[0], createNodes(t, 1)[0]
	encodedKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	testutil.RequireNoError(t, errors.Join(err,
		os.WriteFile(filepath.Join(only.directory, "api.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600),
		os.WriteFile(filepath.Join(only.directory, "api.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)))
	only.settings.API.TLSCertificateFile, only.settings.API.TLSKeyFile = "api.crt", "api.key"
	only.startNode(t)
	httpClient, address := certificateSource.Client(), only.settings.API.ListenAddress
	waitForResponse(t, httpClient, "https://"+address+"/readyz", http.StatusOK, "voting")
	result := requireFinalTransfer(t, only.newClient(t, "https", httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()), only.key)
	waitForResponse(t, httpClient, "https://"+address+"/", http.StatusOK, `<circle class="proposal block"`)
	waitForResponse(t, httpClient, "https://"+address+"/transfer?id="+result.ID.String(), http.StatusOK, ">applied</dd>")
	waitForResponse(t, httpClient, "http://"+address+"/readyz", http.StatusBadRequest, "HTTPS")
}

func TestFailedStartNamesTheKeyAndReleasesTheHome(t *testing.T) {
	t.Parallel()
	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer occupied.Close()
	only := createNodes(t, 1)[0]
	validSettings := only.settings
	for key, editConfig := range map[string]func(*config.Config){
		"peers.listen_address":   func(c *config.Config) { c.Peers.ListenAddress = occupied.Addr().String() },
		"api.listen_address":     func(c *config.Config) { c.API.ListenAddress = occupied.Addr().String() },
		"metrics.listen_address": func(c *config.Config) { c.Metrics.ListenAddress = occupied.Addr().String() },
		"peers.addresses":        func(c *config.Config) { c.Peers.Addresses = map[string]string{"absent": occupied.Addr().String()} },
		"api.tls_key_file":       func(c *config.Config) { c.API.TLSCertificateFile, c.API.TLSKeyFile = "absent", "absent" },
		"api.faucet_key_file":    func(c *config.Config) { c.API.FaucetKeyFile = "absent" },
	} {
		editConfig(&only.settings)
		if err := only.runNode(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("error is %v, expected it to name %s", err, key)
		}
		only.settings = validSettings
	}
	only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
}

func TestLogLimitsRepeatedMessages(t *testing.T) {
	var output bytes.Buffer
	handler, startTime := newLogger(&output, config.Log{Level: "info", Format: "json"}).With("peer", 1).Handler(), time.Now()
	logMessage := func(offset time.Duration, message string) {
		testutil.RequireNoError(t, handler.Handle(t.Context(), slog.NewRecord(startTime.Add(offset), slog.LevelWarn, message, 0)))
	}
	for range logBurst + 1000 {
		logMessage(0, "invalid message")
	}
	logMessage(0, "changed state")
	logMessage(2*logInterval, "invalid message")
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	if len(lines) != logBurst+2 || !strings.Contains(lines[logBurst], `"msg":"changed state"`) || !strings.Contains(lines[logBurst+1], `"suppressed":1000`) {
		t.Errorf("log has %d lines, expected %d:\n%s", len(lines), logBurst+2, &output)
	}
}
