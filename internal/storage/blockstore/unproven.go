package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// An unproven file has frames that anyone may have written. A block leaves it only once its commit is proven: through
// its execution, or through a merge after a check of its outcomes. It never replaces a stored block. The file stays
// until the segments have the heights of all its blocks and its valid certificates, or until it is pruned.
const (
	// importDirectory is the subdirectory into which an operator copies the segments of another node.
	// Nodes give equal names to different files, so a copy into the store's own directory can replace blocks.
	importDirectory = "import"
	// unprovenSuffix ends the names of the unproven files that a repair, a restore or a migration leaves.
	unprovenSuffix = ".unproven"
)

// formatUnprovenName returns a name with the hash of content, so that the file replaces no other one.
func formatUnprovenName(segmentName string, content []byte) string {
	hash := chain.HashPayload(content)
	return fmt.Sprintf("%s.%x%s", segmentName, hash[:16], unprovenSuffix)
}

// parseUnprovenName returns nil unless name is that of an unproven file that was a sealed segment.
func parseUnprovenName(name string) *segment {
	heights, _, _ := strings.Cut(name, ".")
	parsed := parseSegmentName(heights + ".blocks")
	if parsed == nil || !strings.HasSuffix(name, unprovenSuffix) {
		return nil
	}
	parsed.unprovenName = name
	return parsed
}

// retainFile makes the file name an unproven one.
func (s *Store) retainFile(name string) error {
	content, err := storage.ReadFile(s.config.FS, s.getPath(name))
	if err != nil {
		return err
	}
	retainedName := formatUnprovenName(strings.TrimSuffix(name, damagedSuffix), content)
	if err := s.config.FS.Rename(s.getPath(name), s.getPath(retainedName)); err != nil {
		return err
	}
	s.hasUnlistedFile = true
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// unprovenSet describes all unproven files.
type unprovenSet struct {
	// files descend by the height in their names.
	files []*segment
	// boundaries has the proven commits through which one file may prove the blocks of another.
	boundaries provenCommits
	// records has the proven blocks of the file that readUnprovenRecord has read last.
	records map[chain.Height]*Record
}

// unprovenContent is one unproven file in memory.
type unprovenContent struct {
	content        []byte
	intact, proven []decodedFrame
}

func (s *Store) listUnprovenNames() ([]string, error) {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, unprovenSuffix) })
	importedNames, err := s.config.FS.List(s.getPath(importDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range importedNames {
		if parseSegmentName(name) != nil || name == certificateFileName {
			names = append(names, filepath.Join(importDirectory, name))
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(filepath.Base(b), filepath.Base(a)) })
	return names, nil
}

// scanUnprovenFiles follows the hash chain downward through all unproven files, with one in memory at a time.
func (s *Store) scanUnprovenFiles() (*unprovenSet, error) {
	names, err := s.listUnprovenNames()
	set := &unprovenSet{}
	if err != nil || len(names) == 0 {
		return set, err
	}
	if set.boundaries, err = s.listTrustedCommits(0); err != nil {
		return nil, err
	}
	for _, name := range names {
		if err := s.checkCanceled(); err != nil {
			return nil, err
		}
		file := newUnprovenFile(name)
		if _, err := s.readUnprovenFile(file, set.boundaries); err != nil {
			return nil, err
		}
		set.files = append(set.files, file)
	}
	return set, nil
}

func newUnprovenFile(name string) *segment {
	return &segment{unprovenName: name, isSealed: true, first: maxHeight}
}

// readUnprovenFile sets the size and the heights of file, and extends boundaries.
func (s *Store) readUnprovenFile(file *segment, boundaries provenCommits) (*unprovenContent, error) {
	path := s.getPath(file.getName())
	content, err := storage.ReadFile(s.config.FS, path)
	if err == nil && !strings.HasSuffix(path, unprovenSuffix) {
		err = checkFileHeader(content, s.config.Network)
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("import %s: %w; copy it again or remove it", path, err)
	}
	file.size = int64(len(content))
	result := &unprovenContent{content: content, intact: s.findIntactFrames(content, 0, nil)}
	proven, isRead := maps.Clone(boundaries), map[chain.Height]bool{}
	for _, next := range result.intact {
		file.first, file.last = min(file.first, next.height), max(file.last, next.height)
		// The block after a damaged successor can prove next too.
		for _, height := range []chain.Height{next.height, next.height + 1, next.height + 2} {
			if isRead[height] {
				continue
			}
			isRead[height] = true
			if stored, err := s.readRepairedRecord(height); err == nil {
				proven.addCommit(&stored.Commit)
			} else if err != nil && !isMissing(err) {
				return nil, err
			}
		}
	}
	result.proven = s.selectProvenFrames(content, result.intact, proven)
	for _, next := range result.proven {
		if next.record != nil {
			delete(proven, next.height)
		}
	}
	maps.Copy(boundaries, proven)
	return result, nil
}

// readRepairedRecord repeats ReadRecord while repairs uncover other damaged segments with height.
func (s *Store) readRepairedRecord(height chain.Height) (record *Record, err error) {
	const maxAttemptCount = 8
	for range maxAttemptCount {
		if record, err = s.ReadRecord(height); !errors.Is(err, ErrDamaged) || isMissing(err) {
			break
		}
	}
	return record, err
}

func isMissing(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrPruned) }

// ReadNextRecord returns the block after the last commit, for its execution before FinishRecovery. If it is
// from an unproven file, its outcomes may be wrong, and its execution must result in the commit certified.
func (s *Store) ReadNextRecord() (record *Record, certified *chain.Commit, err error) {
	height := s.GetLastCommit().Height + 1
	record, readErr := s.readRepairedRecord(height)
	if !errors.Is(readErr, ErrNotFound) {
		return record, nil, readErr
	}
	// A repair during the read may have left another unproven file.
	if s.replaySource == nil || errors.Is(readErr, ErrDamaged) {
		if s.replaySource, err = s.scanUnprovenFiles(); err != nil {
			return nil, nil, err
		}
	}
	if record, err = s.readUnprovenRecord(s.replaySource, height); record == nil {
		return nil, nil, cmp.Or(err, readErr)
	}
	if last := s.GetLastCommit(); record.Commit.Previous != last.ComputeHash() {
		return nil, nil, describeWrongState(last.Height)
	}
	return record, &record.Commit, nil
}

// readUnprovenRecord returns the proven block at height, which follows the last commit, or nil if no file of set has it.
func (s *Store) readUnprovenRecord(set *unprovenSet, height chain.Height) (*Record, error) {
	for _, file := range set.files {
		if set.records[height] != nil || height < file.first || height > file.last {
			continue
		}
		loaded, err := s.readUnprovenFile(newUnprovenFile(file.getName()), set.boundaries)
		if err != nil {
			return nil, err
		}
		set.records = map[chain.Height]*Record{}
		for _, next := range loaded.proven {
			if next.record != nil {
				set.records[next.height] = next.record
			}
		}
	}
	return set.records[height], nil
}

// mergeUnprovenFiles copies to the segments what they lack and is proven now.
func (s *Store) mergeUnprovenFiles() error {
	s.writeMutex.Lock()
	s.replaySource, s.unprovenFiles, s.hasUnlistedFile = nil, nil, false
	s.writeMutex.Unlock()
	set, err := s.scanUnprovenFiles()
	if err != nil {
		return err
	}
	s.pendingSource = unprovenSet{boundaries: set.boundaries}
	// The file that proves another one is higher, and so is removed after it.
	slices.Reverse(set.files)
	remaining, err := s.mergeFiles(set.files, set.boundaries)
	if err == nil {
		// A certificate can precede the file of its block.
		remaining, err = s.mergeDetachedCertificates(remaining, set.boundaries)
	}
	if err != nil {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unprovenFiles = remaining
	return nil
}

// mergeFiles calls mergeAndRemoveFile for each of files, and returns those that it has not removed.
func (s *Store) mergeFiles(files []*segment, boundaries provenCommits) (remaining []*segment, _ error) {
	for _, file := range files {
		if err := s.checkCanceled(); err != nil {
			return nil, err
		}
		if isRemoved, err := s.mergeAndRemoveFile(file, boundaries); err != nil {
			return nil, err
		} else if !isRemoved {
			remaining = append(remaining, file)
		}
	}
	return remaining, nil
}

// mergeDetachedCertificates is mergeFiles for those of files with a certificate whose block was stored after their merge. The others remain.
func (s *Store) mergeDetachedCertificates(files []*segment, boundaries provenCommits) (remaining []*segment, err error) {
	for _, file := range files {
		kept := []*segment{file}
		if slices.ContainsFunc(file.unmerged.certificateHeights, s.HasBlock) {
			if kept, err = s.mergeFiles(kept, boundaries); err != nil {
				return nil, err
			}
		}
		remaining = append(remaining, kept...)
	}
	return remaining, nil
}

// mergeAndRemoveFile merges file, which is not in unprovenFiles, and removes it if it is redundant then.
func (s *Store) mergeAndRemoveFile(file *segment, boundaries provenCommits) (isRemoved bool, err error) {
	path := s.getPath(file.getName())
	isMerged, err := s.mergeUnprovenFile(file, boundaries)
	if err == nil {
		err = s.checkUnprovenState()
	}
	if err == nil && isMerged {
		// The replay may have appended blocks of the file to the active segment.
		if err = errors.Join(s.Sync(), s.config.FS.SyncDirectory(s.config.Directory)); err == nil {
			err = s.config.FS.Remove(path)
		}
	} else if err == nil {
		s.logWarning("a block file has frames that the node cannot verify yet; it keeps the file, and serves its blocks once they are proven",
			"file", path, "heights", file.unmerged.missing.String())
	}
	if err != nil {
		return false, fmt.Errorf("merge %s: %w", path, err)
	}
	return isMerged, nil
}

// mergeUnprovenFile reports whether file is redundant after the merge, and sets file.unmerged.
func (s *Store) mergeUnprovenFile(file *segment, boundaries provenCommits) (isMerged bool, err error) {
	loaded, err := s.readUnprovenFile(file, boundaries)
	if err != nil {
		return false, err
	}
	// A forged height must not exempt the file from pruning.
	if first, err := strconv.ParseUint(fmt.Sprintf("%.16s", filepath.Base(file.getName())), 16, 63); err == nil {
		file.last = min(file.last, chain.Height(first)+maxSegmentBlocks)
	}
	var blocks, certificates []decodedFrame
	for _, next := range loaded.proven {
		if next.record == nil {
			certificates = append(certificates, next)
		} else if !s.HasBlock(next.height) {
			if err := s.withholdContradictedTail(&next.record.Commit); err != nil {
				return false, err
			}
			blocks = append(blocks, next)
		}
	}
	if blocks, err = s.removeWrongOutcomes(blocks, nil); err == nil && len(blocks) != 0 {
		err = s.addBlocks(loaded.content, blocks)
	}
	if err == nil {
		err = s.addCertificates(loaded.content, certificates)
	}
	file.unmerged = s.describeUnmergedBlocks(file, loaded)
	lacksHeight := func(next decodedFrame) bool { return !s.HasBlock(next.height) }
	for _, next := range certificates {
		if lacksHeight(next) {
			file.unmerged.certificateHeights = append(file.unmerged.certificateHeights, next.height)
		}
	}
	return len(file.unmerged.certificateHeights) == 0 &&
		!slices.ContainsFunc(loaded.intact, func(next decodedFrame) bool { return next.record != nil && lacksHeight(next) }), err
}

func (s *Store) addBlocks(content []byte, blocks []decodedFrame) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// A concurrent Prepend may have stored some.
	blocks = slices.DeleteFunc(blocks, func(next decodedFrame) bool { return s.HasBlock(next.height) })
	header, _ := s.encodeSegmentHeader()
	written, err := s.writeSegments(header, content, blocks)
	s.setSegments(slices.Concat(s.segments, written))
	if s.observer != nil && len(written) != 0 && blocks[0].height <= s.lastCommit.Height {
		s.observer.OnAppend(blocks[0].record)
	}
	return err
}

// addCertificates appends each of certificates to the segment of its block, unless that is missing or has an equivalent one.
func (s *Store) addCertificates(content []byte, certificates []decodedFrame) error {
	certificates = slices.SortedStableFunc(slices.Values(certificates), func(a, b decodedFrame) int { return cmp.Compare(a.height, b.height) })
	for len(certificates) != 0 {
		var missing []decodedFrame
		count := 0
		err := s.NewReader().readSegment(certificates[0].height, func(view *segmentView) error {
			for missing, count = nil, 0; count < len(certificates) && certificates[count].height <= view.last; count++ {
				next := certificates[count]
				index := slices.IndexFunc(view.certificates, func(held frame) bool { return held.height == next.height && held.threshold >= next.threshold })
				if index < 0 {
					missing = append(missing, next)
				} else if _, err := s.readCertificate(view, view.certificates[index]); err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil && len(missing) != 0 {
			err = s.extendSegment(content, missing)
		}
		if err != nil && !isMissing(err) {
			return err
		}
		certificates = certificates[max(count, 1):]
	}
	return nil
}

// extendSegment atomically replaces the segment of the first of certificates by one that ends with them.
func (s *Store) extendSegment(content []byte, certificates []decodedFrame) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	target := s.findSegment(certificates[0].height)
	if target == nil {
		return ErrNotFound
	}
	if target == s.active {
		if err := s.sealActiveSegment(); err != nil {
			return err
		}
	}
	path := s.getPath(target.getName())
	extended, err := storage.ReadFile(s.config.FS, path)
	if err != nil {
		return err
	}
	marker := findMarker(extended)
	for _, next := range certificates {
		extended = append(append(extended, marker...), content[next.offset:next.getEndOffset()]...)
	}
	if err := storage.WriteFile(s.config.FS, path, extended); err != nil {
		return err
	}
	s.setSegments(append(s.listOtherSegments(target), &segment{first: target.first, last: target.last, size: int64(len(extended)), isSealed: true}))
	return nil
}
