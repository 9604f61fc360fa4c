//go:build linux

package main

import (
	"cmp"
	"slices"
	"time"
)

// This file has variants of the random scenario that concentrate on one kind of fault.

func runPowerLosses(c *Cluster) {
	c.options.validatorCount = cmp.Or(c.options.validatorCount, chooseValue(c.random, 4, 4, 5))
	topology := c.generateTopology()
	topology.HasLoopDevices, topology.HasProxies, topology.SnapshotInterval = true, false, chooseValue(c.random, 4, 8, 16)
	c.startNetwork(topology)
	c.load.startTraffic()
	for c.getTime() < c.options.duration {
		for range 8 {
			targets := c.chooseTargets()
			cutPower(targets...)
			if len(targets) == 1 && c.random.IntN(3) == 0 {
				c.injectDataLoss(targets[0])
			}
			c.sleepRandomly(chooseValue[time.Duration](c.random, 1, 1, 3000) * time.Millisecond)
			startNodes(c.shuffleNodes(c.nodes)[c.random.IntN(2):]...)
			c.sleepRandomly(chooseValue[time.Duration](c.random, 150, 700, 2000) * time.Millisecond)
		}
		if !c.repairAll(true) {
			return
		}
	}
}

// runLongPartialPartitions keeps the validators connected only through each other for -parameter seconds.
func runLongPartialPartitions(c *Cluster) {
	topology := c.generateTopology()
	topology.HasLoopDevices = false
	topology.Nodes = slices.DeleteFunc(topology.Nodes, func(spec NodeSpec) bool { return spec.KeyOwner != "" })
	c.startNetwork(topology)
	c.load.startTraffic()
	for c.getTime() < c.options.duration {
		order, shape := c.shuffleNodes(c.validators), chooseValue(c.random, "line", "ring", "star", "bridge", "bipartite")
		count := len(order)
		c.network.setFilter(shape+" "+listNames(order), 100, func(source, target *Node) bool {
			first, second := slices.Index(order, source), slices.Index(order, target)
			first, second = min(first, second), max(first, second)
			return first >= 0 && !map[string]bool{
				"line": second == first+1, "ring": second == first+1 || second-first == count-1, "star": first == 0,
				"bridge": second <= count/2 || first >= count/2, "bipartite": first%2 != second%2,
			}[shape]
		})
		time.Sleep(time.Duration(cmp.Or(c.options.parameter, 45)) * time.Second)
		c.logStatuses()
		if !c.repairAll(true) {
			return
		}
	}
}

// runRestores restores backups without discard-signing-state while every peer is reachable.
func runRestores(c *Cluster) {
	c.startNetwork(c.generateTopology())
	c.load.startTraffic()
	for c.getTime() < c.options.duration {
		nodes := append(c.chooseMinority(), c.nodes[len(c.nodes)-2-c.random.IntN(2)])
		for _, node := range nodes {
			if !node.hasBackup || c.random.IntN(2) == 0 {
				node.backUpHome()
			}
		}
		c.sleepRandomly(chooseValue[time.Duration](c.random, 100, 1500) * time.Millisecond)
		for _, node := range nodes {
			node.restoreHome(false)
		}
		if !c.repairAll(true) {
			return
		}
	}
}

// runTotalPowerLosses cuts the power of all nodes, also while their lease requests wait for an era's end.
func runTotalPowerLosses(c *Cluster) {
	topology := c.generateTopology()
	topology.HasLoopDevices = true
	c.startNetwork(topology)
	c.load.startTraffic()
	for c.getTime() < c.options.duration {
		for range 1 + c.random.IntN(4) {
			startNodes(c.nodes...)
			c.sleepRandomly(2500 * time.Millisecond)
			cutPower(c.nodes...)
		}
		if !c.repairAll(true) {
			return
		}
	}
}

// runSecondHomes has only the faults of standbys, copies and moves, and partitions.
func runSecondHomes(c *Cluster) {
	topology := c.generateTopology()
	if !slices.ContainsFunc(topology.Nodes, func(spec NodeSpec) bool { return spec.KeyOwner != "" }) {
		topology.Nodes = slices.Insert(topology.Nodes, len(topology.Nodes)-3, buildStandby(topology.Nodes[0]))
	}
	c.startNetwork(topology)
	c.load.startTraffic()
	for c.getTime() < c.options.duration {
		for range 4 {
			c.injectSecondHomeFault()
			switch targets := c.chooseTargets(); c.random.IntN(4) {
			case 0:
				c.injectNetworkFault(targets)
			case 1:
				for _, node := range targets {
					c.injectMove(node)
				}
				startNodes(targets...)
			}
			c.sleepRandomly(chooseValue[time.Duration](c.random, 500, 3000, 9000) * time.Millisecond)
		}
		if !c.repairAll(true) {
			return
		}
	}
}

// runObserverPeersCutOff separates the peers of an observer from the other validators, which the observer can still reach.
func runObserverPeersCutOff(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(16), MinRound: "60ms"})
	c.load.startSteadyLoad(c.nodes[0], 50)
	observer := c.nodes[16]
	for _, isPaused := range []bool{false, true, false} {
		time.Sleep(2 * time.Second)
		var peers []*Node
		for _, peer := range observer.callMethod("ListPeers", Request{}).Response.Peers {
			if peer.IsConnected {
				peers = append(peers, c.nodes[peer.ValidatorIndex])
			}
		}
		if c.options.isControl {
			peers = peers[1:]
		}
		if isPaused {
			pauseNodes(peers...)
		} else {
			c.network.setFilter("two-way "+listNames(peers), 100, func(source, target *Node) bool {
				return source != observer && target != observer && slices.Contains(peers, source) != slices.Contains(peers, target)
			})
		}
		c.probeFinality(60*time.Second, observer)
		c.repairAll(true)
	}
}

// runLongStall leaves exactly two-thirds of the weight on one side for -duration, and compares a round and a data size during the stall.
func runLongStall(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(6)})
	c.load.startTraffic()
	time.Sleep(3 * time.Second)
	c.isolateNodes(c.validators[:2]...)
	time.Sleep(20 * time.Second)
	round, byteCount := c.nodes[3].getStatus().Round, c.nodes[3].sumFileSizes("")
	time.Sleep(c.options.duration)
	if node := c.nodes[3]; node.getStatus().Round != round || node.sumFileSizes("") != byteCount {
		node.recordFailure("advances-in-stall: round %d and %d bytes, then round %d and %d bytes", round, byteCount, node.getStatus().Round, node.sumFileSizes(""))
	}
	c.logStatuses()
	c.repairAll(true)
}
