package adversary

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// The response delay doubles within these limits, and so stays below three times the last one.
const minResponseDelay, maxResponseDelay = 50 * time.Millisecond, 2500 * time.Millisecond

// singleUnitResponses responds late and with one unit to each unit request. It attracts the next
// request by repeating its old proposals behind a unit that seems to cite a fork.
type singleUnitResponses struct {
	passive
	*Attacker
	responseDelays map[transport.PeerID]time.Duration
	// awaitedRounds has the round of the last repeated proposal.
	awaitedRounds map[transport.PeerID]chain.Round
}

func newSingleUnitResponses(attacker *Attacker) attack {
	return &singleUnitResponses{
		Attacker: attacker, responseDelays: map[transport.PeerID]time.Duration{}, awaitedRounds: map[transport.PeerID]chain.Round{},
	}
}

func (s *singleUnitResponses) buildBatch(units ...*dag.Unit) (batch wire.Batch) {
	for _, unit := range units {
		batch = append(batch, wire.Item{Unit: s.getCandidate(unit)})
	}
	return batch
}

func (s *singleUnitResponses) scheduleMessage(delay time.Duration, peer transport.PeerID, message wire.Message) {
	s.delayed = append(s.delayed, delayedMessage{s.now + delay, peer, s.encodeMessage(message)})
}

func (s *singleUnitResponses) interceptReceive(peer transport.PeerID, encoded []byte) bool {
	if encoded[0] != wire.KindUnitRequest {
		return false
	}
	graph := s.getDAG()
	era, message, err := wire.Decode(s.config.Network, encoded)
	if err != nil || era != graph.Start.Era || message.(*wire.UnitRequest).OwnUnitCount != 0 {
		return false
	}
	missing := slices.DeleteFunc(slices.Clone(graph.GetUnits()), func(unit *dag.Unit) bool {
		return graph.IsFaulty(unit.Creator) || unit.GetEntry() <= message.(*wire.UnitRequest).Have[unit.Creator]
	})
	s.responseDelays[peer] = min(max(2*s.responseDelays[peer], minResponseDelay), maxResponseDelay)
	if len(missing) != 0 && missing[0].Body.Round >= s.awaitedRounds[peer]+2 {
		missing = s.repeatProposal(peer, missing)
	}
	s.config.Stats.countAction(s.behavior)
	s.scheduleMessage(s.responseDelays[peer], peer, &wire.UnitResponse{Batch: s.buildBatch(missing[:min(1, len(missing))]...)})
	return true
}

// repeatProposal sends the units of missing up to the attacker's next proposal as first leader, and then that
// proposal again, after a later unit whose unsigned citations are wrong. It returns the remaining units.
func (s *singleUnitResponses) repeatProposal(peer transport.PeerID, missing []*dag.Unit) []*dag.Unit {
	graph := s.getDAG()
	leaders := schedule.New(s.config.Network, graph.Start)
	proposals := slices.DeleteFunc(slices.Clone(graph.GetChain(s.config.Index)), func(unit *dag.Unit) bool {
		return unit.Body.Phase != chain.PhaseProposal || leaders.GetLeaders(unit.Body.Round)[0] != s.config.Index
	})
	index := slices.IndexFunc(missing, func(unit *dag.Unit) bool { return slices.Contains(proposals, unit) })
	if index < 0 || index+3 > wire.MaxBatchBodies {
		return missing
	}
	ambiguous := s.buildBatch(proposals[len(proposals)-1])
	ambiguous[0].Unit.Citations = &dag.Citations{Entries: make([]dag.Entry, graph.Validators.Len())}
	// A bundle that ends in an old proposal is not held back as early.
	s.scheduleMessage(0, peer, &wire.Proposal{Batch: slices.Concat(s.buildBatch(missing[:index+1]...), ambiguous, s.buildBatch(proposals[0]))})
	s.scheduleMessage(s.responseDelays[peer]/2, peer, &wire.Proposal{Batch: slices.Concat(ambiguous, s.buildBatch(missing[index]))})
	s.awaitedRounds[peer] = missing[index].Body.Round
	return missing[index+1:]
}
