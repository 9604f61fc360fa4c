package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// nodeExecutable is the bulrush that TestMain builds.
var nodeExecutable string

// TestMain makes the test executable act as bulrush-testbed if it is given a command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	directory, err := os.MkdirTemp("", "bulrush-testbed-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	nodeExecutable = filepath.Join(directory, "bulrush")
	if output, err := exec.Command("go", "build", "-o", nodeExecutable, "../bulrush").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build bulrush: %v\n%s", err, output))
	}
	m.Run()
}

// fixture is a directory with one scenario file.
type fixture struct {
	*testing.T
	directory string
	loadProbe *testutil.LoadProbe
}

const commonScenarioText = `
warm_up: 0s
accounts: {count: 1000, skew: 1}
load: {rate: 50}
readers: [{threshold: 33, count: 1}]
`

func newFixture(t *testing.T, scenarioText string) fixture {
	t.Parallel()
	f := fixture{t, t.TempDir(), testutil.StartLoadProbe(t)}
	if err := os.WriteFile(filepath.Join(f.directory, "test.yaml"), []byte(commonScenarioText+scenarioText), 0o644); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f fixture) buildCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	if err != nil {
		f.Fatal(err)
	}
	command := exec.CommandContext(f.Context(), executable, arguments...)
	command.Dir, command.Env = f.directory, append(os.Environ(), "XDG_CACHE_HOME="+f.directory, "GOMAXPROCS=2")
	return command
}

// buildRunCommand lengthens the rounds, which saves CPU time.
func (f fixture) buildRunCommand(arguments ...string) *exec.Cmd {
	return f.buildCommand(append([]string{"run", "test.yaml", "--out", "out", "--bulrush", nodeExecutable, "--set", "consensus.min_round=75ms"}, arguments...)...)
}

// requireSuccess runs a command that writes a report, and returns that report. It
// accepts only the violations that say that this machine was too busy to keep the schedule.
// Only a busy machine may leave transfers unsent or make the audit repeat a read.
func (f fixture) requireSuccess(command *exec.Cmd) (result report.Report) {
	output, commandError := command.CombinedOutput()
	encoded, err := os.ReadFile(filepath.Join(f.directory, "out", "report.json"))
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	isBroken := slices.ContainsFunc(result.Violations, func(violation report.Violation) bool { return !strings.HasSuffix(violation.Rule, "_behind_schedule") })
	sentCount := result.Offered - result.Results["valid/unsent"]
	if !f.loadProbe.WasBusy() {
		isBroken = isBroken || sentCount != result.Offered || result.ClientCounters["audit_retries"] != 0
	}
	if err != nil || isBroken || (commandError != nil) != (len(result.Violations) > 0) || result.Final == 0 || result.Final != sentCount {
		f.Fatalf("%v: %v; read the report: %v\n%s", command.Args[1:], commandError, err, output)
	}
	return result
}

// countFaults returns the number of recorded starts of each fault kind.
func (f fixture) countFaults() map[string]int {
	hosts, err := record.LoadAll(filepath.Join(f.directory, "out"))
	if err != nil {
		f.Fatal(err)
	}
	countByKind := map[string]int{}
	for _, host := range hosts {
		for _, event := range host.Events {
			if event.Kind == record.EventFaultStart {
				countByKind[string(event.Fault)]++
			}
		}
	}
	return countByKind
}

// findLastResultOffset returns the time from the start of the run to the last result of a submission.
func (f fixture) findLastResultOffset() (offset time.Duration) {
	const submissionInterval = time.Second / 50 // The rate of commonScenarioText.
	hosts, err := record.LoadAll(filepath.Join(f.directory, "out"))
	testutil.RequireNoError(f, err)
	for _, host := range hosts {
		for _, submission := range host.Submissions {
			offset = max(offset, time.Duration(submission.Index)*submissionInterval+submission.GetLatency())
		}
	}
	return offset
}

func TestRunAppliesEveryLocalFault(t *testing.T) {
	testutil.RequireLongTests(t)
	f := newFixture(t, `
duration: 14s
drain: 2m
parameters: {era_rounds: 16, snapshot_interval: 16}
groups: [{name: honest, count: 2}, {name: slow, count: 1}, {name: faulty, count: 1}]
faults:
  - {kind: slow_link, group: slow, link: {delay: 5ms}}
  - {kind: pause, group: faulty, at: 500ms, duration: 500ms}
  - {kind: restart, group: faulty, at: 1500ms, duration: 200ms}
  - {kind: partition, sides: [50, 50], at: 3s, duration: 3s}
  - {kind: restore_disk, group: faulty, backup_at: 7s, at: 10s, duration: 200ms}
  - {kind: wipe, group: faulty, at: 13s, duration: 200ms}
`)
	f.requireSuccess(f.buildRunCommand("--timeline", "0s"))
	if table, err := f.buildCommand("timeline", "out").CombinedOutput(); !f.loadProbe.WasBusy() && (err != nil || !strings.Contains(string(table), "slowest 1%")) {
		t.Errorf("timeline: %v; expected a table, got %s", err, table)
	}
	if counts, expected := fmt.Sprint(f.countFaults()), "map[partition:1 pause:1 restart:1 restore_disk:1 slow_link:1 wipe:1]"; counts != expected {
		t.Errorf("the faults that took effect are %s, expected %s", counts, expected)
	}
	if _, err := os.Stat(filepath.Join(f.directory, "out", "testbed-data-000")); err == nil {
		t.Error("the homes were not deleted")
	}
}

func TestRunWithAttackers(t *testing.T) {
	f := newFixture(t, `
duration: 8s
drain: 2m
groups:
  - {name: honest, count: 5}
  - {name: bomber, count: 1, behaviors: [fork_bomb], options: {forks_per_round: 20, round_ms: 1000}}
  - {name: false-finality, count: 1, behaviors: [false_finality, connection_flood], options: {connections_per_second: 20}}
`)
	if result := f.requireSuccess(f.buildRunCommand()); result.ForksSent == 0 {
		t.Error("the report has no sent forks")
	}
	hosts, err := record.LoadAll(filepath.Join(f.directory, "out"))
	if err != nil {
		t.Fatal(err)
	}
	for _, totals := range hosts[0].Attacks {
		for behavior, count := range totals.Counters {
			if count == 0 {
				t.Errorf("the behavior %s of node %d had no effect", behavior, totals.Node)
			}
		}
	}
}

const maxSetupTimeout = 2 * time.Minute

// distributedRun has four hosts on loopback, with four validators and an archive node.
type distributedRun struct {
	fixture
	basePort  int
	startTime time.Time
	commands  [4]*exec.Cmd
}

func (f fixture) startDistributedRun(setupTimeout time.Duration) *distributedRun {
	basePort, err := devnet.FindFreePorts(20)
	testutil.RequireNoError(f, err)
	run := &distributedRun{fixture: f, basePort: basePort, startTime: time.Now().Add(setupTimeout).Truncate(time.Second)}
	for index := range run.commands {
		run.startHost(index)
	}
	return run
}

func (r *distributedRun) startHost(index int) {
	command := r.buildRunCommand("--hosts", "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1", "--host-index", strconv.Itoa(index),
		"--start-time", strconv.FormatInt(r.startTime.Unix(), 10), "--base-port", strconv.Itoa(r.basePort))
	command.Stdout, command.Stderr = r.Output(), r.Output()
	testutil.RequireNoError(r, command.Start())
	r.commands[index] = command
}

func (r *distributedRun) listHomes() (directories []string) {
	paths, err := filepath.Glob(filepath.Join(r.directory, "out", "testbed-data-*", "homes", "*", genesis.FileName))
	testutil.RequireNoError(r, err)
	for _, path := range paths {
		directories = append(directories, filepath.Dir(path))
	}
	if len(directories) == 0 {
		r.Fatal("the run has no homes")
	}
	return directories
}

// waitUntilReady reports whether every node is ready before deadline.
func (r *distributedRun) waitUntilReady(validatorPath string, deadline time.Time) bool {
	const nodeCount, portsPerNode, metricsPortOffset = 5, 3, 2
	httpClient, readyCount := http.Client{Timeout: time.Second}, 0
	for ; readyCount < nodeCount && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		path := validatorPath
		if readyCount == nodeCount-1 {
			path = "/readyz" // The archive never votes.
		}
		response, err := httpClient.Get(fmt.Sprintf("http://127.0.0.1:%d%s", r.basePort+readyCount*portsPerNode+metricsPortOffset, path))
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			readyCount++
		}
	}
	return readyCount == nodeCount
}

func TestHostsResumeAfterAnExternalPowerLoss(t *testing.T) {
	testutil.RequireLongTests(t)
	f := newFixture(t, `
duration: 8s
drain: 2m
hosts: {validators_per_host: 2}
groups: [{name: honest, count: 4}]
faults: [{kind: power_loss, percent: 100, at: 1s, duration: 7s, external: true}]
`)
	const clientHost = 2
	// The hosts need their start time in advance, so a slow machine repeats the setup with a later one.
	setupTimeout := 8 * time.Second
	run := f.startDistributedRun(setupTimeout)
	for !run.waitUntilReady("/readyz", run.startTime) {
		for _, command := range run.commands {
			_, _ = command.Process.Signal(syscall.SIGTERM), command.Wait()
		}
		if setupTimeout *= 2; setupTimeout > maxSetupTimeout {
			t.Fatalf("the nodes were not ready within %s", setupTimeout/2)
		}
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(f.directory, "out")))
		run = f.startDistributedRun(setupTimeout)
	}
	time.Sleep(time.Until(run.startTime.Add(2 * time.Second)))
	for index, command := range run.commands {
		if index != clientHost {
			// The nodes stop because their standard input closes.
			_, _ = command.Process.Signal(syscall.SIGKILL), command.Wait()
		}
	}
	for _, directory := range run.listHomes() {
		testutil.WaitUntil(t, maxSetupTimeout, "the node has unlocked "+directory, func() bool {
			opened, err := home.Open(directory)
			return err == nil && opened.Close() == nil
		})
	}
	time.Sleep(time.Until(run.startTime.Add(8 * time.Second)))
	for index := range run.commands {
		if index != clientHost {
			run.startHost(index)
		}
	}
	if !run.waitUntilReady("/readyz/voting", time.Now().Add(maxSetupTimeout)) {
		t.Errorf("the restarted nodes were not ready within %s", maxSetupTimeout)
	}
	readyOffset := time.Since(run.startTime)
	for index, command := range run.commands {
		if err := command.Wait(); err != nil {
			t.Errorf("host %d: %v", index, err)
		}
	}
	f.requireSuccess(f.buildCommand("check", "out"))
	const faultEnd, maxRecoveryTime = 8 * time.Second, 20 * time.Second
	limit := faultEnd + maxRecoveryTime
	if f.loadProbe.WasBusy() {
		limit = readyOffset + maxRecoveryTime // A process starts at a low priority.
	}
	if resultOffset := f.findLastResultOffset(); max(readyOffset, resultOffset) > limit {
		t.Errorf("the nodes were ready at %s and the last transfer was final at %s, expected at most %s", readyOffset, resultOffset, limit)
	}
	if count := f.countFaults()["power_loss"]; count != 5 {
		t.Errorf("%d nodes recorded the power loss, expected 5", count)
	}
	if output, err := f.buildCommand("check", "out/run.json", "out/host-002-0.record", "--out", "partial").CombinedOutput(); err == nil || !strings.Contains(string(output), "missing_record") {
		t.Errorf("check of one host's record: error %v and output %q, expected a failure with missing_record", err, output)
	}
}

func TestCommandsRejectBadInput(t *testing.T) {
	f := newFixture(t, "duration: 5s\ngroups: [{name: honest, count: 4}]")
	const hostFlags = "--hosts 127.0.0.1,127.0.0.1,127.0.0.1 --start-time 1 --host-index "
	for flags, expected := range map[string]string{
		"--validators 0":          "--validators is 0",
		"--rate -5":               "--rate is -5",
		"--set consensus.speed=3": `unknown key "consensus.speed"`,
		"--set speed":             "expected section.key=value",
		"--profile 9":             "--profile is 9",
		"--bulrush ./missing":     "find the node's executable",
		"--bulrush /bin/false":    "exited during start-up",
		"--hosts 127.0.0.1":       "host-index",
		hostFlags + "3":           "--host-index is 3",
		hostFlags + "0":           "--start-time is 1",
		"--hosts 127.0.0.1 --start-time 1 --host-index 0": "--hosts lists 1 hosts, expected 3",
	} {
		if output, err := f.buildRunCommand(strings.Fields(flags)...).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("run %s: error %v and output %q, expected a failure with %q", flags, err, output, expected)
		}
	}
}

func TestPlanListsHostsAndExternalFaults(t *testing.T) {
	f := newFixture(t, `
duration: 1m
groups: [{name: honest, count: 20}]
faults:
  - {kind: partition, sides: [75, 25], at: 10s, duration: 5s, external: true}
  - {kind: power_loss, percent: 100, at: 30s, duration: 5s, external: true}
`)
	output, err := f.buildCommand("plan", "test.yaml").CombinedOutput()
	for _, expected := range []string{"0-3 validator main 20", "4 client", "10 to 15 partition of hosts 0-2,5 | 3", "30 to 35 power_loss of hosts 0-3,5,"} {
		if err != nil || !strings.Contains(strings.Join(strings.Fields(string(output)), " "), expected) {
			t.Errorf("plan: error %v and output\n%s\nexpected %q", err, output, expected)
		}
	}
}

func TestPlainClientsResendUnderAPILoad(t *testing.T) {
	testutil.RequireLongTests(t)
	f := newFixture(t, `
duration: 6s
drain: 2m
groups: [{name: honest, count: 3}, {name: faulty, count: 1}]
clients: {entry: random}
faults:
  - {kind: kill, group: faulty, at: 1s, duration: 2s}
  - {kind: api_load, group: honest, duration: 6s, load: {json_readers: 1, idle_connections: 2, unread_streams: 2}}
`)
	counters := f.requireSuccess(f.buildRunCommand()).ClientCounters
	for _, name := range []string{"resent", "api_load_json_reads", "api_load_idle_connections", "api_load_unread_streams"} {
		if counters[name] == 0 {
			t.Errorf("counter %s is 0 in %v", name, counters)
		}
	}
}
