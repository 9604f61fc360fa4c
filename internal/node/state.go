package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/types"
)

// chainState is a home's ledger and block store. The ledger is never durable ahead of the store.
type chainState struct {
	home     *home.Home
	verifier chain.Verifier
	ledger   *ledger.Ledger
	// logConversionBytes is the free space that the write-ahead log needs when it is opened.
	logConversionBytes int64
	// store is nil during the replay in openStore, whose blocks are durable already.
	store atomic.Pointer[blockstore.Store]
	// payments is set before the first block is executed, unless the node is offline.
	payments atomic.Pointer[payments.Service]
}

// openState opens the ledger. The caller then calls openStore, which brings it up to date.
func openState(ctx context.Context, opened *home.Home, verifier chain.Verifier) (*chainState, error) {
	state := &chainState{home: opened, verifier: verifier}
	var err error
	state.ledger, err = ledger.Open(ledger.Config{
		Directory: opened.GetPath(home.LedgerDirectory), Network: opened.Network, Verifier: sigverify.New(),
		GenesisAccounts: cancelAccountsWithContext(ctx, genesis.ReadAccounts(opened.GetPath(genesis.AccountsFileName), opened.Genesis.Accounts)),
		GenesisCount:    opened.Genesis.Accounts.Count, BeforeFlush: state.syncStore, IsArchive: opened.Config.Storage.Archive,
		OnDamagedSnapshot: func(cause error) {
			newLogger(os.Stderr, opened.Config.Log).Warn("an earlier state of the ledger is damaged and is removed", "cause", cause)
		},
	})
	if err != nil {
		return nil, err
	}
	if err := opened.Epochs.CheckCommit(new(state.ledger.GetLastCommit())); err != nil {
		return nil, errors.Join(err, state.ledger.Close())
	}
	return state, nil
}

// openStateOrPrune migrates the home and calls openState. If either finds the disk full, it prunes blocks and tries again.
func openStateOrPrune(ctx context.Context, opened *home.Home, verifier chain.Verifier, logger *slog.Logger) (*chainState, error) {
	migration := opened.NewMigration(ctx, logger)
	migrateAndOpen := func() (*chainState, error) {
		if err := migration.Run(); err != nil {
			return nil, err
		}
		state, err := openState(ctx, opened, verifier)
		if err == nil {
			state.logConversionBytes = migration.MeasureLogConversion()
		}
		return state, err
	}
	state, err := migrateAndOpen()
	if settings := opened.Config.Storage; !storage.IsDiskFull(err) || settings.Archive {
		return state, err
	} else if pruneErr := migration.FreeDiskSpace(int64(settings.DiskCap), verifier); pruneErr != nil {
		return nil, errors.Join(err, pruneErr)
	}
	return migrateAndOpen()
}

// openStore completes storeConfig from the home and replays the stored blocks into state.
func (s *chainState) openStore(state application.Executor, storeConfig blockstore.Config) (*blockstore.Store, error) {
	storeConfig.FS, storeConfig.Directory, storeConfig.Network = storage.OSFS{}, s.home.GetPath(home.BlocksDirectory), s.home.Network
	storeConfig.DiskCap, storeConfig.Archive = int64(s.home.Config.Storage.DiskCap), s.home.Config.Storage.Archive
	storeConfig.Verifier, storeConfig.MigrationBytes = s.verifier, s.logConversionBytes
	store, err := executor.OpenStore(state, storeConfig)
	if errors.Is(err, ledger.ErrCorrupt) {
		// The operator removes the directory that the error names, and the blocks are intact.
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("open the block store in %s: %w", storeConfig.Directory, err)
	}
	s.store.Store(store)
	return store, nil
}

// buildReplicaConfig returns the configuration of a replica without connections, clients or other goroutines.
func (s *chainState) buildReplicaConfig(store *blockstore.Store, replicated application.Application, peers transport.Transport, logger *slog.Logger) replica.Config {
	settings := &s.home.Config.Consensus
	return replica.Config{
		Network: s.home.Network, Epochs: s.home.Epochs, HasNextKey: s.home.HasNextKey,
		PublicKey: s.home.Key.GetPublicKey(), Signer: s.home.Key, Verifier: s.verifier,
		FS: storage.OSFS{}, Directory: s.home.GetPath(home.SigningDirectory), Store: store, Application: replicated, Transport: peers,
		Listener: replica.NoListener{}, Profiler: replica.NoProfiler{}, Reads: freshness.NoReads{},
		NewWorker: replica.NewInlineWorker, QueueObserverWork: replica.RunWorkInline,
		Markers:     selectMarkerLocation(logger),
		Connections: offlineConnections{}, IsRetired: s.home.IsRetired(),
		UplinkBytesPerSecond: s.home.Config.Peers.UplinkMbit * 1_000_000 / 8,
		Threshold:            chain.Percent(settings.ThresholdPercent), Timing: settings.GetTiming(), Seed: rand.Uint64(), Logger: logger,
		Streaming:   replica.StreamingConfig{IsCoreShared: new(coreSampler).isShared},
		GetWallTime: func() chain.Timestamp { return types.NewTimestamp(time.Now()) },
	}
}

func (s *chainState) syncStore() error {
	if service := s.payments.Load(); service != nil {
		service.SyncSamples()
	}
	if store := s.store.Load(); store != nil {
		return store.SyncWithCertificate()
	}
	return nil
}

// Close closes the ledger first, because its flushes use the store.
func (s *chainState) Close() error {
	err := s.ledger.Close()
	if store := s.store.Load(); store != nil {
		err = errors.Join(err, store.Sync(), store.Close())
	}
	return err
}
