//go:build linux

package comparison

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// writeBackLimit equals the number of accounts at which the ledger flushes an overlay.
const writeBackLimit = 400_000

// pebbleStore keeps accounts by address behind a write-back map. Like the ledger it has no redo log.
type pebbleStore struct {
	tb       testing.TB
	database *pebble.DB
	changed  map[chain.PublicKey]account
}

// quietLogger keeps progress messages out of the benchmark results.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openPebble(tb testing.TB, directory string, accountCount int, isNew bool) store {
	options := &pebble.Options{DisableWAL: true, CacheSize: 64 << 20, MemTableSize: 32 << 20}
	options.Logger = quietLogger{pebble.DefaultLogger}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	database, err := pebble.Open(directory, options)
	testutil.RequireNoError(tb, err)
	opened := &pebbleStore{tb, database, map[chain.PublicKey]account{}}
	if isNew {
		opened.createAccounts(accountCount)
		testutil.RequireNoError(tb, database.Compact(tb.Context(), []byte{0}, bytes.Repeat([]byte{0xff}, 33), false))
	}
	return opened
}

// createAccounts writes one range of addresses after another, so that their tables do not overlap.
func (s *pebbleStore) createAccounts(accountCount int) {
	var numbersByFirstByte [256][]int32
	for number := range accountCount {
		firstByte := getAddress(number)[0]
		numbersByFirstByte[firstByte] = append(numbersByFirstByte[firstByte], int32(number))
	}
	for _, numbers := range numbersByFirstByte {
		for _, number := range numbers {
			s.changed[getAddress(int(number))] = account{balance: pooltest.InitialBalance}
		}
		if len(s.changed) >= writeBackLimit {
			s.flushChanges()
		}
	}
	s.flushChanges()
}

func (s *pebbleStore) getAccount(address chain.PublicKey) account {
	if cached, found := s.changed[address]; found {
		return cached
	}
	value, closer, err := s.database.Get(slices.Clone(address[:]))
	testutil.RequireNoError(s.tb, err)
	defer closer.Close()
	return account{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}
}

func (s *pebbleStore) prepareBlock(payments []payment) func() {
	senders, recipients := make([]chain.PublicKey, len(payments)), make([]chain.PublicKey, len(payments))
	for index, prepared := range payments {
		senders[index], recipients[index] = getAddress(prepared.sender), getAddress(prepared.recipient)
	}
	return func() {
		for index, executed := range payments {
			sender := s.getAccount(senders[index])
			if executed.amount+fee > sender.balance || executed.recipient == executed.sender {
				s.changed[senders[index]] = account{sender.balance - fee, sender.entryCount + 1}
				continue
			}
			s.changed[senders[index]] = account{sender.balance - executed.amount - fee, sender.entryCount + 1}
			recipient := s.getAccount(recipients[index])
			s.changed[recipients[index]] = account{recipient.balance + executed.amount, recipient.entryCount + 1}
		}
		if len(s.changed) >= writeBackLimit {
			s.flushChanges()
		}
	}
}

// flushChanges writes in key order, which is the fastest for the memtable.
func (s *pebbleStore) flushChanges() {
	addresses := make([]chain.PublicKey, 0, len(s.changed))
	for address := range s.changed {
		addresses = append(addresses, address)
	}
	slices.SortFunc(addresses, func(a, b chain.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	value := make([]byte, 0, 16)
	for chunk := range slices.Chunk(addresses, writeBackLimit) {
		batch := s.database.NewBatch()
		for index := range chunk {
			written := s.changed[chunk[index]]
			testutil.RequireNoError(s.tb, batch.Set(chunk[index][:], binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, written.balance), written.entryCount), nil))
		}
		testutil.RequireNoError(s.tb, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
	}
	testutil.RequireNoError(s.tb, s.database.Flush())
	clear(s.changed)
}

func (s *pebbleStore) closeStore() { testutil.RequireNoError(s.tb, s.database.Close()) }

func BenchmarkPebble(b *testing.B) { runStoreBenchmarks(b, openPebble) }
