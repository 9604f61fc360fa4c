package replay

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// slabSlotCount makes a slab 256 KiB.
const slabSlotCount = 128

// An arena with minSlotsForHugePages maps slabs of one huge page, in which a random access takes a third of the time.
const minSlotsForHugePages, hugeSlabSlotCount = 2048, 1024

// maxAvailableSlabs, in units of slabSlotCount, keeps the memory of up to 131,072 expired ids for new ones, since a page fault is expensive on a virtual machine.
const maxAvailableSlabs = 16

// arena allocates the memory of pages outside the Go heap. Inside it, the ids would double the
// collector's headroom, and a large set would keep the collector running at the soft memory limit.
//
// A slab is unmapped when all its slots are free and the others have enough free slots, or when it is unreachable. The ids of a slot do not keep
// it reachable, so a method that reads them keeps its Set or Snapshot alive until it returns.
type arena struct {
	// mutex is needed because the cleanup of a Snapshot releases slots.
	mutex sync.Mutex
	// available holds the slabs that have a free slot.
	available []*slab
	// slotCount and freeCount cover all slabs.
	slotCount, freeCount int
}

type slab struct {
	arena   *arena
	mapping []byte
	cleanup runtime.Cleanup
	free    []*slot
}

// slot is the memory of one page.
type slot struct {
	slab *slab
	ids  *[pageCapacity]chain.Hash
	// referenceCount counts the set and the snapshots that use the slot.
	referenceCount atomic.Int32
}

// mappedBytes is the size of the slabs of all arenas.
var mappedBytes atomic.Int64

// GetMappedBytes returns the memory that the sets and snapshots of this process hold outside the Go heap.
func GetMappedBytes() uint64 { return uint64(mappedBytes.Load()) }

// mapSlab panics if the process has no memory left, as an allocation in the heap would.
func (a *arena) mapSlab() *slab {
	slotCount := slabSlotCount
	if a.slotCount >= minSlotsForHugePages {
		slotCount = hugeSlabSlotCount
	}
	mapping, err := unix.Mmap(-1, 0, slotCount*pageCapacity*idSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Errorf("allocate memory for the replay set: %w", err))
	}
	if slotCount == hugeSlabSlotCount {
		storage.AdviseHugePages(mapping)
	}
	mappedBytes.Add(int64(len(mapping)))
	a.slotCount, a.freeCount = a.slotCount+slotCount, a.freeCount+slotCount
	mapped := &slab{arena: a, mapping: mapping, free: make([]*slot, slotCount)}
	mapped.cleanup = runtime.AddCleanup(mapped, unmapSlab, mapping)
	slots, pages := make([]slot, slotCount), unsafe.Slice((*[pageCapacity]chain.Hash)(unsafe.Pointer(&mapping[0])), slotCount)
	for index := range slots {
		slots[index].slab, slots[index].ids, mapped.free[index] = mapped, &pages[index], &slots[index]
	}
	return mapped
}

func unmapSlab(mapping []byte) {
	mappedBytes.Add(-int64(len(mapping)))
	_ = unix.Munmap(mapping) // A failure only keeps the memory.
}

// allocateSlot returns a slot with one reference and unspecified content.
func (a *arena) allocateSlot() *slot {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.available) == 0 {
		a.available = append(a.available, a.mapSlab())
	}
	source := a.available[0]
	allocated := source.free[len(source.free)-1]
	if source.free = source.free[:len(source.free)-1]; len(source.free) == 0 {
		a.available = slices.Delete(a.available, 0, 1)
	}
	a.freeCount--
	allocated.referenceCount.Store(1)
	return allocated
}

// releaseReference frees s after its last reference.
func (s *slot) releaseReference() {
	if s.referenceCount.Add(-1) != 0 {
		return
	}
	owner, a := s.slab, s.slab.arena
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeCount++
	switch owner.free = append(owner.free, s); {
	case len(owner.free) == 1:
		a.available = append(a.available, owner)
	case len(owner.free) == cap(owner.free) && a.freeCount > maxAvailableSlabs*slabSlotCount:
		a.slotCount, a.freeCount = a.slotCount-len(owner.free), a.freeCount-len(owner.free)
		a.available = slices.DeleteFunc(a.available, func(candidate *slab) bool { return candidate == owner })
		owner.cleanup.Stop()
		unmapSlab(owner.mapping)
		runtime.KeepAlive(owner)
	}
}
