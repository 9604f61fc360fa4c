package mempool

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// TestExactlyOnceUnderHostileLeaders compares the pools with a model that only
// knows which transfers were queued where: for each sender, the order must hold
// one of them per nonce up to the first nonce that nobody submitted.
func TestExactlyOnceUnderHostileLeaders(t *testing.T) {
	totals := map[string]int{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runHostileNetwork(t, rand.New(rand.NewPCG(seed, 1)), totals) })
	}
	for _, event := range []string{"censored", "orphaned", "shuffled", "superseded", "behind gap", "executed"} {
		if totals[event] == 0 {
			t.Errorf("no transfer was %s", event)
		}
	}
}

func runHostileNetwork(t *testing.T, random *rand.Rand, totals map[string]int) {
	const senderCount = 6
	network := pooltest.NewNetwork(t, 1+random.IntN(7))
	network.Parameters.MaxPayloadBytes = uint32(1024 + random.IntN(4096))
	c := newCluster(t, network, senderCount)
	type acceptance struct {
		node int
		transfer.Transfer
	}
	var accepted []acceptance
	var signed []transfer.Transfer
	var nextNonces [senderCount]uint64
	for range 60 {
		for range random.IntN(12) {
			sender := random.IntN(senderCount)
			submitted := pooltest.NewTransfer(sender, random.IntN(senderCount+2), random.Uint64N(pooltest.InitialBalance/4), nextNonces[sender])
			switch choice := random.IntN(20); {
			case choice < 2 && len(signed) > 0: // Replay.
				submitted = signed[random.IntN(len(signed))]
			case choice < 4: // The next transfer of this sender is a double spend.
			case choice < 6: // Early nonce.
				submitted = pooltest.NewTransfer(sender, 0, 1, nextNonces[sender]+1+random.Uint64N(5))
			default:
				nextNonces[sender]++
			}
			signed = append(signed, submitted)
			if node := random.IntN(len(c.pools)); countQueued(c.submitTransfers(node, random.Uint64N(3), submitted)) == 1 {
				accepted = append(accepted, acceptance{node, submitted})
			}
		}
		payload := c.proposeHonestly()
		switch transfers := listTransfers(payload); random.IntN(8) {
		case 0:
			totals["censored"] += len(transfers)
			payload = &ledger.Payload{}
		case 1:
			for range min(len(c.unexecuted), 1+random.IntN(pipelineDepth)) {
				totals["orphaned"] += len(c.unexecuted[len(c.unexecuted)-1].(*ledger.Payload).GetEntries())
				c.unexecuted = c.unexecuted[:len(c.unexecuted)-1]
			}
		case 2:
			transfers = transfers[:len(transfers)/4]
			for range min(len(signed), 3) {
				transfers = append(transfers, signed[random.IntN(len(signed))])
			}
			random.Shuffle(len(transfers), func(i, j int) { transfers[i], transfers[j] = transfers[j], transfers[i] })
			totals["shuffled"] += len(transfers)
			payload = pooltest.BuildPayload(t, c.ledger, transfers...)
		}
		c.appendBlock(payload)
	}
	c.runRounds(100)

	isOrdered, orderedCounts := map[chain.Hash]bool{}, map[chain.PublicKey]uint64{}
	for _, ordered := range c.ordered {
		if isOrdered[ordered.ID] || ordered.Nonce != orderedCounts[ordered.Sender] {
			t.Fatalf("transfer %s is repeated or out of order", ordered.ID)
		}
		isOrdered[ordered.ID] = true
		orderedCounts[ordered.Sender]++
	}
	for _, queued := range accepted {
		id := pooltest.GetID(queued.Transfer)
		removal, isRemoved := c.removals[queued.node][id]
		switch nextNonce := orderedCounts[queued.Sender]; {
		case isOrdered[id] && isRemoved && removal.Cause == CauseExecuted:
			totals["executed"]++
		case !isOrdered[id] && queued.Nonce < nextNonce && isRemoved && removal.Cause == CauseSuperseded:
			totals["superseded"]++
		case queued.Nonce > nextNonce && !isRemoved:
			totals["behind gap"]++
		default:
			t.Fatalf("nonce %d on node %d: ordered %t, next nonce %d, removed %t with cause %d", queued.Nonce, queued.node, isOrdered[id], nextNonce, isRemoved, removal.Cause)
		}
	}
	for node, pool := range c.pools {
		if pool.HasPending() {
			t.Errorf("pool %d is pending although nothing can be ordered: %+v", node, pool.GetStats())
		}
	}
}

func TestTransferInAnUnexecutedBlockIsNotForwarded(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, pooltest.NewSequence(1, 0, 3)...)
	c.runRounds(1)
	if encoded := c.pools[0].CollectForward(c.unexecuted); encoded != nil || !c.pools[0].HasPending() {
		t.Errorf("the batch has %d bytes, expected none while the transfers stay pending", len(encoded))
	}
	if batch, _, _ := unwrapBatch(c.pools[0].CollectForward(nil)); batch.Len() != 3 {
		t.Errorf("the batch has %d transfers after the block was orphaned, expected 3", batch.Len())
	}
}

func TestParkedSenderResumesThroughAnotherNode(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	transfers := pooltest.NewSequence(1, 0, 10)
	c.submitQueued(0, transfers[1:]...)
	c.runRounds(ParkRounds + BatchLifetimeBlocks)
	if c.pools[0].HasPending() || c.forwardedCount != 0 || c.pools[0].GetStats().ParkedCount != 9 {
		t.Fatalf("the sender is not parked: %+v", c.pools[0].GetStats())
	}
	c.submitQueued(2, transfers[0])
	if c.runRounds(pipelineDepth + 2); len(c.ordered) != len(transfers) {
		t.Errorf("%d transfers were ordered, expected %d", len(c.ordered), len(transfers))
	}
	c.checkEmpty()
}

func TestOnlyTransfersBehindAGapExpire(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 2), 10)
	ready, early := pooltest.NewTransfer(1, 0, 1, 0), pooltest.NewTransfer(1, 0, 1, 2)
	c.submitQueued(0, ready, early)
	// Neither rounds without blocks (a partition) nor blocks without rounds (catch-up) age a transfer.
	for range 2 * ExpiryRounds {
		c.pools[0].CollectForward(nil)
	}
	for range 2 * ExpiryRounds {
		c.executeBlock(&ledger.Payload{})
	}
	if len(c.removals[0]) != 0 {
		t.Fatalf("removals are %v, expected none", c.removals[0])
	}
	for range ExpiryRounds + 20 {
		c.pools[0].CollectForward(nil)
		c.executeBlock(&ledger.Payload{})
	}
	if len(c.removals[0]) != 1 || c.removals[0][pooltest.GetID(early)].Cause != CauseExpired {
		t.Fatalf("removals are %v, expected only the expiry of the early transfer", c.removals[0])
	}
	resubmitted := c.pools[0].Admit(Submission{Transfers: []transfer.Transfer{early}, RefusalReason: api.ReasonNoQuorum})
	if resubmitted[0].Verdict != VerdictUnknown {
		t.Errorf("the resubmission has verdict %d, expected %d", resubmitted[0].Verdict, VerdictUnknown)
	}
	c.runRounds(pipelineDepth + 1)
	c.checkEmpty()
}

func TestParkedTransferExpiresWithoutForwarding(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 2), 10)
	c.submitQueued(0, pooltest.NewTransfer(1, 0, 1, 1))
	c.runRounds(ParkRounds + pipelineDepth + 1)
	for range ExpiryRounds {
		c.executeBlock(&ledger.Payload{})
	}
	c.checkEmpty()
}

func TestParkedTransfersAreBounded(t *testing.T) {
	network := pooltest.NewNetwork(t, 2)
	network.Parameters.MaxPayloadBytes = 1 << 10
	c := newCluster(t, network, 10)
	for sender := range 10 {
		c.submitQueued(0, pooltest.NewSequence(sender, 1, 30)...)
		c.submitTransfers(0, uint64(10+sender), pooltest.NewSequence(sender, 31, 150)...)
		c.runRounds(ParkRounds + pipelineDepth + 2)
	}
	if stats := c.pools[0].GetStats(); stats.ParkedCount > minCapacity || stats.ExpiredTotal < 1000 {
		t.Errorf("stats are %+v, expected at most %d parked transfers and the rest expired", stats, minCapacity)
	}
}

func TestSnapshotRemovesConsumedTransfers(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 1), 10)
	transfers := pooltest.NewSequence(1, 0, 3)
	c.submitQueued(0, transfers...)
	pools := c.pools
	c.pools = nil
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, transfers[:2]...))
	c.pools = pools
	if removals := c.pools[0].RemoveRestored(1); len(removals) != 2 || removals[1] != (Removal{ID: pooltest.GetID(transfers[1]), Cause: CauseRestored}) {
		t.Fatalf("removals are %v, expected the first two transfers", removals)
	}
	c.runRounds(pipelineDepth + 1)
	c.checkEmpty()
}

// TestOverload offers three blocks per round, through every node or a few.
func TestOverload(t *testing.T) {
	const blockCount, roundCount, warmupRounds = 2000, 36, 16
	for _, shape := range []struct{ validatorCount, entryNodeCount int }{{75, 75}, {75, 5}, {4, 1}} {
		t.Run(fmt.Sprintf("%d of %d", shape.entryNodeCount, shape.validatorCount), func(t *testing.T) {
			network := pooltest.NewNetwork(t, shape.validatorCount)
			network.Parameters.MaxPayloadBytes = blockCount * typicalEntryBytes
			const senderCount = 3 * blockCount
			c := newCluster(t, network, senderCount)
			var nextNonces [senderCount]uint64
			acceptedRounds := map[chain.Hash]int{}
			longestWait, mostForwarded, smallestBlock := 0, 0, blockCount*typicalEntryBytes
			for round := range roundCount {
				for sender := range senderCount {
					submitted := pooltest.NewTransfer(sender, 0, 1, nextNonces[sender])
					if decision := c.submitTransfers(sender%shape.entryNodeCount, 1, submitted)[0]; decision.Verdict == VerdictQueued {
						acceptedRounds[decision.ID] = round
						nextNonces[sender]++
					}
				}
				payload := c.proposeHonestly()
				if c.appendBlock(payload); round >= warmupRounds {
					for _, included := range payload.GetEntries() {
						longestWait = max(longestWait, round-acceptedRounds[included.ID])
					}
					mostForwarded, smallestBlock = max(mostForwarded, c.forwardedCount), min(smallestBlock, len(payload.GetBytes()))
				}
			}
			fill := float64(smallestBlock) / float64(network.Parameters.MaxPayloadBytes)
			t.Logf("longest wait %d rounds, most forwarded %.2f blocks, lowest fill %.2f", longestWait, float64(mostForwarded)/blockCount, fill)
			if longestWait > 12 || mostForwarded > 2*blockCount || fill < 0.85 {
				t.Error("expected a wait of at most 12 rounds, at most 2 blocks forwarded and a fill of at least 0.85")
			}
			c.runRounds(20)
			if c.checkEmpty(); len(c.ordered) != len(acceptedRounds) || len(c.ordered) > senderCount*roundCount/2 {
				t.Errorf("%d of %d accepted transfers were ordered, out of %d offered", len(c.ordered), len(acceptedRounds), senderCount*roundCount)
			}
		})
	}
}
