package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The blocks are those of 15,000 new accounts a second, and the ledger stores runs from its default size on.
func TestBurstOfCreatedAccountsLeavesTheHeapWithTheDefaultLimits(t *testing.T) {
	// docs/ledger.md states documentedSize bytes per recently changed account.
	const interval, accountsPerBlock, documentedSize = 1024, 1500, 22
	l := openLargeLedger(t, 10, interval)
	loadedSize := 0
	changes := accountproof.NewChanges(&accountproof.Summary{}).WithStore(func(entries []byte) accountproof.RunLoader {
		loadRun := l.storeRun(entries)
		if loadRun == nil {
			return nil
		}
		return func() ([]byte, error) {
			loaded, err := loadRun()
			loadedSize += len(loaded)
			return loaded, err
		}
	})
	for number := range interval {
		first := uint32(number * accountsPerBlock)
		block := accountproof.BlockChanges{
			ChangeCount: accountsPerBlock, FirstNewIndex: first,
			GetChange: func(position int) (index uint32, balance, counter uint64) { return first + uint32(position), 1, 1 },
		}
		for position := range uint32(accountsPerBlock) {
			block.NewAddresses = append(block.NewAddresses, sha256.Sum256(binary.BigEndian.AppendUint32(nil, first+position)))
		}
		var err error
		changes, err = changes.AddBlockWithStore(&chain.Commit{Height: chain.Height(number + 1)}, interval, &block)
		testutil.RequireNoError(t, err)
	}
	loadedSize = 0
	for depth := range accountproof.LevelCount {
		created, changed := changes.ListEntries(depth)
		for _, loadRun := range append(created, changed...) {
			_, err := loadRun()
			testutil.RequireNoError(t, err)
		}
	}
	size := (getLevelBytes(changes) - loadedSize) / (interval * accountsPerBlock)
	if t.Logf("%d bytes per account are in the heap", size); size > documentedSize {
		t.Errorf("the heap holds %d bytes per account, expected at most %d", size, documentedSize)
	}
}
