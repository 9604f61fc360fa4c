// Package testkit provides deterministic, cheap replacements for the signature
// scheme and the application, for tests and the simulator. It is never linked
// into the node.
package testkit

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Signer is a fake chain.Signer. Its signatures bind the key and the message,
// but anyone can compute them.
type Signer struct{ PublicKey chain.PublicKey }

// NewSigner returns the signer of validator index in every network of NewNetwork.
// An index beyond the validator set gives an observer's key.
func NewSigner(index int) *Signer {
	return &Signer{PublicKey: sha256.Sum256(binary.BigEndian.AppendUint64([]byte("testkit key"), uint64(index)))}
}

// Sign implements chain.Signer.
func (s *Signer) Sign(message []byte) chain.Signature { return computeSignature(&s.PublicKey, message) }

// computeSignature returns a key prefix, the checksum of message and message folded to 44 bytes.
func computeSignature(key *chain.PublicKey, message []byte) (signature chain.Signature) {
	copy(signature[:16], key[:])
	binary.BigEndian.PutUint32(signature[16:], crc32.ChecksumIEEE(message))
	folded := signature[20:]
	for index, value := range message[copy(folded, message):] {
		folded[index%len(folded)] ^= value
	}
	return signature
}

// Verifier is the chain.Verifier for the signatures of Signer.
type Verifier struct{}

// VerifyAll implements chain.Verifier.
func (Verifier) VerifyAll(checks []chain.SignatureCheck) bool {
	for _, check := range checks {
		if *check.Signature != computeSignature(check.Key, check.Message) {
			return false
		}
	}
	return true
}

// NewNetwork returns a network with one validator per weight, and their signers.
// It panics if weights or parameters are invalid.
func NewNetwork(weights []chain.Weight, parameters chain.Parameters) (*chain.Network, []*Signer) {
	signers, keys := make([]*Signer, len(weights)), make([]chain.PublicKey, len(weights))
	var encodedWeights []byte
	for index, weight := range weights {
		signers[index] = NewSigner(index)
		keys[index] = signers[index].PublicKey
		encodedWeights = binary.BigEndian.AppendUint64(encodedWeights, uint64(weight))
	}
	validators, err := chain.NewValidatorSet(keys, weights)
	if err == nil {
		err = parameters.Validate()
	}
	if err != nil {
		panic(err)
	}
	return &chain.Network{ChainID: chain.HashParts(chain.DomainGenesis, encodedWeights), Validators: validators, Parameters: parameters}, signers
}
