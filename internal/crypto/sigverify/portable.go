package sigverify

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// maxPortableBatchSize bounds the working memory, about 1 KB per signature.
	maxPortableBatchSize = 8192
	// randomizerSize gives a batch with an invalid signature a probability of 2^-64 to pass.
	randomizerSize = 8
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// NewPortable returns the verifier built on curve25519-voi, which runs on every processor.
func NewPortable() chain.Verifier {
	getCache := sync.OnceValue(newKeyCache)
	isBatchedAlone := func(*chain.PublicKey) bool { return false }
	return &verifier{minPartSize: 128, isBatchedAlone: isBatchedAlone, verifyBatch: func(checks []chain.SignatureCheck) bool {
		equation := equations.Get().(*batchEquation)
		defer equations.Put(equation)
		for part := range slices.Chunk(checks, maxPortableBatchSize) {
			if !equation.collectTerms(getCache(), part) || !equation.hasSmallOrder() {
				return false
			}
		}
		return true
	}}
}

func verifySignature(check chain.SignatureCheck) bool {
	return ed25519.VerifyWithOptions(check.Key[:], check.Message, check.Signature[:], zip215Options)
}

// batchEquation holds the terms of sum [z]R + sum [z*k]A - [sum z*s]B, where k is
// SHA-512(R, A, message) and each z is random. Unlike the library's batch verifier, it has one term
// for each distinct key.
type batchEquation struct {
	// terms starts with the term of B.
	terms []term
	// keyIndexes maps a key to its index in terms.
	keyIndexes map[chain.PublicKey]int
	random     rand.ChaCha8
	preimage   []byte
}

type term struct {
	point  curve.EdwardsPoint
	factor scalar.Scalar
}

var equations = sync.Pool{New: func() any { return &batchEquation{keyIndexes: map[chain.PublicKey]int{}} }}

// collectTerms reports whether every s is canonical and every A and R is on the curve.
func (e *batchEquation) collectTerms(cache *keyCache, checks []chain.SignatureCheck) bool {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	e.random.Seed(seed)
	clear(e.keyIndexes)
	e.terms = append(e.terms[:0], term{point: *curve.ED25519_BASEPOINT_POINT})
	for _, check := range checks {
		if !e.addKey(cache, check.Key) || !e.addSignature(check) {
			return false
		}
	}
	return true
}

// addKey adds the term of key unless it exists, and reports whether key is on the curve.
func (e *batchEquation) addKey(cache *keyCache, key *chain.PublicKey) bool {
	if _, found := e.keyIndexes[*key]; found {
		return true
	}
	point := cache.decompressKey(key)
	if point == nil {
		return false
	}
	e.keyIndexes[*key] = len(e.terms)
	e.terms = append(e.terms, term{point: *point})
	return true
}

// addSignature requires the term of check.Key. It reports whether s is canonical and R is on the curve.
func (e *batchEquation) addSignature(check chain.SignatureCheck) bool {
	var commitment term
	var s, challenge scalar.Scalar
	_, pointErr := commitment.point.SetCompressedY((*curve.CompressedEdwardsY)(check.Signature[:32]))
	_, scalarErr := s.SetCanonicalBytes(check.Signature[32:])
	if pointErr != nil || scalarErr != nil {
		return false
	}
	e.preimage = append(append(append(e.preimage[:0], check.Signature[:32]...), check.Key[:]...), check.Message...)
	digest := sha512.Sum512(e.preimage)
	var randomBytes [scalar.ScalarSize]byte
	// ChaCha8.Read never fails, and the other two calls fail only for a wrong length.
	_, _ = e.random.Read(randomBytes[:randomizerSize])
	randomizer, _ := commitment.factor.SetBits(randomBytes[:])
	_, _ = challenge.SetBytesModOrderWide(digest[:])

	baseFactor, keyFactor := &e.terms[0].factor, &e.terms[e.keyIndexes[*check.Key]].factor
	baseFactor.Sub(baseFactor, s.Mul(&s, randomizer))
	keyFactor.Add(keyFactor, challenge.Mul(&challenge, randomizer))
	e.terms = append(e.terms, commitment)
	return true
}

// hasSmallOrder reports whether 8 times the sum of the terms is the identity.
func (e *batchEquation) hasSmallOrder() bool {
	factors, points := make([]*scalar.Scalar, len(e.terms)), make([]*curve.EdwardsPoint, len(e.terms))
	for index := range e.terms {
		factors[index], points[index] = &e.terms[index].factor, &e.terms[index].point
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}
