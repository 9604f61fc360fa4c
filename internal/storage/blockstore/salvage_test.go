package blockstore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	fileHeaderSize, frameHeaderSize = 38, 17
	// embeddingHeight is the block whose payload contains frames.
	embeddingHeight = 5
	firstActiveName = "0000000000000001.active"
	firstSealedName = "0000000000000001-000000000000000a.blocks"
)

// newEmbeddingChain returns one era of blocks. The payload at embeddingHeight contains the result of buildFrames.
func newEmbeddingChain(t testing.TB, buildFrames func(*blockstoretest.Chain) []byte) *blockstoretest.Chain {
	blocks := blockstoretest.NewChain(t, 4, 0, 0)
	app := testkit.NewApplication(blocks.Network)
	for height := 1; height <= blockstoretest.EraLength; height++ {
		payload := testkit.NewPayload(fmt.Sprint("entry ", height), "x")
		if height == embeddingHeight {
			payload = testkit.NewPayload("\x00" + string(buildFrames(blocks)) + strings.Repeat("padding ", 8))
		}
		block := testkit.NewBlock(blocks.Network, app.GetLastCommit(), 0, payload.GetBytes(), height == blockstoretest.EraLength)
		commit, outcomes, err := app.Execute(block, payload)
		testutil.RequireNoError(t, err)
		blocks.Records = append(blocks.Records, &blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes})
	}
	return blocks
}

// buildForgedFrames returns the previous block with other outcomes, a fork of two blocks, and two false certificates.
func buildForgedFrames(t testing.TB, blocks *blockstoretest.Chain) []byte {
	fork, changed := blockstoretest.NewChain(t, 4, embeddingHeight+1, 1), *blocks.Records[embeddingHeight-1]
	changed.Outcomes = []byte{7, 7}
	certificate := fork.BuildCertificate(embeddingHeight + 1)
	certificate.Headers[0].Signature[0] ^= 1
	return slices.Concat(
		blockstoretest.EncodeBlockFrames(&changed), blockstoretest.EncodeBlockFrames(fork.Records[embeddingHeight]), blockstoretest.EncodeBlockFrames(fork.Records[embeddingHeight+1]),
		blockstoretest.EncodeFrame(embeddingHeight+1, certificate.GetThreshold(blocks.Network.Validators), certificate.Append(nil)),
		blockstoretest.EncodeFrame(1<<40, 66, append(binary.BigEndian.AppendUint64(nil, 1<<40), make([]byte, chain.MinCommitSize)...)),
	)
}

// encodeSegment returns a segment file of the given format version with all of blocks and the checkpoint's certificate.
func encodeSegment(t testing.TB, blocks *blockstoretest.Chain, version int) []byte {
	if version == 2 {
		node := openNode(t, blockstoretest.Node{Chain: blocks}, blockstoretest.EraLength)
		content, err := storage.ReadFile(node.FS, filepath.Join(blockstoretest.Directory, firstActiveName))
		testutil.RequireNoError(t, err)
		return content
	}
	content := append([]byte("BRBLK\x01"), blocks.Network.ChainID[:]...)
	for _, record := range blocks.Records[1:] {
		content = append(content, blockstoretest.EncodeBlockFrames(record)...)
	}
	certificate := blocks.BuildCertificate(blockstoretest.EraLength)
	return append(content, blockstoretest.EncodeFrame(blockstoretest.EraLength, certificate.GetThreshold(blocks.Network.Validators), certificate.Append(nil))...)
}

func openSegmentFile(t testing.TB, blocks *blockstoretest.Chain, name string, content []byte) *blockstoretest.Node {
	t.Helper()
	fileSystem := memfs.New(1)
	testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory(blockstoretest.Directory),
		storage.WriteFile(fileSystem, filepath.Join(blockstoretest.Directory, name), content)))
	return openNode(t, blockstoretest.Node{Chain: blocks, FS: fileSystem}, 0)
}

// countAuthenticBlocks fails if the store has a block or a certificate that is not the chain's.
func countAuthenticBlocks(t *testing.T, node *blockstoretest.Node) (count int) {
	t.Helper()
	node.RequireConsistent(t)
	for _, expected := range node.Chain.Records[1:] {
		record, err := node.Store.ReadRecord(expected.Commit.Height)
		if reflect.DeepEqual(record, expected) {
			count++
		} else if !errors.Is(err, blockstore.ErrNotFound) {
			t.Fatalf("block %d is wrong, with error %v", expected.Commit.Height, err)
		}
	}
	certificate, err := node.Store.FindCertificate(1, 1)
	if !errors.Is(err, blockstore.ErrNotFound) && (err != nil || certificate.Commit.Height != blockstoretest.EraLength) {
		t.Fatalf("the first certificate is %v, with error %v", certificate, err)
	}
	return count
}

func TestFramesInAPayloadAreNeverAdopted(t *testing.T) {
	blocks := newEmbeddingChain(t, func(blocks *blockstoretest.Chain) []byte { return buildForgedFrames(t, blocks) })
	embedding := blockstoretest.EncodeBlockFrames(blocks.Records[embeddingHeight])
	for _, version := range []int{1, 2} {
		content := encodeSegment(t, blocks, version)
		start := bytes.Index(content, embedding)
		for _, name := range []string{firstActiveName, firstSealedName} {
			checkCount := func(t *testing.T, damaged []byte, expectedCount int) {
				t.Helper()
				if count := countAuthenticBlocks(t, openSegmentFile(t, blocks, name, damaged)); count != expectedCount {
					t.Fatalf("%d blocks are left, expected %d", count, expectedCount)
				}
			}
			// checkBrokenChain is checkCount for damage to a commit. Without markers, nothing then proves the blocks before it.
			checkBrokenChain := func(t *testing.T, damaged []byte, expectedCount int) {
				t.Helper()
				if version == 2 {
					checkCount(t, damaged, expectedCount)
					return
				}
				checkCount(t, damaged, blockstoretest.EraLength-embeddingHeight)
				node := openSegmentFile(t, blocks, name, damaged)
				lostRecords := blocks.Records[embeddingHeight+1-(blockstoretest.EraLength-expectedCount) : embeddingHeight+1]
				blockstoretest.WriteVersion1File(t, node.FS, blocks, "0000000000000004.unproven", blockstoretest.EncodeBlockFrames(lostRecords...))
				if testutil.RequireNoError(t, node.Open()); countAuthenticBlocks(t, node) != blockstoretest.EraLength {
					t.Fatalf("stored heights are %s after the damaged blocks were supplied, expected all", node.Store.ListRanges())
				}
			}
			t.Run(fmt.Sprintf("version %d, %s, torn", version, name), func(t *testing.T) {
				for size := start; size < start+len(embedding); size += 7 {
					checkCount(t, content[:size], map[int]int{1: 0, 2: embeddingHeight - 1}[version])
				}
			})
			t.Run(fmt.Sprintf("version %d, %s, changed bit", version, name), func(t *testing.T) {
				for offset := start; offset < start+len(embedding); offset += 7 {
					damaged := slices.Clone(content)
					damaged[offset] ^= 1 << (offset % 8)
					if commitOffset := offset - start - frameHeaderSize; 0 <= commitOffset && commitOffset < chain.MinCommitSize {
						checkBrokenChain(t, damaged, blockstoretest.EraLength-1)
					} else {
						checkCount(t, damaged, blockstoretest.EraLength-1)
					}
				}
			})
			t.Run(fmt.Sprintf("version %d, %s, zeroed", version, name), func(t *testing.T) {
				damaged := slices.Clone(content)
				clear(damaged[start-40 : start+40])
				checkBrokenChain(t, damaged, blockstoretest.EraLength-2)
				// Without a marker, nothing proves the blocks between the two damaged ranges.
				clear(damaged[:100])
				checkCount(t, damaged, blockstoretest.EraLength-embeddingHeight)
			})
		}
	}
}

// The index of a sealed segment is rebuilt from the sizes in its frame headers.
func TestDamagedSizeDoesNotIndexAFrameInAPayload(t *testing.T) {
	forged := blockstoretest.EncodeBlockFrames(blockstoretest.NewChain(t, 4, embeddingHeight+1, 1).Records[embeddingHeight+1])
	for _, version := range []int{1, 2} {
		// A false certificate header follows the forged block. Its size leads back to the real block after that.
		var blocks *blockstoretest.Chain
		var content []byte
		skippedSize := 0
		for range 2 {
			blocks = newEmbeddingChain(t, func(*blockstoretest.Chain) []byte {
				return slices.Concat(forged, blockstoretest.EncodeFrame(0, 1, make([]byte, skippedSize))[:frameHeaderSize])
			})
			content = encodeSegment(t, blocks, version)
			skippedSize = bytes.Index(content, blockstoretest.EncodeBlockFrames(blocks.Records[embeddingHeight+2])) -
				bytes.Index(content, forged) - len(forged) - frameHeaderSize
		}
		start := bytes.Index(content, blockstoretest.EncodeBlockFrames(blocks.Records[embeddingHeight]))
		binary.BigEndian.PutUint32(content[start+4:], uint32(bytes.Index(content, forged)-start-frameHeaderSize))
		fileSystem := memfs.New(1)
		testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"), storage.WriteFile(fileSystem, "blocks/"+firstSealedName, content)))
		store, err := executor.OpenStore(testkit.NewApplication(blocks.Network), blockstore.Config{
			FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{},
		})
		testutil.RequireNoError(t, err)
		if record, err := store.ReadRecord(embeddingHeight + 1); !reflect.DeepEqual(record, blocks.Records[embeddingHeight+1]) {
			t.Errorf("version %d: block %d is wrong, with error %v", version, embeddingHeight+1, err)
		}
	}
}

func FuzzDamagedSegment(f *testing.F) {
	blocks := newEmbeddingChain(f, func(blocks *blockstoretest.Chain) []byte { return buildForgedFrames(f, blocks) })
	contents := map[bool][]byte{false: encodeSegment(f, blocks, 1), true: encodeSegment(f, blocks, 2)}
	f.Add(true, uint16(1500), uint16(512), uint16(9000))
	f.Fuzz(func(t *testing.T, hasMarkers bool, offset, zeroCount, size uint16) {
		damaged := slices.Clone(contents[hasMarkers])
		damaged = damaged[:min(int(size), len(damaged))]
		// Offsets 5 to 37 would name another version or chain.
		if offset == 0 || offset >= fileHeaderSize {
			clear(damaged[min(int(offset), len(damaged)):min(int(offset)+int(zeroCount), len(damaged))])
		}
		for _, name := range []string{firstActiveName, firstSealedName} {
			countAuthenticBlocks(t, openSegmentFile(t, blocks, name, damaged))
		}
	})
}

// The repair of an earlier release copied embedded frames into sealed segments.
func TestFramesThatAnEarlierReleaseAdoptedAreNotTrusted(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	content := encodeSegment(t, blocks, 1)
	t.Run("certificate", func(t *testing.T) {
		forged := blockstoretest.EncodeFrame(1<<40, 66, append(binary.BigEndian.AppendUint64(nil, 1<<40), make([]byte, chain.MinCommitSize)...))
		node := openSegmentFile(t, blocks, firstSealedName, slices.Concat(content[:fileHeaderSize], forged, content[fileHeaderSize:]))
		if count := countAuthenticBlocks(t, node); count != blockstoretest.EraLength {
			t.Errorf("%d blocks are left, expected all", count)
		}
	})

	payload := testkit.NewPayload(testkit.ForgedPrefix)
	block := testkit.NewBlock(blocks.Network, blocks.Records[0].Commit, 0, payload.GetBytes(), false)
	block.Rules = chain.RulesVersion1
	payload.AdoptCommit(new(chain.Commit))
	commit, outcomes, err := testkit.NewApplication(blocks.Network).Execute(block.Seal(), payload)
	testutil.RequireNoError(t, err)
	forged := blockstoretest.EncodeBlockFrames(&blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes})
	node := openSegmentFile(t, blocks, "0000000000000001-0000000000000001.blocks", slices.Concat(content[:fileHeaderSize], forged))
	if node.GetHeight() != 0 || node.Store.HasBlock(1) {
		t.Error("the block without a proof was executed or is stored")
	}
	node = openSegmentFile(t, blocks, firstActiveName, slices.Concat(content[:fileHeaderSize], forged))
	if node.App.IsExecuted(testkit.ForgedPrefix) || node.Store.HasBlock(1) {
		t.Error("the entry without a signature was executed or is stored")
	}
	// In a file with markers, a certificate exposes a block with valid signatures.
	payload = testkit.NewPayload("signed")
	block = testkit.NewBlock(blocks.Network, blocks.Records[0].Commit, 0, payload.GetBytes(), false)
	commit, outcomes, err = testkit.NewApplication(blocks.Network).Execute(block, payload)
	testutil.RequireNoError(t, err)
	forged = blockstoretest.EncodeBlockFrames(&blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes})
	header := encodeSegment(t, blocks, 2)[:fileHeaderSize+2*frameHeaderSize]
	node = openSegmentFile(t, blocks, firstActiveName, slices.Concat(header, forged))
	testutil.RequireNoError(t, node.Store.SetCertificate(blocks.BuildCertificate(1)))
	testutil.CheckErrorContains(t, node.Open(), "but a quorum certified")
}

func TestDamagedCertificateOfVersion1CostsNoBlockWithNewAccounts(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	content := encodeSegment(t, blocks, 1)
	damaged := blockstoretest.EncodeFrame(2, 33, blocks.BuildCertificate(2).Append(nil))
	damaged[0] ^= 1
	// The damage is long enough to have held the later blocks, so only their execution shows that they are no copies.
	damaged = append(damaged, make([]byte, len(content))...)
	content = slices.Insert(content, bytes.Index(content, blockstoretest.EncodeBlockFrames(blocks.Records[3])), damaged...)
	fileSystem := memfs.New(1)
	testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"), storage.WriteFile(fileSystem, "blocks/"+firstActiveName, content)))
	for range 2 {
		store, err := executor.OpenStore(blockstoretest.GrowingState{Executor: testkit.NewApplication(blocks.Network)},
			blockstore.Config{FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}})
		testutil.RequireNoError(t, err)
		for _, expected := range blocks.Records[1:] {
			if record, err := store.ReadRecord(expected.Commit.Height); !reflect.DeepEqual(record, expected) {
				t.Fatalf("block %d is missing or wrong: %v", expected.Commit.Height, err)
			}
		}
		testutil.RequireNoError(t, store.Close())
	}
}

func TestDamagedBlockInAFileWithoutAMarkerCostsNoLaterBlock(t *testing.T) {
	plain := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	// This payload has a run of proven blocks with wrong outcomes.
	embedding := newEmbeddingChain(t, func(blocks *blockstoretest.Chain) (frames []byte) {
		for _, record := range blocks.Records[1:] {
			changed := *record
			changed.Outcomes = bytes.Repeat([]byte{7}, 2000)
			frames = append(frames, blockstoretest.EncodeBlockFrames(&changed)...)
		}
		certificate := blocks.BuildCertificate(embeddingHeight - 1)
		return append(frames, blockstoretest.EncodeFrame(embeddingHeight-1, certificate.GetThreshold(blocks.Network.Validators), certificate.Append(nil))...)
	})
	for blocks, lastDamaged := range map[*blockstoretest.Chain]chain.Height{plain: 1, embedding: embeddingHeight} {
		for _, version := range []int{1, 2} {
			content := encodeSegment(t, blocks, version)
			clear(content[:bytes.Index(content, blockstoretest.EncodeBlockFrames(blocks.Records[lastDamaged]))+frameHeaderSize])
			fileSystem := memfs.New(1)
			testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"), storage.WriteFile(fileSystem, "blocks/"+firstActiveName, content)))
			store, err := executor.OpenStore(blockstoretest.GrowingState{Executor: testkit.NewApplication(blocks.Network)},
				blockstore.Config{FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}})
			testutil.RequireNoError(t, err)
			for _, expected := range blocks.Records[1:] {
				record, err := store.ReadRecord(expected.Commit.Height)
				mayBeLost := expected.Commit.Height <= lastDamaged || blocks == embedding
				if !reflect.DeepEqual(record, expected) && (err == nil || !mayBeLost) {
					t.Fatalf("version %d: block %d is missing or wrong: %v", version, expected.Commit.Height, err)
				}
			}
		}
	}
}
