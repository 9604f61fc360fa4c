package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	checkpointFileName    = "checkpoint"
	maxRecentCertificates = 32
	// certificateInterval is the least distance between stored certificates, checkpoints aside.
	certificateInterval = 32
	// settlingDepth is the number of later certificates after which one is unlikely to gain signers.
	settlingDepth = 3
	// maxCertificateDistance limits the blocks above a height whose segments are searched for a certificate.
	maxCertificateDistance = 2 * maxSegmentBlocks
)

func (s *Store) getThreshold(certificate *chain.Certificate) chain.Percent {
	return certificate.GetThreshold(s.config.Network.Validators)
}

// SetCertificate records a verified certificate of a stored block. Only some become durable.
func (s *Store) SetCertificate(certificate *chain.Certificate) {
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

func (s *Store) storeCertificate(certificate *chain.Certificate) error {
	s.storedCertificateHeight = max(s.storedCertificateHeight, certificate.Commit.Height)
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
	isRecent := len(s.recentCertificates) != 0 && s.recentCertificates[0].Commit.Height <= height
	for _, candidate := range s.recentCertificates {
		if candidate.Commit.Height >= height && s.getThreshold(candidate) >= threshold {
			nearest = candidate
			break
		}
	}
	last := min(s.lastCommit.Height, height+maxCertificateDistance)
	s.mutex.RUnlock()
	for next := max(height, 1); !isRecent && next <= last; {
		view, err := r.openSegment(next)
		if err != nil {
			return nil, err
		}
		var stored *chain.Certificate
		if position := slices.IndexFunc(view.certificates, func(f frame) bool { return f.height >= height && f.threshold >= threshold }); position >= 0 {
			stored, err = s.readCertificate(view, view.certificates[position])
		}
		if _ = view.Close(); err != nil || stored != nil {
			return stored, err
		}
		next = view.last + 1
	}
	if nearest == nil {
		return nil, fmt.Errorf("%w: certificate of %d%% at or above height %d", ErrNotFound, threshold, height)
	}
	return nearest, nil
}

func (s *Store) readCertificate(file storage.File, location frame) (*chain.Certificate, error) {
	body, err := readFrame(file, location)
	if err != nil {
		return nil, fmt.Errorf("read the certificate for height %d: %w", location.height, err)
	}
	reader := codec.NewReader(body)
	certificate := chain.ReadCertificate(reader, s.config.Network)
	return certificate, reader.Finish()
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
		return fmt.Errorf("stored commit at height %d has hash %s, but the checkpoint certifies %s", commit.Height, commit.ComputeHash(), certified.ComputeHash())
	}
	if err := s.storeCertificate(checkpoint.Certificate); err != nil {
		return err
	}
	if err := s.Sync(); err != nil {
		return err
	}
	content, _ := appendFrame(encodeFileHeader(s.config.Network), 0, certified.Height, 0, checkpoint.Append)
	if err := storage.WriteFile(s.config.FS, s.getPath(checkpointFileName), content); err != nil {
		return err
	}
	s.SetCertificate(checkpoint.Certificate)
	s.mutex.Lock()
	s.checkpoint = checkpoint
	for position, certificate := range s.recentCertificates {
		s.recentCertificates[position] = certificate.Clone()
	}
	s.mutex.Unlock()
	return s.pruneSegments()
}

// loadCheckpoint ignores a checkpoint that is damaged or above the last block, since catch-up fetches it again.
func (s *Store) loadCheckpoint() error {
	content, err := storage.ReadFile(s.config.FS, s.getPath(checkpointFileName))
	if err == nil {
		s.checkpoint, err = decodeCheckpointFile(content, s.config.Network)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) || (err == nil && s.checkpoint.Block.Height > s.lastCommit.Height) {
		s.checkpoint = nil
		return nil
	} else if err != nil {
		return fmt.Errorf("read %s: %w", checkpointFileName, err)
	}
	s.SetCertificate(s.checkpoint.Certificate)
	return nil
}
