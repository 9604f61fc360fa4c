package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// bloatedUnits signs the largest valid units of each round: a confirmation with the longest
// attestation, and a witness with a panorama of its own. They vote for the proposal's parent, so
// they count toward the next leader's quorum but not toward the proposal's summit. It never leads.
type bloatedUnits struct {
	passive
	*Attacker
	signer proposalSigner
}

func newBloatedUnits(attacker *Attacker) attack { return &bloatedUnits{Attacker: attacker} }

func (b *bloatedUnits) advanceAttack() { b.signer.signNewProposals(b.Attacker, b.signUnits) }

func (b *bloatedUnits) signUnits(proposal *dag.Unit, previous *chain.Header) []*dag.Candidate {
	template := chain.Header{
		Body: previous.Body, Creator: previous.Creator, Sequence: previous.Sequence + 1, Previous: previous.ID,
	}
	attestation, salt := make([]byte, b.config.Network.Validators.GetMaxAttestationSize()), b.generateHash()
	copy(attestation, salt[:])
	confirmation := b.forgeConfirmation(template, proposal, proposal.Panorama.Majority, attestation)
	citations, body := copyView(b.getDAG(), proposal.Panorama), *confirmation.Header.Body
	citations.citeHeader(&proposal.Header)
	citations.citeHeader(&confirmation.Header)
	body.Phase = chain.PhaseWitness
	return []*dag.Candidate{confirmation, b.forgeUnit(b.config.Index, citations, body)}
}
