//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

type genesisParameters struct{ eraRounds, snapshotInterval int }

var (
	shortEras   = genesisParameters{eraRounds: 24, snapshotInterval: 32}
	defaultEras = genesisParameters{eraRounds: 256, snapshotInterval: 1024}
)

type Workload struct {
	name, description string
	validatorCount    int
	parameters        genesisParameters
	disk              diskKind
	diskCap           string
	maxBatchSize      int
	// window is the expiry window, by default longWindow.
	window time.Duration
	// hasSecondArchive adds an archive that loses no data, for faults that can delete every other copy of a block.
	hasSecondArchive bool
	// hasLightLoad selects few accounts and a low rate.
	hasLightLoad    bool
	usesCommandLine bool
	hasTwin         bool
	// isRepeating repeats runIteration for -duration.
	isRepeating  bool
	runIteration func(*Cluster)
}

var workloads = []Workload{
	{name: "steady", description: "no faults",
		validatorCount: 4, parameters: shortEras, runIteration: func(*Cluster) { time.Sleep(10 * time.Second) }},
	{name: "sample", description: "a short run with a small record, for testdata",
		validatorCount: 4, parameters: shortEras, hasLightLoad: true, runIteration: func(*Cluster) { time.Sleep(3 * time.Second) }},
	{name: "payouts", description: "8 processes make equal payments from one key under kills, stalls and a lying entry node",
		validatorCount: 4, parameters: defaultEras, window: 10 * time.Second, hasLightLoad: true, runIteration: runPayouts},
	{name: "short-window", description: "the workload mixed with an expiry window of 4 s",
		validatorCount: 4, parameters: shortEras, window: 4 * time.Second, hasSecondArchive: true, isRepeating: true, runIteration: injectRandomFault},
	{name: "crash", description: "SIGKILL or SIGTERM of some or all nodes, also during start-up",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectCrash},
	{name: "power-loss", description: "some or all nodes lose their unsynced writes (mounts ext4 images)",
		validatorCount: 4, parameters: shortEras, disk: diskImage, isRepeating: true, runIteration: injectPowerLoss},
	{name: "pause", description: "SIGSTOP of some or all nodes for 1 to 40 s",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectPause},
	{name: "partition", description: "symmetric partitions with and without a quorum side",
		validatorCount: 7, parameters: shortEras, isRepeating: true, runIteration: injectPartition},
	{name: "one-way", description: "a set of validators can only send or only receive",
		validatorCount: 7, parameters: shortEras, isRepeating: true, runIteration: injectOneWayPartition},
	{name: "bridge", description: "two sides that reach each other only through one validator",
		validatorCount: 7, parameters: shortEras, isRepeating: true, runIteration: injectBridge},
	{name: "ring", description: "each validator reaches only its nearest neighbors",
		validatorCount: 7, parameters: shortEras, isRepeating: true, runIteration: injectRing},
	{name: "partial-links", description: "a fully connected quorum, and other validators that reach only part of it",
		validatorCount: 7, parameters: shortEras, isRepeating: true, runIteration: injectPartialLinks},
	{name: "flapping", description: "random directed links and kills, changed several times a second",
		validatorCount: 7, parameters: shortEras, isRepeating: true, runIteration: injectFlapping},
	{name: "power-loss-flapping", description: "flapping with power losses instead of kills (mounts ext4 images)",
		validatorCount: 4, parameters: shortEras, disk: diskImage, isRepeating: true, runIteration: injectFlapping},
	{name: "long-partition", description: "a partition without a quorum side that lasts for -duration",
		validatorCount: 4, parameters: defaultEras, runIteration: injectLongPartition},
	{name: "long-pause", description: "SIGSTOP of a third of the validators for -duration",
		validatorCount: 4, parameters: defaultEras, runIteration: injectLongPause},
	{name: "restart-in-partition", description: "all nodes restart at once during a partition",
		validatorCount: 7, parameters: shortEras, isRepeating: true, runIteration: injectRestartInPartition},
	{name: "wipe", description: "under a third of the validators and the archive lose their homes",
		validatorCount: 7, parameters: shortEras, hasSecondArchive: true, isRepeating: true, runIteration: injectWipe},
	{name: "restore", description: "under a third are restored from backups, with or without discard-signing-state",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectRestore},
	{name: "corrupt-log", description: "under a third restart with a corrupt write-ahead log",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectLogCorruption},
	{name: "corrupt-store", description: "under a third and the archive restart with corrupt block, ledger or index files",
		validatorCount: 4, parameters: shortEras, hasSecondArchive: true, isRepeating: true, runIteration: injectStoreCorruption},
	{name: "corrupt-store-majority", description: "up to all but one validator restart with corrupt stores and intact logs",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectMajorityStoreCorruption},
	{name: "disk-full", description: "some or all disks fill up and are freed later (mounts tmpfs)",
		validatorCount: 4, parameters: shortEras, disk: diskTmpfs, isRepeating: true, runIteration: injectFullDisk},
	{name: "pruned-return", description: "a validator returns from beyond its peers' retention and is needed for the quorum",
		validatorCount: 4, parameters: shortEras, diskCap: "16MiB", maxBatchSize: 200, hasSecondArchive: true, runIteration: injectPrunedReturn},
	{name: "twin", description: "one key runs in two processes, first on different sides of a partition",
		validatorCount: 4, parameters: defaultEras, hasTwin: true, runIteration: injectTwin},
	{name: "twin-flapping", description: "one key runs in two processes while links flap and nodes restart",
		validatorCount: 4, parameters: defaultEras, hasTwin: true, runIteration: injectTwinWithFlapping},
	{name: "command-line", description: "`bulrush transfer` with failover while links flap and nodes restart",
		validatorCount: 4, parameters: shortEras, usesCommandLine: true, isRepeating: true,
		runIteration: func(c *Cluster) { chooseValue(c.random, injectCrash, injectFlapping, injectRestartInPartition)(c) }},
	{name: "truncate-log", description: "one validator loses the end of its write-ahead log; no link is blocked",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectLogTruncation},
	{name: "truncate-log-late-answer", description: "the same, and only one running, reachable peer holds the lost units",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectLogTruncationDuringStall},
	{name: "corrupt-segment", description: "one bit flips in a sealed block segment of a stopped validator",
		validatorCount: 4, parameters: defaultEras, diskCap: "32MiB", runIteration: injectSegmentCorruption},
	{name: "lost-blocks-at-snapshot", description: "a third lose data/blocks, with intact logs, during a stall just after the flush of a snapshot",
		validatorCount: 4, parameters: genesisParameters{eraRounds: 200, snapshotInterval: 256}, runIteration: injectBlockLossAtSnapshot},
	{name: "lost-blocks-quorum", description: "a quorum loses data/blocks, with intact logs, while the other validators lag",
		validatorCount: 4, parameters: defaultEras, runIteration: injectBlockLossOfQuorum},
	{name: "mixed", description: "a random sequence of the faults above that need no mount",
		validatorCount: 7, parameters: shortEras, hasSecondArchive: true, isRepeating: true, runIteration: injectRandomFault},
	{name: "wipe-third", description: "a third of the validators lose their homes at once, and an operator rebuilds",
		validatorCount: 4, parameters: defaultEras, runIteration: injectWipeOfThird},
	{name: "wipe-rolling", description: "validators lose their homes in sequence, each after the previous one is ready",
		validatorCount: 4, parameters: defaultEras, runIteration: injectRollingWipe},
	{name: "restore-third", description: "a third of the validators are restored from backups that are 1 s old, and an operator rebuilds",
		validatorCount: 4, parameters: defaultEras, runIteration: injectRestoreOfThird},
	{name: "restore-hidden-unit", description: "a restore without discard-signing-state while the peer with the lost units is unreachable",
		validatorCount: 4, parameters: defaultEras, runIteration: injectRestoreWithHiddenUnit},
	{name: "stale-read-restore", description: "one validator is restored and completes its start-up query with a lagging peer",
		validatorCount: 4, parameters: defaultEras,
		runIteration: func(c *Cluster) { c.returnToLaggingPeers(func(node *Node) { restoreNodes(true, node) }) }},
	{name: "stale-read-lost-blocks", description: "the same after the loss of data/blocks, with an intact log",
		validatorCount: 4, parameters: defaultEras,
		runIteration: func(c *Cluster) { c.returnToLaggingPeers(func(node *Node) { node.removeData("blocks") }) }},
	{name: "stale-read-observer", description: "the archive loses its home in a restart of all nodes and returns before the quorum",
		validatorCount: 4, parameters: shortEras, isRepeating: true, runIteration: injectObserverWipe},
	{name: "restore-observer", description: "the archive is restored from a backup and reaches only a lagging validator",
		validatorCount: 4, parameters: defaultEras, runIteration: injectObserverRestore},
	{name: "corrupt-live-ledger", description: "one bit of a balance flips in the state file of a running validator",
		validatorCount: 4, parameters: defaultEras, runIteration: injectLiveLedgerCorruption},
}

func injectCrash(c *Cluster) {
	nodes := c.chooseNodeSet()
	c.waitForFaultTime()
	stopNodes(chooseValue(c.random, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM), nodes...)
	c.sleepUpTo(chooseValue(c.random, 50*time.Millisecond, 5*time.Second))
	for range c.random.IntN(3) {
		startNodes(nodes...)
		c.sleepUpTo(time.Second)
		killNodes(nodes...)
	}
	startNodes(nodes...)
	c.expectRecovery("restart")
}

func injectPowerLoss(c *Cluster) {
	nodes := chooseValue(c.random, c.nodes, c.chooseNodeSet())
	c.waitForFaultTime()
	cutPower(nodes...)
	if len(nodes) <= c.getFaultTolerance() {
		// The second power loss hits all nodes while the first set catches up.
		c.sleepUpTo(8 * time.Second)
		startNodes(nodes...)
		c.sleepUpTo(1500 * time.Millisecond)
		cutPower(c.nodes...)
	}
	startNodes(c.nodes...)
	c.expectRecovery("power loss")
}

func injectPause(c *Cluster) {
	nodes := c.chooseNodeSet()
	duration := chooseValue(c.random, time.Second, 7*time.Second, 12*time.Second, 40*time.Second)
	c.waitForFaultTime()
	pauseNodes(nodes...)
	if len(nodes) > c.getFaultTolerance() {
		c.expectMinority("pause", duration, excludeNodes(c.validators, nodes...)...)
	} else {
		time.Sleep(duration)
		c.expectProgress("quorum during a pause", excludeNodes(c.validators, nodes...)...)
	}
	resumeNodes(nodes...)
	c.expectNewBlocks(kindResumption, "pause", c.nodes)
}

func (c *Cluster) chooseSide() []*Node {
	return c.chooseValidators(c.getFaultTolerance() + c.random.IntN(2))
}

// expectPartitionBehavior requires that only a side with a quorum finalizes.
func (c *Cluster) expectPartitionBehavior(label string, side []*Node) {
	if len(side) > c.getFaultTolerance() {
		c.expectMinority(label, 8*time.Second, c.validators...)
		return
	}
	c.expectMinority(label, 8*time.Second, side...)
	c.expectProgress("quorum side of "+label, excludeNodes(c.validators, side...)...)
}

func injectPartition(c *Cluster) {
	side := c.chooseSide()
	c.waitForFaultTime()
	c.partitionNodes(c.chooseMode(), side...)
	c.expectPartitionBehavior("partition", side)
	c.healAndExpectResumption("partition")
}

func injectOneWayPartition(c *Cluster) {
	side, canSend := c.chooseSide(), c.random.IntN(2) == 0
	label := map[bool]string{true: "send-only ", false: "receive-only "}[canSend] + formatNames(side)
	c.waitForFaultTime()
	c.blockLinks(label, modeBuffer, func(source, target *Node) bool {
		return slices.Contains(side, source) != canSend && slices.Contains(side, target) == canSend
	})
	if canSend || len(side) > c.getFaultTolerance() {
		c.expectPartitionBehavior(label, side)
	} else {
		time.Sleep(8 * time.Second)
		c.expectProgress("quorum side of "+label, excludeNodes(c.validators, side...)...)
	}
	c.healAndExpectResumption(label)
}

func injectBridge(c *Cluster) {
	order := c.chooseValidators(len(c.validators))
	left, right := order[:len(order)/2], order[len(order)/2+1:]
	c.waitForFaultTime()
	c.blockLinks("bridge between "+formatNames(left)+" and "+formatNames(right), c.chooseMode(), func(source, target *Node) bool {
		return (slices.Contains(left, source) && slices.Contains(right, target)) || (slices.Contains(right, source) && slices.Contains(left, target))
	})
	time.Sleep(chooseValue(c.random, 5*time.Second, 20*time.Second))
	c.healAndExpectResumption("bridge")
}

func injectRing(c *Cluster) {
	order := c.chooseValidators(len(c.validators))
	maxDistance := 1 + c.random.IntN(c.getFaultTolerance())
	c.waitForFaultTime()
	c.blockLinks("ring "+formatNames(order), c.chooseMode(), func(source, target *Node) bool {
		distance := (slices.Index(order, source) - slices.Index(order, target) + len(order)) % len(order)
		return source != c.observer && target != c.observer && min(distance, len(order)-distance) > maxDistance
	})
	time.Sleep(chooseValue(c.random, 5*time.Second, 20*time.Second))
	c.healAndExpectResumption("ring")
}

func injectPartialLinks(c *Cluster) {
	isBlocked := map[[2]*Node]bool{}
	outsiders := c.chooseValidators(c.getFaultTolerance())
	for _, outsider := range outsiders {
		for _, peer := range c.chooseValidators(2 + c.random.IntN(len(c.validators)-2)) {
			isBlocked[[2]*Node{outsider, peer}], isBlocked[[2]*Node{peer, outsider}] = true, c.random.IntN(4) > 0
		}
	}
	c.waitForFaultTime()
	c.blockLinks("partial links of "+formatNames(outsiders), c.chooseMode(), func(source, target *Node) bool { return isBlocked[[2]*Node{source, target}] })
	for range 4 {
		time.Sleep(2 * time.Second)
		c.expectProgress("fully connected quorum", excludeNodes(c.validators, outsiders...)...)
	}
	c.healAndExpectResumption("partial links")
}

func injectFlapping(c *Cluster) {
	for range 5 + c.random.IntN(20) {
		isBlocked, probability := map[[2]*Node]bool{}, c.random.Float64()*0.7
		for _, source := range c.nodes {
			for _, target := range c.nodes {
				isBlocked[[2]*Node{source, target}] = c.random.Float64() < probability
			}
		}
		c.blockLinks("random links", chooseValue(c.random, modeBuffer, modeBuffer, modeBuffer, modeReset), func(source, target *Node) bool { return isBlocked[[2]*Node{source, target}] })
		if c.random.IntN(5) == 0 {
			nodes := c.chooseValidators(1 + c.random.IntN(2))
			if c.workload.disk == diskImage {
				cutPower(chooseValue(c.random, nodes, c.nodes)...)
			} else {
				killNodes(nodes...)
			}
			startNodes(c.nodes...)
		}
		c.sleepUpTo(900 * time.Millisecond)
	}
	c.healAndExpectResumption("flapping")
}

func injectLongPartition(c *Cluster) {
	c.waitForFaultTime()
	c.partitionNodes(c.chooseMode(), c.chooseValidators(c.getFaultTolerance()+1)...)
	c.expectMinority("long partition", c.options.duration, c.validators...)
	c.healAndExpectResumption("long partition")
}

func injectLongPause(c *Cluster) {
	nodes := c.chooseValidators(c.getFaultTolerance() + 1)
	c.waitForFaultTime()
	pauseNodes(nodes...)
	c.expectMinority("long pause", c.options.duration, excludeNodes(c.validators, nodes...)...)
	resumeNodes(nodes...)
	c.expectNewBlocks(kindResumption, "long pause", c.nodes)
}

func injectRestartInPartition(c *Cluster) {
	side := c.chooseSide()
	c.waitForFaultTime()
	c.partitionNodes(c.chooseMode(), side...)
	c.sleepUpTo(5 * time.Second)
	killNodes(c.nodes...)
	if c.random.IntN(2) == 0 {
		side = c.chooseSide()
		c.partitionNodes(modeReset, side...)
	}
	startNodes(c.nodes...)
	c.expectPartitionBehavior("restart in a partition", side)
	c.healAndExpectResumption("restart in a partition")
}

// restartAllSometimes kills all nodes with probability 1/3 and then starts every stopped node.
func (c *Cluster) restartAllSometimes() {
	if c.random.IntN(3) == 0 {
		killNodes(c.nodes...)
	}
	startWithRepair(c.nodes...)
}

func injectWipe(c *Cluster) {
	nodes := c.chooseValidators(c.getFaultTolerance())
	if c.random.IntN(4) == 0 {
		nodes = append(nodes, c.observer)
	}
	for range 1 + c.random.IntN(2) {
		c.waitForFaultTime()
		killNodes(chooseValue(c.random, nodes, nodes, c.nodes)...)
		wipeNodes(nodes...)
		startNodes(c.nodes...)
	}
	c.expectRecovery("wipe")
}

func injectRestore(c *Cluster) {
	nodes := append(c.chooseValidators(c.getFaultTolerance()), c.observer)
	backUpNodes(nodes...)
	c.expectRecovery("backup")
	c.sleepUpTo(5 * time.Second)
	c.waitForFaultTime()
	restoreNodes(c.random.IntN(2) == 0, nodes...)
	c.restartAllSometimes()
	c.expectRecovery("restore")
}

func injectLogCorruption(c *Cluster) {
	nodes := c.chooseValidators(c.getFaultTolerance())
	c.waitForFaultTime()
	killNodes(chooseValue(c.random, nodes, c.nodes)...)
	for _, node := range nodes {
		node.corruptData("signing")
	}
	startWithRepair(c.nodes...)
	c.expectRecovery("corrupt log")
}

func (c *Cluster) corruptStores(nodes []*Node) {
	c.waitForFaultTime()
	killNodes(nodes...)
	for _, node := range nodes {
		for range 1 + c.random.IntN(2) {
			node.corruptData(chooseValue(c.random, "blocks", "blocks", "ledger", "ledger", "index"))
		}
	}
	c.restartAllSometimes()
	c.expectRecovery("corrupt store")
}

func injectStoreCorruption(c *Cluster) {
	c.corruptStores(append(c.chooseValidators(c.getFaultTolerance()), c.observer))
}

func injectMajorityStoreCorruption(c *Cluster) {
	c.corruptStores(c.chooseValidators(chooseValue(c.random, c.getFaultTolerance()+1, len(c.validators)-1)))
}

func injectFullDisk(c *Cluster) {
	nodes := c.chooseNodeSet()
	c.waitForFaultTime()
	for _, node := range nodes {
		node.fillDisk(chooseValue(c.random, 0, c.random.Int64N(64<<10), c.random.Int64N(700<<10)))
	}
	// The restart on a full disk imitates a service manager.
	waitUntil(5*time.Second, func() bool { return !slices.ContainsFunc(nodes, (*Node).isRunning) })
	startNodes(nodes...)
	time.Sleep(1500 * time.Millisecond)
	for _, node := range nodes {
		node.freeDisk()
	}
	// A process can exit several seconds after its failed write.
	for range 10 {
		time.Sleep(500 * time.Millisecond)
		startNodes(nodes...)
	}
	for _, node := range nodes {
		node.mayExit.Store(false)
	}
	c.expectRecovery("full disk")
}

func injectPrunedReturn(c *Cluster) {
	order := c.chooseValidators(len(c.validators))
	absent, crashed, reference := order[0], order[1:1+c.getFaultTolerance()], order[len(order)-1]
	killNodes(absent, c.observer)
	if !waitUntil(3*time.Minute, func() bool { return reference.getEarliestHeight() > absent.finalHeight.Load()+50 }) {
		requireSuccess(fmt.Errorf("%s has earliest_height %d, expected over %d", reference.name, reference.getEarliestHeight(), absent.finalHeight.Load()+50))
	}
	killNodes(crashed...)
	startNodes(absent, c.observer)
	c.expectProgress("return from beyond retention", excludeNodes(c.nodes, crashed...)...)
	startNodes(crashed...)
}

// startTwin restarts the last validator as two processes with equal data. The dials of twinSide reach the copy.
func (c *Cluster) startTwin(twinSide []*Node) {
	original := c.validators[len(c.validators)-1]
	killNodes(original)
	c.twin.removeData("")
	runCommand("cp", "-a", original.home+"/data", c.twin.home)
	for _, node := range twinSide {
		c.twinRouteMask.Or(1 << node.index)
	}
	startNodes(original, c.twin)
}

func injectTwinWithFlapping(c *Cluster) {
	original := c.validators[len(c.validators)-1]
	twinSide := c.chooseValidators(len(c.validators) / 2)
	c.waitForFaultTime()
	// Both processes complete their start-up query during a stall, so neither sees a unit of the other.
	c.blockLinks("only "+original.name+" and its twin reach the others", modeBuffer, func(source, target *Node) bool {
		return source.keyFile != original.keyFile && target.keyFile != original.keyFile
	})
	c.sleepUpTo(3 * time.Second)
	c.startTwin(twinSide)
	c.sleepUpTo(2 * time.Second)
	injectFlapping(c)
	injectCrash(c)
	injectFlapping(c)
}

func injectTwin(c *Cluster) {
	twinSide := append([]*Node{c.twin}, c.validators[:chooseValue(c.random, c.getFaultTolerance(), len(c.validators)/2)]...)
	c.waitForFaultTime()
	c.partitionNodes(modeReset, twinSide...)
	c.startTwin(twinSide)
	time.Sleep(chooseValue(c.random, 3*time.Second, 6*time.Second))
	c.healAndExpectResumption("twin")
	time.Sleep(15 * time.Second)
	killNodes(c.nodes...)
	startNodes(c.nodes...)
	c.expectRecovery("restart with a twin")
	time.Sleep(10 * time.Second)
}

func injectRandomFault(c *Cluster) {
	chooseValue(c.random, injectCrash, injectPartition, injectOneWayPartition, injectPartialLinks, injectFlapping,
		injectRestartInPartition, injectWipe, injectRestore, injectStoreCorruption)(c)
}

func injectWipeOfThird(c *Cluster) {
	time.Sleep(10 * time.Second)
	nodes := c.chooseValidators(c.getFaultTolerance() + 1)
	wipeNodes(nodes...)
	startNodes(nodes...)
	c.rebuildSigningState(nodes)
}

// rebuildSigningState follows "A stall from lost signing state" in docs/operations.md. nodes have lost
// theirs, and the other validators lack one for a quorum.
func (c *Cluster) rebuildSigningState(nodes []*Node) {
	c.expectMinority("lost signing state", 8*time.Second, c.validators...)
	node := nodes[0]
	if !waitUntil(livenessTimeout, func() bool { return node.lastStatus.Load().Status.SigningRole == "needs_override" }) {
		c.logEvent("%s does not report the role needs_override: %+v", node.name, node.lastStatus.Load().Status)
		return
	}
	stopNodes(syscall.SIGTERM, node)
	arguments := []string{"rebuild-signing-state", "--home", node.home, "--accept-risk"}
	for _, lost := range nodes {
		arguments = append(arguments, "--lost", lost.name)
	}
	c.recordFault(node.index, "rebuild", runCommand(c.options.binary, arguments...))
	startNodes(node)
}

func injectRollingWipe(c *Cluster) {
	for _, node := range c.chooseValidators(c.getFaultTolerance() + 1) {
		c.expectProgress("before the next wipe", c.nodes...)
		time.Sleep(time.Second)
		wipeNodes(node)
		startNodes(node)
		node.waitUntilReady(10 * time.Second)
	}
}

func injectRestoreOfThird(c *Cluster) {
	nodes := c.chooseValidators(c.getFaultTolerance() + 1)
	time.Sleep(5 * time.Second)
	backUpNodes(nodes...)
	time.Sleep(time.Second)
	restoreNodes(c.random.IntN(2) == 0, nodes...)
	startNodes(nodes...)
	c.rebuildSigningState(nodes)
}

func injectRestoreWithHiddenUnit(c *Cluster) {
	side := c.chooseValidators(c.getFaultTolerance() + 1)
	restored := side[0]
	time.Sleep(time.Second)
	c.partitionNodes(modeReset, side...)
	backUpNodes(restored)
	time.Sleep(4 * time.Second)
	restoreNodes(false, restored)
	c.partitionNodes(modeReset, side[1:]...)
	startNodes(restored)
	time.Sleep(3 * time.Second)
	c.healNetwork()
	time.Sleep(5 * time.Second)
}

// returnToLaggingPeers starts a validator after loseData. It reaches first a current peer and then only lagging ones.
func (c *Cluster) returnToLaggingPeers(loseData func(*Node)) {
	order, tolerance := c.chooseValidators(len(c.validators)), c.getFaultTolerance()
	returning, lagging, current := order[0], order[1:1+tolerance], order[1+2*tolerance:]
	returning.waitForSecondEra()
	backUpNodes(returning)
	c.partitionNodes(modeReset, lagging...)
	time.Sleep(4 * time.Second)
	killNodes(returning)
	loseData(returning)
	c.blockLinks("isolate "+formatNames(lagging)+"; "+returning.name+" reaches only "+formatNames(current), modeReset, func(source, target *Node) bool {
		return slices.Contains(lagging, source) || (source == returning && !slices.Contains(current, target))
	})
	startNodes(returning)
	time.Sleep(3 * time.Second)
	c.partitionNodes(modeReset, append([]*Node{returning}, lagging...)...)
	time.Sleep(10 * time.Second)
	c.healNetwork()
}

// waitForSecondEra returns shortly after the first checkpoint.
func (n *Node) waitForSecondEra() {
	waitUntil(30*time.Second, func() bool {
		status := n.lastStatus.Load().Status
		return status.Era > 0 && status.Round > 10
	})
}

func injectObserverWipe(c *Cluster) {
	c.sleepUpTo(time.Second)
	killNodes(c.nodes...)
	wipeNodes(c.observer)
	startNodes(append(c.chooseValidators(c.getFaultTolerance()+1), c.observer)...)
	time.Sleep(5 * time.Second)
	startNodes(c.nodes...)
	c.expectRecovery("wipe of the archive")
}

func injectObserverRestore(c *Cluster) {
	lagging := c.chooseValidators(c.getFaultTolerance())
	time.Sleep(2 * time.Second)
	backUpNodes(c.observer)
	time.Sleep(time.Second)
	c.partitionNodes(modeReset, lagging...)
	time.Sleep(8 * time.Second)
	restoreNodes(true, c.observer)
	c.partitionNodes(modeReset, append(lagging, c.observer)...)
	startNodes(c.observer)
	time.Sleep(15 * time.Second)
	c.healNetwork()
}

func injectLiveLedgerCorruption(c *Cluster) {
	node := c.validators[0]
	time.Sleep(2 * time.Second)
	// docs/ledger.md: a base file holds 16 bytes per account, in the order of the genesis account list,
	// and a checksum of 4 bytes after every 8 accounts.
	accountIndex := int64(len(c.load.wallets) - 1)
	baseFiles := slices.DeleteFunc(node.listFiles("ledger"), func(file dataFile) bool { return !strings.Contains(file.path, "/base-") })
	if len(baseFiles) == 0 {
		requireSuccess(fmt.Errorf("%s has no base file in data/ledger", node.name))
	}
	for _, file := range baseFiles {
		node.flipBit(file, accountIndex*16+accountIndex/8*4+3, 0)
	}
	wallet := c.load.wallets[accountIndex]
	// A failed read is allowed here and is not recorded.
	_ = node.readAccount(wallet.address)
	overdraftID := c.load.signTransfer(Transfer{Sender: wallet.address, Recipient: c.load.wallets[accountIndex-1].address, Amount: 1 << 31, ExpiresAt: getExpiry(c.getWindow() / 2), MaxFee: transferFee}, wallet.key)
	c.logEvent("%s overdraft result %+v", node.name, c.load.submitTransfers(node, []string{overdraftID}, defaultThreshold, submitTimeout))
	start := c.getTime()
	waitUntil(70*time.Second, func() bool { return !node.isRunning() || node.hasStateSince(start, "halted") })
	c.logEvent("%s %+v", node.name, node.lastStatus.Load().Status)
	killNodes(node)
	startWithRepair(node)
}

func injectLogTruncation(c *Cluster) {
	killed := c.chooseValidators(1 + c.random.IntN(len(c.validators)))
	c.waitForFaultTime()
	killNodes(killed...)
	file := killed[0].listFiles("signing")[0]
	killed[0].truncateFile(file, max(file.size-100-c.random.Int64N(1500), 0))
	startWithRepair(killed...)
	c.expectRecovery("truncated log")
}

func injectLogTruncationDuringStall(c *Cluster) {
	order := c.chooseValidators(len(c.validators))
	truncated := order[0]
	c.sleepUpTo(time.Second)
	// order[1] keeps running and alone receives the units that truncated signs during the stall.
	killNodes(order[2:]...)
	sizeAtStall := truncated.listFiles("signing")[0].size
	time.Sleep(2 * time.Second)
	killNodes(truncated)
	file := truncated.listFiles("signing")[0]
	truncated.truncateFile(file, min(sizeAtStall, file.size))
	startWithRepair(c.nodes...)
	c.expectRecovery("truncated log")
}

func injectSegmentCorruption(c *Cluster) {
	node := c.validators[0]
	listSealedSegments := func() []dataFile {
		return slices.DeleteFunc(node.listFiles("blocks"), func(file dataFile) bool { return !strings.HasSuffix(file.path, ".blocks") })
	}
	if !waitUntil(80*time.Second, func() bool { return len(listSealedSegments()) > 0 && node.finalHeight.Load() > 1600 }) {
		requireSuccess(fmt.Errorf("%s has no sealed segment below a snapshot after 80s", node.name))
	}
	killNodes(node)
	file := listSealedSegments()[0]
	node.flipBit(file, file.size/2, 0)
	if c.random.IntN(2) == 0 {
		node.removeData("index")
	}
	startWithRepair(node)
	time.Sleep(20 * time.Second)
}

func (n *Node) hasStateFile(height uint64) bool {
	suffix := fmt.Sprintf("head-%020d", height)
	return slices.ContainsFunc(n.listFiles("ledger"), func(file dataFile) bool { return strings.HasSuffix(file.path, suffix) })
}

func injectBlockLossAtSnapshot(c *Cluster) {
	nodes, snapshotHeight := c.chooseValidators(c.getFaultTolerance()+1), uint64(c.getSnapshotInterval())
	// A flush advances only with blocks, so the stall must follow it.
	for _, node := range nodes {
		if !waitUntil(time.Minute, func() bool { return node.hasStateFile(snapshotHeight) }) {
			requireSuccess(fmt.Errorf("%s is at height %d and has no state file for height %d", node.name, node.finalHeight.Load(), snapshotHeight))
		}
	}
	c.partitionNodes(modeReset, nodes...)
	time.Sleep(2 * time.Second)
	c.deleteBlocksAndHeal(nodes)
}

func (c *Cluster) deleteBlocksAndHeal(nodes []*Node) {
	killNodes(nodes...)
	for _, node := range nodes {
		node.removeData("blocks")
	}
	c.healNetwork()
	startNodes(nodes...)
}

func injectBlockLossOfQuorum(c *Cluster) {
	lagging := c.chooseValidators(c.getFaultTolerance())
	lagging[0].waitForSecondEra()
	c.partitionNodes(modeReset, lagging...)
	time.Sleep(2 * time.Second)
	c.deleteBlocksAndHeal(excludeNodes(c.validators, lagging...))
}
