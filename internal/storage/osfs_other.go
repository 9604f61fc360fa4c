//go:build !linux

package storage

// StartWriteback does nothing, because only Linux has sync_file_range.
func (osFile) StartWriteback(_, _ int64) {}
