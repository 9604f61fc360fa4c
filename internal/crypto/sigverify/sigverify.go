// Package sigverify checks Ed25519 signatures in batches under ZIP-215 rules:
// A and R may be any encodings that decompress, including non-canonical and
// small-order ones, s must be below the group order, and the equation is
// multiplied by the cofactor. Under these rules a batch is valid exactly when
// each of its signatures is, so every node reaches the same verdict however it
// groups them. A batch equation alone never rejects: every rejection is confirmed
// by the library's check of one signature.
package sigverify

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify/simd"
)

const (
	portableName = "portable"
	// maxUnbatchedSuspects ends the bisection of a rejected batch, where single checks become cheaper.
	maxUnbatchedSuspects = 3
)

// verifier splits large batches across processors and hands the parts to verifyBatch.
type verifier struct {
	// verifyBatch evaluates the batch equation of one or more signatures on the calling goroutine.
	verifyBatch func(checks []chain.SignatureCheck) bool
	// isBatchedAlone reports whether verifyBatch is faster than verifySignature for one signature of key.
	isBatchedAlone func(key *chain.PublicKey) bool
	// minPartSize is the smallest part that is worth a goroutine.
	minPartSize int
	// set is empty for the portable verifier, which neither computes nor uses root sums.
	set simd.InstructionSet
}

// New returns the verifier that GetImplementationName names. Batches that have only
// validatorKeys may be faster; the verdicts do not depend on them.
func New(validatorKeys ...chain.PublicKey) chain.Verifier {
	name := GetImplementationName()
	if name == portableName {
		return NewPortable()
	}
	return newVectorVerifier(simd.InstructionSet(name), validatorKeys...)
}

func newVectorVerifier(set simd.InstructionSet, validatorKeys ...chain.PublicKey) chain.Verifier {
	return &verifier{
		minPartSize: 256, set: set, verifyBatch: set.NewBatchFunction(validatorKeys...),
		// One signature cannot fill the lanes, and the library is faster for a key without a table.
		isBatchedAlone: func(key *chain.PublicKey) bool { return slices.Contains(validatorKeys, *key) },
	}
}

// GetImplementationName returns the value of the environment variable BULRUSH_VERIFIER if this
// processor supports that verifier, and otherwise the name of the fastest one that it supports.
func GetImplementationName() string {
	var names []string
	for _, set := range simd.ListSupported() {
		names = append(names, string(set))
	}
	names = append(names, portableName)
	requested := strings.ToLower(strings.TrimSpace(os.Getenv("BULRUSH_VERIFIER")))
	return names[max(0, slices.Index(names, requested))]
}

// VerifyAll implements chain.Verifier.
func (v *verifier) VerifyAll(checks []chain.SignatureCheck) bool {
	return v.VerifyWithRootSums(checks, nil)
}

// VerifyWithRootSums implements RootSumVerifier.
func (v *verifier) VerifyWithRootSums(checks []chain.SignatureCheck, rootSums []byte) bool {
	if len(checks) == 0 {
		return true
	}
	partCount := len(checks) / v.minPartSize
	if partCount > 1 {
		partCount = min(partCount, runtime.GOMAXPROCS(0))
	}
	if partCount <= 1 {
		return v.verifyPart(checks, rootSums)
	}
	var failed atomic.Bool
	var workers sync.WaitGroup
	verifyPart := func(index int) {
		first, end := simd.GetPartStart(index, partCount, len(checks), rootSums), simd.GetPartStart(index+1, partCount, len(checks), rootSums)
		if !v.verifyPart(checks[first:end], simd.SliceRootSums(rootSums, first, end, len(checks))) {
			failed.Store(true)
		}
	}
	for index := 1; index < partCount; index++ {
		workers.Go(func() { verifyPart(index) })
	}
	verifyPart(0)
	workers.Wait()
	return !failed.Load()
}

// verifyPart checks one or more signatures on the calling goroutine. It returns false only if verifySignature
// rejects one of them, so an error in a batch equation can cost time, but cannot void a block or penalize a peer.
// The bisection of a rejected batch checks each signature at most once more.
func (v *verifier) verifyPart(checks []chain.SignatureCheck, rootSums []byte) bool {
	if len(checks) == 1 && !v.isBatchedAlone(checks[0].Key) {
		return verifySignature(checks[0])
	}
	if v.verifyEquation(checks, rootSums) {
		return true
	}
	suspects := checks
	for len(suspects) > maxUnbatchedSuspects {
		if half := len(suspects) / 2; v.verifyBatch(suspects[:half]) {
			suspects = suspects[half:]
		} else {
			suspects = suspects[:half]
		}
	}
	isInvalid := func(check chain.SignatureCheck) bool { return !verifySignature(check) }
	return !slices.ContainsFunc(suspects, isInvalid) && !slices.ContainsFunc(checks, isInvalid)
}

// FindInvalid returns, in ascending order, the indexes of the groups that hold an
// invalid signature. It checks all groups as one batch, then about sqrt(n) ranges
// of groups, then each group of a failed range, so no signature is passed to
// verifier more than three times however many are invalid.
func FindInvalid(verifier chain.Verifier, groups [][]chain.SignatureCheck) []int {
	if len(groups) == 1 {
		if verifier.VerifyAll(groups[0]) {
			return nil
		}
		return []int{0}
	}
	offsets := make([]int, len(groups)+1)
	for index, group := range groups {
		offsets[index+1] = offsets[index] + len(group)
	}
	checks := make([]chain.SignatureCheck, 0, offsets[len(groups)])
	for _, group := range groups {
		checks = append(checks, group...)
	}
	var invalid []int
	var searchRange func(first, end, step int)
	searchRange = func(first, end, step int) {
		if verifier.VerifyAll(checks[offsets[first]:offsets[end]]) {
			return
		}
		if end-first == 1 {
			invalid = append(invalid, first)
			return
		}
		for start := first; start < end; start += step {
			searchRange(start, min(start+step, end), 1)
		}
	}
	searchRange(0, len(groups), int(math.Sqrt(float64(len(groups)))))
	return invalid
}

// ValidatePublicKey rejects a key that is off the curve, non-canonical or of
// small order. Anyone can forge signatures for a small-order key.
func ValidatePublicKey(key chain.PublicKey) error {
	encoded := curve.CompressedEdwardsY(key)
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(&encoded); err != nil {
		return fmt.Errorf("public key %s is not a point on the Ed25519 curve", key)
	}
	if !encoded.IsCanonicalVartime() {
		return fmt.Errorf("public key %s is a non-canonical encoding", key)
	}
	if point.IsSmallOrder() {
		return fmt.Errorf("public key %s has small order", key)
	}
	return nil
}
