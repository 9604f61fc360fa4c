package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// WriteDescriptor makes one write to a non-blocking socket. data must not be empty.
func WriteDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

// ReadDescriptor makes one read from a non-blocking socket. buffer must not be empty.
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func transferBytes(callNumber, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall(callNumber, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
