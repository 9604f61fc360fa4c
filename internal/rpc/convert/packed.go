package convert

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// packedEntrySize is that of an id and an outcome.
const packedEntrySize = len(chain.Hash{}) + 1

// EncodePackedBlock is EncodeBlock with the entries in the packed fields. Transfers with nonces have no packed form.
func EncodePackedBlock(block *api.Block, network *chain.Network) *bulrushv1.Block {
	if slices.ContainsFunc(block.Entries, func(entry api.Entry) bool { return entry.Transfer != nil && entry.Transfer.HasNonce() }) {
		return EncodeBlock(block, network)
	}
	header := *block
	header.Entries = nil
	message := EncodeBlock(&header, network)
	message.PackedEntries = make([]byte, 0, len(block.Entries)*packedEntrySize)
	for index := range block.Entries {
		entry := &block.Entries[index]
		message.PackedEntries = append(append(message.PackedEntries, entry.ID[:]...), byte(entry.Outcome))
		if entry.Transfer != nil {
			message.PackedTransfers = entry.Transfer.Append(slices.Grow(message.PackedTransfers, (len(block.Entries)-index)*transfer.Size))
		}
	}
	return message
}

// decodeBlockEntries takes the packed entries of message, if it has any.
func decodeBlockEntries(message *bulrushv1.Block) ([]api.Entry, error) {
	packed, count := message.GetPackedEntries(), len(message.GetPackedEntries())/packedEntrySize
	if len(packed) == 0 {
		return DecodeList(message.GetEntries(), "entries", decodeEntry)
	}
	if size := len(message.GetPackedTransfers()); len(packed)%packedEntrySize != 0 || count > maxResponseElements || (size != 0 && size != count*transfer.Size) {
		return nil, fmt.Errorf("packed_entries and packed_transfers have %d and %d bytes, expected %d and %d or 0 for each of at most %d entries",
			len(packed), size, packedEntrySize, transfer.Size, maxResponseElements)
	}
	transfers, err := DecodePackedTransfers(message.GetPackedTransfers())
	if err != nil {
		return nil, fmt.Errorf("packed_transfers: %w", err)
	}
	entries := make([]api.Entry, count)
	for index := range entries {
		encoded, entry := packed[index*packedEntrySize:], &entries[index]
		if entry.ID, entry.Outcome = chain.Hash(encoded), transfer.Outcome(encoded[packedEntrySize-1]); !entry.Outcome.IsValid() {
			return nil, fmt.Errorf("packed_entries[%d]: outcome %d is unknown", index, entry.Outcome)
		}
		if len(transfers) != 0 {
			entry.Transfer = &transfers[index]
		}
	}
	return entries, nil
}
