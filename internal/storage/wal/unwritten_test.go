package wal

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCheckBatchFileAcceptsEveryCrashDuringARotation(t *testing.T) {
	for seed := range uint64(50) {
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
			fileSystem := memfs.New(seed)
			openCheckedLog := func() *Log {
				log, err := OpenLog(fileSystem, "signing", func([]byte) error { return nil })
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, log.CheckBatchFile())
				return log
			}
			testutil.RequireNoError(t, CreateLog(fileSystem, "signing", []byte("first")))
			for range 3 {
				log := openCheckedLog()
				fileSystem.CrashAt(crashIndex)
				if hasCrashed = log.Rotate([]byte("next")) != nil; !hasCrashed && crashIndex == 1 {
					t.Fatal("the crash had no effect")
				}
				fileSystem.Crash()
			}
			openCheckedLog()
		}
	}
}
