package transfer

import (
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// PayloadVersion is the first byte of a payload that has entries.
const PayloadVersion = 1

// DecodePayload returns the entries of a block's payload, including those that execution dropped. Unlike the
// decoder of package ledger it has no account table, so an address is zero where the payload has an account index.
func DecodePayload(encoded []byte) ([]Transfer, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	reader := codec.NewReader(encoded)
	if version := reader.ReadUint8(); version != PayloadVersion {
		reader.Failf("payload version is %d, expected %d", version, PayloadVersion)
	}
	var entries []Transfer
	for count := reader.ReadUint16(); count > 0 && reader.Err() == nil; count-- {
		var entry Transfer
		for _, address := range []*chain.PublicKey{&entry.Sender, &entry.Recipient} {
			if reader.ReadUvarint(math.MaxUint32) == 0 {
				reader.ReadInto(address[:])
			}
		}
		entry.Amount, entry.Nonce = reader.ReadUvarint(MaxAmount), reader.ReadUvarint(MaxNonce)
		reader.ReadInto(entry.Signature[:])
		entries = append(entries, entry)
	}
	return entries, reader.Finish()
}
