package blockstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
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

func TestReplayReplacesWrongOutcomes(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	changed := *blocks.Records[4]
	changed.Outcomes = []byte{7, 7}
	content := bytes.Replace(encodeSegment(t, blocks, 1), blockstoretest.EncodeBlockFrames(blocks.Records[4]), blockstoretest.EncodeBlockFrames(&changed), 1)
	if count := countAuthenticBlocks(t, openSegmentFile(t, blocks, firstSealedName, content)); count != blockstoretest.EraLength {
		t.Errorf("%d blocks are left, expected all", count)
	}
}

func TestUnprovenBlocksReturnOnceTheGapIsFilled(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	content, fileSystem := encodeSegment(t, blocks, 1), memfs.New(1)
	offset := bytes.Index(content, blockstoretest.EncodeBlockFrames(blocks.Records[9]))
	testutil.RequireNoError(t, fileSystem.CreateDirectory("blocks/import"))
	for _, step := range []struct {
		directory      string
		content        []byte
		expectedHeight chain.Height
	}{{"blocks", append(make([]byte, offset), content[offset:]...), 0}, {"blocks/import", content[:offset], blockstoretest.EraLength}} {
		testutil.RequireNoError(t, storage.WriteFile(fileSystem, filepath.Join(step.directory, firstActiveName), step.content))
		store, err := executor.OpenStore(blockstoretest.GrowingState{Executor: testkit.NewApplication(blocks.Network)},
			blockstore.Config{FS: fileSystem, Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}})
		testutil.RequireNoError(t, err)
		if commit := store.GetLastCommit(); commit != blocks.Records[step.expectedHeight].Commit {
			t.Errorf("last commit has height %d, expected %d", commit.Height, step.expectedHeight)
		}
		testutil.RequireNoError(t, store.Close())
	}
}

// damageRandomly changes bits, zeroes ranges and truncates. It keeps the version and the chain id unless it zeroes the magic too.
func damageRandomly(random *rand.Rand, content []byte) []byte {
	for range random.IntN(4) {
		switch offset := fileHeaderSize + random.IntN(len(content)-fileHeaderSize); random.IntN(6) {
		case 0:
			content = content[:offset+1]
		case 1:
			clear(content[:min(512, len(content))])
		case 2:
			clear(content[offset:min(offset+random.IntN(1024), len(content))])
		default:
			content[offset] ^= 1 << random.IntN(8)
		}
	}
	return content
}

func readAllBlockFiles(t *testing.T, node *blockstoretest.Node) (contents []byte) {
	for _, directory := range []string{"", "import"} {
		names, _ := node.FS.List(filepath.Join(blockstoretest.Directory, directory))
		for _, name := range names {
			if name != "import" {
				// The separator keeps the next file from completing a truncated frame.
				contents = slices.Concat(contents, readBlockFile(t, node, filepath.Join(directory, name)), []byte("separator"))
			}
		}
	}
	return contents
}

func TestRandomDamageNeverServesAForgedFrameOrDestroysAnIntactOne(t *testing.T) {
	blocks := newEmbeddingChain(t, func(blocks *blockstoretest.Chain) []byte { return buildForgedFrames(t, blocks) })
	contents := [][]byte{encodeSegment(t, blocks, 1), encodeSegment(t, blocks, 2)}
	realFrames := [][]byte{blockstoretest.EncodeCertificateFrame(blocks, blockstoretest.EraLength)}
	for _, record := range blocks.Records[1:] {
		realFrames = append(realFrames, blockstoretest.EncodeBlockFrames(record))
	}
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, node := rand.New(rand.NewPCG(seed, 0)), &blockstoretest.Node{Chain: blocks, FS: memfs.New(seed)}
			testutil.RequireNoError(t, node.FS.CreateDirectory("blocks/import"))
			for _, directory := range [][]string{{"blocks"}, {"blocks/import"}, {"blocks", "blocks/import"}}[random.IntN(3)] {
				content := slices.Clone(contents[random.IntN(2)])
				if directory != "blocks" {
					changed := *blocks.Records[1+random.IntN(blockstoretest.EraLength)]
					*[]*[]byte{&changed.Outcomes, &changed.Payload}[random.IntN(2)] = []byte{7, 7}
					content = bytes.Replace(content, realFrames[changed.Commit.Height], blockstoretest.EncodeBlockFrames(&changed), 1)
				}
				path := filepath.Join(directory, []string{firstActiveName, firstSealedName}[random.IntN(2)])
				testutil.RequireNoError(t, storage.WriteFile(node.FS, path, damageRandomly(random, content)))
			}
			initialFiles := readAllBlockFiles(t, node)
			node.FS.CrashAt(1 + random.IntN(80))
			_ = node.Open()
			for range 2 {
				node.FS.Crash()
				testutil.RequireNoError(t, node.Open())
				countAuthenticBlocks(t, node)
				files := readAllBlockFiles(t, node)
				for index, encoded := range realFrames {
					if bytes.Contains(initialFiles, encoded) && !bytes.Contains(files, encoded) {
						t.Fatalf("intact frame %d was destroyed; frame 0 is the certificate", index)
					}
				}
			}
		})
	}
}

// A damaged ledger can execute blocks to wrong commits, and restore a snapshot before any certificate shows that.
func TestFetchedSuccessorWithholdsTheBlocksThatItContradicts(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	forked := &blockstoretest.Chain{Network: blocks.Network, Records: slices.Concat(blocks.Records[:5], blockstoretest.BuildForkRecords(t, blocks, "signed", "successor"))}
	for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
		node := openNode(t, blockstoretest.Node{Chain: forked, FS: memfs.New(uint64(crashIndex))}, 3)
		testutil.RequireNoError(t, errors.Join(node.AppendUncertified(), node.AppendUncertified(), node.AppendUncertified(), node.Store.StoreLatestCertificate()))
		store := openStoreAtHeight(t, node.FS, blocks, 9)
		node.FS.CrashAt(crashIndex)
		testutil.CheckErrorContains(t, store.Prepend(blocks.Records[7:10]), "block 6 is not in the final chain")
		if hasCrashed = !store.HasBlock(7); !hasCrashed && (crashIndex == 1 || store.Sync() == nil || store.Prepend(blocks.Records[4:7]) == nil) {
			t.Fatalf("crash index %d had no effect, or the store has not failed", crashIndex)
		}
		reopenStore := func() {
			node.FS.Crash()
			store = openStoreAtHeight(t, node.FS, blocks, 9)
		}
		if reopenStore(); !store.HasBlock(7) && store.Prepend(blocks.Records[7:10]) != nil {
			reopenStore()
		}
		if blockstoretest.RequireStoredHeights(t, store, blocks, "1 to 3, 7 to 9"); !store.OverlapsUnprovenBlocks(chain.HeightRange{First: 5, Last: 6}) {
			t.Fatalf("crash index %d: OverlapsUnprovenBlocks does not report the blocks 5 and 6", crashIndex)
		}
		testutil.RequireNoError(t, store.Prepend(blocks.Records[4:7]))
		blockstoretest.RequireStoredHeights(t, store, blocks, "1 to 9")
	}
}
