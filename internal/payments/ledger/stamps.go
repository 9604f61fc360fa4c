package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// changeStamp numbers a period of limits.stampBlocks blocks, modulo 2^22. A stored record
// has the stamp of its last change, or a later one, in the bits that its balance and counter do not
// use. That lets a node send a peer only the records that changed after the peer's height. Stamps
// differ between nodes, and are cleared before a chunk is hashed.
type changeStamp uint64

const (
	valueBits     = 53
	valueMask     = 1<<valueBits - 1
	halfStampBits = 64 - valueBits
	stampMask     = 1<<(2*halfStampBits) - 1
)

// getStamp returns the stamp of the block at height. Only the genesis has the period 0.
func (l *limits) getStamp(height chain.Height) changeStamp {
	return changeStamp((height + l.stampBlocks - 1) / l.stampBlocks)
}

func (r record) encodeRecord(destination []byte, stamp changeStamp) {
	binary.BigEndian.PutUint64(destination, r.balance|uint64(stamp>>halfStampBits)<<valueBits)
	binary.BigEndian.PutUint64(destination[8:], r.counter|uint64(stamp)<<valueBits)
}

func decodeRecord(encoded []byte) record {
	balance, nonce := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
	return record{balance: balance & valueMask, counter: nonce & valueMask}
}

func decodeStamp(encoded []byte) changeStamp {
	high, low := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
	return changeStamp(high>>valueBits<<halfStampBits | low>>valueBits)
}

// clearStamps turns a stored chunk into the chunk of a snapshot.
func clearStamps(chunk []byte, location chunkRange) {
	if location.isAddresses {
		return
	}
	// This loop runs over every record of a snapshot, so it avoids byte swaps.
	mask := bits.ReverseBytes64(valueMask)
	for offset := 0; offset+recordSize <= len(chunk); offset += recordSize {
		encoded := (*[recordSize]byte)(chunk[offset : offset+recordSize : offset+recordSize])
		binary.LittleEndian.PutUint64(encoded[:], binary.LittleEndian.Uint64(encoded[:])&mask)
		binary.LittleEndian.PutUint64(encoded[8:], binary.LittleEndian.Uint64(encoded[8:])&mask)
	}
}

// stampChanges overwrites the records of stored that differ from those of chunk, which is later.
// An equal record has not changed in between: each change raises its counter, except that before
// rules version 2 a payment to it only raises its balance.
func stampChanges(stored, chunk []byte, stamp changeStamp) {
	for offset := 0; offset < len(chunk); offset += recordSize {
		if later := decodeRecord(chunk[offset:]); later != decodeRecord(stored[offset:]) {
			later.encodeRecord(stored[offset:], stamp)
		}
	}
}

// encodeDifference lists the records of stored whose stamp is above after and at most last:
//
//	for each record: the number of records skipped, balance, counter
//	at the end:      the number of records that remain
//
// All are varints, and a counter is rotated so that its flag is the lowest bit. A stamp that wrapped
// around can only add a record to the list.
func encodeDifference(stored []byte, after, last changeStamp) []byte {
	var difference []byte
	var skippedCount uint64
	for encoded := range slices.Chunk(stored, recordSize) {
		if (decodeStamp(encoded)-after-1)&stampMask >= last-after {
			skippedCount++
			continue
		}
		changed := decodeRecord(encoded)
		for _, value := range [...]uint64{skippedCount, changed.balance, rotateValue(changed.counter, 1)} {
			difference = binary.AppendUvarint(difference, value)
		}
		skippedCount = 0
	}
	return binary.AppendUvarint(difference, skippedCount)
}

// rotateValue rotates the valueBits bits of value to the left.
func rotateValue(value uint64, distance int) uint64 {
	return (value<<distance | value>>(valueBits-distance)) & valueMask
}

// visitDifference decodes the difference of a chunk with recordCount records.
func visitDifference(difference []byte, recordCount int, visitRecord func(position int, changed record)) error {
	reader := codec.NewReader(difference)
	for position := 0; reader.Err() == nil; position++ {
		position += int(reader.ReadUvarint(uint64(recordCount - position)))
		if position == recordCount {
			break
		}
		visitRecord(position, record{balance: reader.ReadUvarint(valueMask), counter: rotateValue(reader.ReadUvarint(valueMask), valueBits-1)})
	}
	return reader.Finish()
}

// applyDifference overwrites the records of chunk that difference lists.
func applyDifference(chunk, difference []byte) error {
	return visitDifference(difference, len(chunk)/recordSize, func(position int, changed record) {
		changed.encodeRecord(chunk[position*recordSize:], 0)
	})
}
