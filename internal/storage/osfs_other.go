//go:build !linux

package storage

// StartWriteback does nothing, because only Linux has sync_file_range.
func (osFile) StartWriteback(_, _ int64) {}

// EvictCache does nothing, because not every system has posix_fadvise.
func (osFile) EvictCache(int64) {}

// reserveBlocks does nothing, because only Linux has fallocate.
func (osFile) reserveBlocks(int64) {}

// getBirthTime returns 0, because only Linux has statx.
func getBirthTime(string) uint64 { return 0 }

// AdviseHugePages does nothing, because only Linux has MADV_HUGEPAGE.
func AdviseHugePages([]byte) {}

// accessPages does nothing, because only Linux has MADV_POPULATE_READ.
func accessPages([]byte) {}
