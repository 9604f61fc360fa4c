//go:build linux

package comparison

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type usage struct {
	cpuTime                 time.Duration
	readBytes, writtenBytes int64
}

func getUsage(tb testing.TB, scope int) usage {
	const sectorSize = 512
	var raw unix.Rusage
	testutil.RequireNoError(tb, unix.Getrusage(scope, &raw))
	return usage{time.Duration(raw.Utime.Nano() + raw.Stime.Nano()), raw.Inblock * sectorSize, raw.Oublock * sectorSize}
}

// boundedCache emulates a machine whose memory is smaller than the state, without privileges. It
// evicts all files whenever capacity bytes have been read, which is worse than the kernel's policy.
type boundedCache struct {
	tb                       testing.TB
	directory                string
	capacity, startReadBytes int64
}

func newBoundedCache(tb testing.TB, directory string, capacity int) *boundedCache {
	cache := &boundedCache{tb: tb, directory: directory, capacity: int64(capacity)}
	cache.evictFiles()
	return cache
}

func (c *boundedCache) evictIfFull() {
	if getUsage(c.tb, unix.RUSAGE_SELF).readBytes-c.startReadBytes >= c.capacity {
		c.evictFiles()
	}
}

// evictFiles removes the files from this process's mappings and from the page cache.
func (c *boundedCache) evictFiles() {
	mappings, err := os.ReadFile("/proc/self/maps")
	testutil.RequireNoError(c.tb, err)
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && strings.Contains(line, c.directory) {
			// A flush may have unmapped the range. Unlike MADV_DONTNEED, this harms no later mapping.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_PAGEOUT)
		}
	}
	entries, err := os.ReadDir(c.directory)
	testutil.RequireNoError(c.tb, err)
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(c.directory, entry.Name()))
		if !errors.Is(err, fs.ErrNotExist) {
			testutil.RequireNoError(c.tb, err)
			testutil.RequireNoError(c.tb, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
	c.startReadBytes = getUsage(c.tb, unix.RUSAGE_SELF).readBytes
}
