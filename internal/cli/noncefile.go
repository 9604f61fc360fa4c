package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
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
	lockRetryDelay     = 10 * time.Millisecond
)

// nonceFile records the nonces that transfer commands have used, so that no
// two of them sign with one nonce, even if a node lags or a command is killed.
type nonceFile struct {
	Version  int            `json:"version"`
	Accounts []*nonceRecord `json:"accounts"`

	path string
	lock *flock.Flock
}

// nonceRecord is the state of one account on one chain.
type nonceRecord struct {
	ChainID client.Hash    `json:"chain_id"`
	Address client.Address `json:"address"`
	// ProvedNonce follows the highest nonce that is proved to be consumed.
	ProvedNonce uint64 `json:"proved_nonce"`
	// Unresolved are the signed transfers that are neither final nor refused.
	Unresolved []storedTransfer `json:"unresolved"`
}

// storedTransfer is a client.Transfer with the field names of the API.
type storedTransfer struct {
	Sender    client.Address   `json:"sender"`
	Recipient client.Address   `json:"recipient"`
	Amount    uint64           `json:"amount"`
	Nonce     uint64           `json:"nonce"`
	Signature client.Signature `json:"signature"`
}

// getDefaultNonceFilePath returns the same path for every symbolic link to a key file.
func getDefaultNonceFilePath(keyPath string) (string, error) {
	resolved, err := filepath.EvalSymlinks(keyPath)
	return resolved + nonceFileSuffix, err
}

// acquireLock waits for lock. An error of the file system ends with remedy.
func acquireLock(ctx context.Context, lock *flock.Flock, remedy string) error {
	_, err := lock.TryLockContext(ctx, lockRetryDelay)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("nothing was sent: another command holds %s: %w", lock.Path(), context.Cause(ctx))
	}
	return fmt.Errorf("lock %s: %w; %s", lock.Path(), err, remedy)
}

// lockKeyFile serializes commands that share a key file but not a nonce file, as through
// a hard link or a bind mount. Without O_NONBLOCK, opening a pipe would wait for a writer.
func lockKeyFile(ctx context.Context, keyPath string) (release func(), err error) {
	lock := flock.New(keyPath, flock.SetFlag(syscall.O_RDONLY|syscall.O_NONBLOCK))
	return func() { _ = lock.Unlock() }, acquireLock(ctx, lock, "pass --nonce")
}

// openNonceFile waits for the file's lock and reads the file, which need not exist.
func openNonceFile(ctx context.Context, path string) (*nonceFile, error) {
	// The lock has a file of its own, because each write replaces the nonce file.
	file := &nonceFile{Version: nonceFileVersion, path: path, lock: flock.New(path + ".lock")}
	if err := acquireLock(ctx, file.lock, "pass a writable --nonce-file, or --nonce"); err != nil {
		return nil, err
	}
	if err := file.readRecords(); err != nil {
		file.releaseLock()
		return nil, fmt.Errorf("nonce file %s: %w; remove it once the account has no pending transfer", path, err)
	}
	return file, nil
}

func (f *nonceFile) readRecords() error {
	contents, err := fileio.ReadText(f.path, maxNonceFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(contents, f); err != nil {
		return err
	}
	if f.Version != nonceFileVersion {
		return fmt.Errorf("version is %d, expected %d", f.Version, nonceFileVersion)
	}
	if slices.Contains(f.Accounts, nil) {
		return errors.New("accounts has a null element")
	}
	return nil
}

func (f *nonceFile) writeRecords() error {
	return fileio.WriteAtomically(f.path, func(writer io.Writer) error { return json.NewEncoder(writer).Encode(f) })
}

// releaseLock ignores a failure, because the end of the process releases the lock too.
func (f *nonceFile) releaseLock() { _ = f.lock.Unlock() }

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

// chooseNonce returns the lowest unused nonce from reportedNonce on, and the
// unresolved transfers that must become final before it. It deletes the consumed ones.
func (r *nonceRecord) chooseNonce(reportedNonce uint64) (nonce uint64, preceding []client.Transfer) {
	r.Unresolved = slices.DeleteFunc(r.Unresolved, func(stored storedTransfer) bool {
		return stored.Nonce < r.ProvedNonce
	})
	for nonce = max(reportedNonce, r.ProvedNonce); ; nonce++ {
		index := slices.IndexFunc(r.Unresolved, func(stored storedTransfer) bool { return stored.Nonce == nonce })
		if index < 0 {
			return nonce, preceding
		}
		preceding = append(preceding, client.Transfer(r.Unresolved[index]))
	}
}

// recordResult deletes a transfer whose result is known. The nonce of a refused one goes to the next command.
func (r *nonceRecord) recordResult(result client.Result) {
	if result.Status == client.StatusUnknown {
		return
	}
	if result.Status == client.StatusFinal || result.Reason == client.ReasonStaleNonce {
		r.ProvedNonce = max(r.ProvedNonce, result.Transfer.Nonce+1)
	}
	r.Unresolved = slices.DeleteFunc(r.Unresolved, func(stored storedTransfer) bool {
		return stored.Nonce == result.Transfer.Nonce
	})
}
