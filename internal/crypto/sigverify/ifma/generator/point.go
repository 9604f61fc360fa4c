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

// curve emits point arithmetic. Addition and doubling both compute four values E, F, G
// and H, which are kept in the frame, and end with X = EF, Y = GH, Z = FG and T = EH.
type curve struct {
	field
	e, f, g, h storedElement
}

const curveScratchBytes = 4 * elementBytes

func newCurve(scratch operand.Mem) curve {
	return curve{newField(), getElement(scratch, 0), getElement(scratch, 1), getElement(scratch, 2), getElement(scratch, 3)}
}

func (c curve) storeDifferenceAndSum(difference, sum storedElement, a, b element) {
	c.storeCarried(difference, subtractElements(a, b))
	c.storeCarried(sum, addElements(a, b))
}

// finishPoint starts with T because E and H are ready before F and G. Doubling
// does not read T, so all but the last of a series skip it.
func (c curve) finishPoint(out storedPoint, includeT bool) {
	if includeT {
		c.storeCarried(out.t, c.multiplyStored(c.e, c.h))
	}
	y, x := c.multiplyStored(c.g, c.h), c.multiplyStored(c.e, c.f)
	c.storeDifferenceAndSum(out.yMinusX, out.yPlusX, y, x)
	c.storeCarried(out.z, c.multiplyStored(c.f, c.g))
}

// addOperand adds a second point to p in place. The callbacks emit its Y-X, Y+X and
// 2dT, and the product of both Z coordinates.
func (c curve) addOperand(p storedPoint, getYMinusX, getYPlusX, getScaledT, getZProduct func() element) {
	differenceProduct, sumProduct := c.multiplyElements(getYMinusX(), p.yMinusX), c.multiplyElements(getYPlusX(), p.yPlusX)
	c.storeDifferenceAndSum(c.e, c.h, sumProduct, differenceProduct)
	tProduct := c.multiplyElements(getScaledT(), p.t)
	c.storeDifferenceAndSum(c.f, c.g, doubleElement(getZProduct()), tProduct)
	c.finishPoint(p, true)
}

// doublePoint uses E = 4XY, H = 2(Y^2 + X^2), G = 2(Y^2 - X^2) and F = 4Z^2 - G.
func (c curve) doublePoint(p storedPoint, includeT bool) {
	c.storeDifferenceAndSum(c.e, c.h, c.squareElement(loadElement(p.yPlusX)), c.squareElement(loadElement(p.yMinusX)))
	g := doubleElement(c.multiplyStored(p.yMinusX, p.yPlusX))
	zSquared := c.squareElement(loadElement(p.z))
	c.storeCarried(c.g, g)
	c.storeCarried(c.f, subtractElements(doubleElement(doubleElement(zSquared)), g))
	c.finishPoint(p, includeT)
}

func generatePointKernels() {
	beginFunction("addPoints", "func(sum, addend, twoD *uint64)")
	c := newCurve(allocateAligned(curveScratchBytes))
	sum, addend := getPoint(loadPointer("sum")), getPoint(loadPointer("addend"))
	scaledT := c.carryLimbs(c.multiplyStored(addend.t, getBatchHalf(loadPointer("twoD"), 0)))
	c.addOperand(sum,
		func() element { return loadElement(addend.yMinusX) },
		func() element { return loadElement(addend.yPlusX) },
		func() element { return scaledT },
		func() element { return c.multiplyStored(sum.z, addend.z) })
	endFunction()

	beginFunction("doublePoints", "func(point *uint64, count int)")
	c = newCurve(allocateAligned(curveScratchBytes))
	point := getPoint(loadPointer("point"))
	repeatBlock(loadParameter("count"), func() { c.doublePoint(point, false) })
	c.storeCarried(point.t, c.multiplyStored(c.e, c.h))
	endFunction()
}
