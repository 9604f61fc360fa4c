package payments

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// findBucketAddresses returns count addresses in the first bucket of a state with about that many accounts.
func findBucketAddresses(count int) (addresses []chain.PublicKey) {
	const addressSize, batchSize = len(chain.PublicKey{}), 4096
	candidates, keyLimit := make([]byte, batchSize*addressSize), 1<<16/accountproof.CountBuckets(uint32(testAccounts+count))
	for first := 0; len(addresses) < count; first += batchSize {
		for index := range batchSize {
			binary.BigEndian.PutUint64(candidates[index*addressSize:], uint64(first+index))
		}
		for index, key := range accountproof.ComputeKeys(candidates) {
			if int(key) < keyLimit {
				addresses = append(addresses, chain.PublicKey(candidates[index*addressSize:]))
			}
		}
	}
	return addresses[:count]
}

func TestLaterAccountOfAFullBucketHasEnclosingStatesAtEachHeight(t *testing.T) {
	archive, addresses := newDurableArchive(t), findBucketAddresses(1+accountproof.MaxSize/len(chain.PublicKey{}))
	createAccounts := func(created []chain.PublicKey) {
		transfers := make([]transfer.Transfer, len(created))
		for index, address := range created {
			transfers[index] = pooltest.NewTransfer(index%testAccounts, 0, 1000, 0)
			transfers[index].Recipient = address
			transfers[index] = pooltest.SignTransfer(transfers[index])
		}
		archive.appendTransfers(transfers...)
	}
	for created := range slices.Chunk(addresses[1:], 5000) {
		createAccounts(created)
	}
	archive.finalizeEmptyBlocks(14)
	_, err := archive.config.Ledger.ProveAccountAt(8, addresses[0])
	checkErrorIs(t, err, accountproof.ErrBucketFull)
	createAccounts(addresses[:1])
	for range 3 {
		for height := chain.Height(1); height <= archive.store.GetLastCommit().Height; height += 5 {
			earlier, later, err := archive.ProveEnclosingStates(t.Context(), addresses[0], height)
			archive.checkError(err)
			if below, above := archive.verifyState(addresses[0], earlier), archive.verifyState(addresses[0], later); below.Height > height || above.Height < height {
				t.Fatalf("the states at heights %d and %d do not enclose height %d", below.Height, above.Height, height)
			}
		}
		archive.finalizeEmptyBlocks(7)
	}
}
