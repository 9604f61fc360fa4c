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
		found, err = s.selectProvenFrames(parseSegmentName(strings.TrimSuffix(name, damagedSuffix)), found)
	}
	return append(frames, found...), err
}

// selectProvenFrames returns the candidates of case 3. source is the segment as its file name describes it, or nil.
//
// A commit covers its block and payload, but only the application can compare it with the outcomes, and only if
// it knows the accounts. That is unnecessary for a frame that cannot be a copy. A copy of a proven block is in
// the payload of a later one, so the last block of a sealed file is no copy, nor is a block before its original successor.
func (s *Store) selectProvenFrames(source *segment, candidates []decodedFrame) ([]decodedFrame, error) {
	var originalHeight chain.Height
	if source != nil && source.isSealed {
		originalHeight = source.last
	}
	isProven, err := s.listTrustedCommits(originalHeight)
	if err != nil {
		return nil, err
	}
	var proven []decodedFrame
	for _, candidate := range slices.Backward(candidates) {
		if certificate := candidate.certificate; certificate != nil {
			if s.isValidCertificate(certificate) {
				isProven[certificate.Commit.ComputeHash()], proven = true, append(proven, candidate)
			}
			continue
		}
		record := candidate.record
		if !isProven[record.Commit.ComputeHash()] {
			continue
		}
		isProven[record.Commit.Previous] = true
		if candidate.height == originalHeight {
			originalHeight--
		} else if err := s.config.State.VerifyOutcomes(&record.Commit, record.Payload, record.Outcomes); errors.Is(err, chain.ErrInvalid) ||
			errors.Is(err, codec.ErrMalformed) {
			if s.unverifiedRecords != nil {
				s.unverifiedRecords[candidate.height] = record
			}
			continue
		} else if err != nil {
			return nil, err
		}
		proven = append(proven, candidate)
	}
	slices.Reverse(proven)
	return proven, nil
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
