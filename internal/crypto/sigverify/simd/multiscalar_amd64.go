//go:build !purego

package simd

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"
)

// The multi-scalar multiplication gives each lane its own bits of every scalar and
// its own buckets, so lanes never conflict and a point is broadcast, not gathered.
//
//  1. A scalar is two halves of 128 bits. Lane i owns bits 16i to 16i+15 of each half, and a windowPlan splits
//     them into windows. The scalar of an R point has digits only in the lowest windows of the low half.
//  2. The plan's bias was added to each scalar, so every window holds a signed digit
//     plus 2^(width-1), independently of its neighbors.
//  3. For each window, accumulateTerms sorts all points into buckets, and running sums
//     weight the buckets by their digit.
//  4. Horner's rule combines the windows of all lanes. It is serial, so its lanes are the four coordinates.

const (
	laneBits       = 16
	maxWindowCount = laneBits / 2
	// minRandomizerLaneBits gives a randomizer at least 64 random bits.
	minRandomizerLaneBits = 8
	// laneOnes has the lowest bit of each lane in a word.
	laneOnes = 0x0001_0001_0001_0001
)

// windowPlan splits the 16 bits of a lane, or only its low 8, into windows of 2 to 8 bits.
type windowPlan struct {
	// windows start with the most significant.
	windows []window
	// bias has the top bit of every window set. It is below 2/3 * 2^64, also with a copy of 8 bits in the upper ones.
	bias        uint64
	bucketCount int
	// randomizerMask has the bits of the last randomizerWindowCount windows.
	randomizerMask        uint64
	randomizerWindowCount int
}

var (
	windowPlans = []*windowPlan{
		newWindowPlan(2, 2, 2, 2, 2, 2, 2, 2), newWindowPlan(3, 3, 3, 3, 2, 2), newWindowPlan(4, 4, 4, 4),
		newWindowPlan(6, 5, 5), newWindowPlan(8, 8),
	}
	// bytePlans cover only the low 8 bits of a lane, for a keyTable.
	bytePlans     = []*windowPlan{newWindowPlan(2, 2, 2, 2), newWindowPlan(3, 3, 2), newWindowPlan(4, 4), newWindowPlan(8)}
	identityPoint = singlePoint{{1, 1, 1, 0}}
	// addendScales holds the factors 1, 1, 2 and 2d of an addend's coordinates.
	addendScales = func() *singlePoint {
		scales := &singlePoint{{1, 1, 2}}
		for limb := range scales {
			scales[limb][3] = curveTwoD[limb][0]
		}
		return scales
	}()
)

func newWindowPlan(widths ...uint8) *windowPlan {
	plan, shift := &windowPlan{}, uint8(0)
	for _, width := range widths {
		shift += width
	}
	for _, width := range widths {
		shift -= width
		next, rowCount := window{shift: shift, width: width, signBit: 1 << (shift + width - 1)}, 1<<(width-1)
		for value := range 2 * rowCount {
			next.rowOffsets[value] = uint32(max(value-rowCount, rowCount-value)) * uint32(unsafe.Sizeof(bucketRow{}))
		}
		plan.windows = append(plan.windows, next)
		plan.bias |= uint64(next.signBit) * laneOnes
		plan.bucketCount += rowCount
		if shift < minRandomizerLaneBits {
			plan.randomizerMask |= (1<<width - 1) << shift * laneOnes
			plan.randomizerWindowCount++
		}
	}
	return plan
}

// drawRandomizer returns the words of a value below 2^122, and stores its biased digits. They are uniform among
// those whose value is not negative, which are over a quarter of all.
func (p *windowPlan) drawRandomizer(random *rand.ChaCha8, digits *halfScalar) (low, high uint64) {
	// A non-negative value has a non-negative top digit, so setting its sign bit only saves draws.
	bias := p.bias & p.randomizerMask
	topSignBit := uint64(1) << (bits.Len64(bias) - 1)
	for borrow := uint64(1); borrow != 0; {
		digits[0], digits[1] = random.Uint64()&p.randomizerMask, random.Uint64()&p.randomizerMask|topSignBit
		low, borrow = bits.Sub64(digits[0], bias, 0)
		high, borrow = bits.Sub64(digits[1], bias, borrow)
	}
	return low, high
}

// chooseWindowPlan minimizes the time, counted in field multiplications of eight lanes: 7 per term and
// window, 17 per bucket after a window's first, and about 24 per window for Horner's rule.
func chooseWindowPlan(plans []*windowPlan, denseCount, randomizerCount int) *windowPlan {
	estimateCost := func(plan *windowPlan) int {
		return (7*denseCount+24-17)*len(plan.windows) + 7*randomizerCount*plan.randomizerWindowCount + 17*plan.bucketCount
	}
	return slices.MinFunc(plans, func(a, b *windowPlan) int { return estimateCost(a) - estimateCost(b) })
}

// multiscalar holds the buckets and temporaries of one multiplication.
type multiscalar struct {
	// rows is indexed by digit magnitude. Row 0 absorbs the zero digits and is never summed.
	rows             [1<<(maxWindowBits-1) + 1]bucketRow
	windowSums       [maxWindowCount]pointVector
	running, addend  pointVector
	total, windowSum singlePoint
	left, right      fieldBatch
	kernelReference
}

// termRange is the terms from index first to below end of two arrays, given by their first elements.
type termRange struct {
	points     *affineBatch
	scalars    *halfScalar
	first, end int
}

// sumWindow sets each lane of sum to the terms of ranges, weighted by their digits in that lane's window.
func (m *multiscalar) sumWindow(sum *pointVector, window *window, ranges []termRange) {
	rows := m.rows[:1<<(window.width-1)+1]
	for row := range rows {
		rows[row] = *m.kernels.identityRow
	}
	for lane := 0; lane < laneCount; lane += m.kernels.vectorLanes {
		for _, terms := range ranges {
			digits := (*[laneCount]uint16)(unsafe.Pointer(terms.scalars))
			m.kernels.accumulateTerms(&rows[0][lane], window, terms.points, &digits[lane], terms.first, terms.end)
		}
	}
	m.kernels.loadBucketRow(&m.running, &rows[len(rows)-1])
	m.kernels.convertBuckets(&m.running)
	*sum = m.running
	for row := len(rows) - 2; row >= 1; row-- {
		m.kernels.loadBucketRow(&m.addend, &rows[row])
		m.kernels.convertBuckets(&m.addend)
		m.kernels.addPoints(&m.running, &m.addend, curveTwoD)
		m.kernels.addPoints(sum, &m.running, curveTwoD)
	}
}

// addHalves multiplies total by 2^128 and adds the terms of ranges. Those from index denseCount on have the digits of randomizers.
func (m *multiscalar) addHalves(plan *windowPlan, denseCount int, ranges ...termRange) {
	for index := range plan.windows {
		rangeCount := denseCount
		if index >= len(plan.windows)-plan.randomizerWindowCount {
			rangeCount = len(ranges)
		}
		m.sumWindow(&m.windowSums[index], &plan.windows[index], ranges[:rangeCount])
	}
	for lane := laneCount - 1; lane >= 0; lane-- {
		previousShift := laneBits
		for index := range plan.windows {
			for coordinate := range m.windowSums[index] {
				for limb := range limbCount {
					m.windowSum[limb][coordinate] = m.windowSums[index][coordinate][limb][lane]
				}
			}
			shift := int(plan.windows[index].shift)
			m.kernels.doubleAndAdd(&m.total, previousShift-shift, &m.windowSum, addendScales)
			previousShift = shift
		}
	}
}

// convertPoints converts points in place to the format of accumulateTerms.
func (k *kernelSet) convertPoints(points []affineBatch) {
	for index := range points {
		k.convertTerms(&points[index])
	}
}

// sumTerms sets total to the sum of all terms, and converts their points.
func (m *multiscalar) sumTerms(terms *termList) {
	m.kernels.convertPoints(terms.points)
	m.total = identityPoint
	points, lowHalves, termCount := &terms.points[0], &terms.lowHalves[0], len(terms.lowHalves)
	m.addHalves(terms.highPlan, 1, termRange{points, &terms.highHalves[0], terms.firstWide, termCount})
	m.addHalves(terms.lowPlan, 1, termRange{points, lowHalves, terms.firstWide, termCount}, termRange{points, lowHalves, 0, terms.firstWide})
}

// hasSmallOrder reports whether 8 times total is the identity: Y-X = Y+X = Z != 0.
func (m *multiscalar) hasSmallOrder() bool {
	m.kernels.doubleAndAdd(&m.total, 3, &identityPoint, addendScales)
	for limb := range limbCount {
		yMinusX, yPlusX, z := m.total[limb][0], m.total[limb][1], m.total[limb][2]
		m.left[limb] = [batchWidth]uint64{yMinusX, yPlusX}
		m.right[limb] = [batchWidth]uint64{z, z, z}
	}
	subtractBatchAVX2(&m.left, &m.left, &m.right)
	zeroLanes, _ := classifyBatchAVX2(&m.left)
	return zeroLanes&0b111 == 0b011
}
