package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// payOnChain runs a transfer with the nonce 0 at a node of ledger.
func (f *fixture) payOnChain(ledger *rpctest.Chain, flags ...string) error {
	url := ledger.StartServer(f.t, rpc.Config{}).URL
	_, err := f.runCommand(f.buildTransferArguments(url, append(flags, "--nonce", "0", "--chain-id", ledger.Network.ChainID.String())...)...)
	return err
}

// createKeyPipe returns a path of the key beside which no user can write a file.
func (f *fixture) createKeyPipe() string {
	contents, err := os.ReadFile(f.keyPath)
	testutil.RequireNoError(f.t, err)
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = reader.Close() })
	_, err = writer.Write(contents)
	testutil.RequireNoError(f.t, errors.Join(err, writer.Close()))
	return fmt.Sprint("/dev/fd/", reader.Fd())
}

func TestPaymentWithoutAWritableNonceFileIsNotRepeatedOnAnotherChain(t *testing.T) {
	f, exported := newFixture(t), rpctest.NewChain(t, "exported")
	t.Setenv("XDG_CONFIG_HOME", f.keyPath)
	if err := f.payOnChain(f.ledger, "--key", f.createKeyPipe()); err == nil || f.ledger.GetFinalHeight(1) != 0 {
		t.Errorf("without any writable file the error is %v, expected that nothing is sent", err)
	}
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	testutil.RequireNoError(t, f.payOnChain(f.ledger, "--key", f.createKeyPipe()))
	if err := f.payOnChain(exported, "--key", f.createKeyPipe()); err == nil || exported.GetFinalHeight(1) != 0 {
		t.Errorf("on another chain the error is %v, expected that nothing is sent", err)
	}
}

func TestUserNonceFileIsCheckedOnceTheDefaultFileIsWritable(t *testing.T) {
	f, exported := newFixture(t), rpctest.NewChain(t, "exported")
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	testutil.RequireNoError(t, f.payOnChain(f.ledger, "--key", f.createKeyPipe()))
	if err := f.payOnChain(exported); err == nil || exported.GetFinalHeight(1) != 0 {
		t.Fatalf("on another chain the error is %v, expected that nothing is sent", err)
	}
	if err := f.payOnChain(f.ledger); err == nil || !strings.Contains(err.Error(), "status unknown, reason nonce_conflict") {
		t.Errorf("on the first chain the error is %v, expected the result of a retry without a recorded signature", err)
	}
	testutil.RequireNoError(t, f.payOnChain(exported, "--nonce-file", f.keyPath+".new"))
}

func TestRetryOfAPaymentInTheUserNonceFileIsNeverRefused(t *testing.T) {
	f := newFixture(t)
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	backend, url := f.startModelNode()
	expectPaymentStatus := func(fault nodeFault, keyPath, nonce, status string) {
		t.Helper()
		backend.setFault(fault, 0)
		f.expectJSON(false, formatLine(`{"status":%q}`, status), f.buildTransferArguments(url, "--key", keyPath, "--nonce", nonce)...)
	}
	expectPaymentStatus(faultLostResult, f.createKeyPipe(), "0", "unknown")
	expectPaymentStatus(faultRefusal, f.createKeyPipe(), "0", "unknown")
	expectPaymentStatus(faultRefusal, f.keyPath, "0", "unknown")
	expectPaymentStatus(faultRefusal, f.createKeyPipe(), "1", "refused")
	f.expectPaidTotal(10)
}

func TestInaccessibleUserNonceFileBlocksThePayment(t *testing.T) {
	f, configDirectory := newFixture(t), t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", configDirectory)
	// Unlike a permission mode, a symbolic link loop makes stat fail for root too.
	testutil.RequireNoError(t, os.Symlink("bulrush", filepath.Join(configDirectory, "bulrush")))
	if err := f.payOnChain(f.ledger); !errors.Is(err, syscall.ELOOP) || f.ledger.GetFinalHeight(1) != 0 {
		t.Fatalf("the error is %v, expected ELOOP and that nothing is sent", err)
	}
	testutil.RequireNoError(t, f.payOnChain(f.ledger, "--nonce-file", f.keyPath+nonceFileSuffix))
}

func TestWritableNonceFileNeedsNoConfigurationDirectory(t *testing.T) {
	f := newFixture(t)
	t.Setenv("XDG_CONFIG_HOME", "")
	for _, homeDirectory := range []string{"", os.DevNull} {
		t.Setenv("HOME", homeDirectory)
		testutil.RequireNoError(t, f.payOnChain(f.ledger))
	}
}

func TestUnrecordedPaymentIsNotRepeatedAfterAnExport(t *testing.T) {
	f, exported := newFixture(t), rpctest.NewChain(t, "exported")
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	oldChainID, newChainID := f.ledger.Network.ChainID.String(), exported.Network.ChainID.String()
	exported.Genesis = fmt.Appendf(nil, `{"predecessor_chain_id":%q,%s`, oldChainID, exported.Genesis[1:])
	testutil.RequireNoError(t, f.payOnChain(f.ledger, "--nonce-file", f.keyPath+".lost"))
	for _, flags := range [][]string{nil, {"--nonce-file", f.keyPath + ".new"}, {"--key", f.createKeyPipe()}, {"--nonce-chain-id", oldChainID}, nil} {
		if err := f.payOnChain(exported, flags...); err == nil || !strings.Contains(err.Error(), f.computeID(0)) || exported.GetFinalHeight(1) != 0 {
			t.Fatalf("with %v the error is %v, expected the old id and that nothing is sent", flags, err)
		}
	}
	testutil.RequireNoError(t, f.payOnChain(exported, "--nonce-chain-id", newChainID))
	testutil.RequireNoError(t, f.payOnChain(exported))

	f.ledger = exported
	backend, url := f.startModelNode()
	backend.setFault(faultLostTransfer, 0)
	f.expectJSON(false, formatLine(`{"status":"unknown","nonce":1}`), f.buildTransferArguments(url, "--chain-id", newChainID)...)
	backend.setFault(faultNone, 0)
	f.expectJSON(true, formatLine(`{"nonce":1}`), f.buildTransferArguments(url, "--chain-id", newChainID, "--nonce", "1")...)
	f.url = url
	f.expectPaidTotal(20)
}

func TestRetryAfterTwoExportsIsReferredToItsFirstChain(t *testing.T) {
	f, exported := newFixture(t), rpctest.NewChain(t, "exported")
	predecessorChainID := strings.Repeat("01", 32)
	exported.Genesis = fmt.Appendf(nil, `{"predecessor_chain_id":%q,%s`, predecessorChainID, exported.Genesis[1:])
	for _, expected := range []string{"first attempted on chain " + predecessorChainID, "on an earlier chain, pass that chain's id as --nonce-chain-id"} {
		if err := f.payOnChain(exported); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q in it", err, expected)
		}
	}
	if err := f.payOnChain(exported, "--nonce-chain-id", f.ledger.Network.ChainID.String()); err == nil || !strings.Contains(err.Error(), f.computeID(0)) {
		t.Errorf("the error is %v, expected the id on the first chain", err)
	}
}

func TestKnownIssueGenesisWithoutAPredecessorRepeatsAnUnrecordedPayment(t *testing.T) {
	f := newFixture(t)
	testutil.RequireNoError(t, f.payOnChain(f.ledger, "--nonce-file", f.keyPath+".lost"))
	testutil.ExpectFailure(t, "without predecessor_chain_id, nothing shows that a genesis is an export", func() error {
		if f.payOnChain(rpctest.NewChain(t, "exported")) == nil {
			return errors.New("the payment is applied on both chains")
		}
		return nil
	})
}
