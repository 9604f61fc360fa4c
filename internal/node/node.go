// Package node wires the components of one process together and runs them:
// the peer mesh, the loop that drives the replica, the catch-up server, the
// client API and the metrics listener.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// Options configures Run.
type Options struct {
	// Home is an initialized home directory.
	Home string
	// LogOutput defaults to standard error.
	LogOutput io.Writer
	Hooks     Hooks
	// RoleListener may be nil.
	RoleListener RoleListener
	// TakesOver makes a validator request the signing lease, whoever holds it.
	TakesOver bool
	// rebuild is set by RebuildSigningState.
	rebuild *RebuildOptions
}

// RoleListener learns how urgent the node's work is. The loop calls it.
type RoleListener interface {
	// NoteStarting reports that the node opens its stores again, after a change of its role or damage to its ledger.
	NoteStarting()
	// NoteCaughtUp reports that the node has entered a state other than catching_up.
	NoteCaughtUp()
	// NoteUrgency reports a change in how soon the other validators depend on this node's next proposal.
	NoteUrgency(urgency consensus.Urgency)
}

// Hook replaces a component by a wrapper around it. A nil Hook changes nothing.
type Hook[Component any] func(component Component) Component

func (h Hook[Component]) wrapComponent(component Component) Component {
	if h == nil {
		return component
	}
	return h(component)
}

// Hooks let the testbed inject faults. Each is called once per opening of the stores, in the order of the fields.
type Hooks struct {
	// WrapTransport is given the *mesh.Mesh. The replica and the catch-up server use its result concurrently.
	WrapTransport   Hook[transport.Transport]
	WrapApplication Hook[application.Application]
	// WrapProcess is given the *replica.Replica.
	WrapProcess Hook[transport.Process]
	WrapBackend Hook[api.Backend]
}

type node struct {
	home      *home.Home
	hooks     Hooks
	rebuild   *RebuildOptions
	takesOver bool
	logger    *slog.Logger
	logQueue  *logQueue
	startTime time.Time
	// validatorIndex is meaningful only if isValidator.
	validatorIndex chain.ValidatorIndex
	isValidator    bool

	mesh          *mesh.Mesh
	addressBook   *addressBook
	ledger        *ledger.Ledger
	store         *blockstore.Store
	payments      *payments.Service
	replica       *replica.Replica
	process       transport.Process
	catchUpServer *catchup.Server
	rpcHandler    *rpc.Handler
	workers       *workerSet
	profiler      *stageProfiler
	turns         *turnCounter
	events        eventLog
	inspector     inspector
	// statusCommit is the last commit whose time a status has named.
	statusCommit atomic.Pointer[chain.Commit]
	// pendingSignal wakes the loop when the pool becomes non-empty or a read needs a confirmation.
	pendingSignal chan struct{}
	// changeRequests passes clients' membership changes to the loop.
	changeRequests chan changeRequest
	genesisJSON    []byte
	roleListener   RoleListener
	// peakLogBytes belongs to the goroutine that appends blocks.
	peakLogBytes int64

	// services run until their context ends. closers run in reverse order afterwards.
	services []func(context.Context) error
	closers  []func() error
}

// runUntilError is one opening of the stores. It takes the pending transfers of the last opening, and leaves its own.
func runUntilError(ctx context.Context, options Options, pendingTransfers *[]transfer.Transfer) (err error) {
	// Any user may make the first start.
	if _, err := os.Stat(filepath.Join(options.Home, home.BlocksDirectory)); err == nil || options.rebuild != nil {
		if err := home.CheckOwner(options.Home, os.Geteuid()); err != nil {
			return err
		}
	}
	opened, err := home.Open(options.Home)
	if err != nil {
		return err
	}
	logQueue := startLogQueue(cmp.Or(options.LogOutput, io.Writer(os.Stderr)))
	defer logQueue.Close()
	n := &node{
		home: opened, hooks: options.Hooks, startTime: time.Now(), closers: []func() error{opened.Close},
		logger: newLogger(logQueue, opened.Config.Log), logQueue: logQueue,
		pendingSignal: make(chan struct{}, 1), changeRequests: make(chan changeRequest),
	}
	defer func() {
		for _, closeComponent := range slices.Backward(n.closers) {
			err = errors.Join(err, closeComponent())
		}
		if err == nil {
			n.logger.Info("stopped")
		}
	}()
	configureHeap(int64(opened.Config.Runtime.MemoryLimit))
	n.roleListener, n.rebuild, n.takesOver = options.RoleListener, options.rebuild, options.TakesOver
	if err := n.openComponents(ctx); err != nil {
		if errors.Is(err, ctx.Err()) {
			return nil
		}
		return err
	}
	n.services = append(n.services, func(ctx context.Context) error { n.readmitTransfers(ctx, pendingTransfers); return nil })
	defer func() { *pendingTransfers = append(*pendingTransfers, n.payments.ListPendingTransfers()...) }()
	n.mesh.Start()
	group, groupContext := errgroup.WithContext(ctx)
	for _, runService := range n.services {
		group.Go(func() error { return runService(groupContext) })
	}
	if err = group.Wait(); errors.Is(err, replica.ErrRoleChanged) && (!n.isValidator || !n.events.hasBeenInService.Load()) {
		return errors.Join(err, errHasNotServed)
	}
	return err
}

// openComponents binds the listeners before it opens the stores, which may take long.
func (n *node) openComponents(ctx context.Context) error {
	network, key := n.home.Network, n.home.Key
	n.validatorIndex, n.isValidator = network.Validators.FindIndex(key.GetPublicKey())
	n.logger.Info("starting", "version", GetVersion(), "chain", n.home.Genesis.ChainName, "chain_id", network.ChainID,
		"public_key", key.GetPublicKey(), "is_validator", n.isValidator, "verifier", sigverify.GetImplementationName())
	if err := n.home.KeyReplacementError; err != nil {
		n.logger.Warn("the node signs with "+home.NextKeyFile+"; replace the retired key in "+home.KeyFile+" by it before the next rotation", "error", err)
	}
	if err := n.openMesh(); err != nil {
		return err
	}
	apiListener, metricsListener, err := n.openHTTPListeners()
	if err != nil {
		return err
	}
	n.profiler = newStageProfiler(n.getTime)
	if metricsListener != nil {
		n.startMetricsServer(metricsListener)
	}
	// While the stores open, clients must get a refused connection instead of a wait in the listener's backlog.
	if err := errors.Join(apiListener.Close(), n.openReplica(ctx)); err != nil {
		return err
	}
	if apiListener, err = net.Listen("tcp", n.home.Config.API.ListenAddress); err != nil {
		return fmt.Errorf("api.listen_address: %w", err)
	}
	n.closeListenerAtExit(apiListener)
	n.services = append(n.services, n.runLoop, n.runCatchUpServer, n.runArchiveSources, n.payments.RunStateRebuild, n.runScrubber, n.runStateMonitor, n.runSpendSubmitter, n.addressBook.runSaver, n.runEpochChecks)
	apiServer, err := n.newAPIServer()
	if err != nil {
		return err
	}
	n.addHTTPService("API", apiServer, apiListener)
	return nil
}

func (n *node) openMesh() (err error) {
	n.addressBook = loadAddressBook(n.home, n.logger)
	meshConfig := mesh.Config{
		Network: n.home.Network, Key: n.home.Key, Addresses: n.addressBook.initialAddresses, OnAddress: n.addressBook.recordAddress,
		FindAddress: n.addressBook.findAddress, Version: GetVersion(),
		EncodeEpochs: func(earlier chain.Epoch) []byte { return replica.EncodeEpochs(n.home.Epochs, earlier) },
		MaxObservers: n.home.Config.Peers.MaxObservers, ComputeResponseAllowance: catchup.ComputeResponseAllowance, Logger: n.logger,
		ReservedObservers: n.home.Config.Peers.ReservedObservers,
	}
	for _, upstream := range n.home.Config.Peers.Upstreams {
		meshConfig.Upstreams = append(meshConfig.Upstreams, mesh.Upstream(upstream))
	}
	if n.isValidator || n.home.Config.Peers.ServesObservers {
		address := n.home.Config.Peers.ListenAddress
		if n.isValidator {
			address = getPeerListenAddress(n.home, n.validatorIndex)
		}
		listener, err := mesh.Listen(address)
		if err != nil {
			return fmt.Errorf("peers.listen_address: %w", err)
		}
		n.closeListenerAtExit(listener)
		n.logger.Info("listening for peers", "address", listener.Addr())
		meshConfig.Listener = listener
	}
	if n.mesh, err = mesh.New(meshConfig); err != nil {
		return err
	}
	n.closers = append(n.closers, func() error { n.mesh.Close(); return nil })
	return nil
}

// closeListenerAtExit covers a failed start. After a successful one, the listener's server has closed it already.
func (n *node) closeListenerAtExit(listener net.Listener) {
	n.closers = append(n.closers, func() error { _ = listener.Close(); return nil })
}

func (n *node) openReplica(ctx context.Context) error {
	network, settings, verifier := n.home.Network, &n.home.Config, newEpochVerifier(n.home.Network)
	threshold := chain.Percent(settings.Consensus.ThresholdPercent)
	if err := n.home.Epochs.SetAnchor(settings.Consensus.GetAnchor()); err != nil {
		return err
	}
	peerTransport := n.hooks.WrapTransport.wrapComponent(n.mesh)
	if err := n.home.SyncFiles(); err != nil {
		return err
	}
	if err := n.home.RemoveDiscardMarker(); err != nil {
		return err
	}
	state, err := openStateOrPrune(ctx, n.home, verifier, n.logger)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, state.Close)
	n.ledger = state.ledger
	ledgerOpenTime, storedHeight := n.getTime(), n.ledger.GetLastCommit().Height
	n.payments = payments.New(payments.Config{
		Network: network, Ledger: n.ledger, Verifier: sigverify.NewRetaining(), FS: storage.OSFS{}, Directory: n.home.GetPath(home.IndexDirectory),
		DiskCap: int64(settings.Storage.DiskCap), Archive: settings.Storage.Archive, Threshold: threshold, GetLimits: n.home.Epochs.GetLimits, Logger: n.logger,
		OnPending: func() { sendSignal(n.pendingSignal) }, GetSourceHash: n.mesh.GetSourceHash,
		OnPendingRead: func() { sendSignal(n.pendingSignal) }, ReplayHeapLimit: defaultHeapGoal, ArchiveHeights: settings.Storage.GetArchiveHeights(),
	})
	state.payments.Store(n.payments)
	wrappedApplication := n.hooks.WrapApplication.wrapComponent(n.payments.GetApplication())
	storeConfig := blockstore.Config{Observer: n.payments, ReservedBytes: n.getReservedBytes, UnopenedIndexBytes: n.payments.MeasureIndexFiles(), Logger: n.logger, CheckCanceled: ctx.Err}
	storeConfig.ArchiveHeights = settings.Storage.GetArchiveHeights()
	// The store prunes before the indexes and the log are open.
	n.peakLogBytes = storage.MeasureDirectory(storage.OSFS{}, n.home.GetPath(home.SigningDirectory))
	if n.store, err = state.openStore(cancelableReplay{wrappedApplication, ctx.Err}, storeConfig); err != nil {
		return err
	}
	replayEndTime := n.getTime()
	if err := n.home.UpdateArchiveMarker(); err != nil {
		return err
	}
	if err := n.home.Epochs.RecoverHeights(verifier, n.store.ListStoredCertificates); err != nil {
		return err
	}
	if err := n.payments.Start(n.store); err != nil {
		return fmt.Errorf("open the indexes: %w", err)
	}
	n.closers = append(n.closers, n.payments.Close)
	indexOpenTime := n.getTime()

	n.events = eventLog{
		Service: n.payments, mesh: n.mesh, threshold: threshold, getLimits: n.home.Epochs.GetLimits,
		state: replica.StateCatchingUp, lastFinalTime: n.startTime, certificateSignal: make(chan struct{}, 1),
	}
	n.events.checkStaleness = func() bool { return n.replica.IsStale() }
	n.events.roleListener = n.roleListener

	n.mesh.SetUrgent(true)
	n.turns = newTurnCounter(wrappedApplication, network, n.store.GetLatestCheckpoint())
	replicaConfig := state.buildReplicaConfig(n.store, n.turns, peerTransport, n.logger)
	replicaConfig.Listener, replicaConfig.Profiler, replicaConfig.Reads = &n.events, n.profiler, n.payments
	replicaConfig.Connections, replicaConfig.TakesOver, replicaConfig.IsRebuilding = n.mesh, n.takesOver && n.isValidator, n.rebuild != nil
	replicaConfig.HasUpstreams = !n.isValidator && len(settings.Peers.Upstreams) != 0
	cryptorand.Read(replicaConfig.Entropy[:])
	observerWork := newObserverWorkQueue()
	replicaConfig.QueueObserverWork, n.services = observerWork.queueWork, append(n.services, observerWork.runJobs)
	n.workers = newWorkerSet()
	replicaConfig.NewWorker = n.workers.startWorker
	if n.replica, err = replica.Open(replicaConfig, n.getTime()); err != nil {
		return errors.Join(err, n.workers.Close())
	}
	n.closers = append(n.closers, n.replica.Close, n.workers.Close)
	n.logger.Info("opened the stores", "ledger_height", storedHeight, "height", n.store.GetLastCommit().Height,
		"ledger_ms", ledgerOpenTime.Milliseconds(), "replay_ms", (replayEndTime - ledgerOpenTime).Milliseconds(),
		"index_ms", (indexOpenTime - replayEndTime).Milliseconds(), "log_ms", (n.getTime() - indexOpenTime).Milliseconds())
	n.payments.SetLostHeight(n.replica.GetLostHeight())
	if err := n.replica.ReportRecoveredState(); err != nil {
		return err
	}
	n.inspector.requestSignal, n.inspector.unitRequests = make(chan struct{}, 1), make(chan chan []consensus.UnitView)
	n.publishSnapshot()
	n.process = n.hooks.WrapProcess.wrapComponent(n.replica)
	n.catchUpServer = n.replica.NewCatchUpServer()
	if n.rebuild != nil {
		n.process = n.newRebuildProcess()
	}
	return nil
}

// getReservedBytes returns the part of the disk cap that the indexes and the write-ahead log use.
func (n *node) getReservedBytes() int64 {
	// The store counts the ledger once. A rebuild keeps the damaged one beside the new one.
	reserved := n.payments.GetDiskUsage() + n.ledger.GetStateBytes()
	if n.replica != nil {
		n.peakLogBytes = max(n.peakLogBytes, n.replica.GetLogBytes())
	}
	return reserved + n.peakLogBytes
}

// getTime returns the monotonic time since the node started.
func (n *node) getTime() time.Duration { return time.Since(n.startTime) }

// sendSignal marks a channel of capacity 1 as ready.
func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
