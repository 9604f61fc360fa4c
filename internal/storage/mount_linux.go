package storage

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// GetMountID implements MountIdentifier. Before Linux 6.8, a mount can reuse the number of an earlier one of the same boot.
func (OSFS) GetMountID(path string) string {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var status unix.Statx_t
	if err != nil || unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%s/%d", bytes.TrimSpace(bootID), status.Mnt_id)
}
