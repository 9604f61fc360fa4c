package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type evidenceCounter struct {
	NoListener
	recordCount int
}

func (c *evidenceCounter) OnEvidence(*chain.Evidence) { c.recordCount++ }

func TestRecoveredStateIncludesTheLoggedEvidence(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, _ := newConfig(t, blocks, 20)
	var headers [2]chain.Header
	for index := range headers {
		headers[index] = chain.Header{Body: (&chain.HeaderBody{Round: chain.Round(index)}).Seal(blocks.Network.ChainID), Creator: 2}
		headers[index].Sign(testkit.NewSigner(2))
	}
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20), evidence: []*chain.Evidence{chain.NewEvidence(headers[0], headers[1])}})
	listener := new(evidenceCounter)
	config.Listener = listener
	opened := openReplica(t, config)
	testutil.RequireNoError(t, opened.ReportRecoveredState())
	countAtStart := listener.recordCount
	if _, err := opened.Advance(0); err != nil || countAtStart != 1 || listener.recordCount != 1 {
		t.Errorf("the listener has %d records before the first Advance and %d after it, with error %v; expected 1", countAtStart, listener.recordCount, err)
	}
}

func TestLostHeightSurvivesARewriteOfTheLogAtTheHighestThreshold(t *testing.T) {
	const lostHeight = 5
	node := &blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 20, 1), FS: memfs.New(1)}
	observer, _ := startObserver(t, node)
	testutil.RequireNoError(t, node.AppendUntil(2*lostHeight))
	testutil.RequireNoError(t, node.Store.SetCertificate(testkit.NewCertificate(node.Chain.Network, 0, node.Store.GetLastCommit(), 4)))
	observer.recovery.hasLostHeights, observer.recovery.lostHeight = false, lostHeight
	if _, err := observer.Advance(0); err != nil || observer.finalHeights[chain.MaxThreshold] < lostHeight {
		t.Fatalf("the final heights are %v with error %v, expected at least %d at every threshold", observer.finalHeights, err, lostHeight)
	}
	node.FS.Crash()
	if restarted, _ := startObserver(t, node); restarted.GetLostHeight() != lostHeight {
		t.Errorf("the lost height is %d after a restart, expected %d", restarted.GetLostHeight(), lostHeight)
	}
}
