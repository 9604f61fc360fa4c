package ledger

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/transfer"
)

// PayloadBuilder encodes verified transfers into a payload that is valid from
// the current era on. It is not safe for concurrent use.
type PayloadBuilder struct {
	ledger   *Ledger
	maxBytes int
	payload  Payload
}

// NewPayloadBuilder returns a builder for a payload of at most maxBytes and at
// most Parameters.MaxPayloadBytes. It reserves memory for expectedCount transfers.
func (l *Ledger) NewPayloadBuilder(maxBytes, expectedCount int) *PayloadBuilder {
	const typicalEntrySize = 80
	maxBytes = max(0, min(maxBytes, int(l.config.Network.Parameters.MaxPayloadBytes)))
	expectedCount = min(expectedCount, maxBytes/minEntrySize)
	encoded := make([]byte, payloadHeaderSize, payloadHeaderSize+expectedCount*typicalEntrySize+MaxEntrySize)
	encoded[0] = payloadVersion
	return &PayloadBuilder{ledger: l, maxBytes: maxBytes, payload: Payload{encoded: encoded, entries: make([]Entry, 0, expectedCount)}}
}

// Add appends the transfer with the given id. It returns false, and changes
// nothing, if the transfer does not fit or is out of range.
func (b *PayloadBuilder) Add(t *transfer.Transfer, id chain.Hash) bool {
	if !t.IsInRange() {
		return false
	}
	entry := Entry{Transfer: *t, ID: id}
	entry.SenderIndex, entry.RecipientIndex = b.ledger.findCheckpointIndexes(t)
	encoded := appendEntry(b.payload.encoded, &entry)
	if len(encoded) > b.maxBytes {
		return false
	}
	b.payload = Payload{encoded: encoded, entries: append(b.payload.entries, entry)}
	return true
}

// Len returns the number of transfers added.
func (b *PayloadBuilder) Len() int { return len(b.payload.entries) }

// GetSize returns the encoded size of the payload so far.
func (b *PayloadBuilder) GetSize() int {
	if b.Len() == 0 {
		return 0
	}
	return len(b.payload.encoded)
}

// Build returns the payload. The builder must not be used afterwards.
func (b *PayloadBuilder) Build() *Payload {
	if b.Len() == 0 {
		return &Payload{}
	}
	// chain.MaxPayloadLimit / minEntrySize fits in 16 bits.
	binary.BigEndian.PutUint16(b.payload.encoded[1:], uint16(b.Len()))
	return &b.payload
}

func appendEntry(buffer []byte, entry *Entry) []byte {
	buffer = appendAccount(appendAccount(buffer, entry.SenderIndex, &entry.Sender), entry.RecipientIndex, &entry.Recipient)
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, entry.Amount), entry.Nonce), entry.Signature[:]...)
}

func appendAccount(buffer []byte, index AccountIndex, address *chain.PublicKey) []byte {
	if index == NoAccount {
		return append(append(buffer, 0), address[:]...)
	}
	return binary.AppendUvarint(buffer, uint64(index)+1)
}

// findCheckpointIndexes returns NoAccount for an address that had no account at the last checkpoint.
func (l *Ledger) findCheckpointIndexes(t *transfer.Transfer) (senderIndex, recipientIndex AccountIndex) {
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	if l.table.isClosed() {
		return NoAccount, NoAccount
	}
	findIndex := func(address *chain.PublicKey) AccountIndex {
		if index := l.table.findAccount(address); index < l.table.checkpointAccountCount {
			return index
		}
		return NoAccount
	}
	return findIndex(&t.Sender), findIndex(&t.Recipient)
}
