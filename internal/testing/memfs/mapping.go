package memfs

import "github.com/bulrush-network/bulrush/internal/storage"

type memMapping struct{ file *memFile }

func (f *memFile) Map(int) (storage.Mapping, error) {
	return memMapping{f}, f.runLocked(func() error { return nil })
}

// GetBytes returns a slice that shows later writes until the file's length changes.
func (m memMapping) GetBytes(length int) []byte {
	m.file.owner.mutex.Lock()
	defer m.file.owner.mutex.Unlock()
	return m.file.inode.content[:length:length]
}

func (memMapping) StartRead(_, _ int) {}

func (memMapping) IsCached(int) bool { return true }

func (memMapping) KeepCached(_, _ int) {}

func (memMapping) VisitMissing(_, _ int, _ func(_, _ int)) {}

func (memMapping) Preload(_, _ int) {}

func (memMapping) Close() {}
