package workload

import (
	"crypto/sha512"
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Ed25519 leaves the nonce r to the signer. Here it is a constant plus the submission's index, so the point R of the
// next submission costs one addition instead of a scalar multiplication. Every signature is valid and has its own R, so
// it costs a node the same as any other. It reveals the private key, which the scenario's seed does anyway.

// SignedSubmission is the transfer of the submission with Index, from the funded account SenderAccount.
type SignedSubmission struct {
	transfer.Transfer
	Index, SenderAccount int
}

// SignTransfers sets the signatures of batch. They depend only on each element. It is fastest if the indexes ascend in small steps.
func (b *AddressBook) SignTransfers(chainID chain.Hash, batch []SignedSubmission) {
	nonces, points := make([]edwards25519.Scalar, len(batch)), make([]edwards25519.Point, len(batch))
	seed := deriveSeed(b.workload.Seed, "nonce", 0)
	firstNonce, generator := reduceScalar(sha512.Sum512(seed[:])), edwards25519.NewGeneratorPoint()
	for position := range batch {
		var index [64]byte
		binary.LittleEndian.PutUint64(index[:], uint64(batch[position].Index))
		nonces[position].Add(firstNonce, reduceScalar(index))
		const maxStep = 32
		step := batch[position].Index - batch[max(0, position-1)].Index
		if step < 1 || step > maxStep {
			points[position].ScalarBaseMult(&nonces[position])
			continue
		}
		for points[position].Set(&points[position-1]); step > 0; step-- {
			points[position].Add(&points[position], generator)
		}
	}
	ids, encodedPoints := make([]chain.Hash, len(batch)), encodePoints(points)
	transfer.ComputeIDs(ids, chainID, func(position int) *transfer.Transfer { return &batch[position].Transfer })
	var message transfer.SigningMessage
	preimage := make([]byte, 0, 2*32+len(message))
	for position := range batch {
		signed := &batch[position]
		accountSeed := b.workload.deriveAccountSeed(signed.SenderAccount)
		expanded := sha512.Sum512(accountSeed[:])
		secret, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]) // Only another length is an error.
		signed.FillSignatureCheck(ids[position], &message)
		challenge := reduceScalar(sha512.Sum512(append(append(append(preimage, encodedPoints[position][:]...), signed.Sender[:]...), message[:]...)))
		copy(signed.Signature[:32], encodedPoints[position][:])
		copy(signed.Signature[32:], challenge.MultiplyAdd(challenge, secret, &nonces[position]).Bytes())
	}
}

func reduceScalar(wide [64]byte) *edwards25519.Scalar {
	reduced, _ := edwards25519.NewScalar().SetUniformBytes(wide[:]) // Only another length is an error.
	return reduced
}

// encodePoints is Point.Bytes for each of points, with one field inversion for all.
func encodePoints(points []edwards25519.Point) [][32]byte {
	// products[i] is the product of the Z coordinates before i.
	products, encoded := make([]field.Element, len(points)), make([][32]byte, len(points))
	product := new(field.Element).One()
	for index := range points {
		_, _, z, _ := points[index].ExtendedCoordinates()
		products[index].Set(product)
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	for index := len(points) - 1; index >= 0; index-- {
		x, y, z, _ := points[index].ExtendedCoordinates()
		zInverse := new(field.Element).Multiply(inverse, &products[index])
		inverse.Multiply(inverse, z)
		copy(encoded[index][:], y.Multiply(y, zInverse).Bytes())
		encoded[index][31] |= byte(x.Multiply(x, zInverse).IsNegative() << 7)
	}
	return encoded
}
