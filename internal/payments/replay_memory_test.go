package payments

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// On saturated cores, one garbage collection can last for much of a replay, and what is allocated
// meanwhile stays resident. The test counts allocated bytes, so it needs no such collection.
func TestKnownIssueReplayAllocatesBeyondTheMemoryTarget(t *testing.T) {
	const (
		blockCount = 100
		// maxAllocatedBytes is the target of 256 MiB minus the runtime's soft limit on a shared core.
		maxAllocatedBytes = (256 - 136) << 20
	)
	node, transfers := newTestNode(t, false), make([]transfer.Transfer, testAccounts)
	for nonce := range uint64(blockCount) {
		for sender := range transfers {
			transfers[sender] = pooltest.NewTransfer(sender, (sender+1)%testAccounts, 1, nonce)
		}
		node.appendTransfers(transfers...)
	}
	node.closeNode()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	node.openNode()
	runtime.ReadMemStats(&after)
	if height := node.store.GetLastCommit().Height; height != blockCount {
		t.Fatalf("the replay ended at height %d, expected %d", height, blockCount)
	}
	testutil.ExpectFailure(t, "only the garbage collector limits the memory of a replay", func() error {
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
			return fmt.Errorf("replaying %d transfers allocated %d MiB, expected at most %d MiB", blockCount*testAccounts, allocatedBytes>>20, maxAllocatedBytes>>20)
		}
		return nil
	})
}
