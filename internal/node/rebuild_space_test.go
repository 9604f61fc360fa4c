package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLedgerRebuildTakesTheSpaceOfOutcomesAndSealsIfItMust(t *testing.T) {
	// The ledger counts twice, so the files need 600 bytes, or 400 without the outcomes and the seals.
	for diskCap, expectedIndexBytes := range map[config.ByteSize]int64{600: 300, 599: 200, 400: 100, 399: 300} {
		opened := &home.Home{Directory: t.TempDir()}
		opened.Config.Storage.DiskCap = diskCap
		for _, directory := range []string{"ledger", "blocks", "index/transfers", "index/seals", "index/outcomes"} {
			path := opened.GetPath(filepath.Join("data", directory))
			testutil.RequireNoError(t, os.MkdirAll(path, 0o700))
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(path, "file"), make([]byte, 100), 0o600))
		}
		err := checkRebuildSpace(opened)
		if indexBytes := sumFileSizes(opened.GetPath(home.IndexDirectory)); indexBytes != expectedIndexBytes || (err != nil) != (diskCap < 400) {
			t.Errorf("with a disk cap of %d, the index has %d bytes and the error is %v, expected %d bytes", diskCap, indexBytes, err, expectedIndexBytes)
		}
	}
}
