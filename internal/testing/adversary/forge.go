package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

// view is a panorama under construction. It may cite units that no DAG holds.
type view struct {
	entries []dag.Entry
	ids     []*chain.Hash
}

func newView(count int) view { return view{make([]dag.Entry, count), make([]*chain.Hash, count)} }

// copyView returns the citations of panorama, in graph.
func copyView(graph *dag.DAG, panorama *dag.Panorama) view {
	copied := newView(len(panorama.GetEntries()))
	for index, entry := range panorama.GetEntries() {
		copied.entries[index] = entry
		if unit := graph.GetCited(panorama, chain.ValidatorIndex(index)); unit != nil {
			copied.ids[index] = &unit.ID
		}
	}
	return copied
}

func (v view) citeHeader(header *chain.Header) {
	v.entries[header.Creator], v.ids[header.Creator] = dag.Entry(header.Sequence+1), &header.ID
}

func (v view) markFaulty(validator chain.ValidatorIndex) {
	v.entries[validator], v.ids[validator] = dag.Faulty, nil
}

// forgeUnit signs the unit of creator that follows its own entry in citations. body supplies the other fields.
func (a *Attacker) forgeUnit(creator chain.ValidatorIndex, citations view, body chain.HeaderBody) *dag.Candidate {
	unit := &dag.Candidate{
		Header:    chain.Header{Body: &body, Creator: creator, Sequence: uint32(citations.entries[creator])},
		Citations: &dag.Citations{Entries: citations.entries},
	}
	var hasher dag.PanoramaHasher
	hasher.Reset()
	for index, id := range citations.ids {
		validator := chain.ValidatorIndex(index)
		if id == nil {
			hasher.AddEmpty(citations.entries[index])
			continue
		}
		hasher.AddUnit(id)
		if validator == creator {
			unit.Header.Previous = *id
		}
		if validator == a.config.Index || a.config.Accomplices[validator] != nil {
			unit.Citations.IDs = append(unit.Citations.IDs, dag.ExplicitID{Validator: validator, ID: *id})
		}
	}
	body.PanoramaHash = hasher.ComputeHash()
	a.signUnit(unit)
	return unit
}

func (a *Attacker) getSigner(validator chain.ValidatorIndex) chain.Signer {
	if validator == a.config.Index {
		return a.config.Signer
	}
	return a.config.Accomplices[validator]
}

func (a *Attacker) signTipRequest(set wire.TipSet) *wire.TipRequest {
	return &wire.TipRequest{Sets: []wire.SignedTips{wire.SignTips(set, a.getDAG().Start.ID, a.getSigner(set.Signer))}}
}

func (a *Attacker) signUnit(unit *dag.Candidate) {
	signer := a.getSigner(unit.Header.Creator)
	unit.Header.Body.Seal(a.config.Network.ChainID)
	unit.Header.Sign(signer)
}

// forkUnit returns a valid sibling of original. No rule can check a commit hash, so it varies that.
func (a *Attacker) forkUnit(original *dag.Candidate) *dag.Candidate {
	fork := *original
	fork.Header.Body = new(*original.Header.Body)
	fork.Header.Body.CommitHash = a.generateHash()
	a.signUnit(&fork)
	a.config.Stats.ForksSigned.Add(1)
	return &fork
}

// getCandidate returns the wire form of a unit in the replica's DAG.
func (a *Attacker) getCandidate(unit *dag.Unit) *dag.Candidate {
	graph := a.getDAG()
	return graph.GetCandidate(unit, graph.GetCitations(unit.Panorama))
}

func toBatch(units ...*dag.Candidate) wire.Batch {
	batch := make(wire.Batch, len(units))
	for index, unit := range units {
		batch[index].Unit = unit
	}
	return batch
}

// encodeUnits returns an unsolicited message with units of one era.
func encodeUnits(units ...*dag.Candidate) []byte {
	return wire.Encode(units[0].Header.Body.Era, &wire.Units{Batch: toBatch(units...)})
}

// isOwnProposal reports whether the replica sends message to broadcast its own proposal.
func (a *Attacker) isOwnProposal(message []byte) bool {
	if message[0] != wire.KindShard {
		return message[0] == wire.KindProposal
	}
	shard, err := broadcast.DecodeShard(a.config.Network, message)
	return err == nil && shard.Key.Leader == a.config.Index && !shard.Key.IsPart
}

// revealsOwnUnits reports whether message can carry the replica's own units.
func (a *Attacker) revealsOwnUnits(message []byte) bool {
	return message[0] == wire.KindUnits || message[0] == wire.KindUnitResponse || a.isOwnProposal(message)
}

// forgeConfirmation signs a shared-body confirmation of proposal with vote and attestation, whatever
// the rules say. template supplies the creator, the sequence, the previous unit and the finalized block.
func (a *Attacker) forgeConfirmation(template chain.Header, proposal *dag.Unit, vote *dag.Block,
	attestation []byte) *dag.Candidate {
	graph, body := a.getDAG(), *template.Body
	body.Round, body.Phase, body.HasBlock, body.Vote = proposal.Body.Round, chain.PhaseConfirmation, false, vote.ID
	body.PanoramaHash, template.Body = chain.HashConfirmation(proposal.ID, attestation), &body
	unit := &dag.Candidate{Header: template, Citations: graph.GetCitations(graph.GetBase(proposal)),
		Attestation: attestation}
	a.signUnit(unit)
	return unit
}
