package accountproof

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/shabatch"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	// The number of buckets doubles when they hold bucketLoad addresses on average, up to 1<<maxBucketBits.
	bucketLoad    = 128
	maxBucketBits = 16
)

// Bucket is the addresses whose key, the first 16 bits of their SHA-256 digest, is from FirstKey to LastKey.
type Bucket struct{ FirstKey, LastKey uint16 }

// ComputeKeys returns the key of each address in addresses, which is their concatenation.
func ComputeKeys(addresses []byte) []uint16 {
	digests := make([]chain.Hash, len(addresses)/addressSize)
	shabatch.HashMessages(digests, addressSize, func(index int, message []byte) { copy(message, addresses[index*addressSize:]) })
	keys := make([]uint16, len(digests))
	for index := range digests {
		keys[index] = binary.BigEndian.Uint16(digests[index][:])
	}
	return keys
}

// Contains reports whether the addresses with key belong to b.
func (b Bucket) Contains(key uint16) bool { return b.FirstKey <= key && key <= b.LastKey }

// getKeyShift returns the number of key bits that do not select the bucket.
func getKeyShift(accountCount uint32) int {
	return maxBucketBits - min(maxBucketBits, bits.Len32(accountCount/bucketLoad))
}

// AddressSet covers the addresses of a state by their keys, so that one bucket shows the absence of
// an address. Each bucket is a hash chain in index order, so a new account costs two hashes and no read.
type AddressSet struct {
	accountCount uint32
	keyShift     int
	// heads has the end of each bucket's chain, which starts at zero.
	heads []chain.Hash
}

// NewAddressSet returns a set to which the addresses from GetAccountCount up to accountCount must be added.
// It starts as a copy of earlier, which may be nil, if that has the right buckets.
func NewAddressSet(earlier *AddressSet, accountCount uint32) *AddressSet {
	keyShift := getKeyShift(accountCount)
	if CountReusedAddresses(earlier, accountCount) > 0 {
		return &AddressSet{accountCount: earlier.accountCount, keyShift: keyShift, heads: slices.Clone(earlier.heads)}
	}
	return &AddressSet{keyShift: keyShift, heads: make([]chain.Hash, CountBuckets(accountCount))}
}

// CountReusedAddresses returns the number of addresses with which NewAddressSet(earlier, accountCount) starts.
func CountReusedAddresses(earlier *AddressSet, accountCount uint32) uint32 {
	if earlier == nil || earlier.keyShift != getKeyShift(accountCount) || earlier.accountCount > accountCount {
		return 0
	}
	return earlier.accountCount
}

// CountBuckets returns the number of buckets in the set of accountCount addresses.
func CountBuckets(accountCount uint32) int { return 1 << (maxBucketBits - getKeyShift(accountCount)) }

// Append appends the number of addresses and the end of each chain. s must be complete.
func (s *AddressSet) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(slices.Grow(buffer, indexSize+len(s.heads)*hashSize), s.accountCount)
	for index := range s.heads {
		buffer = append(buffer, s.heads[index][:]...)
	}
	return buffer
}

// ReadAddressSet reads the output of Append.
func ReadAddressSet(reader *codec.Reader) *AddressSet {
	accountCount := reader.ReadUint32()
	set := NewAddressSet(nil, accountCount)
	set.accountCount = accountCount
	for index := range set.heads {
		reader.ReadInto(set.heads[index][:])
	}
	return set
}

// GetAccountCount returns the number of addresses in s.
func (s *AddressSet) GetAccountCount() uint32 { return s.accountCount }

// AddAddresses adds the concatenated addresses of the next accounts.
func (s *AddressSet) AddAddresses(addresses []byte) {
	keys := ComputeKeys(addresses)
	s.accountCount += uint32(len(keys))
	var digests [64]chain.Hash
	for len(keys) > 0 {
		// A batch extends each chain at most once.
		var isExtended [1 << maxBucketBits / 64]uint64
		count := 0
		for ; count < min(len(keys), len(digests)); count++ {
			bucket := keys[count] >> s.keyShift
			if isExtended[bucket/64]>>(bucket%64)&1 != 0 {
				break
			}
			isExtended[bucket/64] |= 1 << (bucket % 64)
		}
		shabatch.HashMessages(digests[:count], hashSize+addressSize, func(index int, message []byte) {
			*(*chain.Hash)(message) = s.heads[keys[index]>>s.keyShift]
			copy(message[hashSize:], addresses[index*addressSize:])
		})
		for index, key := range keys[:count] {
			s.heads[key>>s.keyShift] = digests[index]
		}
		keys, addresses = keys[count:], addresses[count*addressSize:]
	}
}

// extendChain is one step of AddAddresses.
func extendChain(head *chain.Hash, address []byte) {
	var preimage [hashSize + addressSize]byte
	copy(preimage[copy(preimage[:], head[:]):], address)
	*head = sha256.Sum256(preimage[:])
}

// ComputeRoot returns the Merkle root of the buckets.
func (s *AddressSet) ComputeRoot() chain.Hash { return transfer.ReduceToRoot(slices.Clone(s.heads)) }

// proveAbsence appends the addresses in the bucket of address, and the path of that bucket.
func (w *proofWriter) proveAbsence(source Source, address chain.PublicKey) {
	set, err := source.GetAddressSet()
	if err != nil {
		w.recordError(err)
		return
	}
	key, keyMask := ComputeKeys(address[:])[0], uint16(1<<set.keyShift-1)
	members, err := source.ListAddresses(Bucket{FirstKey: key &^ keyMask, LastKey: key | keyMask})
	w.recordError(err)
	w.encoded = codec.AppendCount(w.encoded, len(members))
	for _, member := range members {
		w.encoded = append(w.encoded, member[:]...)
	}
	w.appendPath(transfer.BuildTree(set.heads).GetPath(int(key >> set.keyShift)))
}

// verifyAbsence reads what proveAbsence appended.
func (r proofReader) verifyAbsence(s *Summary, address chain.PublicKey) {
	var head chain.Hash
	for member := range slices.Chunk(r.ReadBytes(r.ReadCount(MaxSize, addressSize)*addressSize), addressSize) {
		if chain.PublicKey(member) == address {
			r.Failf("the address is reported as absent, but its bucket lists it")
		}
		extendChain(&head, member)
	}
	keyShift := getKeyShift(s.AccountCount)
	bucketIndex := uint32(ComputeKeys(address[:])[0] >> keyShift)
	if !transfer.VerifyPath(s.AddressSetRoot, head, bucketIndex, 1<<(maxBucketBits-keyShift), r.readPath()) {
		r.Failf("the addresses of bucket %d are not those of the state at height %d", bucketIndex, s.Height)
	}
}
