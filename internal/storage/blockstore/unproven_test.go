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

func encodeCertificateFrame(blocks *blockstoretest.Chain, height chain.Height) []byte {
	certificate := blocks.BuildCertificate(height)
	return encodeFrame(height, certificate.GetThreshold(blocks.Network.Validators), certificate.Append(nil))
}

// buildAdoptedSegment returns a segment of version 1 with the real blocks below height and a forged one, and the state after them.
func buildAdoptedSegment(t *testing.T, blocks *blockstoretest.Chain, height chain.Height) ([]byte, *testkit.Application) {
	content, app := append([]byte("BRBLK\x01"), blocks.Network.ChainID[:]...), testkit.NewApplication(blocks.Network)
	for _, record := range blocks.Records[1 : height+1] {
		block, encoded := record.Block, record.Payload
		if block.Height == height {
			encoded = testkit.NewPayload(testkit.ForgedPrefix).GetBytes()
			block = testkit.NewBlock(blocks.Network, app.GetLastCommit(), 0, encoded, false)
			block.Rules = chain.RulesVersion0
			block = block.Seal()
		}
		payload, err := app.DecodePayload(encoded)
		testutil.RequireNoError(t, err)
		commit, outcomes, err := app.Execute(block, payload)
		testutil.RequireNoError(t, err)
		content = append(content, encodeBlockFrame(&blockstore.Record{Commit: commit, Block: block, Payload: encoded, Outcomes: outcomes})...)
	}
	return content, app
}

func TestAdoptedBlockOfRulesVersion0IsNotExecuted(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	content, forgedState := buildAdoptedSegment(t, blocks, 5)
	for _, certifiedHeight := range []chain.Height{4, 5, 8} {
		fileSystem := memfs.New(1)
		testutil.RequireNoError(t, errors.Join(fileSystem.CreateDirectory("blocks"), storage.WriteFile(fileSystem, "blocks/"+sealedName, content),
			storage.WriteFile(fileSystem, "blocks/certificate", slices.Concat(content[:fileHeaderSize], encodeCertificateFrame(blocks, certifiedHeight)))))
		_, err := executor.OpenStore(forgedState, blockstore.Config{FS: fileSystem.Clone(), Directory: "blocks", Network: blocks.Network, Verifier: testkit.Verifier{}})
		testutil.CheckErrorContains(t, err, "no certificate proves", blockstore.LedgerRepair)
		node := openNode(t, blockstoretest.Node{Chain: blocks, FS: fileSystem}, 0)
		node.RequireConsistent(t)
		if count := node.GetHeight(); certifiedHeight != 8 && count != 4 {
			t.Errorf("certified height %d: %d blocks are left, expected 4", certifiedHeight, count)
		}
		testutil.RequireNoError(t, node.AppendUntil(blockstoretest.EraLength))
	}
}

func TestAdoptedBlockDirectlyBeforeLaterDamageIsNotExecuted(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	// The name shows that the file was truncated after the earlier release wrote it.
	content, _ := buildAdoptedSegment(t, blocks, 5)
	node := openSegmentFile(t, blocks, firstSealedName, slices.Insert(content, fileHeaderSize+len(encodeBlockFrames(blocks.Records[1:5]...)), encodeCertificateFrame(blocks, 4)...))
	if node.RequireConsistent(t); node.App.IsExecuted(testkit.ForgedPrefix) || node.GetHeight() != 4 || node.Store.HasBlock(5) {
		t.Errorf("stored heights are %s, expected 1 to 4 and no execution of the forged entry", node.Store.ListRanges())
	}
}

func TestRestoreAfterAnUpgradeKeepsTheLatestCertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 40, 1)
	content := encodeSegment(t, &blockstoretest.Chain{Network: blocks.Network, Records: blocks.Records[:14]}, 1)
	node := openSegmentFile(t, blocks, firstActiveName, content)
	testutil.RequireNoError(t, node.Store.SetCertificate(blocks.BuildCertificate(13)))
	testutil.RequireNoError(t, restoreSnapshot(node, openNode(t, blockstoretest.Node{Chain: blocks}, 40)))
	for range 2 {
		_, err := node.Store.FindCertificate(13, 1)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, node.AppendUntil(40))
		node.FS.Crash()
		testutil.RequireNoError(t, node.Open())
	}
}

func TestReplayReplacesWrongOutcomes(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	changed := *blocks.Records[4]
	changed.Outcomes = []byte{7, 7}
	content := bytes.Replace(encodeSegment(t, blocks, 1), encodeBlockFrame(blocks.Records[4]), encodeBlockFrame(&changed), 1)
	if count := countAuthenticBlocks(t, openSegmentFile(t, blocks, firstSealedName, content)); count != blockstoretest.EraLength {
		t.Errorf("%d blocks are left, expected all", count)
	}
}

func TestUnprovenBlocksReturnOnceTheGapIsFilled(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, blockstoretest.EraLength, 1)
	content, fileSystem := encodeSegment(t, blocks, 1), memfs.New(1)
	offset := bytes.Index(content, encodeBlockFrame(blocks.Records[9]))
	testutil.RequireNoError(t, fileSystem.CreateDirectory("blocks/import"))
	for _, step := range []struct {
		directory      string
		content        []byte
		expectedHeight chain.Height
	}{{"blocks", append(make([]byte, offset), content[offset:]...), 0}, {"blocks/import", content[:offset], blockstoretest.EraLength}} {
		testutil.RequireNoError(t, storage.WriteFile(fileSystem, filepath.Join(step.directory, firstActiveName), step.content))
		store, err := executor.OpenStore(growingState{testkit.NewApplication(blocks.Network)},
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
	realFrames := [][]byte{encodeCertificateFrame(blocks, blockstoretest.EraLength)}
	for _, record := range blocks.Records[1:] {
		realFrames = append(realFrames, encodeBlockFrame(record))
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
					content = bytes.Replace(content, realFrames[changed.Commit.Height], encodeBlockFrame(&changed), 1)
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
