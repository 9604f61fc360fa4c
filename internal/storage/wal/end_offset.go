package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// endOffsetFileName holds a copy of the sync marker, which reveals a batch file that was replaced by an older
// one of the same salt. Only Close syncs it. A missing, torn or outdated copy proves nothing, and is no damage.
// The name sorts before those of the other files, so a tool that copies a running log in order reads no later copy.
const endOffsetFileName = "end-offset"

// checkEndOffsetFile fails if the copy of the sync marker is above the end offset.
func (l *Log) checkEndOffsetFile() error {
	// WasOverwritten reports a zeroed batch file, which may be usable once peers have confirmed the head file.
	if l.wasOverwritten && l.stampedSalts == [2]uint64{} {
		return nil
	}
	marker, err := storage.ReadFile(l.fileSystem, l.getPath(endOffsetFileName))
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(marker) < syncMarkerSize) {
		return nil
	} else if err != nil {
		return err
	}
	if offset, isAbove := l.isMarkerAboveEnd(marker[:syncMarkerSize]); isAbove {
		return fmt.Errorf("%w: %s ends at offset %d, but was synced up to offset %d, so it is an older copy",
			ErrLogDamaged, batchFileName, l.endOffset, offset)
	}
	return nil
}

// isMarkerAboveEnd reports whether marker is a sync marker of the current salt whose offset is above the end offset.
func (l *Log) isMarkerAboveEnd(marker []byte) (offset int64, isAbove bool) {
	offset = int64(binary.BigEndian.Uint64(marker))
	return offset, bytes.Equal(marker, l.encodeSyncMarker(offset)) && offset > l.endOffset
}

// writeEndOffsetFile follows the sync of a batch. It is the only write of a Sync
// that may need a new file, so it leaves the copy outdated on a full disk.
func (l *Log) writeEndOffsetFile() (err error) {
	if l.endOffsetFile == nil {
		err = l.openEndOffsetFile()
	}
	if err == nil {
		_, err = l.endOffsetFile.WriteAt(l.encodeSyncMarker(l.endOffset), 0)
	}
	if storage.IsDiskFull(err) {
		return nil
	}
	return err
}

func (l *Log) openEndOffsetFile() error {
	file, err := l.fileSystem.Open(l.getPath(endOffsetFileName))
	if errors.Is(err, fs.ErrNotExist) {
		if file, err = l.fileSystem.Create(l.getPath(endOffsetFileName)); err == nil {
			l.endOffsetFile = file
			return l.fileSystem.SyncDirectory(l.directory)
		}
	}
	if err == nil {
		l.endOffsetFile = file
	}
	return err
}

func (l *Log) closeEndOffsetFile() (err error) {
	file := l.endOffsetFile
	if l.endOffsetFile = nil; file == nil {
		return nil
	}
	if l.err == nil {
		if err = file.Sync(); storage.IsDiskFull(err) {
			err = nil
		}
	}
	return errors.Join(err, file.Close())
}
