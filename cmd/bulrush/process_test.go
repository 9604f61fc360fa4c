package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	// runMainVariable makes the test executable behave as bulrush, so that the tests need no build step.
	runMainVariable = "BULRUSH_TEST_RUN_MAIN"
	testTimeout     = 2 * time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	waitWithTimeout(t, testTimeout, check)
}

func waitWithTimeout(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", timeout, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// workspace is the working directory of one test's commands, with its own ports.
type workspace struct {
	t         *testing.T
	directory string
	basePort  int
	loadProbe *testutil.LoadProbe
	// executable runs the commands. It is the test executable unless a test replaces it.
	executable string
	// eraRounds and snapshotInterval are the genesis parameters of launchNetwork.
	eraRounds, snapshotInterval uint64
	// weights, if set, has the weight of each validator of launchNetwork.
	weights []int
	// configureNode, if set, is called by launchNetwork before it starts each node.
	configureNode func(index int)
}

// newWorkspace makes the test parallel, and prints the end of every log if it fails.
func newWorkspace(t *testing.T) *workspace {
	t.Parallel()
	basePort, err := devnet.FindFreePorts(30)
	testutil.RequireNoError(t, err)
	executable, err := os.Executable()
	testutil.RequireNoError(t, err)
	w := &workspace{t: t, directory: t.TempDir(), basePort: basePort, executable: executable, eraRounds: 8, snapshotInterval: 8}
	w.loadProbe = testutil.StartLoadProbe(t)
	t.Cleanup(func() {
		processLogs, _ := filepath.Glob(w.getPath("*.log"))
		devnetLogs, _ := filepath.Glob(w.getPath("*/*/node.log"))
		for _, path := range append(processLogs, devnetLogs...) {
			if content, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s:\n%s", path, content[max(0, len(content)-2000):])
			}
		}
	})
	return w
}

func (w *workspace) getPath(name string) string { return filepath.Join(w.directory, name) }

func (w *workspace) writeFile(name, content string) {
	testutil.RequireNoError(w.t, os.WriteFile(w.getPath(name), []byte(content), 0o600))
}

// newCommand formats a command line and splits it at spaces.
func (w *workspace) newCommand(format string, arguments ...any) *exec.Cmd {
	command := exec.Command(w.executable, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Dir = w.directory
	command.Env = append(os.Environ(), runMainVariable+"=1", "GOMAXPROCS=2", "HOME="+w.directory, "XDG_CONFIG_HOME=", "XDG_CACHE_HOME=")
	return command
}

func (w *workspace) tryCommand(format string, arguments ...any) (string, error) {
	command := w.newCommand(format, arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("bulrush %s: %w: %s%s", strings.Join(command.Args[1:], " "), err, output, &errorOutput)
	}
	return strings.TrimSpace(string(output)), err
}

var (
	unavailablePattern = regexp.MustCompile(`node is unavailable: (catching_up|no_quorum|timeout)|status \w+, reason no_quorum`)
	// paymentFileCount names the payment files of tryUntilAvailable.
	paymentFileCount atomic.Int64
)

// tryUntilAvailable is tryCommand for a network that has a quorum. A correct node is unavailable after any
// stall of 2 s. Only on a busy machine the command is then repeated, a transfer with its payment file.
func (w *workspace) tryUntilAvailable(format string, arguments ...any) (output string, err error) {
	w.t.Helper()
	commandLine := fmt.Sprintf(format, arguments...)
	if strings.HasPrefix(commandLine, "transfer ") && !strings.Contains(commandLine, "--payment-file") {
		commandLine += fmt.Sprintf(" --payment-file payment-%d.json", paymentFileCount.Add(1))
	}
	waitUntil(w.t, func() error {
		output, err = w.tryCommand("%s", commandLine)
		if !unavailablePattern.MatchString(fmt.Sprint(err)) || !w.loadProbe.WasBusy() {
			return nil
		}
		return err
	})
	return output, err
}

func (w *workspace) runCommand(format string, arguments ...any) string {
	w.t.Helper()
	output, err := w.tryUntilAvailable(format, arguments...)
	testutil.RequireNoError(w.t, err)
	return output
}

func (w *workspace) requireFailure(expectedText, format string, arguments ...any) {
	w.t.Helper()
	if _, err := w.tryCommand(format, arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		w.t.Errorf("%s: error is %v, expected it to contain %q", fmt.Sprintf(format, arguments...), err, expectedText)
	}
}

// startProcess runs a command until stopProcess or the end of the test. Its output goes to name.log.
func (w *workspace) startProcess(name, format string, arguments ...any) *exec.Cmd {
	logFile, err := os.OpenFile(w.getPath(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(w.t, err)
	defer logFile.Close()
	command := w.newCommand(format, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	_, err = command.StdinPipe()
	testutil.RequireNoError(w.t, err)
	testutil.RequireNoError(w.t, command.Start())
	w.t.Cleanup(func() {
		if command.ProcessState == nil {
			w.stopProcess(command)
		}
	})
	return command
}

func (w *workspace) startNode(home string) *exec.Cmd {
	return w.startProcess(filepath.Base(home), "start --home %s --%s", home, devnet.StopOnInputCloseFlag)
}

// stopProcess requires exit status 0 after SIGTERM.
func (w *workspace) stopProcess(command *exec.Cmd) {
	_ = command.Process.Signal(syscall.SIGTERM)
	defer time.AfterFunc(testTimeout, func() { _ = command.Process.Kill() }).Stop()
	if err := command.Wait(); err != nil {
		w.t.Errorf("%s did not shut down cleanly: %v", command.Args[1:], err)
	}
}

func (w *workspace) killProcess(command *exec.Cmd) {
	testutil.RequireNoError(w.t, command.Process.Kill())
	_ = command.Wait()
}

// commandOutput has the fields of the --json output that scripts depend on.
type commandOutput struct {
	State           string `json:"state"`
	Era             uint64 `json:"era"`
	Round           uint64 `json:"round"`
	FinalizedHeight uint64 `json:"finalized_height"`
	EarliestHeight  uint64 `json:"earliest_height"`
	Reason          string `json:"reason"`
	Status          string `json:"status"`
	Outcome         string `json:"outcome"`
	ID              string `json:"id"`
	Height          uint64 `json:"height"`
	Balance         uint64 `json:"balance"`
}

func (w *workspace) tryJSONCommand(format string, arguments ...any) (decoded commandOutput, err error) {
	output, err := w.tryCommand(format+" --json", arguments...)
	if err == nil {
		err = json.Unmarshal([]byte(output), &decoded)
	}
	return decoded, err
}

// waitForStatus waits until the node has expectedState in minEra or later.
func (w *workspace) waitForStatus(url, expectedState string, minEra uint64) (status commandOutput) {
	w.t.Helper()
	waitUntil(w.t, func() (err error) {
		if status, err = w.tryJSONCommand("status --node %s", url); err == nil && (status.State != expectedState || status.Era < minEra) {
			return fmt.Errorf("%s is %s in era %d, expected %s in era %d or later", url, status.State, status.Era, expectedState, minEra)
		}
		return err
	})
	return status
}

func (w *workspace) waitForBalance(url string, address any, expectedBalance uint64) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		account, err := w.tryJSONCommand("account %s --node %s", address, url)
		if err == nil && account.Balance != expectedBalance {
			return fmt.Errorf("%s reports balance %d, expected %d", url, account.Balance, expectedBalance)
		}
		return err
	})
}

func (w *workspace) requireTransfer(url, keyFile string, recipient any, amount uint64) commandOutput {
	w.t.Helper()
	output := w.runCommand("transfer --node %s --key %s --to %s --amount %d --timeout %s --json", url, keyFile, recipient, amount, testTimeout)
	var result commandOutput
	if err := json.Unmarshal([]byte(output), &result); err != nil || result.Status != "final" || result.Outcome != "applied" {
		w.t.Fatalf("transfer has result %+v and error %v", result, err)
	}
	return result
}
