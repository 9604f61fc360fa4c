package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// ValidatePart implements application.Executor.
func (l *Ledger) ValidatePart(encoded []byte) (application.Payload, error) {
	if err := checkPartVersion(encoded); err != nil {
		return nil, err
	}
	return l.ValidatePayload(encoded)
}

func checkPartVersion(encoded []byte) error {
	if len(encoded) != 0 && encoded[0] != payloadVersion {
		return fmt.Errorf("%w part: version is %d, expected %d", chain.ErrInvalid, encoded[0], payloadVersion)
	}
	return nil
}

// JoinPayloads implements application.Executor. Each account keeps the form that its part gives it.
func (l *Ledger) JoinPayloads(parts ...application.Payload) (application.Payload, error) {
	joined := new(Payload)
	entryCount, maxBytes := 0, 0
	for _, part := range parts {
		part := part.(*Payload)
		if len(part.entries) == 0 {
			continue
		}
		if err := checkPartVersion(part.encoded); err != nil {
			return nil, err
		}
		isValid := part.signatures.verdict.Load() == signaturesValid
		joined.signatures.isValid = append(joined.signatures.isValid, slices.Repeat([]bool{isValid}, len(part.entries))...)
		entryCount, maxBytes = entryCount+len(part.entries), maxBytes+len(part.encoded)+application.MaxJoinOverhead
	}
	if entryCount == 0 {
		return &Payload{}, nil
	}
	if !slices.Contains(joined.signatures.isValid, false) {
		joined.signatures.verdict.Store(signaturesValid)
	}
	joined.entries, joined.ids = allocateEntries(entryCount)[:0], make([]chain.Hash, 0, entryCount)
	for _, part := range parts {
		part := part.(*Payload)
		joined.entries, joined.ids = append(joined.entries, part.entries...), append(joined.ids, part.ids...)
	}
	// chain.MaxPayloadLimit / minEntrySize fits in 16 bits, and a larger payload is refused below.
	joined.encoded = binary.BigEndian.AppendUint16(append(make([]byte, 0, maxBytes), payloadVersion), uint16(entryCount))
	var bodies transfer.CompactCodec
	for index := range joined.entries {
		joined.encoded = appendEntry(joined.encoded, &joined.entries[index], &bodies)
	}
	if limit := int(l.config.Network.GetLatest().Parameters.MaxPayloadBytes); len(joined.encoded) > limit {
		return nil, fmt.Errorf("%w payload: %d bytes of joined parts exceed max_payload_bytes %d", chain.ErrInvalid, len(joined.encoded), limit)
	}
	return joined, nil
}
