package sigverify

import (
	"bytes"
	"crypto/sha512"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/simd"
)

var caseCount = flag.Int("cases", 4000, "number of random signatures in TestRandomSignaturesAgree")

// groupOrder is L in little-endian order.
var groupOrder = [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}

// runOnAllPaths runs test with each implementation, and skips those that the processor lacks.
func runOnAllPaths(t *testing.T, test func(t *testing.T, verifier chain.Verifier)) {
	t.Run(portableName, func(t *testing.T) { test(t, NewPortable()) })
	t.Run("portable equation", func(t *testing.T) { test(t, getBatchFunction(NewPortable())) })
	for _, set := range []simd.InstructionSet{simd.IFMA, simd.AVX2} {
		t.Run(string(set), func(t *testing.T) {
			if !set.IsSupported() {
				t.Skipf("the processor has no %s", set)
			}
			t.Run("without a key table", func(t *testing.T) { test(t, newKernelVerifier(set)) })
			t.Run("with a key table", func(t *testing.T) { test(t, newTableVerifier(set)) })
			t.Run("with root sums", func(t *testing.T) { test(t, newSummingVerifier(set)) })
		})
	}
}

// listVerifiers returns the implementations that this processor supports.
func listVerifiers() []chain.Verifier {
	verifiers := []chain.Verifier{NewPortable(), getBatchFunction(NewPortable()), New()}
	for _, set := range simd.ListSupported() {
		verifiers = append(verifiers, newKernelVerifier(set), newTableVerifier(set), newSummingVerifier(set))
	}
	return verifiers
}

// batchFunction is a verifier whose rejections no single check confirms, so that a test sees every error of a batch equation.
type batchFunction func(checks []chain.SignatureCheck) bool

func (f batchFunction) VerifyAll(checks []chain.SignatureCheck) bool {
	return len(checks) == 0 || f(checks)
}

func getBatchFunction(base chain.Verifier) batchFunction {
	if confirming, isConfirming := base.(*verifier); isConfirming {
		return confirming.verifyBatch
	}
	return base.(batchFunction)
}

// newKernelVerifier returns a verifier that uses the kernels for every batch size.
func newKernelVerifier(set simd.InstructionSet) chain.Verifier {
	return batchFunction(set.NewBatchFunction())
}

// newTableVerifier returns a vector verifier whose table has the first keys of each batch, in
// another order and after an unused one.
func newTableVerifier(set simd.InstructionSet) chain.Verifier {
	return batchFunction(func(checks []chain.SignatureCheck) bool {
		fixedKeys := []chain.PublicKey{{1}}
		for _, check := range slices.Backward(checks[:min(len(checks), chain.MaxValidators-1)]) {
			fixedKeys = append(fixedKeys, *check.Key)
		}
		return set.NewBatchFunction(fixedKeys...)(checks)
	})
}

func computeChallenge(check chain.SignatureCheck) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(check.Signature[:32], check.Key[:], check.Message))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	return challenge
}

// verifyReference is ZIP-215 on a third implementation of the curve.
func verifyReference(check chain.SignatureCheck) bool {
	key, keyErr := new(edwards25519.Point).SetBytes(check.Key[:])
	commitment, commitmentErr := new(edwards25519.Point).SetBytes(check.Signature[:32])
	s, scalarErr := edwards25519.NewScalar().SetCanonicalBytes(check.Signature[32:])
	if keyErr != nil || commitmentErr != nil || scalarErr != nil {
		return false
	}
	point := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(computeChallenge(check), key.Negate(key), s)
	return point.MultByCofactor(point.Subtract(point, commitment)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// edgeEncodings holds the 8 small-order points, y = 1 and y = -1 with the sign bit set,
// and every y from p to 2^255 - 1 with both signs. smallOrderEncodings holds the 14 of small order.
var edgeEncodings, smallOrderEncodings = func() (edges, smallOrder [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		edges = append(edges, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	edges = append(edges, [32]byte{0: 1, 31: 0x80})
	for lowByte := 0xec; lowByte <= 0xff; lowByte++ {
		for _, highByte := range []byte{0x7f, 0xff} {
			encoded := [32]byte(bytes.Repeat([]byte{0xff}, 32))
			if encoded[0], encoded[31] = byte(lowByte), highByte; !slices.Contains(edges, encoded) {
				edges = append(edges, encoded)
			}
		}
	}
	for _, encoded := range edges {
		point, err := new(edwards25519.Point).SetBytes(encoded[:])
		if err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
			smallOrder = append(smallOrder, encoded)
		}
	}
	return edges, smallOrder
}()

// caseGenerator makes signatures that are valid under ZIP-215, many of them under no stricter rules.
type caseGenerator struct {
	*rand.Rand
	source *rand.ChaCha8
	secret *edwards25519.Scalar
	key    chain.PublicKey
}

func newCaseGenerator(seed int) *caseGenerator {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	return &caseGenerator{Rand: rand.New(source), source: source}
}

func (g *caseGenerator) drawBytes(count int) []byte {
	buffer := make([]byte, count)
	_, _ = g.source.Read(buffer)
	return buffer
}

// drawPoint returns a point of prime, mixed or small order, and the logarithm of its prime-order part.
func (g *caseGenerator) drawPoint() (*edwards25519.Scalar, [32]byte) {
	scalar, torsion := edwards25519.NewScalar(), smallOrderEncodings[g.IntN(len(smallOrderEncodings))]
	kind := g.IntN(8)
	if kind == 0 {
		return scalar, torsion
	}
	_, _ = scalar.SetUniformBytes(g.drawBytes(64))
	point := new(edwards25519.Point).ScalarBaseMult(scalar)
	if kind <= 2 {
		torsionPoint, _ := new(edwards25519.Point).SetBytes(torsion[:])
		point.Add(point, torsionPoint)
	}
	return scalar, [32]byte(point.Bytes())
}

func (g *caseGenerator) drawValidCheck() chain.SignatureCheck {
	if g.secret == nil || g.IntN(3) > 0 {
		g.secret, g.key = g.drawPoint()
	}
	nonce, commitment := g.drawPoint()
	check := chain.SignatureCheck{Key: new(g.key), Message: g.drawBytes([]int{33, g.IntN(50), g.IntN(300)}[g.IntN(3)]), Signature: new(chain.Signature)}
	copy(check.Signature[:], commitment[:])
	copy(check.Signature[32:], nonce.MultiplyAdd(computeChallenge(check), g.secret, nonce).Bytes())
	return check
}

func (g *caseGenerator) drawValidChecks(count int) (checks []chain.SignatureCheck) {
	for range count {
		checks = append(checks, g.drawValidCheck())
	}
	return checks
}

func addLittleEndian(sum []byte, addend [32]byte) {
	carry := 0
	for index, digit := range addend {
		carry += int(sum[index]) + int(digit)
		sum[index], carry = byte(carry), carry>>8
	}
}

// mutateCheck returns a modified copy, which is usually invalid.
func (g *caseGenerator) mutateCheck(check chain.SignatureCheck) chain.SignatureCheck {
	check = chain.SignatureCheck{Key: new(*check.Key), Message: bytes.Clone(check.Message), Signature: new(*check.Signature)}
	field := [][]byte{check.Key[:], check.Signature[:32], check.Signature[32:]}[g.IntN(3)]
	switch g.IntN(6) {
	case 0:
		check.Message = append(check.Message, 0)
	case 1:
		addLittleEndian(check.Signature[32:], groupOrder)
	case 2:
		copy(field, edgeEncodings[g.IntN(len(edgeEncodings))][:])
	case 3:
		field[31] ^= 0x80
	default:
		field[g.IntN(32)] ^= 1 << g.IntN(8)
	}
	return check
}

func expectVerdict(t testing.TB, verifier chain.Verifier, expected bool, checks ...chain.SignatureCheck) {
	t.Helper()
	if verifier.VerifyAll(checks) != expected {
		t.Fatalf("verdict is not %t for %d checks, the first with key %s, message %x, signature %x",
			expected, len(checks), checks[0].Key, checks[0].Message, *checks[0].Signature)
	}
}

// Each signature is judged alone, mutated, in a valid batch, and with one mutation per batch.
func TestRandomSignaturesAgree(t *testing.T) {
	verifiers := listVerifiers()
	workerCount := max(4, min(runtime.GOMAXPROCS(0)/2, *caseCount/1000))
	for worker := range workerCount {
		t.Run(fmt.Sprint("seed", worker), func(t *testing.T) {
			t.Parallel()
			g := newCaseGenerator(worker)
			for remaining := *caseCount / workerCount; remaining > 0; {
				checks := g.drawValidChecks(min(remaining, 1+g.IntN(1<<g.IntN(11))))
				remaining -= len(checks)
				mutatedBatch, position, isBatchValid := slices.Clone(checks), g.IntN(len(checks)), false
				for index, check := range checks {
					mutated := g.mutateCheck(check)
					isValid := verifyReference(mutated)
					if index == position {
						mutatedBatch[index], isBatchValid = mutated, isValid
					}
					for _, verifier := range verifiers {
						expectVerdict(t, verifier, true, check)
						expectVerdict(t, verifier, isValid, mutated)
					}
				}
				for _, verifier := range verifiers {
					expectVerdict(t, verifier, true, checks...)
					expectVerdict(t, verifier, isBatchValid, mutatedBatch...)
				}
			}
		})
	}
}

func TestEdgeEncodings(t *testing.T) {
	runOnAllPaths(t, func(t *testing.T, verifier chain.Verifier) {
		companion := newCaseGenerator(0).drawValidCheck()
		var valid []chain.SignatureCheck
		for _, key := range edgeEncodings {
			for _, commitment := range edgeEncodings {
				check := chain.SignatureCheck{Key: new(chain.PublicKey(key)), Message: []byte("Zcash"), Signature: new(chain.Signature)}
				copy(check.Signature[:], commitment[:])
				expected := slices.Contains(smallOrderEncodings, key) && slices.Contains(smallOrderEncodings, commitment)
				expectVerdict(t, verifier, expected, check)
				expectVerdict(t, verifier, expected, check, companion)
				if expected {
					valid = append(valid, check)
				}
			}
		}
		if len(valid) != 14*14 {
			t.Fatalf("%d valid pairs, expected 196", len(valid))
		}
		expectVerdict(t, verifier, true, valid...)
	})
}

func TestScalarsAroundTheGroupOrder(t *testing.T) {
	runOnAllPaths(t, func(t *testing.T, verifier chain.Verifier) {
		companion, largest := newCaseGenerator(0).drawValidCheck(), groupOrder
		largest[0]--
		// With the identity as key, R = [s]B is valid for any message.
		for _, s := range [][32]byte{{}, {1}, {31: 0x10}, largest} {
			scalar, _ := edwards25519.NewScalar().SetCanonicalBytes(s[:])
			signature := chain.Signature(append(new(edwards25519.Point).ScalarBaseMult(scalar).Bytes(), s[:]...))
			check := chain.SignatureCheck{Key: &chain.PublicKey{1}, Signature: &signature}
			for multiple := range 15 {
				expectVerdict(t, verifier, multiple == 0, check)
				expectVerdict(t, verifier, multiple == 0, check, companion)
				addLittleEndian(signature[32:], groupOrder)
			}
		}
	})
}

// Two errors that cancel would pass if any two signatures shared a randomizer.
func TestCancellingErrorsAreRejected(t *testing.T) {
	runOnAllPaths(t, func(t *testing.T, verifier chain.Verifier) {
		check := newCaseGenerator(0).drawValidCheck()
		higher, lower := *check.Signature, *check.Signature
		higher[32]++
		lower[32]--
		for distance := 1; distance < 20; distance++ {
			checks := slices.Repeat([]chain.SignatureCheck{check}, 20)
			expectVerdict(t, verifier, true, checks...)
			checks[0].Signature, checks[distance].Signature = &higher, &lower
			expectVerdict(t, verifier, false, checks...)
		}
	})
}

func FuzzVerifiersAgree(f *testing.F) {
	verifiers, g := listVerifiers(), newCaseGenerator(0)
	companions := g.drawValidChecks(20)
	for index, check := range companions {
		f.Add(slices.Concat(check.Key[:], check.Signature[:], check.Message), uint8(index))
	}
	f.Add(slices.Concat(smallOrderEncodings[13][:], smallOrderEncodings[9][:], make([]byte, 32)), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, companionCount uint8) {
		input = append(bytes.Clone(input), make([]byte, max(0, 96-len(input)))...)
		check := chain.SignatureCheck{Key: (*chain.PublicKey)(input), Signature: (*chain.Signature)(input[32:]), Message: input[96:]}
		checks := append([]chain.SignatureCheck{check}, companions[:int(companionCount)%len(companions)]...)
		for _, verifier := range verifiers {
			expectVerdict(t, verifier, verifyReference(check), checks...)
		}
	})
}
