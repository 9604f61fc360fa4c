package simd

// Root sums replace the square roots of point decompression (journal/decisions/root-sums.md).
//
// The points of a batch are, in this order: every R, -B, and each distinct key at its first use. A block of root sums describes
// RootSumBlockPoints consecutive points with 16 field elements, each little-endian in 32 bytes. Element j is the sum of
// x*(1 + d*y^2) over the points j, j+16, j+32 and j+48 of the block. The blocks may end before the points do.
//
// Each recovered x must satisfy the curve equation and the sign bit, and any other point is decompressed as without sums.
// So arbitrary bytes change no verdict.
const (
	RootSumBlockPoints = 64
	RootSumBlockBytes  = 16 * 32
)

// CountMaxRootSumBlocks returns the number of blocks of checkCount checks with distinct keys.
func CountMaxRootSumBlocks(checkCount int) int { return (2*checkCount + 1) / RootSumBlockPoints }

// SliceRootSums returns the root sums of checks[first:end], given those of all checkCount checks. A part has only the sums of its
// R points, because its distinct keys differ, and none unless first is a multiple of RootSumBlockPoints.
func SliceRootSums(rootSums []byte, first, end, checkCount int) []byte {
	if first == 0 && end == checkCount {
		return rootSums
	}
	if first%RootSumBlockPoints != 0 {
		return nil
	}
	getOffset := func(index int) int { return min(len(rootSums), index/RootSumBlockPoints*RootSumBlockBytes) }
	return rootSums[getOffset(first):getOffset(end)]
}

// GetPartStart returns the first index of part partIndex of partCount about equal parts of checkCount checks.
// With root sums, each part starts at a block, and is up to RootSumBlockPoints - 1 checks longer or shorter.
func GetPartStart(partIndex, partCount, checkCount int, rootSums []byte) int {
	if len(rootSums) == 0 {
		return partIndex * checkCount / partCount
	}
	blockCount := (checkCount + RootSumBlockPoints - 1) / RootSumBlockPoints
	return min(checkCount, partIndex*blockCount/partCount*RootSumBlockPoints)
}
