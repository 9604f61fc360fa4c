package fileio

import (
	"os"

	"golang.org/x/sys/unix"
)

// EvictCache removes the clean pages of file from the page cache.
func EvictCache(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only advice.
}
