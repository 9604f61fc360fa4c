package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// unprovenStateFileName holds a height in 8 bytes. A State at or below it may have executed a block that nothing proves,
// so its commit proves nothing either, until it gets a certificate or a successor. Only Files.DistrustState writes it.
const unprovenStateFileName = "unproven-state"

// loadUnprovenState sets isLastCommitUnproven. A damaged file covers every height.
func (s *Store) loadUnprovenState() error {
	content, err := storage.ReadFile(s.config.FS, s.getPath(unprovenStateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.isLastCommitUnproven = true
	if height := s.lastCommit.Height; height == 0 || (len(content) == 8 && height > chain.Height(binary.BigEndian.Uint64(content))) {
		return s.trustState()
	}
	return nil
}

// trustState records that the last commit is in the final chain. It requires writeMutex.
func (s *Store) trustState() error {
	if !s.isLastCommitUnproven {
		return nil
	}
	s.mutex.Lock()
	s.isLastCommitUnproven = false
	s.mutex.Unlock()
	if err := s.config.FS.Remove(s.getPath(unprovenStateFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// checkUnprovenState fails if a merge has stored another block than the State has executed at its last height.
func (s *Store) checkUnprovenState() error {
	if !s.isLastCommitUnproven {
		return nil
	}
	last := s.GetLastCommit()
	stored, err := s.readRepairedRecord(last.Height)
	if isMissing(err) {
		return nil
	} else if err == nil && stored.Commit != last {
		return describeWrongState(last.Height)
	}
	return err
}

func describeWrongState(height chain.Height) error {
	return fmt.Errorf("the ledger has executed a block %d that is not in the final chain; %s", height, LedgerRepair)
}

// GetAnchoredHeight returns the highest executed height that the node may report as final.
// It is below the last commit only while that is unproven.
func (s *Store) GetAnchoredHeight() chain.Height {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findAnchoredHeight()
}

// findAnchoredHeight requires mutex.
func (s *Store) findAnchoredHeight() chain.Height {
	if !s.isLastCommitUnproven {
		return s.lastCommit.Height
	}
	for _, certificate := range s.recentCertificates {
		if certificate.Commit == s.lastCommit {
			return s.lastCommit.Height
		}
	}
	if stored := s.ranges.Clip(1, s.lastCommit.Height); len(stored) != 0 {
		return stored[len(stored)-1].Last
	}
	return 0
}
