package main

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// createSingleValidator creates the home "solo", whose key has an account, and returns its API URL and address.
func (w *workspace) createSingleValidator() (url, address string) {
	address = w.runCommand("keygen --out solo/node.key")
	w.writeFile("accounts.csv", "address,balance\n"+address+",1000000\n")
	w.writeFile("solo.json",
		w.runCommand("genesis register --key solo/node.key --chain test --name solo --address 127.0.0.1:%d", w.basePort))
	w.runCommand("genesis build --chain test --accounts accounts.csv --out network solo.json")
	w.runCommand("init --home solo --genesis network/genesis.json --api-address 127.0.0.1:%d --metrics-address 127.0.0.1:%d",
		w.basePort+1, w.basePort+2)
	return fmt.Sprint("http://127.0.0.1:", w.basePort+1), address
}

func TestNodeOutlivesItsLogReaderAndTerminal(t *testing.T) {
	w := newWorkspace(t)
	url, address := w.createSingleValidator()
	for _, isReaderClosed := range []bool{true, false} {
		logReader, logWriter, err := os.Pipe()
		testutil.RequireNoError(t, err)
		defer logReader.Close()
		defer logWriter.Close()
		for writtenCount := 1; writtenCount > 0; {
			testutil.RequireNoError(t, logWriter.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			writtenCount, _ = logWriter.Write(make([]byte, 1<<20)) // The write fills the pipe and times out.
		}
		if isReaderClosed {
			testutil.RequireNoError(t, logReader.Close())
		}
		command := w.newCommand("start --home solo")
		command.Stderr = logWriter
		testutil.RequireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Process.Kill() })
		w.waitForStatus(url, "voting", 0)
		testutil.RequireNoError(t, command.Process.Signal(syscall.SIGHUP))
		w.requireTransfer(url, "solo/node.key", address, 1)
		w.stopProcess(command)
	}
}

func TestStartRequiresFileDescriptorsForStorage(t *testing.T) {
	w := newWorkspace(t)
	w.createSingleValidator()
	start := w.newCommand("start --home solo")
	limited := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `ulimit -n 300 && exec "$@"`, "sh"}, start.Args...)...)
	limited.Dir, limited.Env = start.Dir, start.Env
	output, err := limited.CombinedOutput()
	testutil.CheckErrorContains(t, fmt.Errorf("%w: %s", err, output), "exit status 1", "(ulimit -n) is 300")
}

func TestCheckConfigFindsBadReferences(t *testing.T) {
	w := newWorkspace(t)
	w.createSingleValidator()
	w.runCommand("check-config solo/config.toml")
	for content, expectedText := range map[string]string{
		"[peers.addresses]\nabsent = \"127.0.0.1:1\"":               `no validator named "absent"`,
		"[api]\ntls_certificate_file = \"a\"\ntls_key_file = \"b\"": "api.tls_certificate_file",
		"[api]\nfaucet_key_file = \"absent\"":                       "api.faucet_key_file",
	} {
		w.writeFile("solo/config.toml", content)
		w.requireFailure(expectedText, "check-config solo/config.toml")
	}
}
