//go:build !purego

package simd

import (
	"crypto/sha512"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519"

	"github.com/bulrush-network/bulrush/internal/chain"
)

var (
	bigOrder = toInteger(groupOrder[:], 64)
	bigTwoD  = divideModular(-2*121665, 121666)
	// boundaryLimbs are the limbs of 0 and p, the center of the signed limbs, their neighbors, and the largest limb allowed.
	boundaryLimbs = []uint64{0, 1, 18, 19, 1<<50 - 1, 1 << 50, 1<<50 + 1, 1<<51 - 20, 1<<51 - 19, 1<<51 - 18, 1<<51 - 1, 1 << 51, limbLimit - 2, limbLimit - 1}
)

// runOnAllKernels runs test with each supported instruction set and a seeded generator.
func runOnAllKernels(t *testing.T, test func(t *testing.T, kernels *kernelSet, random *rand.Rand)) {
	for _, set := range []InstructionSet{IFMA, AVX2} {
		t.Run(string(set), func(t *testing.T) {
			if !set.IsSupported() {
				t.Skipf("the processor has no %s", set)
			}
			t.Parallel()
			test(t, kernelSets[set], rand.New(rand.NewPCG(1, 2)))
		})
	}
}

func newTestWorkspace(kernels *kernelSet) *workspace {
	w := newWorkspace()
	w.setKernels(kernels)
	return w
}

func toInteger(words []uint64, wordBits uint) *big.Int {
	value := new(big.Int)
	for _, word := range slices.Backward(words) {
		value.Add(value.Lsh(value, wordBits), new(big.Int).SetUint64(word))
	}
	return value
}

func addModular(a, b *big.Int) *big.Int      { return reduceModular(new(big.Int).Add(a, b)) }
func subtractModular(a, b *big.Int) *big.Int { return reduceModular(new(big.Int).Sub(a, b)) }
func multiplyModular(a, b *big.Int) *big.Int { return reduceModular(new(big.Int).Mul(a, b)) }
func reduceModular(a *big.Int) *big.Int      { return a.Mod(a, fieldModulus) }

// readLimbs returns an element modulo p, and fails if a limb breaks the invariant.
func readLimbs(t testing.TB, getLimb func(limb int) uint64) *big.Int {
	var limbs [limbCount]uint64
	for limb := range limbs {
		if limbs[limb] = getLimb(limb); limbs[limb] >= limbLimit {
			t.Fatalf("limb %d is %#x, expected less than 2^51 + 2^18", limb, limbs[limb])
		}
	}
	return reduceModular(toInteger(limbs[:], limbBits))
}

func readLane(t testing.TB, batch *fieldBatch, lane int) *big.Int {
	return readLimbs(t, func(limb int) uint64 { return batch[limb][lane] })
}

func readPoint(t testing.TB, point *pointVector, lane int) (coordinates [4]*big.Int) {
	for index := range coordinates {
		coordinates[index] = readLimbs(t, func(limb int) uint64 { return point[index][limb][lane] })
	}
	return coordinates
}

// drawLimbs returns random limbs, boundary limbs, or one boundary value in all upper limbs.
func drawLimbs(random *rand.Rand) (limbs [limbCount]uint64) {
	mode := random.IntN(4)
	for limb := range limbs {
		limbs[limb] = boundaryLimbs[random.IntN(len(boundaryLimbs))]
		if mode == 0 {
			limbs[limb] = random.Uint64N(limbLimit)
		} else if mode >= 2 && limb >= 4-mode {
			limbs[limb] = limbs[3-mode]
		}
	}
	return limbs
}

func checkFieldKernels(t testing.TB, kernels *kernelSet, a, b *fieldBatch) (zeroCount int) {
	var sum, difference, product, power fieldBatch
	addBatchAVX2(&sum, a, b)
	subtractBatchAVX2(&difference, a, b)
	kernels.multiplyBatch(&product, a, b)
	kernels.squareBatch(&power, a, 2, batchWidth)
	zeroLanes, oddLanes := classifyBatchAVX2(a)
	for lane := range batchWidth {
		x, y := readLane(t, a, lane), readLane(t, b, lane)
		square := multiplyModular(x, x)
		for index, expected := range []*big.Int{addModular(x, y), subtractModular(x, y), multiplyModular(x, y), multiplyModular(square, square)} {
			if actual := readLane(t, []*fieldBatch{&sum, &difference, &product, &power}[index], lane); actual.Cmp(expected) != 0 {
				t.Fatalf("operation %d on %x and %x yields %x, expected %x", index, x, y, actual, expected)
			}
		}
		if (zeroLanes>>lane&1 == 1) != (x.Sign() == 0) || uint(oddLanes>>lane&1) != x.Bit(0) {
			t.Fatalf("lane %d holds %x, but zero lanes are %016b and odd lanes %016b", lane, x, zeroLanes, oddLanes)
		}
		zeroCount += int(zeroLanes >> lane & 1)
	}
	return zeroCount
}

func TestFieldKernelsAtLimbBoundaries(t *testing.T) {
	runOnAllKernels(t, func(t *testing.T, kernels *kernelSet, random *rand.Rand) {
		zeroCount := 0
		for range 5000 {
			var operands [2]fieldBatch
			for index := range 2 * batchWidth {
				for limb, value := range drawLimbs(random) {
					operands[index%2][limb][index/2] = value
				}
			}
			zeroCount += checkFieldKernels(t, kernels, &operands[0], &operands[1])
		}
		if zeroCount == 0 {
			t.Error("no operand was zero")
		}
	})
}

func FuzzFieldKernels(f *testing.F) {
	f.Add(uint64(1<<51-19), uint64(1<<51-1), uint64(1<<51-1), uint64(1<<51-1), uint64(1<<51-1), uint64(limbLimit-1))
	f.Fuzz(func(t *testing.T, v0, v1, v2, v3, v4, v5 uint64) {
		values := []uint64{v0, v1, v2, v3, v4, v5}
		var a, b fieldBatch
		for limb := range limbCount {
			for lane := range batchWidth {
				a[limb][lane], b[limb][lane] = values[(limb+lane)%6]%limbLimit, values[(limb*lane+5)%6]%limbLimit
			}
		}
		for _, set := range ListSupported() {
			checkFieldKernels(t, kernelSets[set], &a, &b)
		}
	})
}

func readSingle(t testing.TB, point *singlePoint) (coordinates [4]*big.Int) {
	for index := range coordinates {
		coordinates[index] = readLimbs(t, func(limb int) uint64 { return point[limb][index] })
	}
	return coordinates
}

// finishReference returns the point that E, F, G and H define.
func finishReference(e, f, g, h *big.Int) [4]*big.Int {
	x, y := multiplyModular(e, f), multiplyModular(g, h)
	return [4]*big.Int{subtractModular(y, x), addModular(y, x), multiplyModular(f, g), multiplyModular(e, h)}
}

func addReference(p, q [4]*big.Int) [4]*big.Int {
	a, b := multiplyModular(p[0], q[0]), multiplyModular(p[1], q[1])
	c, d := multiplyModular(multiplyModular(p[3], q[3]), bigTwoD), multiplyModular(addModular(p[2], p[2]), q[2])
	return finishReference(subtractModular(b, a), subtractModular(d, c), addModular(d, c), addModular(b, a))
}

func doubleReference(p [4]*big.Int) [4]*big.Int {
	a, b := multiplyModular(p[0], p[0]), multiplyModular(p[1], p[1])
	g, twoZ := multiplyModular(addModular(p[0], p[0]), p[1]), addModular(p[2], p[2])
	return finishReference(subtractModular(b, a), subtractModular(multiplyModular(twoZ, twoZ), g), g, addModular(b, a))
}

func expectPoint(t *testing.T, actual, expected [4]*big.Int) {
	t.Helper()
	if slices.CompareFunc(actual[:], expected[:], (*big.Int).Cmp) != 0 {
		t.Fatalf("point is %x, expected %x", actual, expected)
	}
}

// The kernels evaluate polynomials, so boundary limbs need not lie on the curve.
func TestPointKernelsAtLimbBoundaries(t *testing.T) {
	runOnAllKernels(t, func(t *testing.T, kernels *kernelSet, random *rand.Rand) {
		for range 1500 {
			var operands [2]pointVector
			var singles [2]singlePoint
			for index := range 2 * 4 * laneCount {
				for limb, value := range drawLimbs(random) {
					operands[index%2][index/2%4][limb][index/8], singles[index%2][limb][index/2%4] = value, value
				}
			}
			sum := operands[0]
			kernels.addPoints(&sum, &operands[1], curveTwoD)
			for lane := range laneCount {
				expectPoint(t, readPoint(t, &sum, lane), addReference(readPoint(t, &operands[0], lane), readPoint(t, &operands[1], lane)))
			}
			expected := addReference(doubleReference(readSingle(t, &singles[0])), readSingle(t, &singles[1]))
			kernels.doubleAndAdd(&singles[0], 1, &singles[1], addendScales)
			expectPoint(t, readSingle(t, &singles[0]), expected)
		}
	})
}

// drawTermLimbs is drawLimbs for the format of accumulateTerms, which it describes independently of the kernels.
func drawTermLimbs(kernels *kernelSet, random *rand.Rand, isBucketZ bool) (words [limbCount]uint64, value *big.Int) {
	value, words = new(big.Int), drawLimbs(random)
	for index, word := range slices.Backward(words[:]) {
		limb := int64(word)
		if kernels == kernelSets[AVX2] && isBucketZ {
			limb = min(limb<<9, 1<<60-1)
			words[index] = uint64(limb)
		} else if kernels == kernelSets[AVX2] {
			limb -= 1 << 50
			words[index] = math.Float64bits(float64(limb) * 0x1p-51)
		}
		value.Add(value.Lsh(value, limbBits), big.NewInt(limb))
	}
	return words, reduceModular(value)
}

// checkBucketFormat fails unless each limb of b is in the range that drawTermLimbs draws from.
func checkBucketFormat(t *testing.T, kernels *kernelSet, b *bucket) {
	for index := range 4 * limbCount {
		word := b[index/4][index%4]
		isValid := word < limbLimit
		if limb := math.Float64frombits(word) * 0x1p51; kernels == kernelSets[AVX2] && index%4 == 2 {
			isValid = word < 1<<60
		} else if kernels == kernelSets[AVX2] {
			isValid = limb == math.Trunc(limb) && limb >= -(1<<50) && limb < limbLimit-1<<50
		}
		if !isValid {
			t.Fatalf("limb %d of coordinate %d is %#x", index/4, index%4, word)
		}
	}
}

func TestBucketKernelsAtLimbBoundaries(t *testing.T) {
	runOnAllKernels(t, func(t *testing.T, kernels *kernelSet, random *rand.Rand) {
		w, points, window := newTestWorkspace(kernels), new([2]affineBatch), &bytePlans[len(bytePlans)-1].windows[0]
		for range 3000 {
			var fields [4]*big.Int
			for index, field := range []*fieldBatch{&points[0].yMinusX, &points[0].yPlusX, &points[0].twoDXY, &points[0].negativeTwoDXY} {
				var words [limbCount]uint64
				words, fields[index] = drawTermLimbs(kernels, random, false)
				for limb, word := range words {
					field[limb][0] = word
				}
			}
			var digits [laneCount]uint16
			var expected [laneCount][4]*big.Int
			for lane := range digits {
				var p [4]*big.Int
				for coordinate := range p {
					var words [limbCount]uint64
					words, p[coordinate] = drawTermLimbs(kernels, random, coordinate == 2)
					for limb, word := range words {
						w.rows[1][lane][limb][coordinate] = word
					}
				}
				sign := random.IntN(2)
				digits[lane] = uint16(129 - 2*sign)
				a, b := multiplyModular(p[0], fields[sign]), multiplyModular(p[1], fields[1-sign])
				c, d := multiplyModular(p[3], fields[2+sign]), addModular(p[2], p[2])
				expected[lane] = finishReference(subtractModular(b, a), subtractModular(d, c), addModular(d, c), addModular(b, a))
			}
			for lane := 0; lane < laneCount; lane += kernels.vectorLanes {
				kernels.accumulateTerms(&w.rows[0][lane], window, &points[0], &digits[lane], 0, 1)
			}
			kernels.loadBucketRow(&w.running, &w.rows[1])
			kernels.convertBuckets(&w.running)
			for lane := range laneCount {
				checkBucketFormat(t, kernels, &w.rows[1][lane])
				expectPoint(t, readPoint(t, &w.running, lane), expected[lane])
			}
		}
	})
}

// A converted term can serve as three coordinates of a bucket, so the two conversions must be inverses.
func TestFormatConversionsKeepBoundaryValues(t *testing.T) {
	runOnAllKernels(t, func(t *testing.T, kernels *kernelSet, random *rand.Rand) {
		for range 1000 {
			var original affineBatch
			for index := range 4 * batchWidth {
				for limb, word := range drawLimbs(random) {
					[]*fieldBatch{&original.yMinusX, &original.yPlusX, &original.twoDXY, &original.negativeTwoDXY}[index%4][limb][index/4] = word
				}
			}
			converted, first := original, laneCount*random.IntN(2)
			kernels.convertTerms(&converted)
			var row bucketRow
			var z [laneCount]*big.Int
			for lane := range row {
				var words [limbCount]uint64
				words, z[lane] = drawTermLimbs(kernels, random, true)
				for limb, word := range words {
					row[lane][limb] = [4]uint64{converted.yMinusX[limb][first+lane], converted.yPlusX[limb][first+lane], word, converted.negativeTwoDXY[limb][first+lane]}
				}
				checkBucketFormat(t, kernels, &row[lane])
			}
			var loaded pointVector
			kernels.loadBucketRow(&loaded, &row)
			kernels.convertBuckets(&loaded)
			for lane := range row {
				expectPoint(t, readPoint(t, &loaded, lane), [4]*big.Int{
					readLane(t, &original.yMinusX, first+lane), readLane(t, &original.yPlusX, first+lane), z[lane], readLane(t, &original.negativeTwoDXY, first+lane),
				})
			}
		}
	})
}

func drawWords(random *rand.Rand, words []uint64) {
	mode := random.IntN(4)
	for index := range words {
		choices := []uint64{math.MaxUint64, random.Uint64(), 0, 0x8080_8080_8080_8080, 0x7f7f_7f7f_7f7f_7f7f, 1}
		words[index] = choices[min(mode, 1)]
		if mode >= 2 {
			words[index] = choices[random.IntN(len(choices))]
		}
	}
}

func toReferenceInteger(littleEndian []byte) *big.Int {
	slices.Reverse(littleEndian)
	return new(big.Int).SetBytes(littleEndian)
}

func getAffineCoordinates(point *edwards25519.Point) (x, y *big.Int) {
	projectiveX, projectiveY, z, _ := point.ExtendedCoordinates()
	z.Invert(z)
	return toReferenceInteger(projectiveX.Multiply(projectiveX, z).Bytes()), toReferenceInteger(projectiveY.Multiply(projectiveY, z).Bytes())
}

func TestDecompressionMatchesReference(t *testing.T) {
	runOnAllKernels(t, func(t *testing.T, kernels *kernelSet, random *rand.Rand) {
		validCount := 0
		d := newTestWorkspace(kernels)
		var out affineBatch
		for index := range 6000 {
			var words [4]uint64
			drawWords(random, words[:])
			encoded := encodeInteger(toInteger(words[:], 64))
			if index < 200 { // Every y within 50 of 0 and of 2^255, with both signs.
				encoded = encodeInteger(new(big.Int).Mod(big.NewInt(int64(index/2-50)), new(big.Int).Lsh(big.NewInt(1), 255)))
				encoded[31] |= byte(index << 7)
			}
			lane := random.IntN(batchWidth)
			encodings := slices.Repeat([]*[32]byte{negativeBasePoint}, lane+1+random.IntN(batchWidth-lane))
			encodings[lane] = encoded
			reference, err := new(edwards25519.Point).SetBytes(encoded[:])
			if isValid := d.decompressPoints(&out, encodings); isValid != (err == nil) {
				t.Fatalf("%x: valid is %t, reference error is %v", encoded, isValid, err)
			}
			if err != nil {
				continue
			}
			validCount++
			x, y := getAffineCoordinates(reference)
			product := multiplyModular(multiplyModular(x, y), readLane(t, curveTwoD, 0))
			for field, expected := range []*big.Int{subtractModular(y, x), addModular(y, x), product, subtractModular(new(big.Int), product)} {
				if actual := readLane(t, []*fieldBatch{&out.yMinusX, &out.yPlusX, &out.twoDXY, &out.negativeTwoDXY}[field], lane); actual.Cmp(expected) != 0 {
					t.Fatalf("%x: field %d is %x, expected %x", encoded, field, actual, expected)
				}
			}
		}
		if validCount < 2000 || validCount > 5000 {
			t.Errorf("%d of 6000 encodings are valid, expected about half", validCount)
		}
	})
}

func TestScalarArithmeticMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		var sum wideScalar
		var randomizer halfScalar
		var factor challenge
		drawWords(random, sum[:])
		drawWords(random, randomizer[:])
		drawWords(random, factor[:])
		sum[len(sum)-1] >>= 1
		wordCount := 4 << random.IntN(2)
		expected := new(big.Int).Mul(toInteger(randomizer[:], 64), toInteger(factor[:wordCount], 64))
		expected.Add(expected, toInteger(sum[:], 64))
		sum.addRandomized(randomizer[0], randomizer[1], factor[:wordCount])
		var low, high halfScalar
		sum.storeBiased(&low, &high, 0, 0)
		actual := toInteger(append(low[:], high[:]...), 64)
		if actual.BitLen() > 254 || new(big.Int).Mod(actual, bigOrder).Cmp(expected.Mod(expected, bigOrder)) != 0 {
			t.Fatalf("%x reduces to %x, expected %x modulo L", sum, actual, expected)
		}
	}
}

func TestChallengesMatchSHA512(t *testing.T) {
	runOnAllKernels(t, func(t *testing.T, kernels *kernelSet, random *rand.Rand) {
		source := rand.NewChaCha8([32]byte{})
		hasher := newTestWorkspace(kernels)
		for range 1000 {
			checks := make([]chain.SignatureCheck, 1+random.IntN(laneCount))
			for lane := range checks {
				input := make([]byte, 96+random.IntN(2*maxOneBlockMessage))
				_, _ = source.Read(input)
				checks[lane] = chain.SignatureCheck{Key: (*chain.PublicKey)(input), Signature: (*chain.Signature)(input[32:]), Message: input[96:]}
			}
			hasher.computeChallenges(checks, sha512.New())
			for lane, check := range checks {
				digest := sha512.Sum512(slices.Concat(check.Signature[:32], check.Key[:], check.Message))
				if toInteger(hasher.challenges[lane][:], 64).Cmp(toReferenceInteger(digest[:])) != 0 {
					t.Fatalf("wrong challenge in lane %d for a message of %d bytes", lane, len(check.Message))
				}
			}
		}
	})
}

func TestEveryWindowPlanMatchesReference(t *testing.T) {
	runOnAllKernels(t, func(t *testing.T, kernels *kernelSet, random *rand.Rand) {
		w, source := newTestWorkspace(kernels), rand.NewChaCha8([32]byte{})
		for index := range 10 * len(windowPlans) * len(windowPlans) {
			lowPlan, highPlan := windowPlans[index%len(windowPlans)], windowPlans[index/len(windowPlans)%len(windowPlans)]
			termCount := 2 + random.IntN(40)
			w.terms.firstWide = 1 + random.IntN(termCount-1)
			w.encodings, w.sums, w.terms.lowHalves = nil, nil, nil
			expected, point := edwards25519.NewIdentityPoint(), edwards25519.NewGeneratorPoint()
			for term := range termCount {
				var sum wideScalar
				if term < w.terms.firstWide {
					w.terms.lowHalves = append(w.terms.lowHalves, halfScalar{})
					sum[0], sum[1] = lowPlan.drawRandomizer(source, &w.terms.lowHalves[term])
				} else {
					drawWords(random, sum[:4])
					w.sums = append(w.sums, sum)
				}
				scalar, err := edwards25519.NewScalar().SetCanonicalBytes(encodeInteger(new(big.Int).Mod(toInteger(sum[:], 64), bigOrder))[:])
				if err != nil {
					t.Fatal(err)
				}
				w.encodings = append(w.encodings, (*[32]byte)(point.Bytes()))
				expected.Add(expected, new(edwards25519.Point).ScalarMult(scalar, point))
				if random.IntN(4) > 0 {
					point.Add(point, expected)
				}
			}
			if !w.decompressAll(&w.terms.points, w.encodings) {
				t.Fatal("a point does not decompress")
			}
			w.biasKeyScalars(lowPlan, highPlan)
			w.sumTerms(&w.terms)
			x, y := getAffineCoordinates(expected)
			actual := readSingle(t, &w.total)
			if actual[2].Sign() == 0 || actual[0].Cmp(multiplyModular(subtractModular(y, x), actual[2])) != 0 ||
				actual[1].Cmp(multiplyModular(addModular(y, x), actual[2])) != 0 {
				t.Fatalf("case %d: wrong sum of %d terms", index, termCount)
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	for _, set := range ListSupported() {
		b.Run(string(set), func(b *testing.B) { benchmarkKernels(b, kernelSets[set]) })
	}
}

func benchmarkKernels(b *testing.B, kernels *kernelSet) {
	random, w := rand.New(rand.NewPCG(1, 2)), newTestWorkspace(kernels)
	const termCount = 2048
	w.encodings = slices.Repeat([]*[32]byte{negativeBasePoint}, termCount)
	w.decompressAll(&w.terms.points, w.encodings)
	converted := slices.Clone(w.terms.points)
	kernels.convertPoints(converted)
	for row := range w.rows {
		w.rows[row] = *kernels.identityRow
	}
	scalars := make([]halfScalar, termCount)
	for index := range scalars {
		scalars[index] = halfScalar{random.Uint64(), random.Uint64()}
	}
	widest := &windowPlans[len(windowPlans)-1].windows[0]
	for _, kernel := range []struct {
		name  string
		count int
		run   func()
	}{
		{"multiply", batchWidth, func() { kernels.multiplyBatch(&w.x, curveD, curveD) }},
		{"square", 100 * batchWidth, func() { kernels.squareBatch(&w.x, curveD, 100, batchWidth) }},
		{"decompress", termCount, func() { w.decompressAll(&w.terms.points, w.encodings) }},
		{"accumulate", termCount * kernels.vectorLanes, func() {
			kernels.accumulateTerms(&w.rows[0][0], widest, &converted[0], (*uint16)(unsafe.Pointer(&scalars[0])), 0, termCount)
		}},
		{"add", laneCount, func() { kernels.addPoints(&w.running, &w.addend, curveTwoD) }},
		{"double", 100, func() { kernels.doubleAndAdd(&w.total, 100, &w.windowSum, addendScales) }},
		{"hash", laneCount, func() { kernels.hashBlocks(&w.digests, &w.blocks, laneCount) }},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*kernel.count), "ns/lane")
		})
	}
}
