package chain

// MaxAttestationSize bounds the attestation of a shared-body confirmation in every validator set.
const MaxAttestationSize = 1536

// GetMaxAttestationSize returns the size of MaxLevelCount claims, which is the longest attestation
// that a node of this set accepts from a peer. It is at most MaxAttestationSize.
func (s *ValidatorSet) GetMaxAttestationSize() int {
	const fixedClaimSize = 2*len(Hash{}) + 1 + 8
	return MaxLevelCount * (fixedClaimSize + (s.Len()+7)/8)
}

// HashConfirmation returns the PanoramaHash field of a shared-body confirmation of the proposal
// whose unit id is proposalID. attestation may be empty, and its content never affects validity.
func HashConfirmation(proposalID Hash, attestation []byte) Hash {
	return HashParts(DomainConfirmation, proposalID[:], attestation)
}
