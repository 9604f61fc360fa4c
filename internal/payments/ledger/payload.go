package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/parallel"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// A payload without entries is the empty string. Any other is:
//
//	version (1 byte), entry count (2 bytes), entries
//	entry:   sender, recipient, body
//	account: varint 0 and the 32-byte address, or varint index+1
//
// Version 2 has the bodies of transfer.CompactCodec. In version 1, which rules versions 0 and 1
// use, a body is the amount (varint), the nonce (varint) and the signature. Version 3 adds root sums to version 2 (root_sums.go).
//
// An index is valid only if its account existed at the last checkpoint, which
// all validators of an era have executed. The address form is always valid.
const (
	noncePayloadVersion = 1
	payloadVersion      = 2
	payloadHeaderSize   = 1 + 2
	// minEntrySize is the smallest entry of either version.
	minEntrySize = 4 + len(chain.Signature{})
	// MaxEntrySize is the largest encoded size of one transfer in a payload.
	MaxEntrySize = 2*(1+addressSize) + transfer.MaxBodySize
)

// Entry is one transfer of a payload.
type Entry struct {
	transfer.Transfer
	ID chain.Hash
	// SenderIndex and RecipientIndex are NoAccount where the payload spells out
	// the address, whether or not that account exists.
	SenderIndex, RecipientIndex AccountIndex
}

// Payload is a decoded payload. It is immutable until Release and holds no mapped memory. The zero value is the empty payload.
type Payload struct {
	encoded []byte
	entries []Entry
	// ids repeats the ids of entries, so that a pass over them reads an eighth of the memory. It is never recycled.
	ids        []chain.Hash
	signatures signatureState
}

// GetBytes returns the encoding that the block commits to.
func (p *Payload) GetBytes() []byte { return p.encoded }

// GetEntries returns the entries in payload order. The caller must not modify them.
func (p *Payload) GetEntries() []Entry { return p.entries }

// GetIDs returns the id of each entry. The caller may retain the result, but must not modify it.
func (p *Payload) GetIDs() []chain.Hash { return p.ids }

// Release lets a later payload reuse the memory of the entries. Nothing may
// refer to them any more. Afterwards only GetBytes may be called.
func (p *Payload) Release() {
	if entries := p.entries; cap(entries) >= minRecycledEntries {
		entryBuffers.Put(&entries)
	}
	p.entries, p.ids = nil, nil
}

// minRecycledEntries is the capacity from which entries are worth recycling.
const minRecycledEntries = 32

var entryBuffers sync.Pool

// allocateEntries returns count entries with unspecified content.
func allocateEntries(count int) []Entry {
	if count < minRecycledEntries {
		return make([]Entry, count)
	}
	if buffer, found := entryBuffers.Get().(*[]Entry); found && cap(*buffer) >= count {
		return (*buffer)[:count]
	}
	// The spare capacity lets the buffer serve the next blocks, whose sizes vary.
	return make([]Entry, count, count+count/8+4*minRecycledEntries)
}

// signatureBatch is the reusable memory of ValidatePayload.
type signatureBatch struct {
	checks   []chain.SignatureCheck
	messages []transfer.SigningMessage
}

var signatureBatches = sync.Pool{New: func() any { return new(signatureBatch) }}

// ValidatePayload decodes a payload of the current era and checks all its
// signatures in one batch. The result is a *Payload that retains encoded. Only an error that wraps
// chain.ErrInvalid is the payload's fault.
func (l *Ledger) ValidatePayload(encoded []byte) (application.Payload, error) {
	payload, err := l.decodePayload(encoded, true)
	if err != nil {
		return nil, err
	}
	l.checkSignatures(payload)
	if payload.IsVoid() {
		return nil, fmt.Errorf("%w payload: one of its %d signatures is wrong", chain.ErrInvalid, len(payload.entries))
	}
	return payload, nil
}

// PrecheckPayload is ValidatePayload without the signature checks, which execution then makes.
func (l *Ledger) PrecheckPayload(encoded []byte) (application.Payload, error) {
	payload, err := l.decodePayload(encoded, true)
	if err != nil {
		return nil, err
	}
	return payload, nil
}

// DecodePayload decodes a payload of the current or an earlier era without
// signature checks. The result is a *Payload that retains encoded.
func (l *Ledger) DecodePayload(encoded []byte) (application.Payload, error) {
	payload, err := l.decodePayload(encoded, false)
	if err != nil {
		return nil, err
	}
	return payload, nil
}

func (l *Ledger) decodePayload(encoded []byte, requireCheckpoint bool) (*Payload, error) {
	network := l.config.Network.GetLatest()
	limit := int(network.Parameters.MaxPayloadBytes)
	// A final payload may be of an epoch with a higher limit.
	for ; !requireCheckpoint && len(encoded) > limit && network.Previous != nil; network = network.Previous {
		limit = max(limit, int(network.Previous.Parameters.MaxPayloadBytes))
	}
	if len(encoded) > limit {
		return nil, fmt.Errorf("%w payload: %d bytes exceed max_payload_bytes %d", chain.ErrInvalid, len(encoded), limit)
	}
	entries, err := parseEntries(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w payload: %w", chain.ErrInvalid, err)
	}
	l.requestAccounts(entries, requireCheckpoint)
	ids, err := l.identifyEntries(entries, requireCheckpoint)
	if err != nil {
		return nil, err
	}
	return &Payload{encoded: encoded, entries: entries, ids: ids}, nil
}

// identifyEntries sets the addresses and the id of each parsed entry, on all processors, and returns the ids.
func (l *Ledger) identifyEntries(entries []Entry, requireCheckpoint bool) ([]chain.Hash, error) {
	const minRangeSize = 512
	var mutex sync.Mutex
	var failure error
	ids := make([]chain.Hash, len(entries))
	parallel.VisitRanges(len(entries), minRangeSize, func(first, end int) {
		err := l.identifyRange(entries[first:end], ids[first:end], requireCheckpoint)
		mutex.Lock()
		defer mutex.Unlock()
		// A local failure must not be taken for the payload's fault.
		if failure == nil || (err != nil && !errors.Is(err, chain.ErrInvalid)) {
			failure = err
		}
	})
	return ids, failure
}

func (l *Ledger) identifyRange(entries []Entry, ids []chain.Hash, requireCheckpoint bool) error {
	for batch := range slices.Chunk(entries, readBatchSize) {
		err := l.readTable(func(table *accountTable) error { return table.resolveAddresses(batch, requireCheckpoint) })
		if err != nil {
			return err
		}
		transfer.ComputeIDs(ids[:len(batch)], l.config.Network.ChainID, func(index int) *transfer.Transfer { return &batch[index].Transfer })
		for index := range batch {
			batch[index].ID = ids[index]
		}
		ids = ids[len(batch):]
	}
	return nil
}

func parseEntries(encoded []byte) ([]Entry, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	reader := codec.NewReader(encoded)
	version, count := reader.ReadUint8(), int(reader.ReadUint16())
	if version < noncePayloadVersion || version > summedPayloadVersion {
		reader.Failf("version is %d, expected %d to %d", version, noncePayloadVersion, summedPayloadVersion)
	}
	if version == summedPayloadVersion {
		skipRootSums(reader, count)
	}
	if count == 0 || count*minEntrySize > reader.Len() {
		reader.Failf("entry count is %d, expected 1 to %d for %d bytes", count, reader.Len()/minEntrySize, len(encoded))
		return nil, reader.Err()
	}
	// The loop and decodePayload overwrite every field.
	entries := allocateEntries(count)
	var bodies transfer.CompactCodec
	for index := 0; index < count && reader.Err() == nil; index++ {
		entry := &entries[index]
		entry.SenderIndex = readAccount(reader, &entry.Sender)
		entry.RecipientIndex = readAccount(reader, &entry.Recipient)
		if version != noncePayloadVersion {
			bodies.ReadBody(reader, &entry.Transfer)
		} else {
			readNonceBody(reader, &entry.Transfer)
		}
	}
	return entries, reader.Finish()
}

func readNonceBody(reader *codec.Reader, t *transfer.Transfer) {
	*t = transfer.Transfer{
		Sender: t.Sender, Recipient: t.Recipient,
		Amount: reader.ReadUvarint(transfer.MaxAmount), Nonce: reader.ReadUvarint(transfer.MaxNonce),
	}
	reader.ReadInto(t.Signature[:])
}

func readAccount(reader *codec.Reader, address *chain.PublicKey) AccountIndex {
	if reference := reader.ReadUvarint(genesis.MaxAccounts); reference != 0 {
		return AccountIndex(reference - 1)
	}
	reader.ReadInto(address[:])
	return NoAccount
}

// resolveAddresses copies the address of every account index into its entry.
func (t *accountTable) resolveAddresses(entries []Entry, requireCheckpoint bool) error {
	accountCount := t.accountCount
	if requireCheckpoint {
		accountCount = t.checkpointAccountCount
	}
	var buffer indexBatch
	t.layout.prefetchAddresses(buffer.listAccounts(entries))
	resolveAddress := func(index AccountIndex, address *chain.PublicKey) error {
		if index < accountCount {
			return t.readAddress(index, address)
		}
		if index != NoAccount {
			return fmt.Errorf("%w payload: an account index is %d, expected one below %d",
				chain.ErrInvalid, index, accountCount)
		}
		return nil
	}
	for index := range entries {
		entry := &entries[index]
		if err := resolveAddress(entry.SenderIndex, &entry.Sender); err != nil {
			return err
		}
		if err := resolveAddress(entry.RecipientIndex, &entry.Recipient); err != nil {
			return err
		}
	}
	return nil
}

// OrderedTransfer is a transfer of the finalized order.
type OrderedTransfer struct {
	transfer.Transfer
	ID      chain.Hash
	Outcome transfer.Outcome
}

// ListOrdered returns the transfers that the payload's block has ordered, given its outcomes.
func (p *Payload) ListOrdered(outcomes []byte) ([]OrderedTransfer, error) {
	if err := p.checkOutcomes(outcomes); err != nil {
		return nil, err
	}
	ordered := make([]OrderedTransfer, 0, len(outcomes))
	for index, outcome := range outcomes {
		if entry := &p.entries[index]; outcome != Dropped {
			ordered = append(ordered, OrderedTransfer{Transfer: entry.Transfer, ID: entry.ID, Outcome: transfer.Outcome(outcome)})
		}
	}
	return ordered, nil
}

// SelectOrdered returns the ids and the outcomes of the entries that were not dropped, given one outcome byte per entry.
// The caller may retain both, but must not modify ids.
func (p *Payload) SelectOrdered(outcomeBytes []byte) (ids []chain.Hash, outcomes []transfer.Outcome) {
	outcomes = make([]transfer.Outcome, 0, len(outcomeBytes))
	for _, outcome := range outcomeBytes {
		if outcome != Dropped {
			outcomes = append(outcomes, transfer.Outcome(outcome))
		}
	}
	if len(outcomes) == len(p.ids) {
		return p.ids, outcomes
	}
	ids = make([]chain.Hash, 0, len(outcomes))
	for index, outcome := range outcomeBytes {
		if outcome != Dropped {
			ids = append(ids, p.ids[index])
		}
	}
	return ids, outcomes
}

func (p *Payload) checkOutcomes(outcomes []byte) error {
	if len(outcomes) != len(p.entries) {
		return fmt.Errorf("%w outcomes: %d outcomes for %d entries", chain.ErrInvalid, len(outcomes), len(p.entries))
	}
	for index, outcome := range outcomes {
		if outcome != Dropped && !transfer.Outcome(outcome).IsValid() {
			return fmt.Errorf("%w outcomes: entry %d has the outcome value %d", chain.ErrInvalid, index, outcome)
		}
	}
	return nil
}
