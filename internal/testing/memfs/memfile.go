package memfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// sectorSize is the granularity at which FS reorders the parts of a write.
const sectorSize = 512

type memInode struct {
	content []byte
	// undoRecords lists the unsynced changes, oldest first.
	undoRecords []undoRecord
	// staleSectors holds, by offset, the device's content of each sector that a failed sync marked clean.
	staleSectors map[int][]byte
}

// undoRecord describes a write of length bytes at offset or, if length is 0, a truncation to offset.
type undoRecord struct {
	offset, length int
	previousSize   int
	// previousBytes is the content that the change replaced or removed, from offset on.
	previousBytes []byte
}

func (n *memInode) cloneInode() *memInode {
	return &memInode{content: slices.Clone(n.content), undoRecords: slices.Clone(n.undoRecords), staleSectors: maps.Clone(n.staleSectors)}
}

func (n *memInode) resizeContent(size int) {
	n.content = append(n.content[:min(size, len(n.content))], make([]byte, max(0, size-len(n.content)))...)
}

func (n *memInode) overwriteContent(offset int, content []byte) {
	if len(content) > 0 {
		n.resizeContent(max(len(n.content), offset+len(content)))
		copy(n.content[offset:], content)
	}
}

func (n *memInode) recordUndo(offset, length, end int) {
	size := len(n.content)
	n.undoRecords = append(n.undoRecords, undoRecord{offset, length, size, slices.Clone(n.content[min(offset, size):min(end, size)])})
}

func (n *memInode) writeContent(offset int, content []byte) {
	if len(content) > 0 {
		n.recordUndo(offset, len(content), offset+len(content))
		n.overwriteContent(offset, content)
	}
}

func (n *memInode) truncateContent(size int) {
	if size != len(n.content) {
		n.recordUndo(size, 0, len(n.content))
		n.resizeContent(size)
	}
}

// completeSync makes the sectors durable that changed since the last sync, successful or not.
func (n *memInode) completeSync() {
	for _, record := range n.undoRecords {
		maps.DeleteFunc(n.staleSectors, func(offset int, _ []byte) bool {
			return offset+sectorSize > record.offset && (record.length == 0 || offset < record.offset+record.length)
		})
	}
	n.undoRecords = nil
}

// failSync writes a random part of the unsynced changes to the device and, as Linux does,
// marks all of them clean: they stay readable, but no later sync writes them.
func (n *memInode) failSync(random *rand.Rand) {
	device := n.cloneInode()
	device.losePower(random)
	device.resizeContent(len(n.content))
	n.undoRecords, n.staleSectors = nil, map[int][]byte{}
	for offset := 0; offset < len(n.content); offset += sectorSize {
		if end := min(offset+sectorSize, len(n.content)); !bytes.Equal(device.content[offset:end], n.content[offset:end]) {
			n.staleSectors[offset] = slices.Clone(device.content[offset:end])
		}
	}
}

// losePower replaces the content by that of the device.
func (n *memInode) losePower(random *rand.Rand) {
	n.tearUnsyncedChanges(random)
	for offset, sector := range n.staleSectors {
		copy(n.content[min(offset, len(n.content)):], sector)
	}
	n.staleSectors = nil
}

// tearUnsyncedChanges reverts the unsynced changes and applies again none of them,
// all of them, a prefix that ends at any byte, or a random subset of their sectors.
func (n *memInode) tearUnsyncedChanges(random *rand.Rand) {
	records := n.undoRecords
	if len(records) == 0 {
		return
	}
	n.undoRecords = nil
	written := make([][]byte, len(records))
	for index, record := range slices.Backward(records) {
		written[index] = slices.Clone(n.content[record.offset : record.offset+record.length])
		n.resizeContent(record.previousSize)
		n.overwriteContent(record.offset, record.previousBytes)
	}
	keptCount, losesSectors := len(records), false
	switch random.IntN(5) {
	case 0:
		keptCount = 0
	case 1:
		keptCount = 1 + random.IntN(len(records))
		written[keptCount-1] = written[keptCount-1][:random.IntN(records[keptCount-1].length+1)]
	case 2, 3:
		losesSectors = true
	}
	for index, record := range records[:keptCount] {
		if record.length == 0 && (!losesSectors || random.IntN(2) == 0) {
			n.resizeContent(record.offset)
		}
		for offset, remaining := record.offset, written[index]; len(remaining) > 0; {
			length := min(len(remaining), sectorSize-offset%sectorSize)
			if !losesSectors || random.IntN(3) != 0 {
				n.overwriteContent(offset, remaining[:length])
			}
			offset, remaining = offset+length, remaining[length:]
		}
	}
}

type memFile struct {
	owner      *FS
	inode      *memInode
	generation int
	isClosed   bool
}

// runLocked runs operation under the mutex of the file system if the handle is valid.
func (f *memFile) runLocked(operation func() error) error {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	if f.owner.isCrashed || f.generation != f.owner.generation {
		return ErrCrashed
	}
	return operation()
}

func (f *memFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	err = f.runLocked(func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		count = copy(destination, f.inode.content[min(offset, int64(len(f.inode.content))):])
		if count < len(destination) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *memFile) WriteAt(content []byte, offset int64) (count int, err error) {
	err = f.runLocked(func() error {
		count = len(content)
		fault := f.owner.countOperation()
		if fault != nil {
			count = f.owner.random.IntN(count + 1)
		}
		if f.owner.capacity > 0 {
			sizeLimit := int64(len(f.inode.content)) + max(0, f.owner.capacity-f.owner.sumFileSizes())
			if offset+int64(count) > sizeLimit {
				count, fault = int(max(0, sizeLimit-offset)), syscall.ENOSPC
			}
		}
		f.inode.writeContent(int(offset), content[:count])
		return fault
	})
	return count, err
}

func (f *memFile) GetSize() (size int64, err error) {
	err = f.runLocked(func() error {
		size = int64(len(f.inode.content))
		return nil
	})
	return size, err
}

func (f *memFile) Truncate(size int64) error {
	return f.runLocked(func() error {
		err := f.owner.countOperation()
		if err == nil {
			f.inode.truncateContent(int(size))
		}
		return err
	})
}

func (f *memFile) Sync() error {
	return f.runLocked(func() error {
		err := f.owner.countOperation()
		if err == nil {
			f.inode.completeSync()
		} else if !errors.Is(err, ErrCrashed) {
			f.inode.failSync(f.owner.random)
		}
		return err
	})
}

func (f *memFile) Close() error {
	return f.runLocked(func() error {
		f.isClosed = true
		return nil
	})
}

func (f *memFile) StartWriteback(_, _ int64) {}

func (f *memFile) EvictCache(int64) {}

func (f *memFile) CloseInBackground() { _ = f.Close() }
