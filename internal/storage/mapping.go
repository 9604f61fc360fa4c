package storage

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Mapping is a read-only view of a file for random access: a page fault reads only its page. It
// stays valid after the file is closed or unlinked.
type Mapping interface {
	// GetBytes returns the first length bytes, which must have been written. An access faults if
	// the device fails or another process has truncated the file.
	GetBytes(length int) []byte
	// StartRead begins to read a range into the page cache. It does not wait.
	StartRead(offset, length int)
	// IsCached reports whether the page cache has the byte at offset.
	IsCached(offset int) bool
	// KeepCached counts as a use of the cached pages of a range, and reads no other. Linux ignores the accesses through
	// a Mapping, and so evicts its pages in the order in which it read them.
	KeepCached(offset, length int)
	// VisitMissing calls visit for each run of pages in a range that are not cached.
	VisitMissing(offset, length int, visit func(offset, length int))
	// Preload reads a range into the page cache and waits for it.
	Preload(offset, length int)
	// Close invalidates every slice that GetBytes returned.
	Close()
}

// HugePageSize is the size of an aligned part of a file that Linux can cache and map as one page.
const HugePageSize = 2 << 20

type osMapping struct {
	content []byte
	// descriptor is that of the file if it can have a huge page, and otherwise -1.
	descriptor int
}

func (f osFile) Map(capacity int) (Mapping, error) {
	mapped, err := unix.Mmap(int(f.Fd()), 0, capacity, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	// By default a page fault reads up to megabytes around the page, which makes a file that is
	// larger than the memory unusable.
	_ = unix.Madvise(mapped, unix.MADV_RANDOM)
	mapping := osMapping{content: mapped, descriptor: -1}
	if capacity >= HugePageSize {
		// A failure changes only the speed.
		if descriptor, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			mapping.descriptor = descriptor
		}
	}
	return mapping, nil
}

func (m osMapping) GetBytes(length int) []byte { return m.content[:length:length] }

func (m osMapping) StartRead(offset, length int) {
	// Linux limits one call to the device's readahead or request size.
	const stepSize = 128 << 10
	end := offset + length
	for start := offset - offset%os.Getpagesize(); start < end; start += stepSize {
		_ = unix.Madvise(m.content[start:min(start+stepSize, end)], unix.MADV_WILLNEED)
	}
}

func (m osMapping) IsCached(offset int) bool {
	var status [1]byte
	return !m.readPageStatuses(offset-offset%os.Getpagesize(), status[:]) || isPageCached(status[0])
}

// readPageStatuses fills statuses for the pages from the offset start on, and reports whether that succeeded.
func (m osMapping) readPageStatuses(start int, statuses []byte) bool {
	size := uintptr(len(statuses) * os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&m.content[start])), size, uintptr(unsafe.Pointer(&statuses[0])))
	return errno == 0
}

// isPageCached reads the only bit of a status that has a portable meaning.
func isPageCached(status byte) bool { return status&1 != 0 }

// visitRuns calls visit with the bounds of each longest run of pages in a range that are all cached, or all not.
func (m osMapping) visitRuns(offset, length int, visit func(start, end int, isCached bool)) {
	pageSize := os.Getpagesize()
	start, end := offset-offset%pageSize, offset+length
	var buffer [HugePageSize / 4096]byte
	pageCount := (end - start + pageSize - 1) / pageSize
	statuses := slices.Grow(buffer[:0], pageCount)[:pageCount]
	if length == 0 || !m.readPageStatuses(start, statuses) {
		return
	}
	isUniform := bytes.Count(statuses, statuses[:1]) == len(statuses)
	for len(statuses) > 0 {
		count, isCached := 1, isPageCached(statuses[0])
		if isUniform {
			count = len(statuses)
		}
		for count < len(statuses) && isPageCached(statuses[count]) == isCached {
			count++
		}
		visit(start, min(start+count*pageSize, end), isCached)
		start, statuses = start+count*pageSize, statuses[count:]
	}
}

func (m osMapping) KeepCached(offset, length int) {
	m.visitRuns(offset, length, func(start, end int, isCached bool) {
		if !isCached {
			return
		}
		accessPages(m.content[start:end])
		// That access does not count for a huge page, but a read does.
		for page := (start + HugePageSize - 1) / HugePageSize * HugePageSize; page+HugePageSize <= end && m.descriptor >= 0; page += HugePageSize {
			var first [1]byte
			_, _ = unix.Pread(m.descriptor, first[:], int64(page))
		}
	})
}

func (m osMapping) VisitMissing(offset, length int, visit func(offset, length int)) {
	m.visitRuns(offset, length, func(start, end int, isCached bool) {
		if !isCached {
			visit(start, end-start)
		}
	})
}

func (m osMapping) Preload(offset, length int) {
	m.StartRead(offset, length)
	accessPages(m.content[offset-offset%os.Getpagesize() : offset+length])
}

// Close panics on an error, because munmap fails only for a range that is not a mapping.
func (m osMapping) Close() {
	if err := unix.Munmap(m.content); err != nil {
		panic(fmt.Sprintf("unmap %d bytes: %v", len(m.content), err))
	}
	if m.descriptor >= 0 {
		_ = unix.Close(m.descriptor) // Nothing was written.
	}
}
