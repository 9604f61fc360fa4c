package storage

import (
	"errors"
	"syscall"
)

// IsDiskFull reports whether err is caused by a full file system or an exhausted quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
