// Package accountprooftest holds accounts in memory and proves them, for tests without a ledger.
package accountprooftest

import (
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

const chunkSize = 512 << 10

// Account is one account. Nonce counts only while EntryCount is 0.
type Account struct {
	Address                    chain.PublicKey
	Balance, EntryCount, Nonce uint64
}

func (a *Account) getCounter() uint64 {
	if a.EntryCount == 0 {
		return a.Nonce
	}
	return accountproof.EntryCountFlag | a.EntryCount
}

// NewState returns the state of accounts, which are in index order. Its ComputeHash is a snapshot root, and
// accountproof.NewChanges makes it the activation state.
func NewState(height chain.Height, time chain.Timestamp, accounts []Account) *accountproof.State {
	source := &memorySource{set: accountproof.NewAddressSet(nil, uint32(len(accounts)))}
	var records []byte
	for _, account := range accounts {
		source.addresses = append(source.addresses, account.Address[:]...)
		records = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(records, account.Balance), account.getCounter())
	}
	source.set.AddAddresses(source.addresses)
	source.chunks = slices.AppendSeq(slices.Collect(slices.Chunk(source.addresses, chunkSize)), slices.Chunk(records, chunkSize))
	state := &accountproof.State{Source: source, Subtrees: new(accountproof.SubtreeCache)}
	for _, chunk := range source.chunks {
		state.ChunkHashes = append(state.ChunkHashes, blake3.Sum256(chunk))
	}
	state.Summary = accountproof.Summary{
		Height: height, Time: time, AccountCount: uint32(len(accounts)), GenesisCount: uint32(len(accounts)), ChunkSize: chunkSize,
		ChunkRoot: accountproof.ComputeChunkRoot(state.ChunkHashes), AddressSetRoot: source.set.ComputeRoot(),
	}
	return state
}

// ComputeChanges returns the block that turns before into after, for Changes.AddBlock.
func ComputeChanges(before, after []Account) *accountproof.BlockChanges {
	block := &accountproof.BlockChanges{FirstNewIndex: uint32(len(before))}
	var indexes []uint32
	for index, account := range after {
		if index >= len(before) {
			block.NewAddresses = append(block.NewAddresses, account.Address)
		} else if account == before[index] {
			continue
		}
		indexes = append(indexes, uint32(index))
	}
	block.ChangeCount = len(indexes)
	block.GetChange = func(position int) (index uint32, balance, counter uint64) {
		account := &after[indexes[position]]
		return indexes[position], account.Balance, account.getCounter()
	}
	return block
}

type memorySource struct {
	addresses []byte
	chunks    [][]byte
	set       *accountproof.AddressSet
}

func (s *memorySource) getAddress(index uint32) chain.PublicKey {
	return chain.PublicKey(s.addresses[int(index)*len(chain.PublicKey{}):])
}

func (s *memorySource) FindAccount(address chain.PublicKey) (index uint32, exists bool, _ error) {
	for index := range s.set.GetAccountCount() {
		if s.getAddress(index) == address {
			return index, true, nil
		}
	}
	return 0, false, nil
}

func (s *memorySource) ReadChunk(index, start, end int) ([]byte, error) {
	return s.chunks[index][start:end], nil
}

func (s *memorySource) GetAddressSet() (*accountproof.AddressSet, error) { return s.set, nil }

func (s *memorySource) ListAddresses(bucket accountproof.Bucket) (addresses []chain.PublicKey, _ error) {
	for index, key := range accountproof.ComputeKeys(s.addresses) {
		if bucket.Contains(key) {
			addresses = append(addresses, s.getAddress(uint32(index)))
		}
	}
	return addresses, nil
}
