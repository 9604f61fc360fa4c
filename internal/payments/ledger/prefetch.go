package ledger

import (
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// An access to a random account misses the cache and the TLB. The functions here
// load the memory of many accounts in loops whose loads do not depend on each
// other, so that the processor overlaps the misses. They change no result.

// prefetchBatchSize is the number of accounts in readBatchSize transfers.
const prefetchBatchSize = 2 * readBatchSize

type indexBatch [prefetchBatchSize]AccountIndex

// listAccounts returns the senders and recipients of at most readBatchSize entries.
func (b *indexBatch) listAccounts(entries []Entry) []AccountIndex {
	for position := range entries {
		b[2*position], b[2*position+1] = entries[position].SenderIndex, entries[position].RecipientIndex
	}
	return b[:2*len(entries)]
}

// prefetchItems loads the items at those indexes that are in range.
func prefetchItems(items []byte, itemSize int, indexes []AccountIndex) {
	var loaded byte
	for _, index := range indexes {
		if offset := int(index) * itemSize; offset < len(items) {
			loaded ^= items[offset]
		}
	}
	runtime.KeepAlive(loaded)
}

// prefetchRecords loads what getRecord reads for indexes, which it overwrites.
func (t *accountTable) prefetchRecords(indexes []AccountIndex) {
	for _, overlay := range slices.Backward(t.overlays) {
		overlay.records.prefetchSlots(indexes)
		indexes = slices.DeleteFunc(indexes, func(index AccountIndex) bool {
			_, found := overlay.records.getRecord(index)
			return found
		})
	}
	prefetchItems(t.base.records, recordSize, indexes)
}

// guessIndexes returns, for at most prefetchBatchSize addresses, the first account with the same tag, or NoAccount.
func (x *addressIndex) guessIndexes(buffer *indexBatch, addresses []*chain.PublicKey) []AccountIndex {
	var positions [prefetchBatchSize]uint64
	var tags [prefetchBatchSize]uint32
	for number, address := range addresses {
		positions[number], tags[number] = x.hashAddress(address)
	}
	for _, position := range positions[:len(addresses)] {
		atomic.LoadUint32(&x.slots[position])
	}
	for number, first := range positions[:len(addresses)] {
		buffer[number] = NoAccount
		for position := first; position < uint64(len(x.slots)); position++ {
			slot := atomic.LoadUint32(&x.slots[position])
			if slot&^slotIndexMask == tags[number] {
				buffer[number] = AccountIndex(slot & slotIndexMask)
			}
			if slot == 0 || buffer[number] != NoAccount {
				break
			}
		}
	}
	return buffer[:len(addresses)]
}

// prefetchAccounts loads the addresses of at most readBatchSize transfers, and the records of their senders.
func (t *accountTable) prefetchAccounts(transfers []*transfer.Transfer) {
	var addresses [prefetchBatchSize]*chain.PublicKey
	var buffer indexBatch
	for position, prefetched := range transfers {
		addresses[position], addresses[len(transfers)+position] = &prefetched.Sender, &prefetched.Recipient
	}
	indexes := t.base.index.guessIndexes(&buffer, addresses[:2*len(transfers)])
	prefetchItems(t.base.addresses, addressSize, indexes)
	t.prefetchRecords(indexes[:len(transfers)])
}
