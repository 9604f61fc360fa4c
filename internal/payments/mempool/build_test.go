package mempool

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

func listTransfers(payload *ledger.Payload) (transfers []transfer.Transfer) {
	for _, included := range payload.GetEntries() {
		transfers = append(transfers, included.Transfer)
	}
	return transfers
}

func TestHotSenderFitsInOneBlock(t *testing.T) {
	for _, entryNodeCount := range []int{1, 300} {
		c := newCluster(t, pooltest.NewNetwork(t, 300), 10)
		transfers := pooltest.NewSequence(1, 0, 1000)
		for index, submitted := range slices.Backward(transfers) {
			c.submitQueued(index*7%entryNodeCount, submitted)
		}
		c.verifier.BatchCount.Store(0)
		if included := listTransfers(c.proposeHonestly()); len(included) != len(transfers) {
			t.Errorf("with %d entry nodes the block has %d transfers, expected all 1000", entryNodeCount, len(included))
		}
		if count := c.verifier.BatchCount.Load(); count != 1 {
			t.Errorf("the leader verified %d batches, expected 1", count)
		}
	}
}

func TestOnlySelectedTransfersAreVerified(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 8), 10)
	sequence := pooltest.NewSequence(1, 0, 10)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, sequence[0]))
	c.appendBlock(pooltest.BuildPayload(t, c.ledger, sequence[1]))
	unusable := []transfer.Transfer{
		pooltest.NewTransfer(99, 0, 1, 0), setExpiry(sequence[9], pooltest.Expiry+1), setExpiry(sequence[9], pooltest.StartTime.ToSeconds()),
		changeTransfer(sequence[9], func(changed *transfer.Transfer) { changed.MaxFee = 0 }),
	}
	for peer := 1; peer < 8; peer++ {
		c.forwardBatch(0, peer, encodeTransfers(slices.Concat(sequence[:6], unusable)...))
	}
	if payload, _ := c.buildPayload(0); !slices.Equal(listTransfers(payload), sequence[2:6]) {
		t.Errorf("the block has %v, expected payment ids 2 to 5", listTransfers(payload))
	}
	if count := c.verifier.CheckCount.Load(); count != 4 {
		t.Errorf("%d signatures were checked, expected 4", count)
	}
}

func TestForgeryDoesNotDisplaceTheRealTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	sequence := pooltest.NewSequence(1, 0, 3)
	forged := encodeTransfers(pooltest.Forge(sequence[0]))
	c.forwardBatch(0, 1, forged)
	c.forwardBatch(0, 2, encodeTransfers(sequence...))
	payload, invalid := c.buildPayload(0)
	if !slices.Equal(listTransfers(payload), sequence) || !slices.Equal(invalid, []transport.PeerID{1}) {
		t.Fatalf("the block has %d transfers and the invalid forwarders are %v, expected 3 and [1]", len(payload.GetEntries()), invalid)
	}
	for turn := range suspensionTurns + 1 {
		c.forwardBatch(0, 1, forged)
		if _, invalid := c.buildPayload(0); (len(invalid) > 0) != (turn == suspensionTurns) {
			t.Fatalf("turn %d after the forgery reported %v", turn, invalid)
		}
	}
}

func TestHostileBatchesHaveBoundedCost(t *testing.T) {
	const batchSize = 800
	for _, sharesSenders := range []bool{false, true} {
		c := newCluster(t, pooltest.NewNetwork(t, honestCount+hostileCount), 1000)
		for peer := range honestCount {
			c.forwardBatch(0, peer, encodeTransfers(pooltest.NewSequence(peer, 0, 2)...))
		}
		for peer := honestCount; peer < honestCount+hostileCount; peer++ {
			batch := pooltest.NewSequence(peer, 0, batchSize)
			if sharesSenders {
				batch = pooltest.NewSequence(999, 0, batchSize)
			}
			for index := range batch {
				batch[index] = pooltest.Forge(batch[index])
			}
			c.forwardBatch(0, peer, encodeTransfers(batch...))
		}
		payload, invalid := c.buildPayload(0)
		if len(payload.GetEntries()) != 2*honestCount || len(invalid) == 0 || slices.Min(invalid) < honestCount {
			t.Errorf("the block has %d transfers and the invalid forwarders are %v, expected every honest transfer", len(payload.GetEntries()), invalid)
		}
		checkCount, limit := c.verifier.CheckCount.Load(), int64(3*(initialBatchSize+len(invalid)*retryBatchSize))
		if t.Logf("%d checks for %d invalid forwarders", checkCount, len(invalid)); checkCount > limit {
			t.Errorf("%d signatures were checked, expected at most %d", checkCount, limit)
		}
	}
}

func TestBlockSpaceIsSharedAmongForwardersAndSenders(t *testing.T) {
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.MaxPayloadBytes = 100 * typicalEntryBytes
	c := newCluster(t, network, 10)
	c.forwardBatch(1, 2, encodeTransfers(pooltest.NewSequence(1, 0, 5000)...))
	c.submitQueued(3, pooltest.NewSequence(2, 0, 200)...)
	c.submitQueued(3, pooltest.NewSequence(3, 0, 100)...)
	c.submitQueued(0, pooltest.NewSequence(4, 0, 5)...)
	if count := c.pools[1].GetStats().InboxCount; count > inboxBlocks*100 {
		t.Errorf("the inbox holds %d transfers, expected at most %d", count, inboxBlocks*100)
	}
	countBySender := map[chain.PublicKey]int{}
	for _, included := range c.proposeHonestly().GetEntries() {
		countBySender[included.Sender]++
	}
	// A block holds 118 transfers. Each of the 3 forwarders has 17 reserved; the block follows
	// the backlogs: 156 that the inbox kept, and 300.
	for sender, expected := range map[int]int{1: 39, 2: 37, 3: 37, 4: 5} {
		if count := countBySender[pooltest.GetAddress(sender)]; count < expected-1 || count > expected+1 {
			t.Errorf("sender %d has %d transfers in the block, expected about %d", sender, count, expected)
		}
	}
}

func TestMalformedBatchHidesNoOtherBatch(t *testing.T) {
	c, valid := newCluster(t, pooltest.NewNetwork(t, 4), 10), pooltest.NewSequence(1, 0, 3)
	c.forwardBatch(0, 1, encodeTransfers(newEqualTransfers(2, 0, 0, 5000)...))
	c.forwardBatch(0, 2, encodeTransfers(valid...))
	if payload, invalid := c.buildPayload(0); !slices.Equal(listTransfers(payload), valid) || !slices.Equal(invalid, []transport.PeerID{1}) {
		t.Errorf("the block has %d transfers and the invalid forwarders are %v, expected 3 and [1]", len(payload.GetEntries()), invalid)
	}
}

func TestBatchIsReplacedAndExpires(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.forwardBatch(0, 1, encodeTransfers(pooltest.NewSequence(1, 0, 5)...))
	c.forwardBatch(0, 1, encodeTransfers(pooltest.NewSequence(2, 0, 2)...))
	for range BatchLifetimeBlocks {
		if count := c.pools[0].GetStats().InboxCount; count != 2 || !c.pools[0].HasPending() {
			t.Fatalf("the inbox holds %d transfers, expected 2", count)
		}
		c.executeBlock(&ledger.Payload{})
	}
	c.checkEmpty()
}

func TestObserverBatchIsASubmission(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.forwardBatch(0, 4, encodeTransfers(pooltest.NewSequence(1, 0, 3)...))
	if err := c.pools[0].HandleForward(5, encodeTransfers(pooltest.Forge(pooltest.NewTransfer(2, 0, 1, 0)))); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("a forged batch gave the error %v, expected %v", err, chain.ErrInvalid)
	}
	if c.runRounds(pipelineDepth + 1); len(c.ordered) != 3 {
		t.Errorf("%d transfers were ordered, expected 3", len(c.ordered))
	}
}

func TestBatchGoldenVector(t *testing.T) {
	encoded := encodeTransfers(pooltest.NewSequence(1, 7, 2)...)
	const expected = "29c9640ea75068edd64c669c20511f4809d0e12838452a124e3c60cf3b0fc0fa"
	if digest := sha256.Sum256(encoded); hex.EncodeToString(digest[:]) != expected ||
		!bytes.HasPrefix(encoded, []byte{3, 0, 2}) {
		t.Errorf("the batch starts with %x and has the digest %x, expected 030002 and %s", encoded[:3], digest, expected)
	}
	largest := make([]*entry, maxForwardLimit)
	for index := range largest {
		largest[index] = &entry{Transfer: transfer.Transfer{Amount: transfer.MaxAmount, ExpiresAt: transfer.MaxExpiry >> (index % 2), MaxFee: transfer.MaxAmount - uint64(index)}}
		largest[index].hints = ledger.AccountHints{genesis.MaxAccounts, genesis.MaxAccounts}
		testutil.RequireNoError(t, largest[index].Reference.UnmarshalText(make([]byte, types.MaxReferenceSize)))
	}
	if size := len(encodeBatch(largest, 1<<20)); size != MaxForwardBytes || size > transport.MaxMessageSize/2 {
		t.Errorf("the largest batch has %d bytes, expected %d", size, MaxForwardBytes)
	}
}

// readEntries reads batch as a leader does.
func readEntries(batch packedBatch) (entries []*entry) {
	forwarded := source{unreadParts: []packedBatch{batch}}
	for read := (candidate{}); len(entries) < batch.count && forwarded.readCandidate(&read); {
		entries = append(entries, &entry{Transfer: read.Transfer, hints: read.hints})
	}
	return entries
}

func TestForwardHasTheAccountIndexes(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 1), 10)
	c.pools[0].Admit(Submission{Transfers: []transfer.Transfer{pooltest.NewTransfer(1, 2, 3, 0)}})
	batch, err := unwrapBatch(c.pools[0].CollectForward(nil))
	testutil.RequireNoError(t, err)
	if entries := readEntries(batch); len(entries) != 1 || entries[0].hints != (ledger.AccountHints{2, 3}) {
		t.Errorf("the batch has the entries %+v, expected one with the hints 2 and 3", entries)
	}
}

func FuzzHandleForward(f *testing.F) {
	valid := encodeTransfers(pooltest.NewTransfer(1, 2, 3, 0), pooltest.Forge(pooltest.NewTransfer(1, 2, 3, 1)))
	for _, seed := range [][]byte{nil, valid, valid[:len(valid)-1], {1, 0}, {3, 9, 0}, {3, 0, 0xff, 0xff, 0x7f},
		encodeTransfers(pooltest.NewSequence(3, 0, 2)...)} {
		f.Add(seed)
	}
	c := newCluster(f, pooltest.NewNetwork(f, 4), 10)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c.tb, c.pools[0] = t, New(c.pools[0].config)
		batch, err := unwrapBatch(encoded)
		if handleErr := c.pools[0].HandleForward(1, encoded); (handleErr == nil) != (err == nil) || (err != nil && !errors.Is(handleErr, chain.ErrInvalid)) {
			t.Fatalf("HandleForward returned %v and unwrapBatch %v", handleErr, err)
		}
		_, decodeErr := batch.decodeTransfers()
		if err == nil && decodeErr == nil && len(encoded) > 0 && !bytes.Equal(encodeBatch(readEntries(batch), batch.omittedCount), encoded) {
			t.Fatal("the batch has a second encoding")
		}
		c.buildPayload(0)
	})
}

func TestFloodingForwardersLeaveTheReservedShare(t *testing.T) {
	const validatorCount, blockCapacity, flooderCount = 30, 1800, 9
	network := pooltest.NewNetwork(t, validatorCount)
	network.Parameters.MaxPayloadBytes = blockCapacity * typicalEntryBytes
	c := newCluster(t, network, validatorCount)
	for peer := range validatorCount {
		count := 3 * blockCapacity / validatorCount / 2
		if peer < flooderCount {
			count = maxForwardLimit
		}
		c.forwardBatch(0, peer, encodeTransfers(pooltest.NewSequence(peer, 0, count)...))
	}
	payload, _ := c.buildPayload(0)
	countBySender := map[chain.PublicKey]int{}
	for _, included := range payload.GetEntries() {
		countBySender[included.Sender]++
	}
	if size := len(payload.GetBytes()); size < int(network.Parameters.MaxPayloadBytes)-typicalEntryBytes {
		t.Fatalf("the payload has %d bytes, expected a full block", size)
	}
	for peer := range validatorCount {
		if count, expected := countBySender[pooltest.GetAddress(peer)], blockCapacity/validatorCount/reservedDivisor; count < expected {
			t.Errorf("forwarder %d has %d transfers in the block, expected at least %d", peer, count, expected)
		}
	}
}
