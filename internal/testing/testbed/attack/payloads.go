package attack

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// payloadHeaderSize covers the version byte and the 16-bit entry count of a ledger payload.
	payloadHeaderSize = 3
	// plainPayloadVersion has no root sums, so its signatures take the longest to check.
	plainPayloadVersion = 2
)

// payloadForger builds the payloads of hostile leaders from honest ones.
type payloadForger struct {
	executor application.Executor
	maxSize  int
}

// stuffPayload repeats the entries of payload up to the maximum size. Every signature stays valid.
func (f *payloadForger) stuffPayload(payload application.Payload) application.Payload {
	return f.repeatEntries(payload, math.MaxInt, f.maxSize)
}

// inflatePayload repeats the first entry of payload up to maxBytes.
func (f *payloadForger) inflatePayload(payload application.Payload, maxBytes int) application.Payload {
	return f.repeatEntries(payload, 1, maxBytes)
}

// repeatEntries returns a payload of nearly maxBytes that repeats up to entryCount entries of payload, or nil if that has none.
func (f *payloadForger) repeatEntries(payload application.Payload, entryCount, maxBytes int) application.Payload {
	if payload == nil || len(payload.GetBytes()) <= payloadHeaderSize {
		return nil
	}
	// The ledger releases the entries of an executed payload.
	decoded, isDecoded := f.decodePayload(payload.GetBytes()).(*ledger.Payload)
	if !isDecoded {
		return nil
	}
	entries := decoded.GetEntries()[:min(entryCount, len(decoded.GetEntries()))]
	encoded, count := append(make([]byte, 0, maxBytes+ledger.MaxEntrySize), plainPayloadVersion, 0, 0), 0
	for bodies := new(transfer.CompactCodec); count < math.MaxUint16; count++ {
		entry := &entries[count%len(entries)]
		longer := appendAccount(appendAccount(encoded, entry.SenderIndex, entry.Sender), entry.RecipientIndex, entry.Recipient)
		if longer = bodies.AppendBody(longer, &entry.Transfer); len(longer) > maxBytes {
			break
		}
		encoded = longer
	}
	binary.BigEndian.PutUint16(encoded[1:], uint16(count))
	return f.decodePayload(encoded)
}

func appendAccount(buffer []byte, index ledger.AccountIndex, address chain.PublicKey) []byte {
	if index == ledger.NoAccount {
		return append(append(buffer, 0), address[:]...)
	}
	return binary.AppendUvarint(buffer, uint64(index)+1)
}

// forgePayload corrupts the signature of the last entry of payload.
func (f *payloadForger) forgePayload(payload application.Payload) application.Payload {
	if payload == nil || len(payload.GetBytes()) <= payloadHeaderSize {
		return nil
	}
	encoded := bytes.Clone(payload.GetBytes())
	// A low byte of the scalar keeps the signature well-formed, so rejecting it takes a full verification.
	encoded[len(encoded)-32] ^= 1
	return f.decodePayload(encoded)
}

func (f *payloadForger) decodePayload(encoded []byte) application.Payload {
	payload, err := f.executor.DecodePayload(encoded)
	if err != nil {
		return nil
	}
	return payload
}
