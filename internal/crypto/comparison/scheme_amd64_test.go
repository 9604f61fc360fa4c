package comparison

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/ifma"
)

var schemeNames = []string{"full", "half", "bls"}

func newSchemes(t testing.TB, validatorCount int) []Scheme {
	if ifma.GetBatchFunction() == nil {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	return []Scheme{NewFull(validatorCount), NewHalfAggregated(validatorCount), NewBLS(validatorCount)}
}

// signRound returns one confirmation and share per validator. Random ones, ownBodyCount of them,
// have a body of their own, and invalidCount others sign a different message.
func signRound(scheme Scheme, validatorCount, ownBodyCount, invalidCount int) (confirmations []Confirmation, shares [][]byte) {
	for creator, rank := range rand.New(rand.NewPCG(1, 1)).Perm(validatorCount) {
		var bodyHash chain.Hash
		if rank < ownBodyCount {
			bodyHash = chain.Hash{1, byte(rank)}
		}
		signed := Confirmation{creator, bodyHash, chain.ComputeUnitID(bodyHash, chain.ValidatorIndex(creator), 0, chain.Hash{})}
		confirmations = append(confirmations, signed)
		if rank >= validatorCount-invalidCount {
			signed.BodyHash[31]++
			signed.UnitID[31]++
		}
		shares = append(shares, scheme.SignShare(signed))
	}
	return confirmations, shares
}

func TestSchemesDropInvalidSharesAndRejectChangedBundles(t *testing.T) {
	for index, scheme := range newSchemes(t, 20) {
		valid, encoded := scheme.CollectShares(signRound(scheme, 20, 2, 3))
		if len(valid) != 17 || !scheme.VerifyBundle(valid, encoded) {
			t.Fatalf("%s: the bundle has %d confirmations, expected a valid one with 17", schemeNames[index], len(valid))
		}
		for position := range encoded {
			changed := slices.Clone(encoded)
			changed[position] ^= 1
			if scheme.VerifyBundle(valid, changed) {
				t.Errorf("%s: a change of byte %d is accepted", schemeNames[index], position)
			}
		}
		for position := range valid {
			changed := slices.Clone(valid)
			changed[position].BodyHash[5]++
			changed[position].UnitID[5]++
			if scheme.VerifyBundle(changed, encoded) {
				t.Errorf("%s: a change of confirmation %d is accepted", schemeNames[index], position)
			}
		}
	}
}

// BenchmarkSchemes alternates the schemes and reports the median of each step, with cold caches.
func BenchmarkSchemes(b *testing.B) {
	evictionBuffer := make([]byte, 64<<20)
	for _, validatorCount := range []int{300, 1000} {
		schemes, hostileCount := newSchemes(b, validatorCount), validatorCount*40/300
		for _, counts := range [][2]int{{0, 0}, {2, 0}, {hostileCount, 0}, {0, 1}, {0, hostileCount}} {
			b.Run(fmt.Sprintf("validators=%d/bodies=%d/invalid=%d", validatorCount, 1+counts[0], counts[1]), func(b *testing.B) {
				steps, samples := map[string]func(){}, map[string][]time.Duration{}
				var sizes []int
				for index, scheme := range schemes {
					confirmations, shares := signRound(scheme, validatorCount, counts[0], counts[1])
					valid, encoded := scheme.CollectShares(confirmations, shares)
					sizes = append(sizes, len(encoded))
					steps[schemeNames[index]+"-sign-µs"] = func() { scheme.SignShare(confirmations[0]) }
					steps[schemeNames[index]+"-collect-µs"] = func() { scheme.CollectShares(confirmations, shares) }
					steps[schemeNames[index]+"-verify-µs"] = func() {
						if !scheme.VerifyBundle(valid, encoded) {
							b.Fatal("a valid bundle is rejected")
						}
					}
				}
				for b.Loop() {
					for name, runStep := range steps {
						for offset := 0; offset < len(evictionBuffer); offset += 64 {
							evictionBuffer[offset]++
						}
						begin := time.Now()
						runStep()
						samples[name] = append(samples[name], time.Since(begin))
					}
				}
				for name, durations := range samples {
					slices.Sort(durations)
					b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), name)
				}
				for index, size := range sizes {
					b.ReportMetric(float64(size), schemeNames[index]+"-B")
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
