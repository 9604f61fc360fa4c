package node

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestExportAcceptsAnIntactLogWithoutABatch(t *testing.T) {
	only := createNodes(t, 1)[0]
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	stopNode()
	directory := filepath.Join(only.directory, home.SigningDirectory)
	var records [][]byte
	log, err := wal.OpenLog(storage.OSFS{}, directory, func(record []byte) error {
		records = append(records, slices.Clone(record))
		return nil
	})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Close())
	// A new log has all its records in the head file.
	testutil.RequireNoError(t, wal.CreateLog(storage.OSFS{}, directory, records...))
	testutil.RequireNoError(t, only.exportAccounts(t))
}

func TestExportAcceptsARotatedLogOfAnEarlierRelease(t *testing.T) {
	only := createNodes(t, 1)[0]
	directory := filepath.Join(only.directory, home.SigningDirectory)
	var records [][]byte
	log, err := wal.OpenLog(storage.OSFS{}, directory, func(record []byte) error {
		records = append(records, record)
		return nil
	})
	testutil.RequireNoError(t, err)
	for range 20 {
		log.Append(slices.Repeat([]byte{1}, 1000))
		testutil.RequireNoError(t, log.Sync())
	}
	testutil.RequireNoError(t, errors.Join(log.Rotate(records...), log.Close()))
	path := filepath.Join(directory, "log.batches")
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	exportWithZeroedPrefix := func(byteCount int) error {
		testutil.RequireNoError(t, os.WriteFile(path, slices.Concat(make([]byte, byteCount), content[byteCount:]), 0o600))
		_, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
		return err
	}
	for _, byteCount := range []int{len(content), 4096} {
		testutil.CheckErrorContains(t, exportWithZeroedPrefix(byteCount), "was overwritten")
	}
	// The earlier release wrote neither a sync marker nor a salt stamp in the first 40 bytes.
	testutil.RequireNoError(t, exportWithZeroedPrefix(40))
}
