package sigverify

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/simd"
)

// storedTransfer has the size of a payload's entry, so that each check reads its own cache lines.
type storedTransfer struct {
	key       chain.PublicKey
	_         [96]byte
	signature chain.Signature
	message   [33]byte
	_         [15]byte
}

// signZipfTransfers draws senders from accountCount keys with the Zipf exponent 1.
func signZipfTransfers(count int, accountCount float64) []chain.SignatureCheck {
	random, transfers, checks := rand.New(rand.NewPCG(1, 1)), make([]storedTransfer, count), make([]chain.SignatureCheck, count)
	keysByRank, step := map[int]knownPoint{}, buildKnownPoint(drawInteger(random), nil)
	stepPoint := new(edwards25519.Point).ScalarBaseMult(step.scalar)
	scalar, point := edwards25519.NewScalar(), edwards25519.NewIdentityPoint()
	drawPoint := func() knownPoint {
		scalar = edwards25519.NewScalar().Add(scalar, step.scalar)
		return knownPoint{scalar, [32]byte(point.Add(point, stepPoint).Bytes())}
	}
	for index := range transfers {
		rank := int(math.Round(math.Pow(2*accountCount, random.Float64()) / 2))
		if keysByRank[rank].scalar == nil {
			keysByRank[rank] = drawPoint()
		}
		stored := &transfers[index]
		signed := signWithPoints(keysByRank[rank], drawPoint(), stored.message[:])
		stored.key, stored.signature = *signed.Key, *signed.Signature
		checks[index] = chain.SignatureCheck{Key: &stored.key, Message: stored.message[:], Signature: &stored.signature}
	}
	return checks
}

// BenchmarkBlock reports the median time per signature of blocks of 8 million senders, each with cold first- and second-level caches.
func BenchmarkBlock(b *testing.B) {
	getChecks := sync.OnceValue(func() []chain.SignatureCheck { return signZipfTransfers(384_000, 8e6) })
	evicting := make([]byte, 16<<20)
	for _, size := range []int{250, 1000, 4000, 12000} {
		for _, set := range simd.ListSupported() {
			base := newVectorVerifier(set).(*verifier)
			var rootSums []byte
			verifyRetaining := set.NewRetainingBatchFunction()
			computeSums := func(checks []chain.SignatureCheck) bool {
				rootSums = base.AppendRootSums(rootSums[:0], checks, math.MaxInt)
				return true
			}
			verifyWithSums := func(checks []chain.SignatureCheck) bool { return base.verifyEquation(checks, rootSums) }
			for _, mode := range []struct {
				name         string
				prepare, run func([]chain.SignatureCheck) bool
			}{
				{"plain", nil, base.verifyBatch}, {"sums", computeSums, verifyWithSums}, {"retaining", nil, verifyRetaining}, {"summing", verifyRetaining, computeSums},
				{"wrong-sums", func(checks []chain.SignatureCheck) bool { computeSums(checks); slices.Reverse(rootSums); return true }, verifyWithSums},
			} {
				b.Run(fmt.Sprintf("%d/%s/%s", size, set, mode.name), func(b *testing.B) {
					checks := getChecks()
					base.verifyBatch(checks)
					var durations []time.Duration
					for offset := 0; b.Loop(); offset = (offset + size) % len(checks) {
						block := checks[offset:][:size]
						if mode.prepare != nil {
							mode.prepare(block)
						}
						for index := 0; index < len(evicting); index += 64 {
							evicting[index]++
						}
						start := time.Now()
						if !mode.run(block) {
							b.Fatal("a valid batch is rejected")
						}
						durations = append(durations, time.Since(start))
					}
					slices.Sort(durations)
					b.ReportMetric(float64(durations[len(durations)/2])/float64(size), "ns/signature")
				})
			}
		}
	}
}
