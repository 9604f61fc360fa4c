package adversary

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// endorsedConfirmations signs, with the key of the first accomplice, a shared-body confirmation
// whose previous unit does not cover the creator's entry in the proposal: that entry is a later
// unit, or faulty. Only an equivocator can sign one, so admission would refuse it before any rule
// is evaluated. The attacker therefore has it endorsed as its tip, and sends it with that proof.
type endorsedConfirmations struct {
	passive
	*Attacker
	creator chain.ValidatorIndex
	graph   *dag.DAG
	// unit, tips and collector belong to graph. unit is nil until it is signed.
	unit      *dag.Candidate
	tips      wire.TipSet
	collector *admission.Collector
	nextAt    time.Duration
}

func newEndorsedConfirmations(attacker *Attacker) attack {
	creator := attacker.config.Index
	for accomplice := range attacker.config.Accomplices {
		creator = min(creator, accomplice)
	}
	return &endorsedConfirmations{Attacker: attacker, creator: creator}
}

func (e *endorsedConfirmations) interceptReceive(peer transport.PeerID, encoded []byte) bool {
	if encoded[0] != wire.KindEndorsement || e.unit == nil {
		return false
	}
	_, message, _ := wire.Decode(e.config.Network, encoded)
	endorsement, isEndorsement := message.(*wire.Endorsement)
	if isEndorsement && endorsement.Digest == e.collector.Digest {
		e.collector.Add(chain.ValidatorIndex(peer), endorsement.Signature)
	}
	return false
}

func (e *endorsedConfirmations) advanceAttack() {
	if graph := e.getDAG(); graph != e.graph {
		e.graph, e.unit = graph, nil
	}
	if e.graph.Start.Standings[e.creator].Banned || !e.isDue(&e.nextAt, floodInterval) {
		return
	}
	ownProposal := findLastProposal(e.graph.GetChain(e.config.Index))
	switch {
	case e.unit == nil:
		e.signConfirmation()
	case e.collector.GetQuorum() == nil:
		e.sendToTargets(e.encodeMessage(e.signTipRequest(e.tips)))
	case ownProposal != nil:
		header := &e.unit.Header
		proof := &wire.TipProof{Set: e.tips, Endorsements: e.collector.GetQuorum(), Branches: []wire.Branch{{
			Equivocator: e.creator, FirstSequence: header.Sequence, Previous: header.Previous,
			BodyHashes: []chain.Hash{header.Body.Hash},
		}}}
		batch := append(wire.Batch{{Proof: proof}}, toBatch(e.unit, e.getCandidate(ownProposal))...)
		e.sendToTargets(e.encodeMessage(&wire.Proposal{Batch: batch}))
	}
}

func findLastProposal(units []*dag.Unit) *dag.Unit {
	for _, unit := range slices.Backward(units) {
		if unit.Body.Phase == chain.PhaseProposal {
			return unit
		}
	}
	return nil
}

// signConfirmation sets e.unit, if the creator has a unit that the latest proposal cites or marks faulty.
func (e *endorsedConfirmations) signConfirmation() {
	proposal, latest := findLastProposal(e.graph.GetUnits()), e.graph.GetLatest(e.creator)
	if proposal == nil || proposal.Creator == e.creator || latest == nil {
		return
	}
	switch proposal.Panorama.GetEntries()[e.creator] {
	case dag.None:
		return
	case dag.Faulty:
		template := chain.Header{Body: latest.Body, Creator: e.creator, Sequence: latest.Sequence + 1,
			Previous: latest.ID}
		e.unit = e.forgeConfirmation(template, proposal, proposal.Vote, nil)
	default:
		sibling := e.graph.GetCited(proposal.Panorama, e.creator).Header
		e.unit = e.forgeConfirmation(sibling, proposal, proposal.Vote, nil)
		evidence := chain.NewEvidence(sibling, e.unit.Header)
		e.sendToTargets(e.encodeMessage(&wire.Units{Batch: wire.Batch{{Evidence: evidence}}}))
	}
	e.tips = wire.TipSet{
		Signer: e.config.Index, Page: wire.GetTipPage(e.unit.Header.Sequence),
		Tips: []wire.Tip{{Equivocator: e.creator, UnitID: e.unit.Header.ID}},
	}
	e.collector = admission.NewCollector(e.graph.Validators, e.tips.ComputeDigest(e.graph.Start.ID))
}
