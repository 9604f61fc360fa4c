package blockstoretest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// EncodeFrame returns a frame without a marker.
func EncodeFrame(height chain.Height, threshold chain.Percent, body []byte) []byte {
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(len(body))), uint64(height))
	covered := slices.Concat(header, []byte{byte(threshold)}, body)
	return append(binary.BigEndian.AppendUint32(nil, storage.UpdateChecksum(0, covered)), covered...)
}

// EncodeBlockFrames returns one frame for each of records.
func EncodeBlockFrames(records ...*blockstore.Record) (frames []byte) {
	for _, record := range records {
		frames = append(frames, EncodeFrame(record.Commit.Height, 0, record.Append(nil))...)
	}
	return frames
}

// EncodeCertificateFrame returns the frame of the certificate for height.
func EncodeCertificateFrame(blocks *Chain, height chain.Height) []byte {
	certificate := blocks.BuildCertificate(height)
	return EncodeFrame(height, certificate.GetThreshold(blocks.Network.Validators), certificate.Append(nil))
}

// WriteVersion1Segment writes a sealed segment without markers.
func WriteVersion1Segment(t testing.TB, fileSystem storage.FS, blocks *Chain, first, last int, frames []byte) {
	WriteVersion1File(t, fileSystem, blocks, fmt.Sprintf("%016x-%016x.blocks", first, last), frames)
}

// WriteVersion1File writes the header of version 1 and frames to the file name in Directory.
func WriteVersion1File(t testing.TB, fileSystem storage.FS, blocks *Chain, name string, frames []byte) {
	testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"),
		storage.WriteFile(fileSystem, "blocks/"+name, slices.Concat([]byte("BRBLK\x01"), blocks.Network.ChainID[:], frames))))
}

// WriteCertificateFile makes the certificate for height the latest one.
func WriteCertificateFile(t testing.TB, fileSystem storage.FS, blocks *Chain, height chain.Height) {
	WriteVersion1File(t, fileSystem, blocks, "certificate", EncodeCertificateFrame(blocks, height))
}

// ExecuteBlocks returns the state after the blocks up to height.
func ExecuteBlocks(t testing.TB, blocks *Chain, height int) *testkit.Application {
	app := testkit.NewApplication(blocks.Network)
	for _, record := range blocks.Records[1 : height+1] {
		payload, err := app.DecodePayload(record.Payload)
		testutil.RequireNoError(t, err)
		_, _, err = app.Execute(record.Block, payload)
		testutil.RequireNoError(t, err)
	}
	return app
}

// BuildForkRecords returns one block of rules version 0 for each of entries, from height 5 on.
func BuildForkRecords(t testing.TB, blocks *Chain, entries ...string) (records []*blockstore.Record) {
	app := ExecuteBlocks(t, blocks, 4)
	for _, entry := range entries {
		payload := testkit.NewPayload(entry)
		block := testkit.NewBlock(blocks.Network, app.GetLastCommit(), 0, payload.GetBytes(), false)
		block.Rules = chain.RulesVersion0
		commit, outcomes, err := app.Execute(block.Seal(), payload)
		testutil.RequireNoError(t, err)
		records = append(records, &blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes})
	}
	return records
}

// ImportBlocks writes the blocks from first to 9 and the certificate of the last to the import directory.
func ImportBlocks(t testing.TB, fileSystem storage.FS, blocks *Chain, first int) {
	testutil.RequireNoError(t, fileSystem.CreateDirectory("blocks/import"))
	WriteVersion1File(t, fileSystem, blocks, fmt.Sprintf("import/%016x.active", first),
		slices.Concat(EncodeBlockFrames(blocks.Records[first:10]...), EncodeCertificateFrame(blocks, 9)))
}

// WriteBlocksBeforeAGap writes a segment of version 1 with the blocks 1 to 4, a certificate of block 3, and tail.
func WriteBlocksBeforeAGap(t testing.TB, fileSystem storage.FS, blocks *Chain, tail []*blockstore.Record) {
	WriteVersion1Segment(t, fileSystem, blocks, 1, 4+len(tail),
		slices.Concat(EncodeBlockFrames(blocks.Records[1:5]...), EncodeCertificateFrame(blocks, 3), EncodeBlockFrames(tail...)))
}

// MergeDueFiles merges until no file is due.
func MergeDueFiles(t testing.TB, store *blockstore.Store) {
	t.Helper()
	for range 10 {
		wasDue, err := store.MergeDueFile()
		if testutil.RequireNoError(t, err); !wasDue {
			return
		}
	}
	t.Fatal("a file is still due after 10 merges")
}

// RequireStoredHeights also compares each stored block with that of blocks.
func RequireStoredHeights(t testing.TB, store *blockstore.Store, blocks *Chain, expected string) {
	t.Helper()
	if ranges := store.ListRanges().String(); ranges != expected {
		t.Fatalf("stored heights are %s, expected %s", ranges, expected)
	}
	for _, held := range store.ListRanges() {
		for height := held.First; height <= held.Last; height++ {
			if record, err := store.ReadRecord(height); !reflect.DeepEqual(record, blocks.Records[height]) {
				t.Fatalf("block %d differs from the chain, with error %v", height, err)
			}
		}
	}
}

// CountUnprovenFiles counts the unproven files in Directory.
func CountUnprovenFiles(t testing.TB, fileSystem storage.FS) int {
	names, err := fileSystem.List(Directory)
	testutil.RequireNoError(t, err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".unproven") }))
}

// GrowingState is like a ledger in which each block names an account that the previous one created.
type GrowingState struct{ application.Executor }

// VerifyOutcomes refuses a block beyond the next one.
func (g GrowingState) VerifyOutcomes(commit *chain.Commit, payload, outcomes []byte) error {
	if commit.Height > g.GetLastCommit().Height+1 {
		return fmt.Errorf("%w account index", chain.ErrInvalid)
	}
	return g.Executor.VerifyOutcomes(commit, payload, outcomes)
}
