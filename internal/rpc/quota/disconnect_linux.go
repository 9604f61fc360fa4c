package quota

import "golang.org/x/sys/unix"

const disconnectEvents = unix.POLLRDHUP
