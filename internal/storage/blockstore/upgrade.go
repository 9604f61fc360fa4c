package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// The repair of earlier releases copied frames out of payloads, and their replay could append those to the active segment.
// An undamaged store has blocks without a certificate too, so the first start keeps such a block unless one of these holds:
//
//   - A certificate proves another commit at its height.
//   - Its signatures or outcomes are wrong. Above the ledger, the replay checks that, because it needs the accounts.
//   - It is above the ledger, and the replay does not reach it. If it is anchored, appendDeferredBlocks checks it after a snapshot restore.
//   - It is not anchored, and the hash chain does not lead to it from the ledger. It returns once a merge proves it,
//     or the node takes that height from its write-ahead log or a peer.
//
// A block is anchored if the hash chain leads to it from a certificate, or from a block that consensus or catch-up has appended.
// The node reports no height as final whose execution ends at an unanchored block; see GetAnchoredHeight.
const (
	// verifyingFileName exists from verifyVersion1Segments until the last commit is anchored. It has the
	// concatenated results of findAppendedCommit, because Open seals their segments. A damaged commit matches no block.
	verifyingFileName = "version1-verifying"
	// verifiedFileName is its name after markVerified.
	verifiedFileName = "version1-anchored"
	// outdatedVerifiedFileName is the name from the third release's upgrade. See reported.go.
	outdatedVerifiedFileName = "version1-verified"
)

// recordKey identifies a record, whose commit covers its block and payload.
type recordKey struct {
	commit       chain.Commit
	outcomesHash chain.Hash
}

func computeRecordKey(record *Record) recordKey {
	return recordKey{record.Commit, chain.HashPayload(record.Outcomes)}
}

// upgradeState is the result of verifyVersion1Segments.
type upgradeState struct {
	// unchecked has the records above the ledger that no certificate proves, until the replay accepts them.
	unchecked map[recordKey]bool
	// rejected has the records that finishUpgrade moves to unproven files.
	rejected map[recordKey]bool
	// unanchored has the unchecked records that are not anchored, and those that are rejected only for that reason.
	unanchored map[recordKey]bool
	// isUnrepaired is set if no release that repairs segments has opened the store.
	isUnrepaired bool
	// hasOutdatedUpgrade is set if outdatedVerifiedFileName exists.
	hasOutdatedUpgrade bool
	// reported has the records that are anchored only because the third release has served them.
	reported map[recordKey]bool
	// sources are all segments.
	sources []*segment
	// appendedCommits are the results of findAppendedCommit, and appended is the hash chain below them.
	appendedCommits []chain.Commit
	appended        provenCommits
}

// verifyVersion1Segments sets s.upgrade at the first start on the segments of an earlier release. It changes no segment.
func (s *Store) verifyVersion1Segments() error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil || slices.Contains(names, verifiedFileName) {
		return err
	}
	var listed []*segment
	// An interrupted upgrade may have rewritten every segment of version 1.
	hasOutdatedUpgrade, hasVersion1Active := slices.Contains(names, outdatedVerifiedFileName), false
	hasVersion1 := hasOutdatedUpgrade || slices.Contains(names, verifyingFileName)
	for _, name := range names {
		found := parseSegmentName(name)
		if found == nil {
			continue
		}
		listed = append(listed, found)
		// The marker is read only for a segment that is not sealed.
		probe := new(segment)
		file, err := s.openSegmentPath(s.getPath(name), probe)
		if err == nil {
			hasVersion1, err = hasVersion1 || probe.marker == nil, file.Close()
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return fmt.Errorf("load %s: %w", s.getPath(name), err)
		}
		hasVersion1Active = hasVersion1Active || (!found.isSealed && probe.marker == nil)
	}
	if !hasVersion1 {
		return nil
	}
	if s.config.Logger != nil {
		s.config.Logger.Info("verifying the block files of an earlier release", "file_count", len(listed))
	}
	proven, err := s.listCertifiedCommits()
	if err != nil {
		return err
	}
	s.upgrade = &upgradeState{
		unchecked: map[recordKey]bool{}, rejected: map[recordKey]bool{}, unanchored: map[recordKey]bool{}, appended: provenCommits{},
		hasOutdatedUpgrade: hasOutdatedUpgrade, reported: map[recordKey]bool{}, sources: listed,
	}
	content, err := storage.ReadFile(s.config.FS, s.getPath(verifyingFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The second release creates the certificate file before it converts the log, and its repair seals the active segment.
	// The third one leaves an empty verifyingFileName before it seals that segment.
	s.upgrade.isUnrepaired = s.config.HasFirstReleaseLog && !slices.Contains(names, certificateFileName) &&
		(hasVersion1Active || (err == nil && len(content) == 0))
	if !s.upgrade.isUnrepaired {
		// The second and third release kept the index files of the blocks that they replaced, and no record of their heights.
		if err := s.addReplacedRanges(allHeights); err != nil {
			return err
		}
	}
	for ; len(content) >= chain.MinCommitSize; content = content[chain.MinCommitSize:] {
		s.upgrade.addAppendedCommit(chain.ReadCommit(codec.NewReader(content)))
	}
	executed := provenCommits{}
	executed.addCommit(&s.lastCommit)
	getUpperBound := func(source *segment) chain.Height { return cmp.Or(getSealedLast(source), maxHeight) }
	slices.SortStableFunc(listed, func(a, b *segment) int { return cmp.Compare(getUpperBound(b), getUpperBound(a)) })
	for _, source := range listed {
		if err := s.checkCanceled(); err != nil {
			return err
		}
		isAboveSource := func(height chain.Height, _ chain.Hash) bool { return height > getUpperBound(source) }
		maps.DeleteFunc(proven, isAboveSource)
		maps.DeleteFunc(executed, isAboveSource)
		maps.DeleteFunc(s.upgrade.appended, isAboveSource)
		if err := s.verifySegment(source, proven, executed); err != nil {
			return fmt.Errorf("verify %s: %w", s.getPath(source.getName()), err)
		}
	}
	content = nil
	for _, commit := range s.upgrade.appendedCommits {
		content = commit.Append(content)
	}
	if len(content) == 0 {
		// A zero commit matches no block, and distinguishes the file from that of the third release.
		content = make([]byte, chain.MinCommitSize)
	}
	return storage.WriteFile(s.config.FS, s.getPath(verifyingFileName), content)
}

func (u *upgradeState) addAppendedCommit(commit chain.Commit) {
	// Only a block that matches all of commit continues the chain to commit.Previous.
	if hash := commit.ComputeHash(); u.appended[commit.Height] != hash {
		u.appended[commit.Height], u.appendedCommits = hash, append(u.appendedCommits, commit)
	}
}

// findAppendedCommit returns the last commit in prefix, the frames of source before any damage, if no repair can have adopted its block.
// A repair writes only sealed segments. The replay of an earlier release can copy an adopted block to an active segment, but
// only as its first block, because Open seals an active segment that is below another one.
func (u *upgradeState) findAppendedCommit(source *segment, prefix []decodedFrame) *chain.Commit {
	for _, next := range slices.Backward(prefix) {
		if next.record != nil && (u.isUnrepaired || (!source.isSealed && next.height > source.first)) {
			return &next.record.Commit
		}
	}
	return nil
}

// verifySegment adds the blocks of source to s.upgrade. It extends proven, and executed, the hash chain below the ledger's commit.
func (s *Store) verifySegment(source *segment, proven, executed provenCommits) error {
	content, err := storage.ReadFile(s.config.FS, s.getPath(source.getName()))
	if err != nil {
		return err
	}
	prefix, intactSize := s.decodePrefix(content)
	frames := slices.Concat(prefix, s.findIntactFrames(content, intactSize, findMarker(content)))
	if commit := s.upgrade.findAppendedCommit(source, prefix); commit != nil {
		s.upgrade.addAppendedCommit(*commit)
	}
	shadowedHeight, hasMarker := s.upgrade.findShadowedHeight(source), findMarker(content) != nil
	isProven, isExecuted, isAnchored := map[int64]bool{}, map[int64]bool{}, map[int64]bool{}
	for _, next := range s.selectProvenFrames(content, frames, proven) {
		isProven[next.offset] = true
	}
	blocks := slices.DeleteFunc(frames, func(next decodedFrame) bool { return next.record == nil })
	for _, next := range slices.Backward(blocks) {
		isExecuted[next.offset] = executed.extendChain(&next.record.Commit)
		isAnchored[next.offset] = s.upgrade.appended.extendChain(&next.record.Commit) || isProven[next.offset]
		// A frame that follows a marker is authentic despite earlier damage.
		isAuthentic := hasMarker || next.offset < intactSize
		if isAuthentic && !source.isSealed {
			source.last = max(source.last, next.height)
		}
		if !isAnchored[next.offset] && s.upgrade.hasOutdatedUpgrade {
			_, hasExecutedHash := executed[next.height]
			wasServed := isExecuted[next.offset] || (isAuthentic && !hasExecutedHash && next.height > shadowedHeight)
			isAnchored[next.offset] = s.upgrade.anchorReportedRecord(next.record, wasServed)
		}
		if !isAnchored[next.offset] && next.record.Commit == s.lastCommit {
			s.unanchoredHeight = next.height
		}
	}
	isForgedCommit := map[chain.Hash]bool{}
	for _, next := range blocks {
		record, hash := next.record, next.record.Commit.ComputeHash()
		provenHash, hasProvenHash := proven[next.height]
		var defect error
		switch isAboveLedger := next.height > s.lastCommit.Height; {
		case isProven[next.offset] && isAboveLedger:
		case isProven[next.offset]:
			defect = s.config.State.VerifyOutcomes(&record.Commit, record.Payload, record.Outcomes)
		case (hasProvenHash && provenHash != hash) || isForgedCommit[record.Commit.Previous]:
			defect = fmt.Errorf("%w commit: %s is not in the final chain", chain.ErrInvalid, hash)
		case isAboveLedger:
			key := computeRecordKey(record)
			s.upgrade.unchecked[key], s.upgrade.unanchored[key] = true, !isAnchored[next.offset]
		case isExecuted[next.offset]:
			if defect = s.config.State.VerifySignatures(record.Block, &record.Commit, record.Payload); defect == nil {
				// The commit is valid, so wrong outcomes show only that this frame is a copy.
				isProven[next.offset] = true
				defect = s.config.State.VerifyOutcomes(&record.Commit, record.Payload, record.Outcomes)
			}
		case !isAnchored[next.offset]:
			key := computeRecordKey(record)
			s.upgrade.rejected[key], s.upgrade.unanchored[key] = true, true
		default:
			defect = s.verifyRecord(record)
		}
		switch {
		case defect == nil:
		case !isInvalid(defect):
			return defect
		case isExecuted[next.offset] && !isProven[next.offset]:
			return fmt.Errorf("the ledger has executed the forged block %d, which no certificate proves: %w; %s", next.height, defect, LedgerRepair)
		default:
			s.upgrade.rejected[computeRecordKey(record)], isForgedCommit[hash] = true, !isProven[next.offset]
		}
	}
	return nil
}

// verifyRecord checks the outcomes and signatures of record, whose accounts the ledger must have.
func (s *Store) verifyRecord(record *Record) error {
	if err := s.config.State.VerifyOutcomes(&record.Commit, record.Payload, record.Outcomes); err != nil {
		return err
	}
	return s.config.State.VerifySignatures(record.Block, &record.Commit, record.Payload)
}

// checkReplayedRecord returns an error that wraps ErrNotFound if the upgrade rejects record, which is the next to execute.
func (s *Store) checkReplayedRecord(record *Record) error {
	if s.upgrade == nil {
		return nil
	}
	key, last := computeRecordKey(record), s.GetLastCommit()
	if !s.upgrade.unchecked[key] && !s.upgrade.rejected[key] {
		return nil
	}
	if !s.upgrade.rejected[key] && !s.upgrade.unanchored[key] && record.Block.Parent == last.BlockID {
		if err := s.verifyRecord(record); !isInvalid(err) {
			delete(s.upgrade.unchecked, key)
			return err
		}
	}
	return fmt.Errorf("%w: the stored block %d is forged or unanchored", ErrNotFound, record.Commit.Height)
}

func (s *Store) isUntrustedRecord(record *Record) bool {
	if s.upgrade == nil {
		return false
	}
	key := computeRecordKey(record)
	return s.upgrade.unanchored[key] || s.upgrade.rejected[key]
}

// GetAnchoredHeight returns the highest executed height that the node may report as final. It is below the last commit
// only while that is an unanchored block of an earlier release: until its certificate or its successor arrives.
func (s *Store) GetAnchoredHeight() (height chain.Height) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.lastCommit.Height != s.unanchoredHeight {
		return s.lastCommit.Height
	}
	for _, certificate := range s.recentCertificates {
		if certificate.Commit.Height < s.lastCommit.Height || certificate.Commit == s.lastCommit {
			height = certificate.Commit.Height
		}
	}
	return height
}

// ListAnchoredRanges is ListRanges up to GetAnchoredHeight.
func (s *Store) ListAnchoredRanges() chain.HeightRanges {
	height := s.GetAnchoredHeight()
	return s.ListRanges().Clip(1, height)
}

func (s *Store) isRejectedFrame(next decodedFrame) bool {
	return s.upgrade != nil && next.record != nil && s.upgrade.rejected[computeRecordKey(next.record)]
}

// finishUpgrade follows the replay, and moves the rejected and the unchecked blocks to unproven files.
func (s *Store) finishUpgrade() error {
	if s.upgrade == nil {
		return nil
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.deferUncheckedRecords(); err != nil {
		return err
	}
	maps.Copy(s.upgrade.rejected, s.upgrade.unchecked)
	keys := slices.Collect(maps.Keys(s.upgrade.rejected))
	var heights []chain.Height
	for _, key := range keys {
		heights = append(heights, key.commit.Height)
	}
	if err := s.addReplacedRanges(groupHeights(heights)...); err != nil {
		return err
	}
	for _, target := range slices.Backward(slices.Concat(s.segments, s.coveredSegments)) {
		isInTarget := func(key recordKey) bool { return key.commit.Height >= target.first && key.commit.Height <= target.last }
		if !slices.ContainsFunc(keys, isInTarget) {
			continue
		}
		if slices.ContainsFunc(keys, func(key recordKey) bool { return isInTarget(key) && !s.upgrade.unanchored[key] }) {
			s.recordDamage(target.getName(), errors.New("an earlier release stored blocks that fail verification"))
		}
		s.coveredSegments = slices.DeleteFunc(s.coveredSegments, func(other *segment) bool { return other == target })
		if err := s.rewriteSegment(target, nil); err != nil {
			return err
		}
	}
	s.upgrade = nil
	if s.awaitsAnchor = s.config.PostponesUpgrade || (s.unanchoredHeight != 0 && s.unanchoredHeight == s.lastCommit.Height); s.awaitsAnchor {
		return nil
	}
	return s.markVerified()
}

// finishPostponedUpgrade calls markVerified despite PostponesUpgrade if a segment has version 2, which the second release refuses.
// The repair or merge that wrote it may have removed the frames that anchor its blocks.
func (s *Store) finishPostponedUpgrade() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.config.PostponesUpgrade || !s.awaitsAnchor || s.unanchoredHeight == s.lastCommit.Height {
		return nil
	}
	for _, stored := range s.segments {
		probe := new(segment)
		file, err := s.openSegmentPath(s.getPath(stored.getName()), probe)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
		if probe.marker != nil {
			return s.markVerified()
		}
	}
	return nil
}

// markVerified durably ends the upgrade. A later verification would find no anchor for some blocks that this release has reported.
func (s *Store) markVerified() error {
	s.awaitsAnchor = false
	if err := s.config.FS.Rename(s.getPath(verifyingFileName), s.getPath(verifiedFileName)); err != nil {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}
