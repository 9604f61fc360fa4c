package ifma

// The generator depends on the layouts of the types in this file. Every kernel
// requires and produces limbs below 2^52, and its output may alias an input.

const (
	limbCount = 5
	limbBits  = 51
	laneCount = 8
	// batchWidth is two vectors, which hide each other's latency in a chain of squarings.
	batchWidth = 2 * laneCount
	// maxWindowBits keeps the buckets, 165 KB, inside the second-level cache.
	maxWindowBits = 8
)

// fieldBatch holds 16 field elements, indexed by limb and lane.
type fieldBatch [limbCount][batchWidth]uint64

// affineBatch holds 16 affine points. Negation swaps the first two fields and the last two.
type affineBatch struct {
	yMinusX, yPlusX, twoDXY, negativeTwoDXY fieldBatch
}

// pointVector holds eight points (Y-X, Y+X, Z, T), indexed by coordinate, limb and lane.
type pointVector [4][limbCount][laneCount]uint64

// bucket holds one point (Y-X, Y+X, Z, T), indexed by limb and coordinate.
type bucket [limbCount][4]uint64

// bucketRow holds each lane's bucket for one digit magnitude.
type bucketRow [laneCount]bucket

// halfScalar holds 128 bits of a biased scalar, little-endian. Lane i reads bits 16i to 16i+15.
type halfScalar [2]uint64

// window selects the same bits from each lane's 16 bits of a halfScalar. Their
// value minus 2^(width-1) is a signed digit.
type window struct {
	// shift and width are the control operand of BEXTR.
	shift, width uint8
	_            uint16
	// signBit is the window's top bit, which is clear if the digit is negative.
	signBit uint32
	// rowOffsets maps the bits to the byte offset of the row for the digit's magnitude.
	rowOffsets [1 << maxWindowBits]uint32
}

// addBatch sets out to a + b.
//
//go:noescape
func addBatch(out, a, b *fieldBatch)

// subtractBatch sets out to a - b.
//
//go:noescape
func subtractBatch(out, a, b *fieldBatch)

// multiplyBatch sets out to a * b.
//
//go:noescape
func multiplyBatch(out, a, b *fieldBatch)

// squareBatch sets out to a^(2^count). count must be positive.
//
//go:noescape
func squareBatch(out, a *fieldBatch, count int)

// selectBatch copies a to out in the lanes whose bit is set.
//
//go:noescape
func selectBatch(out, a *fieldBatch, lanes uint16)

// classifyBatch returns the lanes whose canonical value is zero, and those where it is odd.
//
//go:noescape
func classifyBatch(a *fieldBatch) (zeroLanes, oddLanes uint16)

// addPoints adds addend to sum. twoD is twice the curve constant d.
//
//go:noescape
func addPoints(sum, addend *pointVector, twoD *fieldBatch)

// doublePoints multiplies point by 2^count. count must be positive.
//
//go:noescape
func doublePoints(point *pointVector, count int)

// loadBucketRow transposes row into out.
//
//go:noescape
func loadBucketRow(out *pointVector, row *bucketRow)

// accumulateTerms adds each point with an index in [first, end), which must not be
// empty, to one bucket per lane: that of its digit's magnitude, negated if the digit
// is negative. rows, points and scalars are the first elements of arrays.
//
//go:noescape
func accumulateTerms(rows *bucketRow, window *window, points *affineBatch, scalars *halfScalar, first, end int)

// hashBlocks computes SHA-512 of eight padded one-block messages, indexed by word and lane.
//
//go:noescape
func hashBlocks(digests *[8][laneCount]uint64, blocks *[16][laneCount]uint64)
