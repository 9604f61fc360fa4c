// Package codec reads the canonical binary layouts of the project. Fixed-width
// integers are big-endian; variable-width integers are minimal unsigned LEB128.
// Encoders use the append functions of encoding/binary directly.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error that a Reader returns.
var ErrMalformed = errors.New("malformed encoding")

// Reader consumes a byte slice. After the first failure every read returns a
// zero value, so a decoder checks the error once, with Finish.
type Reader struct {
	remaining []byte
	err       error
}

// NewReader returns a Reader over encoded. Slices that it returns alias encoded.
func NewReader(encoded []byte) *Reader { return &Reader{remaining: encoded} }

// Failf records a failure unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %w", ErrMalformed, fmt.Errorf(format, arguments...))
		r.remaining = nil
	}
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.remaining) }

// Finish returns the first failure, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.remaining) != 0 {
		r.Failf("%d trailing bytes", len(r.remaining))
	}
	return r.err
}

// ReadBytes returns the next size bytes, or nil after a failure.
func (r *Reader) ReadBytes(size int) []byte {
	if size < 0 || size > len(r.remaining) {
		r.Failf("field of %d bytes, but %d bytes remain", size, len(r.remaining))
		return nil
	}
	field := r.remaining[:size:size]
	r.remaining = r.remaining[size:]
	return field
}

// ReadInto fills destination with the next bytes.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadBytes(len(destination))) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	var field [1]byte
	r.ReadInto(field[:])
	return field[0]
}

// ReadBool reads one byte that must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Failf("boolean has value %d", value)
	}
	return value == 1
}

// ReadUint16 reads a big-endian 16-bit integer.
func (r *Reader) ReadUint16() uint16 {
	var field [2]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint16(field[:])
}

// ReadUint32 reads a big-endian 32-bit integer.
func (r *Reader) ReadUint32() uint32 {
	var field [4]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint32(field[:])
}

// ReadUint64 reads a big-endian 64-bit integer.
func (r *Reader) ReadUint64() uint64 {
	if field := r.ReadBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

// ReadUvarint reads a minimally encoded variable-width integer of at most limit.
func (r *Reader) ReadUvarint(limit uint64) uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 || (size > 1 && r.remaining[size-1] == 0) {
		r.Failf("truncated or non-minimal varint")
		return 0
	}
	if value > limit {
		r.Failf("value %d exceeds the limit %d", value, limit)
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// ReadCount reads an element count of at most limit. It fails if the unread
// bytes cannot hold that many elements of minElementSize bytes, so the result
// is safe to allocate.
func (r *Reader) ReadCount(limit, minElementSize int) int {
	count := int(r.ReadUvarint(uint64(limit)))
	if count*minElementSize > len(r.remaining) {
		r.Failf("count %d needs at least %d bytes, but %d remain", count, count*minElementSize, len(r.remaining))
		return 0
	}
	return count
}

// ReadPrefixed reads a byte string of at most limit bytes written by AppendPrefixed.
func (r *Reader) ReadPrefixed(limit int) []byte { return r.ReadBytes(r.ReadCount(limit, 1)) }

// AppendCount appends an element count.
func AppendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(count))
}

// AppendPrefixed appends the length of field and then field.
func AppendPrefixed(buffer, field []byte) []byte {
	return append(AppendCount(buffer, len(field)), field...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}
