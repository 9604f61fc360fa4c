//go:build !linux

package quota

import "golang.org/x/sys/unix"

const disconnectEvents = unix.POLLHUP
