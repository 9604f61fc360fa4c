//go:build !purego

package simd

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// listUnrelatedChecks returns checks with distinct points, which are not valid signatures.
func listUnrelatedChecks(count int) []chain.SignatureCheck {
	checks, point := make([]chain.SignatureCheck, count), edwards25519.NewGeneratorPoint()
	for index := range checks {
		checks[index].Key = (*chain.PublicKey)(point.Add(point, point).Bytes())
		checks[index].Signature = (*chain.Signature)(append(point.Add(point, point).Bytes(), make([]byte, 32)...))
	}
	return checks
}

func TestRootSumsHaveTheDocumentedFormat(t *testing.T) {
	checks := listUnrelatedChecks(70)
	checks[3].Key = checks[1].Key
	var encodings [][]byte
	for _, check := range checks {
		encodings = append(encodings, check.Signature[:32])
	}
	encodings = append(encodings, negativeBasePoint[:])
	for _, check := range slices.Delete(slices.Clone(checks), 3, 4) {
		encodings = append(encodings, check.Key[:])
	}
	for _, set := range ListSupported() {
		rootSums := set.AppendRootSums(nil, checks, math.MaxInt)
		if len(rootSums) != 2*RootSumBlockBytes || len(set.AppendRootSums(nil, checks, 1)) != RootSumBlockBytes {
			t.Fatalf("%s: 140 points have %d bytes of sums, expected two blocks, and one with that limit", set, len(rootSums))
		}
		for index := range len(rootSums) / 32 {
			expected := new(big.Int)
			for member := range 4 {
				point, _ := new(edwards25519.Point).SetBytes(encodings[index/16*64+index%16+16*member])
				x, y := getAffineCoordinates(point)
				v := addModular(big.NewInt(1), multiplyModular(divideModular(-121665, 121666), multiplyModular(y, y)))
				expected = addModular(expected, multiplyModular(x, v))
			}
			if actual := reduceModular(toReferenceInteger(rootSums[32*index:][:32])); actual.Cmp(expected) != 0 {
				t.Fatalf("%s: sum %d is %x, expected %x", set, index, actual, expected)
			}
		}
	}
}

func TestRootSumsSaveSquareRootsAndChangeNoPoint(t *testing.T) {
	for _, set := range ListSupported() {
		w, checks := newTestWorkspace(kernelSets[set]), listUnrelatedChecks(160)
		expectMisses := func(step string, rootSums []byte, expectedTerms ...int) {
			t.Helper()
			w.rootSums = rootSums
			w.collectPoints(checks)
			var expected []affineBatch
			if !w.decompressAll(&expected, w.encodings) || !w.decompressTerms() {
				t.Fatalf("%s, %s: a point does not decompress", set, step)
			}
			missed := slices.DeleteFunc(slices.Sorted(slices.Values(w.missedTerms)), func(term int) bool { return term >= 320 })
			if !slices.Equal(missed, expectedTerms) {
				t.Fatalf("%s, %s: the missed terms are %v, expected %v", set, step, missed, expectedTerms)
			}
			for term := range w.encodings {
				actual, reference, lane := &w.terms.points[term/batchWidth], &expected[term/batchWidth], term%batchWidth
				for _, pair := range [][2]*fieldBatch{
					{&actual.yMinusX, &reference.yMinusX}, {&actual.yPlusX, &reference.yPlusX},
					{&actual.twoDXY, &reference.twoDXY}, {&actual.negativeTwoDXY, &reference.negativeTwoDXY},
				} {
					if readLane(t, pair[0], lane).Cmp(readLane(t, pair[1], lane)) != 0 {
						t.Fatalf("%s, %s: term %d differs from its decompression without sums", set, step, term)
					}
				}
			}
		}
		computeSums := func() []byte { return set.AppendRootSums(nil, checks, math.MaxInt) }
		rootSums := computeSums()
		expectMisses("correct sums", rootSums)
		checks[70].Signature[31] ^= 0x80
		expectMisses("the sums of a negated point", rootSums, 70)
		rootSums = computeSums()
		clear(rootSums[RootSumBlockBytes+32:][:32])
		expectMisses("a zero sum", rootSums, 65, 81, 97, 113)
		rootSums = computeSums()
		rootSums[32*2]++
		expectMisses("a wrong sum", rootSums, 2, 18, 34, 50)
		*checks[16].Signature = *checks[0].Signature
		expectMisses("a repeated point", computeSums())
		checks[16].Signature[31] ^= 0x80
		expectMisses("two points that cancel", computeSums(), 0, 16)

		w.rootSums, *checks[5].Signature = computeSums(), chain.Signature{2}
		if w.collectPoints(checks); w.decompressTerms() {
			t.Errorf("%s: a point that is not on the curve decompresses with the sums of another", set)
		}
	}
}

func TestRetainedPointsNeedNoSecondSquareRoot(t *testing.T) {
	for _, set := range ListSupported() {
		w, checks := newTestWorkspace(kernelSets[set]), listUnrelatedChecks(100)
		w.collectPoints(checks)
		for term := range w.encodings {
			w.getHint(term)[0].Store(0)
		}
		set.NewRetainingBatchFunction()(checks)
		w.commitmentHints = loadCommitmentHints
		// Two of 201 points share a hint with a probability of 14%.
		if !w.decompressTerms() || len(w.missedTerms) > 10 {
			t.Errorf("%s: %d of %d retained points have no hint", set, len(w.missedTerms), len(w.encodings))
		}
	}
}
