//go:build !purego

package simd

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestHintsSaveSquareRootsAndChangeNoPoint(t *testing.T) {
	for _, set := range ListSupported() {
		random, w := rand.New(rand.NewPCG(1, 2)), newTestWorkspace(kernelSets[set])
		checks, point := make([]chain.SignatureCheck, 40), edwards25519.NewGeneratorPoint()
		for index := range checks {
			point.Add(point, point)
			checks[index] = chain.SignatureCheck{Key: (*chain.PublicKey)(point.Bytes()), Signature: (*chain.Signature)(bytes.Repeat(point.Bytes(), 2))}
		}
		w.collectPoints(checks)
		for index := range w.keyHashes {
			w.keyHashes[index] = uint64(index) << 32
		}
		var expected []affineBatch
		w.decompressAll(&expected, w.encodings)
		expectMisses := func(step string, keyCount int) {
			t.Helper()
			isValid := w.decompressTerms()
			if missedKeys := slices.DeleteFunc(w.missedTerms, func(term int) bool { return term < len(checks) }); !isValid || len(missedKeys) != keyCount {
				t.Fatalf("%s, %s: valid is %t with the missed keys %v, expected %d", set, step, isValid, missedKeys, keyCount)
			}
			for term := range w.encodings {
				actual, reference, lane := &w.terms.points[term/batchWidth], &expected[term/batchWidth], term%batchWidth
				for _, pair := range [][2]*fieldBatch{
					{&actual.yMinusX, &reference.yMinusX}, {&actual.yPlusX, &reference.yPlusX},
					{&actual.twoDXY, &reference.twoDXY}, {&actual.negativeTwoDXY, &reference.negativeTwoDXY},
				} {
					if readLane(t, pair[0], lane).Cmp(readLane(t, pair[1], lane)) != 0 {
						t.Fatalf("%s, %s: term %d differs from its decompression without hints", set, step, term)
					}
				}
			}
		}
		for index := range w.keyHashes {
			hints[index][random.IntN(4)].Store(random.Uint64())
		}
		expectMisses("random hints", 41)
		expectMisses("stored hints", 0)

		x := &hints[7]
		negated := subtractModular(new(big.Int), toInteger([]uint64{x[0].Load(), x[1].Load(), x[2].Load(), x[3].Load()}, 64))
		x.storeLane(newConstantBatch(negated), 0)
		expectMisses("a hint with the other sign", 0)
		x[2].Add(1)
		expectMisses("a torn hint", 1)

		w.encodings[47] = &[32]byte{2}
		if w.decompressTerms() {
			t.Errorf("%s: a key that is not on the curve decompresses with another key's hint", set)
		}
	}
}

func TestRandomizersVaryInAtLeast63Bits(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, plan := range slices.Concat(windowPlans, bytePlans) {
		var first, digits halfScalar
		varied := new(big.Int)
		plan.drawRandomizer(random, &first)
		for range 200 {
			if _, high := plan.drawRandomizer(random, &digits); high>>58 != 0 {
				t.Fatalf("the high word of a randomizer is %#x, expected less than 2^58", high)
			}
			varied.Or(varied, toInteger([]uint64{first[0] ^ digits[0], first[1] ^ digits[1]}, 64))
		}
		if count := bytes.Count([]byte(varied.Text(2)), []byte("1")); count < 63 {
			t.Errorf("a plan of %d windows varies %d bits, expected at least 63", len(plan.windows), count)
		}
	}
}
