package storage

import (
	"fmt"
	"io/fs"
	"os"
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
	// Preload reads a range into the page cache and waits for it.
	Preload(offset, length int)
	// Close invalidates every slice that GetBytes returned.
	Close()
}

type osMapping []byte

func (f osFile) Map(capacity int) (Mapping, error) {
	mapped, err := unix.Mmap(int(f.Fd()), 0, capacity, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: f.Name(), Err: err}
	}
	// By default a page fault reads up to megabytes around the page, which makes a file that is
	// larger than the memory unusable.
	_ = unix.Madvise(mapped, unix.MADV_RANDOM)
	return osMapping(mapped), nil
}

func (m osMapping) GetBytes(length int) []byte { return m[:length:length] }

func (m osMapping) StartRead(offset, length int) {
	// Linux limits one call to the device's readahead or request size.
	const stepSize = 128 << 10
	end := offset + length
	for start := offset - offset%os.Getpagesize(); start < end; start += stepSize {
		_ = unix.Madvise(m[start:min(start+stepSize, end)], unix.MADV_WILLNEED)
	}
}

func (m osMapping) IsCached(offset int) bool {
	var status [1]byte
	return !m.readPageStatuses(offset-offset%os.Getpagesize(), status[:]) || isPageCached(status[0])
}

// readPageStatuses fills statuses for the pages from the offset start on, and reports whether that succeeded.
func (m osMapping) readPageStatuses(start int, statuses []byte) bool {
	size := uintptr(len(statuses) * os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&m[start])), size, uintptr(unsafe.Pointer(&statuses[0])))
	return errno == 0
}

// isPageCached reads the only bit of a status that has a portable meaning.
func isPageCached(status byte) bool { return status&1 != 0 }

func (m osMapping) KeepCached(offset, length int) {
	pageSize := os.Getpagesize()
	start, end := offset-offset%pageSize, offset+length
	statuses := make([]byte, (end-start+pageSize-1)/pageSize)
	if length == 0 || !m.readPageStatuses(start, statuses) {
		return
	}
	runStart := 0
	for page := range len(statuses) + 1 {
		if page < len(statuses) && isPageCached(statuses[page]) {
			continue
		}
		if runStart < page {
			accessPages(m[start+runStart*pageSize : min(start+page*pageSize, end)])
		}
		runStart = page + 1
	}
}

func (m osMapping) Preload(offset, length int) {
	m.StartRead(offset, length)
	accessPages(m[offset-offset%os.Getpagesize() : offset+length])
}

// Close panics on an error, because munmap fails only for a range that is not a mapping.
func (m osMapping) Close() {
	if err := unix.Munmap(m); err != nil {
		panic(fmt.Sprintf("unmap %d bytes: %v", len(m), err))
	}
}
