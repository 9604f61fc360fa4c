package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Files changes the files of a closed store, for a migration. Each method is durable when it returns, and can be repeated after a crash.
type Files struct{ store *Store }

// SegmentFile describes a segment by its name and header.
type SegmentFile struct {
	Name string
	// Last is First-1 in an active segment.
	First, Last chain.Height
	IsActive    bool
	// IsUnmarked is set if the header names the version without markers. It and HasMarkers are false if the header is damaged.
	IsUnmarked, HasMarkers bool
	// IsInRepair is set if a repair of the file was interrupted.
	IsInRepair bool
}

// OpenFiles completes an interrupted compaction. Only PruneFullDisk uses config.State.
func OpenFiles(config Config) (*Files, error) {
	if err := config.FS.CreateDirectory(config.Directory); err != nil {
		return nil, err
	}
	s := newStore(config)
	return &Files{s}, s.finishCompactions()
}

// PruneFullDisk prunes as Open does on a full disk.
func (f *Files) PruneFullDisk() error {
	f.store.lastCommit = f.store.config.State.GetLastCommit()
	return f.store.pruneUnloadedFiles(func() (bool, error) { return true, nil })
}

// ListSegments fails if a file is of another chain or of an unknown version.
func (f *Files) ListSegments() (segments []SegmentFile, err error) {
	s := f.store
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		found := parseSourceName(name)
		if found == nil {
			continue
		}
		header, err := s.readFileStart(name)
		if err == nil {
			err = checkFileHeader(header, s.config.Network)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, fmt.Errorf("load %s: %w", s.getPath(name), err)
		}
		segments = append(segments, SegmentFile{
			Name: name, First: found.first, Last: found.last, IsActive: !found.isSealed,
			IsUnmarked: err == nil && header[len(fileMagic)] == unmarkedVersion,
			HasMarkers: findMarker(header) != nil, IsInRepair: name != found.getName(),
		})
	}
	return segments, err
}

// readFileStart returns the bytes of the file name that findMarker needs.
func (s *Store) readFileStart(name string) ([]byte, error) {
	file, err := s.config.FS.Open(s.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	return readExactly(file, 0, int(min(size, fileHeaderSize+2*frameHeaderSize)))
}

// readLeadingFrames returns the content of source, and its frames before the first damage or the first block that is out of sequence.
func (f *Files) readLeadingFrames(source SegmentFile) (content []byte, frames []decodedFrame, blockCount int, err error) {
	if content, err = storage.ReadFile(f.store.config.FS, f.store.getPath(source.Name)); err != nil {
		return nil, nil, 0, err
	}
	frames, _ = f.store.decodePrefix(content)
	for index, next := range frames {
		if next.record != nil && next.height != source.First+chain.Height(blockCount) {
			return content, frames[:index], blockCount, nil
		} else if next.record != nil {
			blockCount++
		}
	}
	return content, frames, blockCount, nil
}

// HasCertifiedBlock reports whether the commit of a block that AddMarkers keeps in source
// is that of a certificate in source, in the certificate file or in the checkpoint.
func (f *Files) HasCertifiedBlock(source SegmentFile) (bool, error) {
	_, frames, _, err := f.readLeadingFrames(source)
	_, certificate, certificateErr := f.store.readSingleFrame(certificateFileName)
	_, checkpoint, checkpointErr := f.store.readSingleFrame(checkpointFileName)
	isCertified := map[chain.Commit]bool{chain.ReadCommit(codec.NewReader(certificate)): true}
	if reader := codec.NewReader(checkpoint); checkpoint != nil {
		if decoded := chain.ReadCheckpoint(reader, f.store.GetNetwork()); reader.Finish() == nil {
			isCertified[decoded.Certificate.Commit] = true
		}
	}
	for _, next := range frames {
		if next.certificate != nil {
			isCertified[next.certificate.Commit] = true
		}
	}
	hasCertifiedBlock := slices.ContainsFunc(frames, func(next decodedFrame) bool { return next.record != nil && isCertified[next.record.Commit] })
	return hasCertifiedBlock, errors.Join(err, certificateErr, checkpointErr)
}

// AddMarkers rewrites source with its frames before any damage, which become authentic.
// If it has other bytes, an unproven file keeps its whole content.
func (f *Files) AddMarkers(source SegmentFile) error {
	s := f.store
	content, frames, blockCount, err := f.readLeadingFrames(source)
	if err != nil {
		return err
	}
	target := &segment{first: source.First, last: source.First + chain.Height(blockCount) - 1, isSealed: !source.IsActive}
	if target.isSealed && target.isEmpty() {
		return f.SetAside(source)
	}
	encoded, marker := s.encodeSegmentHeader()
	copiedSize := int64(fileHeaderSize)
	for _, next := range frames {
		encoded, copiedSize = append(append(encoded, marker...), content[next.offset:next.getEndOffset()]...), next.getEndOffset()
	}
	if copiedSize < int64(len(content)) {
		if err := storage.WriteFile(s.config.FS, s.getPath(formatUnprovenName(source.Name, content)), content); err != nil {
			return err
		}
	}
	if err := storage.WriteFile(s.config.FS, s.getPath(target.getName()), encoded); err != nil || target.getName() == source.Name {
		return err
	}
	return errors.Join(s.config.FS.Remove(s.getPath(source.Name)), s.config.FS.SyncDirectory(s.config.Directory))
}

// SetAside turns segments into unproven files, without reading them. The store takes back each block once it is proven.
func (f *Files) SetAside(segments ...SegmentFile) error {
	s := f.store
	for _, source := range segments {
		name := fmt.Sprintf("%s.%016x%s", source.Name, s.config.FS.GenerateSalt(), unprovenSuffix)
		if err := s.config.FS.Rename(s.getPath(source.Name), s.getPath(name)); err != nil {
			return err
		}
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// DistrustState records that a State at or below height may have executed a block that is not final. It never lowers the recorded height.
func (f *Files) DistrustState(height chain.Height) error {
	fileSystem, path := f.store.config.FS, f.store.getPath(unprovenStateFileName)
	recorded, err := storage.ReadFile(fileSystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	content := binary.BigEndian.AppendUint64(nil, uint64(height))
	if slices.Compare(recorded, content) > 0 {
		content = recorded
	}
	return storage.WriteFile(fileSystem, path, content)
}

// RaiseCheckpointVersion gives the checkpoint file the current version, and creates one without a checkpoint if it is missing.
func (f *Files) RaiseCheckpointVersion() error {
	s := f.store
	found, body, err := s.readSingleFrame(checkpointFileName)
	if err != nil {
		return err
	}
	content := encodeFileHeader(s.config.Network, checkpointVersion)
	if body != nil {
		content, _ = appendFrame(content, 0, found.height, 0, func(buffer []byte) []byte { return append(buffer, body...) })
	}
	return storage.WriteFile(s.config.FS, s.getPath(checkpointFileName), content)
}
