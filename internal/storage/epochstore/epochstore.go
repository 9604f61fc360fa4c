// Package epochstore keeps the proof of every epoch after the genesis, one file each, for ever.
// No other stored data can be decoded or checked without them, so a node opens this store first.
//
// A record holds an epoch's transition and the last block of the epoch before, which together are the checkpoint
// that the epoch starts from. It is the same in every node apart from its signers, and is verified whenever it is read.
package epochstore

import (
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
	latest     atomic.Pointer[durableEpochs]
}

// durableEpochs is immutable.
type durableEpochs struct {
	network    *chain.Network
	checkpoint *chain.Checkpoint
	// blocks has, at each epoch, the encoding of its last block. It lacks that of the latest epoch.
	blocks [][]byte
}

// Open verifies the records in directory, which need not exist, from the genesis on. It writes nothing.
func Open(fileSystem storage.FS, directory string, genesis *chain.Network, verifier chain.Verifier) (*Store, error) {
	network, state := new(*genesis), new(*membership.GetState(genesis))
	network.Membership, network.Latest, state.Network = state, new(atomic.Pointer[chain.Network]), network
	s := &Store{fileSystem: fileSystem, directory: directory, history: membership.NewHistory(state, verifier)}
	s.publishEpochs(&durableEpochs{network: network})
	for {
		path := s.getPath(s.GetNetwork().Epoch + 1)
		record, err := storage.ReadFile(fileSystem, path)
		if errors.Is(err, fs.ErrNotExist) {
			return s, nil
		} else if err != nil {
			return nil, err
		}
		next, err := s.verifyRecord(record)
		if err != nil {
			return nil, fmt.Errorf("%s is damaged: %w; %s", path, err, Repair)
		}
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

func encodeRecord(block []byte, transition *membership.Transition) []byte {
	return transition.Append(codec.AppendPrefixed(nil, block))
}

// BuildRecord returns the record of next, whose changes are in the block of checkpoint.
func BuildRecord(next *membership.State, checkpoint *chain.Checkpoint) []byte {
	return encodeRecord(checkpoint.Block.Append(nil), next.BuildTransition(checkpoint.Certificate))
}

// GetRecord returns the record of epoch, or nil unless it is from 1 to the latest one.
func (s *Store) GetRecord(epoch chain.Epoch) []byte {
	blocks := s.latest.Load().blocks
	if epoch == 0 || uint64(epoch) > uint64(len(blocks)) {
		return nil
	}
	return encodeRecord(blocks[epoch-1], s.history.ListEntries()[epoch].Transition)
}

// AddRecord durably adds the epoch after the latest one, and keeps record. If the error wraps
// chain.ErrInvalid, the store is unchanged. Any other error is fatal.
func (s *Store) AddRecord(record []byte) error {
	next, err := s.verifyRecord(record)
	if err == nil {
		err = s.writeRecord(next.network.Epoch, record)
	}
	if err == nil {
		s.publishEpochs(next)
	}
	return err
}

func (s *Store) writeRecord(epoch chain.Epoch, record []byte) error {
	err := s.fileSystem.CreateDirectory(s.directory)
	if err == nil {
		err = storage.WriteFile(s.fileSystem, s.getPath(epoch), record)
	}
	if err != nil {
		return fmt.Errorf("store epoch %d: %w", epoch, err)
	}
	return nil
}

// verifyRecord adds the transition of record to the history.
func (s *Store) verifyRecord(record []byte) (*durableEpochs, error) {
	previous, reader := s.latest.Load(), codec.NewReader(record)
	encodedBlock, epoch := reader.ReadPrefixed(maxBlockSize), previous.network.Epoch+1
	transition, err := membership.DecodeTransition(reader.ReadBytes(reader.Len()))
	if err != nil {
		return nil, err
	}
	reader = codec.NewReader(slices.Concat(encodedBlock, transition.Certificate))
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
	return &durableEpochs{entry.Network, checkpoint, append(slices.Clip(previous.blocks), encodedBlock)}, nil
}

// OfferCertificate stores a verified certificate with the transition to its epoch, if it raises
// the threshold of that transition. Only one of the epoch's first era can. An error is fatal.
func (s *Store) OfferCertificate(certificate *chain.Certificate) error {
	entry, err := s.history.OfferCertificate(certificate)
	if entry == nil || err != nil {
		return err
	}
	return s.writeRecord(entry.Network.Epoch, s.GetRecord(entry.Network.Epoch))
}

// CheckCommit returns an error if the store lacks an epoch that a commit among the node's other data names.
func (s *Store) CheckCommit(commit *chain.Commit) error {
	if latest := s.GetNetwork().Epoch; commit.Epoch > latest {
		return fmt.Errorf("block %d is in epoch %d, but %s ends at epoch %d; %s", commit.Height, commit.Epoch, s.directory, latest, Repair)
	}
	return nil
}
