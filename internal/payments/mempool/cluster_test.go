package mempool

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// pipelineDepth is the number of blocks that stay unexecuted.
const pipelineDepth = 2

// cluster runs the pools of all validators over one ledger, in pipelined rounds.
type cluster struct {
	tb       testing.TB
	network  *chain.Network
	verifier *pooltest.Verifier
	ledger   *ledger.Ledger
	pools    []*Pool
	round    int
	// blockTime is the time of the next executed block.
	blockTime  chain.Timestamp
	unexecuted []application.Payload
	// ordered is the finalized order, and removals[i] what pool i reported.
	ordered  []ledger.OrderedTransfer
	removals []map[chain.Hash]Removal
	// droppedCount is the number of entries that execution dropped.
	droppedCount int
	// forwardedCount is the number of transfers that the last leader was sent.
	forwardedCount int
	// isLate, if set, reports whether the batch of node misses the leader.
	isLate func(node int) bool
}

func newUnlimitedBudget() *Budget { return NewBudget(func() time.Time { return time.Unix(0, 0) }) }

// newCluster executes one empty block, which gives the chain a time.
func newCluster(tb testing.TB, network *chain.Network, accountCount int) *cluster {
	c := &cluster{tb: tb, network: network, verifier: new(pooltest.Verifier), blockTime: pooltest.StartTime}
	c.ledger = pooltest.OpenLedger(tb, network, c.verifier, accountCount)
	c.executeBlock(&ledger.Payload{})
	for range network.Validators.Len() {
		c.pools = append(c.pools, New(Config{Network: network, Ledger: c.ledger, Verifier: c.verifier, Budget: newUnlimitedBudget()}))
		c.removals = append(c.removals, map[chain.Hash]Removal{})
	}
	return c
}

func (c *cluster) submitTransfers(node int, connectionID uint64, transfers ...transfer.Transfer) []Decision {
	return c.pools[node].Admit(Submission{Transfers: transfers, ConnectionID: connectionID})
}

func (c *cluster) submitQueued(node int, transfers ...transfer.Transfer) {
	c.tb.Helper()
	if count := countQueued(c.submitTransfers(node, 1, transfers...)); count != len(transfers) {
		c.tb.Fatalf("node %d queued %d transfers, expected %d", node, count, len(transfers))
	}
}

func countQueued(decisions []Decision) (count int) {
	for _, decision := range decisions {
		if decision.Verdict == VerdictQueued {
			count++
		}
	}
	return count
}

func checkRefused(tb testing.TB, decision Decision, expected api.Reason) {
	tb.Helper()
	if decision.Verdict != VerdictRefused || decision.Reason != expected {
		tb.Errorf("decision has verdict %d and reason %q, expected a refusal with %q", decision.Verdict, decision.Reason, expected)
	}
}

func encodeTransfers(transfers ...transfer.Transfer) []byte {
	entries := make([]*entry, len(transfers))
	for index := range transfers {
		entries[index] = &entry{Transfer: transfers[index]}
	}
	return encodeBatch(entries, 0)
}

func (c *cluster) forwardBatch(leader, peer int, encoded []byte) {
	c.tb.Helper()
	if err := c.pools[leader].HandleForward(transport.PeerID(peer), encoded); err != nil {
		c.tb.Fatal(err)
	}
}

// buildPayload returns the payload of leader after it passed a voter's validation.
func (c *cluster) buildPayload(leader int) (*ledger.Payload, []transport.PeerID) {
	c.tb.Helper()
	payload, invalid := c.pools[leader].BuildPayload(c.unexecuted, chain.MaxPayloadLimit)
	checkCount, batchCount := c.verifier.CheckCount.Load(), c.verifier.BatchCount.Load()
	if _, err := c.ledger.ValidatePayload(payload.GetBytes()); err != nil {
		c.tb.Fatal(err)
	}
	c.verifier.CheckCount.Store(checkCount)
	c.verifier.BatchCount.Store(batchCount)
	return payload.(*ledger.Payload), invalid
}

// proposeHonestly forwards every pool's batch to the next leader and returns its payload.
func (c *cluster) proposeHonestly() *ledger.Payload {
	c.tb.Helper()
	c.round++
	leader := c.round % len(c.pools)
	c.forwardedCount = 0
	for node, pool := range c.pools {
		if node == leader {
			continue
		}
		if encoded := pool.CollectForward(c.unexecuted); encoded != nil && (c.isLate == nil || !c.isLate(node)) {
			batch, _ := unwrapBatch(encoded)
			c.forwardedCount += batch.count
			c.forwardBatch(leader, node, encoded)
		}
	}
	payload, invalid := c.buildPayload(leader)
	if len(invalid) > 0 {
		c.tb.Fatalf("honest forwarders %v were reported as invalid", invalid)
	}
	return payload
}

func (c *cluster) noteLeaderTimeout() {
	for _, pool := range c.pools {
		pool.NoteLeaderTimeout()
	}
}

// appendBlock extends the chain and executes the block that becomes final.
func (c *cluster) appendBlock(payload *ledger.Payload) {
	c.tb.Helper()
	if c.unexecuted = append(c.unexecuted, payload); len(c.unexecuted) > pipelineDepth {
		c.executeBlock(c.unexecuted[0].(*ledger.Payload))
		c.unexecuted = c.unexecuted[1:]
	}
}

func (c *cluster) executeBlock(payload *ledger.Payload) {
	c.tb.Helper()
	commit, outcomes, err := c.ledger.Execute(pooltest.NewBlockAt(c.ledger.GetLastCommit(), payload.GetBytes(), c.blockTime), payload)
	if err != nil {
		c.tb.Fatal(err)
	}
	ordered, err := payload.ListOrdered(outcomes)
	if err != nil {
		c.tb.Fatal(err)
	}
	c.ordered, c.droppedCount = append(c.ordered, ordered...), c.droppedCount+len(outcomes)-len(ordered)
	for node, pool := range c.pools {
		for _, removal := range pool.RemoveExecuted(&commit, payload, outcomes) {
			if removal.Cause == CauseExecuted && ordered[removal.Index].ID != removal.ID {
				c.tb.Fatalf("node %d reports transfer %s at index %d, which holds %s", node, removal.ID, removal.Index, ordered[removal.Index].ID)
			}
			c.removals[node][removal.ID] = removal
		}
	}
}

func (c *cluster) runRounds(count int) {
	c.tb.Helper()
	for range count {
		c.appendBlock(c.proposeHonestly())
	}
}

// checkEmpty fails unless every pool has released all of its state.
func (c *cluster) checkEmpty() {
	c.tb.Helper()
	for node, pool := range c.pools {
		size := len(pool.entries) + len(pool.senders) + len(pool.queue) + len(pool.countByConnection) + pool.overdraftCount
		if size != 0 || pool.HasPending() {
			c.tb.Fatalf("pool %d is not empty: %+v", node, pool.GetStats())
		}
	}
}

// spendBalance executes a transfer that leaves remaining to an account with its initial balance.
func (c *cluster) spendBalance(sender int, remaining uint64) {
	c.tb.Helper()
	c.executeBlock(pooltest.BuildPayload(c.tb, c.ledger, pooltest.NewTransfer(sender, 0, pooltest.InitialBalance-pooltest.Fee-remaining, 1<<40)))
}

// newEqualTransfers returns count transfers of amount with consecutive payment ids.
func newEqualTransfers(sender int, amount, firstPaymentID uint64, count int) (transfers []transfer.Transfer) {
	for index := range uint64(count) {
		transfers = append(transfers, pooltest.NewTransfer(sender, 0, amount, firstPaymentID+index))
	}
	return transfers
}

// changeTransfer returns signed after change, with a valid signature.
func changeTransfer(signed transfer.Transfer, change func(*transfer.Transfer)) transfer.Transfer {
	change(&signed)
	return pooltest.SignTransfer(signed)
}

func setExpiry(signed transfer.Transfer, expiresAt uint64) transfer.Transfer {
	return changeTransfer(signed, func(changed *transfer.Transfer) { changed.ExpiresAt = expiresAt })
}
