package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// A payload of summedPayloadVersion has, between the header and the entries of version 2:
//
//	block count (2 bytes), blocks of sigverify.RootSumBlockBytes
//
// These root sums shorten the check of its signatures (journal/decisions/root-sums.md). Their content changes no result.
const (
	summedPayloadVersion = 3
	rootSumsOffset       = payloadHeaderSize + 2
	// minSummedEntries is the size from which the sums save several times the cost of their one inversion.
	minSummedEntries = 96
	// Root sums need a batch of all entries, which is faster than one without them of over minSummedPercent of the entries.
	minSummedPercent = 70
)

func skipRootSums(reader *codec.Reader, entryCount int) {
	blockCount, maxBlockCount := int(reader.ReadUint16()), sigverify.CountMaxRootSumBlocks(entryCount)
	if blockCount == 0 || blockCount > maxBlockCount {
		reader.Failf("root sums have %d blocks, expected 1 to %d for %d entries", blockCount, maxBlockCount, entryCount)
	}
	reader.ReadBytes(blockCount * sigverify.RootSumBlockBytes)
}

// getRootSums returns nil for a version without them.
func (p *Payload) getRootSums() []byte {
	if len(p.encoded) == 0 || p.encoded[0] != summedPayloadVersion {
		return nil
	}
	return p.encoded[rootSumsOffset:][:int(binary.BigEndian.Uint16(p.encoded[payloadHeaderSize:]))*sigverify.RootSumBlockBytes]
}

// GetMinRulesVersion implements application.Payload.
func (p *Payload) GetMinRulesVersion() chain.RulesVersion {
	if p.getRootSums() != nil {
		return chain.RulesVersion3
	}
	return chain.RulesVersion0
}

// GetSizeWithoutRootSums returns the size that the payload's builder counted.
func (p *Payload) GetSizeWithoutRootSums() int {
	if rootSums := p.getRootSums(); rootSums != nil {
		return len(p.encoded) - len(rootSums) - (rootSumsOffset - payloadHeaderSize)
	}
	return len(p.encoded)
}

// AddCheckHints implements application.Executor. It adds the root sums that fit.
func (l *Ledger) AddCheckHints(built application.Payload, rules chain.RulesVersion, maxBytes int) {
	payload := built.(*Payload)
	verifier, canSum := l.config.Verifier.(sigverify.RootSumVerifier)
	if !canSum || rules < chain.RulesVersion3 || len(payload.entries) < minSummedEntries || payload.encoded[0] != payloadVersion {
		return
	}
	body := payload.encoded[payloadHeaderSize:]
	maxBytes = min(maxBytes, int(l.config.Network.GetLatest().Parameters.MaxPayloadBytes))
	maxBlockCount := min((maxBytes-rootSumsOffset-len(body))/sigverify.RootSumBlockBytes, sigverify.CountMaxRootSumBlocks(len(payload.entries)))
	if maxBlockCount <= 0 {
		return
	}
	batch := signatureBatches.Get().(*signatureBatch)
	defer batch.release()
	batch.fillChecks(payload.entries, func(int) bool { return false })
	encoded := make([]byte, rootSumsOffset, rootSumsOffset+maxBlockCount*sigverify.RootSumBlockBytes+len(body))
	if encoded = verifier.AppendRootSums(encoded, batch.checks, maxBlockCount); len(encoded) == rootSumsOffset {
		return
	}
	encoded[0] = summedPayloadVersion
	binary.BigEndian.PutUint16(encoded[1:], uint16(len(payload.entries)))
	binary.BigEndian.PutUint16(encoded[payloadHeaderSize:], uint16((len(encoded)-rootSumsOffset)/sigverify.RootSumBlockBytes))
	payload.encoded = append(encoded, body...)
}

// fillChecks sets checks to those of the entries for which isOmitted is false.
func (b *signatureBatch) fillChecks(entries []Entry, isOmitted func(index int) bool) {
	b.checks = slices.Grow(b.checks[:0], len(entries))
	b.messages = slices.Grow(b.messages[:0], len(entries))[:len(entries)]
	for index := range entries {
		if entry := &entries[index]; !isOmitted(index) {
			b.checks = append(b.checks, entry.FillSignatureCheck(entry.ID, &b.messages[index]))
		}
	}
}

// release returns the batch to signatureBatches, without its references to entries.
func (b *signatureBatch) release() {
	clear(b.checks)
	signatureBatches.Put(b)
}

// verifyEntries reports whether all signatures of payload are valid. isKnownValid marks those that need no check.
func (l *Ledger) verifyEntries(payload *Payload, isKnownValid func(index int) bool) bool {
	batch := signatureBatches.Get().(*signatureBatch)
	defer batch.release()
	uncheckedCount := 0
	for index := range payload.entries {
		if !isKnownValid(index) {
			uncheckedCount++
		}
	}
	verifier, canSum := l.config.Verifier.(sigverify.RootSumVerifier)
	if rootSums := payload.getRootSums(); canSum && rootSums != nil && 100*uncheckedCount > minSummedPercent*len(payload.entries) {
		batch.fillChecks(payload.entries, func(int) bool { return false })
		return verifier.VerifyWithRootSums(batch.checks, rootSums)
	}
	batch.fillChecks(payload.entries, isKnownValid)
	return l.config.Verifier.VerifyAll(batch.checks)
}
