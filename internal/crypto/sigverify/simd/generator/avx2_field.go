package main

import (
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// AVX2 has no wide integer multiplication, so two fused multiply-adds on float64 values split a limb
// product ab exactly into a high and a low part:
//
//	high = round(ab + anchor)                 a multiple of 2^51, because it is in [2^103, 2^104]
//	low  = ab - (high - anchor - lowAnchor)   an integer in [2^52, 2^53], so it is not rounded
//
// Within such a range the bit pattern of a float64 is a linear function of its value, so integer
// additions sum the parts. Go always rounds to nearest, which leaves a remainder of at most 2^50.
//
// A register holds a limb times limbScale, and so a product times its square. A power of two changes no mantissa.
const (
	unsignedAnchor = 0x1p103
	signedAnchor   = 0x1.8p103
	lowAnchor      = 0x1.8p52
	// integerAnchor is the float64 whose mantissa bits are an integer below 2^52.
	integerAnchor = 0x1p52
	// limbScale turns integerAnchor into 2, whose bit pattern is the single bit anchorBit.
	limbScale    = 0x1p-51
	anchorBit    = 1 << 62
	maxRemainder = 1 << (limbBits - 1)
	// maxGroupSize is the number of remainders whose sum stays in the range of lowAnchor.
	maxGroupSize = 2
)

// floatRange bounds a register that holds integers as float64 values.
type floatRange struct{ low, high int64 }

// centeredRange bounds the float64 limbs in memory.
var centeredRange = floatRange{-maxRemainder, maxStoredLimb - maxRemainder}

// maxUncarriedLimb bounds the Z coordinate of a bucket, which is never a factor.
const maxUncarriedLimb = 1<<60 - 1

// avx2Field has factors whose limbs are float64 values.
type avx2Field struct{}

func (avx2) newField() field { return avx2Field{} }

// makeFloat returns a vector whose bound makes every integer operation fail.
func makeFloat(register reg.VecVirtual, bounds floatRange) vector {
	return vector{register: register, bound: math.MaxUint64, float: &bounds}
}

func loadProductConstant(value float64) reg.VecVirtual {
	return target.loadConstant(math.Float64bits(value * limbScale * limbScale))
}

// subtractAnchor returns mantissa - center. anchored is anchorBit plus mantissa, which is in the range of bounds.
func subtractAnchor(anchored reg.VecVirtual, bounds floatRange, center int64) vector {
	if bounds.low < 0 || bounds.high >= integerAnchor {
		panic(fmt.Sprintf("mantissa range %v exceeds 52 bits", bounds))
	}
	result := asm.YMM()
	asm.VSUBPD(target.loadConstant(math.Float64bits(float64(integerAnchor+center)*limbScale)), anchored, result)
	return makeFloat(result, floatRange{bounds.low - center, bounds.high - center})
}

// convertToFloat returns limb - center.
func convertToFloat(limb vector, center int64) vector {
	requireBound(limb, integerAnchor-1)
	return subtractAnchor(materializeOffset(target.addConstant(limb, anchorBit)).register, floatRange{0, int64(limb.bound)}, center)
}

func addTimes19(sum, addend vector) vector {
	if addend.bound <= math.MaxUint32 {
		product := vector{register: asm.YMM(), bound: 19 * addend.bound}
		asm.VPMULUDQ(target.loadConstant(19), materializeOffset(addend).register, product.register)
		return addVectors(sum, product)
	}
	return addVectors(addVectors(addVectors(sum, addend), addVectors(addend, addend)), shiftLeft(addend, 4))
}

func (avx2Field) carryToStored(e element) element {
	return carryLimbs(e, makeConstant(limbMask), addTimes19)
}

// carryToFactor centers the limbs on zero, which lets more products share an anchor. It adds anchorBit together with the
// pending offset and keeps it through the mask. Each carry is then anchorCarry too large, which the center absorbs.
func (f avx2Field) carryToFactor(e element, _ storedElement) factor {
	const anchorCarry = anchorBit >> limbBits
	if slices.ContainsFunc(e[:], func(limb vector) bool { return limb.bound >= anchorBit-maxRemainder }) {
		// Only a doubling has such limbs.
		carried := f.carryToStored(mapLimbs(func(index int) vector { return target.addConstant(e[index], maxRemainder) }))
		return mapLimbs(func(index int) vector { return convertToFloat(carried[index], maxRemainder) }).getLimb
	}
	anchored := mapLimbs(func(index int) vector {
		centered := target.addConstant(e[index], maxRemainder)
		requireBound(centered, anchorBit-1)
		return materializeOffset(target.addConstant(centered, anchorBit))
	})
	return mapLimbs(func(index int) vector {
		limb := maskVector(anchored[index], makeConstant(anchorBit|limbMask))
		carry, weight := shiftRight(anchored[(index+limbCount-1)%limbCount], limbBits), int64(1)
		var sum vector
		if index == 0 {
			sum, weight = addTimes19(limb, carry), 19
		} else {
			sum = addVectors(limb, carry)
		}
		return subtractAnchor(sum.register, floatRange{weight * anchorCarry, limbMask + weight*int64(carry.bound)}, maxRemainder+weight*anchorCarry)
	}).getLimb
}

// storeOperand stores centered float64 limbs, which need no conversion and let two products share an anchor.
func (f avx2Field) storeOperand(destination storedElement, e element) {
	for index, limb := range mapLimbs(f.carryToFactor(e, destination)) {
		if bounds := limb.float; bounds.low < centeredRange.low || bounds.high > centeredRange.high {
			panic(fmt.Sprintf("limb range %v exceeds %v", bounds, centeredRange))
		}
		target.emitMove(limb.register, destination.getLimbAddress(index))
	}
}

func (avx2Field) convertOperand(stored factor) factor {
	var loaded element
	return func(index int) vector {
		if loaded[index].register == nil {
			loaded[index] = makeFloat(stored(index).register, centeredRange)
		}
		return loaded[index]
	}
}

func (avx2Field) storeSummand(destination storedElement, e element) {
	for index, limb := range e {
		requireBound(limb, maxUncarriedLimb)
		target.emitMove(materializeOffset(limb).register, destination.getLimbAddress(index))
	}
}

func (avx2Field) loadSummand(source storedElement) element {
	return mapLimbs(func(index int) vector {
		return vector{register: loadRegister(source.getLimbAddress(index)), bound: maxUncarriedLimb}
	})
}

// readOperand returns the integer limbs of an element of storeOperand.
func readOperand(source storedElement) element {
	excess := new(big.Int)
	for range limbCount {
		excess.Add(excess.Lsh(excess, limbBits), big.NewInt(-centeredRange.low))
	}
	return subtractExcess(mapLimbs(func(index int) vector {
		anchored := asm.YMM()
		asm.VADDPD(target.loadConstant(math.Float64bits(float64(integerAnchor-centeredRange.low)*limbScale)), loadRegister(source.getLimbAddress(index)), anchored)
		return vector{register: anchored, bound: uint64(centeredRange.high - centeredRange.low), offset: 1<<64 - anchorBit}
	}), excess)
}

// convertStored emits each limb on its first use, which keeps the live ranges short.
func (avx2Field) convertStored(stored factor) factor {
	var converted element
	return func(index int) vector {
		if converted[index].register == nil {
			converted[index] = convertToFloat(stored(index), 0)
		}
		return converted[index]
	}
}

// limbProduct is a product of two float64 limbs.
type limbProduct [2]vector

// chooseAnchor returns the anchor for which all partial sums of group stay in [2^103, 2^104],
// or 0, and a bound on their magnitude in units of 2^51.
func chooseAnchor(group []limbProduct) (anchor float64, maxHigh uint64) {
	isSigned := false
	for _, product := range group {
		a, b := product[0].float, product[1].float
		magnitude := new(big.Int).Mul(big.NewInt(max(a.high, -a.low)), big.NewInt(max(b.high, -b.low)))
		maxHigh = addBounds(maxHigh, magnitude.Rsh(magnitude, limbBits).Uint64()+1)
		isSigned = isSigned || a.low < 0 || b.low < 0
	}
	switch {
	case len(group) > maxGroupSize:
		return 0, maxHigh
	case isSigned && maxHigh <= 1<<51:
		return signedAnchor, maxHigh
	case !isSigned && maxHigh <= 1<<52:
		return unsignedAnchor, maxHigh
	}
	return 0, maxHigh
}

// columnSums holds a product before reduction: column k has weight 2^(51k). A signed part is made
// non-negative by a constant, and excess is the sum of those constants.
type columnSums struct {
	columns [2 * limbCount]vector
	excess  big.Int
}

// addPart adds a float64 whose bit pattern minus that of anchor is in [-below, above].
func (c *columnSums) addPart(column int, register reg.VecVirtual, anchor float64, below, above uint64) {
	part := vector{register: register, bound: addBounds(below, above), offset: below - math.Float64bits(anchor*limbScale*limbScale)}
	c.excess.Add(&c.excess, new(big.Int).Lsh(new(big.Int).SetUint64(below), uint(column*limbBits)))
	if c.columns[column].register != nil {
		part = addVectors(c.columns[column], part)
	}
	c.columns[column] = part
}

// addGroup adds products of one column, which share an anchor.
func addGroup(sums *columnSums, column int, group []limbProduct) {
	anchor, maxHigh := chooseAnchor(group)
	if anchor == 0 {
		panic(fmt.Sprintf("high part %#x is out of range", maxHigh))
	}
	high, subtrahend := loadProductConstant(anchor), loadProductConstant(anchor+lowAnchor)
	var lowSum reg.VecVirtual
	for _, product := range group {
		nextHigh, low := asm.YMM(), asm.YMM()
		asm.VMOVAPD(high, nextHigh)
		asm.VFMADD231PD(product[0].register, product[1].register, nextHigh)
		asm.VSUBPD(subtrahend, nextHigh, low)
		asm.VFMSUB231PD(product[0].register, product[1].register, low)
		if lowSum != nil {
			asm.VADDPD(lowSum, low, low)
		}
		high, subtrahend, lowSum = nextHigh, nextHigh, low
	}
	minHigh, maxLow := maxHigh, uint64(len(group)*maxRemainder)
	if anchor == unsignedAnchor {
		minHigh = 0
	}
	sums.addPart(column+1, high, anchor, minHigh, maxHigh)
	sums.addPart(column, lowSum, lowAnchor, maxLow, maxLow)
}

// sumProducts returns the sum of the products of all columns, folded by 2^255 = 19.
func sumProducts(listProducts func(column int) []limbProduct) (result element) {
	var sums columnSums
	for column := range 2 * limbCount {
		for products := listProducts(column); len(products) > 0; {
			size := min(len(products), maxGroupSize)
			if anchor, _ := chooseAnchor(products[:size]); anchor == 0 {
				size = 1
			}
			addGroup(&sums, column, products[:size])
			products = products[size:]
		}
		if column >= limbCount {
			result[column-limbCount] = addTimes19(sums.columns[column-limbCount], sums.columns[column])
		}
	}
	return subtractExcess(result, &sums.excess)
}

// subtractExcess returns e - excess modulo p.
func subtractExcess(e element, excess *big.Int) element {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	correction := new(big.Int).Mod(new(big.Int).Neg(excess), modulus)
	return mapLimbs(func(index int) vector {
		limb := new(big.Int).Rsh(correction, uint(index*limbBits))
		return target.addConstant(e[index], limb.And(limb, big.NewInt(limbMask)).Uint64())
	})
}

func (avx2Field) multiplyFactors(a, b factor) element {
	return sumProducts(func(column int) (products []limbProduct) {
		for i := max(0, column-limbCount+1); i <= min(column, limbCount-1); i++ {
			products = append(products, limbProduct{a(i), b(column - i)})
		}
		return products
	})
}

// squareFactor doubles one limb of each cross product, which is in range only for centered limbs.
func (avx2Field) squareFactor(a factor) element {
	var doubled element
	return sumProducts(func(column int) (products []limbProduct) {
		if column%2 == 0 {
			products = append(products, limbProduct{a(column / 2), a(column / 2)})
		}
		for i := max(0, column-limbCount+1); 2*i < column; i++ {
			if doubled[i].register == nil {
				bounds := a(i).float
				doubled[i] = makeFloat(asm.YMM(), floatRange{2 * bounds.low, 2 * bounds.high})
				asm.VADDPD(a(i).register, a(i).register, doubled[i].register)
			}
			products = append(products, limbProduct{doubled[i], a(column - i)})
		}
		return products
	})
}

// generateAVX2SquareKernel keeps centered float64 limbs in out between squarings. It alternates between
// the vectors, which hide each other's latency.
func generateAVX2SquareKernel() {
	beginFunction("squareBatch", "func(out, a *uint64, count, lanes int)")
	f := target.newField()
	repeatForState := func(pointers []operand.Mem, emitBody func(state storedElement)) {
		out := loadPointer("out")
		repeatForVectors(loadParameter("lanes"), append(pointers, out), func() { emitBody(getBatchElement(out)) })
	}
	squareState := func(state storedElement) element {
		return f.squareFactor(mapLimbs(func(index int) vector {
			return makeFloat(declareReadOnly(state.getLimbAddress(index)), centeredRange)
		}).getLimb)
	}
	a := loadPointer("a")
	repeatForState([]operand.Mem{a}, func(state storedElement) { f.storeOperand(state, loadElement(getBatchElement(a))) })
	repeatAllButLast(loadParameter("count"), func() {
		repeatForState(nil, func(state storedElement) { f.storeOperand(state, squareState(state)) })
	})
	repeatForState(nil, func(state storedElement) { storeElement(state, f.carryToStored(squareState(state))) })
	endFunction()
}

// generateAVX2ConvertKernels emits the conversions between stored limbs and those of accumulateTerms.
func generateAVX2ConvertKernels() {
	beginFunction("convertTerms", "func(points *uint64)")
	f, points := target.newField(), loadPointer("points")
	repeatForVectors(loadInteger(batchWidth), []operand.Mem{points}, func() {
		for offset := 0; offset < affineBatchBytes; offset += fieldBatchBytes {
			field := getBatchElement(points.Offset(offset))
			f.storeOperand(field, loadElement(field))
		}
	})
	endFunction()

	beginFunction("convertBuckets", "func(buckets *uint64)")
	buckets := loadPointer("buckets")
	repeatForVectors(loadInteger(laneCount), []operand.Mem{buckets}, func() {
		point := getPoint(buckets)
		for _, coordinate := range []storedElement{point.yMinusX, point.yPlusX, point.t} {
			storeElement(coordinate, f.carryToStored(readOperand(coordinate)))
		}
		storeElement(point.z, f.carryToStored(f.loadSummand(point.z)))
	})
	endFunction()
}
