package mempool

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
)

// At the end of an era all blocks are executed, and the next results come a whole pipeline later.
// A client that sends one transfer per result must then have enough in the pool for those blocks.
func TestBlocksStayFullWhileThePipelineRefills(t *testing.T) {
	const nodeCount, blockCapacity = 8, 800
	network := pooltest.NewNetwork(t, nodeCount)
	network.Parameters.MaxPayloadBytes = blockCapacity * typicalEntryBytes
	c, paymentID := newCluster(t, network, nodeCount), uint64(0)
	fillPools := func() {
		for node, pool := range c.pools {
			pool.CollectForward(c.unexecuted)
			c.submitTransfers(node, 1, pooltest.NewSequence(node, paymentID, blockCapacity)...)
		}
		paymentID += blockCapacity
	}
	for range 30 {
		fillPools()
		c.runRounds(1)
	}
	for ; len(c.unexecuted) > 0; c.unexecuted = c.unexecuted[1:] {
		c.executeBlock(c.unexecuted[0].(*ledger.Payload))
	}
	fillPools()
	for index := range pipelineDepth + 1 {
		payload := c.proposeHonestly()
		if c.appendBlock(payload); len(payload.GetEntries()) < blockCapacity {
			t.Errorf("block %d has %d entries, expected at least %d", index, len(payload.GetEntries()), blockCapacity)
		}
	}
}
