package replica

import (
	"errors"
	"fmt"
	"io/fs"
)

// recordObserverIdentity holds the logIdentity of an observer. Peers know
// nothing of an observer's earlier processes, so only its files can show that it was restored.
const recordObserverIdentity = 15

// appendObserverIdentity adds that record to those of a new log, in an observer.
func (r *Replica) appendObserverIdentity(records [][]byte) ([][]byte, error) {
	// followCertificate replaces a log that it has just created.
	if r.isValidator || r.log == nil {
		return records, nil
	}
	identity, err := r.getLogIdentity()
	if errors.Is(err, fs.ErrNotExist) {
		if err := r.createIdentityFile(); err != nil {
			return nil, err
		}
		identity, err = r.getLogIdentity()
	}
	return append(records, identity.appendEncoding([]byte{recordObserverIdentity})), err
}

// detectRestoredLog notes a loss of heights if the log's files differ from those that it records, or its batch file was overwritten.
// Unlike the signing state, the heights can be outdated even in a copy that followed a clean stop.
func (r *Replica) detectRestoredLog(recorded logIdentity) error {
	identity, err := r.getLogIdentity()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the identity of the write-ahead log: %w", err)
	}
	if recorded != (logIdentity{}) && (recorded != identity || r.log.CheckBatchFile() != nil) {
		r.noteLostHeights()
	}
	return nil
}
