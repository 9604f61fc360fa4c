package genesis

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/maphash"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// MaxAccounts limits the number of accounts in a genesis.
const MaxAccounts = 1 << 28

// The accounts file is accountsHeader followed by one record per account: the
// 32-byte address and the big-endian 64-bit balance. Every nonce starts at 0.
const accountRecordSize = 32 + 8

var accountsHeader = binary.BigEndian.AppendUint32([]byte("BULRUSHACCTS"), FormatVersion)

// Account is one funded account.
type Account struct {
	Address chain.PublicKey
	Balance uint64
}

// AccountSequence streams accounts. An error is its last element.
type AccountSequence = iter.Seq2[Account, error]

// AccountsSummary commits to an accounts file.
type AccountsSummary struct {
	Count  uint64     `json:"count"`
	Supply uint64     `json:"supply"`
	SHA256 chain.Hash `json:"sha256"`
}

func (s AccountsSummary) validateFields() error {
	if s.Count == 0 || s.Count > MaxAccounts {
		return fmt.Errorf("accounts.count is %d, expected 1 to %d", s.Count, MaxAccounts)
	}
	if s.Supply == 0 || s.Supply > transfer.MaxAmount {
		return fmt.Errorf("accounts.supply is %d, expected 1 to %d", s.Supply, uint64(transfer.MaxAmount))
	}
	if s.SHA256 == (chain.Hash{}) {
		return errors.New("accounts.sha256 is missing")
	}
	return nil
}

// DuplicateAccountError reports an address that an account list contains twice.
type DuplicateAccountError struct {
	Address chain.PublicKey
}

// Error names the address.
func (e *DuplicateAccountError) Error() string {
	return fmt.Sprintf("address %s is listed more than once", e.Address)
}

// summaryBuilder accumulates the summary of the records that pass through it.
type summaryBuilder struct {
	summary AccountsSummary
	hasher  hash.Hash
	record  [accountRecordSize]byte
}

func newSummaryBuilder() *summaryBuilder {
	builder := &summaryBuilder{hasher: sha256.New()}
	builder.hasher.Write(accountsHeader)
	return builder
}

func (b *summaryBuilder) addRecord(record []byte, balance uint64) error {
	if b.summary.Count == MaxAccounts {
		return fmt.Errorf("more than %d accounts", MaxAccounts)
	}
	if balance > transfer.MaxAmount-b.summary.Supply {
		return fmt.Errorf("balance %d of address %x raises the supply above %d", balance, record[:32], uint64(transfer.MaxAmount))
	}
	b.summary.Count++
	b.summary.Supply += balance
	b.hasher.Write(record)
	return nil
}

// addAccount returns the record of account, which is valid until the next call.
func (b *summaryBuilder) addAccount(account Account) ([]byte, error) {
	record := binary.BigEndian.AppendUint64(append(b.record[:0], account.Address[:]...), account.Balance)
	return record, b.addRecord(record, account.Balance)
}

func (b *summaryBuilder) getSummary() AccountsSummary {
	b.summary.SHA256 = chain.Hash(b.hasher.Sum(nil))
	return b.summary
}

// SummarizeAccounts returns the summary of an accounts file with these accounts.
func SummarizeAccounts(accounts AccountSequence) (AccountsSummary, error) {
	builder := newSummaryBuilder()
	for account, err := range accounts {
		if err == nil {
			_, err = builder.addAccount(account)
		}
		if err != nil {
			return AccountsSummary{}, err
		}
	}
	return builder.getSummary(), nil
}

// StreamAccounts returns a sequence over a slice.
func StreamAccounts(accounts []Account) AccountSequence {
	return func(yield func(Account, error) bool) {
		for _, account := range accounts {
			if !yield(account, nil) {
				return
			}
		}
	}
}

// WriteAccounts atomically writes the accounts file at path, in constant
// memory. It does not detect duplicates; ValidateAccounts does.
func WriteAccounts(path string, accounts AccountSequence) (AccountsSummary, error) {
	builder := newSummaryBuilder()
	err := fileio.WriteAtomically(path, func(writer io.Writer) error {
		if _, err := writer.Write(accountsHeader); err != nil {
			return err
		}
		for account, err := range accounts {
			if err != nil {
				return err
			}
			record, err := builder.addAccount(account)
			if err != nil {
				return err
			}
			if _, err := writer.Write(record); err != nil {
				return err
			}
		}
		if builder.summary.Supply == 0 {
			return fmt.Errorf("the %d accounts have no funds, expected at least one funded account", builder.summary.Count)
		}
		return nil
	})
	return builder.getSummary(), err
}

// ReadAccounts streams the accounts file at path. A file that differs from
// expected is reported after its last account, so a consumer must commit
// nothing until the sequence has ended without an error.
func ReadAccounts(path string, expected AccountsSummary) AccountSequence {
	return func(yield func(Account, error) bool) {
		if err := readAccountsFile(path, expected, yield); err != nil {
			yield(Account{}, fmt.Errorf("accounts file %s: %w", path, err))
		}
	}
}

func readAccountsFile(path string, expected AccountsSummary, yield func(Account, error) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The file is read once, and its pages would displace those of the ledger.
	defer fileio.EvictCache(file)
	information, err := file.Stat()
	if err != nil {
		return err
	}
	if expectedSize := uint64(len(accountsHeader)) + expected.Count*accountRecordSize; uint64(information.Size()) != expectedSize {
		return fmt.Errorf("size is %d bytes, expected %d for the %d accounts of the genesis", information.Size(), expectedSize, expected.Count)
	}
	reader := bufio.NewReaderSize(file, 256<<10)
	record := make([]byte, accountRecordSize)
	if _, err := io.ReadFull(reader, record[:len(accountsHeader)]); err != nil {
		return err
	}
	if !bytes.HasPrefix(record, accountsHeader) {
		return fmt.Errorf("header is %q, expected %q", record[:len(accountsHeader)], accountsHeader)
	}
	builder := newSummaryBuilder()
	for range expected.Count {
		if _, err := io.ReadFull(reader, record); err != nil {
			return err
		}
		account := Account{Address: chain.PublicKey(record), Balance: binary.BigEndian.Uint64(record[32:])}
		if err := builder.addRecord(record, account.Balance); err != nil {
			return err
		}
		if !yield(account, nil) {
			return nil
		}
	}
	if actual := builder.getSummary(); actual != expected {
		return fmt.Errorf("SHA-256 is %s and supply is %d, but the genesis states %s and %d", actual.SHA256, actual.Supply, expected.SHA256, expected.Supply)
	}
	return nil
}

// ValidateAccounts checks the accounts file at path against expected and
// returns a *DuplicateAccountError if it repeats an address. It needs 8 bytes
// per account: it sorts seeded fingerprints, and compares whole addresses in a
// second pass only where fingerprints collide.
func ValidateAccounts(path string, expected AccountsSummary) error {
	seed := maphash.MakeSeed()
	var fingerprints []uint64
	for account, err := range ReadAccounts(path, expected) {
		if err != nil {
			return err
		}
		if fingerprints == nil {
			fingerprints = make([]uint64, 0, expected.Count)
		}
		fingerprints = append(fingerprints, maphash.Comparable(seed, account.Address))
	}
	slices.Sort(fingerprints)
	collisions := map[uint64]bool{}
	for index := 1; index < len(fingerprints); index++ {
		if fingerprints[index] == fingerprints[index-1] {
			collisions[fingerprints[index]] = true
		}
	}
	if len(collisions) == 0 {
		return nil
	}
	seen := map[chain.PublicKey]bool{}
	for account, err := range ReadAccounts(path, expected) {
		if err != nil {
			return err
		}
		if collisions[maphash.Comparable(seed, account.Address)] {
			if seen[account.Address] {
				return &DuplicateAccountError{Address: account.Address}
			}
			seen[account.Address] = true
		}
	}
	return nil
}
