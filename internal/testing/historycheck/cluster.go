//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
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

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/types"
)

const minimumBalance = 1000

// NodeSpec describes one node. Weight is 0 for an observer and for a second home of a key.
type NodeSpec struct {
	Name, PublicKey string
	Weight          int
	Threshold       int
	IsArchive       bool
	DiskCapMiB      int
	// KeyOwner names the validator whose key this second home has.
	KeyOwner string `json:",omitempty"`
}

// Event is a fault or an expectation of the scenario.
type Event struct {
	Time   time.Duration
	Node   int
	Action string
	Detail string `json:",omitempty"`
	// Blocked has bit j of element i set if packets from node i to node j are blocked.
	Blocked []uint64 `json:",omitempty"`
}

// Record is the only input of the checker.
type Record struct {
	ChainID string
	// StartTime is the wall time from which events and calls count.
	StartTime                time.Time
	Fee, ExpiryWindowSeconds uint64
	Nodes                    []NodeSpec
	Balances                 map[string]uint64
	Events                   []Event
	// LaterSets has the validators of the epochs from 1 on, as the scenario has proposed them.
	LaterSets []ValidatorSet `json:",omitempty"`
	Calls     []*Call        `json:"-"`

	verifiedSignatures map[string]bool
}

// ValidatorSet is indexed by validator, as are the first nodes of a record. A vacant index has no weight.
type ValidatorSet []NodeSpec

func (s ValidatorSet) getTotalWeight() (total int) {
	for _, validator := range s {
		total += validator.Weight
	}
	return total
}

// listSets returns the validators of each epoch.
func (r *Record) listSets() []ValidatorSet {
	first := slices.DeleteFunc(slices.Clone(r.Nodes), func(spec NodeSpec) bool { return spec.Weight == 0 })
	return append([]ValidatorSet{first}, r.LaterSets...)
}

// findSet returns the validators that sign commit, or nil if the scenario has proposed no such epoch.
func (r *Record) findSet(commit []byte) ValidatorSet {
	if epoch := getCommitEpoch(commit); epoch <= len(r.LaterSets) {
		return r.listSets()[epoch]
	}
	return nil
}

// getValidatorIndex returns the index of the validator whose key node has, or -1 for an observer.
func (r *Record) getValidatorIndex(node int) int {
	name := cmp.Or(r.Nodes[node].KeyOwner, r.Nodes[node].Name)
	return slices.IndexFunc(r.Nodes, func(spec NodeSpec) bool { return spec.Name == name && spec.Weight > 0 })
}

func (r *Record) getWallTimeMs(at time.Duration) uint64 {
	return uint64(r.StartTime.Add(at).UnixMilli())
}

// Topology is the configuration of one network.
type Topology struct {
	Nodes                                        []NodeSpec
	EraRounds, SnapshotInterval, MaxPayloadBytes int
	MinRound                                     string
	// Fee is 0 as on an upgraded chain, unless it is set.
	Fee, ExpiryWindowSeconds   uint64
	HasLoopDevices, HasProxies bool
	Latency                    time.Duration
	// HasGovernance adds a governance key and operator keys, and lifts the churn limit.
	HasGovernance bool
}

type Cluster struct {
	options     Options
	topology    Topology
	random      *rand.Rand
	startTime   time.Time
	nodes       []*Node
	validators  []*Node
	network     *Network
	load        *Load
	recordMutex sync.Mutex
	record      Record
	// wrongClockNodes get clock steps among the random faults.
	wrongClockNodes []*Node
}

type Node struct {
	NodeSpec
	cluster                                     *Cluster
	index, peerPort                             int
	keyFile, logFile, mountPoint, home          string
	apiAddress, operatorKeyFile                 string
	client                                      *http.Client
	process                                     *Process
	isBanned, isPaused, hasLostState, hasBackup bool
	lastStatus                                  atomic.Pointer[Call]
	// takesOver adds --take-over to the next start.
	takesOver bool
}

type Process struct {
	command    *exec.Cmd
	isSignaled atomic.Bool
	exited     chan struct{}
}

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
		requireSuccess(fmt.Errorf("%.300s: %w: %s", command, err, standardError.String()))
	}
	return strings.TrimSpace(string(output))
}

func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (c *Cluster) getTime() time.Duration { return time.Since(c.startTime) }

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.options.outputDirectory}, elements...)...)
}

func (c *Cluster) recordEvent(event Event) {
	c.recordMutex.Lock()
	event.Time = c.getTime()
	c.record.Events = append(c.record.Events, event)
	c.recordMutex.Unlock()
	name := "network"
	if event.Node >= 0 {
		name = c.nodes[event.Node].Name
	}
	if event.Action != "disk_usage" && event.Action != "exit" {
		c.logMessage("%s %s %s", name, event.Action, event.Detail)
	}
}

func (n *Node) recordAction(action, detail string) {
	n.cluster.recordEvent(Event{Node: n.index, Action: action, Detail: detail})
}

func (c *Cluster) logMessage(format string, arguments ...any) {
	fmt.Printf("%8.3fs %s\n", c.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// createNetwork follows "Launch a network" in docs/operations.md.
func (c *Cluster) createNetwork(topology Topology) {
	c.topology = topology
	c.record.StartTime, c.record.Fee, c.record.ExpiryWindowSeconds = c.startTime, topology.Fee, cmp.Or(topology.ExpiryWindowSeconds, 60)
	binary := c.options.binary
	arguments := []string{"genesis", "build", "--chain", "historycheck", "--accounts", c.getPath("accounts.csv"), "--out", c.getPath("network"),
		"--era-rounds", fmt.Sprint(cmp.Or(topology.EraRounds, 256)), "--snapshot-interval", fmt.Sprint(cmp.Or(topology.SnapshotInterval, 1024)),
		"--max-payload-bytes", fmt.Sprint(cmp.Or(topology.MaxPayloadBytes, 655360)), "--allow-heavy-validator",
		"--transfer-fee", fmt.Sprint(c.record.Fee), "--expiry-window-seconds", fmt.Sprint(c.record.ExpiryWindowSeconds)}
	if topology.HasGovernance {
		arguments = append(arguments, "--governance-key", c.generateKey(c.getPath("keys", "governance.key")), "--churn-percent", "100", "--churn-period-seconds", "1")
	}
	var descriptions []string
	for index, spec := range topology.Nodes {
		spec.Threshold = cmp.Or(spec.Threshold, 33)
		node := &Node{NodeSpec: spec, cluster: c, index: index, peerPort: c.options.basePort + 2*index,
			keyFile: c.getPath("keys", cmp.Or(spec.KeyOwner, spec.Name)+".key"), logFile: c.getPath(spec.Name + ".log"),
			mountPoint: c.getPath("disks", spec.Name), home: c.getPath("disks", spec.Name, "home"),
			apiAddress: fmt.Sprintf("127.0.0.1:%d", c.options.basePort+2*index+1),
			client:     &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}}}
		if spec.KeyOwner == "" {
			node.PublicKey = c.generateKey(node.keyFile)
		}
		node.lastStatus.Store(&Call{})
		c.nodes, c.record.Nodes = append(c.nodes, node), append(c.record.Nodes, node.NodeSpec)
		descriptions = append(descriptions, fmt.Sprintf("%s(w%d t%d cap%d archive=%t)", spec.Name, spec.Weight, spec.Threshold, spec.DiskCapMiB, spec.IsArchive))
		if spec.Weight > 0 {
			c.validators = append(c.validators, node)
			arguments = append(arguments, node.writeRegistration())
		}
	}
	topology.Nodes = nil
	c.logMessage("wall clock at 0s is %s; topology %+v %s", c.startTime.Format("15:04:05.000"), topology, strings.Join(descriptions, " "))
	c.load = newLoad(c)
	var accounts strings.Builder
	accounts.WriteString("address,balance\n")
	for address, balance := range c.record.Balances {
		fmt.Fprintf(&accounts, "%s,%d\n", address, balance)
	}
	requireSuccess(os.WriteFile(c.getPath("accounts.csv"), []byte(accounts.String()), 0o600))
	c.record.ChainID = regexp.MustCompile(`chain id\s+([0-9a-f]{64})`).FindStringSubmatch(runCommand(binary, arguments...))[1]
	c.network = newNetwork(c)
	for _, node := range c.nodes {
		requireSuccess(os.MkdirAll(node.mountPoint, 0o700))
		if topology.HasLoopDevices {
			runCommand("mkfs.ext4", "-q", "-b", "4096", "-J", "size=4", node.mountPoint+".image", "512M")
			node.mountImage()
		}
		if node.KeyOwner == "" {
			node.initializeHome()
		} else {
			node.initializeHome("--recover")
		}
	}
}

// generateKey returns the public key in hex.
func (c *Cluster) generateKey(path string) string {
	key, err := types.ParseAddressOfAnyNetwork(runCommand(c.options.binary, "keygen", "--out", path))
	requireSuccess(err)
	return key.String()
}

func (n *Node) writeRegistration() (path string) {
	arguments := []string{"genesis", "register", "--key", n.keyFile, "--chain", "historycheck", "--name", n.Name,
		"--weight", fmt.Sprint(n.Weight), "--address", fmt.Sprintf("127.0.0.1:%d", n.peerPort)}
	if n.cluster.topology.HasGovernance {
		n.operatorKeyFile = n.cluster.getPath("keys", fmt.Sprintf("%s-operator-%d.key", n.Name, len(n.cluster.record.LaterSets)))
		arguments = append(arguments, "--operator-key", n.cluster.generateKey(n.operatorKeyFile))
	}
	requireSuccess(os.WriteFile(n.keyFile+".json", []byte(runCommand(n.cluster.options.binary, arguments...)), 0o600))
	return n.keyFile + ".json"
}

func (n *Node) mountImage() {
	options := chooseValue(n.cluster.random, "commit=600,noauto_da_alloc", "commit=1,noauto_da_alloc", "commit=5")
	runCommand("mount", "-o", "loop,noinit_itable,"+options, n.mountPoint+".image", n.mountPoint)
}

// unmountImage retries, because the kernel releases the files of a killed process asynchronously.
func (n *Node) unmountImage() {
	if !waitUntil(10*time.Second, func() bool { return exec.Command("umount", n.mountPoint).Run() == nil }) {
		runCommand("umount", n.mountPoint)
	}
}

func (n *Node) initializeHome(extraArguments ...string) {
	c := n.cluster
	runCommand(c.options.binary, append([]string{"init", "--home", n.home, "--genesis", c.getPath("network", "genesis.json"), "--key", n.keyFile}, extraArguments...)...)
}

func (n *Node) syncDisk() {
	if n.cluster.topology.HasLoopDevices {
		runCommand("sync", "-f", n.mountPoint)
	}
}

// writeConfiguration gives each ordered pair of nodes its own loopback address.
func (n *Node) writeConfiguration() {
	c := n.cluster
	var text strings.Builder
	// The private network namespace has only the loopback interface.
	listenHost := "0.0.0.0"
	if c.topology.HasProxies {
		listenHost = "127.0.0.1"
	}
	fmt.Fprintf(&text, "[peers]\nlisten_address = \"%s:%d\"\n", listenHost, n.peerPort)
	text.WriteString("[peers.addresses]\n")
	for _, validator := range c.validators {
		if validator.keyFile != n.keyFile {
			fmt.Fprintf(&text, "%q = %q\n", validator.Name, getLinkAddress(n, validator))
		}
	}
	fmt.Fprintf(&text, "[api]\nlisten_address = %q\n[metrics]\nlisten_address = \"127.0.0.2:%d\"\n[storage]\narchive = %t\ndisk_cap = \"%dMiB\"\n", n.apiAddress, n.peerPort+1, n.IsArchive, cmp.Or(n.DiskCapMiB, 20480))
	var sources []string
	for _, other := range c.nodes {
		if n.IsArchive && other.IsArchive && other != n {
			sources = append(sources, fmt.Sprintf("\"http://%s\"", other.apiAddress))
		}
	}
	fmt.Fprintf(&text, "archive_sources = [%s]\n[consensus]\nthreshold_percent = %d\nmin_round = %q\n[log]\nlevel = %q\n", strings.Join(sources, ","), n.Threshold, cmp.Or(c.topology.MinRound, "25ms"), c.options.logLevel)
	requireSuccess(os.WriteFile(filepath.Join(n.home, "config.toml"), []byte(text.String()), 0o600))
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

const startMarker = "historycheck: process started at"

func startNodes(nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			continue
		}
		node.writeConfiguration()
		logFile, err := os.OpenFile(node.logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		requireSuccess(err)
		fmt.Fprintf(logFile, "%s %.3fs\n", startMarker, node.cluster.getTime().Seconds())
		command := exec.Command(node.cluster.options.binary, "start", "--home", node.home)
		if node.takesOver {
			command.Args, node.takesOver = append(command.Args, "--take-over"), false
		}
		command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), "GOMAXPROCS=2", clockFileVariable+"="+node.getClockFile())
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
		node.recordAction("start", "")
		requireSuccess(command.Start())
		logFile.Close()
		process := &Process{command: command, exited: make(chan struct{})}
		node.process, node.isPaused = process, false
		go func() {
			defer close(process.exited)
			err := command.Wait()
			content, _ := os.ReadFile(node.logFile)
			output := strings.TrimSpace(string(content[strings.LastIndex(string(content), startMarker):]))
			if crash := crashPattern.FindString(output); crash != "" {
				node.recordAction("crash", crash)
			} else if !process.isSignaled.Load() || command.ProcessState.ExitCode() > 0 {
				node.recordAction("crash", fmt.Sprintf("%v: %s", err, output[strings.LastIndex(output, "\n")+1:]))
			}
			node.recordAction("exit", "")
		}()
	}
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |unexpected fault address).*`)

func signalNodes(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			_ = node.process.command.Process.Signal(signal)
		}
	}
}

func stopNodes(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			node.process.isSignaled.Store(true)
			node.recordAction("stop", signal.String())
		}
	}
	signalNodes(signal, nodes...)
	resumeNodes(nodes...)
	for _, node := range nodes {
		if !waitUntil(30*time.Second, func() bool { return !node.isRunning() }) {
			node.recordAction("crash", fmt.Sprintf("still running 30s after signal %d", signal))
			signalNodes(syscall.SIGQUIT, node)
			<-node.process.exited
		}
	}
}

func killNodes(nodes ...*Node) { stopNodes(syscall.SIGKILL, nodes...) }

func pauseNodes(nodes ...*Node) {
	signalNodes(syscall.SIGSTOP, nodes...)
	for _, node := range nodes {
		if node.isRunning() && !node.isPaused {
			node.isPaused = true
			node.recordAction("pause", "")
		}
	}
}

func resumeNodes(nodes ...*Node) {
	for _, node := range nodes {
		if node.isPaused {
			node.isPaused = false
			node.recordAction("resume", "")
			signalNodes(syscall.SIGCONT, node)
		}
	}
}

// cutPower kills the nodes and discards their unsynced writes with EXT4_IOC_SHUTDOWN.
func cutPower(nodes ...*Node) {
	const shutdownRequest, flagLogFlush, flagNoLogFlush = 0x8004587d, 1, 2
	killNodes(nodes...)
	if len(nodes) == 0 || !nodes[0].cluster.topology.HasLoopDevices {
		return
	}
	sizes := map[*Node]int64{}
	for _, node := range nodes {
		sizes[node] = node.sumFileSizes("")
		directory, err := os.Open(node.mountPoint)
		requireSuccess(err)
		flags := chooseValue(node.cluster.random, flagLogFlush, flagNoLogFlush, flagNoLogFlush)
		requireSuccess(unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, flags))
		directory.Close()
	}
	for _, node := range nodes {
		node.unmountImage()
		node.mountImage()
		node.recordAction("power_loss", fmt.Sprintf("files shrank by %d bytes", sizes[node]-node.sumFileSizes("")))
	}
}

func (n *Node) sumFileSizes(subdirectory string) (byteCount int64) {
	_ = filepath.Walk(filepath.Join(n.home, "data", subdirectory), func(_ string, information os.FileInfo, err error) error {
		if err == nil && information.Mode().IsRegular() {
			byteCount += information.Size()
		}
		return nil
	})
	return byteCount
}

// wipeHome follows "Home lost" in docs/operations.md.
func (n *Node) wipeHome() {
	killNodes(n)
	requireSuccess(os.RemoveAll(n.home))
	n.initializeHome("--recover")
	n.syncDisk()
	n.hasLostState = true
	n.recordAction("data_loss", "deleted the home, ran init --recover")
}

func (n *Node) backUpHome() {
	n.copyHome(n.mountPoint + ".backup")
	n.hasBackup = true
	n.recordAction("backup", "")
}

// copyHome replaces destination by a copy of the home, for which it suspends the process.
func (n *Node) copyHome(destination string) {
	signalNodes(syscall.SIGSTOP, n)
	time.Sleep(100 * time.Millisecond)
	requireSuccess(os.RemoveAll(destination))
	runCommand("cp", "-a", n.home, destination)
	if !n.isPaused {
		signalNodes(syscall.SIGCONT, n)
	}
}

func (n *Node) restoreHome(discardsSigningState bool) {
	killNodes(n)
	requireSuccess(os.RemoveAll(n.home))
	runCommand("cp", "-a", n.mountPoint+".backup", n.home)
	n.syncDisk()
	if discardsSigningState {
		runCommand(n.cluster.options.binary, "discard-signing-state", "--home", n.home)
	}
	n.hasLostState = true
	n.recordAction("data_loss", fmt.Sprintf("restored the backup, discard-signing-state=%t", discardsSigningState))
}

// clonePrefix precedes the name of the source in the event of cloneHome.
const clonePrefix = "copied the home of "

// cloneHome replaces the home by a copy of that of source, which keeps running.
func (n *Node) cloneHome(source *Node) {
	killNodes(n)
	source.copyHome(n.home)
	n.syncDisk()
	n.hasLostState = true
	n.recordAction("data_loss", clonePrefix+source.Name)
}

// moveHome ends the process with signal, and replaces the home by a copy. Unless it is confirmed, the copy needs a new lease.
func (n *Node) moveHome(signal syscall.Signal, isConfirmed bool) {
	stopNodes(signal, n)
	n.copyHome(n.home + ".moved")
	requireSuccess(os.RemoveAll(n.home))
	requireSuccess(os.Rename(n.home+".moved", n.home))
	n.syncDisk()
	if isConfirmed {
		n.confirmMove()
	}
	n.hasLostState = n.hasLostState || !isConfirmed
	n.recordAction("move", fmt.Sprintf("confirm-moved-home=%t", isConfirmed))
}

func (n *Node) confirmMove() {
	runCommand(n.cluster.options.binary, "confirm-moved-home", "--home", n.home)
}

// listHomes returns the nodes that have the key of one of nodes.
func (c *Cluster) listHomes(nodes ...*Node) []*Node {
	return filterNodes(c.nodes, func(other *Node) bool {
		return slices.ContainsFunc(nodes, func(node *Node) bool { return node.keyFile == other.keyFile })
	})
}

// isKeyIntact reports whether every home of the key has its signing state, so that the lease can be resumed in a stall.
func (n *Node) isKeyIntact() bool {
	return !slices.ContainsFunc(n.cluster.listHomes(n), func(home *Node) bool { return home.hasLostState })
}

func (n *Node) removeData(subdirectory string) {
	killNodes(n)
	requireSuccess(os.RemoveAll(filepath.Join(n.home, "data", subdirectory)))
	n.syncDisk()
	if subdirectory == "index" {
		n.recordAction("index_loss", "")
		return
	}
	n.hasLostState = true
	n.recordAction("data_loss", "deleted data/"+subdirectory)
}

func (n *Node) getStatus() *Response { return &n.lastStatus.Load().Response }

// waitUntilReady waits until one process of each validator's key votes with its own lease and all
// other nodes are observing, and records a failure.
func (c *Cluster) waitUntilReady(timeout time.Duration, nodes ...*Node) (isReady bool) {
	start := c.getTime()
	isReady = true
	for _, node := range filterNodes(nodes, func(node *Node) bool { return !node.isBanned }) {
		isVoting := func(home *Node) bool {
			call := home.lastStatus.Load()
			return call.Start > start && getUnlimitedState(&call.Response) == "voting" && call.Response.SigningRole == "holder"
		}
		if waitUntil(start+timeout-c.getTime(), func() bool {
			call := node.lastStatus.Load()
			return isVoting(node) || (call.Start > start && getUnlimitedState(&call.Response) == "observing" &&
				(call.Response.SigningRole == "" || (call.Response.SigningRole == "standby" && slices.ContainsFunc(c.listHomes(node), isVoting))))
		}) {
			node.hasLostState = false
		} else {
			isReady = false
			node.recordAction("not_ready", fmt.Sprintf("state is %q and role is %q after %s: %s", node.getStatus().State, node.getStatus().SigningRole, timeout, node.getStatus().Reason))
		}
	}
	c.logMessage("ready=%t after %.1fs", isReady, (c.getTime() - start).Seconds())
	return isReady
}

func chooseValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}
