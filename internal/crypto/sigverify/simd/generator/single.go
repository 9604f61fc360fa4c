package main

import (
	"fmt"
	"math"
	"slices"

	"github.com/mmcloughlin/avo/operand"
)

// Horner's rule is one chain of doublings, so this kernel holds the four coordinates of a single
// point in four lanes. A doubling or an addition is then two multiplications.

// laneOrder lists the source lane of each of four lanes.
type laneOrder [coordinateCount]int

func permuteVector(v vector, order laneOrder) vector {
	source := v.register
	v.register = target.newRegister()
	asm.VPERMQ(operand.U8(order[0]|order[1]<<2|order[2]<<4|order[3]<<6), source, v.register)
	return v
}

// permuteFactor emits the permutations at once, because a multiplication reads a limb several times.
func permuteFactor(a factor, order laneOrder) factor {
	return mapLimbs(func(index int) vector { return permuteVector(a(index), order) }).getLimb
}

// defineLaneTable returns a constant vector that repeats values.
func defineLaneTable(values [coordinateCount]uint64) operand.Mem {
	return defineTable(fmt.Sprintf("lanes%x_%x_%x_%x", values[0], values[1], values[2], values[3]),
		slices.Repeat(values[:], target.getLaneCount()/coordinateCount)...)
}

// shiftLanes multiplies lane i of e by 2^counts[i].
func shiftLanes(e element, counts [coordinateCount]uint64) element {
	return mapLimbs(func(index int) vector {
		shifted := vector{register: target.newRegister(), bound: multiplyBounds(e[index].bound, 1<<slices.Max(counts[:]))}
		asm.VPSLLVQ(defineLaneTable(counts), materializeOffset(e[index]).register, shifted.register)
		return shifted
	})
}

// combineLanes returns e[first[i]] + signs[i] * e[second[i]] in lane i.
func combineLanes(e element, first, second laneOrder, signs [coordinateCount]int) element {
	e = mapLimbs(func(index int) vector { return materializeOffset(e[index]) })
	others := permuteFactor(e.getLimb, second)
	selectSign := func(sign int) element {
		var mask [coordinateCount]uint64
		for lane := range mask {
			if signs[lane] == sign {
				mask[lane] = math.MaxUint64
			}
		}
		return mapLimbs(func(index int) vector {
			selected := vector{register: target.newRegister(), bound: e[index].bound}
			target.emitAnd(defineLaneTable(mask), others(index).register, selected.register)
			return selected
		})
	}
	return subtractElements(addElements(mapLimbs(permuteFactor(e.getLimb, first)), selectSign(1)), selectSign(-1))
}

// finishSingle takes E, H, F and G in four lanes, and stores (Y-X, Y+X, Z, T) as finishPoint does.
func (c *curve) finishSingle(out storedElement, e element) {
	const laneE, laneH, laneF, laneG = 0, 1, 2, 3
	carried := mapLimbs(c.carryToFactor(e, getElement(c.scratch, 0))).getLimb
	xyzt := c.multiplyFactors(permuteFactor(carried, laneOrder{laneE, laneG, laneF, laneE}), permuteFactor(carried, laneOrder{laneF, laneH, laneG, laneH}))
	c.storeCarried(out, combineLanes(xyzt, laneOrder{1, 1, 2, 3}, laneOrder{}, [...]int{-1, 1, 0, 0}))
}

// doubleSingle uses E = 4XY, H = 2(Y^2 + X^2), G = 2(Y^2 - X^2) and F = 4Z^2 - G.
func (c *curve) doubleSingle(point storedElement) {
	coordinates := mapLimbs(c.loadFactor(point)).getLimb
	// (Y-X)^2, (Y+X)^2, 4Z^2 and 2(Y-X)(Y+X)
	products := shiftLanes(c.multiplyFactors(permuteFactor(coordinates, laneOrder{0, 1, 2, 0}), permuteFactor(coordinates, laneOrder{0, 1, 2, 1})), [...]uint64{0, 0, 2, 1})
	c.finishSingle(point, combineLanes(products, laneOrder{1, 1, 2, 3}, laneOrder{0, 0, 3, 3}, [...]int{-1, 1, -1, 0}))
}

// addSingle uses the formulas of addOperand. scales holds 1, 1, 2 and 2d.
func (c *curve) addSingle(point, addend, scales storedElement) {
	scaled := c.carryToFactor(c.multiplyFactors(c.loadFactor(addend), c.loadFactor(scales)), getElement(c.scratch, 1))
	products := c.multiplyFactors(c.loadFactor(point), scaled)
	c.finishSingle(point, combineLanes(products, laneOrder{1, 1, 2, 2}, laneOrder{0, 0, 3, 3}, [...]int{-1, 1, -1, 1}))
}

func generateSingleKernel() {
	beginFunction("doubleAndAdd", "func(point *uint64, count int, addend, scales *uint64)")
	c, point := newCurve(allocateAligned(curveScratchBytes)), getElement(loadPointer("point"), 0)
	repeatBlock(loadParameter("count"), func() { c.doubleSingle(point) })
	c.addSingle(point, getElement(loadPointer("addend"), 0), getElement(loadPointer("scales"), 0))
	endFunction()
}
