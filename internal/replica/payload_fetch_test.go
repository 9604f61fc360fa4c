package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestStoredPayloadIsReadOffTheLoopAndChargedForItsIndex(t *testing.T) {
	const blockCount = 4097
	node := &blockstoretest.Node{Chain: blockstoretest.NewChain(t, 16, blockCount, 1), FS: memfs.New(1), Archive: true}
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(blockCount))
	testutil.RequireNoError(t, node.Store.Sync())
	// A restart empties the cache of indexes.
	testutil.RequireNoError(t, node.Open())
	config, host := newConfig(t, node.Chain, 0)
	responder, record := openReplica(t, config), node.Chain.Records[1]
	// The first step reads the store for the state to report.
	testutil.RequireNoError(t, responder.ReportRecoveredState())
	responder.config.Store = node.Store

	deliverMessage(t, responder, 1, 0, &wire.PayloadRequest{Height: 1, BlockID: record.Block.ID})
	if host.sent[wire.KindPayloadResponse] != nil {
		t.Fatal("the replica's goroutine has read the store")
	}
	catchup.NewServer(catchup.ServerConfig{CheckFlood: func(time.Duration, transport.PeerID) bool { return false }, Store: node.Store, Transport: host, Scheduler: responder.scheduler, GetReadBarrier: responder.GetReadBarrier, IsInService: responder.reads.isInService.Load}).Advance(responder.now)
	_, response, err := wire.Decode(config.Network, host.sent[wire.KindPayloadResponse])
	testutil.RequireNoError(t, err)
	if payload := response.(*wire.PayloadResponse).Payload; len(payload) == 0 || !bytes.Equal(payload, record.Payload) {
		t.Errorf("payload is %q, expected %q", payload, record.Payload)
	}
	if usage := responder.scheduler.GetUsage(responder.now, 1, scheduler.ClassFetch); usage < 1 {
		t.Errorf("the request used %.2f of the peer's budget, expected all of it", usage)
	}
}

func TestRecentPayloadsAreBounded(t *testing.T) {
	for size, expectedCount := range map[int]int{1: maxRecentPayloads, maxRecentPayloadBytes / 3: 3} {
		f := newRelayFixture(t)
		for index := range 2 * maxRecentPayloads {
			f.payloads.entries[chain.Hash{byte(index)}] = &payloadEntry{height: chain.Height(index), encoded: make([]byte, size)}
			f.releasePayloads(chain.Height(index))
		}
		if len(f.payloads.recent) != expectedCount || len(f.findPayload(chain.Hash{2*maxRecentPayloads - 1})) != size {
			t.Errorf("%d payloads of %d bytes are held, expected the last %d", len(f.payloads.recent), size, expectedCount)
		}
	}
}

func TestOneStepDecodesFewEarlyProposals(t *testing.T) {
	f := newRelayFixture(t)
	for range 8 {
		f.payloads.earlyProposals.addProposal(earlyProposal{leader: f.leader, round: 1, encoded: make([]byte, maxDeliveredBundleBytes)})
	}
	if f.deliverEarlyProposals(); len(f.inbox) != 1 || !f.isProposalDue(f.payloads.earlyProposals[0]) {
		t.Errorf("%d proposals were decoded, expected 1 and the next one due", len(f.inbox))
	}
}

func TestCertificateThatProvesNothingNewCausesNoDiskAccess(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 5, 1)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	observer, _ := startObserver(t, node)
	testutil.RequireNoError(t, node.AppendUntil(5))
	_, err := observer.Advance(observerCertificateInterval)
	testutil.RequireNoError(t, err)
	syncCount := observer.counters.LogSyncs
	observer.heavierCertificates.received = blocks.BuildCertificate(1)
	if observer.adoptHeavierCertificate(); observer.heavierCertificates.received != nil || observer.counters.LogSyncs != syncCount {
		t.Errorf("%d syncs, expected the certificate to be dropped without any", observer.counters.LogSyncs-syncCount)
	}
}
