package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

// probeTimeout is how long a connection attempt across an external partition must get no response.
const probeTimeout = time.Second

// action is one step of a fault.
type action struct {
	at    time.Duration
	fault *scenario.Fault
	apply func() error
}

// runActions applies actions in the order of their times, until ctx ends. A failure invalidates the run.
func (h *host) runActions(ctx context.Context, node int, actions []action) {
	slices.SortStableFunc(actions, func(first, second action) int { return cmp.Compare(first.at, second.at) })
	for _, next := range actions {
		if !h.waitUntil(ctx, next.at) {
			return
		}
		if err := next.apply(); err != nil {
			h.addEvent(record.Event{Kind: record.EventError, Node: node, Fault: next.fault.Kind, Detail: fmt.Sprintf("the %s at %v: %v", next.fault.Kind, next.fault.At, err)})
		}
	}
}

// listOutageActions returns the steps of the node's outages that are not over.
func (s *supervisor) listOutageActions() (actions []action) {
	for _, outage := range s.host.plan.ListOutages(s.Index) {
		fault := outage.Fault
		if outage.IsExternal && outage.Start > s.host.getOffset() {
			// The fault ends this process before it reaches the action.
			actions = append(actions, action{min(outage.End, s.host.plan.Duration), fault, func() error { return errors.New("it is external and was not applied") }})
		}
		if outage.IsExternal || outage.End <= s.host.getOffset() {
			continue
		}
		if fault.Kind == scenario.FaultRestoreDisk && fault.BackupAt > s.host.getOffset() {
			actions = append(actions, action{fault.BackupAt, fault, func() error { return s.backUpData(fault) }})
		}
		actions = append(actions, action{outage.Start, fault, func() error { return s.beginOutage(fault) }})
		if outage.End != scenario.Never {
			actions = append(actions, action{outage.End, fault, func() error { return s.endOutage(fault) }})
		}
	}
	return actions
}

func (s *supervisor) getDataPath() string { return filepath.Join(s.home, home.DataDirectory) }

func (s *supervisor) getBackupPath(fault *scenario.Fault) string {
	return filepath.Join(s.home, fmt.Sprintf("backup-%d-%d", fault.BackupAt.Milliseconds(), fault.At.Milliseconds()))
}

// backUpData copies the data while the process is paused, like a snapshot of its disk.
func (s *supervisor) backUpData(fault *scenario.Fault) error {
	if current := s.current.Load(); current.isRunning() {
		if err := current.pauseExecution(); err != nil {
			return err
		}
		defer func() { _ = current.command.Process.Signal(syscall.SIGCONT) }()
	}
	return os.CopyFS(s.getBackupPath(fault), os.DirFS(s.getDataPath()))
}

func (s *supervisor) beginOutage(fault *scenario.Fault) (err error) {
	current := s.current.Load()
	if !current.isRunning() {
		return errors.New("the process had exited before")
	}
	switch fault.Kind {
	case scenario.FaultPause:
		err = current.pauseExecution()
	case scenario.FaultRestart, scenario.FaultMove:
		s.shutDownProcess(current)
	default:
		current.stopWithSignal(syscall.SIGKILL)
		if current.command.ProcessState.Exited() {
			s.recordUnexpectedExit(current)
		}
	}
	if err != nil {
		return err
	}
	s.host.addEvent(record.Event{Kind: record.EventFaultStart, Node: s.Index, Fault: fault.Kind})
	if fault.Kind == scenario.FaultMove {
		return s.configureNewAddress()
	}
	if fault.Kind == scenario.FaultWipe || fault.Kind == scenario.FaultRestoreDisk {
		err = os.RemoveAll(s.getDataPath())
	}
	if err == nil && fault.Kind == scenario.FaultRestoreDisk {
		// The old signing state is kept, so the node has to detect the rollback itself.
		err = os.Rename(s.getBackupPath(fault), s.getDataPath())
	}
	return err
}

func (s *supervisor) endOutage(fault *scenario.Fault) (err error) {
	if current := s.current.Load(); current.isRunning() {
		err = current.command.Process.Signal(syscall.SIGCONT)
	} else {
		err = s.startProcess()
	}
	if err == nil {
		s.host.addEvent(record.Event{Kind: record.EventFaultEnd, Node: s.Index, Fault: fault.Kind})
	}
	return err
}

// listLinkActions returns the steps that verify and record the link faults in which this host takes part.
func (h *host) listLinkActions() (actions []action) {
	addActions := func(interval scenario.Interval, verifyAt time.Duration, verifyEffect func() error) {
		if interval.Start < h.getOffset() {
			return
		}
		fault := interval.Fault
		addEvent := func(kind record.EventKind) func() error {
			return func() error {
				h.addEvent(record.Event{Kind: kind, Node: record.NoNode, Fault: fault.Kind})
				return nil
			}
		}
		actions = append(actions, action{interval.Start, fault, addEvent(record.EventFaultStart)},
			action{verifyAt, fault, verifyEffect}, action{interval.End, fault, addEvent(record.EventFaultEnd)})
	}
	for index, partition := range h.plan.Partitions {
		// One host verifies each partition. The first side's sends are blocked in every
		// kind, and the proxy of node 0's host carries that node's connections.
		if partition.IsExternal && h.plan.Nodes[partition.Sides[0][0]].Host == h.options.HostIndex {
			addActions(partition.Interval, (partition.Start+partition.End-probeTimeout)/2, func() error { return h.verifyUnreachable(partition.Sides[1][0]) })
		} else if !partition.IsExternal && h.plan.Nodes[0].Host == h.options.HostIndex {
			addActions(partition.Interval, partition.End, func() error { return requireTraffic(h.proxy.GetBlockedCount(index)) })
		}
	}
	for index, link := range h.plan.SlowLinks {
		if slices.Contains(h.plan.ListHosts(link.Nodes), h.options.HostIndex) {
			addActions(link.Interval, link.End, func() error { return requireTraffic(h.proxy.GetDelayedCount(index)) })
		}
	}
	return actions
}

func requireTraffic(affectedCount uint64) error {
	if affectedCount == 0 {
		return errors.New("it affected no traffic")
	}
	return nil
}

func (h *host) verifyUnreachable(node int) error {
	connection, err := net.DialTimeout("tcp", h.getNodeAddress(node, peerPort), probeTimeout)
	if err == nil {
		_ = connection.Close()
		return fmt.Errorf("it is external and was not applied: %s is reachable", h.plan.Nodes[node].Name)
	}
	return nil
}

// recordInterruption records the outage of every node since the interrupted command's last checkpoint.
func (h *host) recordInterruption() {
	interruptedAt := -h.plan.WarmUp
	previousHosts, _ := record.LoadAll(h.options.OutputDirectory) // The interruption may precede the first checkpoint.
	for _, previous := range previousHosts {
		if count := len(previous.Usage); previous.HostIndex == h.options.HostIndex && count > 0 {
			interruptedAt = max(interruptedAt, previous.Usage[count-1].At)
		}
	}
	for _, node := range h.nodes {
		event := record.Event{At: interruptedAt, Kind: record.EventFaultStart, Node: node.Index, Fault: scenario.FaultPowerLoss}
		for _, outage := range h.plan.ListOutages(node.Index) {
			if outage.IsExternal && outage.Start <= h.getOffset() && outage.Start >= interruptedAt-2*checkpointInterval {
				event.At, event.Fault = max(interruptedAt, outage.Start), outage.Fault.Kind
			}
		}
		h.recorder.AddEvent(event)
		h.addEvent(record.Event{Kind: record.EventFaultEnd, Node: node.Index, Fault: event.Fault})
	}
}
