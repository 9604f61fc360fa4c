package ledger

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// createGenesisState writes the state at height 0 from config.GenesisAccounts.
func (s *store) createGenesisState(config *Config) error {
	if config.GenesisAccounts == nil {
		return errors.New("the directory holds no state and no genesis accounts were given")
	}
	y := s.getNewestLayout().deriveLayout(AccountIndex(config.GenesisCount))
	readBatch, stopReading := iter.Pull2(batchAccounts(config.GenesisAccounts))
	defer stopReading()
	s.leaves = leafCache{layout: y}
	s.leaves.addChunks(y.geometry)
	writer := genesisWriter{
		readBatch: readBatch, leaves: &s.leaves, statedCount: config.GenesisCount, chunkSize: y.chunkSize,
		addresses: statefile.NewArrayWriter(s.addressFile, s.getAddressFormat(), 0, y.getAddressBytes()),
	}
	for shardIndex := range y.shards {
		base, err := s.writeBase(y.geometry, shardIndex, writer.fillRecordChunk)
		if err != nil {
			return err
		}
		y.shards[shardIndex].base = base
	}
	// The sequence reports a wrong hash after its last account.
	if _, err, hasMore := writer.readAccount(); err != nil {
		return err
	} else if hasMore {
		return fmt.Errorf("genesis has more than the %d accounts that it states", config.GenesisCount)
	}
	if err := errors.Join(writer.addresses.Flush(), s.addressFile.Sync()); err != nil {
		return err
	}
	if err := s.attachAddresses(y); err != nil {
		return err
	}
	if err := s.extendIndex(y, 0, nil); err != nil {
		return err
	}
	s.evictLargeIndex(y)
	y.chunkHashes = slices.Concat(writer.addressHashes, writer.recordHashes)
	m := s.newManifest(config.Network.GetGenesisCommit(), y.accountCount)
	m.checkpointAccountCount, m.chunkHashes = y.accountCount, y.chunkHashes
	_, err := s.publishState(m, y, attachments{})
	return err
}

// genesisWriter splits the genesis accounts into addresses and records, and hashes both.
type genesisWriter struct {
	readBatch                   func() ([]Account, error, bool)
	unread                      []Account
	leaves                      *leafCache
	statedCount, count, supply  uint64
	chunkSize                   int
	addresses                   *statefile.ArrayWriter
	addressBuffer               []byte
	addressHashes, recordHashes []chain.Hash
}

// batchAccounts yields the accounts in reused slices, because iter.Pull2 takes two coroutine switches per element.
// Like accounts, it yields an error after all that precedes it.
func batchAccounts(accounts iter.Seq2[Account, error]) iter.Seq2[[]Account, error] {
	return func(yield func([]Account, error) bool) {
		batch := make([]Account, 0, readBatchSize)
		for account, err := range accounts {
			if err != nil {
				_ = yield(batch, nil) && yield(nil, err)
				return
			}
			if batch = append(batch, account); len(batch) == cap(batch) {
				if !yield(batch, nil) {
					return
				}
				batch = batch[:0]
			}
		}
		yield(batch, nil)
	}
}

func (w *genesisWriter) readAccount() (account Account, err error, found bool) {
	for len(w.unread) == 0 {
		if w.unread, err, found = w.readBatch(); err != nil || !found {
			return account, err, found
		}
	}
	account, w.unread = w.unread[0], w.unread[1:]
	return account, nil, true
}

// fillRecordChunk reads the accounts of the next record chunk and writes their addresses.
func (w *genesisWriter) fillRecordChunk(chunk []byte, location chunkRange) error {
	w.addressBuffer = w.addressBuffer[:0]
	for encoded := range slices.Chunk(chunk, recordSize) {
		account, err, found := w.readAccount()
		switch {
		case err != nil:
			return err
		case !found:
			return fmt.Errorf("genesis has %d accounts, but states %d", w.count, w.statedCount)
		case account.Balance > transfer.MaxAmount-w.supply:
			return fmt.Errorf("balance %d of address %s raises the supply above %d",
				account.Balance, account.Address, uint64(transfer.MaxAmount))
		}
		w.count, w.supply = w.count+1, w.supply+account.Balance
		record{balance: account.Balance}.encodeRecord(encoded, 0)
		w.addressBuffer = append(w.addressBuffer, account.Address[:]...)
	}
	if leaves := w.leaves.findChunk(location, w.chunkSize); leaves != nil {
		w.recordHashes = append(w.recordHashes, w.leaves.hashAllLeaves(leaves, chunk))
	} else {
		w.recordHashes = append(w.recordHashes, hashChunk(chunk))
	}
	for addressChunk := range slices.Chunk(w.addressBuffer, w.chunkSize) {
		w.addressHashes = append(w.addressHashes, hashChunk(addressChunk))
	}
	return w.addresses.AppendContent(w.addressBuffer)
}
