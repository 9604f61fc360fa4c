package epochstore

import (
	"fmt"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// cachedRecordCount is the number of latest records in memory. Each earlier one is read from its file.
const cachedRecordCount = 16

// recordTable describes the durable record of each epoch from 1 on.
type recordTable struct {
	// mutex also makes the replacement of a file and that of its checksum one step.
	mutex     sync.RWMutex
	checksums []uint32
	cached    map[chain.Epoch][]byte
}

func encodeRecord(block []byte, transition *membership.Transition) []byte {
	return transition.Append(codec.AppendPrefixed(nil, block))
}

func decodeRecord(record []byte) (block []byte, _ *membership.Transition, _ error) {
	reader := codec.NewReader(record)
	block = reader.ReadPrefixed(maxBlockSize)
	transition, err := membership.DecodeTransition(reader.ReadBytes(reader.Len()))
	return block, transition, err
}

// GetRecord returns the record of epoch, or nil unless it is from 1 to the latest one and its file is intact. The caller must not modify it.
func (s *Store) GetRecord(epoch chain.Epoch) []byte {
	record, _ := s.readRecord(epoch)
	return record
}

func (s *Store) readRecord(epoch chain.Epoch) ([]byte, error) {
	table := &s.records
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	if epoch == 0 || uint64(epoch) > uint64(len(table.checksums)) {
		return nil, fmt.Errorf("epoch %d has no record, expected 1 to %d", epoch, len(table.checksums))
	} else if record := table.cached[epoch]; record != nil {
		return record, nil
	}
	record, err := storage.ReadFile(s.fileSystem, s.getPath(epoch))
	if err != nil {
		return nil, err
	} else if storage.UpdateChecksum(0, record) != table.checksums[epoch-1] {
		return nil, fmt.Errorf("%s has changed since it was verified; %s", s.getPath(epoch), Repair)
	}
	return record, nil
}

func (s *Store) readTransition(epoch chain.Epoch) (*membership.Transition, error) {
	record, err := s.readRecord(epoch)
	if err != nil {
		return nil, err
	}
	_, transition, err := decodeRecord(record)
	return transition, err
}

// appendRecord takes the durable record of the next epoch.
func (s *Store) appendRecord(record []byte) {
	table := &s.records
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.checksums = append(table.checksums, storage.UpdateChecksum(0, record))
	epoch := chain.Epoch(len(table.checksums))
	if table.cached[epoch] = record; epoch > cachedRecordCount {
		delete(table.cached, epoch-cachedRecordCount)
		s.history.ReleaseTransition(epoch - cachedRecordCount)
	}
}

// replaceTransition durably replaces the transition in the record of epoch.
func (s *Store) replaceTransition(epoch chain.Epoch, transition *membership.Transition) error {
	record, err := s.readRecord(epoch)
	if err != nil {
		return err
	}
	record = encodeRecord(codec.NewReader(record).ReadPrefixed(maxBlockSize), transition)
	table := &s.records
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err := s.writeFile(s.getPath(epoch), record); err != nil {
		return err
	}
	if table.checksums[epoch-1] = storage.UpdateChecksum(0, record); table.cached[epoch] != nil {
		table.cached[epoch] = record
	} else {
		s.history.ReleaseTransition(epoch)
	}
	return nil
}
