package storage

import "sync/atomic"

// minDirectBytes is the size from which the page cache costs a write more than a wait for the device does.
const minDirectBytes = 128 << 10

var areDirectWritesEnabled atomic.Bool

// EnableDirectWrites lets WriteUncached bypass the page cache, which halves the CPU time of a write. It is off by default,
// since the wait for the device is lost unless other processes use the core meanwhile (journal/decisions/follower-cost.md).
func EnableDirectWrites() { areDirectWritesEnabled.Store(true) }

// DirectWriter is a File that can bypass the page cache.
type DirectWriter interface {
	// WriteDirectAt has the effect of WriteAt, but waits for the device. No read of the same handle may run meanwhile.
	WriteDirectAt(content []byte, offset int64) error
}

// WriteUncached writes content that is rarely read. After EnableDirectWrites, a large write allocates no pages if file is a
// DirectWriter. It is durable only after Sync. No read of the same handle may run meanwhile.
func WriteUncached(file File, content []byte, offset int64) error {
	if writer, isSupported := file.(DirectWriter); isSupported && len(content) >= minDirectBytes && areDirectWritesEnabled.Load() {
		return writer.WriteDirectAt(content, offset)
	}
	_, err := file.WriteAt(content, offset)
	return err
}
