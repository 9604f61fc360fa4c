//go:build linux

package main

import (
	"errors"
	"sync"
	"syscall"
	"time"
)

// hideUnits makes v3 sign units that only v2 receives, after a backup of v3. The chain needs v2 or v3.
func (c *Cluster) hideUnits(topology Topology) (holder, signer *Node) {
	// With these rounds, the signer's next lease request does not end the era before the units are revealed.
	topology.HasProxies, topology.MinRound = true, "75ms"
	c.startNetwork(topology)
	holder, signer = c.nodes[2], c.nodes[3]
	for count := len(c.validators); c.isQuorum(excludeNodes(c.validators[:count], holder, signer)); count-- {
		killNodes(c.validators[count-1])
	}
	signer.finalizeTransfer(0)
	c.isolateNodes(signer)
	time.Sleep(3 * time.Second)
	signer.backUpHome()
	c.isolateNodes(signer, holder)
	time.Sleep(6 * time.Second)
	c.logStatuses()
	killNodes(signer)
	pauseNodes(holder)
	c.network.healLinks()
	return holder, signer
}

func (n *Node) isVoting() bool { return n.callMethod("GetStatus", Request{}).Response.IsVoting }

// revealUnits resumes holder once the units of signer have ended the stall, or it has run for longer than a stall takes to be reported.
func (c *Cluster) revealUnits(holder, signer *Node) {
	getRound := func() int { return c.nodes[0].callMethod("GetStatus", Request{}).Response.Round }
	stalledRound := getRound()
	startNodes(signer)
	waitUntil(10*time.Second, func() bool { return getRound() > stalledRound })
	resumeNodes(holder)
	c.logStatuses()
}

// banValidator confirms a backup of v3 as a move, which is a limit of copies in docs/threat-model.md.
func (c *Cluster) banValidator(topology Topology) {
	holder, signer := c.hideUnits(topology)
	signer.recordAction("allow_evidence", "")
	signer.restoreHome(false)
	signer.confirmMove()
	c.revealUnits(holder, signer)
	startNodes(c.nodes...)
	if !waitUntil(30*time.Second, func() bool { return len(c.nodes[0].callMethod("ListEvidence", Request{}).Response.Evidence) > 0 }) {
		requireSuccess(errors.New("v3 did not sign twice"))
	}
	signer.isBanned = true
	killNodes(c.nodes...)
	c.topology.MinRound = topology.MinRound
	startNodes(c.nodes...)
}

func runRestoredBackup(c *Cluster) {
	holder, signer := c.hideUnits(Topology{Nodes: buildEqualNodes(4)})
	signer.restoreHome(c.options.isControl)
	c.revealUnits(holder, signer)
	c.requireRepair()
}

// rebuildSigningState states that the homes with the signing states of lost no longer exist.
func (n *Node) rebuildSigningState(lost ...*Node) {
	arguments := []string{"rebuild-signing-state", "--home", n.home, "--accept-risk", "--response-timeout", "5s"}
	for _, node := range lost {
		arguments = append(arguments, "--lost", node.Name)
	}
	n.cluster.runBulrush(time.Minute, arguments...)
}

func runRebuildWithSilentPeer(c *Cluster) {
	holder, signer := c.hideUnits(Topology{Nodes: buildEqualNodes(4)})
	signer.removeData("signing")
	signer.rebuildSigningState()
	c.revealUnits(holder, signer)
	c.requireRepair()
}

func (c *Cluster) requireRepair() {
	if !c.repairAll(true) {
		c.nodes[0].recordFailure("no-repair: the network did not resume")
	}
}

// requireStall lets the nodes run, and requires that none of copies signs.
func (c *Cluster) requireStall(copies ...*Node) {
	for _, node := range filterNodes(copies, func(node *Node) bool {
		return waitUntil(8*time.Second, node.isVoting)
	}) {
		node.recordFailure("copy-signs: it votes in a stall without an operator's command")
	}
	c.logStatuses()
}

// runRestoredThird restores two of four validators. Only a third one, which is down, has their later units and a final transfer.
func runRestoredThird(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4)})
	holder, absent, restored := c.nodes[0], c.nodes[1], c.nodes[2:4]
	killNodes(absent)
	c.load.startTraffic()
	stopNodes(syscall.SIGTERM, restored...)
	for _, node := range restored {
		node.backUpHome()
	}
	startNodes(restored...)
	restored[0].finalizeTransfer(0)
	killNodes(holder)
	for _, node := range restored {
		node.restoreHome(false)
	}
	startNodes(excludeNodes(c.nodes, holder)...)
	c.requireStall(restored...)
	startNodes(holder)
	stopNodes(syscall.SIGTERM, restored[0])
	time.Sleep(5 * time.Second)
	restored[0].rebuildSigningState(restored...)
	c.requireRepair()
}

// runLostSigningState wipes a third of the weight, which stalls the chain until one rebuild.
func runLostSigningState(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(6), EraRounds: 16})
	c.nodes[0].finalizeTransfer(0)
	wiped := c.validators[4:]
	killNodes(wiped...)
	for _, node := range wiped {
		node.wipeHome()
	}
	startNodes(wiped...)
	c.requireStall(wiped...)
	stopNodes(syscall.SIGTERM, wiped[0])
	wiped[0].rebuildSigningState(wiped...)
	c.requireRepair()
}

// runRebuildOfMajority wipes three of four validators while the fourth lags. Their rebuilds must not replace a final block.
func runRebuildOfMajority(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4), HasProxies: true})
	lagging, majority := c.nodes[0], c.validators[1:]
	lagging.finalizeTransfer(0)
	if !c.options.isControl {
		c.isolateNodes(lagging)
	}
	time.Sleep(time.Second)
	_, result := majority[0].finalizeTransfer(0)
	time.Sleep(2 * time.Second)
	// The record needs every block that a node has reported, so the chain stops before it is read.
	c.network.setFilter("all links", 100, func(source, target *Node) bool { return source != target })
	time.Sleep(500 * time.Millisecond)
	for _, node := range majority {
		node.readChain(true)
	}
	killNodes(majority...)
	c.network.healLinks()
	var group sync.WaitGroup
	for _, node := range majority {
		node.wipeHome()
		node.writeConfiguration()
		group.Go(func() { node.rebuildSigningState(majority...) })
	}
	group.Wait()
	startNodes(majority...)
	c.probeFinality(20*time.Second, c.validators...)
	time.Sleep(4 * time.Second)
	response := majority[0].callMethod("LookupTransfer", Request{ID: result.ID}).Response
	c.logMessage("look-up of the transfer that was final at height %d: %+v %s", result.Height, response.Result, response.Message)
	c.logStatuses()
}
