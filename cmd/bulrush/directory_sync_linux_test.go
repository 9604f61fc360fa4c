package main

import (
	"encoding/binary"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// requireDirectorySync creates directory and runs commandLine, which must open it. The commands open a parent only for its sync.
func (w *workspace) requireDirectorySync(directory, commandLine string) string {
	w.t.Helper()
	testutil.RequireNoError(w.t, os.Mkdir(w.getPath(directory), 0o700))
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		w.t.Skipf("inotify is unavailable: %v", err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	_, err = unix.InotifyAddWatch(descriptor, w.getPath(directory), unix.IN_OPEN)
	testutil.RequireNoError(w.t, err)
	output, events := w.runCommand("%s", commandLine), make([]byte, 1<<16)
	// Without an event, the size is negative.
	size, _ := unix.Read(descriptor, events)
	for offset := 0; offset < size; {
		// An event of the directory itself has no name.
		nameSize := int(binary.NativeEndian.Uint32(events[offset+unix.SizeofInotifyEvent-4:]))
		if nameSize == 0 {
			return output
		}
		offset += unix.SizeofInotifyEvent + nameSize
	}
	w.t.Errorf("bulrush %s did not open %s for a sync", commandLine, directory)
	return output
}

func TestCommandsSyncTheParentOfANewDirectory(t *testing.T) {
	w := newWorkspace(t)
	address := w.requireDirectorySync("keys", "keygen --out keys/new/nested/0.key")
	w.writeFile("accounts.csv", "address,balance\n"+address+",1000\n")
	w.writeFile("0.json", w.runCommand("genesis register --key keys/new/nested/0.key --chain first --name operator --address %s", w.getAddress(0, 0)))
	w.requireDirectorySync("chains", "genesis build --chain first --accounts accounts.csv --out chains/new/first 0.json")
	w.requireDirectorySync("homes", "init --home homes/new/first --genesis chains/new/first/genesis.json")
}
