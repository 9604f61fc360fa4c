package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestIdentityChangesWithAnOverwriteButNotWithTheMode(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "identity"), []byte("content")
	file, err := OSFS{}.Create(path)
	testutil.RequireNoError(t, err)
	defer file.Close()
	var original, current unix.Stat_t
	if unix.Fallocate(int(file.(osFile).Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 4096) != nil ||
		unix.Stat(path, &original) != nil || original.Blocks < 8 {
		t.Skip("the file system reserves no blocks")
	}
	testutil.RequireNoError(t, CreateIdentityFile(OSFS{}, path, content))
	getIdentity := func() FileIdentity {
		identity, err := OSFS{}.GetIdentity(path)
		testutil.RequireNoError(t, err)
		return identity
	}
	expected := getIdentity()
	testutil.RequireNoError(t, unix.Stat(path, &original))
	testutil.WaitUntil(t, time.Minute, "the change time advances", func() bool {
		return os.Chmod(path, 0o600) == nil && unix.Stat(path, &current) == nil && current.Ctim != original.Ctim
	})
	if identity := getIdentity(); identity != expected {
		t.Errorf("identity is %+v after chmod, expected %+v", identity, expected)
	}
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	testutil.RequireNoError(t, unix.UtimesNano(path, []unix.Timespec{original.Atim, original.Mtim}))
	if getIdentity() == expected {
		t.Error("an overwrite that restores the modification time has kept the identity")
	}
}

func TestRecreatedFileHasAnotherIdentity(t *testing.T) {
	path, seenInodes := filepath.Join(t.TempDir(), "file"), map[uint64]bool{}
	for range 8 {
		testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
		if getBirthTime(path) == 0 {
			t.Skip("the file system has no birth times")
		}
		identity, err := OSFS{}.GetIdentity(path)
		if err != nil || seenInodes[identity.Inode] {
			t.Fatalf("identity is %+v with error %v, expected a new one", identity, err)
		}
		seenInodes[identity.Inode] = true
		// This exceeds the resolution of the kernel's timestamps.
		time.Sleep(30 * time.Millisecond)
		testutil.RequireNoError(t, os.Remove(path))
	}
}
