package admission

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Collector gathers endorsements of one digest until they form a quorum.
type Collector struct {
	Digest chain.Hash

	validators *chain.ValidatorSet
	signatures chain.QuorumSignatures
	weight     chain.Weight
}

// NewCollector returns an empty collector.
func NewCollector(validators *chain.ValidatorSet, digest chain.Hash) *Collector {
	return &Collector{Digest: digest, validators: validators}
}

func (c *Collector) findSigner(signer chain.ValidatorIndex) (int, bool) {
	return slices.BinarySearchFunc(c.signatures, signer, func(signature chain.ValidatorSignature, target chain.ValidatorIndex) int {
		return cmp.Compare(signature.Signer, target)
	})
}

// NeedsSigner reports whether the collector is incomplete and lacks the endorsement of signer.
func (c *Collector) NeedsSigner(signer chain.ValidatorIndex) bool {
	_, found := c.findSigner(signer)
	return !found && !c.validators.IsQuorum(c.weight)
}

// Add stores a verified endorsement if it is needed.
func (c *Collector) Add(signer chain.ValidatorIndex, signature chain.Signature) {
	if c.NeedsSigner(signer) {
		index, _ := c.findSigner(signer)
		c.signatures = slices.Insert(c.signatures, index, chain.ValidatorSignature{Signer: signer, Signature: signature})
		c.weight += c.validators.Weights[signer]
	}
}

// GetQuorum returns the endorsements, or nil if they are not a quorum yet.
func (c *Collector) GetQuorum() chain.QuorumSignatures {
	if !c.validators.IsQuorum(c.weight) {
		return nil
	}
	return c.signatures
}
