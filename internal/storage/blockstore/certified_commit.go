package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const certifiedCommitFileName = "certified-commit"

// MarkLastCommitCertified records that a verified certificate of a later block proves the last commit. Catch-up
// stores that certificate only once it has executed its block. The file is overwritten without a sync. An error is fatal.
func (s *Store) MarkLastCommitCertified() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	path, hash := s.getPath(certifiedCommitFileName), s.lastCommit.ComputeHash()
	file, err := s.config.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.config.FS.Create(path)
	}
	if err == nil {
		content, _ := appendFrame(encodeFileHeader(s.config.Network, unmarkedVersion), 0, s.lastCommit.Height, 0, func(encoded []byte) []byte {
			return append(encoded, hash[:]...)
		})
		_, err = file.WriteAt(content, 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("write to %s: %w", path, err)
	}
	return nil
}

// ReadMarkedHeight returns the height of the last MarkLastCommitCertified, or 0 unless the store still has that very commit.
func (s *Store) ReadMarkedHeight() (chain.Height, error) {
	marked, markedHash, err := s.readSingleFrame(certifiedCommitFileName)
	if markedHash == nil || marked.height <= s.GetLastCommit().Height || !s.HasBlock(marked.height) {
		return 0, err
	}
	commit, err := s.ReadCommit(marked.height)
	if hash := commit.ComputeHash(); err != nil || !bytes.Equal(hash[:], markedHash) {
		return 0, nil //nolint:nilerr // The replay reports a block that it cannot read.
	}
	return marked.height, nil
}

// SyncWithCertificate is Sync, and also makes the latest certificate durable, so that a start checks no signatures up to
// it. It must not run beside Close.
func (s *Store) SyncWithCertificate() error {
	if err := s.Sync(); err != nil {
		return err
	}
	return s.recordFailure(s.certificateFile.Sync())
}
