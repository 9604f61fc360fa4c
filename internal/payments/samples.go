package payments

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/samplestore"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	sampleDirectory = "samples"
	// maxSampleFileBytes limits a file of samples, which a start after a crash reads whole.
	maxSampleFileBytes = 64 << 20
)

// openSampleStore precedes the block store's replay, which writes the samples that a crash has lost.
func (s *Service) openSampleStore() {
	if s.config.Archive {
		s.sampleStore = samplestore.Open(samplestore.Config{
			FS: s.config.FS, Directory: filepath.Join(s.config.Directory, sampleDirectory), ChainID: s.config.Network.ChainID,
			MaxFileBytes: maxSampleFileBytes, Logger: s.config.Logger,
		})
		s.sampleWriter = s.sampleStore.NewWriter()
	}
}

// removeArchiveFiles deletes the files of a former archive, which would stay outside the disk cap.
func (s *Service) removeArchiveFiles() error {
	for _, name := range []string{"accounts", sampleDirectory, pastLedgerDirectory} {
		if err := storage.RemoveFiles(s.config.FS, filepath.Join(s.config.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// SyncSamples must precede each flush of the ledger, because a start executes only the later blocks again.
func (s *Service) SyncSamples() {
	if s.sampleWriter != nil {
		s.sampleWriter.Sync()
	}
}

// storeSamples takes the commit of the block that the ledger has just executed.
func (s *Service) storeSamples(commit *chain.Commit) {
	archived := s.config.ArchiveHeights
	if s.sampleWriter != nil && commit.IsExtended && archived.First <= commit.Height && (archived.Last == 0 || commit.Height <= archived.Last) {
		_ = writeSamples(s.sampleWriter, s.config.Ledger, commit.Height) // A failure leaves a gap, which RunStateRebuild reports and fills.
	}
}

// writeSamples adds the samples of the block at height, which source has just executed.
func writeSamples(writer *samplestore.Writer, source *ledger.Ledger, height chain.Height) error {
	var samples []samplestore.Sample
	err := source.ProveSamples(func(address chain.PublicKey, encoded []byte) {
		samples = append(samples, samplestore.Sample{Address: address, Height: height, Proof: encoded})
	})
	if err != nil {
		return err
	}
	return writer.AddBlock(height, samples)
}

// FindStateSamples implements api.DataBackend.
func (s *Service) FindStateSamples(_ context.Context, address chain.PublicKey, height chain.Height) (earlier, later api.AccountProof, _ error) {
	if s.sampleStore == nil || height == 0 {
		return earlier, later, nil
	}
	below, above := chain.HeightRange{First: 1, Last: height}, chain.HeightRange{First: height, Last: math.MaxInt64}
	for _, state := range s.config.Ledger.ListProvableStates() {
		if state.Height <= height {
			below.First = state.Height + 1
		}
		if state.Height >= height {
			above.Last = min(above.Last, state.Height-1)
		}
	}
	above.Last = min(above.Last, s.store.GetLastCommit().Height)
	earlierSample, earlierErr := s.sampleStore.FindSample(samplestore.Query{Address: address, Heights: below, IsDescending: true, Verify: s.verifySample})
	laterSample, laterErr := s.sampleStore.FindSample(samplestore.Query{Address: address, Heights: above, Verify: s.verifySample})
	return api.AccountProof{Encoded: earlierSample.Proof, CommitHeight: earlierSample.Height},
		api.AccountProof{Encoded: laterSample.Proof, CommitHeight: laterSample.Height}, errors.Join(earlierErr, laterErr)
}

// verifySample rejects a sample of an execution that the stored chain has replaced.
func (s *Service) verifySample(sample *samplestore.Sample) error {
	commit, err := s.store.ReadCommit(sample.Height)
	if isStored := err == nil; !isStored {
		// The client can get the commit from the archive of that range.
		return nil
	}
	_, err = accountproof.Verify(&commit, sample.Address, sample.Proof)
	return err
}
