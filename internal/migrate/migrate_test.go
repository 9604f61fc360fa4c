package migrate

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCurrentHomeIsNotWritten(t *testing.T) {
	h := newTestHome(t, 1, newTestFrames(t).Chain, nil)
	for _, expected := range []bool{true, false} {
		if isDue, err := h.IsDue(); isDue != expected || err != nil {
			t.Fatalf("IsDue returned %t and error %v, expected %t", isDue, err, expected)
		}
		testutil.RequireNoError(t, h.Run())
		h.fileSystem.SetCapacity(1)
	}
}

// Release 0.5.0 writes format version 2, and refuses a higher one.
func TestFormatVersionRisesAboveThatOfRelease050(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		h := newTestHome(t, 1, newTestFrames(t).Chain, nil)
		testutil.RequireNoError(t, h.Run())
		h.writeFile(versionFileName, []byte("2\n"))
		if isDiskFull {
			h.fileSystem.SetCapacity(h.fileSystem.GetUsage())
		}
		testutil.RequireNoError(t, h.Run())
		h.fileSystem.Crash()
		if version, err := h.readVersion(); version <= 2 || err != nil {
			t.Errorf("isDiskFull is %t: format version is %d with error %v, expected above 2", isDiskFull, version, err)
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	h := newTestHome(t, 1, newTestFrames(t).Chain, nil)
	for content, expected := range map[string]string{fmt.Sprintln(LatestVersion + 1): "run the release that wrote", "": "remove the file", "0": "remove the file"} {
		h.writeFile(versionFileName, []byte(content))
		if testutil.CheckErrorContains(t, h.Run(), versionFileName, expected); h.hasFile("blocks/checkpoint") {
			t.Errorf("version %q: the home has changed", content)
		}
	}
}

func FuzzParseVersion(f *testing.F) {
	f.Add([]byte("2\r\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if version, err := parseVersion(content); err == nil && (version < 1 || version > LatestVersion) {
			t.Fatalf("version %d is accepted", version)
		}
	})
}

func TestLowerCapFreesAFullDiskForTheMigrationDespiteCrashes(t *testing.T) {
	const smallDiskCap = 64 << 10
	f := testFrames{Chain: blockstoretest.NewChain(t, 4, 100, 1000)}
	oneFile := blockFiles{formatActiveName(1): f.encodeBlocks(1, 100), "certificate": f.encodeCertificate(98)}
	for name, test := range map[string]struct {
		files     blockFiles
		stateName string
		diskCap   int64
		expected  string
	}{
		"ledger of the first release":  {oneFile, "state-00000000000000000090", smallDiskCap, "91 to 100"},
		"ledger of the second release": {oneFile, "head-00000000000000000090", smallDiskCap, "91 to 100"},
		"sealed segment":               {blockFiles{formatSealedName(1, 88): f.encodeBlocks(1, 88), formatActiveName(89): f.encodeCertifiedBlocks(89, 100)}, "head-90", smallDiskCap, "89 to 100"},
		"below the cap":                {oneFile, "head-90", 1 << 30, "1 to 100"},
		"no stored state":              {oneFile, "addresses", smallDiskCap, "1 to 100"},
	} {
		t.Run(name, func(t *testing.T) {
			for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
				h := newTestHome(t, crashIndex, f.Chain, test.files)
				testutil.RequireNoError(t, h.FS.CreateDirectory(ledgerDirectory))
				h.writeFile(ledgerDirectory+"/"+test.stateName, nil)
				h.fileSystem.SetCapacity(h.fileSystem.GetUsage())
				if err := h.Run(); !storage.IsDiskFull(err) {
					t.Fatalf("Run returned %v, expected a full disk", err)
				}
				h.fileSystem.CrashAt(crashIndex)
				hasCrashed = h.FreeDiskSpace(test.diskCap, testkit.Verifier{}) != nil
				h.fileSystem.Crash()
				testutil.RequireNoError(t, h.FreeDiskSpace(test.diskCap, testkit.Verifier{}))
				if test.expected == "1 to 100" {
					h.fileSystem.SetCapacity(0)
				}
				h.requireHeights(h.startAtHeight(90), test.expected)
			}
		})
	}
}

func TestLowerCapFreesAFullDiskAfterTheSegmentsWereSetAside(t *testing.T) {
	f := testFrames{Chain: blockstoretest.NewChain(t, 4, 100, 1000)}
	h := newTestHome(t, 1, f.Chain, blockFiles{formatSealedName(1, 80): f.encodeBlocks(1, 80), formatSealedName(81, 100): f.encodeCertifiedBlocks(81, 100)})
	testutil.RequireNoError(t, h.Run())
	h.fileSystem.SetCapacity(h.fileSystem.GetUsage())
	h.diskCap = 96 << 10
	h.requireHeights(h.startAtHeight(100), "81 to 100")
}
