package main

import "github.com/mmcloughlin/avo/operand"

// Points are in the extended coordinates of Hisil, Wong, Carter and Dawson
// ("Twisted Edwards Curves Revisited"), stored as (Y-X, Y+X, Z, T). With a = -1 and
// a non-square d the formulas are complete: they hold for all points of the curve,
// including equal points, the identity and points of small order.

const (
	coordinateCount = 4
	pointBytes      = coordinateCount * elementBytes
)

// storedPoint is a pointVector in memory.
type storedPoint struct{ yMinusX, yPlusX, z, t storedElement }

func getPoint(base operand.Mem) storedPoint {
	return storedPoint{getElement(base, 0), getElement(base, 1), getElement(base, 2), getElement(base, 3)}
}

// curve emits point arithmetic. Addition and doubling both compute four factors E, F, G
// and H, and end with X = EF, Y = GH, Z = FG and T = EH.
type curve struct {
	field
	// scratch has curveScratchBytes, for the four factors.
	scratch    operand.Mem
	e, f, g, h factor
	// hasBucketFormat is set if points in memory have operands and a summand Z.
	hasBucketFormat bool
}

const curveScratchBytes = 4 * elementBytes

func newCurve(scratch operand.Mem) *curve { return &curve{field: target.newField(), scratch: scratch} }

func (c *curve) loadFactor(source storedElement) factor {
	if c.hasBucketFormat {
		return c.convertOperand(source.loadLimb)
	}
	return c.convertStored(source.loadLimb)
}

func (c *curve) storeCarried(destination storedElement, e element) {
	if c.hasBucketFormat {
		c.storeOperand(destination, e)
	} else {
		storeElement(destination, c.carryToStored(e))
	}
}

// carryDifferenceAndSum uses the scratch elements at scratchIndex and after it.
func (c *curve) carryDifferenceAndSum(a, b element, scratchIndex int) (difference, sum factor) {
	return c.carryToFactor(subtractElements(a, b), getElement(c.scratch, scratchIndex)),
		c.carryToFactor(addElements(a, b), getElement(c.scratch, scratchIndex+1))
}

// finishPoint starts with T because E and H are ready before F and G.
func (c *curve) finishPoint(out storedPoint) {
	c.storeCarried(out.t, c.multiplyFactors(c.e, c.h))
	y, x := c.multiplyFactors(c.g, c.h), c.multiplyFactors(c.e, c.f)
	c.storeCarried(out.yMinusX, subtractElements(y, x))
	c.storeCarried(out.yPlusX, addElements(y, x))
	if z := c.multiplyFactors(c.g, c.f); c.hasBucketFormat {
		c.storeSummand(out.z, z)
	} else {
		c.storeCarried(out.z, z)
	}
}

// addOperand adds a second point, given by its Y-X, Y+X and 2dT, to p in place.
// getZProduct emits the product of both Z coordinates.
func (c *curve) addOperand(p storedPoint, yMinusX, yPlusX, scaledT factor, getZProduct func() element) {
	differenceProduct, sumProduct := c.multiplyFactors(yMinusX, c.loadFactor(p.yMinusX)), c.multiplyFactors(yPlusX, c.loadFactor(p.yPlusX))
	c.e, c.h = c.carryDifferenceAndSum(sumProduct, differenceProduct, 0)
	tProduct := c.multiplyFactors(scaledT, c.loadFactor(p.t))
	c.f, c.g = c.carryDifferenceAndSum(doubleElement(getZProduct()), tProduct, 2)
	c.finishPoint(p)
}

func generateAddKernel() {
	beginFunction("addPoints", "func(sum, addend, twoD *uint64)")
	c := newCurve(allocateAligned(curveScratchBytes))
	sumAddress, addendAddress, twoD := loadPointer("sum"), loadPointer("addend"), getBatchElement(loadPointer("twoD"))
	repeatForVectors(loadInteger(laneCount), []operand.Mem{sumAddress, addendAddress}, func() {
		sum, addend := getPoint(sumAddress), getPoint(addendAddress)
		scaledT := c.carryToFactor(c.multiplyFactors(c.loadFactor(addend.t), c.loadFactor(twoD)), getElement(c.scratch, 3))
		c.addOperand(sum, c.loadFactor(addend.yMinusX), c.loadFactor(addend.yPlusX), scaledT,
			func() element { return c.multiplyFactors(c.loadFactor(sum.z), c.loadFactor(addend.z)) })
	})
	endFunction()
}
