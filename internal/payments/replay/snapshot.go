package replay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sort"
	"unsafe"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// The canonical encoding of a set has, for each expiry in ascending order:
//
//	u64 expires_at | u32 count, at least 1 | ids in ascending order
const (
	bucketHeaderSize = 8 + 4
	idSize           = len(chain.Hash{})
)

// GetMaxSize returns an upper bound on the encoded size of a set of capacity ids.
func GetMaxSize(capacity int) int64 { return int64(capacity) * int64(bucketHeaderSize+idSize) }

// Snapshot is the canonical encoding of a set at one height. It shares the set's memory until it is
// unreachable. It is immutable and safe for concurrent use.
type Snapshot struct {
	parts []snapshotPart
	size  int64
}

// snapshotPart is the header of a bucket, or the ids of a page.
type snapshotPart struct {
	offset  int64
	encoded []byte
}

// GetSize returns the size of the encoding.
func (s *Set) GetSize() int { return len(s.buckets)*bucketHeaderSize + s.count*idSize }

// Freeze returns the present content. It counts as a change of s, and copies no id.
func (s *Set) Freeze() *Snapshot { return s.freezeBuckets(func(*bucket) bool { return true }) }

// FreezeUpdate is Freeze for only the expiries that have new ids since the set was last frozen or read.
// ReadUpdate turns that earlier set into the present one.
func (s *Set) FreezeUpdate() *Snapshot {
	return s.freezeBuckets(func(b *bucket) bool { return b.hasNewIDs })
}

func (s *Set) freezeBuckets(isSelected func(*bucket) bool) *Snapshot {
	var selected []*bucket
	partCount := 0
	for index := range s.buckets {
		if b := &s.buckets[index]; isSelected(b) {
			selected, partCount, b.hasNewIDs = append(selected, b), partCount+1+len(b.pages), false
		}
	}
	snapshot := &Snapshot{parts: make([]snapshotPart, 0, partCount)}
	slots := make([]*slot, 0, partCount)
	for _, b := range selected {
		header, count := new([bucketHeaderSize]byte), 0
		snapshot.parts = append(snapshot.parts, snapshotPart{offset: snapshot.size, encoded: header[:]})
		snapshot.size += bucketHeaderSize
		for index := range b.pages {
			p := &b.pages[index]
			p.slot.referenceCount.Add(1)
			slots = append(slots, p.slot)
			snapshot.parts = append(snapshot.parts, snapshotPart{offset: snapshot.size, encoded: getBytes(p.ids)})
			snapshot.size += int64(len(p.ids) * idSize)
			count += len(p.ids)
		}
		binary.BigEndian.PutUint64(header[:], b.expiresAt)
		binary.BigEndian.PutUint32(header[8:], uint32(count))
	}
	runtime.AddCleanup(snapshot, releaseSlots, slots)
	return snapshot
}

func releaseSlots(slots []*slot) {
	for _, released := range slots {
		released.releaseReference()
	}
}

// GetSize returns the size of the encoding, which is 0 for an empty set.
func (s *Snapshot) GetSize() int64 { return s.size }

// ReadAt implements io.ReaderAt.
func (s *Snapshot) ReadAt(destination []byte, offset int64) (count int, _ error) {
	if offset < 0 || offset > s.size {
		return 0, fmt.Errorf("offset is %d, expected 0 to %d", offset, s.size)
	}
	defer runtime.KeepAlive(s)
	index := max(0, sort.Search(len(s.parts), func(index int) bool { return s.parts[index].offset > offset })-1)
	for ; count < len(destination) && index < len(s.parts); index++ {
		part := &s.parts[index]
		count += copy(destination[count:], part.encoded[offset+int64(count)-part.offset:])
	}
	if count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}

// getBytes returns the memory of ids, of which there is at least one.
func getBytes(ids []chain.Hash) []byte { return unsafe.Slice(&ids[0][0], len(ids)*idSize) }

// ReadUpdate decodes a Snapshot up to the end of source. It replaces the ids of each expiry that source has, and omits the keys below
// sealEnd. An error comes from source, or wraps codec.ErrMalformed, and leaves s unusable.
func (s *Set) ReadUpdate(source io.Reader, sealEnd transfer.Key) error {
	defer runtime.KeepAlive(s)
	reader := bufio.NewReaderSize(source, 64<<10)
	for previous := (*bucket)(nil); ; {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		b, err := s.readBucket(reader)
		switch {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return fmt.Errorf("%w: the replay set is truncated after %d ids", codec.ErrMalformed, s.count)
		case err != nil:
			return err
		case previous != nil && b.expiresAt <= previous.expiresAt:
			return fmt.Errorf("%w: the replay set has expires_at %d after %d, expected ascending times", codec.ErrMalformed, b.expiresAt, previous.expiresAt)
		}
		index, found := s.findBucket(b.expiresAt)
		if found {
			s.count -= s.buckets[index].removeFirst(s.count)
			s.buckets = slices.Delete(s.buckets, index, index+1)
		}
		s.buckets, previous = slices.Insert(s.buckets, index, *b), b
		s.removeSealed(sealEnd)
	}
}

func (s *Set) removeSealed(sealEnd transfer.Key) {
	count := 0
	for key := range s.ListKeys() {
		if transfer.CompareKeys(key, sealEnd) >= 0 {
			break
		}
		count++
	}
	s.removeFirst(count)
}

// readBucket adds the ids of its result to s.count.
func (s *Set) readBucket(reader io.Reader) (*bucket, error) {
	var header [bucketHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	b, count := &bucket{arena: s.arena, expiresAt: binary.BigEndian.Uint64(header[:])}, int(binary.BigEndian.Uint32(header[8:]))
	if count == 0 {
		return nil, fmt.Errorf("%w: the replay set has 0 ids with expires_at %d, expected at least 1", codec.ErrMalformed, b.expiresAt)
	}
	defer runtime.KeepAlive(b)
	var previous *chain.Hash
	for ; count > 0; count -= pageCapacity {
		p := s.arena.allocatePage()
		ids := p.ids[:min(count, pageCapacity)]
		if _, err := io.ReadFull(reader, getBytes(ids)); err != nil {
			return nil, err
		}
		for index := range ids {
			if previous != nil && !isLess(previous, &ids[index]) {
				return nil, fmt.Errorf("%w: the replay set has id %s after %s, expected ascending ids", codec.ErrMalformed, ids[index], *previous)
			}
			previous = &ids[index]
		}
		p.setIDs(ids)
		b.pages = append(b.pages, p)
		s.count += len(ids)
	}
	return b, nil
}
