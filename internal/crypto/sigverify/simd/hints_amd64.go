//go:build !purego

package simd

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"sync/atomic"
	"unsafe"
)

// hintCount keeps the hints at 4 MiB. Three in four transfers of a million Zipf-distributed senders find theirs.
const hintCount = 1 << 17

// hintGroupSize is the number of hints of one loadHints, which stay in the first-level cache until they are applied.
const hintGroupSize = 8 * batchWidth

// hints holds the x coordinates of recently used keys, by the hash of the key. A hint counts only if it satisfies the curve
// equation with the key's y, which costs a twentieth of a square root. So the table needs no tags and no lock: a hint of another
// key, or a torn one, is a miss.
var hints [hintCount]hint

// hint is the little-endian words of a coordinate.
type hint [4]atomic.Uint64

// commitmentHintUse says whether the R points of a batch use the hints, as its keys always do. With 0 they do not.
type commitmentHintUse uint8

const (
	// storeCommitmentHints is for signatures that this node may put into a payload, and loadCommitmentHints for its root sums.
	storeCommitmentHints commitmentHintUse = iota + 1
	loadCommitmentHints
)

// packLane carries the limbs of a lane into words. It drops bit 255, which one value in 2^33 has.
func (b *fieldBatch) packLane(lane int) [4]uint64 {
	limb0 := b[0][lane]
	limb1 := b[1][lane] + limb0>>limbBits
	limb2 := b[2][lane] + limb1>>limbBits
	limb3 := b[3][lane] + limb2>>limbBits
	limb4 := b[4][lane] + limb3>>limbBits
	return [4]uint64{limb0&limbMask | limb1<<51, limb1&limbMask>>13 | limb2<<38, limb2&limbMask>>26 | limb3<<25, limb3&limbMask>>39 | limb4<<12}
}

func (h *hint) storeLane(batch *fieldBatch, lane int) {
	for index, word := range batch.packLane(lane) {
		h[index].Store(word)
	}
}

func (b *affineBatch) copyLane(lane int, source *affineBatch, sourceLane int) {
	for limb := range limbCount {
		b.yMinusX[limb][lane], b.yPlusX[limb][lane] = source.yMinusX[limb][sourceLane], source.yPlusX[limb][sourceLane]
		b.twoDXY[limb][lane], b.negativeTwoDXY[limb][lane] = source.twoDXY[limb][sourceLane], source.negativeTwoDXY[limb][sourceLane]
	}
}

// decompressTerms is decompressAll for all encodings, with the root sums, and then with hints for the keys.
func (w *workspace) decompressTerms() bool {
	w.terms.points = resizeSlice(w.terms.points, (len(w.encodings)+batchWidth-1)/batchWidth)
	w.missedTerms = w.missedTerms[:0]
	firstRemaining := w.recoverPoints()
	// The R points that do not fill a batch share the square roots of the missed keys.
	firstHinted := max(firstRemaining, w.getFirstHintedTerm()/batchWidth*batchWidth)
	for first := firstRemaining; first < firstHinted; first += batchWidth {
		for _, next := range w.encodings[first+batchWidth : min(first+2*batchWidth, len(w.encodings))] {
			prefetchLineAVX2(unsafe.Pointer(next))
		}
		for lane := 0; lane < batchWidth && w.commitmentHints == storeCommitmentHints; lane++ {
			prefetchLineAVX2(unsafe.Pointer(w.getHint(first + lane)))
		}
		if !w.decompressPoints(&w.terms.points[first/batchWidth], w.encodings[first:][:batchWidth]) {
			return false
		}
		for lane := 0; lane < batchWidth && w.commitmentHints == storeCommitmentHints; lane++ {
			w.getHint(first+lane).storeLane(&w.x, lane)
		}
	}
	for first := firstHinted; first < len(w.encodings); first += batchWidth {
		if (first-firstHinted)%hintGroupSize == 0 {
			w.loadHints(max(first, w.getFirstHintedTerm()), min(first+hintGroupSize, len(w.encodings)))
		}
		w.applyHints(first, min(batchWidth, len(w.encodings)-first))
	}
	for missed := w.missedTerms; len(missed) != 0; {
		count := min(batchWidth, len(missed))
		if !w.decompressMissed(missed[:count]) {
			return false
		}
		missed = missed[count:]
	}
	return true
}

// getFirstHintedTerm returns the first term that may have a hint.
func (w *workspace) getFirstHintedTerm() int {
	if w.commitmentHints == loadCommitmentHints {
		return 0
	}
	return w.terms.firstWide
}

func (w *workspace) getHint(term int) *hint {
	if term < w.terms.firstWide {
		return &hints[maphash.Bytes(keySeed, w.encodings[term][:])>>32%hintCount]
	}
	return &hints[w.keyHashes[term-w.terms.firstWide]>>32%hintCount]
}

// loadHints reads the hint and the key of each term from first to below end, and nothing else, so that their cache misses overlap.
func (w *workspace) loadHints(first, end int) {
	var loaded uint64
	for term := first; term < end; term++ {
		loaded ^= w.getHint(term)[0].Load() ^ uint64(w.encodings[term][0]^w.encodings[term][31])
	}
	runtime.KeepAlive(loaded)
}

// applyHints decompresses count terms of one batch, apart from those that it appends to missedTerms.
func (w *workspace) applyHints(first, count int) {
	for lane := max(0, w.getFirstHintedTerm()-first); lane < count; lane++ {
		x := w.getHint(first + lane)
		w.x.setLane(lane, x[0].Load(), x[1].Load(), x[2].Load(), x[3].Load())
	}
	signLanes := w.loadEncodings(w.encodings[first:][:count])
	missedLanes := ^w.findRootLanes(count) & (1<<count - 1)
	w.storePoints(&w.terms.points[first/batchWidth], signLanes)
	for ; missedLanes != 0; missedLanes &= missedLanes - 1 {
		w.missedTerms = append(w.missedTerms, first+bits.TrailingZeros16(missedLanes))
	}
}

// decompressMissed takes up to 16 terms, stores the hints of their keys, and reports whether all are on the curve.
func (w *workspace) decompressMissed(terms []int) bool {
	var encodings [batchWidth]*[32]byte
	for lane, term := range terms {
		encodings[lane] = w.encodings[term]
	}
	if !w.decompressPoints(&w.missedPoints, encodings[:len(terms)]) {
		return false
	}
	// An atomic store waits for all earlier stores, so the hints precede the copies, which miss the cache.
	for lane, term := range terms {
		if term >= w.terms.firstWide || w.commitmentHints == storeCommitmentHints {
			w.getHint(term).storeLane(&w.x, lane)
		}
	}
	for lane, term := range terms {
		w.terms.points[term/batchWidth].copyLane(term%batchWidth, &w.missedPoints, lane)
	}
	return true
}
