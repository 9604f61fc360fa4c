package ledger

import "github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"

const recordSize = accountproof.RecordSize

// record is the mutable part of an account.
type record struct {
	balance uint64
	// counter is the nonce until the account's first history entry under rules version 2. From then
	// on it is accountproof.EntryCountFlag plus the number of such entries. So every count is zero at
	// the activation, although the activation rewrites no record.
	counter uint64
}

func (r record) getEntryCount() uint64 { return accountproof.GetEntryCount(r.counter) }

// addEntry counts one history entry. Every change of a record under rules version 2 includes a call.
func (r *record) addEntry() { r.counter = accountproof.EntryCountFlag | (r.getEntryCount() + 1) }

// addRecords returns the sum of two changes, or of a record and a change. The operation is
// commutative and associative: balances add modulo 2^53, and a count of entries replaces a nonce.
func addRecords(a, b record) record {
	sum := record{balance: (a.balance + b.balance) & valueMask, counter: a.counter + b.counter}
	if entryCount := a.getEntryCount() + b.getEntryCount(); entryCount != 0 {
		sum.counter = accountproof.EntryCountFlag | entryCount
	}
	return sum
}
