package adversary

import (
	"bytes"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// falseAttestations confirms every proposal on time and never equivocates, so it counts in every
// summit. But its attestations are malformed or false, so it counts in no summit proof. Colluders
// derive the same attestation from the proposal. It never leads.
type falseAttestations struct {
	passive
	*Attacker
	signer proposalSigner
}

func newFalseAttestations(attacker *Attacker) attack { return &falseAttestations{Attacker: attacker} }

func (f *falseAttestations) advanceAttack() {
	f.signer.signNewProposals(f.Attacker, func(proposal *dag.Unit, previous *chain.Header) []*dag.Candidate {
		template := chain.Header{
			Body: previous.Body, Creator: previous.Creator, Sequence: previous.Sequence + 1, Previous: previous.ID,
		}
		attestation := claimDeepestSummit(f.config.Network.Validators, proposal.Vote.ID, proposal.ID)
		if proposal.ID[0]%4 == 0 {
			attestation = attestation[:len(attestation)-1]
		}
		return []*dag.Candidate{f.forgeConfirmation(template, proposal, proposal.Vote, attestation)}
	})
}

// claimDeepestSummit returns an attestation that all validators are in every level of a summit.
func claimDeepestSummit(validators *chain.ValidatorSet, blockID, commitHash chain.Hash) []byte {
	return chain.Attestation{{
		BlockID: blockID, CommitHash: commitHash, LevelCount: chain.MaxLevelCount, Quorum: validators.TotalWeight,
		Members: bytes.Repeat([]byte{0xff}, (validators.Len()+7)/8),
	}}.Append(nil)
}
