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
	// maxBatchSize holds a full block of the default size, so that each of its keys is one term and can have a root sum.
	// A workspace takes 300 to 550 bytes per signature. Longer inputs are split evenly.
	maxBatchSize = 24576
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
	return func(checks []chain.SignatureCheck) bool {
		return verifyChecks(kernels, getTable(), checks, batchOptions{})
	}
}

// NewRetainingBatchFunction is NewBatchFunction without fixed keys, and keeps the x coordinates of the R points for AppendRootSums.
func (set InstructionSet) NewRetainingBatchFunction() func(checks []chain.SignatureCheck) bool {
	return func(checks []chain.SignatureCheck) bool {
		return verifyChecks(kernelSets[set], nil, checks, batchOptions{commitmentHints: storeCommitmentHints})
	}
}

// VerifyWithRootSums reports whether all checks are valid, for any rootSums. It is faster with the result of AppendRootSums.
func (set InstructionSet) VerifyWithRootSums(checks []chain.SignatureCheck, rootSums []byte) bool {
	return verifyChecks(kernelSets[set], nil, checks, batchOptions{rootSums: rootSums})
}

// batchOptions changes only the time of a verification.
type batchOptions struct {
	rootSums        []byte
	commitmentHints commitmentHintUse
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
	missedPoints affineBatch
	solver       rootSolver
	challengeHasher
	batchOptions
	terms     termList
	encodings []*[32]byte
	// sums holds the scalar of each term from -B on.
	sums []wideScalar
	// ranges and tableScalars are the terms of a batch that uses a keyTable.
	ranges       []termRange
	tableScalars []halfScalar
	// keyHashes has the hash of each term of sums, and keyIndexes the index into sums of each check.
	keyHashes  []uint64
	keyIndexes []uint16
	// missedTerms lists the terms without a valid hint.
	missedTerms []int
	// signLanes has the sign bits of each batch of points with root sums.
	signLanes []uint16
	// keySlots is an open-addressing table of indexes into sums; 0 means empty.
	keySlots []uint16
	random   rand.ChaCha8
	seed     [32]byte
	longHash hash.Hash
}

var (
	// keySeed is secret, so chosen keys can neither lengthen the probes of keySlots nor evict a chosen hint.
	keySeed         = maphash.MakeSeed()
	smallWorkspaces = sync.Pool{New: func() any { return newWorkspace() }}
	largeWorkspaces = sync.Pool{New: func() any { return newWorkspace() }}
)

func newWorkspace() *workspace {
	return &workspace{longHash: sha512.New()}
}

func (w *workspace) setKernels(kernels *kernelSet) {
	w.multiscalar.kernels, w.decompressor.kernels, w.challengeHasher.kernels = kernels, kernels, kernels
}

// takeWorkspace also returns the pool that the workspace belongs to.
func takeWorkspace(kernels *kernelSet, checkCount int) (*workspace, *sync.Pool) {
	workspaces := &smallWorkspaces
	if checkCount > maxSmallBatchSize {
		workspaces = &largeWorkspaces
	}
	w := workspaces.Get().(*workspace)
	w.setKernels(kernels)
	return w, workspaces
}

// verifyChecks takes a table that may be nil.
func verifyChecks(kernels *kernelSet, table *keyTable, checks []chain.SignatureCheck, options batchOptions) bool {
	w, workspaces := takeWorkspace(kernels, len(checks))
	defer workspaces.Put(w)
	w.batchOptions = options
	partCount := (len(checks) + maxBatchSize - 1) / maxBatchSize
	for part := range partCount {
		first, end := GetPartStart(part, partCount, len(checks), options.rootSums), GetPartStart(part+1, partCount, len(checks), options.rootSums)
		w.rootSums = SliceRootSums(options.rootSums, first, end, len(checks))
		if !w.verifyBatch(table, checks[first:end]) {
			return false
		}
	}
	return true
}

// verifyBatch takes 1 to maxBatchSize checks.
func (w *workspace) verifyBatch(table *keyTable, checks []chain.SignatureCheck) bool {
	// The pool must not keep the caller's messages alive.
	defer func() { clear(w.encodings); w.rootSums = nil }()
	w.collectPoints(checks)
	keyCount := len(w.sums)
	if table != nil && w.findKeyRanges(table) {
		plan := chooseWindowPlan(bytePlans, multipleCount*keyCount, len(checks))
		if !w.sumScalars(checks, plan) || !w.decompressAll(&w.terms.points, w.encodings[:len(checks)]) {
			return false
		}
		w.sumTableTerms(plan)
		return w.hasSmallOrder()
	}
	lowPlan := chooseWindowPlan(windowPlans, keyCount, len(checks))
	if !w.sumScalars(checks, lowPlan) || !w.decompressTerms() {
		return false
	}
	w.biasKeyScalars(lowPlan, chooseWindowPlan(windowPlans, keyCount, 0))
	w.sumTerms(&w.terms)
	return w.hasSmallOrder()
}

// resizeSlice keeps the elements of slice, and leaves any further ones unspecified.
func resizeSlice[T any](slice []T, length int) []T {
	return slices.Grow(slice, max(0, length-len(slice)))[:length]
}

// collectPoints fills encodings, keyHashes and keyIndexes, and zeroes sums.
func (w *workspace) collectPoints(checks []chain.SignatureCheck) {
	w.terms.firstWide = len(checks)
	w.encodings = append(resizeSlice(w.encodings, len(checks)), negativeBasePoint)
	w.keyHashes = append(w.keyHashes[:0], 0)
	w.keyIndexes = resizeSlice(w.keyIndexes, len(checks))
	w.keySlots = resizeSlice(w.keySlots, 4<<bits.Len(uint(len(checks))))
	clear(w.keySlots)
	for index := range checks {
		w.encodings[index], w.keyIndexes[index] = (*[32]byte)(checks[index].Signature[:32]), w.findKeyIndex(checks[index].Key)
	}
	w.sums = resizeSlice(w.sums, len(w.keyHashes))
	clear(w.sums)
}

// findKeyIndex returns the index of key in sums, and adds its term if key is new.
func (w *workspace) findKeyIndex(key *chain.PublicKey) uint16 {
	keyHash := maphash.Bytes(keySeed, key[:])
	for position := keyHash; ; position++ {
		slot := &w.keySlots[position&uint64(len(w.keySlots)-1)]
		if *slot == 0 {
			*slot = uint16(len(w.keyHashes))
			w.keyHashes, w.encodings = append(w.keyHashes, keyHash), append(w.encodings, (*[32]byte)(key))
			return *slot
		}
		if *w.encodings[w.terms.firstWide+int(*slot)] == *key {
			return *slot
		}
	}
}

// sumScalars draws the digits of the R points for plan, and fills sums. It reports whether every s is canonical.
func (w *workspace) sumScalars(checks []chain.SignatureCheck, plan *windowPlan) bool {
	_, _ = cryptorand.Read(w.seed[:]) // crypto/rand.Read never returns an error.
	w.random.Seed(w.seed)
	w.terms.lowHalves = resizeSlice(w.terms.lowHalves, len(checks))
	for index := range checks {
		if index%laneCount == 0 {
			w.computeChallenges(checks[index:min(index+laneCount, len(checks))], w.longHash)
		}
		s := loadWords((*[32]byte)(checks[index].Signature[32:]))
		if !isCanonicalScalar(&s) {
			return false
		}
		low, high := plan.drawRandomizer(&w.random, &w.terms.lowHalves[index])
		w.sums[0].addRandomized(low, high, s[:])
		w.sums[w.keyIndexes[index]].addRandomized(low, high, w.challenges[index%laneCount][:])
	}
	return true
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

// biasKeyScalars reduces the sums and adds the biases of the plans.
func (w *workspace) biasKeyScalars(lowPlan, highPlan *windowPlan) {
	terms := &w.terms
	terms.lowPlan, terms.highPlan = lowPlan, highPlan
	terms.lowHalves, terms.highHalves = resizeSlice(terms.lowHalves, len(w.encodings)), resizeSlice(terms.highHalves, len(w.encodings))
	for index := range w.sums {
		w.sums[index].storeBiased(&terms.lowHalves[terms.firstWide+index], &terms.highHalves[terms.firstWide+index], lowPlan.bias, highPlan.bias)
	}
}
