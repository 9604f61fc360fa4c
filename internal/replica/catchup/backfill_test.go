package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// maxProofLength is the longest chain of commits that the client API serves.
const maxProofLength = 8192

// damageBlock changes a bit of the block at height, in the only segment of node, and opens node again.
func damageBlock(t *testing.T, node *blockstoretest.Node, height chain.Height) {
	path := filepath.Join(blockstoretest.Directory, "0000000000000001.active")
	content, err := storage.ReadFile(node.FS, path)
	testutil.RequireNoError(t, err)
	content[bytes.Index(content, node.Chain.Records[height].Append(nil))+chain.MinCommitSize] ^= 1
	testutil.RequireNoError(t, errors.Join(storage.WriteFile(node.FS, path, content), node.Open()))
	if node.Store.HasBlock(height) {
		t.Fatalf("block %d is intact", height)
	}
}

// hasEveryProof reports whether each stored block has a certificate within maxProofLength and before the next gap.
func hasEveryProof(node *blockstoretest.Node) bool {
	for _, held := range node.Store.ListRanges() {
		for height := held.First; height <= held.Last; {
			certificate, err := node.Store.FindCertificate(height, 1)
			if err != nil || certificate.Commit.Height > min(held.Last, height+maxProofLength) {
				return false
			}
			height = certificate.Commit.Height + 1
		}
	}
	return true
}

func TestOwnLaterBlocksProveABlockThatNoPeerCanLinkToACertificate(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 12, 1)
	var nodes []*blockstoretest.Node
	for index := range chain.Height(4) {
		nodes = append(nodes, openNode(t, blockstoretest.Node{Chain: blocks}, 12))
		damageBlock(t, nodes[index], 3+index)
	}
	f := newFixture(t, nodes[0], nodes[1], 1)
	for _, source := range nodes[1:] {
		testutil.RequireNoError(t, source.Store.ContinueFrom(blocks.Records[12].Commit))
	}
	f.sources = nodes
	f.client.Start(0, blocks.BuildCheckpoint(10))
	testutil.RequireNoError(t, f.runUntil(10*time.Second, func() bool { return f.node.GetHeight() == 12 }))
	f.node.RequireConsistent(t)
}

func TestBlocksBeforeADamagedOneRegainTheirProofs(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 40, 1)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 40)
	damageBlock(t, node, 15)
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks}, 40), 1)
	testutil.RequireNoError(t, f.runUntil(10*time.Second, func() bool { return hasEveryProof(node) }))
	node.RequireConsistent(t)
}

func TestUncertifiedBlocksBeforeASnapshotGetAProof(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 200, 1)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 12)
	testutil.RequireNoError(t, node.AppendUncertified())
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks}, 200), 1)
	testutil.RequireNoError(t, f.runUntil(20*time.Second, func() bool { return f.now > 10*time.Second }))
	if ranges := node.Store.ListRanges().String(); ranges != "1 to 20, 193 to 200" || !hasEveryProof(node) {
		t.Errorf("stored heights are %s, expected those up to the next certificate, with their proofs", ranges)
	}
}

func TestOmittedCertificatesLeaveNoBlockWithoutAProof(t *testing.T) {
	const blockCount = 9000
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, blockCount, 1)}, blockCount)
	node, config := openArchiveWithGap(t, source)
	other := *node
	other.FS = node.FS.Clone()
	testutil.RequireNoError(t, other.Open())
	f := newFixture(t, &other, source, 1)
	for _, omitsCertificates := range []bool{true, false, false} {
		for _, gap := range node.Store.ListGaps() {
			_, _ = FillGap(config, gap, func(last chain.Height, count uint64) (RecordPage, error) {
				// Most pages of this size have no certificate anyway.
				page := ReadRecordPage(source.Store, last, min(count, 3), 1<<20)
				if omitsCertificates {
					page.Certificate = nil
				}
				return page, nil
			})
		}
		for peer := range f.behaviors {
			f.behaviors[peer] = func(requested request, sent *response) time.Duration {
				if omitsCertificates && requested.query == queryBackfill {
					sent.certificate = nil
				}
				return 0
			}
		}
		end := f.now + 20*time.Second
		testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.now > end }))
		if !hasEveryProof(node) || !hasEveryProof(&other) {
			t.Fatalf("a block of %s from a source, or of %s from peers, has no proof", node.Store.ListRanges(), other.Store.ListRanges())
		}
	}
	if len(node.Store.ListGaps())+len(other.Store.ListGaps()) != 0 {
		t.Errorf("the gaps are %s and %s, expected none", node.Store.ListGaps(), other.Store.ListGaps())
	}
}

func TestRestoreLeavesNoUnreportedBlockWithoutAProofIfEveryPeerHasPruned(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 200, 1)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 12)
	testutil.RequireNoError(t, node.AppendUncertified())
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 200), 1)
	testutil.RequireNoError(t, f.runUntil(20*time.Second, func() bool { return f.now > 10*time.Second }))
	if ranges := node.Store.ListRanges().String(); ranges != "1 to 12, 193 to 200" || !hasEveryProof(node) {
		t.Errorf("stored heights are %s, expected 1 to 12 and 193 to 200, with their proofs", ranges)
	}
}

func TestWithheldBlocksReturnFromAPeerThatHasOnlyTheirSuccessor(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 200, 1)
	source := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 200)
	node, successorHeight := openNode(t, blockstoretest.Node{Chain: blocks}, 12), source.Store.GetEarliestHeight()
	for node.GetHeight() < successorHeight-1 {
		testutil.RequireNoError(t, node.AppendUncertified())
	}
	testutil.RequireNoError(t, errors.Join(
		node.Store.StoreLatestCertificate(), node.Store.WithholdUnprovenTail(0), node.Store.ContinueFrom(blocks.Records[200].Commit)))
	if node.Store.HasBlock(13) {
		t.Fatal("block 13 was not withheld")
	}
	f := newFixture(t, node, source, 1)
	testutil.RequireNoError(t, f.runUntil(20*time.Second, func() bool { return node.Store.HasBlock(13) && hasEveryProof(node) }))
}

func TestKnownIssueBlocksBeforeADamagedOneThatEveryPeerHasPrunedHaveNoProof(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 200, 1)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 200)
	damageBlock(t, node, 15)
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 200), 1)
	testutil.RequireNoError(t, f.runUntil(20*time.Second, func() bool { return f.now > 10*time.Second }))
	testutil.ExpectFailure(t, "no node holds the commit that links the blocks before the damaged one to a certificate", func() error {
		if !hasEveryProof(node) {
			return errors.New("the blocks 11 to 14 are stored without a proof")
		}
		return nil
	})
}

// laterAccountsExecutor, like the ledger, cannot check the outcomes of a block whose accounts it lacks.
type laterAccountsExecutor struct{ application.Executor }

func (e laterAccountsExecutor) VerifyOutcomes(commit *chain.Commit, payload, outcomes []byte) error {
	if commit.Height > e.GetLastCommit().Height+1 {
		return fmt.Errorf("%w account index", chain.ErrInvalid)
	}
	return e.Executor.VerifyOutcomes(commit, payload, outcomes)
}

func TestShortRunAfterLongDamageInAFileWithoutAMarkerIsExecutedWithoutARestart(t *testing.T) {
	const firstIntactHeight, lastHeight = 9, blockstoretest.EraLength
	blocks := blockstoretest.NewChain(t, 4, lastHeight, 1)
	// The peers have no certificate in the second case, so only the hash chain of the intact blocks proves theirs.
	for _, certifiedHeight := range []chain.Height{firstIntactHeight - 1, 0} {
		source := openNode(t, blockstoretest.Node{Chain: blocks}, certifiedHeight)
		for source.GetHeight() < firstIntactHeight-1 {
			testutil.RequireNoError(t, source.AppendUncertified())
		}
		node, path := openNode(t, blockstoretest.Node{Chain: blocks}, lastHeight), filepath.Join(blockstoretest.Directory, "0000000000000001.active")
		content, err := storage.ReadFile(node.FS, path)
		testutil.RequireNoError(t, err)
		clear(content[:bytes.Index(content, blocks.Records[firstIntactHeight-1].Append(nil))+chain.MinCommitSize])
		testutil.RequireNoError(t, errors.Join(storage.WriteFile(node.FS, path, content), node.Store.Close()))
		node.App = testkit.NewApplication(blocks.Network)
		node.Store, err = executor.OpenStore(laterAccountsExecutor{node.App}, blockstore.Config{
			FS: node.FS, Directory: blockstoretest.Directory, Network: blocks.Network, Verifier: testkit.Verifier{},
		})
		if testutil.RequireNoError(t, err); node.Store.HasBlock(firstIntactHeight) {
			t.Fatalf("block %d is in a segment before its outcomes are checked", firstIntactHeight)
		}
		f := newFixture(t, node, source, 1)
		f.client.Start(0, blocks.BuildCheckpoint(lastHeight))
		testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return node.GetHeight() == lastHeight && hasEveryProof(node) }))
		node.RequireConsistent(t)
	}
}

func TestBlockThatReplacesAnUnprovenOneIsFetchedAfterACertifiedBlock(t *testing.T) {
	const replacedHeight = 11
	blocks, fork := blockstoretest.NewChain(t, 4, 200, 1), blockstoretest.NewChain(t, 4, 200, 2)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 200)
	content, err := storage.ReadFile(openNode(t, blockstoretest.Node{Chain: fork}, replacedHeight).FS, filepath.Join(blockstoretest.Directory, "0000000000000001.active"))
	testutil.RequireNoError(t, errors.Join(err, storage.WriteFile(node.FS, filepath.Join(blockstoretest.Directory, "0000000000000001.unproven"), content)))
	damageBlock(t, node, replacedHeight)
	certificate, err := node.Store.FindCertificate(replacedHeight-1, 1)
	if testutil.RequireNoError(t, err); certificate.Commit.Height >= replacedHeight || node.Store.HasBlock(replacedHeight) {
		t.Fatalf("stored heights are %s with a certificate of %d, expected a gap directly after it", node.Store.ListRanges(), certificate.Commit.Height)
	}
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks}, 200), 1)
	testutil.RequireNoError(t, f.runUntil(20*time.Second, func() bool { return node.Store.HasBlock(replacedHeight) }))
}

// openNodeWithOldBlocks returns a node whose block directory is a copy from height 15, and whose state is far above it.
func openNodeWithOldBlocks(t *testing.T, blocks *blockstoretest.Chain, hasCertificateFile bool) *blockstoretest.Node {
	t.Helper()
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 15)
	backup := node.FS.Clone()
	testutil.RequireNoError(t, errors.Join(node.AppendUntil(100), node.Store.Close()))
	currentNames, _ := node.FS.List(blockstoretest.Directory)
	for _, name := range currentNames {
		testutil.RequireNoError(t, node.FS.Remove(filepath.Join(blockstoretest.Directory, name)))
	}
	backupNames, _ := backup.List(blockstoretest.Directory)
	for _, name := range backupNames {
		if path := filepath.Join(blockstoretest.Directory, name); name != "certificate" || hasCertificateFile {
			content, err := storage.ReadFile(backup, path)
			testutil.RequireNoError(t, errors.Join(err, storage.WriteFile(node.FS, path, content)))
		}
	}
	testutil.RequireNoError(t, node.Open())
	if first, _ := node.Store.GetGap(); first != 16 {
		t.Fatalf("the gaps are %s, expected one from height 16", node.Store.ListGaps())
	}
	return node
}

func TestCertificateFileBeforeAGapOutlastsLaterCertificates(t *testing.T) {
	node := openNodeWithOldBlocks(t, blockstoretest.NewChain(t, 4, 200, 1), true)
	if testutil.RequireNoError(t, node.AppendUntil(200)); !hasEveryProof(node) {
		t.Error("a block before the gap has no proof")
	}
}

func TestCertificateInMemoryDoesNotPreventTheBackfillOfAProof(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 200, 1)
	node := openNodeWithOldBlocks(t, blocks, false)
	testutil.RequireNoError(t, errors.Join(node.Store.SetCertificate(blocks.BuildCertificate(15)), node.AppendUntil(100)))
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks}, 110), 1)
	testutil.RequireNoError(t, f.runUntil(20*time.Second, func() bool { return f.now > 10*time.Second }))
	if testutil.RequireNoError(t, node.AppendUntil(200)); !hasEveryProof(node) {
		t.Error("a block before the gap has no proof")
	}
}
