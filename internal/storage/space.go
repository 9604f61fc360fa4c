package storage

import (
	"errors"
	"syscall"
)

// IsDiskFull reports whether err is caused by a full file system or an exhausted quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// HolePuncher is a File that can free a range without needing any space. The range then reads as zeros.
// The error wraps errors.ErrUnsupported if the file system cannot.
type HolePuncher interface {
	PunchHole(offset, length int64) error
}
