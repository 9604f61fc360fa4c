// Package ledger executes transfers and stores the accounts.
//
// The state is an immutable base in mapped files plus in-memory overlays with
// the accounts that changed since. A background flush merges an overlay and the
// base into a new state file; the state file of a snapshot height is the
// snapshot. There is no redo log, because the block store re-executes the blocks
// above the base after a restart.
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
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

var (
	// ErrClosed reports the use of a closed Ledger.
	ErrClosed = errors.New("ledger is closed")
	// ErrCorrupt reports local files that are damaged or belong to another chain.
	ErrCorrupt = errors.New("ledger files are corrupt")
)

// Account is an address and its balance.
type Account = genesis.Account

// Config configures a Ledger.
type Config struct {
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
}

// limits are the constants of the store. Tests use smaller values.
type limits struct {
	// chunkSize and maxAccounts affect commits, so all nodes must agree on them.
	chunkSize   int
	maxAccounts AccountIndex
	// writeSize is the multiple of chunkSize in which whole files are written.
	writeSize int
	// An overlay is flushed when it reaches one of these. The first bounds memory; the others bound replay.
	overlayWeight, overlayEntries, overlayBlocks int
	// A flush that is not urgent starts after a random delay of up to
	// maxFlushDelay, so that nodes that share a disk write at different times,
	// and pauses for chunkPause after each chunk.
	maxFlushDelay, chunkPause time.Duration
}

func getDefaultLimits() limits {
	return limits{
		chunkSize: 512 << 10, maxAccounts: genesis.MaxAccounts, writeSize: hugePageSize,
		overlayWeight: 400_000, overlayEntries: 1_000_000, overlayBlocks: 4096,
		maxFlushDelay: 12 * time.Second, chunkPause: 20 * time.Millisecond,
	}
}

// Ledger implements application.Executor. Execute, Speculate, TakeOutcomeTree, VerifyOutcomes, Flush,
// BeginRestore, the restorer and Close belong to one goroutine; all other methods are safe for concurrent use.
type Ledger struct {
	config    Config
	limits    limits
	directory *directory
	catalog   *catalog

	// tableLock guards table and every access to mapped memory. No slice of a
	// mapping is used after the lock is released, except by the flush that will unmap it.
	tableLock sync.RWMutex
	table     accountTable

	lastCommit atomic.Pointer[chain.Commit]
	// checkpointSnapshotHeight is Commit.SnapshotHeight at the last checkpoint.
	checkpointSnapshotHeight chain.Height
	outcomeTree              transfer.Tree
	leafIDs                  []chain.Hash
	leafOutcomes             []transfer.Outcome
	flushes                  []*flush
	flushContext             context.Context
	cancelFlushes            context.CancelFunc
	// speculated is a chain of blocks that starts after the last executed one.
	speculated []*blockResult
	// spareResult, if not nil, provides the memory of the next result.
	spareResult *blockResult
	// failure is the error that stopped execution.
	failure error

	flushCount, flushedBytes, flushWaitTime atomic.Int64
}

var _ application.Executor = (*Ledger)(nil)

// Open loads the newest durable state and checks it against its hashes. If the
// directory holds none, Open creates the genesis state atomically.
func Open(config Config) (*Ledger, error) {
	return openLedger(config, getDefaultLimits(), nil)
}

func openLedger(config Config, limits limits, hook operationHook) (*Ledger, error) {
	directory, err := openDirectory(config.Directory, hook)
	if err != nil {
		return nil, err
	}
	l := &Ledger{config: config, limits: limits, directory: directory}
	base, err := l.recoverBase()
	if errors.Is(err, ErrCorrupt) {
		return nil, fmt.Errorf("%w; remove the directory %s to rebuild the ledger from genesis and peers", err, config.Directory)
	} else if err != nil {
		return nil, fmt.Errorf("open ledger %s: %w", config.Directory, err)
	}
	l.flushContext, l.cancelFlushes = context.WithCancel(context.Background())
	l.resetState(base)
	return l, nil
}

func (l *Ledger) recoverBase() (base *baseState, err error) {
	if l.catalog, err = loadCatalog(l.directory, l.config.Network, l.limits.chunkSize); err != nil {
		return nil, err
	}
	if newest := l.catalog.getNewest(); newest == nil {
		base, err = l.createGenesisBase()
	} else {
		base, err = l.loadVerifiedBase(newest)
	}
	if err != nil {
		return nil, err
	}
	if err := l.catalog.addState(base.manifest); err != nil {
		base.releaseMappings(nil)
		return nil, err
	}
	return base, nil
}

// resetState makes base the whole state. No flush may be in progress.
func (l *Ledger) resetState(base *baseState) {
	l.tableLock.Lock()
	previous := l.table.base
	l.table = newAccountTable(base)
	l.lastCommit.Store(&base.manifest.commit)
	l.tableLock.Unlock()
	l.checkpointSnapshotHeight = base.manifest.checkpointSnapshotHeight
	l.discardSpeculation(0)
	previous.releaseMappings(base)
}

// Close abandons the flushes in progress and unmaps the files. It writes
// nothing: the next Open returns the last durable commit.
func (l *Ledger) Close() error {
	l.cancelFlushes()
	var flushError error
	for _, flush := range l.flushes {
		if <-flush.done; !errors.Is(flush.err, context.Canceled) {
			flushError = flush.err
		}
	}
	l.flushes, l.failure = nil, ErrClosed
	l.tableLock.Lock()
	defer l.tableLock.Unlock()
	l.table.base.releaseMappings(nil)
	l.table = accountTable{}
	return flushError
}

// GetLastCommit returns the commit of the last executed block.
func (l *Ledger) GetLastCommit() chain.Commit { return *l.lastCommit.Load() }

// GetRetainedHeight returns the height above which blocks must be kept.
func (l *Ledger) GetRetainedHeight() chain.Height { return l.catalog.getRetainedHeight() }

// GetDiskUsage returns an upper bound on the size of the files, including one more state file.
func (l *Ledger) GetDiskUsage() int64 {
	l.tableLock.RLock()
	accountCount := l.table.accountCount
	l.tableLock.RUnlock()
	return l.catalog.getDiskUsage(accountCount)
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
		DurableHeight: l.catalog.getNewest().commit.Height, FlushCount: l.flushCount.Load(),
		FlushedBytes: l.flushedBytes.Load(), FlushWaitTime: time.Duration(l.flushWaitTime.Load()),
	}
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	stats.AccountCount, stats.PendingFlushes = uint64(l.table.accountCount), max(0, len(l.table.overlays)-1)
	for _, overlay := range l.table.overlays {
		stats.OverlayAccounts += overlay.records.count
	}
	return stats
}
