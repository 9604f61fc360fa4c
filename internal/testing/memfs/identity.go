package memfs

import (
	"github.com/bulrush-network/bulrush/internal/storage"
)

// GetIdentity implements FS. The result changes only with CopyFiles.
func (m *FS) GetIdentity(path string) (storage.FileIdentity, error) {
	file, err := m.Open(path)
	if err != nil {
		return storage.FileIdentity{}, err
	}
	return storage.FileIdentity{Inode: 1 + m.copyCount}, file.Close()
}

// CopyFiles is Clone, but gives each file another identity, as a backup by file does.
func (m *FS) CopyFiles() *FS {
	copied := m.Clone()
	copied.copyCount++
	return copied
}
