//go:build !purego

package simd

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"hash"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// maxBatchSize holds a full block of the default size, so that each of its keys is
	// one term. It bounds a workspace at about 5 MB. Longer inputs are split evenly.
	maxBatchSize = 10240
	// maxSmallBatchSize separates the workspaces of blocks from those of the many small batches, which then stay small.
	maxSmallBatchSize = 512
)

// negativeBasePoint encodes -B: y = 4/5, with the sign bit set.
var negativeBasePoint = func() *[32]byte {
	encoded := encodeInteger(divideModular(4, 5))
	encoded[31] |= 0x80
	return encoded
}()

// IsSupported reports whether this processor has the instructions of set.
func (set InstructionSet) IsSupported() bool {
	x86 := &cpu.X86
	hasAVX2 := x86.HasAVX2 && x86.HasFMA && x86.HasBMI1
	hasIFMA := hasAVX2 && x86.HasAVX512IFMA && x86.HasAVX512DQ && x86.HasAVX512BW && x86.HasAVX512VL
	return (set == AVX2 && hasAVX2) || (set == IFMA && hasIFMA)
}

// NewBatchFunction returns a function that reports whether all checks are valid. set must be supported.
// The function is safe for concurrent use, and faster for batches that have only fixedKeys,
// of which there are at most chain.MaxValidators.
func (set InstructionSet) NewBatchFunction(fixedKeys ...chain.PublicKey) func(checks []chain.SignatureCheck) bool {
	kernels := kernelSets[set]
	getTable := sync.OnceValue(func() *keyTable { return newKeyTable(kernels, fixedKeys) })
	return func(checks []chain.SignatureCheck) bool { return verifyChecks(kernels, getTable(), checks) }
}

// termList is the input of the multi-scalar multiplication: first every R, then -B,
// then the distinct keys.
type termList struct {
	points                []affineBatch
	lowHalves, highHalves []halfScalar
	lowPlan, highPlan     *windowPlan
	firstWide             int
}

// workspace is the reusable memory of one verification. The vector operands come
// first and have sizes that are multiples of 64, so they are aligned to cache lines.
type workspace struct {
	multiscalar
	decompressor
	challengeHasher
	terms     termList
	encodings []*[32]byte
	// sums holds the scalar of each term from -B on.
	sums []wideScalar
	// ranges and tableScalars are the terms of a batch that uses a keyTable.
	ranges       []termRange
	tableScalars []halfScalar
	// keySlots is an open-addressing table of indexes into sums; 0 means empty. Its
	// hash has a secret seed, so chosen keys cannot lengthen the probes.
	keySlots []uint16
	keySeed  maphash.Seed
	random   rand.ChaCha8
	seed     [32]byte
	longHash hash.Hash
}

var (
	smallWorkspaces = sync.Pool{New: func() any { return newWorkspace() }}
	largeWorkspaces = sync.Pool{New: func() any { return newWorkspace() }}
)

func newWorkspace() *workspace {
	return &workspace{keySeed: maphash.MakeSeed(), longHash: sha512.New()}
}

func (w *workspace) setKernels(kernels *kernelSet) {
	w.multiscalar.kernels, w.decompressor.kernels, w.challengeHasher.kernels = kernels, kernels, kernels
}

func verifyChecks(kernels *kernelSet, table *keyTable, checks []chain.SignatureCheck) bool {
	workspaces := &smallWorkspaces
	if len(checks) > maxSmallBatchSize {
		workspaces = &largeWorkspaces
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	w.setKernels(kernels)
	for partCount := (len(checks) + maxBatchSize - 1) / maxBatchSize; partCount > 0; partCount-- {
		size := len(checks) / partCount
		if !w.verifyBatch(table, checks[:size]) {
			return false
		}
		checks = checks[size:]
	}
	return true
}

// verifyBatch takes 1 to maxBatchSize checks.
func (w *workspace) verifyBatch(table *keyTable, checks []chain.SignatureCheck) bool {
	// The pool must not keep the caller's messages alive.
	defer func() { clear(w.encodings) }()
	return w.collectTerms(checks) && w.checkEquation(table)
}

// checkEquation reports whether the collected terms decompress and sum to a point of small order.
func (w *workspace) checkEquation(table *keyTable) bool {
	hasOnlyFixedKeys, encodings := w.findKeyRanges(table), w.encodings
	if hasOnlyFixedKeys {
		encodings = encodings[:w.terms.firstWide]
	}
	if !w.decompressAll(&w.terms.points, encodings) {
		return false
	}
	if hasOnlyFixedKeys {
		w.sumTableTerms()
	} else {
		w.biasScalars(chooseWindowPlan(len(w.encodings)), chooseWindowPlan(len(w.sums)))
		w.sumTerms(&w.terms)
	}
	return w.hasSmallOrder()
}

// resizeSlice keeps the elements of slice, and leaves any further ones unspecified.
func resizeSlice[T any](slice []T, length int) []T {
	return slices.Grow(slice, max(0, length-len(slice)))[:length]
}

// collectTerms fills encodings, sums and the scalars of the R points. It reports
// whether every s is canonical.
func (w *workspace) collectTerms(checks []chain.SignatureCheck) bool {
	_, _ = cryptorand.Read(w.seed[:]) // crypto/rand.Read never returns an error.
	w.random.Seed(w.seed)
	w.terms.firstWide = len(checks)
	w.terms.lowHalves = resizeSlice(w.terms.lowHalves, len(checks))
	w.encodings = append(resizeSlice(w.encodings, len(checks)), negativeBasePoint)
	w.sums = append(w.sums[:0], wideScalar{})
	w.keySlots = resizeSlice(w.keySlots, 4<<bits.Len(uint(len(checks))))
	clear(w.keySlots)
	for index, check := range checks {
		if index%laneCount == 0 {
			w.computeChallenges(checks[index:min(index+laneCount, len(checks))], w.longHash)
		}
		s := loadWords((*[32]byte)(check.Signature[32:]))
		if !isCanonicalScalar(s) {
			return false
		}
		// Two spare bits leave room for the bias.
		randomizer := halfScalar{w.random.Uint64(), w.random.Uint64() >> 2}
		w.encodings[index], w.terms.lowHalves[index] = (*[32]byte)(check.Signature[:32]), randomizer
		w.sums[0].addRandomized(randomizer, s[:])
		w.findKeySum(check.Key).addRandomized(randomizer, w.challenges[index%laneCount][:])
	}
	return true
}

// findKeySum returns the scalar of key's term, and adds the term if key is new.
func (w *workspace) findKeySum(key *chain.PublicKey) *wideScalar {
	for position := maphash.Bytes(w.keySeed, key[:]); ; position++ {
		slot := &w.keySlots[position&uint64(len(w.keySlots)-1)]
		if *slot == 0 {
			*slot = uint16(len(w.sums))
			w.sums, w.encodings = append(w.sums, wideScalar{}), append(w.encodings, (*[32]byte)(key))
			return &w.sums[*slot]
		}
		if *w.encodings[w.terms.firstWide+int(*slot)] == *key {
			return &w.sums[*slot]
		}
	}
}

// decompressAll resizes and fills points, and reports whether all encodings are on the curve.
func (d *decompressor) decompressAll(points *[]affineBatch, encodings []*[32]byte) bool {
	*points = resizeSlice(*points, (len(encodings)+batchWidth-1)/batchWidth)
	for index := range *points {
		remaining := encodings[index*batchWidth:]
		if !d.decompressPoints(&(*points)[index], remaining[:min(batchWidth, len(remaining))]) {
			return false
		}
	}
	return true
}

// biasScalars reduces the sums and adds the biases of the plans. A scalar is
// below a quarter of its range, 2^128 or 2^256, and a bias below two-thirds, so
// no sum overflows.
func (w *workspace) biasScalars(lowPlan, highPlan *windowPlan) {
	terms := &w.terms
	terms.lowPlan, terms.highPlan = lowPlan, highPlan
	bias := [4]uint64{lowPlan.bias, lowPlan.bias, highPlan.bias, highPlan.bias}
	terms.lowHalves, terms.highHalves = resizeSlice(terms.lowHalves, len(w.encodings)), resizeSlice(terms.highHalves, len(w.encodings))
	for index, low := range terms.lowHalves {
		scalar := [4]uint64{low[0], low[1]}
		if index >= terms.firstWide {
			scalar = w.sums[index-terms.firstWide].reduceScalar()
		}
		biased := addWords(scalar, bias)
		terms.lowHalves[index], terms.highHalves[index] = halfScalar(biased[:2]), halfScalar(biased[2:])
	}
}
