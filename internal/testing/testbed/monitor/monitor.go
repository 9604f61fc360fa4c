// Package monitor observes the nodes of one host through their API and metrics.
// It shares a core with the validators, so it polls rarely except around faults.
package monitor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	slowPollInterval = time.Second
	fastPollInterval = 50 * time.Millisecond
	// pollIntervalPerNode slows the fast polls of a large network, whose statuses
	// cost more, whose rounds are longer, and whose nodes together give the resolution.
	pollIntervalPerNode = time.Millisecond
	// Polls are fast from slowPollInterval before the end of a fault until
	// minFastPeriod after it, and up to maxFastPeriod until the node advances.
	minFastPeriod  = 2 * time.Second
	maxFastPeriod  = time.Minute
	requestTimeout = 3 * time.Second
	// A run has about scrapeCount scrapes of each node's metrics.
	scrapeCount       = 60
	minScrapeInterval = 2 * time.Second
)

// Monitor observes the honest nodes of one host.
type Monitor struct {
	run      *record.Run
	recorder *record.Recorder
	nodes    []*watchedNode
	archive  *orderReader
	cancel   context.CancelFunc
	running  sync.WaitGroup
	// The pollers end before the reader of the order.
	stopPollers context.CancelFunc
	pollers     sync.WaitGroup
}

type watchedNode struct {
	*scenario.Node
	// client skips proofs: the checker compares the node's own statements with the proved ones.
	client *client.Client
	// faultEnds has the end of each fault after which the node's recovery is measured.
	faultEnds []time.Duration
	status    atomic.Pointer[record.Status]
}

// Start begins to poll the nodes of the host with hostIndex and, if the archive
// node is among them, to read the order. The caller must call Finish.
func Start(ctx context.Context, run *record.Run, hostIndex int, recorder *record.Recorder) *Monitor {
	ctx, cancel := context.WithCancel(ctx)
	pollContext, stopPollers := context.WithCancel(ctx)
	m := &Monitor{run: run, recorder: recorder, cancel: cancel, stopPollers: stopPollers}
	for _, index := range run.Plan.HostList[hostIndex].Nodes {
		node := &watchedNode{Node: &run.Plan.Nodes[index]}
		if node.Group.IsHostile() {
			continue
		}
		var err error
		if node.client, err = client.New(client.Config{Nodes: []string{run.APIURLs[index]}, Network: run.BuildClientNetwork(), SkipProofs: true}); err != nil {
			recorder.AddEvent(record.Event{At: run.GetOffset(), Kind: record.EventError, Node: index, Detail: err.Error()})
			continue
		}
		for _, outage := range run.Plan.ListOutages(index) {
			node.faultEnds = append(node.faultEnds, outage.End)
		}
		for _, partition := range run.Plan.Partitions {
			node.faultEnds = append(node.faultEnds, partition.End)
		}
		m.nodes = append(m.nodes, node)
		m.pollers.Go(func() { m.pollStatus(pollContext, node) })
		m.pollers.Go(func() { m.pollMetrics(pollContext, node) })
		m.pollers.Go(func() { m.pollReads(pollContext, node) })
		if node.IsArchive() {
			m.archive = &orderReader{Run: run, node: node, recorder: recorder}
			m.running.Go(func() { m.archive.followOrder(ctx) })
		}
	}
	return m
}

// getPhase spreads the polls of the nodes over interval.
func (n *watchedNode) getPhase(interval time.Duration) time.Duration {
	return interval * time.Duration(n.Index*61%100) / 100
}

func (m *Monitor) pollStatus(ctx context.Context, node *watchedNode) {
	fastInterval := min(max(fastPollInterval, time.Duration(len(m.run.Plan.Nodes))*pollIntervalPerNode), slowPollInterval)
	advancedAt := -scenario.Never
	for next := max(m.run.GetOffset(), -m.run.Plan.WarmUp) + node.getPhase(slowPollInterval); m.run.SleepUntil(ctx, next); {
		previous := node.status.Load()
		if current := m.recordStatus(ctx, node); current != nil && previous != nil && current.Height > previous.Height && record.IsServingState(current.State) {
			advancedAt = current.At
		}
		now := m.run.GetOffset()
		next = now + slowPollInterval
		if node.isRecovering(now, advancedAt) {
			next = now + fastInterval
		}
	}
}

// isRecovering reports whether a fault is about to end, or has ended and the node,
// which last advanced at advancedAt, has yet to advance.
func (n *watchedNode) isRecovering(now, advancedAt time.Duration) bool {
	return slices.ContainsFunc(n.faultEnds, func(end time.Duration) bool {
		return now > end-slowPollInterval && (now < end+minFastPeriod || (now < end+maxFastPeriod && advancedAt < end))
	})
}

// recordStatus returns the node's status, or nil if it does not respond.
func (m *Monitor) recordStatus(ctx context.Context, node *watchedNode) *record.Status {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := node.client.GetStatus(ctx)
	if err != nil {
		node.status.Store(nil)
		return nil
	}
	status := &record.Status{
		At: m.run.GetOffset().Round(time.Millisecond), Node: node.Index, State: response.State, Era: response.Era, Round: response.Round, Height: response.FinalizedHeight,
	}
	node.status.Store(status)
	m.recorder.Update(func(host *record.Host) { host.Statuses = append(host.Statuses, *status) })
	return status
}

// Finish waits, until the end of the drain period at most, for the nodes to catch
// up, and then records their orders, evidence and balances. The nodes must still run.
func (m *Monitor) Finish(ctx context.Context) {
	nodes := slices.DeleteFunc(slices.Clone(m.nodes), func(node *watchedNode) bool { return !m.run.Plan.IsRunningAtEnd(node.Index) })
	m.waitForNodes(ctx, nodes)
	summaries := m.auditNodes(ctx, nodes, m.readCurrentState, readStoredOrder)
	if m.archive != nil {
		m.archive.waitForEnd(ctx, m)
	}
	m.cancel()
	m.running.Wait()
	m.recorder.Update(func(host *record.Host) { host.Nodes = summaries })
	for _, node := range m.nodes {
		node.client.Close()
	}
}

// waitForNodes returns once each node has reported, after the call, that it votes
// (or observes, if it is the archive) at the height that the most advanced one had.
func (m *Monitor) waitForNodes(ctx context.Context, nodes []*watchedNode) {
	begin, end := m.run.GetOffset(), m.run.Plan.Duration+m.run.Plan.Drain
	var target chain.Height
	for _, node := range nodes {
		if status := node.status.Load(); status != nil {
			target = max(target, status.Height)
		}
	}
	for _, node := range nodes {
		canAdvance := m.run.IsThresholdReachable(node.Group.Threshold)
		for m.run.GetOffset() < end && ctx.Err() == nil {
			status := node.status.Load()
			if status != nil && status.At > begin && (status.Height >= target || !canAdvance) &&
				(status.State == record.StateVoting || (node.IsArchive() && status.State == record.StateObserving)) {
				break
			}
			time.Sleep(fastPollInterval)
		}
	}
}
