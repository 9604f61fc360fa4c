package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKeepCachedReadsNoPage(t *testing.T) {
	const pageCount = 16
	pageSize := os.Getpagesize()
	// The last page is partial.
	size := pageCount*pageSize - 1
	file, err := OSFS{}.Create(filepath.Join(t.TempDir(), "mapped"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	// A hole needs no eviction, which not every file system has.
	testutil.RequireNoError(t, file.Truncate(int64(size)))
	mapping, err := file.Map(size)
	testutil.RequireNoError(t, err)
	defer mapping.Close()
	content, isRead := mapping.GetBytes(size), map[int]bool{0: true, 5: true, 6: true, pageCount - 1: true}
	for page := range isRead {
		if content[page*pageSize] != 0 {
			t.Fatalf("page %d of a hole is not zero", page)
		}
	}
	var wasCached [pageCount]bool
	for page := range wasCached {
		wasCached[page] = mapping.IsCached(page * pageSize)
	}
	mapping.KeepCached(1, size-1)
	for page := range wasCached {
		if !wasCached[page] && mapping.IsCached(page*pageSize) {
			t.Errorf("KeepCached read page %d", page)
		}
	}
}
