package ledger

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
)

const (
	slotSize = 4
	// A slot is 0 when empty. Otherwise its low slotIndexBits bits hold an account
	// index, and the others hold a non-zero tag taken from the address's hash.
	slotIndexBits = 28
	slotIndexMask = 1<<slotIndexBits - 1
	tagCount      = 1<<(8*slotSize-slotIndexBits) - 1
	// yieldInterval is the number of items after which a background loop lets other goroutines run.
	yieldInterval = 4096
)

// addressIndex maps the addresses of a base to account indexes, by linear
// probing. Its hash has a secret seed, so chosen addresses cannot collide. It is
// derived data in an unlinked mapped file, and is rebuilt by every Open.
//
// Slots are only ever filled, so one goroutine may insert while others search.
type addressIndex struct {
	seed    maphash.Seed
	mapping []byte
	slots   []uint32
}

// getSlotCount returns the size of a new index, which is at most half full.
func getSlotCount(accountCount AccountIndex) int { return 2*int(accountCount) + 16 }

func newAddressIndex(directory *directory, accountCount AccountIndex) (*addressIndex, error) {
	slotCount := getSlotCount(accountCount)
	mapping, err := directory.mapScratchFile(slotCount * slotSize)
	if err != nil {
		return nil, err
	}
	slots := unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(mapping))), slotCount)
	return &addressIndex{seed: maphash.MakeSeed(), mapping: mapping, slots: slots}, nil
}

// canHold reports whether accountCount accounts fill at most three quarters of the slots.
func (x *addressIndex) canHold(accountCount AccountIndex) bool {
	return 4*int(accountCount) <= 3*len(x.slots)
}

// hashAddress returns the position at which the search for address starts, and its tag.
func (x *addressIndex) hashAddress(address *chain.PublicKey) (position uint64, tag uint32) {
	hash := maphash.Bytes(x.seed, address[:])
	position, _ = bits.Mul64(hash, uint64(len(x.slots)))
	return position, (1 + uint32(uint16(hash))%tagCount) << slotIndexBits
}

// probeSlots returns the index of address among addresses, or NoAccount with the
// empty slot and the tag for inserting it. It skips the accounts beyond addresses.
func (x *addressIndex) probeSlots(addresses []byte, address *chain.PublicKey) (index AccountIndex, emptySlot *uint32, tag uint32) {
	position, tag := x.hashAddress(address)
	for {
		slot := atomic.LoadUint32(&x.slots[position])
		if slot == 0 {
			return NoAccount, &x.slots[position], tag
		}
		index = AccountIndex(slot & slotIndexMask)
		if slot&^slotIndexMask == tag && int(index)*addressSize < len(addresses) && *getAddressAt(addresses, index) == *address {
			return index, nil, tag
		}
		if position++; position == uint64(len(x.slots)) {
			position = 0
		}
	}
}

func (x *addressIndex) findAddress(addresses []byte, address *chain.PublicKey) AccountIndex {
	index, _, _ := x.probeSlots(addresses, address)
	return index
}

// insertAddresses inserts the accounts of addresses from first on.
func (x *addressIndex) insertAddresses(addresses []byte, first AccountIndex) error {
	for index := first; int(index)*addressSize < len(addresses); index++ {
		address := getAddressAt(addresses, index)
		existing, emptySlot, tag := x.probeSlots(addresses, address)
		if existing != NoAccount {
			return &genesis.DuplicateAccountError{Address: *address}
		}
		atomic.StoreUint32(emptySlot, tag|uint32(index))
		if index%yieldInterval == 0 {
			runtime.Gosched()
		}
	}
	return nil
}
