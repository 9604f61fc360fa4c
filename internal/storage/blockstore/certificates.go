package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	checkpointFileName    = "checkpoint"
	certificateFileName   = "certificate"
	maxRecentCertificates = 32
	// certificateInterval is the least distance between stored certificates, checkpoints aside.
	certificateInterval = 32
	// rareCertificateInterval is the distance from the last stored certificate of a threshold at which the next is stored at once.
	rareCertificateInterval = 1024
	// settlingDepth is the number of later certificates after which one is unlikely to gain signers.
	settlingDepth = 3
	// maxCertificateDistance limits the blocks above a height whose segments are searched for a certificate.
	maxCertificateDistance = 2 * maxSegmentBlocks
)

func (s *Store) getThreshold(certificate *chain.Certificate) chain.Percent {
	return certificate.GetThreshold(s.GetNetwork().GetValidatorsAt(certificate.Commit.Height))
}

// SetCertificate records a verified certificate of an executed block. Only some become durable. The
// latest one overwrites a file without a sync, so that a restarted node can prove its last blocks. An error is fatal.
func (s *Store) SetCertificate(certificate *chain.Certificate) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// A certificate of a later epoch replaces the last one of each threshold, but its transition may limit it.
	if latest := s.heaviestCertificates[0]; latest != nil && latest.Commit.Epoch < certificate.Commit.Epoch {
		if err := s.storeHeaviestCertificates(latest.Commit.Height); err != nil {
			return err
		}
	}
	s.addRecentCertificate(certificate)
	s.heaviestCertificates.AddCertificate(certificate, s.getThreshold(certificate))
	if err := s.storeRareCertificate(certificate); err != nil {
		return err
	}
	if s.GetLatestCertificate() != certificate {
		return nil
	}
	header := append(s.buffer[:0], encodeFileHeader(s.config.Network, unmarkedVersion)...)
	s.buffer, _ = appendFrame(header, 0, certificate.Commit.Height, s.getThreshold(certificate), certificate.Append)
	if _, err := s.certificateFile.WriteAt(s.buffer, 0); err != nil {
		return fmt.Errorf("write to %s: %w", s.getPath(certificateFileName), err)
	}
	return nil
}

func (s *Store) addRecentCertificate(certificate *chain.Certificate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, isFound := slices.BinarySearchFunc(s.recentCertificates, certificate.Commit.Height, func(held *chain.Certificate, height chain.Height) int {
		return int(held.Commit.Height) - int(height)
	})
	if !isFound {
		s.recentCertificates = slices.Insert(s.recentCertificates, position, certificate)
		s.recentCertificates = slices.Delete(s.recentCertificates, 0, max(0, len(s.recentCertificates)-maxRecentCertificates))
	} else if s.getThreshold(certificate) > s.getThreshold(s.recentCertificates[position]) {
		s.recentCertificates[position] = certificate
	}
}

// storeRareCertificate keeps the proofs of high thresholds short. Their certificates can be complete
// only long after storeDueCertificate has stored a lighter one.
func (s *Store) storeRareCertificate(certificate *chain.Certificate) error {
	if certificate.Commit.Height < s.storedHeights[s.getThreshold(certificate)]+rareCertificateInterval {
		return nil
	}
	return s.storeCertificate(certificate)
}

// storeDueCertificate writes the heaviest settled certificate that is far enough above the last stored one.
func (s *Store) storeDueCertificate() error {
	var due *chain.Certificate
	for _, candidate := range s.recentCertificates {
		if height := candidate.Commit.Height; height >= s.storedCertificateHeight+certificateInterval && height+settlingDepth < s.lastCommit.Height &&
			(due == nil || s.getThreshold(candidate) >= s.getThreshold(due)) {
			due = candidate
		}
	}
	if due == nil {
		return nil
	}
	return s.storeCertificate(due)
}

// StoreLatestCertificate durably ends the blocks before a gap with the latest certificate of each threshold,
// since no later one can prove them.
func (s *Store) StoreLatestCertificate() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.storeHeaviestCertificates(math.MaxUint64); err != nil {
		return err
	}
	latest := s.GetLatestCertificate()
	if latest != nil && latest.Commit.Height > s.storedCertificateHeight {
		if err := s.storeCertificate(latest); err != nil {
			return err
		}
	}
	return s.Sync()
}

// storeCertificate does nothing while stored blocks are executed again, because their segments have certificates.
func (s *Store) storeCertificate(certificate *chain.Certificate) error {
	if !s.isActiveSegmentCurrent() {
		if s.HasBlock(s.lastCommit.Height + 1) {
			return nil
		}
		if err := s.startSegment(); err != nil {
			return err
		}
	}
	s.storedCertificateHeight = max(s.storedCertificateHeight, certificate.Commit.Height)
	s.storedHeights.RaiseHeight(certificate.Commit.Height, s.getThreshold(certificate))
	return s.writeFrame(certificate.Commit.Height, s.getThreshold(certificate), certificate.Append)
}

// GetLatestCertificate returns the certificate of the highest block that has one, or nil.
func (s *Store) GetLatestCertificate() *chain.Certificate {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.recentCertificates) == 0 {
		return nil
	}
	return s.recentCertificates[len(s.recentCertificates)-1]
}

// FindCertificate returns a certificate of at least threshold for a block at or
// shortly above height. The error wraps ErrNotFound if there is none yet.
func (s *Store) FindCertificate(height chain.Height, threshold chain.Percent) (*chain.Certificate, error) {
	return s.NewReader().FindCertificate(height, threshold)
}

// FindCertificate is Store.FindCertificate.
func (r *Reader) FindCertificate(height chain.Height, threshold chain.Percent) (*chain.Certificate, error) {
	s := r.store
	var nearest *chain.Certificate
	s.mutex.RLock()
	// After a start, the list has old certificates and lacks the stored ones between them.
	isRecent := len(s.recentCertificates) != 0 && s.recentCertificates[0].Commit.Height <= height &&
		s.lastCommit.Height < height+2*certificateInterval
	for _, candidate := range s.recentCertificates {
		if candidate.Commit.Height >= height && s.getThreshold(candidate) >= threshold {
			nearest = candidate
			break
		}
	}
	last := min(s.lastCommit.Height, height+maxCertificateDistance)
	s.mutex.RUnlock()
	if nearest != nil {
		last = min(last, nearest.Commit.Height)
	}
	if !isRecent {
		stored, err := r.findStoredCertificate(max(height, 1), threshold, last)
		if err != nil || (stored != nil && (nearest == nil || stored.Commit.Height < nearest.Commit.Height)) {
			return stored, err
		}
	}
	if nearest == nil {
		return nil, fmt.Errorf("%w: certificate of %d%% at or above height %d", ErrNotFound, threshold, height)
	}
	return nearest, nil
}

// HasStoredCertificate reports whether the segment of the block at height has its certificate. One in memory is evicted later.
func (s *Store) HasStoredCertificate(height chain.Height) bool {
	stored, err := s.NewReader().findStoredCertificate(height, 1, height)
	return err == nil && stored != nil && stored.Commit.Height == height
}

// findStoredCertificate searches the segments of the blocks from height to last. It returns nil if they have none.
func (r *Reader) findStoredCertificate(height chain.Height, threshold chain.Percent, last chain.Height) (
	stored *chain.Certificate, err error,
) {
	isSufficient := func(f frame) bool { return f.height >= height && f.threshold >= threshold }
	for next := height; next <= last && stored == nil && err == nil; {
		err = r.readSegment(next, func(view *segmentView) (err error) {
			if position := slices.IndexFunc(view.certificates, isSufficient); position >= 0 {
				stored, err = r.store.readCertificate(view, view.certificates[position])
			} else {
				next = view.last + 1
			}
			return err
		})
	}
	return stored, err
}

func (s *Store) readCertificate(file storage.File, location frame) (*chain.Certificate, error) {
	body, err := readFrame(file, location)
	if err != nil {
		return nil, fmt.Errorf("read the certificate for height %d: %w", location.height, err)
	}
	certificate, err := s.decodeCertificate(body, location)
	if err != nil {
		return nil, fmt.Errorf("%w: certificate for height %d: %w", ErrDamaged, location.height, err)
	}
	return certificate, nil
}

// GetLatestCheckpoint returns the durable checkpoint, or nil in era 0.
func (s *Store) GetLatestCheckpoint() *chain.Checkpoint {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.checkpoint
}

// SaveCheckpoint makes every block and then checkpoint durable. The checkpoint is
// verified, later than the latest one, and not above the last block.
func (s *Store) SaveCheckpoint(checkpoint *chain.Checkpoint) error {
	certified := checkpoint.Certificate.Commit
	if commit, err := s.ReadCommit(certified.Height); err != nil && !errors.Is(err, ErrPruned) {
		return err
	} else if err == nil && commit != certified {
		return fmt.Errorf("stored commit at height %d has hash %s, but the checkpoint certifies %s; %s",
			commit.Height, commit.ComputeHash(), certified.ComputeHash(), LedgerRepair)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.storeCertificate(checkpoint.Certificate); err != nil {
		return err
	}
	// The last certificate of a threshold is stored while FindCertificate still searches the active segment for it.
	if err := s.storeHeaviestCertificates(certified.Height - min(certified.Height, rareCertificateInterval)); err != nil {
		return err
	}
	if err := s.Sync(); err != nil {
		return err
	}
	content, _ := appendFrame(encodeFileHeader(s.config.Network, checkpointVersion), 0, certified.Height, 0, checkpoint.Append)
	if err := storage.WriteFile(s.config.FS, s.getPath(checkpointFileName), content); err != nil {
		return err
	}
	s.addRecentCertificate(checkpoint.Certificate)
	s.heaviestCertificates.CloneCertificates()
	s.mutex.Lock()
	s.checkpoint = checkpoint
	// The next era soon replaces those of this one.
	for position, certificate := range s.recentCertificates {
		if certificate.Headers[0].Body.Era < checkpoint.Block.Era {
			s.recentCertificates[position] = certificate.Clone()
		}
	}
	s.mutex.Unlock()
	return s.pruneSegments()
}

// readSingleFrame returns the frame of the file name and its body. The body is
// nil if the file is missing or damaged, because the log or a peer has a copy.
func (s *Store) readSingleFrame(name string) (frame, []byte, error) {
	content, err := storage.ReadFile(s.config.FS, s.getPath(name))
	version := byte(unmarkedVersion)
	if err == nil && name == checkpointFileName {
		if err = checkFileHeader(content, s.config.Network); err == nil {
			version = content[len(fileMagic)]
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return frame{}, nil, fmt.Errorf("read %s: %w", s.getPath(name), err)
	}
	encoded, hasHeader := bytes.CutPrefix(content, encodeFileHeader(s.config.Network, version))
	if !hasHeader || len(encoded) < frameHeaderSize {
		return frame{}, nil, nil
	}
	found := decodeFrameHeader(encoded, fileHeaderSize)
	if int64(found.size) > int64(len(encoded)-frameHeaderSize) || !hasValidChecksum(encoded[:frameHeaderSize+found.size]) {
		return frame{}, nil, nil
	}
	return found, encoded[frameHeaderSize:][:found.size], nil
}

// GetLoadedCertificateHeight returns the height of the checkpoint or the latest certificate that Open found.
func (s *Store) GetLoadedCertificateHeight() chain.Height { return s.loadedCertificateHeight }

func (s *Store) loadCertifiedHeight() error {
	checkpointFrame, _, checkpointErr := s.readSingleFrame(checkpointFileName)
	certificateFrame, _, certificateErr := s.readSingleFrame(certificateFileName)
	s.loadedCertificateHeight = max(checkpointFrame.height, certificateFrame.height)
	return errors.Join(checkpointErr, certificateErr)
}

// loadSingleFrame returns nil if the file name is missing, damaged or for a block above the last commit.
func loadSingleFrame[Value any](s *Store, name string, read func(*codec.Reader, *chain.Network) *Value) (*Value, error) {
	found, body, err := s.readSingleFrame(name)
	if body == nil || found.height > s.lastCommit.Height {
		return nil, err
	}
	reader := codec.NewReader(body)
	value := read(reader, s.GetNetwork())
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode %s: %w", s.getPath(name), err)
	}
	return value, nil
}

// findLastStoredCertificate returns the highest certificate in the last segment that has one, or nil.
// It searches maxCertificateDistance executed blocks, and ends at a gap or a read error.
func (s *Store) findLastStoredCertificate() (stored *chain.Certificate) {
	reader, last := s.NewReader(), s.lastCommit.Height
	var err error
	for next := last; next > last-min(last, maxCertificateDistance) && stored == nil && err == nil; {
		err = reader.readSegment(next, func(view *segmentView) (err error) {
			var highest frame
			for _, location := range view.certificates {
				if location.height > highest.height && location.height <= last {
					highest = location
				}
			}
			if highest.height != 0 {
				stored, err = s.readCertificate(view, highest)
			}
			next = view.first - 1
			return err
		})
	}
	if err != nil {
		return nil
	}
	return stored
}

// loadCertificates reads the checkpoint and the latest certificates of the executed blocks.
func (s *Store) loadCertificates() (err error) {
	if s.checkpoint, err = loadSingleFrame(s, checkpointFileName, chain.ReadCheckpoint); err != nil {
		return err
	}
	latest, err := loadSingleFrame(s, certificateFileName, chain.ReadCertificate)
	if err != nil {
		return err
	}
	// On a full disk the node starts, and fetches a proof from its peers instead.
	if err := s.storeCertificateBeforeGap(latest); err != nil && !storage.IsDiskFull(err) {
		return err
	}
	certificates := []*chain.Certificate{latest}
	if s.checkpoint != nil {
		certificates = append(certificates, s.checkpoint.Certificate)
	}
	if active := s.active; s.isActiveSegmentCurrent() {
		for _, location := range active.index.certificates {
			s.storedCertificateHeight = max(s.storedCertificateHeight, location.height)
		}
		stored, _ := s.FindCertificate(max(s.storedCertificateHeight, active.first), 1) // The segment may have none.
		certificates = append(certificates, stored)
	}
	if latest == nil {
		certificates = append(certificates, s.findLastStoredCertificate())
	} else if latest.Commit.Height < s.lastCommit.Height {
		// A merge adds certificates only to sealed segments.
		if stored := s.findLastStoredCertificate(); stored != nil && stored.Commit.Height > latest.Commit.Height {
			certificates = append(certificates, stored)
		}
	}
	for _, certificate := range certificates {
		if certificate == nil {
			continue
		}
		if err := s.checkReplayedCommit(certificate.Commit); err != nil {
			return err
		}
		s.addRecentCertificate(certificate)
	}
	file, err := s.config.FS.Open(s.getPath(certificateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.config.FS.Create(s.getPath(certificateFileName))
	}
	if err == nil {
		s.certificateFile = file
	}
	return err
}

// storeCertificateBeforeGap adds certificate, which may be nil, to the segment of its block if a gap follows that block.
func (s *Store) storeCertificateBeforeGap(certificate *chain.Certificate) error {
	if certificate == nil {
		return nil
	}
	height := certificate.Commit.Height
	if !s.HasGapAfter(height, s.lastCommit.Height+1) || !s.certifiesStoredBlock(certificate, height) {
		return nil
	}
	content, location := appendFrame(nil, 0, height, s.getThreshold(certificate), certificate.Append)
	return s.addCertificates(content, []decodedFrame{{frame: location, certificate: certificate}})
}

// checkReplayedCommit fails if the executor has started from, or executed again, a block that contradicts certified.
func (s *Store) checkReplayedCommit(certified chain.Commit) error {
	if certified.Height < s.replayHeight {
		return nil
	}
	if stored, err := s.ReadCommit(certified.Height); err == nil && stored != certified {
		return fmt.Errorf("block %d is stored with commit hash %s, but a quorum certified %s; move the directories data/blocks "+
			"and data/ledger away, and start the node again", certified.Height, stored.ComputeHash(), certified.ComputeHash())
	}
	return nil
}
