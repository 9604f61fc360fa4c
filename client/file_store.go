package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	paymentFileVersion  = 1
	maxPaymentFileBytes = 64 << 10
	lockRetryDelay      = 5 * time.Millisecond
)

// paymentFile is the JSON content of a FileStore.
type paymentFile struct {
	Version int `json:"version"`
	PaymentRecord
}

// FileStore is a PaymentStore in a JSON file, which the processes of one machine can share. An absent or empty file holds
// no record, and a file of another kind is never replaced. A symbolic link names the same store. A copy or a hard link does not.
type FileStore struct {
	path string
}

// NewFileStore returns the store at path, whose directory must exist.
func NewFileStore(path string) *FileStore { return &FileStore{path} }

// Load implements PaymentStore. It fails if the transfer has no valid signature.
func (s *FileStore) Load(context.Context) (PaymentRecord, error) {
	record, err := readPaymentFile(s.path)
	if err == nil && record != (PaymentRecord{}) {
		// The writer may be between its rename and its sync, or have been killed there.
		var path string
		if path, err = filepath.EvalSymlinks(s.path); err == nil {
			err = fileio.SyncDirectory(filepath.Dir(path))
		}
	}
	return record, s.wrapError(err)
}

// CompareAndSwap implements PaymentStore.
func (s *FileStore) CompareAndSwap(ctx context.Context, expected, next PaymentRecord) (PaymentRecord, error) {
	lock, err := s.lockFile(ctx)
	if err != nil {
		return PaymentRecord{}, s.wrapError(err)
	}
	defer lock.Close()
	if current, err := s.Load(ctx); err != nil || current != expected {
		return current, err
	}
	path, err := filepath.EvalSymlinks(s.path)
	if err == nil {
		err = fileio.WriteAtomically(path, func(writer io.Writer) error {
			_, err := writer.Write(next.EncodeFile())
			return err
		})
	}
	return next, s.wrapError(err)
}

// lockFile creates the file if it is absent. A write replaces the file, so a lock counts only if its file still has the path.
func (s *FileStore) lockFile(ctx context.Context) (*flock.Flock, error) {
	for {
		lock := flock.New(s.path)
		if _, err := lock.TryLockContext(ctx, lockRetryDelay); err != nil {
			return nil, err
		}
		locked, lockedErr := lock.Stat()
		current, currentErr := os.Stat(s.path)
		err := errors.Join(lockedErr, currentErr)
		if err == nil && os.SameFile(locked, current) {
			return lock, nil
		}
		if err = errors.Join(err, lock.Close()); err != nil {
			return nil, err
		}
	}
}

func (s *FileStore) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("payment file %s: %w", s.path, err)
}

// EncodeFile returns the contents of a FileStore that holds the record.
func (r *PaymentRecord) EncodeFile() []byte {
	contents, _ := json.Marshal(paymentFile{paymentFileVersion, *r}) // Every field has an encoding.
	return append(contents, '\n')
}

func readPaymentFile(path string) (PaymentRecord, error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return PaymentRecord{}, nil
	} else if err == nil && !info.Mode().IsRegular() {
		return PaymentRecord{}, errors.New("it is not a regular file")
	}
	contents, err := fileio.ReadText(path, maxPaymentFileBytes)
	if err != nil || len(contents) == 0 {
		return PaymentRecord{}, err
	}
	return decodePaymentFile(contents)
}

func decodePaymentFile(contents []byte) (PaymentRecord, error) {
	var file paymentFile
	if err := fileio.DecodeJSON(contents, &file); err != nil {
		return PaymentRecord{}, fmt.Errorf("it is damaged or of another kind: %w", err)
	}
	if file.Version != paymentFileVersion || file.Transfer.ExpiresAt == 0 {
		return PaymentRecord{}, fmt.Errorf("it has version %d and expires_at %d, expected version %d and a transfer", file.Version, file.Transfer.ExpiresAt, paymentFileVersion)
	}
	return file.PaymentRecord, file.verifyTransfer(sigverify.New())
}
