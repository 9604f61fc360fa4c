package mempool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// TestExactlyOnceUnderHostileLeaders checks that each accepted transfer is ordered at most once,
// and leaves every pool that took it with a cause that agrees with the order.
func TestExactlyOnceUnderHostileLeaders(t *testing.T) {
	totals := map[string]int{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runHostileNetwork(t, rand.New(rand.NewPCG(seed, 1)), totals) })
	}
	for _, event := range []string{"censored", "orphaned", "shuffled", "unfunded", "expired", "executed"} {
		if totals[event] == 0 {
			t.Errorf("no transfer was %s", event)
		}
	}
}

func runHostileNetwork(t *testing.T, random *rand.Rand, totals map[string]int) {
	const senderCount = 6
	network := pooltest.NewNetwork(t, 1+random.IntN(7))
	network.Parameters.MaxPayloadBytes = uint32(1024 + random.IntN(4096))
	network.Parameters.TransferFee = random.Uint64N(2)
	c := newCluster(t, network, senderCount)
	type acceptance struct {
		node int
		transfer.Transfer
	}
	var accepted []acceptance
	var signed []transfer.Transfer
	for range 60 {
		c.blockTime += chain.Timestamp(random.IntN(400))
		for range random.IntN(12) {
			submitted := pooltest.NewTransfer(random.IntN(senderCount), random.IntN(senderCount), 1+random.Uint64N(pooltest.InitialBalance>>random.IntN(8)), random.Uint64())
			submitted = setExpiry(submitted, c.blockTime.ToSeconds()+random.Uint64N(20))
			if random.IntN(10) == 0 && len(signed) > 0 {
				submitted = signed[random.IntN(len(signed))]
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
	for range 100 {
		c.blockTime += 250
		c.runRounds(1)
	}

	isOrdered := map[chain.Hash]bool{}
	for _, ordered := range c.ordered {
		if isOrdered[ordered.ID] {
			t.Fatalf("transfer %s is repeated", ordered.ID)
		}
		isOrdered[ordered.ID] = true
	}
	for _, queued := range accepted {
		id := pooltest.GetID(queued.Transfer)
		switch removal, isRemoved := c.removals[queued.node][id]; {
		case isRemoved && removal.Cause == CauseExecuted && isOrdered[id]:
			totals["executed"]++
		case isRemoved && removal.Cause == CauseExpired && !isOrdered[id]:
			totals["expired"]++
		case isRemoved && removal.Cause == CauseUnfunded:
			totals["unfunded"]++
		default:
			t.Fatalf("transfer %s on node %d: ordered %t, removed %t with cause %d", id, queued.node, isOrdered[id], isRemoved, removal.Cause)
		}
	}
	c.checkEmpty()
}

func TestTransferInAnUnexecutedBlockIsNotForwarded(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.submitQueued(0, pooltest.NewSequence(1, 0, 3)...)
	c.runRounds(1)
	if encoded := c.pools[0].CollectForward(c.unexecuted); encoded != nil || !c.pools[0].HasPending() {
		t.Errorf("the batch has %d bytes, expected none while the transfers stay pending", len(encoded))
	}
	if batch, _ := unwrapBatch(c.pools[0].CollectForward(nil)); batch.count != 3 {
		t.Errorf("the batch has %d transfers after the block was orphaned, expected 3", batch.count)
	}
}

func TestOneSenderHasManyPayoutsInFlightThroughSeveralNodes(t *testing.T) {
	const payoutCount, nodeCount = 50_000, 8
	c := newCluster(t, pooltest.NewNetwork(t, nodeCount), 10)
	for node := range nodeCount {
		// The payouts and their fees take the whole balance.
		c.submitQueued(node, newEqualTransfers(1, pooltest.InitialBalance/payoutCount-pooltest.Fee, uint64(node*payoutCount), payoutCount/nodeCount)...)
	}
	c.runRounds(16)
	c.checkEmpty()
	if account, err := c.ledger.GetAccount(pooltest.GetAddress(1)); len(c.ordered) != payoutCount || c.droppedCount != 0 || account.Balance != 0 || err != nil {
		t.Errorf("%d transfers were ordered and %d dropped, and the balance is %d with error %v", len(c.ordered), c.droppedCount, account.Balance, err)
	}
}

func TestTransferExpiresAtItsSecondAndNotBefore(t *testing.T) {
	c, queued := newCluster(t, pooltest.NewNetwork(t, 2), 10), pooltest.NewTransfer(1, 0, 1, 0)
	c.submitQueued(0, queued)
	// Neither rounds without blocks (a partition) nor blocks without rounds (catch-up) age a transfer.
	c.blockTime = chain.Timestamp(pooltest.Expiry*1000 - 1)
	for range 1024 {
		c.pools[0].CollectForward(nil)
	}
	for range 1024 {
		c.executeBlock(&ledger.Payload{})
	}
	if len(c.removals[0]) != 0 {
		t.Fatalf("removals are %v, expected none", c.removals[0])
	}
	// The transfer is in the first block after its expiry, as after a stall.
	payload := c.proposeHonestly()
	c.blockTime++
	c.executeBlock(payload)
	if removal := c.removals[0][pooltest.GetID(queued)]; removal.Cause != CauseExpired || c.droppedCount != 1 {
		t.Fatalf("the removal is %+v and %d entries were dropped, expected an expiry and 1", removal, c.droppedCount)
	}
	c.checkEmpty()
	resubmitted := c.pools[0].Admit(Submission{Transfers: []transfer.Transfer{queued, pooltest.Forge(queued)}, RefusalReason: api.ReasonNoQuorum})
	if checkRefused(t, resubmitted[1], api.ReasonInvalidSignature); resubmitted[0].Verdict != VerdictExpired {
		t.Errorf("the resubmission has verdict %d, expected %d", resubmitted[0].Verdict, VerdictExpired)
	}
}

func TestTransfersAboutToExpireTakeNoBlockSpace(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	for round := range uint64(100) {
		c.blockTime += 300
		for lifetime := range uint64(5) {
			offered := setExpiry(pooltest.NewTransfer(1, 0, 1, round), c.blockTime.ToSeconds()+lifetime)
			c.submitTransfers(0, 1, offered)
			c.forwardBatch((c.round+1)%len(c.pools), 3, encodeTransfers(offered))
		}
		if c.runRounds(1); round == 2*historyBlocks {
			c.droppedCount = 0 // The pools have measured the block interval.
		}
	}
	if expiredCount := c.pools[0].GetStats().ExpiredTotal; c.droppedCount != 0 || len(c.ordered) < 200 || expiredCount == 0 {
		t.Errorf("%d transfers were dropped, %d ordered and %d expired, expected 0, at least 200 and some", c.droppedCount, len(c.ordered), expiredCount)
	}
}

func TestFullReplaySetDefersTransfers(t *testing.T) {
	const capacity = 100
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.ReplayCapacity = capacity
	c := newCluster(t, network, 2*capacity)
	for _, early := range pooltest.NewFirstTransfers(1, capacity-10) {
		c.submitQueued(0, setExpiry(early, pooltest.Expiry-30))
	}
	c.runRounds(1)
	c.submitQueued(1, pooltest.NewFirstTransfers(capacity, 50)...)
	if c.runRounds(10); len(c.ordered) != capacity || c.droppedCount != 0 {
		t.Fatalf("%d transfers were ordered and %d dropped, expected %d and 0", len(c.ordered), c.droppedCount, capacity)
	}
	c.blockTime += 30_000
	c.runRounds(10)
	if c.checkEmpty(); len(c.ordered) != capacity+40 {
		t.Errorf("%d transfers were ordered after the first ones expired, expected %d", len(c.ordered), capacity+40)
	}
}

func TestSnapshotRemovesSettledTransfers(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 1), 10)
	ordered, expired := pooltest.NewTransfer(1, 0, 1, 0), setExpiry(pooltest.NewTransfer(1, 0, 1, 1), pooltest.Expiry-30)
	unfunded, waiting := pooltest.NewTransfer(2, 0, 1, 0), pooltest.NewTransfer(1, 0, 1, 2)
	c.submitQueued(0, ordered, expired, unfunded, waiting)
	pools := c.pools
	c.pools, c.blockTime = nil, c.blockTime+30_000
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, ordered))
	c.spendBalance(2, 0)
	c.pools = pools
	expected := []Removal{
		{ID: pooltest.GetID(ordered), Cause: CauseRestored}, {ID: pooltest.GetID(expired), Cause: CauseExpired}, {ID: pooltest.GetID(unfunded), Cause: CauseUnfunded},
	}
	if removals := c.pools[0].RemoveRestored(new(c.ledger.GetLastCommit())); !slices.Equal(removals, expected) {
		t.Fatalf("removals are %v, expected %v", removals, expected)
	}
	c.runRounds(pipelineDepth + 1)
	if c.checkEmpty(); c.ordered[len(c.ordered)-1].Transfer != waiting {
		t.Error("the remaining transfer was not ordered")
	}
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
			acceptedRounds := map[chain.Hash]int{}
			longestWait, mostForwarded, smallestBlock := 0, 0, blockCount*typicalEntryBytes
			for round := range roundCount {
				for sender := range senderCount {
					submitted := pooltest.NewTransfer(sender, 0, 1, uint64(round))
					if decision := c.submitTransfers(sender%shape.entryNodeCount, 1, submitted)[0]; decision.Verdict == VerdictQueued {
						acceptedRounds[decision.ID] = round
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
