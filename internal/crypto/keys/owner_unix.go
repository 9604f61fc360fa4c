//go:build unix

package keys

import (
	"io/fs"
	"syscall"
)

func getOwnerID(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
