//go:build !purego

package simd

import (
	"math"
	"slices"
	"unsafe"
)

// The generator depends on the layouts of the types in this file. Every kernel
// requires and produces limbs below 2^51 + 2^18, and its output may alias an input.
// Only the points and buckets of accumulateTerms have a format of their instruction set.

const (
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	laneCount = 8
	// batchWidth is two or four vectors, which hide each other's latency in a chain of squarings.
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

// singlePoint holds one point (Y-X, Y+X, Z, T), indexed by limb and coordinate. Lanes 4 to 7 are unused.
type singlePoint [limbCount][laneCount]uint64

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

// kernelSet holds the kernels of one instruction set. A kernel with a parameter lanes computes
// at least that many lanes, and leaves valid limbs in the others. Every count must be positive.
type kernelSet struct {
	// vectorLanes is the number of lanes in a register.
	vectorLanes int
	// multiplyBatch sets out to a * b.
	multiplyBatch func(out, a, b *fieldBatch)
	// squareBatch sets out to a^(2^count).
	squareBatch func(out, a *fieldBatch, count, lanes int)
	// addPoints adds addend to sum. twoD is twice the curve constant d.
	addPoints func(sum, addend *pointVector, twoD *fieldBatch)
	// doubleAndAdd sets point to [2^count]point + addend. scales must be addendScales.
	doubleAndAdd func(point *singlePoint, count int, addend, scales *singlePoint)
	// convertTerms converts points in place to the format of accumulateTerms.
	convertTerms func(points *affineBatch)
	// convertBuckets converts buckets in place from that format.
	convertBuckets func(buckets *pointVector)
	// identityRow has the identity in that format.
	identityRow *bucketRow
	// loadBucketRow transposes row into out.
	loadBucketRow func(out *pointVector, row *bucketRow)
	// accumulateTerms adds each point with an index in [first, end), which must not be empty, to one
	// bucket in each of vectorLanes lanes: that of its digit's magnitude, negated if the digit is
	// negative. buckets and digits are the first of those lanes in the first element of an array
	// of bucketRow and of halfScalar, and points is the first element of an array.
	accumulateTerms func(buckets *bucket, window *window, points *affineBatch, digits *uint16, first, end int)
	// hashBlocks computes SHA-512 of padded one-block messages, and overwrites blocks.
	hashBlocks func(digests *digestVector, blocks *blockVector, lanes int)
}

// kernelReference is padded to a cache line, so that the operands after it stay aligned.
type kernelReference struct {
	kernels *kernelSet
	_       [56]byte
}

// digestVector and blockVector are indexed by word and lane.
type (
	digestVector [8][laneCount]uint64
	blockVector  [16][laneCount]uint64
)

var kernelSets = map[InstructionSet]*kernelSet{
	IFMA: {
		8, multiplyBatchIFMA, squareBatchIFMA, addPointsIFMA, doubleAndAddIFMA,
		func(*affineBatch) {}, func(*pointVector) {}, newIdentityRow(1), loadBucketRowIFMA, accumulateTermsIFMA, hashBlocksIFMA,
	},
	// The AVX2 format has float64 limbs from -2^50 to below 2^50 + 2^18, times 2^-51. Only a bucket's Z has integers, below 2^60.
	AVX2: {
		4, multiplyBatchAVX2, squareBatchAVX2, addPointsAVX2, doubleAndAddAVX2,
		convertTermsAVX2, convertBucketsAVX2, newIdentityRow(math.Float64bits(0x1p-51)), loadBucketRowAVX2, accumulateTermsAVX2, hashBlocksAVX2,
	},
}

// newIdentityRow takes the limb 1 of Y-X and Y+X.
func newIdentityRow(one uint64) *bucketRow {
	return (*bucketRow)(slices.Repeat([]bucket{{{one, one, 1, 0}}}, laneCount))
}

// addBatchAVX2 sets out to a + b. Both instruction sets use it and the next four kernels.
//
//go:noescape
func addBatchAVX2(out, a, b *fieldBatch)

// subtractBatchAVX2 sets out to a - b.
//
//go:noescape
func subtractBatchAVX2(out, a, b *fieldBatch)

// selectBatchAVX2 copies a to out in the lanes whose bit is set.
//
//go:noescape
func selectBatchAVX2(out, a *fieldBatch, lanes uint16)

// classifyBatchAVX2 returns the lanes whose canonical value is zero, and those where it is odd.
//
//go:noescape
func classifyBatchAVX2(a *fieldBatch) (zeroLanes, oddLanes uint16)

// prefetchLineAVX2 starts to load the cache line of address, and does not wait for it.
//
//go:noescape
func prefetchLineAVX2(address unsafe.Pointer)

// prefetchFieldAVX2 does that for all lines of field.
//
//go:noescape
func prefetchFieldAVX2(field *fieldBatch)

func multiplyBatchIFMA(out, a, b *fieldBatch)
func squareBatchIFMA(out, a *fieldBatch, count, lanes int)
func addPointsIFMA(sum, addend *pointVector, twoD *fieldBatch)
func doubleAndAddIFMA(point *singlePoint, count int, addend, scales *singlePoint)
func loadBucketRowIFMA(out *pointVector, row *bucketRow)
func accumulateTermsIFMA(buckets *bucket, window *window, points *affineBatch, digits *uint16, first, end int)
func hashBlocksIFMA(digests *digestVector, blocks *blockVector, lanes int)

func multiplyBatchAVX2(out, a, b *fieldBatch)
func squareBatchAVX2(out, a *fieldBatch, count, lanes int)
func addPointsAVX2(sum, addend *pointVector, twoD *fieldBatch)
func doubleAndAddAVX2(point *singlePoint, count int, addend, scales *singlePoint)
func convertTermsAVX2(points *affineBatch)
func convertBucketsAVX2(buckets *pointVector)
func loadBucketRowAVX2(out *pointVector, row *bucketRow)
func accumulateTermsAVX2(buckets *bucket, window *window, points *affineBatch, digits *uint16, first, end int)
func hashBlocksAVX2(digests *digestVector, blocks *blockVector, lanes int)
