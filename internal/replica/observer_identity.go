package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// recordObserverIdentity holds the logIdentity of an observer, without the batch file. Peers know
// nothing of an observer's earlier processes, so only its files can show that it was restored.
const recordObserverIdentity = 15

// appendObserverIdentity adds that record to those of a new log, in an observer.
func (r *Replica) appendObserverIdentity(records [][]byte) ([][]byte, error) {
	if r.isValidator {
		return records, nil
	}
	identity, err := r.config.FS.GetIdentity(r.getIdentityPath())
	if errors.Is(err, fs.ErrNotExist) {
		if err := r.config.FS.CreateDirectory(r.config.Directory); err != nil {
			return nil, err
		}
		if err := r.createIdentityFile(); err != nil {
			return nil, err
		}
		identity, err = r.config.FS.GetIdentity(r.getIdentityPath())
	}
	return append(records, logIdentity{identityFile: identity}.appendEncoding([]byte{recordObserverIdentity})), err
}

// replayObserverIdentity compares the recorded identity with that of the files.
func (r *Replica) replayObserverIdentity(reader *codec.Reader) error {
	identity, err := r.config.FS.GetIdentity(r.getIdentityPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the identity of the write-ahead log: %w", err)
	}
	r.isObserverCopy = readLogIdentity(reader).identityFile != identity
	return reader.Finish()
}
