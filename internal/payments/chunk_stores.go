package payments

import (
	"path/filepath"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/expiry"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	// maxChunkFileBytes limits a file of seals or outcomes, which a start after a crash reads whole.
	maxChunkFileBytes = 16 << 20
	// Outcome records serve resends, which are recent. They take the disk cap divided by outcomeShareDivisor, and at most maxOutcomeBytes.
	outcomeShareDivisor = 32
	maxOutcomeBytes     = 512 << 20

	sealDirectory    = "seals"
	outcomeDirectory = "outcomes"
)

// ListOptionalDirectories returns the directories below Config.Directory that a node can run without, the least useful first.
func ListOptionalDirectories(directory string) []string {
	return []string{filepath.Join(directory, outcomeDirectory), filepath.Join(directory, sealDirectory)}
}

// openChunkStores precedes the block store's replay, which writes the records that a crash has lost.
func (s *Service) openChunkStores() {
	config := chunkstore.Config{
		FS: s.config.FS, ChainID: s.config.Network.ChainID, MaxFileBytes: maxChunkFileBytes, Logger: s.config.Logger,
		ReadCommit: func(height chain.Height) (chain.Commit, error) {
			commit, err := s.store.ReadCommit(height)
			return commit, s.translateStoreError(err, height)
		},
	}
	outcomeBytes := int64(maxOutcomeBytes)
	if !s.config.Archive && s.config.DiskCap > 0 {
		config.MaxFileBytes = min(config.MaxFileBytes, s.config.DiskCap/segmentsPerDiskCap)
		outcomeBytes = min(outcomeBytes, s.config.DiskCap/outcomeShareDivisor)
	}
	config.Directory = filepath.Join(s.config.Directory, sealDirectory)
	s.sealStore = chunkstore.Open(config)
	config.Directory, config.MaxBytes = filepath.Join(s.config.Directory, outcomeDirectory), outcomeBytes
	s.outcomeStore = chunkstore.Open(config)
}

// storeRecords takes the block that the ledger has just executed, and the end of its parent's seal.
func (s *Service) storeRecords(block *orderedBlock, sealStart transfer.Key) {
	if seal := s.config.Ledger.FindRecentSeal(sealStart); seal != nil {
		s.sealStore.AppendRecord(expiry.BuildRecord(seal.Seal, &block.header.Commit))
	}
	if len(block.ids) >= minRecordedOutcomes {
		s.outcomeStore.AppendRecord(buildOutcomeRecord(block, s.config.Ledger.GetOutcomeTree()))
	}
}

// pruneChunkStores deletes the files whose blocks the store neither has nor fetches.
func (s *Service) pruneChunkStores() {
	gaps := s.store.ListGaps()
	if previous := s.prunedGaps.Swap(&gaps); previous != nil && slices.Equal(*previous, gaps) {
		return
	}
	isObsolete := func(heights chain.HeightRange) bool {
		gap, found := gaps.FindNext(heights.First)
		return found && gap.First <= heights.First && heights.Last <= gap.Last && !s.store.OverlapsArchive(heights)
	}
	s.sealStore.PruneFiles(isObsolete)
	s.outcomeStore.PruneFiles(isObsolete)
}

func getChunkStoreStats(store *chunkstore.Store) blockindex.Stats {
	return blockindex.Stats{DiskBytes: store.GetDiskUsage(), ErrorCount: store.GetErrorCount()}
}
