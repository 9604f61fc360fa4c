package sim

import (
	"slices"
	"time"
)

// FaultKind says what a Fault does to its nodes.
type FaultKind string

// The network faults separate Fault.Nodes from all other nodes.
const (
	// FaultPartition holds messages in both directions; connections time out.
	FaultPartition FaultKind = "partition"
	// FaultCutInbound and FaultCutOutbound hold the messages of one direction.
	FaultCutInbound  FaultKind = "cut_inbound"
	FaultCutOutbound FaultKind = "cut_outbound"
	// FaultDropInbound and FaultDropOutbound discard the messages of one direction
	// while the connections stay open, as full send queues do.
	FaultDropInbound  FaultKind = "drop_inbound"
	FaultDropOutbound FaultKind = "drop_outbound"
	// FaultFlap is a partition that is switched on and off every Fault.Period.
	FaultFlap FaultKind = "flap"
	// FaultScramble holds a new random set of directed links of the nodes every Fault.Period.
	FaultScramble FaultKind = "scramble"
	// FaultReset resets a random half of the nodes' connections every Fault.Period.
	FaultReset FaultKind = "reset"
	// FaultDelay adds between half and all of Fault.Period to each message of the nodes.
	FaultDelay FaultKind = "delay"
)

// The process faults end with a restart, or with a resume.
const (
	// FaultPause freezes the processes.
	FaultPause FaultKind = "pause"
	// FaultKill ends the processes and keeps unsynced data.
	FaultKill FaultKind = "kill"
	// FaultPowerLoss ends the processes and loses or tears unsynced data.
	FaultPowerLoss FaultKind = "power_loss"
	// FaultCrashAtOperation is a power loss at the Fault.Operation-th next disk operation.
	FaultCrashAtOperation FaultKind = "crash_at_operation"
	// FaultKillAtOperation is a kill at that operation.
	FaultKillAtOperation FaultKind = "kill_at_operation"
	// FaultDiskError fails that operation with EIO. The process must stop; then the power is lost.
	FaultDiskError FaultKind = "disk_error"
	// FaultDiskFull leaves Fault.Operation times 64 bytes of free space. The process must
	// stop, and is restarted again and again until the fault ends.
	FaultDiskFull FaultKind = "disk_full"
	// FaultDamageLog kills the process and inverts one byte of its write-ahead log.
	FaultDamageLog FaultKind = "damage_log"
	// FaultTruncateLog kills the process and truncates its write-ahead log inside the synced data.
	FaultTruncateLog FaultKind = "truncate_log"
	// FaultWipeDisk, FaultWipeLog, FaultWipeBlocks and FaultWipeLedger kill the process and delete files.
	FaultWipeDisk   FaultKind = "wipe_disk"
	FaultWipeLog    FaultKind = "wipe_log"
	FaultWipeBlocks FaultKind = "wipe_blocks"
	FaultWipeLedger FaultKind = "wipe_ledger"
	// FaultRestoreDisk copies the disk when it begins, and restarts the process from that copy when it ends.
	FaultRestoreDisk FaultKind = "restore_disk"
	// FaultMoveHome kills the process, copies its files to another disk, and confirms the move.
	FaultMoveHome FaultKind = "move_home"
)

// These faults start the machines of Scenario.AddSecondHome beside their originals, once the chain has granted their key a lease.
const (
	// FaultRunStandby starts a new home, which keeps running after the fault.
	FaultRunStandby FaultKind = "run_standby"
	// FaultRunRecovered does the same for a home without signing state, which needs no earlier grant.
	FaultRunRecovered FaultKind = "run_recovered"
	// FaultRunCopy runs a copy of the original's files until the fault ends.
	FaultRunCopy FaultKind = "run_copy"
	// FaultRunImage runs an image of the original's disk until the fault ends.
	FaultRunImage FaultKind = "run_image"
)

// Fault is active from Start for Duration. It is extended until it has taken
// effect: a message was intercepted, or a running process was stopped.
type Fault struct {
	Kind            FaultKind
	Nodes           []int
	Start, Duration time.Duration
	Period          time.Duration
	Operation       int
	// Bridges lists the nodes that a cut or drop leaves connected to both sides.
	Bridges []int
}

// failsDiskOperation reports whether the fault can be armed while the process is stopped, so that it hits the recovery.
func (f *Fault) failsDiskOperation() bool {
	return f.Kind == FaultCrashAtOperation || f.Kind == FaultKillAtOperation || f.Kind == FaultDiskError
}

func (f *Fault) losesData() bool {
	return slices.Contains([]FaultKind{FaultWipeDisk, FaultWipeLog, FaultWipeBlocks, FaultWipeLedger, FaultRestoreDisk, FaultDamageLog, FaultTruncateLog}, f.Kind)
}

// activeFault is the state of a fault between its start and its end.
type activeFault struct {
	Fault
	run     *run
	targets []*node
	// hasEffect reports whether the fault has taken effect so far, and undo ends it.
	hasEffect func() bool
	undo      func()
	// stopped lists the nodes that the fault keeps stopped.
	stopped []*node
	// fullDiskStopCount counts the processes that a full disk has stopped.
	fullDiskStopCount int
	isEnded           bool
}

const (
	// effectPollInterval is the step by which a fault without an effect is extended.
	effectPollInterval = 100 * time.Millisecond
	// maxExtension limits that extension.
	maxExtension = 5 * time.Minute
	// keepaliveTimeout is the extension after which a cut closes the idle connections of an attacker.
	keepaliveTimeout = time.Minute
)

func (r *run) beginFault(fault Fault) {
	active := &activeFault{Fault: fault, run: r, undo: func() {}}
	for _, index := range fault.Nodes {
		active.targets = append(active.targets, r.nodes[index])
	}
	if !active.applyFault() {
		r.scheduleAction(r.now+effectPollInterval, func() { r.beginFault(fault) })
		return
	}
	r.logger.Info("simulator: fault begins", "kind", fault.Kind, "nodes", fault.Nodes)
	r.noteTopologyChange()
	r.scheduleAction(r.now+fault.Duration, active.endFault)
}

func (f *activeFault) endFault() {
	run := f.run
	if run.now > f.Start+f.Duration+keepaliveTimeout && !f.hasEffect() {
		f.closeIdleConnections()
	}
	hasEffect := f.hasEffect()
	if !hasEffect && !f.targetsOnlyBlockedLinks() {
		if run.now > f.Start+f.Duration+maxExtension {
			run.recordViolation(CheckFaultEffect, "fault %+v took no effect", f.Fault)
		}
		run.scheduleAction(run.now+effectPollInterval, f.endFault)
		return
	}
	run.logger.Info("simulator: fault ends", "kind", f.Kind, "nodes", f.Nodes)
	f.isEnded = true
	f.undo()
	for _, target := range f.stopped {
		target.downCount--
		target.startProcess()
	}
	if hasEffect {
		run.result.FaultCounts[f.Kind]++
	}
	run.remainingFaults--
	run.noteTopologyChange()
}

// targetsOnlyBlockedLinks reports whether a fault of connections has none to affect, because all peers block its targets as
// equivocators. Such a fault ends, and is not counted. An honest target without connections still fails CheckFaultEffect.
func (f *activeFault) targetsOnlyBlockedLinks() bool {
	areAllBlocked := (f.Kind == FaultReset || f.Kind == FaultDelay) && !slices.ContainsFunc(f.targets, (*node).isHonest)
	f.forEachLink(func(sender, receiver *node) {
		isBlocked := sender.links[receiver.id].isBlocked || receiver.links[sender.id].isBlocked
		// An observer with upstreams has no link to an attacker.
		areAllBlocked = areAllBlocked && (isBlocked || sender.hasUpstreams() || receiver.hasUpstreams() || !sender.isRunning() || !receiver.isRunning())
	})
	return areAllBlocked
}

// closeIdleConnections models dropped keepalives, the only traffic of an attacker whose replica has halted.
// An honest sender that is silent for as long still fails CheckFaultEffect.
func (f *activeFault) closeIdleConnections() {
	if f.Kind != FaultDropInbound && f.Kind != FaultDropOutbound {
		return
	}
	f.forEachLink(func(sender, receiver *node) {
		if !sender.isHonest() {
			f.run.closeConnection(sender, receiver, 0)
		}
	})
}

// applyFault starts the fault. It returns false if another fault must end first.
func (f *activeFault) applyFault() bool {
	switch f.Kind {
	case FaultPartition, FaultCutInbound, FaultCutOutbound, FaultDropInbound, FaultDropOutbound, FaultFlap:
		f.applyCut()
	case FaultScramble:
		f.applyScramble()
	case FaultReset:
		f.applyResets()
	case FaultDelay:
		f.applyDelay()
	case FaultRunRecovered:
		f.applySecondHomeFault()
	case FaultRunStandby, FaultRunCopy, FaultRunImage:
		// Two homes can both resume a wildcard lease (docs/threat-model.md).
		if slices.ContainsFunc(f.targets, func(target *node) bool { return !f.run.hasGrantedLease(target.key) }) {
			return false
		}
		f.applySecondHomeFault()
	default:
		// A process fault needs running targets, and one disk fault at a time.
		if slices.ContainsFunc(f.targets, func(target *node) bool {
			return (!target.isRunning() && !f.failsDiskOperation()) || target.diskFault != nil
		}) {
			return false
		}
		f.applyProcessFault()
	}
	return true
}

// forEachLink calls visit for each direction between the targets and the other nodes that the fault affects.
func (f *activeFault) forEachLink(visit func(sender, receiver *node)) {
	for _, other := range f.run.nodes {
		if slices.Contains(f.targets, other) || slices.Contains(f.Bridges, int(other.id)) {
			continue
		}
		for _, target := range f.targets {
			if f.Kind != FaultCutInbound && f.Kind != FaultDropInbound {
				visit(target, other)
			}
			if f.Kind != FaultCutOutbound && f.Kind != FaultDropOutbound {
				visit(other, target)
			}
		}
	}
}

func (f *activeFault) applyCut() {
	run, isActive, isDrop := f.run, false, f.Kind == FaultDropInbound || f.Kind == FaultDropOutbound
	// The cut has an effect once it has intercepted a message or prevented a connection.
	hasEffect := false
	f.hasEffect = func() bool {
		f.forEachLink(func(sender, receiver *node) {
			outgoing := &sender.links[receiver.id]
			hasEffect = hasEffect || (isActive && (outgoing.hasIntercepted || outgoing.connectionID == 0))
		})
		return hasEffect
	}
	toggle := func() {
		f.hasEffect()
		isActive = !isActive
		f.forEachLink(func(sender, receiver *node) {
			switch outgoing := &sender.links[receiver.id]; {
			case isDrop && isActive:
				outgoing.dropCount++
			case isDrop:
				outgoing.dropCount--
			case isActive:
				run.cutLink(sender, receiver)
			default:
				run.restoreLink(sender, receiver)
			}
			if outgoing := &sender.links[receiver.id]; outgoing.isOpen() {
				outgoing.hasIntercepted = false
			}
		})
		run.noteTopologyChange()
	}
	f.undo = func() {
		if isActive {
			toggle()
		}
	}
	if f.Kind == FaultFlap {
		f.repeatUntilEnd(toggle)
	} else {
		toggle()
	}
}

func (f *activeFault) repeatUntilEnd(action func()) {
	if !f.isEnded {
		action()
		f.run.scheduleAction(f.run.now+f.Period, func() { f.repeatUntilEnd(action) })
	}
}

func (f *activeFault) applyScramble() {
	run, heldCount := f.run, 0
	var cutLinks [][2]*node
	f.hasEffect = func() bool { return heldCount > 0 }
	f.undo = func() {
		for _, ends := range cutLinks {
			heldCount += len(ends[0].links[ends[1].id].held)
			run.restoreLink(ends[0], ends[1])
		}
	}
	f.repeatUntilEnd(func() {
		// The new cuts come first, so a link that is drawn again delivers nothing in between.
		var drawn [][2]*node
		cutShare := 0.1 + 0.7*run.random.Float64()
		for _, sender := range run.nodes {
			for _, receiver := range f.targets {
				if sender != receiver && run.random.Float64() < cutShare {
					drawn = append(drawn, [2]*node{sender, receiver})
					run.cutLink(sender, receiver)
				}
			}
		}
		f.undo()
		cutLinks = drawn
		run.noteTopologyChange()
	})
}

func (f *activeFault) applyResets() {
	resetCount := 0
	f.hasEffect = func() bool { return resetCount > 0 }
	f.repeatUntilEnd(func() {
		for _, target := range f.targets {
			for _, peer := range f.run.nodes {
				if target.links[peer.id].connectionID != 0 && f.run.random.IntN(2) == 0 {
					resetCount++
					f.run.closeConnection(target, peer, 0)
				}
			}
		}
	})
}

func (f *activeFault) applyDelay() {
	countDelayed := func() (count int) {
		for _, target := range f.targets {
			count += target.delayedCount
		}
		return count
	}
	addDelay := func(delay time.Duration) {
		for _, target := range f.targets {
			target.extraDelay += delay
		}
	}
	initialCount := countDelayed()
	addDelay(f.Period)
	f.hasEffect, f.undo = func() bool { return countDelayed() > initialCount }, func() { addDelay(-f.Period) }
}

func (f *activeFault) applyProcessFault() {
	f.hasEffect = func() bool { return true }
	var undoActions []func()
	for _, target := range f.targets {
		switch f.Kind {
		case FaultPause:
			target.pauseProcess(f.Duration)
			undoActions = append(undoActions, target.resumeProcess)
		case FaultKill, FaultPowerLoss:
			f.stopTarget(target, f.Kind == FaultPowerLoss)
		case FaultCrashAtOperation, FaultKillAtOperation, FaultDiskError:
			undoActions = append(undoActions, f.injectDiskError(target))
			f.hasEffect = func() bool { return len(f.stopped) > 0 }
		case FaultDiskFull:
			undoActions = append(undoActions, f.fillDisk(target))
			f.hasEffect = func() bool { return f.fullDiskStopCount > 0 }
		case FaultDamageLog, FaultTruncateLog:
			f.stopTarget(target, false)
			f.damageLog(target)
		case FaultMoveHome:
			f.stopTarget(target, false)
			target.moveHome()
		case FaultRestoreDisk:
			undoActions = append(undoActions, f.copyDisk(target))
		default:
			f.stopTarget(target, false)
			f.wipeDisk(target)
		}
	}
	f.undo = func() {
		for _, undo := range undoActions {
			undo()
		}
	}
}

func (f *activeFault) stopTarget(target *node, isPowerLoss bool) {
	target.downCount++
	f.stopped = append(f.stopped, target)
	target.stopProcess(isPowerLoss)
}
