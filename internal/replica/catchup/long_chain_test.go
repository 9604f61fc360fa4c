package catchup

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
)

func TestLongChainOfCommitsIsTakenOnlyIfNoPeerHasAShorterOne(t *testing.T) {
	const blockCount = maxProofLength + 2*targetCommitCount
	blocks := blockstoretest.NewChain(t, 4, blockCount, 1)
	source := openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, blockCount)
	for _, hasShorterChain := range []bool{true, false} {
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 0), source, 1)
		longCount := 0
		for peer := range f.behaviors {
			// The first response is long, whichever peer gets the request.
			f.behaviors[peer] = func(requested request, sent *response) time.Duration {
				if requested.query == queryCommits && requested.height == 1 && (longCount == 0 || !hasShorterChain) {
					longCount++
					sent.commits, sent.certificate = nil, blocks.BuildCertificate(blockCount)
					for height := range chain.Height(blockCount) {
						sent.commits = append(sent.commits, blocks.Records[height+1].Commit)
					}
				}
				return 0
			}
		}
		f.requireCaughtUp(5 * time.Minute)
		if longCount == 0 || len(f.penalized) != 0 || hasEveryProof(f.node) != hasShorterChain {
			t.Errorf("with hasShorterChain %t there are %d long responses and %d penalties, and hasEveryProof is %t",
				hasShorterChain, longCount, len(f.penalized), hasEveryProof(f.node))
		}
	}
}
