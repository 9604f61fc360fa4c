package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/attack"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/linkfault"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/load"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/monitor"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	// checkpointInterval is how often a host that may lose power saves its record.
	checkpointInterval = 2 * time.Second
	// loadSetupTime lets the load generator connect before the warm-up of a run on one machine.
	loadSetupTime = time.Second
	// lingerTime keeps a host's nodes running while the other hosts finish their summaries, which takes a saturated host up to 30 s.
	lingerTime = 30 * time.Second
)

// Options are the settings that may differ between the hosts of a run.
type Options struct {
	HostIndex int
	// The homes are in a subdirectory of DataDirectory, which is deleted after the run unless KeepsData is set.
	DataDirectory, OutputDirectory, CacheDirectory string
	KeepsData                                      bool
	// NodeExecutable runs the honest nodes, and AttackExecutable the hostile ones.
	NodeExecutable, AttackExecutable string
	// ProfiledNodes are the indexes of the nodes whose CPU and heap profiles are saved.
	ProfiledNodes []int
	// TimelineOffsets are the times from which the timeline of every node is saved.
	TimelineOffsets []time.Duration
	// Progress receives one line per event and per progressInterval.
	Progress io.Writer
}

type host struct {
	layout
	options   Options
	directory string
	rules     *linkfault.Rules
	proxy     *linkfault.Proxy
	nodes     []*supervisor
	run       *record.Run
	recorder  *record.Recorder
	isResumed bool
	// startTime is nil until the nodes of a run on one machine are ready.
	startTime    atomic.Pointer[time.Time]
	progressLock sync.Mutex
}

// RunHost executes one host's share and saves its record in options.OutputDirectory.
// After an interruption, a second call with the same arguments continues on the existing data.
func RunHost(ctx context.Context, definition *Definition, options Options) (err error) {
	h, err := newHost(*definition, options)
	if err != nil {
		return err
	}
	// The lock has its own directory, because h.directory is replaced while the lock is held.
	if err := errors.Join(os.MkdirAll(filepath.Dir(h.directory), 0o755), os.MkdirAll(options.OutputDirectory, 0o755)); err != nil {
		return err
	}
	lock, err := home.LockDirectory(filepath.Dir(h.directory))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := h.prepareRun(); err != nil {
		return err
	}
	err = errors.Join(h.superviseNodes(ctx), h.saveLogs(), h.recorder.Save(options.OutputDirectory))
	isResumable := ctx.Err() != nil && h.StartTime != 0
	if !options.KeepsData && !isResumable {
		err = errors.Join(err, os.RemoveAll(filepath.Dir(h.directory)))
	}
	return err
}

func newHost(definition Definition, options Options) (*host, error) {
	plan, err := definition.BuildPlan()
	if err != nil {
		return nil, err
	}
	if !plan.Placement.IsDistributed {
		definition.Hosts = []string{loopbackHost}
		if definition.BasePort == 0 {
			if definition.BasePort, err = devnet.FindFreePorts(countPorts(plan)); err != nil {
				return nil, err
			}
		}
	}
	definition.BasePort = cmp.Or(definition.BasePort, DefaultBasePort)
	h := &host{layout: layout{&definition, plan}, options: options, rules: linkfault.NewRules(plan)}
	h.directory = filepath.Join(options.DataDirectory, fmt.Sprintf("testbed-data-%03d", options.HostIndex), "homes")
	if err := h.validateOptions(); err != nil {
		return nil, err
	}
	for _, index := range plan.HostList[options.HostIndex].Nodes {
		h.nodes = append(h.nodes, &supervisor{Node: &plan.Nodes[index], host: h, home: filepath.Join(h.directory, plan.Nodes[index].Name)})
	}
	return h, nil
}

func (h *host) validateOptions() error {
	if err := h.validateLayout(); err != nil {
		return err
	}
	if index := h.options.HostIndex; index < 0 || index >= len(h.Hosts) {
		return fmt.Errorf("--host-index is %d, expected 0 to %d", index, len(h.Hosts)-1)
	}
	for _, index := range h.options.ProfiledNodes {
		if index < 0 || index >= len(h.plan.Nodes) {
			return fmt.Errorf("--profile is %d, expected a node index from 0 to %d", index, len(h.plan.Nodes)-1)
		}
	}
	for _, group := range h.plan.Groups {
		if err := attack.Validate(group.Behaviors, group.Options); err != nil {
			return fmt.Errorf("group %s: %w", group.Name, err)
		}
	}
	if _, err := exec.LookPath(h.options.NodeExecutable); err != nil {
		return fmt.Errorf("find the node's executable; build it with `go build -o bin/ ./cmd/...` or set --bulrush: %w", err)
	}
	_, err := h.buildConfig(h.plan.GetArchive())
	return err
}

func (h *host) prepareRun() error {
	share := h.plan.HostList[h.options.HostIndex]
	h.printProgress("%s: %d validators, %d accounts, %d submissions in %v; host %d of %d has the role %s and %d nodes", h.plan.Name, len(h.plan.ListValidators()),
		h.plan.Accounts.Count, h.plan.CountSubmissions(), h.plan.WarmUp+h.plan.Duration, h.options.HostIndex, len(h.Hosts), share.Role, len(share.Nodes))
	accounts, err := PrepareAccounts(h.plan, h.options.CacheDirectory)
	if err != nil {
		return fmt.Errorf("prepare the genesis accounts: %w", err)
	}
	if err := h.assignCores(); err != nil {
		return err
	}
	run, document, err := h.buildRun(accounts)
	if err != nil {
		return err
	}
	if err := h.prepareHomes(document, accounts); err != nil {
		return err
	}
	if !h.isResumed {
		if err := h.removeOldOutput(); err != nil {
			return err
		}
	}
	// The validators need this memory as page cache for their ledgers.
	if h.plan.Placement.IsDistributed && share.ClientIndex < 0 && h.plan.GetArchive().Host != h.options.HostIndex {
		run.Book.ReleaseAddresses()
		debug.FreeOSMemory()
	}
	h.run, h.recorder = run, record.NewRecorder(run, h.options.HostIndex)
	if h.StartTime != 0 {
		h.setStartTime(time.Unix(h.StartTime, 0))
	}
	return fileio.WriteJSON(filepath.Join(h.options.OutputDirectory, definitionFileName), h.Definition)
}

func (h *host) setStartTime(startTime time.Time) {
	// Adding to the current time gives a monotonic reading, which clock adjustments do not affect.
	h.run.Start = time.Now().Add(time.Until(startTime))
	h.startTime.Store(&h.run.Start)
	h.recorder.Update(func(recorded *record.Host) { recorded.Start = startTime.UTC() })
}

// getOffset returns the time since the start time, or a time before every fault while that is unknown.
func (h *host) getOffset() time.Duration {
	if startTime := h.startTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return -scenario.Never
}

// waitUntil returns false if ctx ends before offset.
func (h *host) waitUntil(ctx context.Context, offset time.Duration) bool {
	select {
	case <-time.After(offset - h.getOffset()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// superviseNodes starts the proxy and the nodes, executes the scenario and stops them.
func (h *host) superviseNodes(ctx context.Context) error {
	listener, err := net.Listen("tcp", mesh.DeriveListenAddress(h.getProxyAddress(h.options.HostIndex)))
	if err != nil {
		return fmt.Errorf("open the port of the proxy: %w", err)
	}
	peerAddresses := make([]string, len(h.plan.Nodes))
	for index := range peerAddresses {
		peerAddresses[index] = h.getNodeAddress(index, peerPort)
	}
	h.proxy = linkfault.NewProxy(h.rules, peerAddresses, h.getOffset)
	proxyContext, stopProxy := context.WithCancel(ctx)
	defer stopProxy()
	go h.proxy.Serve(proxyContext, listener)

	defer h.stopNodes()
	for _, node := range h.nodes {
		if err := node.startProcess(); err != nil {
			return err
		}
	}
	if h.isResumed {
		h.recordInterruption()
	}
	if h.StartTime == 0 {
		if err := h.waitUntilReady(ctx); err != nil {
			return err
		}
		h.setStartTime(time.Now().Add(loadSetupTime + h.plan.WarmUp))
		for _, node := range h.nodes {
			node.sendAttackTime()
		}
	}
	return h.executeScenario(ctx)
}

func (h *host) executeScenario(ctx context.Context) error {
	var samplers, schedules sync.WaitGroup
	samplerContext, stopSamplers := context.WithCancel(ctx)
	defer samplers.Wait()
	defer stopSamplers()
	for _, runSampler := range []func(context.Context){h.sampleUsage, h.reportProgress, h.saveCheckpoints} {
		samplers.Go(func() { runSampler(samplerContext) })
	}
	nodeMonitor := monitor.Start(ctx, h.run, h.options.HostIndex, h.recorder)
	schedules.Go(func() { h.runActions(ctx, record.NoNode, h.listLinkActions()) })
	schedules.Go(func() { h.runActions(ctx, record.NoNode, h.listChangeActions(ctx)) })
	schedules.Go(func() { h.saveOwnProfile(ctx) })
	for _, node := range h.nodes {
		schedules.Go(func() { h.runActions(ctx, node.Index, node.listOutageActions()) })
		schedules.Go(func() { h.runActions(ctx, node.Index, node.listKeyActions()) })
		schedules.Go(func() { h.runActions(ctx, node.Index, node.listAddressActions(ctx)) })
		schedules.Go(func() { node.saveDiagnostics(ctx) })
		schedules.Go(func() { node.saveTimelines(ctx) })
	}
	if h.plan.HostList[h.options.HostIndex].SendsAPILoad {
		for _, apiLoad := range h.plan.APILoads {
			schedules.Go(func() { load.RunAPILoad(ctx, h.run, apiLoad, h.recorder) })
		}
	}
	if clientIndex := h.plan.HostList[h.options.HostIndex].ClientIndex; clientIndex >= 0 {
		if err := load.Run(ctx, h.run, clientIndex, h.recorder); err != nil {
			h.addEvent(record.Event{Kind: record.EventError, Node: record.NoNode, Detail: "generate the load: " + err.Error()})
		}
	}
	schedules.Wait()
	// A host cannot know when the clients of other hosts finish, so it waits for the whole drain.
	isLingering := h.plan.Placement.IsDistributed && len(h.nodes) > 0
	if isLingering {
		h.waitUntil(ctx, h.plan.Duration+h.plan.Drain)
	}
	nodeMonitor.Finish(ctx)
	if isLingering {
		h.waitUntil(ctx, h.plan.Duration+h.plan.Drain+lingerTime)
	}
	return context.Cause(ctx)
}

// saveCheckpoints saves the record periodically if an external fault will kill this process.
func (h *host) saveCheckpoints(ctx context.Context) {
	isKilled := slices.ContainsFunc(h.plan.Outages, func(outage scenario.Outage) bool {
		return outage.IsExternal && h.plan.Nodes[outage.Node].Host == h.options.HostIndex
	})
	for isKilled && h.waitUntil(ctx, h.getOffset()+checkpointInterval) {
		if err := h.recorder.Save(h.options.OutputDirectory); err != nil {
			h.addEvent(record.Event{Kind: record.EventError, Node: record.NoNode, Detail: "save the record: " + err.Error()})
			return
		}
	}
}

// stopNodes kills the attackers and shuts the honest nodes down, which must succeed.
func (h *host) stopNodes() {
	var stoppers sync.WaitGroup
	for _, node := range h.nodes {
		current := node.current.Load()
		if current == nil || !current.isRunning() {
			continue
		}
		stoppers.Go(func() {
			if node.Group.IsHostile() {
				current.stopWithSignal(syscall.SIGKILL)
			} else {
				node.shutDownProcess(current)
			}
		})
	}
	stoppers.Wait()
}

// addEvent records event at the current time and prints it.
func (h *host) addEvent(event record.Event) {
	event.At = h.getOffset()
	h.recorder.AddEvent(event)
	subject := "host"
	if event.Node != record.NoNode {
		subject = h.plan.Nodes[event.Node].Name
	}
	h.printProgress("%s: %s %s %s", subject, event.Kind, event.Fault, event.Detail)
}
