package mempool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const honestCount, hostileCount = 260, 40

func TestForgeriesNeverDelayARealTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, honestCount+hostileCount), 100)
	real := pooltest.NewSequence(1, 0, 100)
	for leader := range 30 {
		random := rand.New(rand.NewPCG(uint64(leader), 1))
		peers := random.Perm(len(c.pools))
		c.forwardBatch(leader, peers[hostileCount], encodeTransfers(real...))
		for index, peer := range peers[:hostileCount] {
			// The forgeries take the funds or the ids of the real transfers, or the space of the block.
			batch := [][]transfer.Transfer{
				{pooltest.NewTransfer(1, 2, pooltest.InitialBalance-pooltest.Fee, 0)}, slices.Clone(real[random.IntN(len(real)):]),
				pooltest.NewSequence(2+index, 0, 800),
			}[leader%3]
			for position := range batch {
				batch[position] = pooltest.Forge(batch[position])
			}
			c.forwardBatch(leader, peer, encodeTransfers(batch...))
		}
		payload, invalid := c.buildPayload(leader)
		if !slices.Equal(listTransfers(payload), real) {
			t.Fatalf("leader %d has %d transfers and %d invalid forwarders, expected %d transfers",
				leader, len(payload.GetEntries()), len(invalid), len(real))
		}
		if leader%3 == 2 && len(invalid) != hostileCount {
			t.Fatalf("leader %d reports %d invalid forwarders, expected %d", leader, len(invalid), hostileCount)
		}
	}
}

// buildUnusableBatches returns a batch of two valid transfers for each honest validator,
// and one of batchSize results of buildUnusable for each hostile one.
func buildUnusableBatches(batchSize int, buildUnusable func(number int) transfer.Transfer) (batches [][]byte) {
	for peer := range honestCount {
		batches = append(batches, encodeTransfers(pooltest.NewSequence(peer, 0, 2)...))
	}
	for hostile := range hostileCount {
		batch := make([]transfer.Transfer, batchSize)
		for index := range batch {
			batch[index] = buildUnusable(hostile*batchSize + index)
		}
		batches = append(batches, encodeTransfers(batch...))
	}
	return batches
}

func buildEarlyTransfer(number int) transfer.Transfer {
	return transfer.Transfer{Sender: pooltest.GetAddress(honestCount + number), Amount: 1, MaxFee: pooltest.Fee, ExpiresAt: pooltest.Expiry + 1}
}

func TestLeaderReadsLittleOfAnUnusableBatch(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, honestCount+hostileCount), 33_000)
	for name, buildUnusable := range map[string]func(int) transfer.Transfer{
		"not yet valid":   buildEarlyTransfer,
		"expired":         func(number int) transfer.Transfer { return setExpiry(buildEarlyTransfer(number), 1) },
		"unknown senders": func(number int) transfer.Transfer { return pooltest.NewTransfer(50_000+number, 0, 1, 0) },
		"repetitions":     func(int) transfer.Transfer { return pooltest.NewTransfer(0, 0, 1, 0) },
		"overdrafts": func(number int) transfer.Transfer {
			return pooltest.NewTransfer(999, 0, pooltest.InitialBalance, uint64(number))
		},
	} {
		for peer, batch := range buildUnusableBatches(800, buildUnusable) {
			c.forwardBatch(0, peer, batch)
		}
		before := c.pools[0].GetStats().CandidatesTotal
		payload, _ := c.buildPayload(0)
		readCount, limit := int(c.pools[0].GetStats().CandidatesTotal-before), 2*honestCount+(hostileCount+1)*minReadLimit
		if count := len(payload.GetEntries()); readCount > limit || count < 2*honestCount ||
			count > 2*honestCount+MaxOverdraftCount {
			t.Errorf("%s: the leader read %d transfers for a block of %d, expected at most %d", name, readCount, count, limit)
		}
	}
}

// BenchmarkUnusableForwards times a leader's turn while 40 forwarders send transfers that are not yet valid.
func BenchmarkUnusableForwards(b *testing.B) {
	c := newCluster(b, pooltest.NewNetwork(b, honestCount+hostileCount), 200_000)
	for _, batchSize := range []int{0, 800} {
		batches := buildUnusableBatches(batchSize, buildEarlyTransfer)
		b.Run(fmt.Sprint("size=", batchSize), func(b *testing.B) {
			for b.Loop() {
				for peer, batch := range batches {
					c.forwardBatch(0, peer, batch)
				}
				c.pools[0].BuildPayload(nil, chain.MaxPayloadLimit)
			}
		})
	}
}

// A client can fill the start of every honest batch with transfers whose funds a transfer from another node takes.
func TestDoubleSpendsDoNotLimitAnHonestForwarder(t *testing.T) {
	const nodeCount, spenderCount = 100, 2 * minReadLimit
	c := newCluster(t, pooltest.NewNetwork(t, nodeCount), spenderCount+nodeCount)
	for node := range nodeCount {
		for sender := range spenderCount {
			c.submitQueued(node, pooltest.NewTransfer(sender, 0, pooltest.InitialBalance-pooltest.Fee, uint64(node)))
		}
		c.submitQueued(node, pooltest.NewTransfer(spenderCount+node, 0, 1, 0))
	}
	if count := len(c.proposeHonestly().GetEntries()); count != spenderCount+nodeCount {
		t.Errorf("the block has %d transfers, expected %d", count, spenderCount+nodeCount)
	}
}

func TestFalseBacklogTakesNoMoreThanALargeOne(t *testing.T) {
	const blockCapacity, batchSize = 1000, 800
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.MaxPayloadBytes = blockCapacity * typicalEntryBytes
	c := newCluster(t, network, 4)
	for peer, omittedCount := range map[int]int{1: maxOmittedCount, 2: maxOmittedCount,
		3: maxWeightBlocks*blockCapacity/3 - batchSize} {
		var entries []*entry
		for _, signed := range pooltest.NewSequence(peer, 0, batchSize) {
			entries = append(entries, &entry{Transfer: signed})
		}
		c.forwardBatch(0, peer, encodeBatch(entries, omittedCount))
	}
	payload, _ := c.buildPayload(0)
	honest := slices.DeleteFunc(listTransfers(payload), func(included transfer.Transfer) bool {
		return included.Sender != pooltest.GetAddress(3)
	})
	if len(honest) < blockCapacity/3 {
		t.Errorf("the honest forwarder has %d of %d transfers, expected a third", len(honest), len(payload.GetEntries()))
	}
}

func TestAddressesWithoutAKeyAreRefused(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	buildPayment := func(sender, recipient chain.PublicKey) transfer.Transfer {
		return pooltest.SignTransfer(transfer.Transfer{Sender: sender, Recipient: recipient, Amount: 5000, MaxFee: pooltest.Fee, ExpiresAt: pooltest.Expiry})
	}
	owner, smallOrder, offCurve := pooltest.GetAddress(1), chain.PublicKey{}, chain.PublicKey{2}
	checkRefused(t, c.submitTransfers(0, 1, buildPayment(owner, smallOrder))[0], api.ReasonInvalidRecipient)
	checkRefused(t, c.submitTransfers(0, 1, buildPayment(owner, offCurve))[0], api.ReasonInvalidRecipient)

	c.executeBlock(pooltest.BuildPayload(t, c.ledger, buildPayment(owner, smallOrder)))
	theft := buildPayment(smallOrder, owner)
	checkRefused(t, c.submitTransfers(0, 1, theft)[0], api.ReasonInvalidSignature)
	c.forwardBatch(0, 1, encodeTransfers(theft))
	if payload, _ := c.buildPayload(0); len(payload.GetEntries()) != 0 {
		t.Error("the block spends from an address of small order")
	}
	c.submitQueued(0, buildPayment(pooltest.GetAddress(2), keys.Generate().GetPublicKey()))
}
