package replica

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func encodeOwnStart(status, startCount byte, files logIdentity) []byte {
	id := startID{15: startCount}
	return files.appendEncoding(append([]byte{recordOwnStart, status}, id[:]...))
}

func encodeFirstEra(firstEra chain.Era) []byte {
	return binary.BigEndian.AppendUint64([]byte{recordFirstEra}, uint64(firstEra))
}

// createVersion1Log writes a log of fixtureEra with firstEra in its era record, and then the results of listRecords.
func createVersion1Log(t *testing.T, firstEra chain.Era, listRecords func(logIdentity) [][]byte) Config {
	const firstEraOffset = 2 + 2*len(chain.Hash{})
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, _ := newConfig(t, blocks, 20)
	eraRecord := (&logState{checkpoint: blocks.BuildCheckpoint(20)}).encodeEraRecord(config.Network, config.PublicKey)
	eraRecord = slices.Insert(eraRecord, firstEraOffset, encodeFirstEra(firstEra)[1:]...)
	eraRecord[1] = 1
	testutil.RequireNoError(t, wal.CreateLog(config.FS, signingDirectory, eraRecord))
	log, err := wal.OpenLog(config.FS, signingDirectory, func([]byte) error { return nil })
	testutil.RequireNoError(t, err)
	files, err := logFiles{config.FS, signingDirectory, log}.bindIdentity(logIdentity{})
	testutil.RequireNoError(t, err)
	for _, record := range listRecords(files) {
		log.Append(record)
	}
	testutil.RequireNoError(t, log.Sync())
	testutil.RequireNoError(t, log.Close())
	return config
}

func TestLogOfVersion1MatchesTheWildcardOnlyIfItsReleaseWouldHaveSigned(t *testing.T) {
	listNothing := func(logIdentity) [][]byte { return nil }
	listStart := func(status byte, later ...[]byte) func(logIdentity) [][]byte {
		return func(files logIdentity) [][]byte {
			return append([][]byte{encodeOwnStart(status, 1, files), {recordPeerStarts, 0, 1, 26: 0}}, later...)
		}
	}
	takeover := append([]byte{recordTakeover}, encodeOwnStart(0, 1, logIdentity{})[2:]...)
	for name, testCase := range map[string]struct {
		firstEra    chain.Era
		listRecords func(logIdentity) [][]byte
		isCopied    bool
		// ownsLease is expected at once, and ownsConfirmedLease after ConfirmMove.
		ownsLease, ownsConfirmedLease bool
	}{
		"release without starts":              {0, listNothing, false, true, true},
		"abstention in that release":          {fixtureEra + 1, listNothing, false, false, false},
		"crash":                               {0, listStart(startRegistered), false, true, true},
		"clean stop":                          {0, listStart(startEnded), false, true, true},
		"crash during a registration":         {0, listStart(startRequested), false, true, true},
		"copy after a crash":                  {0, listStart(startRegistered), true, false, true},
		"copy after a clean stop":             {0, listStart(startEnded), true, false, true},
		"unverified copy":                     {0, listStart(startRegistered, encodeOwnStart(startRegistered, 1, logIdentity{})), false, false, true},
		"move that the old command confirmed": {0, listStart(startRegistered, encodeOwnStart(startEnded, 1, logIdentity{})), false, false, true},
		"unfinished takeover":                 {0, listStart(startCanceled, takeover), false, false, true},
		"completed takeover":                  {0, listStart(startRegistered, takeover), false, true, true},
		"supersession":                        {0, listStart(startEnded, encodeFirstEra(fixtureEra+2)), false, false, false},
		"abstention that has ended":           {fixtureEra, listStart(startRegistered), false, true, true},
		"rebuild":                             {fixtureEra + 2, listStart(startEnded, encodeFirstEra(fixtureEra)), false, true, true},
	} {
		for _, confirmsMove := range []bool{false, true} {
			config, expected := createVersion1Log(t, testCase.firstEra, testCase.listRecords), testCase.ownsLease
			if testCase.isCopied {
				config.FS = config.FS.(*memfs.FS).CopyFiles()
			}
			if confirmsMove {
				testutil.RequireNoError(t, ConfirmMove(config.FS, signingDirectory, config.GetWallTime()))
				expected = testCase.ownsConfirmedLease
			}
			// The second process reads the records that the first has added.
			f := startupFixture{openReplica(t, config), t}
			for range 2 {
				if f.completeStartup(); f.signing.MaySign() != expected {
					t.Errorf("%s, confirmsMove %t: %+v, expected MaySign %t", name, confirmsMove, f.GetLeaseStatus(), expected)
				}
				f = f.restartProcess()
			}
		}
	}
}
