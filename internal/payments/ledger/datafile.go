package ledger

import (
	"errors"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// recordsPerBlock is the number of records of a base that share a checksum.
const recordsPerBlock = 8

// dataFile is an immutable mapped file: a base, a delta, an index run or an attachment.
type dataFile struct {
	prefix string
	id     uint64
	// count is the number of records or entries, or the size of an attachment. capacity is statefile.RunFormat.Capacity.
	count, capacity int

	mapping storage.Mapping
	size    int
	// run is set for a delta and an index run, and array for the others.
	array statefile.Array
	run   statefile.Run
	// filter has keys only in a large index run.
	filter *runFilter
}

func (f *dataFile) getName() string { return formatIDName(f.prefix, f.id) }

// getArraySize returns the size of the content of a file that is an array.
func (f *dataFile) getArraySize() (size int, isArray bool) {
	if f.prefix == baseFilePrefix {
		return f.count * recordSize, true
	}
	return f.count, f.isAttachment()
}

// isAttachment reports whether the ledger holds the content of f in memory, so that only a start or a peer reads f.
func (f *dataFile) isAttachment() bool {
	return f.prefix == replayFilePrefix || f.prefix == changesFilePrefix
}

// getMergeWeight returns count times a factor from 2/3 to 4/3 that follows from the random id, so
// that files of equal size, on one node or on several, are merged in different flushes.
func (f *dataFile) getMergeWeight() int { return f.count * (256 + int(f.id>>56)) / 384 }

func getBaseFormat(id uint64) statefile.ArrayFormat {
	return statefile.ArrayFormat{BlockSize: recordsPerBlock * recordSize, Salt: uint32(id)}
}

func (s *store) getRunFormat(f *dataFile) statefile.RunFormat {
	format := statefile.RunFormat{
		KeyBits: addressKeyBits, ValueSize: indexValueSize, Capacity: f.capacity, Salt: uint32(f.id),
	}
	switch f.prefix {
	case deltaFilePrefix:
		format.KeyBits, format.ValueSize = int(s.limits.shardBits), recordSize
	case indexBatchFilePrefix:
		format.ValueSize += fingerprintSize
	}
	return format
}

// mapDataFile maps the file that f describes.
func (s *store) mapDataFile(f *dataFile) error {
	name, runFormat := f.getName(), s.getRunFormat(f)
	file, err := s.fileSystem.Open(s.getPath(name))
	if err != nil {
		return classifyMissing(err)
	}
	defer file.Close()
	f.size = runFormat.GetStoredSize(f.count)
	arraySize, isArray := f.getArraySize()
	if isArray {
		f.size = getBaseFormat(f.id).GetStoredSize(arraySize)
	}
	if err := checkFileSize(file, name, f.size); err != nil {
		return err
	}
	f.mapping, err = file.Map(f.size)
	if err != nil {
		return err
	}
	if isArray {
		f.array = statefile.NewArray(getBaseFormat(f.id), name, f.mapping, arraySize)
	} else {
		f.run, f.filter = statefile.NewRun(runFormat, name, f.mapping, f.count), new(runFilter)
	}
	s.mappingLock.Lock()
	defer s.mappingLock.Unlock()
	s.mappedFiles[name] = f
	return nil
}

// mapSharedFiles maps those of files that no other state has mapped.
func (s *store) mapSharedFiles(files []*dataFile) error {
	for _, f := range files {
		s.mappingLock.RLock()
		mapped := s.mappedFiles[f.getName()]
		s.mappingLock.RUnlock()
		if mapped != nil {
			*f = *mapped
		} else if err := s.mapDataFile(f); err != nil {
			return err
		}
	}
	return nil
}

// writeDataFile gives f an id, fills a new file with writeContent, and syncs and maps it.
func (s *store) writeDataFile(f *dataFile, writeContent func(file storage.File) error) error {
	f.id = s.fileSystem.GenerateSalt()
	created, err := s.createFile(f.getName())
	if err != nil {
		return err
	}
	defer created.Close()
	var file storage.File = created
	if f.isAttachment() {
		file = uncachedFile{created}
	}
	if err := writeContent(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return s.mapDataFile(f)
}

// removeDataFiles unmaps and removes files that neither the table nor the catalog refers to.
func (s *store) removeDataFiles(files []*dataFile) (err error) {
	for _, f := range files {
		s.mappingLock.Lock()
		isMapped := s.mappedFiles[f.getName()] != nil
		delete(s.mappedFiles, f.getName())
		s.mappingLock.Unlock()
		if isMapped {
			f.mapping.Close()
			err = errors.Join(err, s.removeFile(f.getName()))
		}
	}
	return err
}
