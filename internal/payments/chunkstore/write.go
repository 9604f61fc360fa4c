package chunkstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// A file that AppendRecord writes has one slot per bytesPerSlot of Config.MaxFileBytes, within these limits.
	bytesPerSlot = 4096
	minSlotCount = 16
	maxSlotCount = 2048
	// writebackBytes is the unsynced size from which writeback to the device starts.
	writebackBytes = 256 << 10
	// cachedFileBytes is the end of an unfinished file that stays in the page cache, beside the table of every file.
	// Records are rarely read, and would displace the accounts.
	cachedFileBytes = 1 << 20
)

// fileWriter appends records to a new file.
type fileWriter struct {
	file   *file
	handle storage.File
	// written is ahead of file.fileContent until it is published.
	written         fileContent
	slotCount       int
	writebackOffset int64
}

func (s *Store) createFile(first chain.Height, slotCount int) (*fileWriter, error) {
	created := s.newFile(fmt.Sprintf(fileNameFormat, uint64(first), s.config.FS.GenerateSalt()))
	created.verifiedCount.Store(math.MaxInt64)
	handle, err := s.config.FS.Create(created.path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = s.config.FS.CreateDirectory(s.config.Directory); err == nil {
			handle, err = s.config.FS.Create(created.path)
		}
	}
	if err != nil {
		return nil, err
	}
	written := fileContent{heights: chain.HeightRange{First: first}, size: getSlotOffset(slotCount)}
	return &fileWriter{file: created, handle: handle, written: written, slotCount: slotCount}, nil
}

// writeRecord returns buffer, which is reusable memory.
func (w *fileWriter) writeRecord(buffer []byte, record *Record) ([]byte, error) {
	content := &w.written
	buffer, added := w.file.seed.encodeBody(buffer, record, content.size)
	if err := storage.WriteUncached(w.handle, buffer, content.size); err != nil {
		return buffer, err
	}
	if _, err := w.handle.WriteAt(w.file.seed.encodeSlot(&added, content.recordCount), getSlotOffset(content.recordCount)); err != nil {
		return buffer, err
	}
	content.heights.Last, content.endKey = record.Height, record.Keys.End
	content.recordCount, content.size = content.recordCount+1, content.size+int64(len(buffer))
	if length := content.size - w.writebackOffset; length >= writebackBytes {
		w.handle.StartWriteback(w.writebackOffset, length)
		w.writebackOffset = content.size
		if evicter, isSupported := w.handle.(storage.RangeEvicter); isSupported && content.size > w.getBodyOffset()+cachedFileBytes {
			go evicter.EvictRange(w.getBodyOffset(), content.size-cachedFileBytes-w.getBodyOffset())
		}
	}
	return buffer, nil
}

func (w *fileWriter) getBodyOffset() int64 { return getSlotOffset(w.slotCount) }

// commitFile makes the first recordCount records durable, and then states their number in the header.
func (s *Store) commitFile(handle storage.File, seed checksumSeed, recordCount int) error {
	if err := errors.Join(handle.Sync(), s.config.FS.SyncDirectory(s.config.Directory)); err != nil {
		return err
	}
	_, err := handle.WriteAt(seed.encodeHeader(recordCount), 0)
	return err
}

// finishFile closes the file of writer in the background. It deletes one that is not published. It requires writeMutex.
func (s *Store) finishFile(writer *fileWriter) {
	recordCount := writer.file.recordCount
	if recordCount == 0 {
		_ = writer.handle.Close() // Its content is discarded.
		s.deleteFile(writer.file.path)
		return
	}
	s.finishers.Go(func() {
		commitErr := s.commitFile(writer.handle, writer.file.seed, recordCount)
		if evicter, isSupported := writer.handle.(storage.RangeEvicter); isSupported {
			evicter.EvictRange(writer.getBodyOffset(), 0)
		}
		if err := errors.Join(commitErr, writer.handle.Close()); err != nil {
			s.reportError(err)
		}
	})
}

func (s *Store) finishActiveFile() {
	if s.active != nil {
		s.finishFile(s.active)
		s.active = nil
	}
}

// publishFile makes the written records readable. It requires writeMutex.
func (s *Store) publishFile(writer *fileWriter) {
	s.mutex.Lock()
	if writer.file.recordCount == 0 {
		s.files = slices.Insert(s.files, s.findPosition(writer.written.heights.First), writer.file)
	}
	s.diskBytes.Add(writer.written.size - writer.file.size)
	writer.file.fileContent = writer.written
	s.mutex.Unlock()
	s.enforceMaxBytes()
}

// enforceMaxBytes requires writeMutex.
func (s *Store) enforceMaxBytes() {
	if isOverLimit := func(*file) bool { return s.diskBytes.Load() > s.config.MaxBytes }; s.config.MaxBytes != 0 && isOverLimit(nil) {
		s.removeFiles(isOverLimit)
	}
}

// overlapsFile requires one of the mutexes.
func (s *Store) overlapsFile(heights chain.HeightRange) bool {
	position := s.findPosition(heights.First)
	return position < len(s.files) && s.files[position].heights.First <= heights.Last
}

// AppendRecord stores the record of the block that was just executed, unless a file covers its height. It does not sync.
func (s *Store) AppendRecord(record *Record) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed || s.overlapsFile(chain.HeightRange{First: record.Height, Last: record.Height}) {
		return
	}
	if s.active != nil {
		content := &s.active.written
		if content.recordCount == s.active.slotCount || content.size >= s.config.MaxFileBytes || content.endKey != record.Keys.Start ||
			record.Height < content.heights.Last || s.overlapsFile(chain.HeightRange{First: content.heights.Last + 1, Last: record.Height}) {
			s.finishActiveFile()
		}
	}
	var err error
	if s.active == nil {
		s.active, err = s.createFile(record.Height, int(min(max(s.config.MaxFileBytes/bytesPerSlot, minSlotCount), maxSlotCount)))
	}
	if err == nil {
		s.buffer, err = s.active.writeRecord(s.buffer, record)
	}
	if err == nil {
		s.publishFile(s.active)
	} else if s.finishActiveFile(); !s.isFailing {
		s.reportError(err)
	}
	s.isFailing = err != nil
}

// InsertRecords stores records of adjacent key ranges in one file, unless another file covers one of their heights.
func (s *Store) InsertRecords(records []*Record) {
	writer, err := s.createFile(records[0].Height, len(records))
	if err != nil {
		s.reportError(err)
		return
	}
	var buffer []byte
	for _, record := range records {
		if buffer, err = writer.writeRecord(buffer, record); err != nil {
			s.reportError(err)
			break
		}
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isClosed && writer.written.recordCount > 0 && !s.overlapsFile(writer.written.heights) {
		s.publishFile(writer)
	}
	s.finishFile(writer)
}

// Close makes all records durable. Later writes have no effect.
func (s *Store) Close() {
	s.writeMutex.Lock()
	s.isClosed = true
	s.finishActiveFile()
	s.writeMutex.Unlock()
	s.finishers.Wait()
}
