package ledger

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// storedRun is a run of the recent changes in a mapped file without a name. It is never synced, since a start reads the
// levels from their attachments. The file ends once the storedRun is unreachable.
type storedRun struct {
	mapping  storage.Mapping
	size     int
	checksum uint32
}

// storeRun is an accountproof.RunStore. After a failed write the run stays in the heap.
func (l *Ledger) storeRun(entries []byte) accountproof.RunLoader {
	if l.limits.minStoredRunSize == 0 || len(entries) < l.limits.minStoredRunSize {
		return nil
	}
	mapping, err := l.store.mapUnlinkedCopy(entries)
	if err != nil {
		return nil
	}
	stored := &storedRun{mapping: mapping, size: len(entries), checksum: storage.UpdateChecksum(0, entries)}
	// The cleanup must not refer to the ledger, which keeps stored reachable.
	totalBytes, size := l.store.storedRunBytes, int64(stored.size)
	totalBytes.Add(size)
	runtime.AddCleanup(stored, func(mapping storage.Mapping) {
		mapping.Close()
		totalBytes.Add(-size)
	}, mapping)
	return func() (loaded []byte, _ error) {
		err := l.detectDamage(func() (err error) {
			loaded, err = stored.readEntries()
			return err
		})
		return loaded, err
	}
}

func (r *storedRun) readEntries() ([]byte, error) {
	defer runtime.KeepAlive(r)
	r.mapping.VisitMissing(0, r.size, r.mapping.StartRead)
	entries := append([]byte(nil), r.mapping.GetBytes(r.size)...)
	if storage.UpdateChecksum(0, entries) != r.checksum {
		return nil, fmt.Errorf("%w: a temporary file with %d bytes of recent changes does not match its checksum", ErrCorrupt, r.size)
	}
	return entries, nil
}

// mapUnlinkedCopy uses a name that the next start removes, should the process end in between.
func (s *store) mapUnlinkedCopy(content []byte) (storage.Mapping, error) {
	name := formatIDName(changesFilePrefix, s.fileSystem.GenerateSalt())
	file, err := s.createFile(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	removeErr := s.removeFile(name)
	if _, err := file.WriteAt(content, 0); err != nil || removeErr != nil {
		return nil, errors.Join(err, removeErr)
	}
	return file.Map(len(content))
}
