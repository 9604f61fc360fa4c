package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// This file finds the intact frames of a damaged segment. A payload can contain a frame with a valid checksum
// and valid hashes, so those prove nothing. A frame is authentic only in one of these cases:
//
//  1. It directly follows the file header or a frame of this case.
//  2. It directly follows the marker of its file, which is secret.
//  3. The file has no marker, and signatures or the hash chain prove all of the frame's content.

// decodedFrame has either a record or a certificate.
type decodedFrame struct {
	frame
	record      *Record
	certificate *chain.Certificate
}

// decodeFrame reports whether a frame that matches its checksum and hashes starts at offset.
func (s *Store) decodeFrame(content []byte, offset int64) (decoded decodedFrame, isIntact bool) {
	if offset+frameHeaderSize+chain.CommitSize > int64(len(content)) {
		return decoded, false
	}
	decoded.frame = decodeFrameHeader(content[offset:], offset)
	body := content[offset+frameHeaderSize:]
	// Each body starts with its height, which spares the other checks at nearly all offsets.
	if decoded.getEndOffset() > int64(len(content)) || decoded.height == 0 ||
		decoded.height != chain.Height(binary.BigEndian.Uint64(body)) {
		return decoded, false
	}
	encoded, body := content[offset:decoded.getEndOffset()], body[:decoded.size]
	var err error
	if decoded.threshold != 0 {
		decoded.certificate, err = s.decodeCertificate(body, decoded.frame)
		return decoded, err == nil && hasValidChecksum(encoded)
	}
	decoded.record, err = s.decodeRecord(body, decoded.height)
	return decoded, err == nil && hasValidChecksum(encoded) && decoded.record.Block.MatchesPayload(decoded.record.Payload)
}

func (s *Store) decodeCertificate(body []byte, location frame) (*chain.Certificate, error) {
	reader := codec.NewReader(body)
	certificate := chain.ReadCertificate(reader, s.config.Network)
	if reader.Err() == nil && s.getThreshold(certificate) != location.threshold {
		reader.Failf("certificate has threshold %d, expected %d", s.getThreshold(certificate), location.threshold)
	}
	return certificate, reader.Finish()
}

// findAuthenticFrames returns the authentic frames of the segment file name, in the order of content.
func (s *Store) findAuthenticFrames(name string, content []byte) ([]decodedFrame, error) {
	marker, offset := findMarker(content), int64(fileHeaderSize)
	offset += int64(len(marker))
	var frames []decodedFrame
	for {
		next, isIntact := s.decodeFrame(content, offset+int64(len(marker)))
		if !isIntact {
			break
		}
		frames, offset = append(frames, next), next.getEndOffset()
	}
	var found []decodedFrame
	intactSize := offset
	for ; offset < int64(len(content)); offset++ {
		if !bytes.HasSuffix(content[:offset], marker) {
			continue
		}
		if next, isIntact := s.decodeFrame(content, offset); isIntact {
			found, offset = append(found, next), next.getEndOffset()-1
		}
	}
	var err error
	if marker == nil && len(found) != 0 {
		source := parseSegmentName(strings.TrimSuffix(filepath.Base(name), damagedSuffix))
		if found, err = s.selectProvenFrames(source, found); err == nil {
			found, err = s.removeWrongOutcomes(found, findOriginalBlocks(source, frames, intactSize, found))
		}
	}
	return append(frames, found...), err
}

// selectProvenFrames returns the valid certificates among candidates, and the blocks whose commits are proven.
// source is the segment as its file name describes it, or nil.
func (s *Store) selectProvenFrames(source *segment, candidates []decodedFrame) ([]decodedFrame, error) {
	isProven, err := s.listTrustedCommits(getSealedLast(source))
	if err != nil {
		return nil, err
	}
	var proven []decodedFrame
	for _, candidate := range slices.Backward(candidates) {
		if certificate := candidate.certificate; certificate != nil && s.isValidCertificate(certificate) {
			isProven[certificate.Commit.ComputeHash()], proven = true, append(proven, candidate)
		} else if record := candidate.record; record != nil && isProven[record.Commit.ComputeHash()] {
			isProven[record.Commit.Previous], proven = true, append(proven, candidate)
		}
	}
	slices.Reverse(proven)
	return proven, nil
}

// getSealedLast returns the last height of source, or 0 if its name has none.
func getSealedLast(source *segment) chain.Height {
	if source == nil || !source.isSealed {
		return 0
	}
	return source.last
}

// findOriginalBlocks returns the offsets of the blocks in proven that cannot be copies. proven follows prefix, which ends at
// intactSize. A copy of a proven block is in the payload of a later one, and so after its original. Therefore:
//
//   - The last block of a sealed file is no copy, nor is a block before its original successor.
//   - Adjacent frames with consecutive heights are no copies if their originals would not fit between the previous original and them.
func findOriginalBlocks(source *segment, prefix []decodedFrame, intactSize int64, proven []decodedFrame) map[int64]bool {
	isOriginal, originalHeight := map[int64]bool{}, getSealedLast(source)
	if source == nil {
		return isOriginal
	}
	for _, next := range slices.Backward(proven) {
		if next.record != nil && next.height == originalHeight {
			isOriginal[next.offset], originalHeight = true, originalHeight-1
		}
	}
	// The originals above knownHeight start at or after knownEnd.
	knownHeight, knownEnd := source.first-1, intactSize
	for _, next := range prefix {
		if next.record != nil {
			knownHeight = max(knownHeight, next.height)
		}
	}
	for _, run := range listAdjacentBlocks(proven) {
		var provenSize int64
		for _, next := range run {
			// The size of the outcomes, and so of their count, is not proven.
			provenSize += int64(int(next.size) - len(next.record.Outcomes) - binary.MaxVarintLen32)
		}
		if first, last := run[0], run[len(run)-1]; first.height > knownHeight && provenSize > first.offset-knownEnd {
			knownHeight, knownEnd = last.height, last.getEndOffset()
			for _, next := range run {
				isOriginal[next.offset] = true
			}
		}
	}
	return isOriginal
}

// listAdjacentBlocks returns the runs of consecutive blocks between which frames has only certificates and markers.
func listAdjacentBlocks(frames []decodedFrame) (runs [][]decodedFrame) {
	var nextHeight chain.Height
	for index, next := range frames {
		if index != 0 && next.offset-frames[index-1].getEndOffset() > frameHeaderSize {
			nextHeight = 0
		}
		if next.record == nil {
			continue
		}
		if next.height != nextHeight {
			runs = append(runs, nil)
		}
		runs[len(runs)-1], nextHeight = append(runs[len(runs)-1], next), next.height+1
	}
	return runs
}

// removeWrongOutcomes completes case 3. A commit covers its block and payload, but only the application can
// compare it with the outcomes, and only if it knows the accounts. That is unnecessary for an original.
func (s *Store) removeWrongOutcomes(proven []decodedFrame, isOriginal map[int64]bool) (kept []decodedFrame, err error) {
	for _, next := range proven {
		var err error
		if record := next.record; record != nil && !isOriginal[next.offset] {
			err = s.config.State.VerifyOutcomes(&record.Commit, record.Payload, record.Outcomes)
		}
		switch {
		case err == nil:
			kept = append(kept, next)
		case !errors.Is(err, chain.ErrInvalid) && !errors.Is(err, codec.ErrMalformed):
			return nil, err
		case s.unverifiedRecords != nil:
			s.unverifiedRecords[next.height] = next.record
		}
	}
	return kept, nil
}

// ReadNextRecord returns the block after the last commit, for its execution before FinishRecovery. Its outcomes
// may be wrong: after damage they cannot be checked until the state has the accounts that the block names.
func (s *Store) ReadNextRecord() (*Record, error) {
	height := s.GetLastCommit().Height + 1
	record, err := s.ReadRecord(height)
	if unverified := s.unverifiedRecords[height]; unverified != nil && errors.Is(err, ErrNotFound) {
		return unverified, nil
	}
	return record, err
}

func (s *Store) isValidCertificate(certificate *chain.Certificate) bool {
	if s.config.Verifier == nil {
		return false
	}
	_, err := certificate.Verify(s.config.Network, s.config.Verifier)
	return err == nil
}

// listTrustedCommits returns the hashes of the last executed commit, of that of the latest certificate, and
// of that at height last if a segment starts with its successor.
func (s *Store) listTrustedCommits(last chain.Height) (map[chain.Hash]bool, error) {
	isTrusted := map[chain.Hash]bool{s.lastCommit.ComputeHash(): true}
	_, body, err := s.readSingleFrame(certificateFileName)
	if err != nil {
		return nil, err
	}
	if len(body) >= chain.CommitSize {
		certified := chain.ReadCommit(codec.NewReader(body))
		isTrusted[certified.ComputeHash()] = true
	}
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if successor := parseSegmentName(name); successor == nil || last == 0 || successor.first != last+1 {
			continue
		}
		content, err := storage.ReadFile(s.config.FS, s.getPath(name))
		if err != nil {
			return nil, err
		}
		// Certificates may precede the first block.
		markerSize := int64(len(findMarker(content)))
		first, isIntact := s.decodeFrame(content, fileHeaderSize+2*markerSize)
		for isIntact && first.record == nil {
			first, isIntact = s.decodeFrame(content, first.getEndOffset()+markerSize)
		}
		if isIntact {
			isTrusted[first.record.Commit.Previous] = true
		}
	}
	return isTrusted, err
}
