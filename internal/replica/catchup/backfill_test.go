package catchup

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// maxProofLength is the longest chain of commits that the client API serves.
const maxProofLength = 8192

// damageBlock changes a bit of the block at height, in the only segment of node, and opens node again.
func damageBlock(t *testing.T, node *blockstoretest.Node, height chain.Height) {
	path := filepath.Join(blockstoretest.Directory, "0000000000000001.active")
	content, err := storage.ReadFile(node.FS, path)
	testutil.RequireNoError(t, err)
	content[bytes.Index(content, node.Chain.Records[height].Append(nil))+chain.CommitSize] ^= 1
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

func TestKnownIssueBlocksBeforeAGapThatEveryPeerHasPrunedHaveNoProof(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 200, 1)
	node := openNode(t, blockstoretest.Node{Chain: blocks}, 12)
	testutil.RequireNoError(t, node.AppendUncertified())
	f := newFixture(t, node, openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 200), 1)
	testutil.RequireNoError(t, f.runUntil(20*time.Second, func() bool { return f.now > 10*time.Second }))
	testutil.ExpectFailure(t, "no peer holds a certificate for the last blocks before the gap", func() error {
		if !hasEveryProof(node) {
			return errors.New("block 13 is stored without a proof")
		}
		return nil
	})
}
