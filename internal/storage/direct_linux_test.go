package storage

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"
)

func TestDirectWritesHaveTheEffectOfOtherWrites(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "file"), rand.New(rand.NewPCG(1, 2))
	file, err := OSFS{}.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var expected []byte
	sizes := []int{0, 1, directAlignment - 1, directAlignment, directAlignment + 1, 3 * directAlignment, minDirectBytes + 5, directBufferSize + 3*directAlignment}
	for step := range 60 {
		content := make([]byte, sizes[step%len(sizes)])
		_, _ = rand.NewChaCha8([32]byte{byte(step)}).Read(content)
		// A log overwrites its file, and the other stores append.
		offset := []int{len(expected), random.IntN(len(expected) + 1), len(expected) / directAlignment * directAlignment}[step%3]
		if err := file.(DirectWriter).WriteDirectAt(content, int64(offset)); err != nil {
			t.Fatal(err)
		}
		expected = append(expected, make([]byte, max(0, offset+len(content)-len(expected)))...)
		copy(expected[offset:], content)
		if step%7 == 0 {
			if err := file.Sync(); err != nil {
				t.Fatal(err)
			}
			EvictFile(file)
		}
		// Another handle also caches the pages that the next write replaces.
		if actual, err := ReadFile(OSFS{}, path); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("after %d bytes at offset %d, the file has %d bytes that differ from the expected %d, with the error %v",
				len(content), offset, len(actual), len(expected), err)
		}
		if _, err := file.ReadAt(make([]byte, min(1, len(expected))), 0); err != nil {
			t.Fatalf("an unaligned read after the write has the error %v", err)
		}
	}
}

func TestDirectWriteReportsAnError(t *testing.T) {
	file, err := OSFS{}.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil || file.Close() != nil {
		t.Fatal(err)
	}
	if err := file.(DirectWriter).WriteDirectAt(make([]byte, minDirectBytes), 0); err == nil {
		t.Error("a write to a closed file has no error")
	}
}
