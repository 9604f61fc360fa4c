package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// fixture has the file layout of a devnet.
type fixture struct {
	t                                *testing.T
	ledger                           *rpctest.Chain
	url, keyPath, genesisPath, payee string
	loadProbe                        *testutil.LoadProbe
}

// selectTimeout returns idleTimeout unless the machine has been busy.
func (f *fixture) selectTimeout(idleTimeout time.Duration) time.Duration {
	return f.loadProbe.SelectTimeout(idleTimeout, defaultQueryTimeout)
}

func TestMain(m *testing.M) {
	if err := os.Unsetenv(genesisVariable); err != nil {
		panic(err)
	}
	m.Run()
}

func newFixture(t *testing.T) *fixture {
	directory, ledger := t.TempDir(), rpctest.NewChain(t, "test")
	f := &fixture{
		t: t, ledger: ledger, keyPath: filepath.Join(directory, accountsDirectory, "payer.key"), genesisPath: filepath.Join(directory, "genesis.json"),
		url:   ledger.StartServer(t, rpc.Config{Faucet: &rpc.FaucetConfig{Key: rpctest.DeriveKey("faucet", 0), Amount: 5000, GrantsPerHour: 1}}).URL,
		payee: rpctest.DeriveKey("account", 1).GetPublicKey().String(), loadProbe: testutil.StartLoadProbe(t),
	}
	if err := errors.Join(os.Mkdir(filepath.Dir(f.keyPath), 0o700), rpctest.DeriveKey("account", 0).Save(f.keyPath), os.WriteFile(f.genesisPath, ledger.Genesis, 0o600)); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	root := &cobra.Command{Use: "bulrush", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(append(NewClientCommands(), NewMembershipCommands()...)...)
	var output bytes.Buffer
	root.SetOut(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(f.t.Context())
	return output.String(), err
}

// expectJSON checks the exit status and that the output's lines have at least the fields of expectedLines.
func (f *fixture) expectJSON(isSuccess bool, expectedLines []string, arguments ...string) {
	f.t.Helper()
	output, err := f.runCommand(append(arguments, "--json")...)
	lines := strings.Split(strings.TrimSuffix(output, "\n"), "\n")
	if (err == nil) != isSuccess || len(lines) != len(expectedLines) {
		f.t.Fatalf("%v printed %q with error %v, expected %d lines and success %t", arguments, output, err, len(expectedLines), isSuccess)
	}
	for index, line := range lines {
		var actual, expected map[string]json.RawMessage
		if err := errors.Join(json.Unmarshal([]byte(line), &actual), json.Unmarshal([]byte(expectedLines[index]), &expected)); err != nil {
			f.t.Fatal(err)
		}
		for name, value := range expected {
			if !bytes.Equal(actual[name], value) {
				f.t.Errorf("%v: field %s is %s, expected %s", arguments, name, actual[name], value)
			}
		}
	}
}

func (f *fixture) buildTransferArguments(url string, extra ...string) []string {
	return append([]string{"transfer", "--node", url, "--key", f.keyPath, "--to", f.payee, "--amount", "010"}, extra...)
}

func (f *fixture) computeID(paymentID uint64) string {
	signed := f.ledger.SignTransfer(0, paymentID, 10)
	return signed.ComputeID(f.ledger.Network.ChainID).String()
}

func formatLine(format string, arguments ...any) []string {
	return []string{fmt.Sprintf(format, arguments...)}
}

func TestFixedCommandsAndFields(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	f.expectJSON(true, formatLine(`{"status":"final","reason":"","outcome":"applied","id":%q,"height":1,"threshold_percent":41,"fee":1}`, f.computeID(0)),
		"lookup", f.computeID(0), "--node", f.url)
	f.expectJSON(true, formatLine(`{"status":"final","reason":"","outcome":"applied","height":2,"threshold_percent":41,"index":0,"reference":""}`),
		f.buildTransferArguments(f.url)...)
	f.expectJSON(true, formatLine(`{"balance":1000020,"height":2}`), "account", f.payee, "--node", f.url)
	f.expectJSON(true, formatLine(`{"state":"voting","era":0,"round":0,"finalized_height":2,"earliest_height":1}`), "status", "--node", f.url)
	f.expectJSON(true, formatLine(`{"validator":"%s","era":0}`, f.ledger.Network.Validators.Keys[0]), "evidence", "--node", f.url)
	f.expectJSON(true, formatLine(`{"validator_index":3,"is_connected":false}`), "peers", "--node", f.url)

	block, _ := f.ledger.ReadBlock(t.Context(), 1, 1, false)
	first := formatLine(`{"height":1,"hash":"%s","transfers":[{"id":%q,"outcome":"applied"}]}`, block.Commit.BlockID, f.computeID(0))
	f.expectJSON(true, first, "blocks", "--node", f.url, "--from", "1", "--to", "1")
	f.expectJSON(true, append(first, `{"height":2}`), "blocks", "--node", f.url)
	f.expectJSON(false, formatLine(`{"height":2}`), "blocks", "--node", f.url, "--from", "2", "--to", "3", "--timeout", f.selectTimeout(3*time.Second).String())
	f.expectJSON(true, []string{`{"height":1,"amount":10}`, `{"height":2,"amount":10}`}, "history", f.payee, "--node", f.url)
	f.expectJSON(true, formatLine(`{"status":"final","amount":5000}`), "faucet", f.payee, "--node", f.url)
	f.ledger.SetStalled(true)
	f.expectJSON(false, formatLine(`{"status":"unknown","reason":"timeout"}`), f.buildTransferArguments(f.url, "--timeout", f.selectTimeout(3*time.Second).String())...)
}

func TestTextOutputExplainsMissingWeight(t *testing.T) {
	f := newFixture(t)
	output, err := f.runCommand("peers", "--node", f.url)
	for _, expected := range []string{"reaches 3 of 4; a quorum is 3", "v3 (index 3)", "outbound: connection refused"} {
		if err != nil || !strings.Contains(output, expected) {
			t.Errorf("output is %q with error %v, expected %q", output, err, expected)
		}
	}
	if stripped := stripControlCharacters("a\x1b[2Jb\n"); stripped != "a[2Jb\n" {
		t.Errorf("stripped text is %q", stripped)
	}
}

func TestProofIsVerifiedOffline(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	path, expected := filepath.Join(t.TempDir(), "proof.json"), formatLine(`{"id":%q,"outcome":"applied","amount":10,"height":1,"threshold_percent":41}`, f.computeID(0))
	f.expectJSON(true, expected, "proof", f.computeID(0), "--node", f.url, "--out", path)
	f.expectJSON(true, expected, "verify", path, "--genesis", f.genesisPath)
	if _, err := f.runCommand("verify", path, "--genesis", f.genesisPath, "--threshold", "42"); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("error above the proof's threshold is %v", err)
	}
	contents, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, bytes.Replace(contents, []byte(`"amount": 10`), []byte(`"amount": 11`), 1), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := f.runCommand("verify", path, "--genesis", f.genesisPath); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("error for a changed amount is %v", err)
	}
}

func TestPinnedGenesisOverridesTheNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	other := rpctest.NewChain(t, "other")
	other.AdvanceTime(0)
	otherURL := other.StartServer(t, rpc.Config{}).URL
	f.expectJSON(false, formatLine(`{"status":"refused","reason":"invalid_proof"}`), f.buildTransferArguments(otherURL)...)
	if _, err := f.runCommand("evidence", "--node", otherURL, "--chain-id", f.ledger.Network.ChainID.String()); err == nil || !strings.Contains(err.Error(), "chain id") {
		t.Errorf("error for another chain id is %v", err)
	}
	if err := os.Remove(f.genesisPath); err != nil {
		t.Fatal(err)
	}
	f.expectJSON(true, formatLine(`{"status":"final"}`), f.buildTransferArguments(otherURL)...)
}

// The inspector is nil, so no connection is possible.
func TestRemoteNodeNeedsAPinnedGenesis(t *testing.T) {
	for _, url := range []string{"http://192.0.2.1:7701", "https://localhost.example", "http://127.0.0.1@node.example"} {
		current := &invocation{nodes: []string{"http://127.0.0.1:7701", "http://[::1]:7701", url}}
		if _, err := current.resolveNetwork(t.Context(), nil); !errors.Is(err, errNoGenesis) {
			t.Errorf("error for %s is %v, expected errNoGenesis", url, err)
		}
	}
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	f := newFixture(t)
	for expected, arguments := range map[string][]string{
		"--node is required":      {"status"},
		"node URL":                {"status", "--node", "127.0.0.1:1"},
		"1 argument, ADDRESS":     {"account", "--node", f.url},
		"ADDRESS":                 {"account", "abc", "--node", f.url},
		"--amount are":            {"transfer", "--node", f.url, "--key", f.keyPath, "--to", f.payee},
		"--to":                    f.buildTransferArguments(f.url, "--to", strings.Repeat("z", 64)),
		"small order":             f.buildTransferArguments(f.url, "--to", strings.Repeat("0", 64)),
		"not a point":             f.buildTransferArguments(f.url, "--to", client.Address{2}.String()),
		"--nonce was removed":     f.buildTransferArguments(f.url, "--nonce", "0"),
		"one --payment-file FILE": f.buildTransferArguments(f.url, "--nonce-file", "nonces"),
		"which records the chain": f.buildTransferArguments(f.url, "--nonce-chain-id", "00"),
		"amount is 0":             f.buildTransferArguments(f.url, "--amount", "0"),
		"reference has 33 bytes":  f.buildTransferArguments(f.url, "--reference", strings.Repeat("x", 33)),
		"needs --scheduled-at":    f.buildTransferArguments(f.url, "--expires-in", "61m"),
		"--expires-in is 0":       f.buildTransferArguments(f.url, "--expires-in", "0"),
		"another expiry":          f.buildTransferArguments(f.url, "--expires-in", "5s", "--scheduled-at", "2099-01-01T00:00:00Z"),
		"decimal integer":         f.buildTransferArguments(f.url, "--amount", "-1"),
		"--threshold is 67":       f.buildTransferArguments(f.url, "--threshold", "67"),
		"--timeout is 0s":         f.buildTransferArguments(f.url, "--timeout", "0"),
		"read key file":           f.buildTransferArguments(f.url, "--key", f.keyPath+".absent"),
		"no PEM certificate":      {"status", "--node", f.url, "--tls-ca", f.genesisPath},
		"--from 3 is above":       {"blocks", "--node", f.url, "--from", "3", "--to", "2"},
		"not found":               {"lookup", f.payee, "--node", f.url},
		genesisVariable + " ":     {"verify", f.genesisPath},
	} {
		f.expectError(expected, arguments...)
	}
	if height := f.ledger.GetFinalHeight(1); height != 0 {
		t.Errorf("invalid commands ordered %d blocks", height)
	}
}

func TestAmbiguousJSONFilesAreRefused(t *testing.T) {
	f := newFixture(t)
	proofPath, paymentPath := f.keyPath+".proof", f.keyPath+".payment"
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	f.expectJSON(true, formatLine(`{"amount":10}`), "proof", f.computeID(0), "--node", f.url, "--out", proofPath)
	verifyArguments, transferArguments := []string{"verify", proofPath, "--genesis", f.genesisPath}, f.buildTransferArguments(f.url, "--payment-file", paymentPath)
	f.expectJSON(true, formatLine(`{"amount":10}`), transferArguments...)
	for _, edit := range []struct {
		path, name, falseValue string
		arguments              []string
	}{
		{proofPath, "amount", "5000", verifyArguments},
		{f.genesisPath, "weight", "9", verifyArguments},
		{f.keyPath, "public_key", strconv.Quote(f.payee), transferArguments},
		{paymentPath, "expires_at", "9", transferArguments},
	} {
		original, err := os.ReadFile(edit.path)
		testutil.RequireNoError(t, err)
		for _, secondName := range []string{edit.name, strings.ToUpper(edit.name)} {
			edited := strings.Replace(string(original), strconv.Quote(edit.name), fmt.Sprintf("%q:%s,%q", edit.name, edit.falseValue, secondName), 1)
			testutil.RequireNoError(t, os.WriteFile(edit.path, []byte(edited), 0o600))
			if _, err := f.runCommand(edit.arguments...); err == nil || !strings.Contains(strings.ToLower(err.Error()), strconv.Quote(edit.name)) {
				t.Errorf("the error for a second field %s in %s is %v, expected one that names it", secondName, edit.path, err)
			}
		}
		testutil.RequireNoError(t, os.WriteFile(edit.path, original, 0o600))
	}
}
