// Package replica runs one node deterministically: it decodes peer messages,
// drives the consensus core of each era, executes final blocks, and switches to
// catch-up when it falls behind. It persists before it sends or reports. The
// node and the simulator run the same Replica; one goroutine calls all methods.
package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/peer/floodguard"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

// Config holds the parts of a replica. All are required.
type Config struct {
	// Network is the latest epoch of Epochs. The replica replaces it at each change.
	Network *chain.Network
	Epochs  *epochstore.Store
	// The node is an observer if PublicKey is not in the validator set.
	PublicKey chain.PublicKey
	// HasNextKey reports whether the node would open with another key in network, which has retired PublicKey.
	HasNextKey func(network *chain.Network) bool
	// Signer is the key of a validator. Only package signing uses it.
	Signer   chain.Signer
	Verifier chain.Verifier
	// Directory on FS holds the write-ahead log, which is the signing state.
	FS          storage.FS
	Directory   string
	Store       *blockstore.Store
	Application application.Application
	Transport   transport.Transport
	Connections transport.Connections
	// Markers must not be on the disk of Directory.
	Markers MarkerLocation
	// HasUpstreams is set if the peers of an observer are nodes that its operator has named, instead of the validators with their ids.
	HasUpstreams bool
	// Call Advance after a read has begun in Reads.
	Reads freshness.ReadQueue
	// UplinkBytesPerSecond selects the code of a broadcast: a slow uplink takes more and smaller shards.
	UplinkBytesPerSecond int
	Streaming            StreamingConfig
	// Threshold is the node's own finality threshold.
	Threshold chain.Percent
	Timing    consensus.Timing
	// Seed must differ between starts. It yields the start-up nonce and, with Entropy, the lease's token.
	Seed     uint64
	Entropy  [32]byte
	Logger   *slog.Logger
	Listener Listener
	// NewWorker is called once for each queue of jobs.
	NewWorker func() Worker
	Profiler  Profiler
	// QueueObserverWork runs work, which holds size bytes, on another goroutine or drops it.
	QueueObserverWork func(size int, work func())
	// GetWallTime returns the local clock, for block times.
	GetWallTime func() chain.Timestamp
	// TakesOver makes a validator request the signing lease, whoever holds it.
	TakesOver bool
	// AnnouncedRules is the rules version in the validator's lease requests, or 0 for the latest. A lower one keeps a simulated chain at it.
	AnnouncedRules chain.RulesVersion
	// IsRebuilding keeps a validator from requesting or resuming the lease, as a Rebuilder needs.
	IsRebuilding bool
	// IsRetired does the same for a home that was exported for a new genesis.
	IsRetired bool
}

// Replica is one node's deterministic state.
type Replica struct {
	config      Config
	validators  *chain.ValidatorSet
	self        chain.ValidatorIndex
	isValidator bool

	// now is the time of the current call, and deadline that of the next Advance.
	now, deadline time.Duration
	// err is the first fatal error. Every later call returns it.
	err error
	// logBytes is the size of the log after its last write.
	logBytes atomic.Int64

	random    *rand.Rand
	estimator *pacemaker.DelayEstimator
	peers     *consensus.Peers
	assembler *broadcast.Assembler
	scheduler *scheduler.Scheduler
	catchUp   *catchup.Client
	counters  Counters
	traffic   []PeerTraffic
	peakForks []int
	// relayBudgets is indexed by leader.
	relayBudgets []tokenbucket.Bucket
	relayScores  *broadcast.RelayScores
	shardRepair  shardRepairState

	// core belongs to the era of the log. It is nil in an observer.
	core *consensus.Core
	// isRunning is set from core.Begin until the era ends or catch-up starts.
	isRunning bool
	inbox     []inboundMessage
	// lastProposalKey names the last proposal that arrived whole, whose further shards are of no use.
	lastProposalKey broadcast.Key

	// signing is nil in an observer.
	signing       *signing.Machine
	leaseRequests leaseRequests
	startedAt     time.Duration
	startup       startupQuery
	standby       standbyMode
	relayLimiter  relayLimiter
	reads         readGuard
	rules         *rulesWatcher
	floodGuard    floodguard.Guard

	// logState has the fields that every part reads.
	logState

	barrier             readBarrier
	marker              progressMarker
	participation       participationState
	inventories         inventoryState
	eraChange           eraState
	ambiguity           ambiguityState
	exchange            epochExchange
	changes             changePool
	payloads            payloadState
	jobs                jobState
	stages              stageState
	reports             reportState
	proofs              proofState
	recovery            continuityState
	heavierCertificates heavierCertificateState
	follower            observerState
	forwards            forwardState
	topUps              topUpState
	streaming           streamingState
	bans                followerEvidenceState
	subscription        subscriptionState
	distances           topologyState
	linkProbes          linkProbeState
	entryRelay          entryRelayState
	links               sparseLinkState
	aggregation         aggregationState
	lane                laneState
}

// Open recovers a replica from its log, to which it writes nothing.
func Open(config Config, now time.Duration) (*Replica, error) {
	if err := config.validateFields(); err != nil {
		return nil, err
	}
	notifier := &epochNotifier{Transport: config.Transport, pendingNotices: map[transport.PeerID][]byte{}}
	config.Transport = notifier
	count := config.Network.Validators.Len()
	r := &Replica{
		config: config, validators: config.Network.Validators, now: now, startedAt: now,
		random: rand.New(rand.NewPCG(config.Seed, 0)), estimator: pacemaker.NewDelayEstimator(config.Timing.InitialDelay),
		traffic: make([]PeerTraffic, count), peakForks: make([]int, count), rules: new(rulesWatcher),
		exchange: newEpochExchange(config.Network, notifier), changes: newChangePool(),
	}
	r.self, r.isValidator = r.validators.FindIndex(config.PublicKey)
	r.scheduler = scheduler.New(r.getServedWeights(), config.Transport)
	r.scheduler.SetRoundTripFunc(config.Connections.MeasureRoundTrip)
	if config.TakesOver && !r.isValidator {
		return nil, fmt.Errorf("key %s is not in the validator set, so it has no signing lease to take over", config.PublicKey)
	}
	r.stages, r.jobs.worker = newStageState(config.NewWorker), config.NewWorker()
	r.buildPeerComponents()
	r.aggregation = newAggregationState(&config, r.self)
	r.catchUp = catchup.NewClient(catchup.ClientConfig{
		Network: config.Network, Self: r.getSelfID(), Verifier: config.Verifier, Store: config.Store, Executor: config.Application,
		Transport: r.rules, Seed: r.random.Uint64(), Follow: !r.isValidator, HasUpstreams: config.HasUpstreams, QueryEpoch: r.queryEpoch, Logger: config.Logger,
		FindHeldBlock: r.findHeldBlock, EstimateLiveBytes: r.estimateLiveBytes, ReplacePeer: config.Connections.ReplacePeer,
		GetReportedHeight: r.getMaxReportedHeight,
	})
	r.subscription.pausedUntil, r.participation.notices = make([]time.Duration, count), make([]abstentionNotice, count)
	r.subscription.singleCopyUntil = make([]time.Duration, count)
	r.eraChange.futureMessages = make([]futureMessages, count)
	r.leaseRequests.forwardBudget = tokenbucket.New(maxLeaseForwardRate, maxLeaseForwardRate)
	if err := r.openLog(); err != nil {
		return nil, err
	}
	if err := r.replaySignedBlocks(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	if !r.isValidator {
		r.checkMarker(signing.Home{})
	}
	r.initializeFreshness()
	r.beginStartup()
	r.restoreCheckpoint()
	if !r.isValidator {
		r.startCatchUp(selectLaterCheckpoint(r.checkpoint, config.Epochs.GetCheckpoint()))
	} else if r.getStoreEra() == r.era {
		r.recoverExecution()
	}
	if r.err != nil {
		return nil, errors.Join(r.err, r.Close())
	}
	return r, nil
}

// getSelfID returns the node's own PeerID, which no peer of an observer has.
func (r *Replica) getSelfID() transport.PeerID {
	if r.isValidator {
		return transport.PeerID(r.self)
	}
	return transport.FirstObserverID
}

// Close releases the log.
func (r *Replica) Close() error {
	if r.closeMarker(); r.log == nil {
		return nil
	}
	return r.log.Close()
}

// HandleConnected tells the replica that a connection to peer was established.
func (r *Replica) HandleConnected(now time.Duration, peer transport.PeerID) {
	r.now = now
	if r.deferEvent(deferredEvent{peer: peer}) {
		return
	}
	r.stateEpoch(peer)
	r.offerChanges(peer)
	r.catchUp.HandleConnected(peer)
	if r.err != nil || !r.isValidator || int(peer) >= r.validators.Len() {
		return
	}
	r.eraChange.servedCheckpoints[peer] = servedCheckpoint{}
	r.peers.ResetPeer(chain.ValidatorIndex(peer))
	r.distances.nextAnnouncementTimes[peer] = 0
	r.aggregation.sealer.ResetPeer(chain.ValidatorIndex(peer))
	r.resetSubscription(chain.ValidatorIndex(peer))
	r.resetLinkShortage(chain.ValidatorIndex(peer))
	r.standby.checkAt = now
	r.queryPeer(chain.ValidatorIndex(peer))
	if r.isRunning {
		r.core.HandleConnected(chain.ValidatorIndex(peer))
	}
}

// Advance processes the queued messages and timers, and returns the time at
// which it must be called again. An error is fatal.
func (r *Replica) Advance(now time.Duration) (time.Duration, error) {
	r.now, r.deadline = now, consensus.NoDeadline
	switch {
	case r.ReportRecoveredState() != nil:
	case r.jobs.running == nil:
		r.advanceComponents()
	case r.jobs.worker.TryFinish():
		r.completeJob()
		// A completion that has sent messages sets the deadline, so that the transport writes them first.
		if r.jobs.running == nil && r.deadline != now {
			r.advanceComponents()
		}
	}
	if r.err == nil && r.jobs.running == nil && r.isValidator {
		r.requestCheckpoint()
		r.requestShards()
		r.requestPayloads()
		r.fetchMissedCertificates()
		r.sendLinkProbes()
		r.updateSparseLinks()
		r.sendResponses()
		if r.standby.isActive {
			r.followStream()
		} else {
			r.sendTopUp()
			r.advanceStreaming()
			r.relayPendingEntries()
			r.advanceSubscription()
		}
		r.trackProgress()
	} else if r.jobs.running == nil {
		r.sendResponses()
	}
	if r.err == nil {
		r.deadline = min(r.deadline, r.aggregation.aggregator.SendDue(now, r.sendEncoded))
		r.sendBanRequests()
		r.requestEpochs()
		r.updateFallbackPeer()
		r.repeatChanges()
		r.reportChanges()
	}
	if r.err == nil && r.jobs.running == nil {
		r.advanceReads()
	}
	return r.deadline, r.err
}

// advanceComponents runs catch-up and then the core or the observer, until a job or a send ends the step.
func (r *Replica) advanceComponents() {
	r.completeFinishedJobs()
	r.handleDeferredEvents()
	if r.err == nil && !r.mustPostponeDownload() {
		deadline, err := r.catchUp.Advance(r.now)
		r.deadline = min(r.deadline, deadline)
		r.recordFailure(err)
	}
	if r.err == nil && r.isValidator {
		r.advanceStartup()
		r.updateStandbyMode()
		r.advanceSigning()
		r.reportEraStart()
		r.resumeCore()
		r.reportCertifiedBlock()
		r.reportCertifiedHeights()
		for r.err == nil && r.isRunning && r.jobs.running == nil && r.advanceCore() {
		}
	} else if r.err == nil {
		r.advanceObserver()
	}
}

// advanceCore runs the core once and starts on its effects. It returns true if the core must run
// again in this step.
func (r *Replica) advanceCore() bool {
	// A sync postpones the tasks of its output. They start before the next messages are handled,
	// because each batch of messages can require another sync. The inbox is never skipped twice
	// in a row, which bounds its size.
	skipsInbox := r.jobs.hasPostponedTasks
	if skipsInbox {
		r.jobs.hasPostponedTasks, r.deadline = false, r.now
	} else {
		r.handleInbox()
	}
	begin := r.beginStage()
	output := r.core.Advance(r.now)
	r.endStage(StageConsensus, begin)
	for _, proof := range output.EarlyProofs {
		r.markMilestone(MilestoneProved, r.core.GetRound(), int(proof.Commit.Height))
		r.config.Listener.OnEarlyProof(proof, r.core.HasCollected(proof))
	}
	if slices.ContainsFunc(r.payloads.earlyProposals, r.isProposalDue) {
		output.Deadline = r.now
	}

	for _, proposal := range output.Proposals {
		if block := proposal.GetUnit().Block; block != nil {
			r.loadPayload(r.core.GetDAG().FindBlock(block.ID))
		}
	}
	if output.UnknownOwnHeader != nil {
		r.handleForeignHeader(output.UnknownOwnHeader)
	}
	for _, record := range output.Records {
		r.log.Append(record)
		r.core.ReleaseRecord(record)
	}
	r.logCoreProofs(&output)
	// The rotation after a checkpoint makes the heights durable.
	if output.MustSync || len(output.Evidence) != 0 || (!output.IsBlocking && output.Checkpoint == nil && r.finalHeights != r.syncedHeights) {
		r.jobs.hasPostponedTasks = !skipsInbox && (output.IsBlocking || len(output.Payloads)+len(output.FinalBlocks) != 0)
		r.startSync(func() {
			r.sendOutput(&output)
			r.deadline = r.now
		})
		return false
	}
	r.sendOutput(&output)
	if output.Checkpoint != nil || r.runTasks(&output.Tasks) {
		return true
	}
	// A blocked round is due at once, but only the end of a job can continue it.
	if output.IsBlocking && r.stages.hasJobs() {
		return false
	}
	r.deadline = min(r.deadline, output.Deadline)
	if r.err == nil && r.proofs.hasUnsynced {
		r.startSync(func() {})
	} else if r.err == nil {
		r.advanceEraStorage()
	}
	return false
}

// sendOutput performs the effects of output that must follow its sync.
func (r *Replica) sendOutput(output *consensus.Output) {
	if r.err != nil {
		return
	}
	if output.MustSync {
		r.markOwnUnits()
	}
	r.markOutput(output)
	for _, proposal := range output.Proposals {
		r.broadcastProposal(proposal)
		r.floodGuard.RecordTurn(r.now)
	}
	for range output.LeaderTimeoutCount {
		r.config.Application.NoteLeaderTimeout()
		r.lane.recordTimeout(r.now)
	}
	r.enterStreamingRound()
	hasForwarded := false
	for _, forward := range output.Forwards {
		hasForwarded = r.forwardEntries(forward) || hasForwarded
	}
	r.sendCoreMessages(output, hasForwarded)
	for _, request := range output.Requests {
		r.serveCoreRequest(request)
	}
	for _, penalty := range output.Penalties {
		r.penalizePeer(transport.PeerID(penalty.Peer), penalty.Cause)
	}
	for _, validator := range output.NewEquivocators {
		r.blockValidator(validator)
	}
	for _, evidence := range output.Evidence {
		r.addEvidence(evidence)
	}
	r.releaseProofs()
	r.assembler.Prune(r.era, max(r.core.GetRound(), prunedShardRounds)-prunedShardRounds)
	if output.Checkpoint != nil {
		r.finishEra(output.Checkpoint)
	}
}

func (r *Replica) recordFailure(err error) {
	if r.err == nil {
		r.err = err
	}
}

// hasReached reports whether deadline has passed, and otherwise schedules the next Advance no later than it.
func (r *Replica) hasReached(deadline time.Duration) bool {
	if r.now >= deadline {
		return true
	}
	r.deadline = min(r.deadline, deadline)
	return false
}

func (r *Replica) penalizePeer(peer transport.PeerID, cause error) {
	if errors.Is(cause, chain.ErrLaterEpoch) && int(peer) < len(r.exchange.validators) {
		r.queryEpoch(peer)
		return
	}
	r.counters.Penalties++
	r.rules.recordFault(peer, cause)
	r.config.Transport.Penalize(peer, cause)
}

func (r *Replica) blockValidator(validator chain.ValidatorIndex) {
	if !r.isValidator || validator != r.self {
		r.config.Transport.BanPeer(transport.PeerID(validator))
	}
}

func (r *Replica) beginStage() time.Duration { return r.config.Profiler.Begin() }

func (r *Replica) endStage(stage Stage, begin time.Duration) { r.config.Profiler.End(stage, begin) }
