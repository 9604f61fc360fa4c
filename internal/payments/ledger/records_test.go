package ledger

import (
	"maps"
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
		index, value := AccountIndex(random.IntN(indexCount)), record{random.Uint64N(valueMask), random.Uint64N(valueMask)}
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
	listedCount := 0
	for first := AccountIndex(0); first < indexCount; first += rangeSize {
		listed := maps.Collect(records.listRecords(first, first+rangeSize))
		listedCount += len(listed)
		if count := records.countRecords(0, first+rangeSize); count != listedCount {
			t.Fatalf("%d records are below index %d, expected %d", count, first+rangeSize, listedCount)
		}
		for index := first; index < first+rangeSize; index++ {
			expectedValue, isExpected := expected[index]
			value, found := records.getRecord(index)
			if written := listed[index]; value != expectedValue || found != isExpected || written != value {
				t.Fatalf("record %d is %v (found: %t) and listed as %v, expected %v", index, value, found, written, expectedValue)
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
		groups := records.getGroups(0)
		for index := range records.listRecords(0, partitionSize) {
			group, slot := records.probeGroups(groups, index)
			distance += int(slot)
			for position := records.getFirstPosition(index, len(groups)); &groups[position%len(groups)] != group; position++ {
				distance += slotsPerGroup
			}
		}
		if distance > maxMeanProbeDistance*records.count {
			t.Errorf("%s: %d records have a total probe distance of %d", name, records.count, distance)
		}
	}
}

func TestChosenAddressesDoNotCollide(t *testing.T) {
	const count, maxCollisionCount = 20_000, 5
	for _, offset := range []int{0, 15, addressSize - 2} {
		hasher, keys := newAddressHasher(uint64(offset)), map[uint32]bool{}
		for number := range count {
			var address chain.PublicKey
			address[offset], address[offset+1] = byte(number>>8), byte(number)
			keys[hasher.hashAddress(&address)] = true
		}
		if len(keys) < count-maxCollisionCount {
			t.Errorf("%d addresses that differ only at offset %d have %d hashes", count, offset, len(keys))
		}
	}
}

func TestFindAccounts(t *testing.T) {
	blocks, l := generateChain(t, 14, 40)
	checkFindAccounts(t, blocks, l)
	// The zero hasher gives every address the same hash.
	testutil.RequireNoError(t, l.Flush())
	l.table.layout.hasher, l.table.layout.indexRuns = addressHasher{}, nil
	testutil.RequireNoError(t, l.store.extendIndex(l.table.layout, 0, nil))
	checkFindAccounts(t, blocks, l)
	blocks.checkState(t, l)
}

func checkFindAccounts(t *testing.T, blocks testChain, l *Ledger) {
	var transfers []*transfer.Transfer
	for account, err := range l.StreamAccounts() {
		testutil.RequireNoError(t, err)
		transfers = append(transfers, &transfer.Transfer{Sender: account.Address})
	}
	accountCount := len(transfers)
	transfers = slices.Repeat(transfers, readBatchSize)
	for position, found := range l.FindAccounts(transfers) {
		sender := blocks[40].accounts[transfers[position].Sender]
		expected := TransferAccounts{AccountIndex(position % accountCount), NoAccount, sender.balance}
		if transfers[position].Sender == transfer.TreasuryAddress {
			expected.SenderIndex = NoAccount // No change has approved this transfer.
		}
		if found != expected {
			t.Fatalf("accounts of transfer %d are %+v, expected %+v", position, found, expected)
		}
	}
}
