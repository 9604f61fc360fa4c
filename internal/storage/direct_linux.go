package storage

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// directAlignment is a multiple of the block size of nearly every device.
	directAlignment  = 4096
	directBufferSize = 1 << 20
)

// directBuffers holds aligned memory, since the runtime aligns a large allocation to a page.
var directBuffers = sync.Pool{New: func() any { return new([directBufferSize]byte) }}

// WriteDirectAt implements DirectWriter. The first and the last page use the page cache, because other writes share them.
func (f osFile) WriteDirectAt(content []byte, offset int64) error {
	start := int(-offset & (directAlignment - 1))
	end := start + max(0, len(content)-start-1)/directAlignment*directAlignment
	if start >= end {
		_, err := f.WriteAt(content, offset)
		return err
	}
	if _, err := f.WriteAt(content[:start], offset); err != nil {
		return err
	}
	if _, err := f.WriteAt(content[end:], offset+int64(end)); err != nil {
		return err
	}
	// The dirty pages then reach the device during the same wait.
	f.StartWriteback(0, 0)
	err := f.writeAlignedAt(content[start:end], offset+int64(start))
	if errors.Is(err, unix.EINVAL) {
		// The file system has no direct I/O, or needs a larger alignment.
		_, err = f.WriteAt(content[start:end], offset+int64(start))
	}
	return err
}

func (f osFile) writeAlignedAt(content []byte, offset int64) (err error) {
	if err := f.setStatusFlags(unix.O_DIRECT); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.setStatusFlags(0)) }()
	buffer := directBuffers.Get().(*[directBufferSize]byte)
	defer directBuffers.Put(buffer)
	for part := range slices.Chunk(content, directBufferSize) {
		if _, err := f.WriteAt(buffer[:copy(buffer[:], part)], offset); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}

func (f osFile) setStatusFlags(flags int) error {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags); err != nil {
		return &fs.PathError{Op: "fcntl", Path: f.Name(), Err: err}
	}
	return nil
}
