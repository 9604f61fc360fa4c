package samplestore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// maxFileBlocks is the number of blocks from which a Sync seals a file. It limits the rebuild of one file of a quiet chain.
const maxFileBlocks = 1 << 20

// Writer adds the samples of one ledger's blocks. It is safe for concurrent use.
type Writer struct {
	store *Store
	// syncMutex serializes Sync, which alone closes files.
	syncMutex sync.Mutex
	// active, which may be nil, takes the next block. finished holds the files that the next Sync seals.
	active   *openFile
	finished []*openFile
	isClosed bool
}

type openFile struct {
	*file
	handle storage.File
	size   int64
}

// NewWriter returns a writer, which the caller must close.
func (s *Store) NewWriter() *Writer { return &Writer{store: s} }

// AddBlock stores all samples of the block at height, unless that is covered. It does not sync.
func (w *Writer) AddBlock(height chain.Height, samples []Sample) error {
	s := w.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := s.findPosition(height)
	if w.isClosed || (position < len(s.files) && s.files[position].heights.First <= height) {
		return nil
	}
	// A reader may have discarded the active file.
	if w.active != nil && (w.active.heights.Last != height-1 || position == 0 || s.files[position-1] != w.active.file) {
		w.finishActiveFile()
	}
	target := w.active
	if target == nil {
		var err error
		if target, err = s.createFile(height); err != nil {
			return err
		}
	}
	entries, err := target.writeRecords(samples)
	if err != nil {
		if w.active == nil {
			_ = target.handle.Close() // It has no complete block.
			s.deleteFile(target.file)
		}
		w.finishActiveFile()
		return err
	}
	if w.active == nil {
		w.active, s.files = target, slices.Insert(s.files, position, target.file)
	}
	target.entries, target.heights.Last = append(target.entries, entries...), height
	return nil
}

func (s *Store) createFile(first chain.Height) (*openFile, error) {
	created := s.newFile(fmt.Sprintf(fileNameFormat, uint64(first), s.config.FS.GenerateSalt()), first)
	handle, err := s.config.FS.Create(created.path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = s.config.FS.CreateDirectory(s.config.Directory); err == nil {
			handle, err = s.config.FS.Create(created.path)
		}
	}
	return &openFile{file: created, handle: handle}, err
}

// writeRecords leaves the size unchanged after a failure, so the next records replace the partial ones.
func (f *openFile) writeRecords(samples []Sample) ([]entry, error) {
	if len(samples) == 0 {
		return nil, nil
	}
	var buffer []byte
	entries := make([]entry, len(samples))
	for index := range samples {
		buffer, entries[index] = f.seed.appendRecord(buffer, f.size, &samples[index])
	}
	if _, err := f.handle.WriteAt(buffer, f.size); err != nil {
		return nil, err
	}
	f.size += int64(len(buffer))
	return entries, nil
}

func (w *Writer) finishActiveFile() {
	if w.active != nil {
		w.finished, w.active = append(w.finished, w.active), nil
	}
}

// Sync makes the added blocks durable. A file for which that fails is discarded.
func (w *Writer) Sync() {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	s := w.store
	s.mutex.Lock()
	if w.active != nil && (w.isClosed || w.active.size >= s.config.MaxFileBytes || w.active.heights.Last-w.active.heights.First >= maxFileBlocks) {
		w.finishActiveFile()
	}
	files, finishedCount := w.finished, len(w.finished)
	if w.finished = nil; w.active != nil {
		files = append(files, w.active)
	}
	markErrors := make([]error, len(files))
	for index, marked := range files {
		_, markErrors[index] = marked.writeRecords([]Sample{{Height: marked.heights.Last}})
	}
	s.mutex.Unlock()
	for index, synced := range files {
		err := errors.Join(markErrors[index], synced.handle.Sync(), s.config.FS.SyncDirectory(s.config.Directory))
		if isFinished := index < finishedCount; isFinished {
			if err == nil {
				// A failed write may have left bytes behind the last mark.
				err = synced.handle.Truncate(synced.size)
			}
			if err == nil {
				s.sealFile(synced.file, synced.handle, synced.size)
			}
			_ = synced.handle.Close() // It is synced or discarded.
		}
		if err != nil {
			s.discardFile(synced.file, err)
		}
	}
}

// Close seals the files. Later blocks are not stored.
func (w *Writer) Close() {
	w.store.mutex.Lock()
	w.isClosed = true
	w.store.mutex.Unlock()
	w.Sync()
}
