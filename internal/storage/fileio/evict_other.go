//go:build !linux

package fileio

import "os"

// EvictCache does nothing, because not every system has posix_fadvise.
func EvictCache(*os.File) {}
