//go:build linux

package main

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

func runStaleObserver(c *Cluster) {
	runCommand("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "2")
	c.startNetwork(Topology{Nodes: buildEqualNodes(4)})
	slow, observer := c.nodes[3], c.nodes[4]
	killNodes(observer)
	c.network.setFilter("the observer reaches only v3", 100, func(source, target *Node) bool { return source == observer && target != slow })
	startNodes(observer)
	c.load.startSteadyLoad(c.nodes[0], 2000)
	c.waitUntilReady(20*time.Second, observer)
	if !c.options.isControl {
		c.network.limitRate(slow, cmp.Or(c.options.parameter, 1200), 100000)
	}
	heights := map[int]uint64{}
	staleCount, largestLag := 0, 0
	for second := range 60 {
		time.Sleep(time.Second)
		heights[second] = c.nodes[0].getStatus().FinalizedHeight
		account, lag := observer.callMethod("GetAccount", Request{Address: c.load.wallets[0].address}), 0
		for account.isSuccess() && second-lag >= 0 && heights[second-lag] > account.Response.Height {
			lag++
		}
		// A state is stale at an age of 10 s, and lag counts the current second too.
		if lag > 11 && observer.callMethod("/readyz", Request{}).isSuccess() {
			staleCount, largestLag = staleCount+1, max(largestLag, lag-1)
		}
	}
	c.logStatuses()
	if staleCount > 0 {
		observer.recordFailure("stale-observer: /readyz is 200 in %d of 60 samples with a balance that is up to %ds old", staleCount, largestLag)
	}
	if !c.options.isControl {
		c.network.limitRate(slow, 0, 0)
	}
	c.requireRepair()
}

func runGrowingQueue(c *Cluster) {
	runCommand("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "2")
	c.startNetwork(Topology{Nodes: buildEqualNodes(4), EraRounds: 2048})
	node := c.nodes[3]
	c.load.startSteadyLoad(c.nodes[0], 2000)
	if !c.options.isControl {
		c.network.limitRate(node, cmp.Or(c.options.parameter, 1200), 100000)
	}
	acceptedCount, sampleCount := 0, 0
	for range 120 {
		time.Sleep(500 * time.Millisecond)
		before := node.callMethod("GetStatus", Request{}).Response
		if before.State != "catching_up" {
			continue
		}
		sampleCount++
		result := node.submitTransfer(c.load.signSingleUse(), 0, 1)
		if after := node.callMethod("GetStatus", Request{}).Response; result.Reason == "timeout" && after.State == "catching_up" {
			if acceptedCount++; acceptedCount == 5 {
				node.recordFailure("accepts-while-catching-up: accepted 5 of %d transfers, pending_count %d, reason %q", sampleCount, after.PendingCount, after.Reason)
				break
			}
		}
	}
	c.logStatuses()
}

func (n *Network) readInboundBytes() int {
	byteCount, _ := strconv.Atoi(regexp.MustCompile(`Sent (\d+) bytes`).FindStringSubmatch(runTrafficControl("-s class show dev lo classid 1:1"))[1])
	return byteCount
}

// runNarrowLink restarts a validator behind a link of kbitPerSecond or, if that is 0, of 1.4 times its measured live traffic.
func runNarrowLink(c *Cluster, kbitPerSecond int) {
	runCommand("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "2")
	count := cmp.Or(c.options.validatorCount, 7)
	c.startNetwork(Topology{Nodes: buildEqualNodes(count)})
	node := c.nodes[count-1]
	c.load.startSteadyLoad(c.nodes[0], cmp.Or(c.options.parameter, 2000))
	time.Sleep(2 * time.Second)
	c.network.limitRate(node, 1000000, 1000000)
	time.Sleep(5 * time.Second)
	liveRate := c.network.readInboundBytes() * 8 / 5000
	c.network.limitRate(node, 0, 0)
	c.logMessage("live inbound traffic is %d kbit/s", liveRate)
	killNodes(node)
	time.Sleep(10 * time.Second)
	rate := map[bool]int{true: 5 * liveRate, false: cmp.Or(kbitPerSecond, liveRate*14/10)}[c.options.isControl]
	c.network.limitRate(node, rate, rate*1000/8/5)
	startNodes(node)
	var states []string
	secondsByState, fallbackCount := map[string]int{}, 0
	for second := 0; second < int(c.options.duration.Seconds()) && secondsByState["voting"] < 30; second++ {
		time.Sleep(time.Second)
		status := node.getStatus()
		secondsByState[status.State]++
		if second > 0 && status.State == "catching_up" && (states[second-1] == "observing" || states[second-1] == "voting") {
			fallbackCount++
		}
		if states = append(states, status.State); second%15 == 0 || status.State != states[second-1] {
			c.logMessage("%s is %s at height %d of %d: %s", node.Name, status.State, status.FinalizedHeight, c.nodes[0].getStatus().FinalizedHeight, status.Reason)
		}
	}
	summary := fmt.Sprintf("link %d kbit/s, live traffic %d kbit/s, seconds by state %v, %d returns to catching_up", rate, liveRate, secondsByState, fallbackCount)
	c.logMessage("%s", summary)
	if kbitPerSecond == 0 && secondsByState["voting"] < 30 {
		node.recordFailure("does-not-vote: %s", summary)
	}
	if fallbackCount > 2 {
		node.recordFailure("falls-back: %s", summary)
	}
	if secondsByState["voting"]+secondsByState["observing"] == 0 {
		node.recordFailure("does-not-serve: %s", summary)
	}
}

func runQuorumAlone(c *Cluster) {
	runCommand("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "2")
	c.startNetwork(Topology{Nodes: buildNodes(map[bool]int{true: 3, false: 10}[c.options.isControl], 1, 1, 1)})
	c.network.limitRate(c.nodes[0], cmp.Or(c.options.parameter, 3000), 100000)
	c.load.startSteadyLoad(c.nodes[0], 3000)
	time.Sleep(40 * time.Second)
	height := c.nodes[0].getStatus().FinalizedHeight
	time.Sleep(10 * time.Second)
	c.logStatuses()
	for _, node := range c.validators[1:] {
		if status := node.getStatus(); status.FinalizedHeight < height {
			node.recordFailure("outrun: %s at height %d, and v0 was at height %d 10s earlier", status.State, status.FinalizedHeight, height)
		}
	}
	c.network.limitRate(c.nodes[0], 0, 0)
	c.waitUntilReady(30*time.Second, c.nodes...)
}

func runObserverInStall(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(19)})
	observer := c.nodes[19]
	observer.finalizeTransfer(0)
	killNodes(observer)
	if !c.options.isControl {
		killNodes(c.validators[12:]...)
	}
	time.Sleep(3 * time.Second)
	startNodes(observer)
	start := c.getTime()
	waitUntil(100*time.Second, func() bool {
		return observer.callMethod("GetAccount", Request{Address: c.load.wallets[0].address}).isSuccess()
	})
	c.logMessage("the observer served a balance after %s", c.getTime()-start)
	if c.getTime()-start > 9*time.Second {
		observer.recordFailure("slow-observer: first balance after %s", c.getTime()-start)
	}
	c.requireRepair()
}

// runNoInboundPort blocks the links among v3 to v6, as if none of them had an inbound port.
func runNoInboundPort(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(7)})
	c.network.setFilter("no links among v3 to v6", 100, func(source, target *Node) bool { return source.index >= 3 && target.index >= 3 })
	time.Sleep(5 * time.Second)
	c.probeFinality(20*time.Second, c.validators...)
	if !c.options.isControl {
		stopNodes(syscall.SIGTERM, c.nodes[6])
		startNodes(c.nodes[6])
	}
	c.waitUntilReady(30*time.Second, c.nodes[6])
	c.logStatuses()
	c.repairAll(true)
}

// runOneReachablePeer lets v6 reach only v5. All other links work, but v5 is suspended as a leader after a restart.
func runOneReachablePeer(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(7)})
	peer, node := c.nodes[5], c.nodes[6]
	c.load.startSteadyLoad(c.nodes[0], 100)
	time.Sleep(time.Second)
	stopNodes(syscall.SIGTERM, peer)
	waitUntil(time.Minute, func() bool { return node.getStatus().Era >= 1 })
	startNodes(peer)
	c.waitUntilReady(30*time.Second, c.nodes...)
	c.load.isIdle.Store(true)
	time.Sleep(2 * time.Second)
	c.network.setFilter("v6 reaches only v5", 100, func(source, target *Node) bool {
		return !c.options.isControl && (source == node || target == node) && min(source.index, target.index) < 5
	})
	var acceptedIDs []string
	secondsByState := map[string]int{}
	for second := range 80 {
		time.Sleep(time.Second)
		secondsByState[node.getStatus().State]++
		if second >= 35 || !node.callMethod("/readyz/voting", Request{}).isSuccess() {
			continue
		}
		if result := node.submitTransfer(c.load.signSingleUse(), 0, 1); result.Reason == "timeout" {
			acceptedIDs = append(acceptedIDs, result.ID)
		}
	}
	c.logStatuses()
	starvedCount := 0
	for _, id := range acceptedIDs {
		if c.nodes[0].callMethod("LookupTransfer", Request{ID: id}).Response.Code == "not_found" {
			starvedCount++
		}
	}
	summary := fmt.Sprintf("%d of %d transfers that were accepted in the state voting are in no block after at least 45s; seconds by state %v", starvedCount, len(acceptedIDs), secondsByState)
	if c.logMessage("%s", summary); starvedCount > 0 {
		node.recordFailure("P11-starved: %s", summary)
	}
}
