package sigverify

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/simd"
)

// signMessages returns ordinary signatures of 33-byte messages.
func signMessages(count int, chooseKey func(index int) uint64) (checks []chain.SignatureCheck) {
	for index := range count {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], chooseKey(index))
		key, message := keys.FromSeed(seed), binary.BigEndian.AppendUint64(make([]byte, 25), uint64(index))
		checks = append(checks, chain.SignatureCheck{Key: new(key.GetPublicKey()), Message: message, Signature: new(key.Sign(message))})
	}
	return checks
}

func chooseDistinctKey(index int) uint64 { return uint64(index) }

func TestLargeBatchesCoverEveryPart(t *testing.T) {
	checks := signMessages(20481, func(index int) uint64 { return uint64(index % 5000) })
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	runOnAllPaths(t, func(t *testing.T, base chain.Verifier) {
		expectVerdict(t, getBatchFunction(base), true, checks...)
		expectVerdict(t, getBatchFunction(base), true, checks[:10240]...)
		for _, minPartSize := range []int{128, 1 << 30} {
			split := &verifier{verifyBatch: getBatchFunction(base), minPartSize: minPartSize}
			expectVerdict(t, split, true, checks...)
			expectVerdict(t, split, true, checks[:10240]...)
			for _, index := range []int{0, 6826, 6827, 13653, 13654, 20480} {
				modified := slices.Clone(checks)
				modified[index].Message = nil
				expectVerdict(t, split, false, modified...)
			}
		}
	})
}

func TestOnlyASingleCheckRejects(t *testing.T) {
	checks := signMessages(600, chooseDistinctKey)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	faulty := &verifier{
		minPartSize: 128, verifyBatch: func([]chain.SignatureCheck) bool { return false },
		isBatchedAlone: func(*chain.PublicKey) bool { return true },
	}
	for _, size := range []int{1, 2, 3, 4, 7, 600} {
		expectVerdict(t, faulty, true, checks[:size]...)
		for _, index := range []int{0, size / 2, size - 1} {
			modified := slices.Clone(checks[:size])
			modified[index].Message = nil
			expectVerdict(t, faulty, false, modified...)
		}
	}
}

func TestRejectionChecksEachSignatureAtMostTwice(t *testing.T) {
	checks, checkCount := signMessages(100, chooseDistinctKey), 0
	counting := &verifier{minPartSize: 1 << 30, verifyBatch: func(checks []chain.SignatureCheck) bool {
		checkCount += len(checks)
		return getBatchFunction(New())(checks)
	}}
	for index := range checks {
		modified := slices.Clone(checks)
		modified[index].Message, checkCount = nil, 0
		if counting.VerifyAll(modified) || checkCount > 2*len(checks) {
			t.Fatalf("invalid signature %d of %d: accepted, or rejected after %d batched checks", index, len(checks), checkCount)
		}
	}
}

func TestFindInvalidHasBoundedCost(t *testing.T) {
	g, checkCount := newCaseGenerator(0), 0
	counting := batchFunction(func(checks []chain.SignatureCheck) bool {
		checkCount += len(checks)
		return New().VerifyAll(checks)
	})
	checks := signMessages(3, chooseDistinctKey)
	for _, groupCount := range []int{0, 1, 2, 3, 4, 17, 100} {
		for _, invalidPercent := range []int{0, 5, 50, 100} {
			groups, signatureCount := make([][]chain.SignatureCheck, groupCount), 0
			var expected []int
			for index := range groups {
				groups[index] = slices.Clone(checks[:g.IntN(4)])
				signatureCount += len(groups[index])
				if len(groups[index]) > 0 && g.IntN(100) < invalidPercent {
					groups[index][g.IntN(len(groups[index]))].Message = nil
					expected = append(expected, index)
				}
			}
			checkCount = 0
			if actual := FindInvalid(counting, groups); !slices.Equal(actual, expected) || checkCount > 3*signatureCount {
				t.Fatalf("found %v with %d checks of %d signatures, expected %v", actual, checkCount, signatureCount, expected)
			}
		}
	}
}

func TestValidatePublicKey(t *testing.T) {
	if err := ValidatePublicKey(keys.Generate().GetPublicKey()); err != nil {
		t.Error(err)
	}
	for _, encoded := range append(slices.Clone(edgeEncodings), [32]byte{2}) {
		if ValidatePublicKey(encoded) == nil {
			t.Errorf("key %x is accepted", encoded)
		}
	}
}

func TestEnvironmentSelectsTheVerifier(t *testing.T) {
	fastest, expectedNames := portableName, map[string]string{" Portable": portableName}
	for _, set := range slices.Backward(simd.ListSupported()) {
		fastest, expectedNames[string(set)] = string(set), string(set)
	}
	expectedNames[""], expectedNames["neon"] = fastest, fastest
	for value, expected := range expectedNames {
		t.Setenv("BULRUSH_VERIFIER", value)
		if name := GetImplementationName(); name != expected {
			t.Errorf("BULRUSH_VERIFIER=%q selects %s, expected %s", value, name, expected)
		}
		expectVerdict(t, New(), true, signMessages(20, chooseDistinctKey)...)
	}
}

func BenchmarkVerifyAll(b *testing.B) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, 1_000_000)
	for _, name := range strings.Fields("1 2 4 8 16 64 300 1000 1500 8000 400-zipf 1500-zipf 8000-zipf") {
		size, chooseKey := 0, chooseDistinctKey
		_, _ = fmt.Sscanf(name, "%d", &size)
		checkCount := size
		if strings.HasSuffix(name, "zipf") {
			// The batches differ, so that a rare key has left the key cache when it returns.
			checkCount = 120_000
			chooseKey = func(int) uint64 { return zipf.Uint64() }
		}
		getChecks := sync.OnceValue(func() []chain.SignatureCheck { return signMessages(checkCount, chooseKey) })
		verifiers := map[string]chain.Verifier{portableName: NewPortable()}
		for _, set := range simd.ListSupported() {
			verifiers[string(set)] = newVectorVerifier(set)
			if checkCount <= chain.MaxValidators {
				var fixedKeys []chain.PublicKey
				for _, check := range getChecks() {
					fixedKeys = append(fixedKeys, *check.Key)
				}
				verifiers[string(set)+"-key-table"] = newVectorVerifier(set, fixedKeys...)
			}
		}
		for _, verifierName := range slices.Sorted(maps.Keys(verifiers)) {
			verifier := verifiers[verifierName]
			b.Run(name+"/"+verifierName, func(b *testing.B) {
				b.ReportAllocs()
				checks := getChecks()
				verifier.VerifyAll(checks) // The first call builds the table and fills the cache.
				for offset := 0; b.Loop(); offset = (offset + size) % checkCount {
					if !verifier.VerifyAll(checks[offset:][:size]) {
						b.Fatal("a valid batch is rejected")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(1000*b.N*size), "us/signature")
			})
		}
	}
}

// BenchmarkRejection compares a valid batch with one that has a single wrong signature.
func BenchmarkRejection(b *testing.B) {
	verifier := New()
	for _, size := range []int{16, 256, 4096} {
		checks := signMessages(size, chooseDistinctKey)
		for _, isValid := range []bool{true, false} {
			if !isValid {
				checks[size/3].Message = nil
			}
			b.Run(fmt.Sprintf("size=%d/valid=%t", size, isValid), func(b *testing.B) {
				for b.Loop() {
					if verifier.VerifyAll(checks) != isValid {
						b.Fatal("wrong verdict")
					}
				}
			})
		}
	}
}
