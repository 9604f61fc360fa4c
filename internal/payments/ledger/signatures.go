package ledger

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// The values of signatureState.verdict.
const (
	signaturesUnchecked uint32 = iota
	signaturesValid
	// signaturesInvalid means that at least one is wrong.
	signaturesInvalid
)

// signatureState is what is known of a payload's signatures.
type signatureState struct {
	verdict atomic.Uint32
	// hasEmptyCommit is set if the adopted commit has no outcomes.
	hasEmptyCommit atomic.Bool
	// isValid marks the entries that came from checked parts. It is nil unless the payload was joined.
	isValid []bool
	// checkMutex makes a second caller of CheckSignatures wait for the verdict of the first.
	checkMutex sync.Mutex
}

// AdoptCommit implements application.Payload. A void block has no outcomes.
func (p *Payload) AdoptCommit(commit *chain.Commit) {
	if commit.OutcomeCount != 0 {
		p.signatures.verdict.CompareAndSwap(signaturesUnchecked, signaturesValid)
	}
	p.signatures.hasEmptyCommit.Store(commit.OutcomeCount == 0)
}

// negativeBasePoint is the key -B. The vector verifiers of builds without rules version 3 reject some valid batches that have it.
var negativeBasePoint = chain.PublicKey(slices.Concat([]byte{0x58}, bytes.Repeat([]byte{0x66}, 30), []byte{0xe6}))

// HasAmbiguousVerdict implements application.Payload.
func (p *Payload) HasAmbiguousVerdict(rules chain.RulesVersion) bool {
	return rules >= chain.RulesVersion1 && rules <= chain.RulesVersion2 &&
		slices.ContainsFunc(p.entries, func(entry Entry) bool { return entry.Sender == negativeBasePoint })
}

// isCertifiedVoid reports whether the adopted commit overrides valid signatures in a block of rules.
func (p *Payload) isCertifiedVoid(rules chain.RulesVersion) bool {
	return p.signatures.hasEmptyCommit.Load() && p.HasAmbiguousVerdict(rules)
}

// IsVoid implements application.Payload.
func (p *Payload) IsVoid() bool { return p.signatures.verdict.Load() == signaturesInvalid }

// CheckSignatures implements application.Executor.
func (l *Ledger) CheckSignatures(payload application.Payload) { l.checkSignatures(payload.(*Payload)) }

// PublishExecution implements application.Executor. A ledger alone has no pool.
func (l *Ledger) PublishExecution(*chain.Commit, application.Payload, []byte) {}

// SetVerifiedFunc gives the ledger a function that marks the entries whose signatures this process has checked already.
// It may return nil, and runs on any goroutine. The call must precede the first use of a payload.
func (l *Ledger) SetVerifiedFunc(findVerified func([]Entry) []bool) { l.findVerified = findVerified }

// checkSignatures verifies the signatures of payload, unless their state is known.
func (l *Ledger) checkSignatures(payload *Payload) {
	payload.signatures.checkMutex.Lock()
	defer payload.signatures.checkMutex.Unlock()
	if payload.signatures.verdict.Load() != signaturesUnchecked {
		return
	}
	var isVerified []bool
	isValid := payload.signatures.isValid
	if l.findVerified != nil {
		isVerified = l.findVerified(payload.entries)
	}
	verdict := signaturesInvalid
	if l.verifyEntries(payload, func(index int) bool {
		return (isVerified != nil && isVerified[index]) || (isValid != nil && isValid[index])
	}) {
		verdict = signaturesValid
	}
	payload.signatures.verdict.Store(verdict)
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
	if payload.IsVoid() || payload.isCertifiedVoid(v.rules) {
		clear(outcomes)
		_, err = v.applyEntries(nil)
	}
	return outcomes, err
}
