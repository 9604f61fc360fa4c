package comparison

import (
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// blsScheme is the cheapest variant of BLS12-381 for a bundle. Signatures are in G1 and cover only
// the body, so a bundle costs one Miller loop per body. Shares are not compressed, and only sums of
// shares get a subgroup check. The keys are assumed to have proofs of possession.
type blsScheme struct {
	secrets           []*big.Int
	publicKeys        []bls.G2Affine
	negativeGenerator bls.G2Affine
}

// NewBLS returns aggregated BLS signatures.
func NewBLS(validatorCount int) Scheme {
	scheme := &blsScheme{publicKeys: make([]bls.G2Affine, validatorCount)}
	_, _, _, generator := bls.Generators()
	scheme.negativeGenerator.Neg(&generator)
	for index := range validatorCount {
		scheme.secrets = append(scheme.secrets, new(fr.Element).MustSetRandom().BigInt(new(big.Int)))
		scheme.publicKeys[index].ScalarMultiplicationBase(scheme.secrets[index])
	}
	return scheme
}

func hashBody(bodyHash chain.Hash) bls.G1Affine {
	point, err := bls.HashToG1(bodyHash[:], []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
	if err != nil {
		panic(err)
	}
	return point
}

func (s *blsScheme) SignShare(confirmation Confirmation) []byte {
	point := hashBody(confirmation.BodyHash)
	encoded := point.ScalarMultiplication(&point, s.secrets[confirmation.Creator]).RawBytes()
	return encoded[:]
}

func sumPoints(points []bls.G1Affine) *bls.G1Affine {
	var sum bls.G1Jac
	for index := range points {
		sum.AddMixed(&points[index])
	}
	return new(bls.G1Affine).FromJacobian(&sum)
}

// CollectShares checks the sum of the shares, and bisects a sum that fails.
func (s *blsScheme) CollectShares(confirmations []Confirmation, shares [][]byte) (valid []Confirmation, encoded []byte) {
	points := make([]bls.G1Affine, len(shares))
	for index, share := range shares {
		points[index].X.SetBytes(share[:len(share)/2])
		points[index].Y.SetBytes(share[len(share)/2:])
		if !points[index].IsOnCurve() {
			points[index].SetInfinity()
		}
	}
	var validSums []bls.G1Affine
	var searchRange func(first, end int)
	searchRange = func(first, end int) {
		if sum := sumPoints(points[first:end]); sum.IsInSubGroup() && s.verifySum(confirmations[first:end], sum) {
			valid, validSums = append(valid, confirmations[first:end]...), append(validSums, *sum)
		} else if end-first > 1 {
			searchRange(first, (first+end)/2)
			searchRange((first+end)/2, end)
		}
	}
	searchRange(0, len(points))
	compressed := sumPoints(validSums).Bytes()
	return valid, compressed[:]
}

func (s *blsScheme) VerifyBundle(confirmations []Confirmation, encoded []byte) bool {
	var signature bls.G1Affine
	_, err := signature.SetBytes(encoded)
	return err == nil && s.verifySum(confirmations, &signature)
}

func (s *blsScheme) verifySum(confirmations []Confirmation, signature *bls.G1Affine) bool {
	keySums := map[chain.Hash]*bls.G2Jac{}
	for _, confirmation := range confirmations {
		if keySums[confirmation.BodyHash] == nil {
			keySums[confirmation.BodyHash] = new(bls.G2Jac)
		}
		keySums[confirmation.BodyHash].AddMixed(&s.publicKeys[confirmation.Creator])
	}
	left, right := []bls.G1Affine{*signature}, []bls.G2Affine{s.negativeGenerator}
	for bodyHash, keySum := range keySums {
		left, right = append(left, hashBody(bodyHash)), append(right, *new(bls.G2Affine).FromJacobian(keySum))
	}
	isValid, err := bls.PairingCheck(left, right)
	return err == nil && isValid
}
