package mempool

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// A batch is a version byte, the number of waiting transfers that it omits, a count and
// that many transfers in the encoding of transfer.CompactCodec, each followed by its two ledger.AccountHints as varints.
// Earlier transfers have priority.
const (
	batchVersion   = 3
	maxHeaderBytes = 1 + 2 + 2
	// typicalForwardBytes is the size of a forwarded transfer without a reference.
	typicalForwardBytes = 150
	// A hint takes 1 to 5 bytes.
	minForwardedSize, maxForwardedSize = transfer.MinCompactSize + 2, transfer.MaxCompactSize + 2*5
	// MaxForwardBytes limits the result of CollectForward.
	MaxForwardBytes = maxHeaderBytes + maxForwardLimit*maxForwardedSize
)

func encodeBatch(entries []*entry, omittedCount int) []byte {
	encoded := append(make([]byte, 0, maxHeaderBytes+len(entries)*typicalForwardBytes), batchVersion)
	encoded = codec.AppendCount(codec.AppendCount(encoded, min(omittedCount, maxOmittedCount)), len(entries))
	var compact transfer.CompactCodec
	for _, forwarded := range entries {
		encoded = compact.AppendTransfer(encoded, &forwarded.Transfer)
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(forwarded.hints[0])), uint64(forwarded.hints[1]))
	}
	return encoded
}

func readHints(reader *codec.Reader) ledger.AccountHints {
	return ledger.AccountHints{uint32(reader.ReadUvarint(genesis.MaxAccounts)), uint32(reader.ReadUvarint(genesis.MaxAccounts))}
}

// packedBatch is a batch whose transfers are not decoded yet.
type packedBatch struct {
	count, omittedCount int
	transfers           []byte
}

// unwrapBatch checks the header and the size of a batch. It treats the empty string as an empty batch.
func unwrapBatch(encoded []byte) (batch packedBatch, _ error) {
	if len(encoded) == 0 {
		return batch, nil
	}
	reader := codec.NewReader(encoded)
	if version := reader.ReadUint8(); version != batchVersion {
		reader.Failf("version is %d, expected %d", version, batchVersion)
	}
	batch.omittedCount, batch.count = reader.ReadCount(maxOmittedCount, 0), reader.ReadCount(maxForwardLimit, minForwardedSize)
	batch.transfers = reader.ReadBytes(min(reader.Len(), batch.count*maxForwardedSize))
	if err := reader.Finish(); err != nil {
		return packedBatch{}, fmt.Errorf("%w forwarded batch: %w", chain.ErrInvalid, err)
	}
	return batch, nil
}

// copyFirstHalf returns a batch that keeps no more memory than its transfers can need.
func (b packedBatch) copyFirstHalf() packedBatch {
	b.count /= 2
	b.transfers = slices.Clone(b.transfers[:min(len(b.transfers), b.count*maxForwardedSize)])
	return b
}

func (b packedBatch) decodeTransfers() ([]transfer.Transfer, error) {
	var compact transfer.CompactCodec
	reader, transfers := codec.NewReader(b.transfers), make([]transfer.Transfer, b.count)
	for index := range transfers {
		compact.ReadTransfer(reader, &transfers[index])
		readHints(reader)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w forwarded batch: %w", chain.ErrInvalid, err)
	}
	return transfers, nil
}
