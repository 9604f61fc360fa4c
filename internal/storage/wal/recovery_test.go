package wal

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestZeroedEndOfTheBatchFileIsDamage(t *testing.T) {
	fileSystem, ignoreRecord := memfs.New(1), func([]byte) error { return nil }
	testutil.RequireNoError(t, CreateLog(fileSystem, "log", []byte("first")))
	log, err := OpenLog(fileSystem, "log", ignoreRecord)
	testutil.RequireNoError(t, err)
	firstOffset := log.endOffset
	for range 3 {
		log.Append([]byte("record"))
		testutil.RequireNoError(t, log.Sync())
	}
	for offset := firstOffset; offset < log.endOffset; offset++ {
		damaged := fileSystem.Clone()
		file, err := damaged.Open(log.getPath(batchFileName))
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt(make([]byte, log.recordedSize-offset), offset)
		testutil.RequireNoError(t, err)
		if _, err := OpenLog(damaged, "log", ignoreRecord); !errors.Is(err, ErrLogDamaged) {
			t.Fatalf("error is %v with zeros from offset %d, expected ErrLogDamaged", err, offset)
		}
	}
}
