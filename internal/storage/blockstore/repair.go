package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// A damaged segment is replaced by one sealed segment for each run of its intact blocks:
//
//  1. The file is durably renamed to end in damagedSuffix.
//  2. The new segments are written. Open repeats this step after a crash.
//  3. The file is removed. Its damaged blocks are now a gap.
const damagedSuffix = ".damaged"

const maxHeight = chain.Height(math.MaxUint64)

// GetRepairCount returns the number of damaged or missing files that were found since Open began.
func (s *Store) GetRepairCount() int64 { return s.repairCount.Load() }

// repairSegment replaces target, in which a read has found cause. A failure also fails every later Sync.
func (s *Store) repairSegment(target *segment, cause error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !slices.Contains(s.segments, target) {
		return nil
	}
	s.recordDamage(target.getName(), cause)
	return s.recordFailure(s.rewriteSegment(target, maxHeight))
}

func (s *Store) recordDamage(name string, cause error) {
	s.repairCount.Add(1)
	s.logWarning("a block file is damaged; the node keeps its intact blocks",
		"file", s.getPath(name), "cause", cause)
}

// rewriteSegment replaces target by its intact blocks up to height last.
func (s *Store) rewriteSegment(target *segment, last chain.Height) error {
	if target == s.active {
		_, err := s.restoreActiveFile()
		if err := errors.Join(err, s.Sync(), s.replaceActiveFile(nil)); err != nil {
			return err
		}
		s.active = nil
	}
	salvaged, err := s.salvageSegment(target.getName(), last)
	if err != nil {
		return fmt.Errorf("rewrite %s: %w", s.getPath(target.getName()), err)
	}
	s.setSegments(append(s.listOtherSegments(target), salvaged...))
	return nil
}

// restoreActiveFile writes the active segment's file again from its open handle, if the file has been removed.
func (s *Store) restoreActiveFile() (wasMissing bool, err error) {
	path := s.getPath(s.active.getName())
	file, err := s.config.FS.Open(path)
	if err == nil {
		return false, file.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	content, err := readExactly(s.activeFile, 0, int(s.active.size))
	if err == nil {
		err = s.config.FS.CreateDirectory(s.config.Directory)
	}
	if err != nil {
		return true, err
	}
	return true, storage.WriteFile(s.config.FS, path, content)
}

// salvageSegment runs steps 1 to 3 on the file name, which may be missing.
func (s *Store) salvageSegment(name string, last chain.Height) ([]*segment, error) {
	err := s.config.FS.Rename(s.getPath(name), s.getPath(name+damagedSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return nil, err
	}
	return s.splitDamagedFile(name+damagedSuffix, last)
}

// splitDamagedFile runs steps 2 and 3.
func (s *Store) splitDamagedFile(name string, last chain.Height) ([]*segment, error) {
	content, err := storage.ReadFile(s.config.FS, s.getPath(name))
	if err != nil {
		return nil, err
	}
	frames, err := s.findAuthenticFrames(name, content)
	if err != nil {
		return nil, err
	}
	header, marker := s.encodeSegmentHeader()
	var salvaged []*segment
	var contents [][]byte
	for _, found := range frames {
		if found.height > last {
			continue
		}
		if found.threshold == 0 {
			if len(salvaged) == 0 || salvaged[len(salvaged)-1].last+1 != found.height {
				salvaged = append(salvaged, &segment{first: found.height, isSealed: true})
				contents = append(contents, slices.Clone(header))
			}
			salvaged[len(salvaged)-1].last = found.height
		}
		if count := len(contents); count != 0 {
			contents[count-1] = append(append(contents[count-1], marker...), content[found.offset:found.getEndOffset()]...)
		}
	}
	for index, written := range salvaged {
		written.size = int64(len(contents[index]))
		if err := storage.WriteFile(s.config.FS, s.getPath(written.getName()), contents[index]); err != nil {
			return nil, err
		}
	}
	if err := s.config.FS.Remove(s.getPath(name)); err != nil {
		return nil, err
	}
	return salvaged, s.config.FS.SyncDirectory(s.config.Directory)
}

// reconcileStoredBlock reports whether the block of commit, which was just executed, is
// stored already. It deletes stored blocks that differ, unless a certificate proves them.
func (s *Store) reconcileStoredBlock(commit chain.Commit) (isStored bool, err error) {
	if !s.HasBlock(commit.Height) {
		return false, nil
	}
	stored, err := s.ReadRecord(commit.Height)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	} else if err != nil || stored.Commit == commit {
		return true, err
	}
	certificate, _ := s.NewReader().findStoredCertificate(commit.Height, 1, maxHeight)
	if certificate != nil || commit.Height <= s.loadedCertificateHeight {
		return true, fmt.Errorf("the certified block %d is stored with commit hash %s, but executes to %s; %s",
			commit.Height, stored.Commit.ComputeHash(), commit.ComputeHash(), LedgerRepair)
	}
	s.logWarning("deleting uncertified blocks whose stored results differ from their execution",
		"first_height", commit.Height)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, target := range slices.Backward(s.segments) {
		if target.last < commit.Height {
			break
		}
		if err := s.rewriteSegment(target, commit.Height-1); err != nil {
			return false, err
		}
	}
	return false, nil
}

// LedgerRepair ends the error for an execution that contradicts a certificate.
const LedgerRepair = "remove the directory data/ledger and start the node again to rebuild it"
