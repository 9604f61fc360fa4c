package sigverify

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/simd"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var (
	structuredOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	structuredModulus  = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
)

func encodeLittleEndian(value *big.Int) (encoded [32]byte) {
	slices.Reverse(value.FillBytes(encoded[:]))
	return encoded
}

func convertToScalar(value *big.Int) *edwards25519.Scalar {
	encoded := encodeLittleEndian(new(big.Int).Mod(value, structuredOrder))
	scalar, _ := edwards25519.NewScalar().SetCanonicalBytes(encoded[:])
	return scalar
}

// knownPoint is an encoding of [scalar]B plus a point of small order.
type knownPoint struct {
	scalar   *edwards25519.Scalar
	encoding [32]byte
}

// listSmallOrderPoints returns all 14 encodings.
func listSmallOrderPoints() (points []knownPoint) {
	for _, candidate := range smallOrderByFirstByte {
		for sign := byte(0); candidate != nil && sign < 2; sign++ {
			encoding := [32]byte(*candidate)
			encoding[31] |= sign << 7
			points = append(points, knownPoint{edwards25519.NewScalar(), encoding})
		}
	}
	return points
}

func buildKnownPoint(value *big.Int, torsion *knownPoint) knownPoint {
	scalar := convertToScalar(value)
	point := new(edwards25519.Point).ScalarBaseMult(scalar)
	if torsion != nil {
		addend, _ := new(edwards25519.Point).SetBytes(torsion.encoding[:])
		point.Add(point, addend)
	}
	return knownPoint{scalar, [32]byte(point.Bytes())}
}

func drawInteger(random *rand.Rand) *big.Int {
	return new(big.Int).SetBits([]big.Word{big.Word(random.Uint64()), big.Word(random.Uint64()), big.Word(random.Uint64()), big.Word(random.Uint64() >> 4)})
}

// listRelatedPoints returns the table multiples of [value]B, their negations and some mixed-order variants.
func listRelatedPoints(value *big.Int, random *rand.Rand) (points []knownPoint) {
	torsions := listSmallOrderPoints()
	for _, shift := range []uint{0, 1, 3, 8, 16, 128, 136, 252} {
		for _, sign := range []int64{1, -1} {
			multiple := new(big.Int).Mul(new(big.Int).Lsh(value, shift), big.NewInt(sign))
			points = append(points, buildKnownPoint(multiple, nil), buildKnownPoint(multiple, &torsions[random.IntN(len(torsions))]))
		}
	}
	return points
}

func signWithPoints(key, commitment knownPoint, message []byte) chain.SignatureCheck {
	check := chain.SignatureCheck{Key: new(chain.PublicKey(key.encoding)), Message: message, Signature: new(chain.Signature)}
	copy(check.Signature[:], commitment.encoding[:])
	copy(check.Signature[32:], edwards25519.NewScalar().MultiplyAdd(computeChallenge(check), key.scalar, commitment.scalar).Bytes())
	return check
}

// listBoundaryEncodings returns y coordinates around 0, p and each limb boundary, with both signs.
func listBoundaryEncodings() (encodings [][32]byte) {
	bases := []*big.Int{big.NewInt(0), structuredModulus, new(big.Int).Rsh(structuredModulus, 1)}
	for _, shift := range []uint{50, 51, 52, 64, 102, 128, 153, 192, 204, 254} {
		power := new(big.Int).Lsh(big.NewInt(1), shift)
		bases = append(bases, power, new(big.Int).Sub(structuredModulus, power))
	}
	for _, base := range bases {
		for offset := int64(-20); offset <= 18; offset++ {
			if y := new(big.Int).Add(base, big.NewInt(offset)); y.Sign() >= 0 {
				encoding := encodeLittleEndian(y)
				encodings = append(encodings, encoding)
				encoding[31] |= 0x80
				encodings = append(encodings, encoding)
			}
		}
	}
	return encodings
}

func mutateCheck(check chain.SignatureCheck, random *rand.Rand, boundaries [][32]byte) chain.SignatureCheck {
	key, signature := *check.Key, *check.Signature
	sBytes := slices.Clone(signature[32:])
	slices.Reverse(sBytes)
	s := new(big.Int).SetBytes(sBytes)
	setScalar := func(value *big.Int) { *(*[32]byte)(signature[32:]) = encodeLittleEndian(value) }
	switch random.IntN(9) {
	case 0:
		setScalar(s.Add(s, new(big.Int).Mul(structuredOrder, big.NewInt(1+random.Int64N(14)))))
	case 1:
		setScalar(s.Mod(s.Neg(s), structuredOrder))
	case 2:
		setScalar(s.Mod(s.Add(s, new(big.Int).Lsh(big.NewInt(1), random.UintN(253))), structuredOrder))
	case 3:
		signature[31] ^= 0x80
	case 4:
		key[31] ^= 0x80
	case 5:
		key = boundaries[random.IntN(len(boundaries))]
	case 6:
		copy(signature[:32], boundaries[random.IntN(len(boundaries))][:])
	case 7:
		setScalar(new(big.Int).Add(structuredOrder, big.NewInt(random.Int64N(3)-1)))
	default:
		key, *(*[32]byte)(signature[:32]) = chain.PublicKey(signature[:32]), key
	}
	return chain.SignatureCheck{Key: &key, Message: check.Message, Signature: &signature}
}

// Random keys never meet the special cases of a key table: the base point, its multiples and their negations.
func TestStructuredBatchesMatchTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	commitmentCount, sizeStep := testutil.SelectCoverage(4, 40), testutil.SelectCoverage(23, 3)
	boundarySizes := testutil.SelectCoverage([]int{512}, []int{384, 512, 768, 1024, 2048, 4096, 8192, 10240, 24576})
	validatorScalar := drawInteger(random)
	points := slices.Concat(listSmallOrderPoints(), listRelatedPoints(big.NewInt(1), random), listRelatedPoints(validatorScalar, random))
	for value := int64(-9); value <= 9; value++ {
		points = append(points, buildKnownPoint(big.NewInt(value), nil))
	}
	var fixedKeys []chain.PublicKey
	for _, key := range points {
		if !slices.Contains(fixedKeys, key.encoding) {
			fixedKeys = append(fixedKeys, key.encoding)
		}
	}
	verifiers := map[string]chain.Verifier{portableName: getBatchFunction(NewPortable())}
	for _, set := range simd.ListSupported() {
		verifiers[string(set)] = getBatchFunction(newVectorVerifier(set))
		verifiers[string(set)+" with root sums"] = newSummingVerifier(set)
		verifiers[string(set)+" that retains points"] = batchFunction(set.NewRetainingBatchFunction())
		verifiers[string(set)+" with all keys fixed"] = getBatchFunction(newVectorVerifier(set, fixedKeys...))
		verifiers[string(set)+" with some keys fixed"] = getBatchFunction(newVectorVerifier(set, fixedKeys[10:60]...))
	}
	compareVerdicts := func(description string, checks []chain.SignatureCheck, expected bool) {
		for name, verifier := range verifiers {
			if verifier.VerifyAll(checks) != expected {
				t.Fatalf("%s: %s gives %t for %d checks with the first key %x", description, name, !expected, len(checks), checks[0].Key[:])
			}
		}
	}
	drawMessage := func() []byte {
		message := make([]byte, []int{33, 33, 33, 0, 46, 47, 48, 111, 112, 200}[random.IntN(10)])
		for index := range message {
			message[index] = byte(random.Uint32())
		}
		return message
	}
	boundaries := listBoundaryEncodings()
	var validChecks []chain.SignatureCheck
	for _, key := range points {
		for range commitmentCount {
			commitment := points[random.IntN(len(points))]
			check := signWithPoints(key, commitment, drawMessage())
			if !verifyReference(check) {
				t.Fatalf("the reference rejects the key %x with R %x", key.encoding, commitment.encoding)
			}
			validChecks = append(validChecks, check)
			mutated := mutateCheck(check, random, boundaries)
			compareVerdicts("single", []chain.SignatureCheck{check}, true)
			compareVerdicts("repeated", []chain.SignatureCheck{check, check}, true)
			compareVerdicts("swapped", []chain.SignatureCheck{check, signWithPoints(commitment, key, check.Message)}, true)
			compareVerdicts("mutated single", []chain.SignatureCheck{mutated}, verifyReference(mutated))
			compareVerdicts("mutated pair", []chain.SignatureCheck{mutated, mutated, check}, verifyReference(mutated))
		}
	}
	// A small-order key makes any s valid, with R = [s]B.
	for shift := range uint(253) {
		for offset := int64(-1); offset <= 1; offset++ {
			value := new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), shift), big.NewInt(offset))
			for _, s := range []*big.Int{value, new(big.Int).Neg(value)} {
				check := signWithPoints(points[random.IntN(14)], buildKnownPoint(s, nil), drawMessage())
				validChecks = append(validChecks, check)
				compareVerdicts("extreme s", []chain.SignatureCheck{check}, true)
				compareVerdicts("extreme s, repeated", slices.Repeat([]chain.SignatureCheck{check}, 2+random.IntN(20)), true)
			}
		}
	}
	var distinctChecks []chain.SignatureCheck
	for range slices.Max(boundarySizes) + 1 {
		distinctChecks = append(distinctChecks, signWithPoints(buildKnownPoint(drawInteger(random), nil), points[random.IntN(len(points))], drawMessage()))
	}
	var sizes []int
	for size := 1; size <= 300; size += sizeStep {
		sizes = append(sizes, size)
	}
	for _, boundary := range boundarySizes {
		sizes = append(sizes, boundary-1, boundary, boundary+1)
	}
	for _, size := range sizes {
		for shape := range 4 {
			checks, first := make([]chain.SignatureCheck, size), random.IntN(len(validChecks)-len(points))
			for index := range checks {
				checks[index] = []chain.SignatureCheck{
					validChecks[random.IntN(len(validChecks))], validChecks[first], validChecks[first+random.IntN(len(points))], distinctChecks[index],
				}[shape]
			}
			compareVerdicts(fmt.Sprintf("shape %d", shape), checks, true)
			for _, index := range []int{0, size - 1, random.IntN(size)} {
				changed := slices.Clone(checks)
				changed[index] = mutateCheck(checks[index], random, boundaries)
				compareVerdicts(fmt.Sprintf("shape %d, mutated at %d", shape, index), changed, verifyReference(changed[index]))
			}
		}
	}
}

func TestStructuredKeyValidationMatchesTheReference(t *testing.T) {
	encodings := listBoundaryEncodings()
	for _, point := range listSmallOrderPoints() {
		encodings = append(encodings, point.encoding)
	}
	for _, encoding := range encodings {
		point, err := new(edwards25519.Point).SetBytes(encoding[:])
		isSmallOrder := err == nil && new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
		isValid := err == nil && !isSmallOrder && [32]byte(point.Bytes()) == encoding
		if IsSmallOrder(encoding) != isSmallOrder || (ValidatePublicKey(encoding) == nil) != isValid {
			t.Errorf("key %x: expected small order %t and valid %t", encoding, isSmallOrder, isValid)
		}
	}
}
