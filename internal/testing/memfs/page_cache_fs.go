package memfs

import (
	"sync"

	"github.com/bulrush-network/bulrush/internal/storage"
)

// PageCacheFS models which written bytes a page cache holds: a write adds its range, and an eviction removes one.
type PageCacheFS struct {
	storage.FS
	mutex sync.Mutex
	// isCached has one element per byte of each file, by path.
	isCached map[string]*[]bool
}

// NewPageCacheFS wraps fileSystem.
func NewPageCacheFS(fileSystem storage.FS) *PageCacheFS {
	return &PageCacheFS{FS: fileSystem, isCached: map[string]*[]bool{}}
}

// Create implements storage.FS.
func (p *PageCacheFS) Create(path string) (storage.File, error) { return p.wrapFile(path, p.FS.Create) }

// Open implements storage.FS.
func (p *PageCacheFS) Open(path string) (storage.File, error) { return p.wrapFile(path, p.FS.Open) }

// Rename implements storage.FS.
func (p *PageCacheFS) Rename(oldPath, newPath string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isCached[newPath] = p.isCached[oldPath]
	delete(p.isCached, oldPath)
	return p.FS.Rename(oldPath, newPath)
}

// CountCachedBytes returns the sum for the files whose paths isSelected accepts.
func (p *PageCacheFS) CountCachedBytes(isSelected func(path string) bool) (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for path, file := range p.isCached {
		if file == nil || !isSelected(path) {
			continue
		}
		for _, isCached := range *file {
			if isCached {
				count++
			}
		}
	}
	return count
}

func (p *PageCacheFS) wrapFile(path string, openFile func(string) (storage.File, error)) (storage.File, error) {
	file, err := openFile(path)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isCached[path] == nil {
		p.isCached[path] = new([]bool)
	}
	return pageCacheFile{File: file, mutex: &p.mutex, isCached: p.isCached[path]}, nil
}

type pageCacheFile struct {
	storage.File
	mutex    *sync.Mutex
	isCached *[]bool
}

func (f pageCacheFile) WriteAt(content []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	*f.isCached = append(*f.isCached, make([]bool, max(0, int(offset)+len(content)-len(*f.isCached)))...)
	for index := range content {
		(*f.isCached)[int(offset)+index] = true
	}
	return f.File.WriteAt(content, offset)
}

func (f pageCacheFile) EvictCache(length int64) { f.EvictRange(0, length) }

// EvictRange implements storage.RangeEvicter.
func (f pageCacheFile) EvictRange(offset, length int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	evicted := (*f.isCached)[min(int(offset), len(*f.isCached)):]
	if length != 0 {
		evicted = evicted[:min(int(length), len(evicted))]
	}
	clear(evicted)
}
