package sigverify

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/simd"
)

var getPaddingChecks = sync.OnceValue(func() []chain.SignatureCheck { return signMessages(simd.RootSumBlockPoints/2, chooseDistinctKey) })

// newSummingVerifier returns a verifier that computes root sums and uses them. It pads a short batch to one block.
func newSummingVerifier(set simd.InstructionSet) chain.Verifier {
	return batchFunction(func(checks []chain.SignatureCheck) bool {
		if len(checks) < simd.RootSumBlockPoints {
			checks = slices.Concat(checks, getPaddingChecks())
		}
		return set.VerifyWithRootSums(checks, set.AppendRootSums(nil, checks, math.MaxInt))
	})
}

// A hostile leader chooses the sums. Those of the valid batch describe the points that a mutated one would need.
func TestRootSumsChangeNoVerdict(t *testing.T) {
	random, boundaries := rand.New(rand.NewPCG(1, 2)), listBoundaryEncodings()
	pools := [][]chain.SignatureCheck{newCaseGenerator(0).drawValidChecks(400), signMessages(400, chooseDistinctKey)}
	for _, set := range simd.ListSupported() {
		for iteration := range 400 {
			checks := slices.Clone(pools[iteration%2][random.IntN(200):][:1+random.IntN(200)])
			rootSums := set.AppendRootSums(nil, checks, math.MaxInt)
			if iteration%3 == 0 && len(rootSums) != 0 {
				copy(rootSums[32*random.IntN(len(rootSums)/32):], boundaries[random.IntN(len(boundaries))][:])
			}
			rootSums = [][]byte{
				rootSums, rootSums, rootSums[:random.IntN(len(rootSums)+1)], slices.Repeat(rootSums, 2), make([]byte, len(rootSums)),
				slices.Repeat([]byte{0xff}, len(rootSums)), newCaseGenerator(iteration).drawBytes(len(rootSums)),
			}[random.IntN(7)]
			if !set.VerifyWithRootSums(checks, rootSums) {
				t.Fatalf("%s, iteration %d: %d valid checks are rejected", set, iteration, len(checks))
			}
			index := random.IntN(len(checks))
			checks[index] = mutateCheck(checks[index], random, boundaries)
			if expected := verifyReference(checks[index]); set.VerifyWithRootSums(checks, rootSums) != expected {
				t.Fatalf("%s, iteration %d: the verdict is not %t after a mutation at %d", set, iteration, expected, index)
			}
		}
	}
}

func TestRootSumsCoverEveryPart(t *testing.T) {
	allChecks := signMessages(24600, func(index int) uint64 { return uint64(index % 24500) })
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, set := range simd.ListSupported() {
		summing := newVectorVerifier(set).(*verifier)
		for _, size := range []int{800, 24576, 24600} {
			checks := allChecks[:size]
			rootSums := summing.AppendRootSums(nil, checks, math.MaxInt)
			for _, processorCount := range []int{1, 3} {
				runtime.GOMAXPROCS(processorCount)
				if !summing.VerifyWithRootSums(checks, rootSums) || !summing.verifyEquation(checks, rootSums) {
					t.Fatalf("%s: %d valid checks are rejected on %d processors", set, size, processorCount)
				}
				if !summing.verifyBatch(checks) {
					t.Fatalf("%s: %d valid checks are rejected without sums", set, size)
				}
				boundary := simd.GetPartStart(1, max(2, processorCount), size, rootSums)
				for _, index := range []int{0, boundary - 1, boundary, size - 1} {
					modified := slices.Clone(checks)
					if modified[index].Message = nil; summing.VerifyWithRootSums(modified, rootSums) || (processorCount == 1 && summing.verifyBatch(modified)) {
						t.Fatalf("%s: the invalid check %d of %d is accepted on %d processors", set, index, size, processorCount)
					}
				}
			}
		}
	}
}

func TestPartsAreContiguousAndNotEmpty(t *testing.T) {
	for _, rootSums := range [][]byte{nil, {0}} {
		for checkCount := 128; checkCount < 3000; checkCount++ {
			for partCount := 1; partCount <= checkCount/128; partCount++ {
				getStart := func(index int) int { return simd.GetPartStart(index, partCount, checkCount, rootSums) }
				for index := range partCount {
					if getStart(0) != 0 || getStart(partCount) != checkCount || getStart(index) >= getStart(index+1) {
						t.Fatalf("part %d of %d of %d checks is %d to %d", index, partCount, checkCount, getStart(index), getStart(index+1))
					}
				}
			}
		}
	}
}

// FuzzRootSums overwrites bytes of the sums and of one check.
func FuzzRootSums(f *testing.F) {
	valid := slices.Concat(newCaseGenerator(0).drawValidChecks(30), signMessages(50, chooseDistinctKey))
	f.Add([]byte{1}, uint16(0), []byte{}, uint8(0), uint8(0))
	f.Add(make([]byte, 64), uint16(500), []byte{0x80}, uint8(31), uint8(40))
	f.Fuzz(func(t *testing.T, sumBytes []byte, sumOffset uint16, checkBytes []byte, checkOffset, checkIndex uint8) {
		checks := slices.Clone(valid)
		changed := &checks[int(checkIndex)%len(checks)]
		fields := slices.Concat(changed.Key[:], changed.Signature[:])
		copy(fields[int(checkOffset)%len(fields):], checkBytes)
		changed.Key, changed.Signature = (*chain.PublicKey)(fields), (*chain.Signature)(fields[32:])
		for _, set := range simd.ListSupported() {
			rootSums := set.AppendRootSums(nil, valid, math.MaxInt)
			copy(rootSums[int(sumOffset)%len(rootSums):], sumBytes)
			if expected := verifyReference(*changed); set.VerifyWithRootSums(checks, rootSums) != expected {
				t.Fatalf("%s: the verdict is not %t", set, expected)
			}
		}
	})
}
