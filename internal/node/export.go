package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

// SealFileSuffix follows the path of an export in the path of its last seal.
const SealFileSuffix = ".seal"

// ExportAccounts writes the balances of a stopped node to a new CSV file. It needs no peer, so it works on a halted network.
// A draft has the blocks that the node knows to be final. Any other export also has those
// that its validator can have helped to make final elsewhere, and retires the home before the file exists.
func ExportAccounts(homeDirectory, outputPath string, isDraft bool) (summary genesis.Export, err error) {
	if _, err := os.Stat(outputPath); !errors.Is(err, fs.ErrNotExist) {
		return summary, errors.Join(err, fmt.Errorf("%s already exists", outputPath))
	}
	if err := home.CheckOwner(homeDirectory, os.Geteuid()); err != nil {
		return summary, err
	}
	opened, err := home.Open(homeDirectory)
	if err != nil {
		return summary, err
	}
	defer opened.Close()
	// An export deletes no block.
	opened.Config.Storage.DiskCap = 0
	logger := newLogger(os.Stderr, opened.Config.Log)
	state, err := openStateOrPrune(context.Background(), opened, sigverify.New(), logger)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	end, err := recoverFinalBlocks(state, logger, isDraft)
	if err != nil {
		return summary, err
	}
	exported, err := executeSupportedBlocks(state, end.Blocks)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, exported.Close()) }()
	accounts, err := genesis.SummarizeAccounts(exported.ledger.StreamAccounts())
	if err != nil {
		return summary, err
	}
	if expected := opened.Genesis.Accounts.Supply; accounts.Supply != expected {
		return summary, fmt.Errorf("the balances sum to %d, but the genesis supply is %d", accounts.Supply, expected)
	}
	commit, chainID := exported.ledger.GetLastCommit(), opened.Network.ChainID
	summary = genesis.Export{
		ChainName: opened.Genesis.ChainName, ChainID: chainID,
		Height: commit.Height, CommitHash: commit.ComputeHash(), Accounts: accounts, IsDraft: isDraft,
	}
	if !isDraft {
		summary.Retirement = genesis.Retirement{
			ChainID: chainID, Key: opened.Key.GetPublicKey(), Era: end.Era, Weight: end.Weight, TotalWeight: end.TotalWeight,
			PreviousWeight: end.PreviousWeight, PreviousTotalWeight: end.PreviousTotalWeight,
		}
		summary.LeaseEra, summary.FinalHeight = end.LeaseEra, exported.store.GetLastCommit().Height
		summary.SetAncestors(exported.listAncestors())
		summary.SetNextWeights(end.NextWeights)
	}
	// A draft has no seal, because its chain can still order transfers.
	if commit.IsExtended && !isDraft {
		if summary.SealRoot, err = exported.writeLastSeal(outputPath+SealFileSuffix, opened.Network); err != nil {
			return summary, err
		}
	}
	return summary, fileio.WriteAtomically(outputPath, func(writer io.Writer) error {
		if err := genesis.WriteExport(writer, &summary, exported.ledger.StreamAccounts()); err != nil || isDraft {
			return err
		}
		return opened.RetireSigning()
	})
}

// recoverFinalBlocks executes the stored blocks, and then the final blocks that
// only the write-ahead log holds after a crash. The replica is never advanced, so it signs nothing.
// It fails if the home shows a final block that the node can no longer execute. The result is empty if isDraft is set.
func recoverFinalBlocks(state *chainState, logger *slog.Logger, isDraft bool) (end *replica.ChainEnd, err error) {
	store, err := state.openStore(state.ledger, blockstore.Config{Logger: logger})
	if err != nil {
		return nil, err
	}
	if err := checkLog(state.home, store.GetLastCommit().Height); err != nil {
		return nil, errors.Join(err, checkKnownHeight(state.home, store))
	}
	recovered, err := replica.Open(state.buildReplicaConfig(store, executorOnly{Executor: state.ledger}, offlineTransport{}, slog.New(slog.DiscardHandler)), 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, recovered.Close()) }()
	if err := cmp.Or(checkKnownHeight(state.home, store), checkRecoveredHeight(recovered, store)); err != nil || isDraft {
		return new(replica.ChainEnd), err
	}
	if end, err = recovered.FindChainEnd(); err != nil {
		return nil, fmt.Errorf("%w; export from another node", err)
	}
	if end.HasLostHeights && !state.home.IsSigningStateDiscarded() {
		return nil, fmt.Errorf("the home has lost data or is a copy, and has not caught up since, so it may lack final blocks above height %d; "+
			"export from another node, or run `bulrush discard-signing-state` first to omit them. "+
			"If a validator's home was only moved, run `bulrush confirm-moved-home` instead", store.GetLastCommit().Height)
	}
	return end, nil
}

// checkRecoveredHeight fails if the log or the epochs show a final block above the last commit of store, or if that commit is unproven.
func checkRecoveredHeight(recovered *replica.Replica, store *blockstore.Store) error {
	switch executedHeight := store.GetLastCommit().Height; {
	// The next case has the remedy for a later certificate.
	case executedHeight < recovered.GetLoggedFinalHeight() && recovered.GetCheckpointHeight() <= recovered.GetLoggedFinalHeight():
		return fmt.Errorf("the node had finalized height %d, but its accounts and blocks now end at height %d; "+
			"export from another node, or run `bulrush discard-signing-state` first to omit those final blocks",
			recovered.GetLoggedFinalHeight(), executedHeight)
	case executedHeight < recovered.GetCheckpointHeight():
		return fmt.Errorf("the home holds the certificate of height %d, but its accounts and blocks now end at height %d; "+
			"export from another node, or start this one so that it fetches the missing blocks", recovered.GetCheckpointHeight(), executedHeight)
	case store.GetAnchoredHeight() < executedHeight:
		return fmt.Errorf("the accounts end at block %d, which an earlier release stored and no certificate proves; "+
			"export from another node, or start this one so that it fetches the proof", executedHeight)
	}
	return nil
}

// checkKnownHeight fails if store shows a final or imported block above its last commit.
func checkKnownHeight(opened *home.Home, store *blockstore.Store) error {
	knownHeight := max(store.GetKnownHeight(), store.GetUnmergedCertificateHeight())
	executedHeight := store.GetLastCommit().Height
	if executedHeight < knownHeight {
		return fmt.Errorf("%s shows that height %d is final, but its accounts and blocks now end at height %d; export from another node, "+
			"or start this one so that it fetches the missing blocks. To omit final blocks instead, move the later block files, "+
			"`import`, `*.unproven`, `certificate` and `checkpoint` out of that directory, and run `bulrush discard-signing-state`",
			opened.GetPath(home.BlocksDirectory), knownHeight, executedHeight)
	}
	if importedHeight := store.GetUnmergedImportHeight(); executedHeight < importedHeight {
		return fmt.Errorf("`import` in %s has blocks up to height %d, which may be final, but the proven blocks end at height %d; "+
			"export from their source, whose last blocks may have no certificate. "+
			"Copying again helps only if `import` lacks a block file or the `certificate` of that source. "+
			"To omit those blocks instead, move `import` out of that directory",
			opened.GetPath(home.BlocksDirectory), importedHeight, executedHeight)
	}
	return nil
}

// checkLog fails if the write-ahead log of opened is lost without an operator's decision, because it
// may be the only record of the last final blocks.
func checkLog(opened *home.Home, storedHeight chain.Height) error {
	directory := opened.GetPath(home.SigningDirectory)
	names, err := storage.OSFS{}.List(directory)
	if err != nil && storedHeight == 0 {
		return fmt.Errorf("the home has neither blocks nor a write-ahead log; mount its data, or export from another node: %w", err)
	} else if err == nil && len(names) == 0 && opened.IsSigningStateDiscarded() {
		return nil
	}
	log, err := wal.OpenLog(storage.OSFS{}, directory, func([]byte) error { return nil })
	if err == nil {
		err = errors.Join(log.CheckBatchFile(), log.Close())
	}
	if errors.Is(err, wal.ErrLogDamaged) || errors.Is(err, wal.ErrLogMissing) {
		return fmt.Errorf("%w; it may record later final blocks, so export from another node, "+
			"or run `bulrush discard-signing-state` first to omit them", err)
	} else if log == nil {
		// replica.Open handles every other cause.
		return nil
	}
	return err
}

// executorOnly is an application without a pool.
type executorOnly struct {
	application.Executor
	application.Pool
}

// offlineTransport has no peers.
type offlineTransport struct{}

func (offlineTransport) Send(transport.PeerID, transport.Lane, []byte) {}
func (offlineTransport) PauseReading(transport.PeerID, time.Duration)  {}
func (offlineTransport) GetUnsentBytes(transport.PeerID) int           { return 0 }
func (offlineTransport) IsConnected(transport.PeerID) bool             { return false }
func (offlineTransport) Penalize(transport.PeerID, error)              {}
func (offlineTransport) BanPeer(transport.PeerID)                      {}
