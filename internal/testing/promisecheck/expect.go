//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// livenessTimeout is the wait after which a missing block or state counts as a permanent stall.
	livenessTimeout = 60 * time.Second
	// progressBlockCount exceeds the number of blocks that can be proposed but not final when a fault ends.
	progressBlockCount = 10
)

// livenessFailure is the panic value that ends fault injection. The checker derives the violation from the record.
type livenessFailure struct{}

func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

func (c *Cluster) injectFaults() (hasRecovered bool) {
	defer func() {
		if value := recover(); value != nil && value != (livenessFailure{}) {
			panic(value)
		} else if value != nil && c.options.restartsOnStall {
			c.restartAfterStall()
		}
	}()
	c.expectRecovery("first start")
	deadline := c.getTime() + c.options.duration
	for c.workload.runIteration(c); c.workload.isRepeating && c.getTime() < deadline; {
		c.workload.runIteration(c)
	}
	c.expectRecovery("end of the workload")
	return true
}

// restartAfterStall only logs whether a restart of all nodes ends the stall. The violation remains in the record.
func (c *Cluster) restartAfterStall() {
	baseline := c.getHighestFinalHeight()
	killNodes(c.nodes...)
	startNodes(c.nodes...)
	c.logEvent("restart after the stall: has_resumed=%t", waitUntil(20*time.Second, func() bool {
		return !slices.ContainsFunc(c.listHonestNodes(), func(node *Node) bool { return node.finalHeight.Load() <= baseline+progressBlockCount })
	}))
}

func (c *Cluster) getHighestFinalHeight() (height uint64) {
	for _, node := range c.nodes {
		height = max(height, node.finalHeight.Load())
	}
	return height
}

func (c *Cluster) recordExpectation(kind, label string, start time.Duration, nodes []*Node) {
	expectation := Expectation{Kind: kind, Label: label, Start: start, End: c.getTime()}
	for _, node := range nodes {
		expectation.Nodes = append(expectation.Nodes, node.index)
	}
	c.updateRecord(func(r *Record) { r.Expectations = append(r.Expectations, expectation) })
}

// expectCondition waits until each node has satisfied condition once, and ends fault injection on a timeout.
func (c *Cluster) expectCondition(kind, label string, start time.Duration, nodes []*Node, condition func(*Node) bool) {
	remaining := slices.Clone(nodes)
	isSatisfied := waitUntil(livenessTimeout, func() bool {
		remaining = slices.DeleteFunc(remaining, condition)
		return len(remaining) == 0
	})
	c.recordExpectation(kind, label, start, nodes)
	c.logEvent("%s (%s): satisfied=%t after %.2fs", kind, label, isSatisfied, (c.getTime() - start).Seconds())
	if !isSatisfied {
		for _, node := range c.nodes {
			c.logEvent("%s running=%t %+v", node.name, node.isRunning(), node.lastStatus.Load().Status)
		}
		panic(livenessFailure{})
	}
}

func (c *Cluster) expectNewBlocks(kind, label string, nodes []*Node) {
	start, baseline := c.getTime(), c.getHighestFinalHeight()
	c.expectCondition(kind, label, start, nodes, func(node *Node) bool { return node.finalHeight.Load() > baseline+progressBlockCount })
}

func (c *Cluster) expectProgress(label string, nodes ...*Node) {
	c.expectNewBlocks(kindProgress, label, nodes)
}

func (n *Node) hasStateSince(start time.Duration, states ...string) bool {
	read := n.lastStatus.Load()
	return read.Start > start && slices.Contains(states, read.Status.State)
}

// waitUntilReady waits for a state in which /readyz returns 200.
func (n *Node) waitUntilReady(timeout time.Duration) {
	start := n.cluster.getTime()
	waitUntil(timeout, func() bool { return n.hasStateSince(start, "voting", "observing") })
}

// listHonestNodes omits both processes of a duplicated key.
func (c *Cluster) listHonestNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool { return c.record.Nodes[node.index].HasDuplicateKey })
}

// expectRecovery waits until every honest node finalizes new blocks and every honest validator votes.
func (c *Cluster) expectRecovery(label string) {
	c.expectProgress(label, c.listHonestNodes()...)
	start := c.getTime()
	c.expectCondition(kindReturn, label, start, c.listHonestNodes(), func(node *Node) bool {
		return node.hasStateSince(start, getHealthyState(c.record.Nodes[node.index]))
	})
}

func getHealthyState(description NodeDescription) string {
	if description.IsValidator {
		return "voting"
	}
	return "observing"
}

// expectMinority sleeps for duration, during which nodes must have no path to a quorum.
func (c *Cluster) expectMinority(label string, duration time.Duration, nodes ...*Node) {
	start := c.getTime()
	time.Sleep(duration)
	c.recordExpectation(kindMinority, label, start, nodes)
}

func (c *Cluster) blockLinks(label string, mode blockMode, isBlocked func(source, target *Node) bool) {
	c.network.setFilter(mode, func(source, target int) bool { return isBlocked(c.nodes[source], c.nodes[target]) })
	c.recordFault(-1, "partition", fmt.Sprintf("%s, mode %s", label, mode))
}

// partitionNodes separates side from all other nodes in both directions.
func (c *Cluster) partitionNodes(mode blockMode, side ...*Node) {
	c.blockLinks("isolate "+formatNames(side), mode, func(source, target *Node) bool {
		return slices.Contains(side, source) != slices.Contains(side, target)
	})
}

func (c *Cluster) healNetwork() {
	c.recordFault(-1, "heal", "")
	c.network.setFilter(modeBuffer, blockNothing)
}

func (c *Cluster) healAndExpectResumption(label string) {
	c.healNetwork()
	c.expectNewBlocks(kindResumption, label, c.listHonestNodes())
}

func formatNames(nodes []*Node) string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.name)
	}
	return strings.Join(names, ",")
}

func excludeNodes(nodes []*Node, excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return slices.Contains(excluded, node) })
}

// getFaultTolerance returns the largest number of validators without which a quorum remains.
func (c *Cluster) getFaultTolerance() int { return (len(c.validators) - 1) / 3 }

func (c *Cluster) chooseValidators(count int) []*Node {
	var chosen []*Node
	for _, index := range c.random.Perm(len(c.validators))[:count] {
		chosen = append(chosen, c.validators[index])
	}
	return chosen
}

// chooseNodeSet returns a tolerated set of validators, a set that blocks the quorum, or all nodes.
func (c *Cluster) chooseNodeSet() []*Node {
	return chooseValue(c.random, c.chooseValidators(c.getFaultTolerance()), c.chooseValidators(c.getFaultTolerance()+1), c.nodes)
}

func (c *Cluster) chooseMode() blockMode { return chooseValue(c.random, modeBuffer, modeReset) }

func (c *Cluster) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(c.random.Int64N(int64(limit))))
}

// waitForFaultTime returns at a random time or, with equal probability, close to an era change.
func (c *Cluster) waitForFaultTime() {
	if c.random.IntN(2) == 0 {
		c.sleepUpTo(1500 * time.Millisecond)
		return
	}
	start := c.getTime()
	waitUntil(10*time.Second, func() bool {
		return slices.ContainsFunc(c.validators, func(node *Node) bool {
			read := node.lastStatus.Load()
			return read.Start > start && read.Status.Round >= c.getEraRounds()-1
		})
	})
	c.sleepUpTo(150 * time.Millisecond)
}
