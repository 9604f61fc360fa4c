package ledger

import (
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

// AccountState is the state of one address after the block at Height.
type AccountState struct {
	Exists bool
	// Index is NoAccount unless Exists.
	Index   AccountIndex
	Balance uint64
	// Spendable is Balance without the part that Parameters.LockMinimumBalance locks.
	Spendable uint64
	// Nonce is the nonce of the account's next transfer.
	Nonce  uint64
	Height chain.Height
}

// GetAccount returns the state of address after the last executed block. The only error is ErrClosed.
func (l *Ledger) GetAccount(address chain.PublicKey) (AccountState, error) {
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	if l.table.isClosed() {
		return AccountState{}, ErrClosed
	}
	state := AccountState{Index: l.table.findAccount(&address), Height: l.table.height}
	if state.Index != NoAccount {
		record := l.table.getRecord(state.Index)
		state.Exists, state.Balance, state.Nonce = true, record.balance, record.nonce
		state.Spendable = l.getSpendable(state.Index, record.balance)
	}
	return state, nil
}

// TransferAccounts holds the accounts of one transfer. An index is NoAccount for an address without one.
type TransferAccounts struct {
	SenderIndex, RecipientIndex AccountIndex
	// SenderNonce is the nonce of the sender's next transfer.
	SenderNonce uint64
	// SenderSpendable is the sender's AccountState.Spendable.
	SenderSpendable uint64
}

// FindAccounts returns the accounts of each transfer. A closed ledger has no accounts.
func (l *Ledger) FindAccounts(transfers []*transfer.Transfer) []TransferAccounts {
	found := make([]TransferAccounts, 0, len(transfers))
	for batch := range slices.Chunk(transfers, readBatchSize) {
		l.tableLock.RLock()
		if !l.table.isClosed() {
			l.table.prefetchAccounts(batch)
		}
		for _, searched := range batch {
			found = append(found, l.findTransferAccounts(searched))
		}
		l.tableLock.RUnlock()
	}
	return found
}

func (l *Ledger) findTransferAccounts(searched *transfer.Transfer) TransferAccounts {
	t := &l.table
	if t.isClosed() {
		return TransferAccounts{SenderIndex: NoAccount, RecipientIndex: NoAccount}
	}
	accounts := TransferAccounts{SenderIndex: t.findAccount(&searched.Sender), RecipientIndex: t.findAccount(&searched.Recipient)}
	if accounts.SenderIndex != NoAccount {
		sender := t.getRecord(accounts.SenderIndex)
		accounts.SenderNonce = sender.nonce
		accounts.SenderSpendable = l.getSpendable(accounts.SenderIndex, sender.balance)
	}
	return accounts
}

// StreamAccounts yields every account in index order. The balances belong to
// one height only if no block is executed meanwhile. The only error is ErrClosed.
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
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	if l.table.isClosed() {
		return nil, ErrClosed
	}
	for index := first; index < min(first+readBatchSize, l.table.accountCount); index++ {
		accounts = append(accounts, Account{Address: *l.table.getAddress(index), Balance: l.table.getRecord(index).balance})
	}
	return accounts, nil
}
