package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Open recovers the store and executes the stored blocks that the executor
// lacks. If the two do not connect, the store continues from the executor's state.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, segmentBytes: maxSegmentBytes}
	if config.DiskCap > 0 && !config.Archive {
		s.segmentBytes = min(max(config.DiskCap/segmentsPerDiskCap, minSegmentBytes), maxSegmentBytes)
	}
	err := s.loadSegments()
	if err == nil {
		err = s.replayBlocks()
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrPruned) || errors.Is(err, ErrNotFound) {
		err = s.restartAtExecutor()
	}
	if err == nil {
		err = s.loadCheckpoint()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// loadSegments lists the segments and leaves exactly one active, at the end, unless there are none.
func (s *Store) loadSegments() error {
	if err := s.config.FS.CreateDirectory(s.config.Directory); err != nil {
		return err
	}
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if found := parseSegmentName(name); found != nil {
			err = s.loadSegment(found)
		} else if strings.HasSuffix(name, ".tmp") {
			err = s.config.FS.Remove(s.getPath(name))
		}
		if err != nil {
			return fmt.Errorf("load %s: %w", name, err)
		}
	}
	if s.updateEarliest(); len(s.segments) != 0 && s.getActiveSegment().isSealed {
		return s.startSegment(s.getActiveSegment().last + 1)
	}
	// The process may have been killed before it synced a new entry.
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// loadSegment appends found to the list, or deletes it if its header is damaged.
func (s *Store) loadSegment(found *segment) (err error) {
	path := s.getPath(found.getName())
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	header, err := readExactly(file, 0, fileHeaderSize)
	if err == nil {
		err = checkFileHeader(header, s.config.Network)
	}
	if err == nil {
		found.size, err = file.GetSize()
	}
	if errors.Is(err, ErrDamaged) {
		return errors.Join(file.Close(), s.config.FS.Remove(path))
	}
	// A crash can undo the rename that sealed a segment, but keep its successor.
	if err == nil && len(s.segments) != 0 && !s.getActiveSegment().isSealed {
		err = s.sealSegment(s.getActiveSegment())
	}
	if s.segments = append(s.segments, found); err != nil || found.isSealed {
		return errors.Join(err, file.Close())
	}
	if err := s.replaceActiveFile(file); err != nil {
		return err
	}
	if found.index, found.size, err = scanFrames(file, found.size, found.first, true); err != nil {
		return err
	}
	found.last, s.writebackOffset = found.first+chain.Height(len(found.index.blocks))-1, found.size
	if err := s.rewriteUnsyncedFrames(file, found); err != nil {
		return err
	}
	if err := file.Truncate(found.size); err != nil {
		return err
	}
	return s.Sync()
}

// rewriteUnsyncedFrames writes again what follows the executor's durable block. The previous
// process may have stopped at a failed sync, after which Linux marks the unwritten pages clean.
func (s *Store) rewriteUnsyncedFrames(file storage.File, active *segment) error {
	offset := int64(fileHeaderSize)
	if synced := min(s.config.Executor.GetLastCommit().Height, active.last); synced >= active.first {
		location := active.index.blocks[synced-active.first]
		offset = location.offset + frameHeaderSize + int64(location.size)
	}
	_, err := io.CopyBuffer(io.NewOffsetWriter(file, offset), io.NewSectionReader(file, offset, active.size-offset), make([]byte, min(active.size, writebackBytes)))
	return err
}

// replayBlocks brings the executor to the last stored block. The error wraps
// one of the package's sentinels if the stored blocks do not allow that.
func (s *Store) replayBlocks() error {
	executor := s.config.Executor
	if len(s.segments) == 0 || s.getActiveSegment().last < executor.GetLastCommit().Height {
		return ErrNotFound
	}
	last := s.getActiveSegment().last
	s.lastCommit.Height = last
	for height := executor.GetLastCommit().Height + 1; height <= last; height++ {
		record, err := s.ReadRecord(height)
		if err != nil {
			return err
		}
		payload, err := executor.DecodePayload(record.Payload)
		if err != nil {
			return fmt.Errorf("decode the stored block %d: %w", height, err)
		}
		if commit, _, err := executor.Execute(record.Block, payload); err != nil {
			return fmt.Errorf("execute the stored block %d: %w", height, err)
		} else if commit != record.Commit {
			return fmt.Errorf("stored block %d executes to commit hash %s, expected %s", height, commit.ComputeHash(), record.Commit.ComputeHash())
		}
	}
	if s.lastCommit = executor.GetLastCommit(); s.earliest > last {
		return nil
	}
	record, err := s.ReadRecord(last)
	if err != nil {
		return err
	}
	s.lastEra = record.Block.Era
	for _, location := range s.getActiveSegment().index.certificates {
		s.storedCertificateHeight = max(s.storedCertificateHeight, location.height)
	}
	if certificate, err := s.FindCertificate(max(s.storedCertificateHeight, s.getActiveSegment().first), 1); err == nil {
		s.SetCertificate(certificate)
	}
	return nil
}

func decodeCheckpointFile(content []byte, network *chain.Network) (*chain.Checkpoint, error) {
	if err := checkFileHeader(content, network); err != nil {
		return nil, err
	}
	body, err := readFrame(bytes.NewReader(content), frame{offset: fileHeaderSize, size: uint32(max(0, len(content)-fileHeaderSize-frameHeaderSize))})
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(body)
	checkpoint := chain.ReadCheckpoint(reader, network)
	return checkpoint, reader.Finish()
}
