// Package payments connects the ledger, the pool and the block store, and
// implements api.DataBackend on them.
//
// Invariants:
//
//  1. A client sees a block, an outcome or an account only after OnFinality covers its height.
//     Those heights never fall, and every read uses them in every state. The exceptions
//     are early summit proofs and provisional results, which a client uses only after it has verified the proof.
//  2. A node that is catching up or halted serves no balance and no negative result.
//  3. The loop only queues events and appends records. Look-ups, Merkle paths and deliveries run on other goroutines.
//  4. Submit reads no block and no index, so a late or repeated transfer delays no other.
package payments

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/expiry"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/payments/notify"
	"github.com/bulrush-network/bulrush/internal/payments/samplestore"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

const (
	// segmentsPerDiskCap keeps one index file, the unit of pruning, small against the disk cap.
	segmentsPerDiskCap = 128
	// archiveSegmentBytes limits one index file of an archive node.
	archiveSegmentBytes = 8 << 30
	// New blocks are indexed after one to two times indexDelay, when a query needs
	// them, or when they reach maxUnindexedSize, which keeps them inside the block cache.
	indexDelay       = 500 * time.Millisecond
	maxUnindexedSize = cacheCapacity / 2
	// startIndexTimeout limits the time by which the index delays a start.
	startIndexTimeout = 2 * time.Second
)

// Config configures a Service.
type Config struct {
	Network  *chain.Network
	Ledger   *ledger.Ledger
	Verifier chain.Verifier
	// FS and Directory hold the indexes, which are rebuilt from the blocks if they are lost.
	FS        storage.FS
	Directory string
	DiskCap   int64
	// Archive adds the index of each account's transfers, and the samples of its states at ArchiveHeights. A Last of 0 is no limit.
	Archive        bool
	ArchiveHeights chain.HeightRange
	// ReplayHeapLimit is the heap size in bytes above which executing or indexing stored blocks waits for a garbage collection. 0 disables that.
	ReplayHeapLimit uint64
	// Threshold is the threshold that account reads and account histories wait for.
	Threshold chain.Percent
	// GetLimits, if set, returns the limits that the transitions since the node's anchor put on its thresholds.
	GetLimits func() *epochstore.Limits
	// OnPending, if set, is called from any goroutine when the pool becomes non-empty. It must not block.
	OnPending func()
	// OnPendingRead is called from any goroutine when GetPendingRead has risen. It must not block.
	OnPendingRead func()
	// GetSourceHash, if set, identifies the host of a peer.
	GetSourceHash func(transport.PeerID) uint64
	Logger        *slog.Logger
}

// Stats describes a Service. Fields that end in Total only grow.
type Stats struct {
	Pool mempool.Stats
	// TransferIndex maps ids to blocks. AccountIndex is zero unless the node is an archive.
	TransferIndex, AccountIndex blockindex.Stats
	// SealStore and OutcomeStore have only DiskBytes and ErrorCount.
	SealStore, OutcomeStore blockindex.Stats
	// WaiterCount is the number of submitted transfers whose clients wait for a result.
	WaiterCount int
	// CachedTransfers is the size of the block caches.
	CachedTransfers int
	// FinalTotal, ExpiredTotal, UnknownTotal and RefusedTotals count the delivered results.
	FinalTotal, ExpiredTotal, UnknownTotal uint64
	RefusedTotals                          map[api.Reason]uint64
}

// Service is the payments side of a node. Use it in this order: New, executor.OpenStore
// with GetApplication, Start, any other method, Close.
type Service struct {
	config           Config
	pool             *mempool.Pool
	application      application.Application
	waiters          *waiterSet
	proofSubscribers proofSubscribers
	redirects        *redirector
	// recentBlocks is filled by the loop and loadedBlocks by queries, so a scan does not evict new blocks.
	recentBlocks, loadedBlocks blockCache
	// speculatedBlocks has the last blocks of OnSpeculation, by height. Only the executing goroutine uses it.
	speculatedBlocks [maxQueuedSpeculations]*orderedBlock
	// replayHeapMutex blocks all indexers during a collection of limitReplayHeap, which would count their allocations as live.
	replayHeapMutex sync.Mutex

	store                       *blockstore.Store
	transferIndex, accountIndex *blockindex.Index
	expiryProver                *expiry.Prover
	// sealStore has the seals, and outcomeStore the outcome trees of the latest large blocks.
	sealStore, outcomeStore *chunkstore.Store
	// sampleStore is nil unless the node is an archive. sampleWriter takes the blocks of Execute.
	sampleStore  *samplestore.Store
	sampleWriter *samplestore.Writer
	// damagedStartHeights has as keys the heights of the stored states from which a rebuild fails.
	damagedStartHeights sync.Map
	// prunedGaps are the gaps of the block store at the last pruning of those two.
	prunedGaps  atomic.Pointer[chain.HeightRanges]
	settlements *settlementQueue
	// unindexedSize is the cache size of the blocks since the last notifyIndexes.
	unindexedSize atomic.Int64
	// storeChanged is broadcast when the store's last commit has risen.
	storeChanged notify.Broadcaster

	report atomic.Pointer[report]
	// reportChanged is broadcast after each change of report.
	reportChanged notify.Broadcaster
	reportMutex   sync.Mutex

	// readSequence counts the calls of WaitForNewBlocks, and openReadCount those that have not returned.
	readSequence  atomic.Uint64
	openReadCount atomic.Int64
}

// report is what the replica has told this service. A published value is immutable.
type report struct {
	// uncappedHeights refers to the set that signed each proof, and heights to the node's anchor, through limits.
	// They are equal up to the network threshold. limits may be nil.
	heights, uncappedHeights chain.FinalHeights
	limits                   *epochstore.Limits

	certificates chain.CertificateTable
	// summits holds the recent summit proofs, in ascending order of height.
	summits []*heldSummit
	// earlySummits holds the last proofs of OnEarlyProof whose heights are not reported.
	earlySummits []*heldSummit
	// refusalReason is empty while the node takes transfers.
	refusalReason api.Reason
	continuity    replica.Continuity
	// lostHeight is the height at which the node caught up after a loss of data, or 0. It may have reported
	// the blocks up to it at any threshold, but has regained only the network threshold for certain.
	lostHeight chain.Height
	// confirmedReadSequence is the highest argument of ConfirmReads.
	confirmedReadSequence uint64
	// hasLastBlock is set if governance has halted the chain and heights covers all its blocks, so no read can be outdated.
	hasLastBlock bool
	// isClosed is set once the store and the ledger may be closed.
	isClosed bool
}

// getUnavailableReason returns why the node does not follow the chain, or "".
func (r *report) getUnavailableReason() api.Reason {
	if r.continuity != replica.ContinuityVerified || r.refusalReason == api.ReasonCatchingUp || r.refusalReason == api.ReasonHalted {
		return cmp.Or(r.refusalReason, api.ReasonCatchingUp)
	}
	return ""
}

// checkReadable returns an *api.UnavailableError if the node must not serve reads.
func (r *report) checkReadable() error {
	if r.hasLastBlock {
		return nil
	}
	return r.checkFollowing()
}

// checkFollowing returns an *api.UnavailableError if a wait for a later block would be futile.
func (r *report) checkFollowing() error {
	if reason := r.getUnavailableReason(); reason != "" {
		return &api.UnavailableError{Reason: reason}
	}
	return nil
}

var (
	_ api.DataBackend     = (*Service)(nil)
	_ blockstore.Observer = (*Service)(nil)
)

// New returns a service that is catching up until OnContinuity and OnState say otherwise.
func New(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Threshold == 0 {
		config.Threshold = chain.NetworkThreshold
	}
	service := &Service{config: config, redirects: newRedirector(time.Duration(config.Network.Parameters.GetExpiryWindowSeconds()) * time.Second)}
	service.pool = mempool.New(mempool.Config{
		Network: config.Network, Ledger: config.Ledger, Verifier: config.Verifier,
		Budget: mempool.NewBudget(time.Now), OnPending: config.OnPending,
	})
	service.recentBlocks.minBlockCount = minCachedBlocks
	config.Ledger.SetVerifiedFunc(service.pool.FindVerified)
	service.pool.SetSourceHashFunc(config.GetSourceHash)
	service.application = &paymentApplication{Executor: config.Ledger, Pool: service.pool, service: service}
	service.report.Store(&report{refusalReason: api.ReasonCatchingUp})
	service.waiters = newWaiterSet(service.report.Load)
	service.settlements = newSettlementQueue(service.settleTransfers)
	service.openChunkStores()
	service.openSampleStore()
	return service
}

// GetApplication returns the ledger and the pool, for the block store and the replica.
func (s *Service) GetApplication() application.Application { return s.application }

// Start opens the indexes over store and starts the background goroutines.
func (s *Service) Start(store *blockstore.Store) (err error) {
	s.store, s.expiryProver = store, expiry.NewProver(s.config.Network, s.config.Ledger, store, s.sealStore)
	if s.transferIndex, err = s.openIndex("transfers", s.visitIDs); err != nil {
		return err
	}
	if err := s.removeNonceFiles(); err != nil {
		return errors.Join(err, s.Close())
	}
	if s.config.Archive {
		if s.accountIndex, err = s.openIndex("accounts", s.visitAddresses); err != nil {
			return errors.Join(err, s.Close())
		}
	} else if err := s.removeArchiveFiles(); err != nil {
		return errors.Join(err, s.Close())
	}
	s.pruneChunkStores()
	s.waiters.startDispatcher()
	// The index reads its last blocks again. Until then a resend of one of their transfers would have to wait.
	ctx, cancel := context.WithTimeout(context.Background(), startIndexTimeout)
	defer cancel()
	_ = s.waitUntilIndexed(ctx, s.transferIndex, store.GetLastCommit().Height) // After the timeout, such resends wait.
	return nil
}

// removeNonceFiles deletes what releases with nonces kept beside the indexes, which would stay outside the disk cap.
func (s *Service) removeNonceFiles() error {
	fileSystem, directory := s.config.FS, s.config.Directory
	for _, err := range [...]error{
		storage.RemoveFiles(fileSystem, filepath.Join(directory, "nonces")),
		fileSystem.Remove(filepath.Join(directory, "accepted")), fileSystem.Remove(filepath.Join(directory, "accepted-state")),
	} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *Service) openIndex(name string, visitKeys func(chain.Height, func(*blockindex.Key)) error) (*blockindex.Index, error) {
	maxSegmentBytes := s.config.DiskCap / segmentsPerDiskCap
	if s.config.Archive || s.config.DiskCap <= 0 {
		maxSegmentBytes = archiveSegmentBytes
	}
	visitKeysWithHeapLimit := func(height chain.Height, visit func(*blockindex.Key)) error {
		if s.recentBlocks.getBlock(height) == nil {
			s.limitReplayHeap()
		}
		return visitKeys(height, visit)
	}
	return blockindex.Open(blockindex.Config{
		FS: s.config.FS, Directory: filepath.Join(s.config.Directory, name), ChainID: s.config.Network.ChainID,
		ListRanges: s.store.ListRanges, VisitKeys: visitKeysWithHeapLimit, MayBeReplaced: s.store.OverlapsUnprovenBlocks,
		MaxSegmentBytes: maxSegmentBytes, IsArchived: s.store.OverlapsArchive, Logger: s.config.Logger,
	})
}

func (s *Service) forEachIndex(visit func(index *blockindex.Index)) {
	for _, index := range [...]*blockindex.Index{s.transferIndex, s.accountIndex} {
		if index != nil {
			visit(index)
		}
	}
}

// HasIndexGap reports whether an index lacks earlier blocks of the store, so that a look-up or a history can fail.
func (s *Service) HasIndexGap() (hasGap bool) {
	s.forEachIndex(func(index *blockindex.Index) { hasGap = hasGap || index.HasGap() })
	return hasGap
}

// Close responds to every waiting client with unknown and closes the indexes. It
// must precede the closing of the store and the ledger.
func (s *Service) Close() (err error) {
	s.updateReport(func(next *report) { next.refusalReason, next.isClosed = api.ReasonHalted, true })
	s.waiters.stopDispatcher()
	s.settlements.stopWorkers()
	if s.expiryProver != nil {
		s.expiryProver.Close()
	}
	s.sealStore.Close()
	s.outcomeStore.Close()
	if s.sampleWriter != nil {
		s.sampleWriter.Close()
	}
	s.forEachIndex(func(index *blockindex.Index) { err = errors.Join(err, index.Close()) })
	return err
}

// GetDiskUsage returns the size of the indexes, for blockstore.Config.ReservedBytes. It does not block.
// Before Start it is 0, and MeasureIndexFiles applies.
func (s *Service) GetDiskUsage() (size int64) {
	if s.store != nil {
		size = s.sealStore.GetDiskUsage() + s.outcomeStore.GetDiskUsage()
	}
	s.forEachIndex(func(index *blockindex.Index) { size += index.GetStats().DiskBytes })
	return size
}

// GetStats returns the current Stats. It is safe for concurrent use after Start.
func (s *Service) GetStats() Stats {
	stats := s.waiters.getStats()
	stats.Pool, stats.TransferIndex = s.pool.GetStats(), s.transferIndex.GetStats()
	stats.SealStore, stats.OutcomeStore = getChunkStoreStats(s.sealStore), getChunkStoreStats(s.outcomeStore)
	stats.CachedTransfers = s.recentBlocks.getSize() + s.loadedBlocks.getSize()
	if s.accountIndex != nil {
		stats.AccountIndex = s.accountIndex.GetStats()
	}
	return stats
}

// paymentApplication tells the pool and the waiters about each executed block.
type paymentApplication struct {
	application.Executor
	application.Pool
	service *Service
}

// Execute implements application.Executor.
func (a *paymentApplication) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	if isReplay := a.service.store == nil; isReplay {
		a.service.limitReplayHeap()
	}
	sealStart := transfer.GetSealEnd(new(a.service.config.Ledger.GetLastCommit()))
	commit, outcomes, err := a.Executor.Execute(block, payload)
	if err != nil {
		return commit, nil, err
	}
	speculated := &a.service.speculatedBlocks[commit.Height%maxQueuedSpeculations]
	ordered := *speculated
	if *speculated = nil; ordered == nil || ordered.header.Commit != commit {
		ordered = a.service.buildOrderedBlock(block, commit, payload.(*ledger.Payload), outcomes)
		if a.service.pool.HasPending() {
			ordered.tree = a.service.config.Ledger.TakeOutcomeTree()
		}
	}
	a.service.recentBlocks.putBlock(ordered)
	a.service.storeRecords(ordered, sealStart)
	a.service.storeSamples(&commit)
	return commit, outcomes, nil
}

// PublishExecution implements application.Executor. The cache always has its last block.
func (a *paymentApplication) PublishExecution(commit *chain.Commit, payload application.Payload, outcomes []byte) {
	removals := a.service.pool.RemoveExecuted(commit, payload.(*ledger.Payload), outcomes)
	a.service.waiters.queueRemovals(commit.Height, a.service.recentBlocks.getBlock(commit.Height), removals)
}

// OnAppend implements blockstore.Observer. It postpones indexing, because the time
// just after an execution is when the next round needs the processor.
func (s *Service) OnAppend(record *blockstore.Record) {
	s.storeChanged.Broadcast()
	size := int64(len(record.Outcomes) + blockOverhead)
	switch total := s.unindexedSize.Add(size); {
	case total >= maxUnindexedSize:
		s.notifyIndexes()
	case total == size:
		time.AfterFunc(indexDelay+rand.N(indexDelay), s.notifyIndexes)
	}
}

func (s *Service) notifyIndexes() {
	s.unindexedSize.Store(0)
	s.forEachIndex((*blockindex.Index).NotifyChanged)
	s.pruneChunkStores()
}

// OnRestore implements blockstore.Observer.
func (s *Service) OnRestore(commit chain.Commit) {
	s.storeChanged.Broadcast()
	s.waiters.queueRemovals(commit.Height, nil, s.pool.RemoveRestored(&commit))
	s.notifyIndexes()
}

func (s *Service) updateReport(update func(next *report)) {
	s.reportMutex.Lock()
	next := *s.report.Load()
	update(&next)
	next.hasLastBlock = s.config.Network.GetLatest().IsHaltedAt(next.heights[chain.NetworkThreshold]) && !next.isClosed
	s.report.Store(&next)
	s.reportMutex.Unlock()
	s.reportChanged.Broadcast()
}

// OnFinality implements a part of replica.Listener. The store must hold every block that heights covers.
func (s *Service) OnFinality(heights *chain.FinalHeights) {
	s.updateReport(func(next *report) {
		for threshold, height := range heights {
			next.uncappedHeights[threshold] = max(next.uncappedHeights[threshold], height)
		}
		s.applyLimits(next)
		next.earlySummits = slices.DeleteFunc(slices.Clone(next.earlySummits), func(held *heldSummit) bool {
			return held.proof.Commit.Height <= next.heights[1]
		})
	})
	s.waiters.notifyFinality()
}

// SetLostHeight gives the height at which an earlier process caught up after a loss of data.
func (s *Service) SetLostHeight(height chain.Height) {
	s.updateReport(func(next *report) { next.lostHeight = height })
}

// OnContinuity implements a part of replica.Listener.
func (s *Service) OnContinuity(continuity replica.Continuity) {
	s.updateReport(func(next *report) {
		if next.continuity.IsLost() {
			next.lostHeight = max(next.lostHeight, next.heights[chain.NetworkThreshold])
		}
		next.continuity = continuity
	})
}

// OnCertificate implements a part of replica.Listener.
func (s *Service) OnCertificate(certificate *chain.Certificate) {
	hasNewLimits := false
	s.updateReport(func(next *report) {
		hasNewLimits = s.applyLimits(next)
		if latest := next.certificates[0]; latest != nil && latest.Headers[0].Body.Era < certificate.Headers[0].Body.Era {
			next.certificates.CloneCertificates()
		}
		next.certificates.AddCertificate(certificate, certificate.GetThreshold(s.config.Network.GetValidatorsAt(certificate.Commit.Height)))
		next.dropOldSummits(s.store, certificate.Commit.Height)
	})
	if hasNewLimits {
		s.waiters.notifyFinality()
	}
}

// OnState implements a part of replica.Listener.
func (s *Service) OnState(state replica.State) {
	s.updateReport(func(next *report) {
		switch state {
		case replica.StateVoting, replica.StateObserving:
			next.refusalReason = ""
		case replica.StateNoQuorum:
			next.refusalReason = api.ReasonNoQuorum
		case replica.StateCatchingUp:
			next.refusalReason = api.ReasonCatchingUp
		default:
			next.refusalReason = api.ReasonHalted
		}
	})
}
