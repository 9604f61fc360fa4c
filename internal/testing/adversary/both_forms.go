package adversary

import "github.com/bulrush-network/bulrush/internal/consensus/dag"

// bothForms signs each of its shared-body confirmations again, in the explicit form and with
// another attestation, and shows each node one of the two. All three have one panorama and one vote.
type bothForms struct {
	passive
	*Attacker
	lastUnit *dag.Unit
	fallback haltFallback
}

func newBothForms(attacker *Attacker) attack { return &bothForms{Attacker: attacker} }

func (b *bothForms) advanceAttack() {
	if b.lastUnit != nil {
		b.fallback.sendForks(b.Attacker)
	}
	graph := b.getDAG()
	own := graph.GetLatest(b.config.Index)
	if own == nil || own == b.lastUnit || own.Proposal == nil {
		return
	}
	b.lastUnit = own
	attestation := b.generateHash()
	variants := []*dag.Candidate{
		b.forgeUnit(own.Creator, copyView(graph, graph.GetExactPanorama(own)), *own.Body),
		b.forgeConfirmation(own.Header, own.Proposal, own.Vote, attestation[:]),
	}
	for _, variant := range variants {
		variant.Window = graph.GetSentCertificate(own)
	}
	b.config.Stats.ForksScheduled.Add(uint64(len(variants)))
	b.config.Stats.ForksSigned.Add(uint64(len(variants)))
	for index, peer := range b.listTargets() {
		b.sendFork(peer, variants[index%len(variants)])
	}
}
