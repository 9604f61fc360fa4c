package blockstore

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// Record is one executed block.
type Record struct {
	Commit   chain.Commit
	Block    *chain.Block
	Payload  []byte
	Outcomes []byte
}

// Append appends the canonical encoding, which starts with the commit.
func (r *Record) Append(buffer []byte) []byte {
	buffer = r.Block.Append(r.Commit.Append(buffer))
	return codec.AppendPrefixed(codec.AppendPrefixed(buffer, r.Payload), r.Outcomes)
}

// ReadRecord reads one record, which aliases the reader's input. It checks no hashes.
func ReadRecord(reader *codec.Reader, network *chain.Network) *Record {
	record := &Record{Commit: chain.ReadCommit(reader), Block: chain.ReadBlock(reader, network)}
	limit := int(network.FindByHeight(record.Commit.Height).Parameters.MaxPayloadBytes)
	record.Payload, record.Outcomes = reader.ReadPrefixed(limit), reader.ReadPrefixed(limit)
	return record
}
