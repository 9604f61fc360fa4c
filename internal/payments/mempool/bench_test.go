package mempool

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// The benchmarks use one block of a 15,000/s burst, all from different senders.
// Their verifier is nearly free, so they show the cost beside the signature check.
const benchmarkBlockSize = 2100

func reportPerTransfer(b *testing.B) {
	b.ReportAllocs()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkBlockSize), "ns/transfer")
}

// BenchmarkEntryNode times admission, forwarding and removal of every transfer of a block.
func BenchmarkEntryNode(b *testing.B) {
	c := newCluster(b, pooltest.NewNetwork(b, 4), 100_000)
	transfers := pooltest.NewFirstTransfers(0, benchmarkBlockSize)
	payload, outcomes := pooltest.BuildPayload(b, c.ledger, transfers...), make([]byte, benchmarkBlockSize)
	for index := range outcomes {
		outcomes[index] = 1
	}
	commit := c.ledger.GetLastCommit()
	for b.Loop() {
		c.submitQueued(0, transfers...)
		c.pools[0].CollectForward(nil)
		c.pools[0].CollectForward([]application.Payload{payload, &ledger.Payload{}})
		c.pools[0].RemoveExecuted(&commit, payload, outcomes)
	}
	reportPerTransfer(b)
}

// BenchmarkLeader times one turn with 300 forwarders, two unexecuted blocks and 1 million
// accounts. A validator leads rarely, so each turn starts with cold processor caches.
func BenchmarkLeader(b *testing.B) {
	const forwarderCount, batchSize, accountCount = 300, benchmarkBlockSize / 300, 1_000_000
	c, traffic := newCluster(b, pooltest.NewNetwork(b, forwarderCount), accountCount), pooltest.NewTraffic(accountCount)
	for range 50 {
		c.appendBlock(pooltest.BuildPayload(b, c.ledger, traffic.GenerateTransfers(benchmarkBlockSize)...))
	}
	var batches [forwarderCount][]byte
	for peer := range batches {
		batches[peer] = encodeTransfers(traffic.GenerateTransfers(batchSize)...)
	}
	evictionBuffer := make([]byte, 128<<20)
	for b.Loop() {
		b.StopTimer()
		for offset := 0; offset < len(evictionBuffer); offset += 64 {
			evictionBuffer[offset]++
		}
		b.StartTimer()
		for peer, encoded := range batches {
			c.forwardBatch(0, peer, encoded)
		}
		if payload, _ := c.pools[0].BuildPayload(c.unexecuted, int(c.network.Parameters.MaxPayloadBytes)); len(payload.(*ledger.Payload).GetEntries()) != benchmarkBlockSize {
			b.Fatal("the payload is incomplete")
		}
	}
	reportPerTransfer(b)
}

// BenchmarkRefusal times the overloaded response of a full pool.
func BenchmarkRefusal(b *testing.B) {
	c := newCluster(b, pooltest.NewNetwork(b, 4), 100_000)
	c.submitTransfers(0, 1, pooltest.NewFirstTransfers(benchmarkBlockSize, 50_000)...)
	transfers := pooltest.NewFirstTransfers(0, benchmarkBlockSize)
	for b.Loop() {
		if countQueued(c.submitTransfers(0, 1, transfers...)) != 0 {
			b.Fatal("the pool is not full")
		}
	}
	reportPerTransfer(b)
}

// BenchmarkLargeBlock times one turn with 3 forwarders and two unexecuted blocks. Use -cpu to vary the processors.
func BenchmarkLargeBlock(b *testing.B) {
	const forwarderCount, batchSize, accountCount = 3, 2000, 1_000_000
	c, traffic := newCluster(b, pooltest.NewNetwork(b, 1+forwarderCount), accountCount), pooltest.NewTraffic(accountCount)
	for range 50 {
		c.appendBlock(pooltest.BuildPayload(b, c.ledger, traffic.GenerateTransfers(forwarderCount*batchSize)...))
	}
	var batches [64][]byte
	for index := range batches {
		batches[index] = encodeTransfers(traffic.GenerateTransfers(batchSize)...)
	}
	for turn := 0; b.Loop(); turn++ {
		c.pools[0].inbox.expireBatches(c.ledger.GetLastCommit().Height)
		for peer := 1; peer <= forwarderCount; peer++ {
			c.forwardBatch(0, peer, batches[(turn*forwarderCount+peer)%len(batches)])
			c.pools[0].PreparePayload(c.unexecuted)
		}
		payload, _ := c.pools[0].BuildPayload(c.unexecuted, int(c.network.Parameters.MaxPayloadBytes))
		if count := len(payload.(*ledger.Payload).GetEntries()); count != forwarderCount*batchSize {
			b.Fatalf("the payload has %d entries, expected %d", count, forwarderCount*batchSize)
		}
		payload.(*ledger.Payload).Release()
	}
	b.ReportAllocs()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*forwarderCount*batchSize), "ns/transfer")
}
