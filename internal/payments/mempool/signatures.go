package mempool

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// A signature batch has initialBatchSize checks for each of up to maxBatchFactor processors, or retryBatchSize after a failed
// one, and doubles after a valid one. So the work that a forwarder wastes is
// proportional to the valid signatures before its invalid one.
const (
	initialBatchSize = 1024
	maxBatchFactor   = 8
	retryBatchSize   = 32
)

// candidateVerifier checks the signatures of one payload's candidates.
type candidateVerifier struct {
	verifier  chain.Verifier
	batchSize int
}

// verifyCandidates marks each source with an invalid signature, and reports whether there was none.
func (v *candidateVerifier) verifyCandidates(selected []*candidate) (areValid bool) {
	unverified := slices.DeleteFunc(slices.Clone(selected), func(c *candidate) bool { return c.isVerified })
	slices.SortFunc(unverified, func(a, b *candidate) int { return cmp.Compare(a.source.peer, b.source.peer) })
	areValid = true
	for len(unverified) > 0 {
		batch := unverified[:min(v.batchSize, len(unverified))]
		unverified = unverified[len(batch):]
		v.batchSize += len(batch)
		for _, invalid := range v.findInvalidSources(batch) {
			invalid.isInvalid, areValid, v.batchSize = true, false, retryBatchSize
		}
		for _, checked := range batch {
			checked.isVerified = !checked.source.isInvalid
			if checked.prepared != nil {
				checked.prepared.isVerified = checked.isVerified
			}
		}
		for len(unverified) > 0 && unverified[0].source.isInvalid {
			unverified = unverified[1:]
		}
	}
	return areValid
}

// findInvalidSources takes candidates that are grouped by source.
func (v *candidateVerifier) findInvalidSources(batch []*candidate) (invalid []*source) {
	checks, messages := make([]chain.SignatureCheck, len(batch)), make([]transfer.SigningMessage, len(batch))
	var groups [][]chain.SignatureCheck
	var groupSources []*source
	groupStart := 0
	for index, checked := range batch {
		checks[index] = checked.FillSignatureCheck(checked.id, &messages[index])
		if index+1 == len(batch) || batch[index+1].source != checked.source {
			groups, groupSources = append(groups, checks[groupStart:index+1]), append(groupSources, checked.source)
			groupStart = index + 1
		}
	}
	for _, group := range sigverify.FindInvalid(v.verifier, groups) {
		invalid = append(invalid, groupSources[group])
	}
	return invalid
}
