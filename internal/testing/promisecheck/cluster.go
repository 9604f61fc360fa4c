//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// portCount is the size of the port range that starts at the base port.
	portCount      = 150
	minimumBalance = 1000
	transferFee    = 3
	// longWindow lets a transfer that is sent once stay valid until the end of the run.
	longWindow = 20 * time.Minute
)

// Cluster owns the processes, proxies, clients and record of one run.
type Cluster struct {
	options  Options
	workload Workload
	// random is used only by the goroutine that injects faults.
	random     *rand.Rand
	startTime  time.Time
	nextPort   int
	network    *Network
	validators []*Node
	observer   *Node
	// twin is a second home with the key of the last validator, or nil.
	twin *Node
	// twinRouteMask has bit i set if the dials of node i to the last validator reach twin instead.
	twinRouteMask atomic.Uint64
	nodes         []*Node
	load          *Load
	isStopping    atomic.Bool
	clients       sync.WaitGroup

	recordMutex sync.Mutex
	record      Record
}

// Node is one home directory and the process that runs on it.
type Node struct {
	cluster                 *Cluster
	index                   int
	name                    string
	keyFile, logFile        string
	mountPoint, home        string
	peerAddress, apiAddress string
	configuration           string
	client                  *http.Client
	process                 *Process
	// mayExit is set while a disk fault allows the process to exit with an error.
	mayExit     atomic.Bool
	startCount  atomic.Int64
	finalHeight atomic.Uint64
	lastStatus  atomic.Pointer[StatusRead]
}

type Process struct {
	command    *exec.Cmd
	isSignaled atomic.Bool
	exited     chan struct{}
}

// harnessError is the panic value of a failure that is not the product's.
type harnessError struct{ error }

func requireSuccess(err error) {
	if err != nil {
		panic(harnessError{err})
	}
}

func runCommand(name string, arguments ...string) string {
	command := exec.Command(name, arguments...)
	var standardError strings.Builder
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		requireSuccess(fmt.Errorf("%s: %w: %s", command, err, standardError.String()))
	}
	return strings.TrimSpace(string(output))
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

func (c *Cluster) getTime() time.Duration { return time.Since(c.startTime) }

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.options.outputDirectory}, elements...)...)
}

func (c *Cluster) updateRecord(update func(*Record)) {
	c.recordMutex.Lock()
	defer c.recordMutex.Unlock()
	update(&c.record)
}

// recordFault takes nodeIndex -1 for a fault of the network.
func (c *Cluster) recordFault(nodeIndex int, action, detail string) {
	name := "network"
	if nodeIndex >= 0 {
		name = c.nodes[nodeIndex].name
	}
	c.updateRecord(func(r *Record) { r.Faults = append(r.Faults, Fault{c.getTime(), nodeIndex, action, detail}) })
	c.logEvent("%s %s %s", name, action, detail)
}

func (c *Cluster) logEvent(format string, arguments ...any) {
	fmt.Printf("%8.3fs %s\n", c.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// allocateAddress fails if the port is in use, so that no request can reach a foreign process.
func (c *Cluster) allocateAddress() string {
	if c.nextPort >= c.options.basePort+portCount {
		requireSuccess(fmt.Errorf("workload %s needs more than %d ports", c.workload.name, portCount))
	}
	address := fmt.Sprintf("127.0.0.1:%d", c.nextPort)
	c.nextPort++
	listener, err := net.Listen("tcp", address)
	requireSuccess(err)
	requireSuccess(listener.Close())
	return address
}

func (c *Cluster) addNode(description NodeDescription, keyFile string) *Node {
	name := description.Name
	keyFile = cmp.Or(keyFile, c.getPath("keys", name+".key"))
	if _, err := os.Stat(keyFile); err != nil {
		runCommand(c.options.binary, "keygen", "--out", keyFile)
	}
	var key struct {
		PublicKey string `json:"public_key"`
	}
	requireSuccess(readJSON(keyFile, &key))
	description.PublicKey = key.PublicKey
	node := &Node{
		cluster: c, index: len(c.nodes), name: name, keyFile: keyFile, logFile: c.getPath(name + ".log"),
		mountPoint: c.getPath("disks", name), home: c.getPath("disks", name, "home"),
		peerAddress: c.allocateAddress(), apiAddress: c.allocateAddress(),
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
	}
	node.lastStatus.Store(&StatusRead{})
	c.nodes, c.record.Nodes = append(c.nodes, node), append(c.record.Nodes, description)
	return node
}

func newCluster(options Options, workload Workload) *Cluster {
	return &Cluster{
		options: options, workload: workload, random: rand.New(rand.NewPCG(options.seed, 0)),
		startTime: time.Now(), nextPort: options.basePort, network: newNetwork(),
		record: Record{
			Workload: workload.name, Seed: options.seed, MinimumBalance: minimumBalance,
			Fee: transferFee, WindowSeconds: uint64(cmp.Or(workload.window, longWindow).Seconds()),
			Balances: map[string]uint64{}, Transfers: map[string]Transfer{}, Blocks: map[string]Block{},
		},
	}
}

// createNetwork follows "Launch a network" in docs/operations.md.
func (c *Cluster) createNetwork() {
	validatorCount := cmp.Or(c.options.validatorCount, c.workload.validatorCount)
	for index := range validatorCount {
		threshold := cmp.Or(map[int]int{1: 10, 2: 50}[index], defaultThreshold)
		description := NodeDescription{Name: fmt.Sprint("v", index), IsValidator: true, Threshold: threshold, HasDuplicateKey: c.workload.hasTwin && index == validatorCount-1}
		c.validators = append(c.validators, c.addNode(description, ""))
	}
	c.observer = c.addNode(NodeDescription{Name: "archive", Threshold: defaultThreshold}, "")
	if c.workload.hasSecondArchive {
		c.addNode(NodeDescription{Name: "second-archive", Threshold: defaultThreshold}, "")
	}
	original := c.validators[validatorCount-1]
	if c.workload.hasTwin {
		description := c.record.Nodes[original.index]
		description.Name += "-twin"
		c.twin = c.addNode(description, original.keyFile)
	}
	c.load = newLoad(c)
	c.buildGenesis()
	for _, node := range c.nodes {
		var overrides strings.Builder
		for _, target := range c.validators {
			if target.keyFile == node.keyFile {
				continue
			}
			address := c.allocateAddress()
			fmt.Fprintf(&overrides, "%q = %q\n", target.name, address)
			requireSuccess(c.network.startProxy(address, node.index, func() *Node {
				if target == original && c.twinRouteMask.Load()>>node.index&1 == 1 {
					return c.twin
				}
				return target
			}))
		}
		node.configuration = fmt.Sprintf(configurationFormat, node.peerAddress, overrides.String(), node.apiAddress,
			!c.record.Nodes[node.index].IsValidator, cmp.Or(c.workload.diskCap, "20GiB"), c.record.Nodes[node.index].Threshold, c.options.logLevel)
		node.createDisk()
		node.initializeHome()
	}
}

const configurationFormat = `[peers]
listen_address = %q
[peers.addresses]
%s[api]
listen_address = %q
requests_per_second = 1000000
[metrics]
listen_address = ""
[storage]
archive = %t
disk_cap = %q
[consensus]
threshold_percent = %d
[log]
level = %q
`

func (c *Cluster) buildGenesis() {
	var accountList strings.Builder
	accountList.WriteString("address,balance\n")
	for _, wallet := range append(slices.Clone(c.load.wallets), c.load.funder) {
		fmt.Fprintf(&accountList, "%s,%d\n", wallet.address, c.record.Balances[wallet.address])
	}
	requireSuccess(os.WriteFile(c.getPath("keys", "accounts.csv"), []byte(accountList.String()), 0o600))
	arguments := []string{
		"genesis", "build", "--chain", "promisecheck", "--accounts", c.getPath("keys", "accounts.csv"), "--out", c.getPath("network"),
		"--minimum-balance", fmt.Sprint(minimumBalance), "--era-rounds", fmt.Sprint(c.getEraRounds()),
		"--snapshot-interval", fmt.Sprint(c.getSnapshotInterval()), "--transfer-fee", fmt.Sprint(c.record.Fee),
		"--expiry-window-seconds", fmt.Sprint(c.record.WindowSeconds),
	}
	for _, node := range c.validators {
		registration := runCommand(c.options.binary, "genesis", "register", "--key", node.keyFile, "--chain", "promisecheck", "--name", node.name, "--address", node.peerAddress)
		path := c.getPath("keys", node.name+".json")
		requireSuccess(os.WriteFile(path, []byte(registration), 0o600))
		arguments = append(arguments, path)
	}
	output := runCommand(c.options.binary, arguments...)
	match := regexp.MustCompile(`chain id\s+([0-9a-f]{64})`).FindStringSubmatch(output)
	if match == nil {
		requireSuccess(fmt.Errorf("output of genesis build has no chain id: %q", output))
	}
	c.record.ChainID = match[1]
}

func (c *Cluster) getWindow() time.Duration {
	return time.Duration(c.record.WindowSeconds) * time.Second
}

func (c *Cluster) getEraRounds() int {
	return cmp.Or(c.options.eraRounds, c.workload.parameters.eraRounds)
}

func (c *Cluster) getSnapshotInterval() int {
	return cmp.Or(c.options.snapshotInterval, c.workload.parameters.snapshotInterval)
}

func (n *Node) initializeHome(extraArguments ...string) {
	c := n.cluster
	runCommand(c.options.binary, append([]string{"init", "--home", n.home, "--genesis", c.getPath("network", "genesis.json"), "--key", n.keyFile}, extraArguments...)...)
	requireSuccess(os.WriteFile(n.getConfigurationPath(), []byte(n.configuration), 0o600))
	runCommand("sync", n.getConfigurationPath())
}

func (n *Node) getConfigurationPath() string { return filepath.Join(n.home, "config.toml") }

// verifyConfiguration prevents a start with the default ports, which an empty config.toml selects.
func (n *Node) verifyConfiguration() {
	content, err := os.ReadFile(n.getConfigurationPath())
	requireSuccess(err)
	if string(content) != n.configuration {
		requireSuccess(fmt.Errorf("%s differs from the generated configuration", n.getConfigurationPath()))
	}
}

func (n *Node) isRunning() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// startNodes starts each node that is not running.
func startNodes(nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			continue
		}
		node.verifyConfiguration()
		logFile, err := os.OpenFile(node.logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		requireSuccess(err)
		fmt.Fprintf(logFile, "%s %.3fs\n", startMarker, node.cluster.getTime().Seconds())
		command := exec.Command(node.cluster.options.binary, "start", "--home", node.home)
		command.Stdout, command.Stderr = logFile, logFile
		// Without Setpgid, a paused node receives SIGHUP if the process group of the harness becomes orphaned.
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
		node.cluster.recordFault(node.index, actionStart, "")
		requireSuccess(command.Start())
		requireSuccess(logFile.Close())
		node.process = &Process{command: command, exited: make(chan struct{})}
		node.startCount.Add(1)
		go node.waitForExit(node.process)
	}
}

const startMarker = "promisecheck: process started at"

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |unexpected fault address).*`)

func (n *Node) waitForExit(process *Process) {
	defer close(process.exited)
	err := process.command.Wait()
	if crash := crashPattern.FindString(n.readProcessLog()); crash != "" {
		n.cluster.recordFault(n.index, actionUnexpectedExit, crash)
	} else if process.isSignaled.Load() {
		n.cluster.recordFault(n.index, actionExit, process.command.ProcessState.String())
	} else if n.mayExit.Load() {
		n.cluster.recordFault(n.index, actionExit, n.readLastLogLine())
	} else {
		n.cluster.recordFault(n.index, actionUnexpectedExit, fmt.Sprintf("%v: %s", err, n.readLastLogLine()))
	}
}

// readProcessLog returns the output of the node's latest process.
func (n *Node) readProcessLog() string {
	content, err := os.ReadFile(n.logFile)
	if err != nil {
		return err.Error()
	}
	return string(content[max(strings.LastIndex(string(content), startMarker), 0):])
}

func (n *Node) readLastLogLine() string {
	content := strings.TrimSpace(n.readProcessLog())
	return content[strings.LastIndex(content, "\n")+1:]
}

func signalNodes(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			// The only possible error is that the process has exited.
			_ = node.process.command.Process.Signal(signal)
		}
	}
}

func stopNodes(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			node.process.isSignaled.Store(true)
		}
	}
	signalNodes(signal, nodes...)
	for _, node := range nodes {
		if !node.isRunning() {
			continue
		}
		select {
		case <-node.process.exited:
		case <-time.After(30 * time.Second):
			node.cluster.recordFault(node.index, actionUnexpectedExit, fmt.Sprintf("still running 30s after signal %d", signal))
			signalNodes(syscall.SIGKILL, node)
			<-node.process.exited
		}
	}
}

func killNodes(nodes ...*Node) { stopNodes(syscall.SIGKILL, nodes...) }

func pauseNodes(nodes ...*Node) {
	signalNodes(syscall.SIGSTOP, nodes...)
	for _, node := range nodes {
		node.cluster.recordFault(node.index, "pause", "")
	}
}

func resumeNodes(nodes ...*Node) {
	signalNodes(syscall.SIGCONT, nodes...)
	for _, node := range nodes {
		node.cluster.recordFault(node.index, "resume", "")
	}
}
