package accountproof_test

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueCreatedAccountsExceedTheMemoryFigure(t *testing.T) {
	// docs/ledger.md states documentedSize bytes per recently changed account.
	const interval, accountsPerBlock, documentedSize = 1024, 100, 22
	changes := accountproof.NewChanges(&accountproof.Summary{})
	for number := range interval {
		first := number * accountsPerBlock
		block := &accountproof.BlockChanges{ChangeCount: accountsPerBlock, FirstNewIndex: uint32(first)}
		block.GetChange = func(position int) (index uint32, balance, counter uint64) { return uint32(first + position), 1, 1 }
		for position := range accountsPerBlock {
			block.NewAddresses = append(block.NewAddresses, getAddress(first+position))
		}
		changes = changes.AddBlock(&chain.Commit{Height: chain.Height(number + 1)}, interval, block)
	}
	testutil.ExpectFailure(t, "the address of each created account stays on the heap until its snapshot is committed", func() error {
		totalSize := 0
		for depth := range accountproof.LevelCount {
			created, changed := changes.GetEntrySizes(depth)
			totalSize += created + changed
		}
		if size := totalSize / (interval * accountsPerBlock); size > documentedSize {
			return fmt.Errorf("the changes hold %d bytes per account, expected at most %d", size, documentedSize)
		}
		return nil
	})
}
