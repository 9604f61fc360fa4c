package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// ErrClosed reports the use of a closed Ledger.
var ErrClosed = errors.New("ledger is closed")

// Account is an address and its balance.
type Account = genesis.Account

// Config configures a Ledger.
type Config struct {
	// FS is storage.OSFS if it is nil.
	FS storage.FS
	// Directory holds the files. The caller must prevent two processes from opening it.
	Directory string
	Network   *chain.Network
	// Verifier checks the signatures in ValidatePayload.
	Verifier chain.Verifier
	// GenesisAccounts yields GenesisCount accounts. It is read only if Directory holds no state.
	GenesisAccounts iter.Seq2[Account, error]
	// GenesisCount is always required, because accounts from that index on may have a locked balance.
	GenesisCount uint64
	// BeforeFlush, if set, must make every stored block durable. It runs on a
	// background goroutine for which Execute may be waiting.
	BeforeFlush func() error
	// OnDamagedSnapshot, if set, makes Open remove a damaged state below the newest one instead of
	// failing, and learns the cause. Such a state only serves peers.
	OnDamagedSnapshot func(cause error)
	// IsArchive keeps the first snapshot of each day, for ProveAccountAt.
	IsArchive bool
	// IsSynchronous makes Execute wait for each flush that it starts, so that a simulation is
	// deterministic. A node must not set it.
	IsSynchronous bool
}

// limits are the constants of the store. Tests use smaller values.
type limits struct {
	// chunkSize and maxAccounts affect commits, so all nodes must agree on them.
	chunkSize   int
	maxAccounts AccountIndex
	// shardBits is geometry.shardBits, and stampBlocks is the period of a changeStamp. Both are part
	// of the stored format.
	shardBits   uint8
	stampBlocks chain.Height
	// A shard's base is rewritten when its deltas have about deltaPercent as many entries.
	deltaPercent int
	// mergeRatio is explained at runMerge.
	mergeRatio int
	// sortAccounts is the number of index entries that are sorted in memory at once.
	sortAccounts AccountIndex
	// maxPatchSize is the size up to which a restore keeps the difference of a chunk in memory.
	maxPatchSize int
	// An overlay is flushed when it reaches one of these. The first bounds memory; the others bound replay.
	overlayWeight, overlayEntries, overlayBlocks int
	// An early flush shortens the replay where that is cheap. It needs minEarlyFlushEntries, and one entry for each
	// earlyFlushBytesPerEntry of the recent changes, which it writes again. 0 entries disable it.
	minEarlyFlushEntries, earlyFlushBytesPerEntry int
	// minStoredRunSize is the size from which a run of the recent changes leaves the heap. 0 means never.
	minStoredRunSize int
	// maxFlushJitter is pacer.maxJitter.
	maxFlushJitter time.Duration
}

// journal/decisions/account-store.md has the measurements behind these values.
func getDefaultLimits() limits {
	return limits{
		chunkSize: 512 << 10, maxAccounts: genesis.MaxAccounts, shardBits: 20, stampBlocks: 1024,
		deltaPercent: 25, mergeRatio: 3, sortAccounts: 1 << 20, maxPatchSize: 32 << 10,
		overlayWeight: 400_000, overlayEntries: 1_000_000, overlayBlocks: 4096,
		minEarlyFlushEntries: 100_000, earlyFlushBytesPerEntry: 64,
		minStoredRunSize: 32 << 10, maxFlushJitter: 30 * time.Millisecond,
	}
}

func (l *limits) getGeometry(accountCount AccountIndex) geometry {
	return geometry{accountCount: accountCount, chunkSize: l.chunkSize, shardBits: l.shardBits}
}

// Ledger implements application.Executor. Execute, Speculate, TakeOutcomeTree, Flush,
// BeginRestore, the restorer and Close belong to one goroutine; all other methods are safe for concurrent use.
type Ledger struct {
	config Config
	limits limits
	store  *store
	// findVerified is nil unless SetVerifiedFunc was called.
	findVerified func([]Entry) []bool
	// damage is the first ErrCorrupt.
	damage atomic.Pointer[error]
	// unwrittenSnapshot is the snapshot that the running flush has hashed, or nil.
	unwrittenSnapshot atomic.Pointer[stateView]
	// spareChunk, if not nil, is memory for the next chunk that a peer requests.
	spareChunk atomic.Pointer[[]byte]

	addressSets addressSetCache
	// savedAddressCount is that of the address set file. It belongs to the goroutine that adds states.
	savedAddressCount AccountIndex
	addressKeys       addressKeyCache
	subtrees          accountproof.SubtreeCache
	// activationLock guards activation, which caches the result of getActivationManifest.
	activationLock sync.Mutex
	activation     *manifest

	// tableLock guards table, and keeps the files of its layout mapped.
	tableLock sync.RWMutex
	table     accountTable

	lastCommit atomic.Pointer[chain.Commit]
	// checkpointSnapshotHeight is Commit.SnapshotHeight at the last checkpoint.
	checkpointSnapshotHeight chain.Height
	outcomeTree              transfer.Tree
	viewMemory               viewMemory
	refresher                cacheRefresher
	preload                  preloadState
	refiller                 cacheRefiller
	flushes                  []*flush
	flushContext             context.Context
	cancelFlushes            context.CancelFunc
	// speculated is a chain of blocks that starts after the last executed one.
	speculated []*blockResult
	// spareResults provide the memory of the next results.
	spareResults []*blockResult
	// failure is the error that stopped execution.
	failure error

	flushCount, flushWaitTime atomic.Int64
}

var _ application.Executor = (*Ledger)(nil)

// Open loads the newest durable state, without reading its accounts. It migrates the files of an
// earlier release. If the directory holds no state, Open creates the genesis state atomically.
func Open(config Config) (*Ledger, error) { return openLedger(config, getDefaultLimits()) }

func openLedger(config Config, limits limits) (*Ledger, error) {
	if count := config.GenesisCount; count == 0 || count > uint64(limits.maxAccounts) {
		return nil, fmt.Errorf("genesis has %d accounts, expected 1 to %d", count, limits.maxAccounts)
	}
	if config.FS == nil {
		config.FS = storage.OSFS{}
	}
	l := &Ledger{config: config, limits: limits, store: newStore(&config, limits)}
	l.addressSets.sets = map[AccountIndex]*cachedAddressSet{}
	if err := l.detectDamage(l.recoverStore); err != nil {
		l.store.closeStore()
		return nil, fmt.Errorf("open ledger %s: %w", config.Directory, err)
	}
	l.flushContext, l.cancelFlushes = context.WithCancel(context.Background())
	l.startPreload()
	return l, nil
}

func (l *Ledger) recoverStore() error {
	if err := l.store.loadStates(l.config.OnDamagedSnapshot); err != nil {
		return err
	}
	if err := l.store.migrateVersion1(); err != nil {
		return err
	}
	if l.store.catalog.getNewest() == nil {
		if err := l.store.createGenesisState(&l.config); err != nil {
			return err
		}
	}
	newest := l.store.catalog.getNewest()
	l.loadAddressSet()
	if newest.getHeight() == 0 && l.config.Network.Parameters.Rules >= chain.RulesVersion2 {
		// The first block needs this result, which takes seconds for 100 million accounts.
		if _, err := l.getActivationManifest(newest.manifest); err != nil {
			return err
		}
		if err := l.saveAddressSet(newest.manifest.accountCount); err != nil {
			return err
		}
	}
	return l.resetState(newest)
}

// resetState makes state the whole state. No flush may be in progress.
func (l *Ledger) resetState(state *storedState) error {
	table, err := loadAccountTable(state, l.storeRun)
	if err != nil {
		return err
	}
	l.tableLock.Lock()
	l.table = table
	l.lastCommit.Store(&state.manifest.commit)
	l.tableLock.Unlock()
	l.checkpointSnapshotHeight = state.manifest.checkpointSnapshotHeight
	l.discardSpeculation(0)
	return nil
}

// Close abandons the flushes in progress and unmaps the files. It writes
// nothing: the next Open returns the last durable commit.
func (l *Ledger) Close() error {
	l.cancelFlushes()
	var flushError error
	for _, flush := range l.flushes {
		<-flush.done
		if !errors.Is(flush.err, context.Canceled) {
			flushError = flush.err
		}
	}
	l.flushes, l.failure = nil, ErrClosed
	l.tableLock.Lock()
	l.table = accountTable{}
	l.tableLock.Unlock()
	l.store.closeStore()
	return flushError
}

// GetLastCommit returns the commit of the last executed block.
func (l *Ledger) GetLastCommit() chain.Commit { return *l.lastCommit.Load() }

// GetRetainedHeight returns the height above which blocks must be kept.
func (l *Ledger) GetRetainedHeight() chain.Height { return l.store.catalog.getRetainedHeight() }

// GetDiskUsage returns an upper bound on the size of the files, including those of the next flush.
func (l *Ledger) GetDiskUsage() int64 { return l.GetStateBytes() + l.store.restoreBytes.Load() }

// GetStateBytes is GetDiskUsage without the space that a restore has reserved.
func (l *Ledger) GetStateBytes() int64 {
	l.tableLock.RLock()
	accountCount, attachedBytes := l.table.accountCount, getLevelBytes(l.table.recent)
	if !l.table.isClosed() {
		attachedBytes += int(replay.GetMaxSize(l.table.replaySet.Len()))
	}
	l.tableLock.RUnlock()
	return l.store.getDiskUsage(accountCount) + l.store.getAttachmentsSize(attachedBytes) + l.store.storedRunBytes.Load()
}

// Stats describes the store at one moment.
type Stats struct {
	AccountCount uint64
	// DurableHeight is the height that a restart would return to.
	DurableHeight chain.Height
	// OverlayAccounts is the number of account states held in memory.
	OverlayAccounts int
	PendingFlushes  int
	FlushCount      int64
	FlushedBytes    int64
	// FlushWaitTime is the total time for which execution waited for a flush.
	FlushWaitTime time.Duration
}

// GetStats returns the current Stats.
func (l *Ledger) GetStats() Stats {
	stats := Stats{
		DurableHeight: l.store.catalog.getNewest().getHeight(), FlushCount: l.flushCount.Load(),
		FlushedBytes: l.store.writtenBytes.Load(), FlushWaitTime: time.Duration(l.flushWaitTime.Load()),
	}
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	stats.AccountCount, stats.PendingFlushes = uint64(l.table.accountCount), max(0, len(l.table.overlays)-1)
	for _, overlay := range l.table.overlays {
		stats.OverlayAccounts += overlay.records.count
	}
	return stats
}
