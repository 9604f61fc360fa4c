package blockstore

import (
	"bytes"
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
//  3. The file is removed, or becomes an unproven file if an intact frame is in no new segment. Its damaged blocks are now a gap.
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
	return s.recordFailure(s.rewriteSegment(target, nil))
}

func (s *Store) recordDamage(name string, cause error) {
	s.repairCount.Add(1)
	s.logWarning("a block file is damaged; the node keeps its intact blocks",
		"file", s.getPath(name), "cause", cause)
}

// exclusion selects the blocks that a rewrite omits. If isRetained is set, they stay in an unproven file.
type exclusion struct {
	first, last chain.Height
	isRetained  bool
}

func (e *exclusion) containsFrame(next decodedFrame) bool {
	return next.record != nil && next.height >= e.first && next.height <= e.last
}

// rewriteSegment replaces target by its intact frames, without those of excluded, which may be nil.
func (s *Store) rewriteSegment(target *segment, excluded *exclusion) error {
	if target == s.active {
		_, err := s.restoreActiveFile()
		if err := errors.Join(err, s.Sync(), s.replaceActiveFile(nil)); err != nil {
			return err
		}
		s.active = nil
	}
	salvaged, err := s.salvageSegment(target.getName(), excluded)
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
func (s *Store) salvageSegment(name string, excluded *exclusion) ([]*segment, error) {
	err := s.config.FS.Rename(s.getPath(name), s.getPath(name+damagedSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return nil, err
	}
	return s.splitDamagedFile(name+damagedSuffix, excluded)
}

// splitDamagedFile runs steps 2 and 3.
func (s *Store) splitDamagedFile(name string, excluded *exclusion) ([]*segment, error) {
	content, err := storage.ReadFile(s.config.FS, s.getPath(name))
	if err != nil {
		return nil, err
	}
	frames, intactCount, err := s.findAuthenticFrames(name, content)
	if err != nil {
		return nil, err
	}
	hasUnproven := len(frames) < intactCount
	if excluded != nil {
		frames, hasUnproven = slices.DeleteFunc(frames, excluded.containsFrame), hasUnproven || excluded.isRetained
	}
	header, _ := s.encodeSegmentHeader()
	return s.replaceFile(name, header, content, frames, hasUnproven)
}

// replaceFile writes frames, which are in content, to new segments that start with header. It then removes the file name,
// unless hasUnproven is set or no read would find one of the certificates. In those cases the file becomes an unproven one.
func (s *Store) replaceFile(name string, header, content []byte, frames []decodedFrame, hasUnproven bool) ([]*segment, error) {
	written, err := s.writeSegments(header, content, frames)
	if err != nil {
		return nil, err
	}
	source := parseSourceName(name)
	isDetached := func(next decodedFrame) bool {
		return len(written) == 0 || (source != nil && next.height < source.first && written[0].first != source.first)
	}
	switch {
	case slices.ContainsFunc(written, func(next *segment) bool { return next.getName() == name }):
	case hasUnproven || slices.ContainsFunc(frames, isDetached):
		err = s.retainFile(name)
	default:
		err = s.config.FS.Remove(s.getPath(name))
	}
	if err != nil {
		return nil, err
	}
	return written, s.config.FS.SyncDirectory(s.config.Directory)
}

// writeSegments writes one sealed segment for each run of consecutive blocks in frames. A certificate goes to the
// last one that starts at or below its height, or else to the first. A file that has the same name becomes an unproven one.
func (s *Store) writeSegments(header, content []byte, frames []decodedFrame) (written []*segment, err error) {
	for _, next := range frames {
		if next.record == nil {
			continue
		}
		if len(written) == 0 || written[len(written)-1].last+1 != next.height {
			written = append(written, &segment{first: next.height, isSealed: true})
		}
		written[len(written)-1].last = next.height
	}
	marker := findMarker(header)
	for index, target := range written {
		encoded, nextHeight := slices.Clone(header), target.first
		for _, next := range frames {
			if next.record != nil && next.height == nextHeight && nextHeight <= target.last {
				nextHeight++
			} else if next.record != nil || (index != 0 && next.height < target.first) ||
				(index+1 < len(written) && next.height >= written[index+1].first && next.height > target.last) {
				continue
			}
			encoded = append(append(encoded, marker...), content[next.offset:next.getEndOffset()]...)
		}
		target.size = int64(len(encoded))
		if err := s.retainFile(target.getName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if err := storage.WriteFile(s.config.FS, s.getPath(target.getName()), encoded); err != nil {
			return nil, err
		}
	}
	return written, nil
}

// reconcileStoredBlock reports whether the block of commit, which was just executed, is
// stored already. It deletes stored blocks that differ, unless a certificate proves them.
func (s *Store) reconcileStoredBlock(commit chain.Commit, outcomes []byte) (isStored bool, err error) {
	if !s.HasBlock(commit.Height) {
		return false, nil
	}
	stored, err := s.ReadRecord(commit.Height)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	} else if err != nil || (stored.Commit == commit && bytes.Equal(stored.Outcomes, outcomes)) {
		return true, err
	}
	if stored.Commit == commit {
		s.logWarning("replacing a block whose stored outcomes differ from its execution", "height", commit.Height)
		return false, s.excludeBlocks(&exclusion{first: commit.Height, last: commit.Height})
	}
	if s.IsStoredBlockCertified(commit.Height) {
		return true, fmt.Errorf("the certified block %d is stored with commit hash %s, but executes to %s; %s",
			commit.Height, stored.Commit.ComputeHash(), commit.ComputeHash(), LedgerRepair)
	}
	s.logWarning("deleting uncertified blocks whose stored results differ from their execution",
		"first_height", commit.Height)
	return false, s.DeleteUnexecutedBlocks()
}

// IsStoredBlockCertified reports whether the store's files have a certificate at or above the stored block at height.
func (s *Store) IsStoredBlockCertified(height chain.Height) bool {
	if height <= s.loadedCertificateHeight {
		return true
	}
	certificate, _ := s.NewReader().findStoredCertificate(height, 1, maxHeight)
	return certificate != nil
}

// DeleteUnexecutedBlocks deletes the blocks above the last commit, of which none may be certified.
func (s *Store) DeleteUnexecutedBlocks() error {
	return s.excludeBlocks(&exclusion{first: s.GetLastCommit().Height + 1, last: maxHeight})
}

// excludeBlocks removes the blocks of excluded from every segment.
func (s *Store) excludeBlocks(excluded *exclusion) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, target := range slices.Backward(slices.Concat(s.segments, s.coveredSegments)) {
		if target.last < excluded.first || target.first > excluded.last {
			continue
		}
		s.coveredSegments = slices.DeleteFunc(s.coveredSegments, func(other *segment) bool { return other == target })
		if err := s.rewriteSegment(target, excluded); err != nil {
			return err
		}
	}
	return nil
}

// LedgerRepair ends the error for an execution that contradicts a certificate.
const LedgerRepair = "remove the directory data/ledger and start the node again to rebuild it"
