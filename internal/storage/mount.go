package storage

// MountIdentifier is an FS that can tell a crash of the process from a power loss.
type MountIdentifier interface {
	// GetMountID returns a value that changes whenever unsynced writes to path may have been lost, or "" if it has none.
	GetMountID(path string) string
}
