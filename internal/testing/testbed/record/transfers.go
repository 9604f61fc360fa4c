package record

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Result is the way in which a submission ended for its client.
type Result uint8

// The values are part of the file format.
const (
	// ResultUnsent means that the load generator never attempted the submission.
	ResultUnsent Result = iota
	// ResultUnfinished means that no conclusive response arrived.
	ResultUnfinished
	// ResultFinal means that a node reported the transfer final.
	ResultFinal
	// ResultExpired means that the client checked a proof of expiry, and did not sign again.
	ResultExpired
	// ResultInvalid is a refusal that a retry cannot change.
	ResultInvalid
	// ResultAbandoned is a retryable refusal after which the client stopped resending.
	ResultAbandoned
	resultCount
)

func (r Result) String() string {
	return [...]string{"unsent", "unfinished", "final", "expired", "invalid", "abandoned"}[r]
}

// Submission is what a client sent and received. The workload gives the remaining fields of the transfer.
type Submission struct {
	Index uint32
	// ExpiresAt is that of the last transfer. The ResignCount earlier ones expired with a proof.
	ExpiresAt   uint32
	ResignCount uint8
	// SendMillis and EndMillis run from the scheduled time to the first attempt and to the result.
	SendMillis, EndMillis uint32
	Result                Result

	// The remaining fields are set for ResultFinal.
	Outcome   transfer.Outcome `json:",omitempty"`
	Threshold chain.Percent
	Height    uint32
	Position  uint32
}

// GetLatency returns the time from the scheduled first send to the result.
func (s *Submission) GetLatency() time.Duration { return time.Duration(s.EndMillis) * time.Millisecond }

// Block is one block of the archive's order.
type Block struct {
	Commit   chain.Commit
	Era      chain.Era
	Round    chain.Round
	Proposer chain.ValidatorIndex
	Entries  []Entry
}

// Entry is one transfer of the order.
type Entry struct {
	// Index and ExpiresAt identify a submission of the workload, unless Foreign is set.
	Index, ExpiresAt uint32
	Outcome          transfer.Outcome
	// HasBadSignature is set if the stored signature does not verify.
	HasBadSignature bool
	// Foreign is a transfer that no client of the run scheduled.
	Foreign *transfer.Transfer
}

// column is one field of a table. Each column is stored contiguously, which compresses better than rows.
type column[Row any] struct {
	limit   uint32
	isDelta bool
	get     func(*Row) uint32
	set     func(*Row, uint32)
}

func newColumn[Row any, Value ~uint8 | ~uint16 | ~uint32](limit Value, isDelta bool, getField func(*Row) *Value) column[Row] {
	return column[Row]{
		limit: uint32(limit), isDelta: isDelta,
		get: func(row *Row) uint32 { return uint32(*getField(row)) },
		set: func(row *Row, value uint32) { *getField(row) = Value(value) },
	}
}

const maxUint32 uint32 = math.MaxUint32

var submissionColumns = []column[Submission]{
	newColumn(maxUint32, true, func(s *Submission) *uint32 { return &s.Index }),
	newColumn(maxUint32, true, func(s *Submission) *uint32 { return &s.ExpiresAt }),
	newColumn(math.MaxUint8, false, func(s *Submission) *uint8 { return &s.ResignCount }),
	newColumn(maxUint32, true, func(s *Submission) *uint32 { return &s.SendMillis }),
	newColumn(maxUint32, true, func(s *Submission) *uint32 { return &s.EndMillis }),
	newColumn(resultCount-1, false, func(s *Submission) *Result { return &s.Result }),
	newColumn(math.MaxUint8, false, func(s *Submission) *transfer.Outcome { return &s.Outcome }),
	newColumn(100, false, func(s *Submission) *chain.Percent { return &s.Threshold }),
	newColumn(maxUint32, true, func(s *Submission) *uint32 { return &s.Height }),
	newColumn(maxUint32, false, func(s *Submission) *uint32 { return &s.Position }),
}

var entryColumns = []column[Entry]{
	newColumn(maxUint32, true, func(e *Entry) *uint32 { return &e.Index }),
	newColumn(maxUint32, true, func(e *Entry) *uint32 { return &e.ExpiresAt }),
	newColumn(math.MaxUint8, false, func(e *Entry) *transfer.Outcome { return &e.Outcome }),
}

func appendTable[Row any](buffer []byte, columns []column[Row], rows []Row) []byte {
	buffer = codec.AppendCount(buffer, len(rows))
	for _, column := range columns {
		previous := uint32(0)
		for index := range rows {
			value := column.get(&rows[index])
			if column.isDelta {
				delta := int32(value - previous)
				previous, value = value, uint32(delta<<1^delta>>31)
			}
			buffer = binary.AppendUvarint(buffer, uint64(value))
		}
	}
	return buffer
}

func readTable[Row any](reader *codec.Reader, columns []column[Row]) []Row {
	rowCount := reader.ReadCount(math.MaxInt32, len(columns))
	if rowCount == 0 {
		return nil
	}
	rows := make([]Row, rowCount)
	for _, column := range columns {
		previous := uint32(0)
		for index := range rows {
			value := uint32(reader.ReadUvarint(uint64(column.limit)))
			if column.isDelta {
				previous += value>>1 ^ -(value & 1)
				value = previous
			}
			column.set(&rows[index], value)
		}
	}
	return rows
}

func appendBlock(buffer []byte, block *Block) []byte {
	buffer = block.Commit.Append(buffer)
	for _, value := range []uint64{uint64(block.Era), uint64(block.Round), uint64(block.Proposer)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = appendTable(buffer, entryColumns, block.Entries)
	var irregular []int
	for position, entry := range block.Entries {
		if entry.HasBadSignature || entry.Foreign != nil {
			irregular = append(irregular, position)
		}
	}
	buffer = codec.AppendCount(buffer, len(irregular))
	for _, position := range irregular {
		entry := &block.Entries[position]
		buffer = codec.AppendBool(codec.AppendBool(codec.AppendCount(buffer, position), entry.HasBadSignature), entry.Foreign != nil)
		if entry.Foreign != nil {
			buffer = entry.Foreign.Append(buffer)
		}
	}
	return buffer
}

func readBlock(reader *codec.Reader) Block {
	block := Block{
		Commit: chain.ReadCommit(reader), Era: chain.Era(reader.ReadUvarint(math.MaxUint32)), Round: chain.Round(reader.ReadUvarint(math.MaxUint32)),
		Proposer: chain.ValidatorIndex(reader.ReadUvarint(math.MaxUint16)), Entries: readTable(reader, entryColumns),
	}
	for range reader.ReadCount(len(block.Entries), 3) {
		entry := &block.Entries[reader.ReadUvarint(uint64(len(block.Entries)-1))]
		entry.HasBadSignature = reader.ReadBool()
		if reader.ReadBool() {
			entry.Foreign = new(transfer.Read(reader))
		}
	}
	return block
}
