package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
)

// The address index is a stack of runs that map the hash of an address to its account index.
// Hashes may collide, so a search compares each candidate with the address table.
const (
	addressKeyBits = 31
	indexValueSize = 4
	// Until it reaches a run of the index, the value of a new entry is followed by a fingerprint: further bits of the hash.
	// They spare the check for duplicates two random reads per collision, of which 100 million accounts have 2.3 million.
	fingerprintSize = 4
)

// addressHasher is the pair-multiply-shift hash, which is strongly universal: addresses that are
// chosen without knowledge of the node's seed collide no more often than random ones. hash/maphash
// cannot serve, because its seed cannot be stored.
type addressHasher [addressSize/4 + 1]uint64

func newAddressHasher(seed uint64) (hasher addressHasher) {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	generator := rand.NewChaCha8(key)
	for index := range hasher {
		hasher[index] = generator.Uint64()
	}
	return hasher
}

func (h *addressHasher) hashAddress(address *chain.PublicKey) uint32 {
	key, _ := h.hashWithFingerprint(address)
	return key
}

func (h *addressHasher) hashWithFingerprint(address *chain.PublicKey) (key, fingerprint uint32) {
	sum := h[len(h)-1]
	for index := range addressSize / 8 {
		word := binary.LittleEndian.Uint64(address[8*index:])
		sum += (h[2*index] + word>>32) * (h[2*index+1] + uint64(uint32(word)))
	}
	return uint32(sum >> (64 - addressKeyBits)), uint32(sum >> (32 - addressKeyBits))
}

func (y *layout) readAddress(index AccountIndex, address *chain.PublicKey) error {
	return y.addresses.ReadBlock(address[:], int(index), 0)
}

// addAddresses adds the addresses of those indexes that are in range.
func (y *layout) addAddresses(prefetcher *statefile.Prefetcher, indexes []AccountIndex) {
	for _, index := range indexes {
		if index < y.accountCount {
			prefetcher.AddBlock(&y.addresses, int(index))
		}
	}
}

func (y *layout) prefetchAddresses(indexes []AccountIndex) {
	var prefetcher statefile.Prefetcher
	prefetcher.Start(&y.missTrackers.addresses)
	y.addAddresses(&prefetcher, indexes)
	prefetcher.LoadAll()
}

func (y *layout) findAddress(address *chain.PublicKey) (AccountIndex, error) {
	return y.findKey(y.hasher.hashAddress(address), address)
}

// findKey returns the account with the hash key and the given address, or NoAccount. If address
// is nil, it returns the first account with that hash.
func (y *layout) findKey(key uint32, address *chain.PublicKey) (AccountIndex, error) {
	var cursor statefile.Cursor
	for _, run := range y.indexRuns {
		if !run.mayHaveKey(key) {
			continue
		}
		err := cursor.SeekKey(&run.run, key)
		for ; err == nil && cursor.GetKey() == key; err = cursor.SkipEntry() {
			index := AccountIndex(binary.BigEndian.Uint32(cursor.GetValue()))
			if address == nil {
				return index, nil
			}
			if isMatch, err := y.hasAddress(index, address); isMatch || err != nil {
				return index, err
			}
		}
		if err != nil {
			return NoAccount, err
		}
	}
	return NoAccount, nil
}

func (y *layout) hasAddress(index AccountIndex, address *chain.PublicKey) (bool, error) {
	var stored chain.PublicKey
	err := y.readAddress(index, &stored)
	return stored == *address, err
}

// findAddresses is findAddress for at most prefetchBatchSize addresses, with overlapping misses.
func (y *layout) findAddresses(indexes []AccountIndex, addresses []*chain.PublicKey) (err error) {
	var prefetcher statefile.Prefetcher
	prefetcher.Start(&y.missTrackers.index)
	keys := make([]uint32, 0, prefetchBatchSize)
	for _, address := range addresses {
		keys = append(keys, y.hasher.hashAddress(address))
	}
	for _, run := range y.indexRuns {
		candidates := make([]uint32, 0, prefetchBatchSize)
		for _, key := range keys {
			if run.mayHaveKey(key) {
				candidates = append(candidates, key)
			}
		}
		for _, key := range candidates {
			prefetcher.AddBucket(&run.run, key)
		}
		prefetcher.LoadAll()
		for _, key := range candidates {
			prefetcher.AddEntries(&run.run, key)
		}
	}
	prefetcher.LoadAll()
	for position, key := range keys {
		indexes[position], err = y.findKey(key, nil)
		if err != nil {
			return err
		}
	}
	y.prefetchAddresses(indexes)
	for position, candidate := range indexes {
		if candidate == NoAccount {
			continue
		}
		isMatch, err := y.hasAddress(candidate, addresses[position])
		if err == nil && !isMatch {
			indexes[position], err = y.findKey(keys[position], addresses[position])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// extendIndex adds the addresses of y from first on to y.indexRuns. More than limits.sortAccounts
// of them are sorted in batches, through temporary runs.
func (s *store) extendIndex(y *layout, first AccountIndex, pacer *pacer) error {
	if first == y.accountCount {
		return nil
	}
	merge := s.planMerge(y.indexRuns, int(y.accountCount-first))
	var batchRuns []*dataFile
	keepEntry := func(uint32, []byte) (bool, error) { return true, nil }
	for ; y.accountCount-first > s.limits.sortAccounts; first += s.limits.sortAccounts {
		sources, err := y.sortIndexEntries(first, first+s.limits.sortAccounts)
		if err != nil {
			return err
		}
		batch := runMerge{kept: batchRuns, capacity: int(s.limits.sortAccounts)}
		batchRuns, err = s.writeRun(indexBatchFilePrefix, batch, sources, keepEntry, pacer)
		if err != nil {
			return err
		}
	}
	sources, err := y.sortIndexEntries(first, y.accountCount)
	if err != nil {
		return err
	}
	merge.absorbed = slices.Concat(merge.absorbed, batchRuns)
	y.indexRuns, err = s.writeRun(indexFilePrefix, merge, sources, y.newDuplicateDetector(), pacer)
	if err != nil {
		return err
	}
	return s.removeDataFiles(batchRuns)
}

// sortIndexEntries returns one source with the index entries of the accounts from first up to end.
func (y *layout) sortIndexEntries(first, end AccountIndex) ([]statefile.Source, error) {
	var sorter radixsort.Sorter
	items := sorter.AllocateItems(int(end - first))
	buffer, fingerprints := y.newChunkBuffer(), make([]uint32, len(items))
	for index := first; index < end; {
		addresses := buffer[:min(len(buffer), int(end-index)*addressSize)]
		if err := y.addresses.ReadRange(addresses, int(index)*addressSize); err != nil {
			return nil, err
		}
		for address := range slices.Chunk(addresses, addressSize) {
			items[index-first].Key, fingerprints[index-first] = y.hasher.hashWithFingerprint((*chain.PublicKey)(address))
			items[index-first].Position = uint32(index)
			index++
		}
	}
	encoded := make([]byte, 0, len(items)*(statefile.KeySize+indexValueSize+fingerprintSize))
	for _, item := range sorter.SortItems() {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, item.Key), item.Position)
		encoded = binary.BigEndian.AppendUint32(encoded, fingerprints[item.Position-uint32(first)])
	}
	return []statefile.Source{&statefile.SliceSource{Entries: encoded, ValueSize: indexValueSize + fingerprintSize}}, nil
}

// indexValue is the decoded value of an index entry.
type indexValue struct {
	index AccountIndex
	// Only a new entry has a fingerprint.
	isNew       bool
	fingerprint uint32
}

func decodeIndexValue(encoded []byte) indexValue {
	value := indexValue{index: AccountIndex(binary.BigEndian.Uint32(encoded)), isNew: len(encoded) > indexValueSize}
	if value.isNew {
		value.fingerprint = binary.BigEndian.Uint32(encoded[indexValueSize:])
	}
	return value
}

// mayBeDuplicate reports whether v and other, which have one key, can have one address. Old entries have distinct addresses.
func (v indexValue) mayBeDuplicate(other indexValue) bool {
	return v.isNew != other.isNew || (v.isNew && v.fingerprint == other.fingerprint)
}

// newDuplicateDetector returns a filter that keeps every index entry, and fails if two accounts
// have one address.
func (y *layout) newDuplicateDetector() entryFilter {
	var currentKey uint32
	var collisions []indexValue
	return func(key uint32, encoded []byte) (bool, error) {
		if key != currentKey {
			currentKey, collisions = key, collisions[:0]
		}
		value := decodeIndexValue(encoded)
		for _, other := range collisions {
			if !value.mayBeDuplicate(other) {
				continue
			}
			var address chain.PublicKey
			if err := y.readAddress(other.index, &address); err != nil {
				return false, err
			}
			if isMatch, err := y.hasAddress(value.index, &address); err != nil {
				return false, err
			} else if isMatch {
				return false, &genesis.DuplicateAccountError{Address: address}
			}
		}
		collisions = append(collisions, value)
		return true, nil
	}
}
