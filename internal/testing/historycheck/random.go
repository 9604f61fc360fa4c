//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

func listNames(nodes []*Node) string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return strings.Join(names, ",")
}

func sumWeight(nodes []*Node) (weight int) {
	for _, node := range nodes {
		weight += node.Weight
	}
	return weight
}

func filterNodes(nodes []*Node, isKept func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return !isKept(node) })
}

func excludeNodes(nodes []*Node, excluded ...*Node) []*Node {
	return filterNodes(nodes, func(node *Node) bool { return !slices.Contains(excluded, node) })
}

func (c *Cluster) isQuorum(nodes []*Node) bool { return 3*sumWeight(nodes) > 2*sumWeight(c.validators) }

func (c *Cluster) shuffleNodes(nodes []*Node) []*Node {
	nodes = slices.Clone(nodes)
	c.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes
}

func (c *Cluster) sleepRandomly(maximum time.Duration) {
	time.Sleep(time.Duration(c.random.Int64N(int64(maximum))))
}

func (c *Cluster) generateTopology() Topology {
	random := c.random
	count := cmp.Or(c.options.validatorCount, chooseValue(random, 4, 4, 4, 5, 6, 7, 7, 10))
	topology := Topology{
		EraRounds: cmp.Or(c.options.eraRounds, chooseValue(random, 4, 8, 16, 32, 64, 256)), SnapshotInterval: chooseValue(random, 4, 8, 16, 64, 1024),
		MaxPayloadBytes: chooseValue(random, 0, 0, 0, 16384), HasLoopDevices: count <= 10 && random.IntN(2) == 0, HasProxies: count <= 10 && random.IntN(3) == 0,
		Fee: chooseValue[uint64](random, 0, 1, 1, 7), ExpiryWindowSeconds: chooseValue[uint64](random, 10, 60, 60, 600),
	}
	if count > 10 {
		topology.MinRound = "60ms"
	}
	if topology.HasProxies {
		topology.Latency = chooseValue[time.Duration](random, 0, 5, 25) * time.Millisecond
	}
	isUneven := random.IntN(2) == 0
	for index := range count {
		spec := NodeSpec{Name: fmt.Sprint("v", index), Weight: 1, Threshold: chooseValue(random, 33, 33, 33, 1, 10, 25, 40, 50, 66), DiskCapMiB: chooseValue(random, 0, 16, 16), IsArchive: random.IntN(10) == 0}
		if isUneven {
			spec.Weight = chooseValue(random, 1, 2, 3, 5, 8, 13)
		}
		topology.Nodes = append(topology.Nodes, spec)
	}
	for _, spec := range topology.Nodes[:chooseValue(random, 0, 1, 1, 2)] {
		topology.Nodes = append(topology.Nodes, buildStandby(spec))
	}
	topology.Nodes = append(topology.Nodes, NodeSpec{Name: "observer", Threshold: chooseValue(random, 1, 33, 33, 50), DiskCapMiB: 16},
		NodeSpec{Name: "archive", IsArchive: true, Threshold: chooseValue(random, 10, 33, 33, 45)}, NodeSpec{Name: "reference", IsArchive: true})
	return topology
}

func buildStandby(validator NodeSpec) NodeSpec {
	validator.Name, validator.KeyOwner, validator.Weight = validator.Name+"-standby", validator.Name, 0
	return validator
}

// chooseMinority returns a random maximal set of nodes without which those with signing state are still a quorum.
func (c *Cluster) chooseMinority() (minority []*Node) {
	intact := filterNodes(c.nodes, func(node *Node) bool { return node.isKeyIntact() && !node.isBanned })
	for _, node := range c.shuffleNodes(c.validators) {
		if c.isQuorum(excludeNodes(excludeNodes(intact, minority...), node)) {
			minority = append(minority, c.listHomes(node)...)
		}
	}
	return minority
}

func (c *Cluster) chooseTargets() []*Node {
	// The last node, the reference archive, has no process faults.
	candidates := c.shuffleNodes(c.nodes[:len(c.nodes)-1])
	switch c.random.IntN(6) {
	case 0:
		return candidates
	case 1, 2:
		return candidates[:1+c.random.IntN(len(candidates))]
	case 3:
		return c.chooseMinority()
	}
	return candidates[:1]
}

func (c *Cluster) isolateNodes(targets ...*Node) {
	c.network.setFilter("two-way "+listNames(targets), 100, func(source, target *Node) bool {
		return slices.Contains(targets, source) != slices.Contains(targets, target)
	})
}

func (c *Cluster) injectNetworkFault(targets []*Node) {
	isTarget := func(node *Node) bool { return slices.Contains(targets, node) }
	switch c.random.IntN(7) {
	case 0, 1:
		c.isolateNodes(targets...)
	case 2:
		c.network.setFilter("no outbound packets "+listNames(targets), 100, func(source, target *Node) bool { return isTarget(source) && !isTarget(target) })
	case 3:
		c.network.setFilter("no inbound packets "+listNames(targets), 100, func(source, target *Node) bool { return !isTarget(source) && isTarget(target) })
	case 4:
		pairs, percent := map[[2]int]bool{}, chooseValue(c.random, 15, 30, 50)
		var names []string
		for first := range c.nodes {
			for second := range first {
				if c.random.IntN(100) < percent {
					pairs[[2]int{first, second}], pairs[[2]int{second, first}] = true, true
					names = append(names, fmt.Sprintf("%d-%d", second, first))
				}
			}
		}
		c.network.setFilter(fmt.Sprintf("partial %.200s", strings.Join(names, " ")), 100, func(source, target *Node) bool { return pairs[[2]int{source.index, target.index}] })
	case 5:
		for range 2 + c.random.IntN(4) {
			c.isolateNodes(targets...)
			c.sleepRandomly(2 * time.Second)
			c.network.healLinks()
			c.sleepRandomly(time.Second)
			if c.random.IntN(2) == 0 {
				targets = c.chooseTargets()
			}
		}
	case 6:
		c.network.setFilter("lossy "+listNames(targets), chooseValue(c.random, 5, 20, 40), func(source, target *Node) bool { return isTarget(source) || isTarget(target) })
	}
}

// canLoseState reports whether the other keys that have their signing state are a quorum.
func (c *Cluster) canLoseState(node *Node) bool {
	return c.isQuorum(filterNodes(c.validators, func(other *Node) bool { return other.keyFile != node.keyFile && other.isKeyIntact() && !other.isBanned }))
}

// injectMove confirms the move of a key's only home, at any weight, if that home is intact.
func (c *Cluster) injectMove(node *Node) {
	canConfirm := node.Weight > 0 && !node.hasLostState && len(c.listHomes(node)) == 1
	if isConfirmed := canConfirm && (!c.canLoseState(node) || c.random.IntN(2) == 0); isConfirmed || c.canLoseState(node) {
		node.moveHome(chooseValue(c.random, syscall.SIGKILL, syscall.SIGTERM), isConfirmed)
	}
}

// injectSecondHomeFault acts on one of the two homes of a key, if there is such a key.
func (c *Cluster) injectSecondHomeFault() {
	standbys := filterNodes(c.nodes, func(node *Node) bool { return node.KeyOwner != "" })
	if len(standbys) == 0 {
		return
	}
	homes := c.shuffleNodes(c.listHomes(chooseValue(c.random, standbys...)))
	switch kind := chooseValue(c.random, "clone", "take-over", "pause"); {
	case kind == "clone" && c.canLoseState(homes[0]):
		homes[0].cloneHome(homes[1])
	case kind == "pause":
		pauseNodes(homes[0])
	default:
		killNodes(homes[0])
		homes[0].takesOver = true
		homes[0].recordAction("take_over", "")
	}
	startNodes(homes[0])
}

func (c *Cluster) injectDataLoss(node *Node) {
	if !c.canLoseState(node) {
		return
	}
	switch kind := chooseValue(c.random, "wipe", "wipe", "restore", "restore", "blocks", "ledger", "index", "signing"); {
	case kind == "wipe":
		node.wipeHome()
	case kind == "restore" && node.hasBackup:
		node.restoreHome(c.random.IntN(2) == 0)
	case kind == "restore":
		node.backUpHome()
	default:
		node.removeData(kind)
	}
}

func (c *Cluster) injectRandomFault() {
	targets := c.chooseTargets()
	switch c.random.IntN(16) {
	case 0, 1, 2, 3:
		c.injectNetworkFault(targets)
		return
	case 4:
		pauseNodes(targets...)
		return
	case 5:
		stopNodes(chooseValue(c.random, syscall.SIGKILL, syscall.SIGTERM), targets...)
	case 6, 7:
		cutPower(targets...)
	case 8:
		for range 3 {
			cutPower(targets...)
			startNodes(targets...)
			c.sleepRandomly(chooseValue(c.random, 200*time.Millisecond, 1500*time.Millisecond))
		}
	case 9:
		startNodes(c.nodes...)
	case 10, 11:
		c.injectSecondHomeFault()
		return
	case 12, 13:
		for _, node := range targets {
			c.injectMove(node)
		}
	default:
		for _, node := range targets[:min(len(targets), 3)] {
			c.injectDataLoss(node)
		}
	}
	if c.random.IntN(2) == 0 {
		startNodes(targets...)
		time.Sleep(100 * time.Millisecond)
	}
}

func runRandomScenario(c *Cluster) {
	c.startNetwork(c.generateTopology())
	c.runRandomFaults()
}

// runRandomScenarioWithBan gets v3 banned first, so that the faults hit a network with evidence.
func runRandomScenarioWithBan(c *Cluster) {
	c.options.validatorCount = 7
	topology := c.generateTopology()
	topology.Nodes = slices.DeleteFunc(topology.Nodes, func(spec NodeSpec) bool { return spec.KeyOwner != "" })
	for index := range 7 {
		// Six of seven reach 52%, and a node that has lost data is catching up until it reaches its threshold.
		topology.Nodes[index].Weight, topology.Nodes[index].Threshold = 1, min(topology.Nodes[index].Threshold, 50)
	}
	topology.EraRounds = 128
	c.banValidator(topology)
	c.runRandomFaults()
}

// runRandomFaults alternates groups of overlapping faults with repairs, after which it requires finality.
func (c *Cluster) runRandomFaults() {
	c.network.mayDelayLinks = true
	c.load.startTraffic()
	time.Sleep(2 * time.Second)
	for _, node := range c.shuffleNodes(c.nodes)[:4] {
		node.backUpHome()
	}
	for c.getTime() < c.options.duration {
		c.load.isIdle.Store(c.random.IntN(6) == 0)
		for range 1 + c.random.IntN(4) {
			c.stepClocks()
			c.injectRandomFault()
			c.sleepRandomly(chooseValue[time.Duration](c.random, 300, 300, 2000, 2000, 2000, 6000, 6000, 6000, 12000, 35000) * time.Millisecond)
		}
		if minority := c.chooseMinority(); c.random.IntN(3) > 0 {
			// Only a bare quorum is repaired first.
			majority := excludeNodes(c.listHomes(c.validators...), minority...)
			majority = append(majority, c.nodes[len(c.nodes)-1])
			c.impairMinority(minority)
			resumeNodes(majority...)
			startNodes(majority...)
			if !c.probeFinality(40*time.Second, majority...) {
				c.logStatuses()
			}
			c.sleepRandomly(chooseValue[time.Duration](c.random, 3, 3, 25) * time.Second)
			if c.random.IntN(2) == 0 {
				continue
			}
		}
		if !c.repairAll(c.random.IntN(2) == 0) {
			return
		}
	}
	c.repairAll(true)
}

func (c *Cluster) repairAll(waitsForVoting bool) bool {
	c.network.healLinks()
	resumeNodes(c.nodes...)
	startNodes(c.nodes...)
	isRepaired := c.probeFinality(45*time.Second, c.nodes...)
	c.load.isIdle.Store(false)
	isRepaired = isRepaired && (!waitsForVoting || c.waitUntilReady(90*time.Second, c.nodes...))
	if !isRepaired {
		c.logStatuses()
	}
	time.Sleep(1100 * time.Millisecond)
	for _, node := range c.nodes {
		if node.DiskCapMiB > 0 && !node.IsArchive {
			node.recordAction("disk_usage", fmt.Sprintf("%d bytes: blocks %d, signing %d, ledger %d, index %d", node.sumFileSizes(""),
				node.sumFileSizes("blocks"), node.sumFileSizes("signing"), node.sumFileSizes("ledger"), node.sumFileSizes("index")))
		}
	}
	return isRepaired
}

func (c *Cluster) logStatuses() {
	for _, node := range c.nodes {
		status := node.getStatus()
		c.logMessage("status of %s: %s %s era=%d round=%d height=%d earliest=%d pending=%d: %s", node.Name, status.State, status.SigningRole, status.Era, status.Round, status.FinalizedHeight, status.EarliestHeight, status.PendingCount, status.Reason)
	}
}

func (c *Cluster) startNetwork(topology Topology) {
	c.createNetwork(topology)
	c.startCreatedNetwork()
}

func (c *Cluster) startCreatedNetwork() {
	startNodes(c.nodes...)
	c.load.startMonitors()
	if !c.waitUntilReady(40*time.Second, c.nodes...) {
		requireSuccess(fmt.Errorf("the network did not start"))
	}
}

// impairMinority repairs the links among the other nodes, and blocks all or some of the links of minority.
func (c *Cluster) impairMinority(minority []*Node) {
	percent, isSymmetric := chooseValue(c.random, 100, 100, 80, 50, 30), c.random.IntN(3) > 0
	pairs := map[[2]*Node]bool{}
	var names []string
	for _, first := range minority {
		for _, second := range c.nodes {
			if pair := c.shuffleNodes([]*Node{first, second}); first != second && c.random.IntN(100) < percent {
				pairs[[2]*Node{pair[0], pair[1]}] = true
				names = append(names, fmt.Sprintf("%d>%d", pair[0].index, pair[1].index))
			}
		}
	}
	c.network.setFilter(fmt.Sprintf("minority %s, symmetric=%t, %d%%: %.160s", listNames(minority), isSymmetric, percent, strings.Join(names, " ")), chooseValue(c.random, 100, 100, 100, 30), func(source, target *Node) bool {
		return pairs[[2]*Node{source, target}] || (isSymmetric && pairs[[2]*Node{target, source}])
	})
}
