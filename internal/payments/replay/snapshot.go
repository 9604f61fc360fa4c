package replay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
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
	offset int64
	header *[bucketHeaderSize]byte
	ids    []chain.Hash
}

// Freeze returns the present content. It counts as a change of s, and copies no id.
func (s *Set) Freeze() *Snapshot {
	partCount := len(s.buckets)
	for _, b := range s.buckets {
		partCount += len(b.pages)
	}
	snapshot := &Snapshot{parts: make([]snapshotPart, 0, partCount)}
	slots := make([]*slot, 0, partCount)
	for _, b := range s.buckets {
		header, count := new([bucketHeaderSize]byte), 0
		snapshot.parts = append(snapshot.parts, snapshotPart{offset: snapshot.size, header: header})
		snapshot.size += bucketHeaderSize
		for index := range b.pages {
			p := &b.pages[index]
			p.slot.referenceCount.Add(1)
			slots = append(slots, p.slot)
			snapshot.parts = append(snapshot.parts, snapshotPart{offset: snapshot.size, ids: p.ids})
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
	var buffer [pageCapacity * idSize]byte
	index := max(0, sort.Search(len(s.parts), func(index int) bool { return s.parts[index].offset > offset })-1)
	for ; count < len(destination) && index < len(s.parts); index++ {
		part, encoded := &s.parts[index], buffer[:0]
		if part.header != nil {
			encoded = part.header[:]
		}
		for position := range part.ids {
			encoded = append(encoded, part.ids[position][:]...)
		}
		count += copy(destination[count:], encoded[offset+int64(count)-part.offset:])
	}
	if count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}

// ReadSet decodes a set up to the end of source. An error comes from source, or wraps codec.ErrMalformed.
func ReadSet(source io.Reader) (*Set, error) {
	reader, set := bufio.NewReaderSize(source, 64<<10), NewSet()
	for {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return set, nil
		} else if err != nil {
			return nil, err
		}
		if err := set.readBucket(reader); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%w: the replay set is truncated after %d ids", codec.ErrMalformed, set.count)
		} else if err != nil {
			return nil, err
		}
	}
}

func (s *Set) readBucket(reader io.Reader) error {
	var header [bucketHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return err
	}
	b, count := bucket{arena: s.arena, expiresAt: binary.BigEndian.Uint64(header[:])}, int(binary.BigEndian.Uint32(header[8:]))
	if count == 0 || (len(s.buckets) > 0 && b.expiresAt <= s.buckets[len(s.buckets)-1].expiresAt) {
		return fmt.Errorf("%w: the replay set has %d ids with expires_at %d, expected at least 1 and ascending times",
			codec.ErrMalformed, count, b.expiresAt)
	}
	defer runtime.KeepAlive(&b)
	var previous *chain.Hash
	for ; count > 0; count -= pageCapacity {
		p := s.arena.allocatePage()
		ids := p.ids[:min(count, pageCapacity)]
		for index := range ids {
			id := &ids[index]
			if _, err := io.ReadFull(reader, id[:]); err != nil {
				return err
			}
			if previous != nil && !isLess(previous, id) {
				return fmt.Errorf("%w: the replay set has id %s after %s, expected ascending ids", codec.ErrMalformed, *id, *previous)
			}
			previous = id
		}
		p.setIDs(ids)
		b.pages = append(b.pages, p)
		s.count += len(ids)
	}
	s.buckets = append(s.buckets, b)
	return nil
}
