package statefile

import (
	"encoding/binary"
	"slices"
)

// Source is a position in a sequence of entries in key order.
type Source interface {
	// GetKey returns the current entry's key, or EndKey.
	GetKey() uint32
	// GetValue returns the current entry's value, which is valid until SkipEntry.
	GetValue() []byte
	// SkipEntry moves to the next entry. It must not be called at EndKey.
	SkipEntry() error
}

// SliceSource is a Source over encoded entries in memory.
type SliceSource struct {
	Entries   []byte
	ValueSize int
}

// GetKey implements Source.
func (s *SliceSource) GetKey() uint32 {
	if len(s.Entries) == 0 {
		return EndKey
	}
	return binary.BigEndian.Uint32(s.Entries)
}

// GetValue implements Source.
func (s *SliceSource) GetValue() []byte { return s.Entries[KeySize:][:s.ValueSize] }

// SkipEntry implements Source.
func (s *SliceSource) SkipEntry() error {
	s.Entries = s.Entries[KeySize+s.ValueSize:]
	return nil
}

// MergeSources visits the entries of one or more sources in key order. Equal keys are visited in
// the order of their sources.
func MergeSources(sources []Source, visitEntry func(key uint32, value []byte) error) error {
	getHeapItem := func(sourceIndex uint32) uint64 {
		return uint64(sources[sourceIndex].GetKey())<<32 | uint64(sourceIndex)
	}
	heap := make([]uint64, len(sources))
	for index := range heap {
		heap[index] = getHeapItem(uint32(index))
	}
	slices.Sort(heap)
	for {
		key, sourceIndex := uint32(heap[0]>>32), uint32(heap[0])
		if key == EndKey {
			return nil
		}
		if err := visitEntry(key, sources[sourceIndex].GetValue()); err != nil {
			return err
		}
		if err := sources[sourceIndex].SkipEntry(); err != nil {
			return err
		}
		replaceMinimum(heap, getHeapItem(sourceIndex))
	}
}

// replaceMinimum replaces the root of a binary min-heap by item.
func replaceMinimum(heap []uint64, item uint64) {
	parent := 0
	for child := 1; child < len(heap); child = 2*parent + 1 {
		if child+1 < len(heap) && heap[child+1] < heap[child] {
			child++
		}
		if item <= heap[child] {
			break
		}
		heap[parent], parent = heap[child], child
	}
	heap[parent] = item
}
