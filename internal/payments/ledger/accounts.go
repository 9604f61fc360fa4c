package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// AccountIndex is an account's position in the account table. Accounts are
// never removed, so an index names the same address on every node at every later height.
type AccountIndex uint32

// NoAccount is the AccountIndex of an address without one.
const NoAccount AccountIndex = math.MaxUint32

// readBatchSize is the number of items that a reader handles per acquisition of
// the table lock, which bounds the time for which it delays Execute.
const readBatchSize = 128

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

// AccountState is the state of one address after the block at Height.
type AccountState struct {
	Exists bool
	// Index is NoAccount unless Exists.
	Index   AccountIndex
	Balance uint64
	// Spendable is Balance without the part that Parameters.LockMinimumBalance locks. It is 0 for the treasury.
	Spendable uint64
	// Nonce is the nonce of the account's next transfer under rules versions 0 and 1. It is 0 once EntryCount is not.
	Nonce uint64
	// EntryCount is the number of history entries under rules version 2.
	EntryCount uint64
	Height     chain.Height
	Time       chain.Timestamp
}

// GetAccount returns the state of address after the last executed block. An error is ErrClosed or
// wraps ErrCorrupt.
func (l *Ledger) GetAccount(address chain.PublicKey) (state AccountState, _ error) {
	err := l.readTable(func(table *accountTable) error {
		index, err := table.findAccount(&address)
		state = AccountState{Exists: index != NoAccount, Index: index, Height: table.height, Time: l.lastCommit.Load().Time}
		if err != nil || !state.Exists {
			return err
		}
		found, err := table.getRecord(index)
		state.Balance, state.Spendable = found.balance, l.getSpendable(&address, index, found.balance)
		if state.EntryCount = found.getEntryCount(); state.EntryCount == 0 {
			state.Nonce = found.counter
		}
		return err
	})
	if err != nil {
		return AccountState{}, err
	}
	return state, nil
}

// TransferAccounts holds the accounts of one transfer. An index is NoAccount for an address without one.
type TransferAccounts struct {
	SenderIndex, RecipientIndex AccountIndex
	// SenderSpendable is the sender's AccountState.Spendable.
	SenderSpendable uint64
}

// AccountHints has, for the sender and the recipient, the index plus 1 that some node has found, or 0.
type AccountHints [2]uint32

// GetHints returns the hints that spare another node the search for a.
func (a *TransferAccounts) GetHints() AccountHints {
	return AccountHints{uint32(a.SenderIndex + 1), uint32(a.RecipientIndex + 1)}
}

// FindAccounts returns the accounts of each transfer. A closed or damaged ledger has no accounts.
func (l *Ledger) FindAccounts(transfers []*transfer.Transfer) []TransferAccounts {
	return l.FindHintedAccounts(transfers, func(int) AccountHints { return AccountHints{} })
}

// FindHintedAccounts is FindAccounts. It does not search the address index for an account whose hint is right.
func (l *Ledger) FindHintedAccounts(transfers []*transfer.Transfer, getHints func(position int) AccountHints) []TransferAccounts {
	found := make([]TransferAccounts, len(transfers))
	for first := 0; first < len(transfers); first += readBatchSize {
		end := min(first+readBatchSize, len(transfers))
		for position := first; position < end; position++ {
			hints := getHints(position)
			found[position] = TransferAccounts{SenderIndex: AccountIndex(hints[0] - 1), RecipientIndex: AccountIndex(hints[1] - 1)}
		}
		findBatch := func(*accountTable) error { return l.findBatchAccounts(found[first:end], transfers[first:end]) }
		if l.readTable(findBatch) != nil {
			return slices.Repeat([]TransferAccounts{{SenderIndex: NoAccount, RecipientIndex: NoAccount}}, len(transfers))
		}
	}
	return found
}

// findBatchAccounts takes the indexes in found as hints.
func (l *Ledger) findBatchAccounts(found []TransferAccounts, transfers []*transfer.Transfer) error {
	var addresses [prefetchBatchSize]*chain.PublicKey
	var indexes indexBatch
	count := len(transfers)
	for position, searched := range transfers {
		addresses[position], addresses[count+position] = &searched.Sender, &searched.Recipient
		indexes[position], indexes[count+position] = found[position].SenderIndex, found[position].RecipientIndex
	}
	if err := l.table.correctIndexes(indexes[:2*count], addresses[:2*count]); err != nil {
		return err
	}
	var reads recordReads
	var senders [readBatchSize]record
	for position := range found {
		found[position] = TransferAccounts{SenderIndex: indexes[position], RecipientIndex: indexes[count+position]}
		reads.addReadUnless(indexes[position] == NoAccount, indexes[position], position)
	}
	if err := l.table.readRecords(senders[:], &reads); err != nil {
		return err
	}
	for position := range found {
		if accounts := &found[position]; accounts.SenderIndex != NoAccount {
			accounts.SenderSpendable = l.getSpendable(&transfers[position].Sender, accounts.SenderIndex, senders[position].balance)
		}
		// To a pool, the treasury has its whole balance, but is no sender of a transfer that governance has not approved.
		if accounts, searched := &found[position], transfers[position]; searched.Sender == transfer.TreasuryAddress {
			if accounts.SenderSpendable = senders[position].balance; !searched.IsApprovedSpend(l.config.Network.GetLatest()) {
				accounts.SenderIndex = NoAccount
			}
		}
	}
	return nil
}

// correctIndexes is findAccounts, but keeps each element of indexes that is right.
func (t *accountTable) correctIndexes(indexes []AccountIndex, addresses []*chain.PublicKey) error {
	t.layout.prefetchAddresses(indexes)
	var searched [prefetchBatchSize]*chain.PublicKey
	var positions [prefetchBatchSize]int
	count := 0
	for position, index := range indexes {
		var stored chain.PublicKey
		if index < t.accountCount {
			if err := t.readAddress(index, &stored); err != nil {
				return err
			} else if stored == *addresses[position] {
				continue
			}
		}
		searched[count], positions[count] = addresses[position], position
		count++
	}
	var found indexBatch
	err := t.findAccounts(found[:count], searched[:count])
	for number, position := range positions[:count] {
		indexes[position] = found[number]
	}
	return err
}

// StreamAccounts yields every account in index order. The balances belong to
// one height only if no block is executed meanwhile. It fails like GetAccount.
func (l *Ledger) StreamAccounts() iter.Seq2[Account, error] {
	return func(yield func(Account, error) bool) {
		batch := make([]Account, 0, readBatchSize)
		for first := AccountIndex(0); ; first += readBatchSize {
			accounts, err := l.appendAccounts(batch, first)
			if err != nil {
				yield(Account{}, err)
				return
			}
			for _, account := range accounts {
				if !yield(account, nil) {
					return
				}
			}
			if len(accounts) < readBatchSize {
				return
			}
		}
	}
}

func (l *Ledger) appendAccounts(accounts []Account, first AccountIndex) ([]Account, error) {
	err := l.readTable(func(table *accountTable) error {
		for index := first; index < min(first+readBatchSize, table.accountCount); index++ {
			found, err := table.getRecord(index)
			account := Account{Balance: found.balance}
			if err := cmp.Or(err, table.readAddress(index, &account.Address)); err != nil {
				return err
			}
			accounts = append(accounts, account)
		}
		return nil
	})
	return accounts, err
}
