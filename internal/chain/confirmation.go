package chain

// MaxAttestationSize limits the attestation of a shared-body confirmation.
const MaxAttestationSize = 1536

// HashConfirmation returns the PanoramaHash field of a shared-body confirmation of the proposal
// whose unit id is proposalID. attestation may be empty, and its content never affects validity.
func HashConfirmation(proposalID Hash, attestation []byte) Hash {
	return HashParts(DomainConfirmation, proposalID[:], attestation)
}
