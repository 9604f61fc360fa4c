package ledger

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// signatureState is what is known of a payload's signatures.
type signatureState uint8

const (
	signaturesUnchecked signatureState = iota
	signaturesValid
	// signaturesInvalid means that at least one is wrong.
	signaturesInvalid
)

// AdoptCommit implements application.Payload. A void block has no outcomes.
func (p *Payload) AdoptCommit(commit *chain.Commit) {
	if commit.OutcomeCount != 0 && p.signatures == signaturesUnchecked {
		p.signatures = signaturesValid
	}
}

// IsVoid implements application.Payload.
func (p *Payload) IsVoid() bool { return p.signatures == signaturesInvalid }

// checkSignatures verifies the signatures of payload, unless their state is known.
func (l *Ledger) checkSignatures(payload *Payload) {
	if payload.signatures != signaturesUnchecked {
		return
	}
	batch := signatureBatches.Get().(*signatureBatch)
	defer signatureBatches.Put(batch)
	entryCount := len(payload.entries)
	batch.checks = slices.Grow(batch.checks[:0], entryCount)[:entryCount]
	batch.messages = slices.Grow(batch.messages[:0], entryCount)[:entryCount]
	defer clear(batch.checks)
	for index := range payload.entries {
		entry := &payload.entries[index]
		batch.checks[index] = entry.FillSignatureCheck(entry.ID, &batch.messages[index])
	}
	payload.signatures = signaturesInvalid
	if l.config.Verifier.VerifyAll(batch.checks) {
		payload.signatures = signaturesValid
	}
}

// applyPayload returns the outcomes of payload. From rules version 1 on, a wrong signature drops
// every entry. Before, no final block has one.
func (v *blockView) applyPayload(payload *Payload) ([]byte, error) {
	outcomes, err := v.applyEntries(payload.entries)
	// The signatures cannot change the result of a block that drops every entry anyway.
	hasOutcome := slices.ContainsFunc(outcomes, func(outcome byte) bool { return outcome != Dropped })
	if err != nil || v.rules < chain.RulesVersion1 || !hasOutcome {
		return outcomes, err
	}
	v.ledger.checkSignatures(payload)
	if payload.IsVoid() {
		clear(outcomes)
		_, err = v.applyEntries(nil)
	}
	return outcomes, err
}
