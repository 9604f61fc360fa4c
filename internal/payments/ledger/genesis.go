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
	readAccount, stopReading := iter.Pull2(config.GenesisAccounts)
	defer stopReading()
	writer := genesisWriter{
		readAccount: readAccount, statedCount: config.GenesisCount, chunkSize: y.chunkSize,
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
	if _, err, hasMore := readAccount(); err != nil {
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
	y.chunkHashes = slices.Concat(writer.addressHashes, writer.recordHashes)
	m := s.newManifest(config.Network.GetGenesisCommit(), y.accountCount)
	m.checkpointAccountCount, m.chunkHashes = y.accountCount, y.chunkHashes
	_, err := s.publishState(m, y, attachments{})
	return err
}

// genesisWriter splits the genesis accounts into addresses and records, and hashes both.
type genesisWriter struct {
	readAccount                 func() (Account, error, bool)
	statedCount, count, supply  uint64
	chunkSize                   int
	addresses                   *statefile.ArrayWriter
	addressBuffer               []byte
	addressHashes, recordHashes []chain.Hash
}

// fillRecordChunk reads the accounts of the next record chunk and writes their addresses.
func (w *genesisWriter) fillRecordChunk(chunk []byte, _ chunkRange) error {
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
	w.recordHashes = append(w.recordHashes, hashChunk(chunk))
	for addressChunk := range slices.Chunk(w.addressBuffer, w.chunkSize) {
		w.addressHashes = append(w.addressHashes, hashChunk(addressChunk))
	}
	return w.addresses.AppendContent(w.addressBuffer)
}
