package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/parallel"
	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// viewMemory is the reusable memory of a blockView.
type viewMemory struct {
	sorter radixsort.Sorter
	// accounts has the sender and the recipient of each entry, and positions their positions in the changeSet.
	accounts  []AccountIndex
	positions []int32
	isLoaded  []bool
	keys      []transfer.Key
}

// blockView is the state inside a block: its own changes, those of its speculated ancestors, and
// the table. It belongs to the goroutine that changes the table.
type blockView struct {
	*viewMemory
	ledger *Ledger
	rules  chain.RulesVersion
	// network is the block's epoch, and parameters are its parameters.
	network    *chain.Network
	parameters *chain.Parameters
	ancestors  []*blockResult
	changes    *changeSet
	replay     *replay.Change
	time       chain.Timestamp
	// sealEnd is that of the parent.
	sealEnd transfer.Key
	// treasuryIndex is set from rules version 2 on. It is NoAccount if the account table was full at the activation.
	treasuryIndex AccountIndex
	// readError is set by a failed read, and invalidates changes.
	readError error
}

// readState calls read with the table's read lock, which findEarlierAccount and loadAccount need.
func (v *blockView) readState(read func()) error {
	return v.ledger.readTable(func(*accountTable) error {
		read()
		return v.readError
	})
}

// loadEntries replaces v.changes and v.replay by all that entries can read, so that executing them waits for no cache miss.
func (v *blockView) loadEntries(entries []Entry) (err error) {
	parallel.RunTasks(len(entries), func() { err = v.loadAccounts(entries) }, func() {
		v.keys = v.keys[:0]
		for index := 0; index < len(entries) && v.rules >= chain.RulesVersion2; index++ {
			v.keys = append(v.keys, transfer.Key{ExpiresAt: entries[index].ExpiresAt, ID: entries[index].ID})
		}
		v.replay.OfferKeys(v.keys)
	})
	return err
}

func (v *blockView) loadAccounts(entries []Entry) error {
	v.accounts = resizeSlice(v.accounts, 2*len(entries))
	for first := 0; first < len(entries); first += readBatchSize {
		if err := v.findBatchAccounts(v.accounts[2*first:], entries[first:min(first+readBatchSize, len(entries))]); err != nil {
			return err
		}
	}
	// The treasury takes its fees last. Listing it here spares a second sort.
	if v.rules >= chain.RulesVersion2 && v.parameters.TransferFee != 0 && len(entries) > 0 {
		v.accounts = append(v.accounts, v.treasuryIndex)
	}
	v.positions = resizeSlice(v.positions, len(v.accounts))
	v.changes.resetChanges(v.accounts, v.positions, &v.sorter)
	indexes := v.changes.indexes
	v.isLoaded = resizeSlice(v.isLoaded, len(indexes))
	clear(v.isLoaded)
	for _, ancestor := range v.ancestors {
		v.changes.copyRecords(&ancestor.changes, v.isLoaded)
	}
	for position := 0; position < len(indexes); {
		var reads recordReads
		for ; position < len(indexes) && reads.count < prefetchBatchSize; position++ {
			reads.addReadUnless(v.isLoaded[position], indexes[position], position)
		}
		if err := v.ledger.readTable(func(table *accountTable) error { return table.readRecords(v.changes.records, &reads) }); err != nil {
			return err
		}
	}
	return nil
}

// findBatchAccounts sets the two accounts that each of at most readBatchSize entries has before the block.
func (v *blockView) findBatchAccounts(accounts []AccountIndex, entries []Entry) error {
	var addresses []*chain.PublicKey
	var positions []int
	for number := range entries {
		entry := &entries[number]
		if accounts[2*number], accounts[2*number+1] = entry.SenderIndex, entry.RecipientIndex; entry.SenderIndex == NoAccount {
			addresses, positions = append(addresses, &entry.Sender), append(positions, 2*number)
		}
		if entry.RecipientIndex == NoAccount {
			addresses, positions = append(addresses, &entry.Recipient), append(positions, 2*number+1)
		}
	}
	if len(addresses) == 0 {
		return nil
	}
	var found indexBatch
	err := v.ledger.readTable(func(table *accountTable) error { return table.findAccounts(found[:len(addresses)], addresses) })
	for number, position := range positions {
		if accounts[position] = found[number]; found[number] == NoAccount {
			accounts[position] = v.findSpeculatedAccount(addresses[number])
		}
	}
	return err
}

func (v *blockView) findSpeculatedAccount(address *chain.PublicKey) AccountIndex {
	for _, ancestor := range v.ancestors {
		if index, found := ancestor.changes.newIndexes[*address]; found {
			return index
		}
	}
	return NoAccount
}

// findEarlierAccount returns the account that address has before the block, or NoAccount.
func (v *blockView) findEarlierAccount(address *chain.PublicKey) AccountIndex {
	if index := v.findSpeculatedAccount(address); index != NoAccount {
		return index
	}
	index, err := v.ledger.table.findAccount(address)
	if err != nil {
		v.readError = err
		return NoAccount
	}
	return index
}

// getPosition returns the position in v.changes of the account at v.accounts[number], which has address, or noPosition.
func (v *blockView) getPosition(number int, address *chain.PublicKey) int {
	if position := v.positions[number]; position != noPosition {
		return int(position)
	}
	return v.findNewPosition(address)
}

func (v *blockView) findNewPosition(address *chain.PublicKey) int {
	if index, found := v.changes.newIndexes[*address]; found {
		return v.changes.laterPositions[index]
	}
	return noPosition
}

// loadAccount returns the position in v.changes of any existing account.
func (v *blockView) loadAccount(index AccountIndex) int {
	if position, found := v.changes.findPosition(index); found {
		return position
	}
	for _, ancestor := range slices.Backward(v.ancestors) {
		if position, found := ancestor.changes.findPosition(index); found {
			return v.changes.appendAccount(index, ancestor.changes.records[position])
		}
	}
	stored, err := v.ledger.table.getRecord(index)
	if err != nil {
		v.readError = err
	}
	return v.changes.appendAccount(index, stored)
}

func (v *blockView) getAccountCount() AccountIndex {
	createdCount := len(v.changes.newAddresses)
	for _, ancestor := range v.ancestors {
		createdCount += len(ancestor.changes.newAddresses)
	}
	return v.ledger.table.accountCount + AccountIndex(createdCount)
}

// createAccount returns the position of the new account in v.changes.
func (v *blockView) createAccount(address *chain.PublicKey) int {
	return v.changes.createAccount(address, v.getAccountCount())
}
