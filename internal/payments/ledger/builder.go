package ledger

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// PayloadBuilder encodes verified transfers into a payload that is valid from
// the current era on. It is not safe for concurrent use.
type PayloadBuilder struct {
	ledger   *Ledger
	maxBytes int
	// checkpointAccountCount is the first index that the payload may not use.
	checkpointAccountCount AccountIndex
	payload                Payload
	bodies                 transfer.CompactCodec
}

// NewPayloadBuilder returns a builder for a payload of at most maxBytes and at
// most Parameters.MaxPayloadBytes. It reserves memory for expectedCount transfers.
func (l *Ledger) NewPayloadBuilder(maxBytes, expectedCount int) *PayloadBuilder {
	const typicalEntrySize = 100
	maxBytes = max(0, min(maxBytes, int(l.config.Network.GetLatest().Parameters.MaxPayloadBytes)))
	expectedCount = min(expectedCount, maxBytes/minEntrySize)
	encoded := make([]byte, payloadHeaderSize, payloadHeaderSize+expectedCount*typicalEntrySize+MaxEntrySize)
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	return &PayloadBuilder{
		ledger: l, maxBytes: maxBytes, checkpointAccountCount: l.table.checkpointAccountCount,
		payload: Payload{encoded: encoded, entries: allocateEntries(expectedCount)[:0], ids: make([]chain.Hash, 0, expectedCount)},
	}
}

// Add appends the transfer with the given id. It returns false, and changes
// nothing, if the transfer does not fit or is not valid. The first transfer decides the
// payload's version, and HasNonce must be the same for all.
func (b *PayloadBuilder) Add(t *transfer.Transfer, id chain.Hash) bool {
	return b.AddWithAccounts(t, id, b.ledger.FindAccounts([]*transfer.Transfer{t})[0])
}

// AddWithAccounts is Add without the look-ups, for accounts from Ledger.FindAccounts.
func (b *PayloadBuilder) AddWithAccounts(t *transfer.Transfer, id chain.Hash, accounts TransferAccounts) bool {
	isValid := t.IsExecutable() || (t.HasNonce() && t.IsInRange())
	if !isValid || (b.Len() > 0 && t.HasNonce() != b.payload.entries[0].HasNonce()) {
		return false
	}
	entry := Entry{Transfer: *t, ID: id, SenderIndex: b.restrictIndex(accounts.SenderIndex), RecipientIndex: b.restrictIndex(accounts.RecipientIndex)}
	bodies := b.bodies
	encoded := appendEntry(b.payload.encoded, &entry, &bodies)
	if len(encoded) > b.maxBytes {
		return false
	}
	b.payload.encoded, b.bodies = encoded, bodies
	b.payload.entries, b.payload.ids = append(b.payload.entries, entry), append(b.payload.ids, id)
	return true
}

// restrictIndex returns NoAccount for an account that did not exist at the last checkpoint.
func (b *PayloadBuilder) restrictIndex(index AccountIndex) AccountIndex {
	if index >= b.checkpointAccountCount {
		return NoAccount
	}
	return index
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

// Build returns the payload, whose signatures the caller has checked. The builder must not be used afterwards.
func (b *PayloadBuilder) Build() *Payload {
	if b.Len() == 0 {
		return &Payload{}
	}
	b.payload.encoded[0] = payloadVersion
	if b.payload.entries[0].HasNonce() {
		b.payload.encoded[0] = noncePayloadVersion
	}
	// chain.MaxPayloadLimit / minEntrySize fits in 16 bits.
	binary.BigEndian.PutUint16(b.payload.encoded[1:], uint16(b.Len()))
	b.payload.signatures.verdict.Store(signaturesValid)
	return &b.payload
}

func appendEntry(buffer []byte, entry *Entry, bodies *transfer.CompactCodec) []byte {
	buffer = appendAccount(appendAccount(buffer, entry.SenderIndex, &entry.Sender), entry.RecipientIndex, &entry.Recipient)
	if !entry.HasNonce() {
		return bodies.AppendBody(buffer, &entry.Transfer)
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, entry.Amount), entry.Nonce), entry.Signature[:]...)
}

func appendAccount(buffer []byte, index AccountIndex, address *chain.PublicKey) []byte {
	if index == NoAccount {
		return append(append(buffer, 0), address[:]...)
	}
	return binary.AppendUvarint(buffer, uint64(index)+1)
}
