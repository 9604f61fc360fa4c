package adversary

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/naivedag"
)

// invalidConfirmations withholds some of its units, so that its entry in a proposal is below its
// previous unit. It then sends, instead of its next unit, a shared-body confirmation that would be
// valid on the base of that proposal but is not on the derived panorama: the proposal does not cover
// the previous unit's panorama, or the previous vote changes the majority block.
type invalidConfirmations struct {
	passive
	*Attacker
	lastUnit *dag.Unit
	// replacement is sent instead of lastUnit, and may be nil.
	replacement []byte
	isWithheld  bool
}

func newInvalidConfirmations(attacker *Attacker) attack {
	return &invalidConfirmations{Attacker: attacker}
}

func (i *invalidConfirmations) interceptSend(peer transport.PeerID, encoded []byte) bool {
	own := i.getDAG().GetLatest(i.config.Index)
	if encoded[0] != wire.KindUnits || own == nil {
		return false
	}
	// A replacement is a fork, so it would get the attacker disconnected before its first behavior has acted.
	if first := i.config.Behaviors[0]; first != "invalid_confirmations" && i.config.Stats.GetActionCount(first) == 0 {
		return false
	}
	if own != i.lastUnit {
		i.lastUnit, i.replacement, i.isWithheld = own, i.buildReplacement(own), i.random.IntN(3) == 0
	}
	if i.replacement != nil {
		i.transmitMessage(peer, i.replacement)
	}
	return i.replacement != nil || i.isWithheld
}

// buildReplacement returns a message with the unit before own and an invalid sibling of own, or nil if there is none.
func (i *invalidConfirmations) buildReplacement(own *dag.Unit) []byte {
	graph, previous := i.getDAG(), own.PreviousUnit
	if previous == nil {
		return nil
	}
	template := own.Header
	template.Body = previous.Body
	units := graph.GetUnits()
	for _, proposal := range slices.Backward(units[max(0, len(units)-4*graph.Validators.Len()):]) {
		if proposal.Body.Phase != chain.PhaseProposal || proposal.Creator == own.Creator ||
			proposal.Body.Round <= previous.Body.Round {
			continue
		}
		derived := naivedag.DerivePanorama(graph, proposal, own.Creator, previous)
		for _, vote := range []*dag.Block{proposal.Vote, graph.GetBase(proposal).Majority} {
			sibling := i.forgeConfirmation(template, proposal, vote, nil)
			rule := naivedag.FindViolation(graph, derived, own.Creator, sibling.Header.Body)
			if rule == "V1" || rule == "V3" {
				return encodeUnits(i.getCandidate(previous), sibling)
			}
		}
	}
	return nil
}
