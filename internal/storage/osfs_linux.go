package storage

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which covers the length of the file but not its timestamps.
func (f osFile) Sync() error {
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

func (f osFile) StartWriteback(offset, length int64) {
	// Without a wait flag the call does not consume a writeback error, so Sync still reports it.
	_ = unix.SyncFileRange(int(f.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}

// EvictCache uses a goroutine, because the call may wait for other processors.
func (f osFile) EvictCache(length int64) { go f.EvictRange(0, length) }

// EvictRange implements RangeEvicter. Control fails once the file is closed.
func (f osFile) EvictRange(offset, length int64) {
	if connection, err := f.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_DONTNEED) })
	}
}

// PunchHole implements HolePuncher.
func (f osFile) PunchHole(offset, length int64) error {
	if err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length); err != nil {
		return &fs.PathError{Op: "fallocate", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) reserveBlocks(length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, length)
}

// getBirthTime returns the creation time of the file at path in nanoseconds, or 0 if it is unknown.
func getBirthTime(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec)
}

// AdviseHugePages requests transparent huge pages in memory. The kernel may refuse.
func AdviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// accessPages reads and maps pages in the kernel, which counts that as a use even under MADV_RANDOM. Before Linux 5.14 it does nothing.
func accessPages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_READ) }
