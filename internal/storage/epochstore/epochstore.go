// Package epochstore keeps the proof of every epoch after the genesis, one file each, for ever.
// No other stored data can be decoded or checked without them, so a node opens this store first.
//
// A record holds an epoch's transition and the last block of the epoch before, which together are the checkpoint
// that the epoch starts from. It is the same in every node apart from its signers, and is verified at each start.
package epochstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	maxBlockSize = chain.MaxBlockChangesSize + 128<<10
	// MaxRecordSize limits one record.
	MaxRecordSize = maxBlockSize + membership.MaxTransitionSize + 16
	// Repair is the advice for a store that lacks an epoch which other data of its node needs.
	Repair = "copy the directory data/epochs of any node that has caught up into this home"
)

// Store holds the verified epochs of one chain. One goroutine adds to it, and all may read.
type Store struct {
	fileSystem storage.FS
	directory  string
	history    *membership.History
	records    recordTable
	latest     atomic.Pointer[durableEpochs]
	// certifiedHeights has, at each epoch of history, the heights that the offered certificates of that epoch prove in its set.
	certifiedHeights []chain.FinalHeights
	anchor           membership.Anchor
	pendingEpoch     chain.Epoch
	missedHeight     chain.Height
	limits           atomic.Pointer[Limits]
}

// durableEpochs is immutable.
type durableEpochs struct {
	network    *chain.Network
	checkpoint *chain.Checkpoint
}

// Open verifies the records in directory, which need not exist, from the genesis on. It writes nothing.
func Open(fileSystem storage.FS, directory string, genesis *chain.Network, verifier chain.Verifier) (*Store, error) {
	network, state := new(*genesis), new(*membership.GetState(genesis))
	network.Membership, network.Latest, state.Network = state, new(atomic.Pointer[chain.Network]), network
	s := &Store{fileSystem: fileSystem, directory: directory, certifiedHeights: make([]chain.FinalHeights, 1)}
	s.history, s.records.cached = membership.NewStoredHistory(state, verifier, s.readTransition), map[chain.Epoch][]byte{}
	s.publishEpochs(&durableEpochs{network: network})
	for {
		if err := s.readHeights(s.GetNetwork()); err != nil {
			return nil, err
		}
		path := s.getPath(s.GetNetwork().Epoch + 1)
		record, err := storage.ReadFile(fileSystem, path)
		if errors.Is(err, fs.ErrNotExist) {
			s.publishLimits()
			return s, nil
		} else if err != nil {
			return nil, err
		}
		next, err := s.verifyRecord(record)
		if err != nil {
			return nil, fmt.Errorf("%s is damaged: %w; %s", path, err, Repair)
		}
		s.appendRecord(record)
		s.publishEpochs(next)
	}
}

func (s *Store) publishEpochs(epochs *durableEpochs) {
	s.latest.Store(epochs)
	epochs.network.Latest.Store(epochs.network)
}

func (s *Store) getPath(epoch chain.Epoch) string {
	return filepath.Join(s.directory, fmt.Sprintf("%010d.epoch", epoch))
}

// GetNetwork returns the latest epoch. Its GetLatest returns those that are added later.
func (s *Store) GetNetwork() *chain.Network { return s.latest.Load().network }

// GetCheckpoint returns the checkpoint from which the latest epoch starts, or nil in epoch 0.
func (s *Store) GetCheckpoint() *chain.Checkpoint { return s.latest.Load().checkpoint }

// GetHistory returns the transitions, for clients. The caller must add none.
func (s *Store) GetHistory() *membership.History { return s.history }

// BuildRecord returns the record of next, whose changes are in the block of checkpoint.
func BuildRecord(next *membership.State, checkpoint *chain.Checkpoint) []byte {
	return encodeRecord(checkpoint.Block.Append(nil), next.BuildTransition(checkpoint.Certificate))
}

// AddRecord durably adds the epoch after the latest one, and keeps record. If the error wraps
// chain.ErrInvalid, the store is unchanged. Any other error is fatal.
func (s *Store) AddRecord(record []byte) error {
	endedEpoch := s.GetNetwork().Epoch
	next, err := s.verifyRecord(record)
	if err == nil {
		err = s.checkAnchor()
	}
	// Open derives the heights from the certificate in record, unless an earlier block has a heavier one.
	if err == nil && s.certifiedHeights[endedEpoch].GetThreshold(1) > next.checkpoint.Certificate.GetThreshold(s.GetNetwork().Validators) {
		err = s.writeHeights(endedEpoch)
	}
	if err == nil {
		err = s.writeFile(s.getPath(next.network.Epoch), record)
	}
	if err == nil {
		s.appendRecord(record)
		s.publishLimits()
		s.publishEpochs(next)
	}
	return err
}

func (s *Store) writeFile(path string, content []byte) error {
	err := s.fileSystem.CreateDirectory(s.directory)
	if err == nil {
		err = storage.WriteFile(s.fileSystem, path, content)
	}
	if err != nil {
		return fmt.Errorf("store %s: %w", filepath.Base(path), err)
	}
	return nil
}

// verifyRecord adds the transition of record to the history.
func (s *Store) verifyRecord(record []byte) (*durableEpochs, error) {
	previous := s.latest.Load()
	encodedBlock, transition, err := decodeRecord(record)
	if err != nil {
		return nil, err
	}
	epoch, reader := previous.network.Epoch+1, codec.NewReader(slices.Concat(encodedBlock, transition.Certificate))
	checkpoint := chain.ReadCheckpoint(reader, previous.network)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: checkpoint before epoch %d: %w", chain.ErrInvalid, epoch, err)
	}
	// The history checks the same certificate, but would accept another division of the bytes between the block and it.
	if block := checkpoint.Block; block.ID != checkpoint.Certificate.Commit.BlockID || !slices.Equal(block.Append(nil), encodedBlock) {
		return nil, fmt.Errorf("%w: the block before epoch %d is not the certified one", chain.ErrInvalid, epoch)
	}
	entry, err := s.history.AddTransition(epoch, transition)
	if err != nil {
		return nil, err
	}
	s.certifiedHeights = append(s.certifiedHeights, chain.FinalHeights{})
	s.raiseCertifiedHeights(checkpoint.Certificate)
	return &durableEpochs{entry.Network, checkpoint}, nil
}

// OfferCertificate takes each verified certificate that the node reports, for GetLimits. It stores one with the transition
// to its epoch, if it raises the threshold of that transition. Only one of the epoch's first era can. An error is fatal.
func (s *Store) OfferCertificate(certificate *chain.Certificate) error {
	if epoch := certificate.Commit.Epoch; s.raiseCertifiedHeights(certificate) && epoch < s.GetNetwork().Epoch {
		if err := s.writeHeights(epoch); err != nil {
			return err
		}
		s.publishLimits()
	}
	return s.storeRaisedTransition(s.history.OfferCertificate(certificate))
}

// OfferTransition verifies transition, and stores it if it is heavier than the stored one to epoch, alone or with the signers of that one.
// If the error wraps chain.ErrInvalid, the store is unchanged. Any other error is fatal.
func (s *Store) OfferTransition(epoch chain.Epoch, transition *membership.Transition) (isRaised bool, err error) {
	if latest := s.GetNetwork().Epoch; epoch == 0 || epoch > latest {
		return false, fmt.Errorf("%w: got the transition to epoch %d, expected 1 to %d", chain.ErrInvalid, epoch, latest)
	}
	stored, err := s.readTransition(epoch)
	if err != nil {
		return false, err
	}
	// The record keeps its block. The history compares only the hash of the epoch, which does not cover that.
	readCommit := func(from *membership.Transition) chain.Commit {
		return chain.ReadCommit(codec.NewReader(from.Certificate))
	}
	if readCommit(transition) != readCommit(stored) {
		return false, fmt.Errorf("%w: the transition to epoch %d certifies another block than the stored one", chain.ErrInvalid, epoch)
	}
	entry, err := s.history.AddTransition(epoch, s.mergeSigners(epoch, stored, transition))
	if errors.Is(err, chain.ErrInvalid) {
		// Only the offered transition itself shows a fault of its sender.
		entry, err = s.history.AddTransition(epoch, transition)
	}
	if entry != nil {
		// The heights may derive from the certificate of the replaced record.
		err = s.writeHeights(epoch - 1)
	}
	return entry != nil, s.storeRaisedTransition(entry, err)
}

// OfferSigner adds header to the stored transition to epoch, if it names the last block before that epoch and its commit. An error is fatal.
func (s *Store) OfferSigner(epoch chain.Epoch, header *chain.Header) error {
	stored, err := s.readTransition(epoch)
	if err != nil {
		return err
	}
	commit, offered := chain.ReadCommit(codec.NewReader(stored.Certificate)), *stored
	if header.Body.Finalized != commit.BlockID || header.Body.CommitHash != commit.ComputeHash() {
		return nil
	}
	offered.Certificate = (&chain.Certificate{Commit: commit, Headers: []*chain.Header{header}}).Append(nil)
	if _, err = s.OfferTransition(epoch, &offered); errors.Is(err, chain.ErrInvalid) {
		return nil
	}
	return err
}

// mergeSigners adds the signers of the stored certificate of the last block to that of offered. The result is not verified.
// It returns offered if that is malformed, or if the result would not decode.
func (s *Store) mergeSigners(epoch chain.Epoch, stored, offered *membership.Transition) *membership.Transition {
	previous, reader := s.history.ListEntries()[epoch-1].Network, codec.NewReader(offered.Certificate)
	certificate := chain.ReadCertificate(reader, previous)
	if reader.Finish() != nil {
		return offered
	}
	headers := slices.Concat(chain.ReadCertificate(codec.NewReader(stored.Certificate), previous).Headers, certificate.Headers)
	slices.SortStableFunc(headers, func(a, b *chain.Header) int { return cmp.Compare(a.Creator, b.Creator) })
	certificate.Headers = slices.CompactFunc(headers, func(a, b *chain.Header) bool { return a.Creator == b.Creator })
	merged := *offered
	merged.Certificate = certificate.Append(nil)
	if _, err := membership.DecodeTransition(merged.Append(nil)); err != nil {
		return offered
	}
	return &merged
}

// storeRaisedTransition takes the results of an addition to the history for a stored epoch.
func (s *Store) storeRaisedTransition(entry *membership.Entry, err error) error {
	if entry == nil || err != nil {
		return err
	}
	if err = s.replaceTransition(entry.Network.Epoch, entry.Transition); err == nil {
		s.publishLimits()
	}
	return err
}

// CheckCommit returns an error if the store lacks an epoch that a commit among the node's other data names.
func (s *Store) CheckCommit(commit *chain.Commit) error {
	if latest := s.GetNetwork().Epoch; commit.Epoch > latest {
		return fmt.Errorf("block %d is in epoch %d, but %s ends at epoch %d; %s", commit.Height, commit.Epoch, s.directory, latest, Repair)
	}
	return nil
}
