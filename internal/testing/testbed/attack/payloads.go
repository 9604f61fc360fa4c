package attack

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// payloadHeaderSize covers the version byte and the 16-bit entry count of a ledger payload.
const payloadHeaderSize = 3

// payloadForger builds the payloads of hostile leaders from honest ones.
type payloadForger struct {
	executor application.Executor
	maxSize  int
}

// stuffPayload repeats the entries of payload up to the maximum size. Every signature stays valid.
func (f *payloadForger) stuffPayload(payload application.Payload) application.Payload {
	encoded := payload.GetBytes()
	if len(encoded) <= payloadHeaderSize {
		return nil
	}
	entryCount, entries := int(binary.BigEndian.Uint16(encoded[1:])), encoded[payloadHeaderSize:]
	repeatCount := min((f.maxSize-payloadHeaderSize)/len(entries), math.MaxUint16/entryCount)
	header := binary.BigEndian.AppendUint16([]byte{encoded[0]}, uint16(repeatCount*entryCount))
	return f.decodePayload(append(header, bytes.Repeat(entries, repeatCount)...))
}

// inflatePayload repeats the first entry of payload up to maxBytes. That entry is the only
// prefix that decodes with a count of 1.
func (f *payloadForger) inflatePayload(payload application.Payload, maxBytes int) application.Payload {
	if payload == nil || len(payload.GetBytes()) <= payloadHeaderSize {
		return nil
	}
	encoded := bytes.Clone(payload.GetBytes())
	binary.BigEndian.PutUint16(encoded[1:], 1)
	for size := payloadHeaderSize + 1; size <= len(encoded); size++ {
		if first := f.decodePayload(encoded[:size]); first != nil {
			return (&payloadForger{executor: f.executor, maxSize: maxBytes}).stuffPayload(first)
		}
	}
	return nil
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
