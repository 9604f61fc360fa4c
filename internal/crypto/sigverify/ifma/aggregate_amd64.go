package ifma

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// HalfAggregator implements the half-aggregation of Chalkias, Garillot, Kondi and Nikolaenko. An
// aggregate is each R and one scalar, the sum of z*s. The z values derive from a hash of all keys,
// R points and messages, so verification is the batch equation with those z.
type HalfAggregator struct{ table *keyTable }

// NewHalfAggregator requires that GetBatchFunction returns a function.
func NewHalfAggregator(fixedKeys []chain.PublicKey) HalfAggregator {
	return HalfAggregator{newKeyTable(fixedKeys)}
}

func hashTranscript(checks []chain.SignatureCheck) [32]byte {
	transcript := make([]byte, 0, 104*len(checks))
	for _, check := range checks {
		transcript = append(append(transcript, check.Signature[:32]...), check.Key[:]...)
		transcript = append(binary.BigEndian.AppendUint32(transcript, uint32(len(check.Message))), check.Message...)
	}
	return sha256.Sum256(transcript)
}

// AggregateScalars returns the scalar of the aggregate of 1 to maxBatchSize valid signatures.
func (HalfAggregator) AggregateScalars(checks []chain.SignatureCheck) (scalar [32]byte) {
	w := smallWorkspaces.Get().(*workspace)
	defer smallWorkspaces.Put(w)
	w.seed = hashTranscript(checks)
	w.collectTerms(checks)
	clear(w.encodings)
	sum := w.sums[0].reduceScalar()
	for !isCanonicalScalar(sum) {
		sum, _ = subtractWords(sum, groupOrder)
	}
	for index, word := range sum {
		binary.LittleEndian.PutUint64(scalar[8*index:], word)
	}
	return scalar
}

// VerifyAggregate reports whether scalar completes an aggregate for 1 to maxBatchSize checks, whose
// signatures are R followed by zeros.
func (a HalfAggregator) VerifyAggregate(checks []chain.SignatureCheck, scalar *[32]byte) bool {
	w := smallWorkspaces.Get().(*workspace)
	defer smallWorkspaces.Put(w)
	defer func() { clear(w.encodings) }()
	w.seed = hashTranscript(checks)
	sum := loadWords(scalar)
	if !isCanonicalScalar(sum) || !w.collectTerms(checks) {
		return false
	}
	w.sums[0] = wideScalar{sum[0], sum[1], sum[2], sum[3]}
	return w.checkEquation(a.table)
}
