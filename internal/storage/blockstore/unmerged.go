package blockstore

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// This file returns the blocks of unproven files to a running node. Its methods belong to the appending goroutine.

// unmergedBlocks describes the blocks of one unproven file that no segment had after its last merge.
type unmergedBlocks struct {
	missing chain.HeightRanges
	// awaitedHeights are the last heights of the ranges in missing that were not linked. Each causes one more merge.
	awaitedHeights []chain.Height
	// certificateHeights are those of the valid certificates whose blocks were missing.
	certificateHeights []chain.Height
	// pendingRuns ascend. Their blocks are proven and above the ledger, so only an execution can check their outcomes.
	pendingRuns []pendingRun
}

// pendingRun describes consecutive pending blocks.
type pendingRun struct {
	firstCommit chain.Commit
	lastHeight  chain.Height
}

// isLinked reports whether the block at height is executed, and the store has the hash of its commit.
func (s *Store) isLinked(height chain.Height) bool {
	last := s.GetLastCommit().Height
	return height <= s.GetAnchoredHeight() && (height+1 >= last || s.HasBlock(height) || s.HasBlock(height+1))
}

func (s *Store) describeUnmergedBlocks(file *segment, loaded *unprovenContent) (unmerged unmergedBlocks) {
	isMissingBlock := func(next decodedFrame) bool {
		return next.record != nil && next.height <= file.last && !s.HasBlock(next.height)
	}
	missingHeights := map[chain.Height]bool{}
	for _, next := range loaded.intact {
		if isMissingBlock(next) {
			missingHeights[next.height] = true
		}
	}
	for _, height := range slices.Sorted(maps.Keys(missingHeights)) {
		if !missingHeights[height-1] {
			unmerged.missing = append(unmerged.missing, chain.HeightRange{First: height})
		}
		unmerged.missing[len(unmerged.missing)-1].Last = height
		if !missingHeights[height+1] && !s.isLinked(height) {
			unmerged.awaitedHeights = append(unmerged.awaitedHeights, height)
		}
	}
	pending := map[chain.Height]chain.Commit{}
	for _, next := range loaded.proven {
		if isMissingBlock(next) && next.height > s.GetLastCommit().Height {
			pending[next.height] = next.record.Commit
		}
	}
	for _, height := range slices.Sorted(maps.Keys(pending)) {
		if _, hasPredecessor := pending[height-1]; !hasPredecessor {
			unmerged.pendingRuns = append(unmerged.pendingRuns, pendingRun{firstCommit: pending[height]})
		}
		unmerged.pendingRuns[len(unmerged.pendingRuns)-1].lastHeight = height
	}
	return unmerged
}

// listUnprovenFiles returns a copy of unprovenFiles.
func (s *Store) listUnprovenFiles() []*segment {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return slices.Clone(s.unprovenFiles)
}

// OverlapsUnprovenBlocks reports whether an unproven file has a block in heights that the segments lacked at its last merge.
// An earlier process may have served that block, and another one may be stored at its height.
func (s *Store) OverlapsUnprovenBlocks(heights chain.HeightRange) bool {
	return slices.ContainsFunc(s.listUnprovenFiles(), func(file *segment) bool {
		return len(file.unmerged.missing.Clip(heights.First, heights.Last)) != 0
	})
}

// GetUnmergedCertificateHeight returns the height of the highest valid certificate in an unproven file whose block was missing at its last merge, or 0.
func (s *Store) GetUnmergedCertificateHeight() (height chain.Height) {
	for _, file := range s.listUnprovenFiles() {
		for _, certificateHeight := range file.unmerged.certificateHeights {
			height = max(height, certificateHeight)
		}
	}
	return height
}

// GetUnmergedImportHeight returns the highest block of an imported file that the segments lacked at its last merge, or 0.
func (s *Store) GetUnmergedImportHeight() (height chain.Height) {
	for _, file := range s.listUnprovenFiles() {
		if missing := file.unmerged.missing; len(missing) != 0 && !strings.HasSuffix(file.getName(), unprovenSuffix) {
			height = max(height, missing[len(missing)-1].Last)
		}
	}
	return height
}

// FindAwaitedHeight returns the highest height in gap whose block would prove blocks of an unproven file.
func (s *Store) FindAwaitedHeight(gap chain.HeightRange) (height chain.Height, found bool) {
	for _, file := range s.listUnprovenFiles() {
		for _, awaited := range file.unmerged.awaitedHeights {
			if gap.First <= awaited && awaited < gap.Last {
				height = max(height, awaited+1)
			}
		}
	}
	return height, height != 0
}

// FindLaterCommit returns the commit of the lowest block at or above height that is stored or starts a pending run.
func (s *Store) FindLaterCommit(height chain.Height) (commit chain.Commit, found bool) {
	if stored, isStored := s.FindStoredHeight(height); isStored {
		var err error
		commit, err = s.ReadCommit(stored)
		found = err == nil
	}
	for _, file := range s.listUnprovenFiles() {
		for _, run := range file.unmerged.pendingRuns {
			if run.firstCommit.Height >= height && (!found || run.firstCommit.Height < commit.Height) {
				commit, found = run.firstCommit, true
			}
		}
	}
	return commit, found
}

// ReadPendingRecord returns the block after the last commit if it is pending, or else nil. Its outcomes may be wrong.
func (s *Store) ReadPendingRecord() *Record {
	height, files := s.GetLastCommit().Height+1, s.listUnprovenFiles()
	containsHeight := func(run pendingRun) bool { return run.firstCommit.Height <= height && height <= run.lastHeight }
	index := slices.IndexFunc(files, func(file *segment) bool { return slices.ContainsFunc(file.unmerged.pendingRuns, containsHeight) })
	if index < 0 {
		return nil
	}
	file := files[index]
	s.pendingSource.files = []*segment{file}
	record, err := s.readUnprovenRecord(&s.pendingSource, height)
	if record == nil {
		s.logWarning("cannot execute a block of an unproven file", "file", s.getPath(file.getName()), "height", height, "cause", err)
		file.unmerged.pendingRuns = nil
	}
	return record
}

// MergeDueFile merges one unproven file that a repair has just left, or whose awaited block has arrived.
// It reports whether there was one. An error is fatal.
func (s *Store) MergeDueFile() (wasDue bool, err error) {
	wasDue, err = s.tryMergeDueFile()
	if !errors.Is(err, fs.ErrNotExist) {
		return wasDue, err
	}
	// An operator has removed a file. The next start merges the others.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.hasUnlistedFile = false
	return true, nil
}

func (s *Store) tryMergeDueFile() (wasDue bool, err error) {
	due, err := s.takeDueFile()
	if due == nil {
		return false, err
	}
	boundaries, err := s.listTrustedCommits(0)
	if err != nil {
		return false, err
	}
	maps.Copy(boundaries, s.pendingSource.boundaries)
	s.pendingSource = unprovenSet{boundaries: boundaries}
	if isRemoved, err := s.mergeAndRemoveFile(due, boundaries); err != nil || isRemoved {
		return true, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unprovenFiles = append(s.unprovenFiles, due)
	return true, nil
}

// takeDueFile removes the next file of MergeDueFile from unprovenFiles and returns it, or nil.
func (s *Store) takeDueFile() (*segment, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for index, file := range s.unprovenFiles {
		if slices.ContainsFunc(file.unmerged.awaitedHeights, s.isLinked) {
			s.unprovenFiles = slices.Delete(s.unprovenFiles, index, index+1)
			return file, nil
		}
	}
	if !s.hasUnlistedFile {
		return nil, nil
	}
	names, err := s.listUnprovenNames()
	for _, name := range names {
		// An operator may still be copying a new file of importDirectory.
		if strings.HasSuffix(name, unprovenSuffix) &&
			!slices.ContainsFunc(s.unprovenFiles, func(file *segment) bool { return file.getName() == name }) {
			return newUnprovenFile(name), nil
		}
	}
	s.hasUnlistedFile = false
	return nil, err
}
