package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// createGenesisBase writes the state at height 0 from Config.GenesisAccounts.
func (l *Ledger) createGenesisBase() (*baseState, error) {
	if l.config.GenesisAccounts == nil {
		return nil, errors.New("the directory holds no state and no genesis accounts were given")
	}
	if count := l.config.GenesisCount; count == 0 || count > uint64(l.limits.maxAccounts) {
		return nil, fmt.Errorf("genesis has %d accounts, expected 1 to %d", count, l.limits.maxAccounts)
	}
	accountCount := AccountIndex(l.config.GenesisCount)
	m := &manifest{
		chainID: l.config.Network.ChainID, commit: l.config.Network.GetGenesisCommit(),
		accountCount: accountCount, checkpointAccountCount: accountCount, chunkSize: l.limits.chunkSize,
	}
	files, err := openStateFiles(l.directory, flushFileName)
	if err != nil {
		return nil, err
	}
	defer files.closeFiles()
	if err := l.writeGenesisAccounts(files, m); err != nil {
		return nil, err
	}
	// The address file must be durable, with its directory entry, before a state file refers to it.
	if err := errors.Join(files.addresses.syncFile(), l.directory.syncEntries()); err != nil {
		return nil, err
	}
	return l.publishBase(files.records, m, nil)
}

// writeGenesisAccounts writes both files and sets m.chunkHashes.
func (l *Ledger) writeGenesisAccounts(files stateFiles, m *manifest) error {
	addresses, records := newChunkWriter(files.addresses, &l.limits), newChunkWriter(files.records, &l.limits)
	var count, supply uint64
	for account, err := range l.config.GenesisAccounts {
		if err != nil {
			return err
		}
		if count++; count > l.config.GenesisCount {
			return fmt.Errorf("genesis has more than the %d accounts that it states", l.config.GenesisCount)
		}
		if account.Balance > transfer.MaxAmount-supply {
			return fmt.Errorf("balance %d of address %s raises the supply above %d", account.Balance, account.Address, uint64(transfer.MaxAmount))
		}
		supply += account.Balance
		var encoded [recordSize]byte
		record{balance: account.Balance}.encodeRecord(encoded[:])
		isLast := count == l.config.GenesisCount
		if err := errors.Join(addresses.appendItem(account.Address[:], isLast), records.appendItem(encoded[:], isLast)); err != nil {
			return err
		}
	}
	if count != l.config.GenesisCount {
		return fmt.Errorf("genesis has %d accounts, but states %d", count, l.config.GenesisCount)
	}
	m.chunkHashes = append(addresses.hashes, records.hashes...)
	return nil
}

// chunkWriter writes a file from its start and hashes its chunks.
type chunkWriter struct {
	file              *file
	buffer            []byte
	chunkSize, offset int
	hashes            []chain.Hash
}

func newChunkWriter(destination *file, limits *limits) *chunkWriter {
	return &chunkWriter{file: destination, buffer: make([]byte, 0, limits.writeSize), chunkSize: limits.chunkSize}
}

func (w *chunkWriter) appendItem(item []byte, isLast bool) error {
	if w.buffer = append(w.buffer, item...); len(w.buffer) < cap(w.buffer) && !isLast {
		return nil
	}
	for chunk := range slices.Chunk(w.buffer, w.chunkSize) {
		w.hashes = append(w.hashes, hashChunk(chunk))
	}
	err := w.file.writeAt(w.buffer, int64(w.offset))
	w.offset, w.buffer = w.offset+len(w.buffer), w.buffer[:0]
	return err
}
