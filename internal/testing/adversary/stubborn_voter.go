package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// stubbornVoter keeps rounds moving without equivocating, but helps as little as
// it can. It never leads or advances finalized, signs false commit hashes, votes
// at random for the proposal or its parent, and adds a witness to each round so
// that no other unit shares its panoramas.
type stubbornVoter struct {
	passive
	*Attacker
	signer proposalSigner
}

func newStubbornVoter(attacker *Attacker) attack { return &stubbornVoter{Attacker: attacker} }

func (v *stubbornVoter) advanceAttack() { v.signer.signNewProposals(v.Attacker, v.extendProposal) }

// extendProposal signs two units on top of proposal.
func (v *stubbornVoter) extendProposal(proposal *dag.Unit, previous *chain.Header) []*dag.Candidate {
	body := *previous.Body
	body.Round, body.HasBlock, body.CommitHash = proposal.Body.Round, false, v.generateHash()
	body.Vote = []*dag.Block{proposal.Vote, proposal.Panorama.Majority}[v.random.IntN(2)].ID
	var units []*dag.Candidate
	for _, body.Phase = range []chain.Phase{chain.PhaseConfirmation, chain.PhaseWitness} {
		citations := copyView(v.getDAG(), proposal.Panorama)
		citations.citeHeader(&proposal.Header)
		citations.citeHeader(previous)
		units = append(units, v.forgeUnit(v.config.Index, citations, body))
		previous = &units[len(units)-1].Header
	}
	return units
}
