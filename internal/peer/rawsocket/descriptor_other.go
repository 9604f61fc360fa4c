//go:build !linux

package rawsocket

import "syscall"

// WriteDescriptor makes one write to a non-blocking socket. data must not be empty.
func WriteDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

// ReadDescriptor makes one read from a non-blocking socket. buffer must not be empty.
func ReadDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}
