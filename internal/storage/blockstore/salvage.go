package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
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
//
// Cases 1 and 2 hold only for a file that this node wrote. See unproven.go for the others.

// decodedFrame has either a record or a certificate.
type decodedFrame struct {
	frame
	record      *Record
	certificate *chain.Certificate
}

// decodeFrame reports whether a frame that matches its checksum and hashes starts at offset.
func (s *Store) decodeFrame(content []byte, offset int64) (decoded decodedFrame, isIntact bool) {
	if offset+frameHeaderSize+chain.MinCommitSize > int64(len(content)) {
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
	certificate := chain.ReadCertificate(reader, s.GetNetwork())
	if reader.Err() == nil && s.getThreshold(certificate) != location.threshold {
		reader.Failf("certificate has threshold %d, expected %d", s.getThreshold(certificate), location.threshold)
	}
	return certificate, reader.Finish()
}

// findIntactFrames returns the intact frames from offset on that follow marker, which may be nil.
func (s *Store) findIntactFrames(content []byte, offset int64, marker []byte) (found []decodedFrame) {
	for ; offset < int64(len(content)); offset++ {
		if !bytes.HasSuffix(content[:offset], marker) {
			continue
		}
		if next, isIntact := s.decodeFrame(content, offset); isIntact {
			found, offset = append(found, next), next.getEndOffset()-1
		}
	}
	return found
}

// decodePrefix returns the frames before the first damage, and their end offset.
func (s *Store) decodePrefix(content []byte) (frames []decodedFrame, intactSize int64) {
	markerSize := int64(len(findMarker(content)))
	intactSize = fileHeaderSize + markerSize
	for {
		next, isIntact := s.decodeFrame(content, intactSize+markerSize)
		if !isIntact {
			return frames, intactSize
		}
		frames, intactSize = append(frames, next), next.getEndOffset()
	}
}

// findAuthenticFrames returns the authentic frames of the segment file name, in the order of content,
// and the number of its intact frames, authentic or not.
func (s *Store) findAuthenticFrames(name string, content []byte) (frames []decodedFrame, intactCount int, err error) {
	marker := findMarker(content)
	frames, intactSize := s.decodePrefix(content)
	found := s.findIntactFrames(content, intactSize, marker)
	intactCount = len(frames) + len(found)
	// A frame whose marker is damaged is intact too.
	start := intactSize
	for _, next := range append(slices.Clip(found), decodedFrame{frame: frame{offset: int64(len(content))}}) {
		if marker != nil {
			intactCount += len(s.findIntactFrames(content[:next.offset], start, nil))
		}
		start = next.getEndOffset()
	}
	if marker == nil && len(found) != 0 {
		source := parseSourceName(name)
		proven, err := s.listTrustedCommits(getSealedLast(source))
		if err != nil {
			return nil, 0, err
		}
		found = s.selectProvenFrames(content, found, proven)
		if found, err = s.removeWrongOutcomes(found, findOriginalBlocks(source, frames, intactSize, found)); err != nil {
			return nil, 0, err
		}
	}
	return append(frames, found...), intactCount, nil
}

// parseSourceName is parseSegmentName for a name that may end in damagedSuffix.
func parseSourceName(name string) *segment {
	return parseSegmentName(strings.TrimSuffix(name, damagedSuffix))
}

// provenCommits maps heights to the hashes of their final commits.
type provenCommits map[chain.Height]chain.Hash

func (p provenCommits) addCommit(commit *chain.Commit) {
	if commit.Height != 0 {
		p[commit.Height], p[commit.Height-1] = commit.ComputeHash(), commit.Previous
	}
}

// extendChain reports whether commit is proven, and if so adds its predecessor.
func (p provenCommits) extendChain(commit *chain.Commit) bool {
	if hash, isKnown := p[commit.Height]; !isKnown || hash != commit.ComputeHash() {
		return false
	}
	p[commit.Height-1] = commit.Previous
	return true
}

// extendThroughDamage calls extendChain for the commits that are intact within damaged frames.
func (p provenCommits) extendThroughDamage(damaged []byte) {
	for offset := len(damaged) - chain.MinCommitSize; offset >= 0; offset-- {
		if height := chain.Height(binary.BigEndian.Uint64(damaged[offset:])); height != 0 && p[height] != (chain.Hash{}) {
			p.extendChain(new(chain.ReadCommit(codec.NewReader(damaged[offset:]))))
		}
	}
}

// selectProvenFrames returns the valid certificates among candidates, and the blocks to which the hash chain leads
// from those or from proven, which it extends. Every frame of doubtful origin enters the store through it.
func (s *Store) selectProvenFrames(content []byte, candidates []decodedFrame, proven provenCommits) (selected []decodedFrame) {
	end := int64(len(content))
	for _, candidate := range slices.Backward(candidates) {
		proven.extendThroughDamage(content[candidate.getEndOffset():end])
		end = candidate.offset
		if certificate := candidate.certificate; certificate != nil && s.isValidCertificate(certificate) {
			proven.addCommit(&certificate.Commit)
			selected = append(selected, candidate)
		} else if candidate.record != nil && proven.extendChain(&candidate.record.Commit) {
			selected = append(selected, candidate)
		}
	}
	proven.extendThroughDamage(content[:end])
	slices.Reverse(selected)
	return selected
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
		case !isInvalid(err):
			return nil, err
		}
	}
	return kept, nil
}

// isInvalid reports whether err is the fault of the checked record, unlike an I/O error.
func isInvalid(err error) bool {
	return errors.Is(err, chain.ErrInvalid) || errors.Is(err, codec.ErrMalformed)
}

func (s *Store) isValidCertificate(certificate *chain.Certificate) bool {
	if s.config.Verifier == nil {
		return false
	}
	err := s.GetNetwork().VerifyCertificate(certificate, s.config.Verifier)
	return err == nil
}

// listCertifiedCommits returns the commits of the checkpoint and of the latest certificate.
func (s *Store) listCertifiedCommits() (provenCommits, error) {
	proven := provenCommits{}
	_, body, checkpointErr := s.readSingleFrame(checkpointFileName)
	reader := codec.NewReader(body)
	if checkpoint := chain.ReadCheckpoint(reader, s.GetNetwork()); reader.Finish() == nil {
		proven.addCommit(&checkpoint.Certificate.Commit)
	}
	_, body, certificateErr := s.readSingleFrame(certificateFileName)
	if len(body) >= chain.MinCommitSize {
		proven.addCommit(new(chain.ReadCommit(codec.NewReader(body))))
	}
	return proven, errors.Join(checkpointErr, certificateErr)
}

// listTrustedCommits adds to listCertifiedCommits the last executed commit unless it is unproven, and
// that at height last if a segment starts with its successor.
func (s *Store) listTrustedCommits(last chain.Height) (provenCommits, error) {
	trusted, err := s.listCertifiedCommits()
	if err != nil {
		return nil, err
	}
	if s.GetAnchoredHeight() == s.lastCommit.Height {
		trusted.addCommit(&s.lastCommit)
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
			trusted.addCommit(&first.record.Commit)
		}
	}
	return trusted, err
}
