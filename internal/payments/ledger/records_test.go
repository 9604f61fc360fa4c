package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestRecordMapMatchesGoMap(t *testing.T) {
	const indexCount = 5 << partitionBits
	random, records, expected := rand.New(rand.NewPCG(1, 1)), newRecordMap(), map[AccountIndex]record{}
	for range 100_000 {
		index, value := AccountIndex(random.IntN(indexCount)), record{random.Uint64(), random.Uint64()}
		if index>>partitionBits != 2 {
			records.setRecord(index, value)
			expected[index] = value
		}
	}
	if records.count != len(expected) {
		t.Fatalf("count is %d, expected %d", records.count, len(expected))
	}
	// The ranges are not aligned with the partitions.
	const rangeSize = 20_000
	for first := AccountIndex(0); first < indexCount; first += rangeSize {
		encoded := make([]byte, rangeSize*recordSize)
		records.overwriteRecords(encoded, first)
		for index := first; index < first+rangeSize; index++ {
			expectedValue, isExpected := expected[index]
			value, found := records.getRecord(index)
			if written := decodeRecord(encoded[int(index-first)*recordSize:]); value != expectedValue || found != isExpected || written != value {
				t.Fatalf("record %d is %v (found: %t) and written as %v, expected %v", index, value, found, written, expectedValue)
			}
		}
	}
}

// The mean distance from the first position is 1.5 for a random hash at the highest load.
const maxMeanProbeDistance = 4

func TestChosenIndexesDoNotLengthenProbes(t *testing.T) {
	const count = 4096
	other := newRecordMap()
	for name, isChosen := range map[string]func(AccountIndex) bool{
		"consecutive":              func(index AccountIndex) bool { return index < count },
		"strided":                  func(index AccountIndex) bool { return index%8 == 0 },
		"colliding in another map": func(index AccountIndex) bool { return other.getFirstPosition(index, 8) == 0 },
	} {
		records, distance := newRecordMap(), 0
		for index := range AccountIndex(1 << partitionBits) {
			if isChosen(index) {
				records.setRecord(index, record{})
			}
		}
		slots := records.getSlots(0)
		for position, slot := range slots {
			if slot.key != 0 {
				distance += (position - records.getFirstPosition(slot.key-1, len(slots)) + len(slots)) % len(slots)
			}
		}
		if distance > maxMeanProbeDistance*records.count {
			t.Errorf("%s: %d records have a total probe distance of %d", name, records.count, distance)
		}
	}
}

func TestChosenAddressesDoNotLengthenProbes(t *testing.T) {
	const count = 20_000
	l := openInDirectory(t, t.TempDir())
	for _, offset := range []int{0, 15, addressSize - 2} {
		var addresses []byte
		for number := range count {
			var address chain.PublicKey
			address[offset], address[offset+1] = byte(number>>8), byte(number)
			addresses = append(addresses, address[:]...)
		}
		index, err := newAddressIndex(l.directory, count)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, index.insertAddresses(addresses, 0))
		runLength, longestRun := 0, 0
		for _, slot := range index.slots {
			if runLength++; slot == 0 {
				runLength = 0
			}
			longestRun = max(longestRun, runLength)
		}
		releaseMapping(index.mapping)
		if longestRun > 200 {
			t.Errorf("addresses that differ only at offset %d fill %d consecutive slots", offset, longestRun)
		}
	}
}

func TestFindAccountsAndItsPrefetch(t *testing.T) {
	blocks, l := generateChain(t, 14, 40)
	testutil.RequireNoError(t, l.Flush())
	var addresses []*chain.PublicKey
	var transfers []*transfer.Transfer
	for account, err := range l.StreamAccounts() {
		testutil.RequireNoError(t, err)
		addresses, transfers = append(addresses, &account.Address), append(transfers, &transfer.Transfer{Sender: account.Address})
	}
	correctCount := 0
	for expected, guessed := range l.table.base.index.guessIndexes(new(indexBatch), addresses) {
		if int(guessed) == expected {
			correctCount++
		}
	}
	if correctCount < len(addresses)/3 {
		t.Errorf("%d of %d guesses are correct, expected at least a third", correctCount, len(addresses))
	}
	transfers = slices.Repeat(transfers, readBatchSize)
	for position, found := range l.FindAccounts(transfers) {
		sender := blocks[40].accounts[transfers[position].Sender]
		expected := TransferAccounts{AccountIndex(position % len(addresses)), NoAccount, sender.nonce, sender.balance}
		if found != expected {
			t.Fatalf("accounts of transfer %d are %+v, expected %+v", position, found, expected)
		}
	}
}
