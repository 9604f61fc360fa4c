package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	nonceFileVersion  = 1
	nonceFileSuffix   = ".nonces"
	maxNonceFileBytes = 4 << 20
	// maxUnresolvedCount limits the transfers with an unknown result that a nonce file holds per account.
	maxUnresolvedCount = 1024
	// maxReleasedCount limits nonceRecord.Released, so that the file stays below maxNonceFileBytes.
	maxReleasedCount = 8192
	// maxOwnRangeCount limits nonceRecord.OwnNonces.
	maxOwnRangeCount = 4096
	// maxFinalCount limits nonceRecord.FinalPayments.
	maxFinalCount  = 1024
	lockRetryDelay = 10 * time.Millisecond
)

// nonceFile records the nonces that transfer commands have used, so that no
// two of them sign with one nonce, even if a node lags or a command is killed.
type nonceFile struct {
	Version  int            `json:"version"`
	Accounts []*nonceRecord `json:"accounts"`

	path string
}

// nonceRecord is the state of one account on one chain.
type nonceRecord struct {
	ChainID client.Hash    `json:"chain_id"`
	Address client.Address `json:"address"`
	// ProvedNonce follows the highest nonce that is proved to be consumed.
	ProvedNonce uint64 `json:"proved_nonce"`
	// Unresolved are the signed transfers that are neither final nor refused.
	Unresolved []storedTransfer `json:"unresolved"`
	// Released are the transfers that were refused or signed with --nonce. They reserve no nonce and
	// are not resent, but a command with --nonce may retry one, so no new payment may have its id.
	Released []storedTransfer `json:"released,omitempty"`
	// Duplicates are the latest payments whose nonce is consumed, but not provably by themselves.
	// Another payment may have taken the id, so a retry needs their signatures.
	Duplicates []storedTransfer `json:"duplicates,omitempty"`
	// EvictedNonce follows the highest nonce of a payment whose signature was deleted to limit the file's size.
	EvictedNonce uint64 `json:"evicted_nonce,omitempty"`
	// SkippedNonces are the free nonces that a payment did not take, because it would have had the id of a released one.
	SkippedNonces []uint64 `json:"skipped_nonces,omitempty"`
	// OwnNonces are the highest ranges of nonces that this file's payments are proved to have consumed, in ascending order.
	OwnNonces []nonceRange `json:"own_nonces,omitempty"`
	// FinalPayments are the latest payments that were proved final.
	FinalPayments []finalPayment `json:"final_payments,omitempty"`
}

// finalPayment identifies the transfer that consumed a nonce.
type finalPayment struct {
	Nonce uint64      `json:"nonce"`
	ID    client.Hash `json:"id"`
}

// nonceRange includes First and Last.
type nonceRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// storedTransfer is a client.Transfer with the field names of the API.
type storedTransfer struct {
	Sender    client.Address   `json:"sender"`
	Recipient client.Address   `json:"recipient"`
	Amount    uint64           `json:"amount"`
	Nonce     uint64           `json:"nonce"`
	Signature client.Signature `json:"signature"`
	// HasGivenNonce is set if a command with --nonce signed the transfer.
	HasGivenNonce bool `json:"has_given_nonce,omitempty"`
	// HasEqualPayment is unused. Files of an earlier version have it.
	HasEqualPayment bool `json:"has_equal_payment,omitempty"`
	// AttemptCount is the number of commands with --nonce that sent the transfer and have not recorded a refusal,
	// plus that of the commands that resent it before their own payment.
	AttemptCount int `json:"attempt_count,omitempty"`
}

func buildStoredTransfer(signed client.Transfer) storedTransfer {
	return storedTransfer{Sender: signed.Sender, Recipient: signed.Recipient, Amount: signed.Amount, Nonce: signed.Nonce, Signature: signed.Signature}
}

func (s *storedTransfer) toTransfer() client.Transfer {
	return client.Transfer{Sender: s.Sender, Recipient: s.Recipient, Amount: s.Amount, Nonce: s.Nonce, Signature: s.Signature}
}

// getDefaultNonceFilePath returns the same path for every symbolic link to a key file.
func getDefaultNonceFilePath(keyPath string) (string, error) {
	resolved, err := filepath.EvalSymlinks(keyPath)
	if err != nil {
		return "", err
	}
	return resolved + nonceFileSuffix, nil
}

// acquireLock waits for lock. An error of the file system ends with remedy.
func acquireLock(ctx context.Context, lock *flock.Flock, remedy string) error {
	_, err := lock.TryLockContext(ctx, lockRetryDelay)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("another command holds %s: %w", lock.Path(), context.Cause(ctx))
	}
	return fmt.Errorf("lock %s: %w; %s", lock.Path(), err, remedy)
}

// lockKeyFile serializes commands that share a key file but not a nonce file, as through
// a hard link or a bind mount. Without O_NONBLOCK, opening a pipe would wait for a writer.
func lockKeyFile(ctx context.Context, keyPath string) (release func(), err error) {
	lock := flock.New(keyPath, flock.SetFlag(syscall.O_RDONLY|syscall.O_NONBLOCK))
	return func() { _ = lock.Unlock() }, acquireLock(ctx, lock, "pass --nonce")
}

// errWriteUncertain marks a failed write after which the file may have its new contents.
var errWriteUncertain = errors.New("the nonce file may hold this payment")

// updateNonceFile applies update to the file at path, which need not exist, under the file's lock.
func updateNonceFile(ctx context.Context, path string, update func(*nonceFile)) error {
	// A write replaces the file, and must not replace a symbolic link to it.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	} else if target, linkErr := os.Readlink(path); linkErr == nil {
		return fmt.Errorf("nonce file %s is a symbolic link to %s, which cannot be resolved: %v", path, target, err.Error())
	}
	// This read keeps a lock file from appearing beside a file of another kind.
	if _, err := readNonceFile(path); err != nil {
		return err
	}
	// The lock has a file of its own, because each write replaces the nonce file.
	lock := flock.New(path + ".lock")
	if err := acquireLock(ctx, lock, "pass a writable --nonce-file, or --nonce"); err != nil {
		return err
	}
	defer func() { _ = lock.Unlock() }() // The end of the process releases the lock too.
	file, err := readNonceFile(path)
	if err != nil {
		return err
	}
	update(file)
	return file.writeRecords()
}

func readNonceFile(path string) (*nonceFile, error) {
	file := &nonceFile{path: path}
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		file.Version, file.Accounts = nonceFileVersion, []*nonceRecord{} // decodeRecords rejects null.
		return file, nil
	} else if err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("nonce file %s is not a regular file", path)
	}
	contents, err := fileio.ReadText(path, maxNonceFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read the nonce file: %w", err)
	}
	if err := file.decodeRecords(contents); err != nil {
		return nil, fmt.Errorf("%s is not a valid nonce file: %w; if it is a file of another kind, pass another --nonce-file, "+
			"and if it is a damaged nonce file, remove it once the account has no pending transfer", path, err)
	}
	return file, nil
}

func (f *nonceFile) decodeRecords(contents []byte) error {
	if err := fileio.DecodeJSON(contents, f); err != nil {
		return err
	}
	if f.Version != nonceFileVersion {
		return fmt.Errorf("version is %d, expected %d", f.Version, nonceFileVersion)
	}
	if f.Accounts == nil || slices.Contains(f.Accounts, nil) {
		return errors.New("accounts is missing or has a null element")
	}
	return nil
}

// writeAtomically is a variable so that tests can inject disk faults.
var writeAtomically = fileio.WriteAtomically

// writeRecords leaves the file unchanged if it fails, unless the error wraps errWriteUncertain.
func (f *nonceFile) writeRecords() error {
	contents, err := json.Marshal(f)
	if err == nil && len(contents) >= maxNonceFileBytes {
		// Without FinalPayments, mayBeApplied holds for more payments, which is safe.
		for _, record := range f.Accounts {
			record.FinalPayments = nil
		}
		contents, err = json.Marshal(f)
	}
	if err != nil {
		return err
	}
	if contents = append(contents, '\n'); len(contents) > maxNonceFileBytes {
		return fmt.Errorf("nonce file %s would exceed %d bytes; use one file per key", f.path, maxNonceFileBytes)
	}
	// A directory that can never be synced must fail before the rename.
	if err := fileio.SyncDirectory(filepath.Dir(f.path)); err != nil {
		return err
	}
	err = writeAtomically(f.path, func(writer io.Writer) error {
		_, err := writer.Write(contents)
		return err
	})
	if err == nil {
		return nil
	}
	stored, readErr := fileio.ReadText(f.path, maxNonceFileBytes)
	if errors.Is(readErr, fs.ErrNotExist) || (readErr == nil && !bytes.Equal(stored, contents)) {
		return err
	}
	return fmt.Errorf("%w: %w", errWriteUncertain, err)
}

func (f *nonceFile) findOrAddRecord(chainID client.Hash, address client.Address) *nonceRecord {
	for _, record := range f.Accounts {
		if record.ChainID == chainID && record.Address == address {
			return record
		}
	}
	record := &nonceRecord{ChainID: chainID, Address: address}
	f.Accounts = append(f.Accounts, record)
	return record
}

// findTransfer returns the index of the transfer of one sender with the id of signed, or -1.
func findTransfer(transfers []storedTransfer, signed client.Transfer) int {
	return slices.IndexFunc(transfers, func(stored storedTransfer) bool {
		return stored.Nonce == signed.Nonce && stored.Recipient == signed.Recipient && stored.Amount == signed.Amount
	})
}

func (r *nonceRecord) isReserved(nonce uint64) bool {
	return slices.ContainsFunc(r.Unresolved, func(stored storedTransfer) bool { return stored.Nonce == nonce })
}

// chooseNonce gives unsigned the lowest free nonce from firstNonce on at which its id is new.
func (r *nonceRecord) chooseNonce(unsigned *client.Transfer, firstNonce uint64) {
	for unsigned.Nonce = firstNonce; ; unsigned.Nonce++ {
		switch {
		case r.isReserved(unsigned.Nonce):
		case findTransfer(r.Released, *unsigned) < 0:
			return
		case !slices.Contains(r.SkippedNonces, unsigned.Nonce):
			r.SkippedNonces = append(r.SkippedNonces, unsigned.Nonce)
		}
	}
}

// findStored returns the recorded transfer with the id of signed, or nil.
func (r *nonceRecord) findStored(signed client.Transfer) *storedTransfer {
	for _, transfers := range [][]storedTransfer{r.Unresolved, r.Released, r.Duplicates} {
		if index := findTransfer(transfers, signed); index >= 0 {
			return &transfers[index]
		}
	}
	return nil
}

// beginAttempt records a command with --nonce, and returns the recorded transfer with the id of signed, or nil if there was none.
func (r *nonceRecord) beginAttempt(signed client.Transfer) *storedTransfer {
	if stored := r.findStored(signed); stored != nil {
		stored.AttemptCount++
		return stored
	}
	stored := buildStoredTransfer(signed)
	stored.HasGivenNonce, stored.AttemptCount = true, 1
	if signed.Nonce >= r.ProvedNonce {
		r.Released = r.appendBounded(r.Released, stored, maxReleasedCount)
	} else if !r.isOwnNonce(signed.Nonce) {
		r.Duplicates = r.appendBounded(r.Duplicates, stored, maxUnresolvedCount)
	}
	return nil
}

// mayBeApplied reports whether a command with this record may have made the payment unsigned. A node can keep a transfer that it refused.
func (r *nonceRecord) mayBeApplied(unsigned client.Transfer) bool {
	if index := slices.IndexFunc(r.FinalPayments, func(final finalPayment) bool { return final.Nonce == unsigned.Nonce }); index >= 0 {
		return r.FinalPayments[index].ID == unsigned.ComputeID(r.ChainID)
	}
	return r.findStored(unsigned) != nil || unsigned.Nonce < max(r.ProvedNonce, r.EvictedNonce)
}

// hasPayment reports whether the record still holds the id of unsigned.
func (r *nonceRecord) hasPayment(unsigned client.Transfer) bool {
	return r.findStored(unsigned) != nil || slices.Contains(r.FinalPayments, finalPayment{unsigned.Nonce, unsigned.ComputeID(r.ChainID)})
}

func (r *nonceRecord) isOwnNonce(nonce uint64) bool {
	return slices.ContainsFunc(r.OwnNonces, func(own nonceRange) bool { return own.First <= nonce && nonce <= own.Last })
}

func (r *nonceRecord) addOwnNonce(nonce uint64) {
	ranges := append(r.OwnNonces, nonceRange{nonce, nonce})
	slices.SortFunc(ranges, func(a, b nonceRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		if previous := &merged[len(merged)-1]; next.First <= previous.Last+1 {
			previous.Last = max(previous.Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	r.OwnNonces = merged[max(len(merged)-maxOwnRangeCount, 0):]
}

// appendBounded appends added to transfers, and evicts the oldest ones beyond maxCount.
func (r *nonceRecord) appendBounded(transfers []storedTransfer, added storedTransfer, maxCount int) []storedTransfer {
	for ; len(transfers) >= maxCount; transfers = transfers[1:] {
		r.EvictedNonce = max(r.EvictedNonce, transfers[0].Nonce+1)
	}
	return append(transfers, added)
}

// recordRefusal reports whether another command's submission of refused may have been accepted.
// If none was, the nonce of a new payment goes to the next command.
func (r *nonceRecord) recordRefusal(refused client.Transfer, hasGivenNonce bool) (mayBeAccepted bool) {
	stored, index := r.findStored(refused), findTransfer(r.Unresolved, refused)
	switch {
	case stored == nil || refused.Nonce < max(r.ProvedNonce, r.EvictedNonce):
		return true
	case hasGivenNonce:
		stored.AttemptCount--
		return stored.AttemptCount > 0 || index >= 0
	case stored.AttemptCount > 0 || index < 0:
		return true
	}
	r.Released = r.appendBounded(r.Released, *stored, maxReleasedCount)
	r.Unresolved = slices.Delete(r.Unresolved, index, index+1)
	return false
}

// recordConsumedNonce deletes the transfers up to the nonce of result, and keeps the signatures that a retry needs.
func (r *nonceRecord) recordConsumedNonce(result client.Result) {
	r.ProvedNonce = max(r.ProvedNonce, result.Transfer.Nonce+1)
	if result.Status == client.StatusFinal {
		r.addOwnNonce(result.Transfer.Nonce)
		if final := (finalPayment{result.Transfer.Nonce, result.Transfer.ComputeID(r.ChainID)}); !slices.Contains(r.FinalPayments, final) {
			r.FinalPayments = append(r.FinalPayments[max(len(r.FinalPayments)+1-maxFinalCount, 0):], final)
		}
	}
	isConsumed := func(stored storedTransfer) bool { return stored.Nonce < r.ProvedNonce }
	isFinal := func(stored storedTransfer) bool {
		return result.Status == client.StatusFinal && stored.toTransfer() == result.Transfer
	}
	r.Duplicates = slices.DeleteFunc(r.Duplicates, isFinal)
	for _, stored := range slices.Concat(r.Released, r.Unresolved) {
		if isConsumed(stored) && !isFinal(stored) {
			r.Duplicates = r.appendBounded(r.Duplicates, stored, maxUnresolvedCount)
		}
	}
	r.Unresolved, r.Released = slices.DeleteFunc(r.Unresolved, isConsumed), slices.DeleteFunc(r.Released, isConsumed)
	r.SkippedNonces = slices.DeleteFunc(r.SkippedNonces, func(skipped uint64) bool { return skipped < r.ProvedNonce })
}
