package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

// The address set file has the chain id and the address set of some final state, which is a prefix of all later ones. Without it,
// the first snapshot after a start would read and hash every address, and execution would wait for that.

// maxUnsavedAddresses is the number of addresses that a start may have to add to the saved set, which takes about 10 ms.
const maxUnsavedAddresses = 1 << 16

// getAddressSetFileSize returns an upper bound on the size of the file and its replacement.
func getAddressSetFileSize(accountCount AccountIndex) int {
	if accountCount < maxUnsavedAddresses {
		return 0
	}
	return 2 * (maxHeadSize + accountproof.CountBuckets(uint32(accountCount))*hashSize)
}

// loadAddressSet ignores a missing or damaged file, which only costs the time to compute the set.
func (l *Ledger) loadAddressSet() {
	encoded, err := l.store.readMetadata(addressSetFileName)
	reader := codec.NewReader(encoded)
	chainID, set := chain.ReadHash(reader), accountproof.ReadAddressSet(reader)
	if err == nil && reader.Finish() == nil && chainID == l.store.chainID {
		l.savedAddressCount = AccountIndex(set.GetAccountCount())
		l.addressSets.sets[l.savedAddressCount] = &cachedAddressSet{set: set}
	}
}

// saveAddressSet saves the cached set of accountCount accounts, unless the saved one nearly equals it.
func (l *Ledger) saveAddressSet(accountCount AccountIndex) error {
	hasEqualBuckets := accountproof.CountBuckets(uint32(accountCount)) == accountproof.CountBuckets(uint32(l.savedAddressCount))
	_, set := l.addressSets.findNearest(accountCount)
	if set == nil || accountCount < max(maxUnsavedAddresses, l.savedAddressCount) || hasEqualBuckets && accountCount < l.savedAddressCount+maxUnsavedAddresses {
		return nil
	}
	l.savedAddressCount = AccountIndex(set.GetAccountCount())
	return l.store.writeMetadata(addressSetFileName, storeVersion, set.Append(slices.Clone(l.store.chainID[:])))
}
