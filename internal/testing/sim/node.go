package sim

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// The directories of a node's disk.
const (
	logDirectory    = "log"
	blockDirectory  = "blocks"
	ledgerDirectory = "ledger"
	epochDirectory  = "epochs"
)

// markerDirectory is the directory in a node's memory.
const markerDirectory = "markers"

const (
	// maxBatchDelay bounds the random time between a message and the next Advance. Messages inside it form a batch.
	maxBatchDelay = 2 * time.Millisecond
	// minTimerDelay is the virtual time that an Advance takes at least.
	minTimerDelay = 20 * time.Microsecond
	// syncDelay is the time by which an fsync delays the messages after it.
	syncDelay = 1200 * time.Microsecond
)

// node is one machine. Its disk and its links outlive its process.
type node struct {
	run *run
	// id is the machine's index. key is the PeerID of its last process: the validator's index if hasValidatorKey is set.
	id, key         transport.PeerID
	spec            NodeSpec
	hasValidatorKey bool
	// signer is the one of signers, the keys of the machine in the order of their use, that its last process had.
	signer  *testkit.Signer
	signers []*testkit.Signer
	logger  *slog.Logger
	disk    *memfs.FS
	// memory has the progress markers. It is nil from a reboot to the next start, and a fault that replaces data reboots.
	memory *memfs.FS

	// processor is nil if the node computes for free.
	processor *processor

	// links is indexed by machine.
	links []link
	connectionTable
	epochView
	uplinkFreeAt [2]time.Duration
	lossMeter    transport.LossMeter
	// sendDelay is syncDelay during a step that signed, and zero otherwise.
	sendDelay    time.Duration
	extraDelay   time.Duration
	delayedCount int
	// The directions of spec.SlowLink are busy until these times.
	slowUplinkFreeAt, slowDownlinkFreeAt time.Duration

	// A script may replace reads before the node starts.
	reads freshness.ReadQueue
	// extraJobDelay is added to the duration of each job.
	extraJobDelay time.Duration
	// downCount and pauseCount are the active faults that keep the process stopped or paused.
	downCount, pauseCount int
	// inbox holds the messages that arrived during a pause.
	inbox []event
	// diskFault is set while an injected disk error may stop the process.
	diskFault *activeFault
	// incarnation is nil while the process is stopped.
	*incarnation
	nodeRecord
	attackRecord
}

// incarnation is the state of one process.
type incarnation struct {
	startTime   time.Duration
	process     transport.Process
	replica     *replica.Replica
	store       *blockstore.Store
	application *testkit.Application
	timerAt     time.Duration
	timerID     uint32
	workers     []*worker
	processRecord
}

func (n *node) isHonest() bool    { return n.spec.NewBehavior == nil }
func (n *node) isValidator() bool { return n.hasValidatorKey }
func (n *node) isRunning() bool   { return n.incarnation != nil }

func (n *node) getWeight() chain.Weight {
	if !n.isValidator() {
		return 0
	}
	return n.view.Validators.Weights[n.key]
}

// honestProcess routes messages between the replica and the catch-up server as the node does.
type honestProcess struct {
	*replica.Replica
	server *catchup.Server
}

func (p honestProcess) HandleMessage(now time.Duration, peer transport.PeerID, message []byte) error {
	if message[0] >= transport.FirstCatchUpRequestKind && message[0] < transport.FirstCatchUpResponseKind {
		p.server.HandleMessage(now, peer, message)
		return nil
	}
	return p.Replica.HandleMessage(now, peer, message)
}

func (p honestProcess) Advance(now time.Duration) (time.Duration, error) {
	deadline, err := p.Replica.Advance(now)
	if err != nil {
		return 0, err
	}
	return min(deadline, p.server.Advance(now)), nil
}

// startProcess starts the node from its disk, unless a fault keeps it stopped.
func (n *node) startProcess() {
	if n.isRunning() || n.downCount > 0 {
		return
	}
	n.logger.Info("simulator: starting")
	n.incarnation = &incarnation{startTime: n.run.now, timerAt: consensus.NoDeadline}
	if err := n.openComponents(); err != nil {
		n.handleError(fmt.Errorf("start: %w", err))
		return
	}
	if err := n.replica.ReportRecoveredState(); err != nil {
		n.handleError(fmt.Errorf("report the recovered state: %w", err))
		return
	}
	n.checkRecovery()
	for _, peer := range n.run.nodes {
		n.run.scheduleDial(n, peer)
	}
	n.scheduleAdvance(n.run.now)
	n.run.noteTopologyChange()
}

func (n *node) openComponents() (err error) {
	if err := n.openEpochs(); err != nil {
		return err
	}
	network, seed := n.view, n.run.random.Uint64()
	if n.application, err = testkit.OpenApplication(network, n.disk, ledgerDirectory); err != nil {
		return err
	}
	n.application.SendsTopUps = n.run.scenario.SendsTopUps
	var behavior Behavior = honestBehavior{}
	if !n.isHonest() && n.isValidator() {
		behavior = n.spec.NewBehavior(Environment{
			Network: network, Index: chain.ValidatorIndex(n.key), Signer: n.signer, Verifier: testkit.Verifier{}, Seed: seed, Logger: n.logger,
			node: n,
		})
	}
	wrappedTransport := behavior.WrapTransport(endpoint{n})
	wrappedApplication := behavior.WrapApplication(chargedApplication{n.application, n})
	n.store, err = executor.OpenStore(wrappedApplication, blockstore.Config{FS: n.disk, Directory: blockDirectory, Network: network, DiskCap: n.spec.DiskCap, Archive: n.spec.IsArchive})
	if err != nil {
		return err
	}
	n.application.BeforeFlush = n.store.Sync
	// An attacker does not let its markers reveal a rollback.
	if n.memory == nil || !n.isHonest() {
		n.memory = memfs.New(0)
		if err := n.memory.CreateDirectory(markerDirectory); err != nil {
			return err
		}
	}
	n.replica, err = replica.Open(replica.Config{
		Markers: replica.MarkerLocation{FS: n.memory, Directory: markerDirectory},
		Network: network, Epochs: n.epochs, HasNextKey: n.hasKeyIn,
		PublicKey: n.signer.PublicKey, Signer: observedSigner{n}, Verifier: chargedVerifier{n},
		FS: n.disk, Directory: logDirectory, Store: n.store, Application: wrappedApplication, Transport: wrappedTransport,
		Threshold: n.spec.Threshold, Timing: n.run.scenario.Timing, Seed: seed, Logger: n.logger, Listener: listener{n}, Reads: n.reads,
		UplinkBytesPerSecond: int(n.spec.Bandwidth), Streaming: n.run.scenario.getStreamingConfig(n.spec.NeverStreams), Connections: endpoint{n}, TakesOver: n.spec.TakesOver && n.isValidator(),
		GetWallTime: n.getWallTime, NewWorker: n.newWorker, Profiler: replica.NoProfiler{}, QueueObserverWork: replica.RunWorkInline,
		AnnouncedRules: n.run.scenario.AnnouncedRules, HasUpstreams: n.hasUpstreams(),
	}, 0)
	if err != nil {
		return err
	}
	var process transport.Process = honestProcess{n.replica, n.replica.NewCatchUpServer()}
	if !n.isHonest() && len(n.run.scenario.Changes) != 0 {
		process = singleEpochProcess{process.(honestProcess), func() bool { return n.view != network }}
	}
	n.process = behavior.WrapProcess(process)
	return nil
}

// honestBehavior wraps nothing.
type honestBehavior struct{}

func (honestBehavior) WrapTransport(inner transport.Transport) transport.Transport { return inner }
func (honestBehavior) WrapProcess(inner transport.Process) transport.Process       { return inner }
func (honestBehavior) WrapApplication(inner application.Application) application.Application {
	return inner
}

// stopProcess ends the process without a shutdown. After a power loss, unsynced
// data is lost or torn, and peers notice only by their timeout.
func (n *node) stopProcess(isPowerLoss bool) {
	n.logger.Info("simulator: stopping", "power_loss", isPowerLoss)
	var detectionDelay time.Duration
	if isPowerLoss {
		n.disk.Crash()
		n.memory, detectionDelay = nil, deadConnectionTimeout
	} else {
		n.disk.Restart()
	}
	if !n.isRunning() {
		return
	}
	n.collectCounters()
	if n.replica != nil && n.replica.GetLogBytes() == 0 && !n.continuity.AllowsFinalHeight() {
		// The log was lost before this process, which has neither created another nor given clients a final height.
		n.reportedHeights = chain.FinalHeights{}
	}
	n.incarnation, n.inbox = nil, nil
	clear(n.leaseHolders)
	for index, peer := range n.run.nodes {
		n.links[index].isBlocked, n.links[index].refusedUntil = false, 0
		n.run.closeConnection(n, peer, detectionDelay)
	}
	n.run.noteTopologyChange()
}

// handleError stops the process after a fatal error, which only an injected disk fault or an attacker may cause.
func (n *node) handleError(err error) {
	n.logger.Info("simulator: fatal error", "error", err)
	if n.handleDiskError(err) || n.restartAfterRoleChange(err) {
		return
	}
	n.recordViolation(CheckFatalError, "%v", err)
	n.stopProcess(false)
}

func (n *node) getWallTime() chain.Timestamp {
	return testkit.StartTime.Add(n.run.now + n.spec.ClockError)
}

func (n *node) getLocalTime() time.Duration { return n.run.now - n.startTime }

func (n *node) handleMessage(sender transport.PeerID, message []byte) {
	n.run.updateDigest(uint64(n.id)<<48 | uint64(sender)<<32 | uint64(storage.UpdateChecksum(0, message)))
	if n.run.options.TracesMessages {
		n.logger.Debug("simulator: received", "from", sender, "kind", GetKindName(message[0]), "bytes", len(message))
	}
	n.timerStreak = 0
	if err := n.process.HandleMessage(n.getLocalTime(), sender, message); err != nil {
		n.handleError(err)
		return
	}
	n.scheduleBatchEnd()
}

func (n *node) handleConnected(peer transport.PeerID) {
	n.process.HandleConnected(n.getLocalTime(), peer)
	n.scheduleBatchEnd()
}

func (n *node) scheduleBatchEnd() {
	maxDelay := maxBatchDelay
	if n.processor != nil {
		// The wait for the core forms the batches.
		maxDelay = 0
	}
	if n.timerAt > n.run.now+maxDelay {
		n.scheduleAdvance(n.run.now + n.run.drawDuration(maxDelay))
	}
}

// scheduleAdvance replaces the node's timer.
func (n *node) scheduleAdvance(at time.Duration) {
	n.run.lastTimerID++
	n.timerAt, n.timerID = at, n.run.lastTimerID
	n.run.scheduleEvent(at, event{node: n, id: n.timerID})
}

func (n *node) handleTimer(id uint32) {
	if n.isRunning() && id == n.timerID {
		n.requestStep()
	}
}

// runStep calls Advance, unless the process is stopped or paused.
func (n *node) runStep() {
	if !n.isRunning() || n.pauseCount > 0 {
		return
	}
	n.timerAt = consensus.NoDeadline
	deadline, err := n.process.Advance(n.getLocalTime())
	n.sendDelay = 0
	if err != nil {
		n.handleError(err)
		return
	}
	n.checkStep()
	if deadline != consensus.NoDeadline {
		n.scheduleAdvance(max(n.startTime+deadline, n.run.now+minTimerDelay))
	}
}

// pauseProcess freezes the process. Peers close their connections if the pause outlasts their timeout.
func (n *node) pauseProcess(duration time.Duration) {
	n.pauseCount++
	if duration <= deadConnectionTimeout {
		return
	}
	n.run.scheduleAction(n.run.now+deadConnectionTimeout, func() {
		for _, peer := range n.run.nodes {
			// The paused end notices only after it has read what was buffered.
			n.run.closeConnection(peer, n, duration-deadConnectionTimeout)
		}
	})
}

func (n *node) resumeProcess() {
	n.pauseCount--
	if n.pauseCount > 0 || !n.isRunning() {
		return
	}
	// Expired timers and buffered messages race, as in a real process.
	n.scheduleAdvance(n.run.now)
	if n.run.random.IntN(2) == 0 {
		n.handleTimer(n.timerID)
	}
	inbox := n.inbox
	n.inbox = nil
	for _, delivery := range inbox {
		if n.isRunning() && n.links[delivery.sender].connectionID == delivery.id {
			n.handleMessage(n.getPeerID(n.run.nodes[delivery.sender]), delivery.message)
		}
	}
	for _, peer := range n.run.nodes {
		n.run.scheduleDial(n, peer)
	}
}
