package adversary

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// equivocator is the validator that forks in these tests.
const equivocator chain.ValidatorIndex = 3

// newForkScript returns a core that has accepted round 0, and two forks of the equivocator in round 1.
func newForkScript(t *testing.T, isSigning bool) (s *script, firstRound []*scriptedUnit, first, second *scriptedUnit) {
	t.Helper()
	s = newScript(t, chain.NetworkThreshold, isSigning, 10, 10, 10, 10, 1)
	firstRound = s.signFirstRound()
	s.deliverUnits(firstRound...)
	genesis := s.start.Commit.BlockID
	return s, firstRound, s.signWitness(equivocator, 1, genesis, firstRound...), s.signWitness(equivocator, 1, genesis, firstRound...)
}

func (s *script) requirePenalty(rule string) {
	s.t.Helper()
	if len(s.output.Penalties) != 1 || !strings.Contains(s.output.Penalties[0].Cause.Error(), rule) {
		s.t.Fatalf("penalties are %v, expected one for %s", s.output.Penalties, rule)
	}
}

func (s *script) requireOneRecord() {
	s.t.Helper()
	s.stallRound()
	if len(s.output.Evidence) != 1 || s.output.Evidence[0].GetValidator() != equivocator || len(s.output.Penalties) != 0 {
		s.t.Fatalf("%d records and penalties %v, expected one record against validator %d and no penalty", len(s.output.Evidence), s.output.Penalties, equivocator)
	}
}

func TestForkIsAdmittedOnlyBelowEndorsedTip(t *testing.T) {
	s, firstRound, first, second := newForkScript(t, false)
	dependent := s.signWitness(0, 1, first.Header.Body.Vote, append(firstRound, second)...)
	s.deliverUnits(first, second, dependent)
	s.respondToRequest(listItems(second, dependent)...)
	s.requireAccepted(false, second, dependent)

	third := s.signWitness(equivocator, 1, first.Header.Body.Vote, firstRound...)
	s.respondToRequest(append(wire.Batch{s.signProof(second)}, listItems(third, second, dependent)...)...)
	s.requireAccepted(true, first, second, dependent)
	s.requireAccepted(false, third)
	s.requireOneRecord()
}

func TestUnitThatSwitchesForksWithoutMarkingFaultyIsInvalid(t *testing.T) {
	s, firstRound, first, second := newForkScript(t, false)
	vote := first.Header.Body.Vote
	citingFirst, other := s.signWitness(0, 1, vote, append(firstRound, first)...), s.signWitness(1, 1, vote, firstRound...)
	switching := s.signWitness(0, 2, vote, citingFirst, other, second)
	s.deliverUnits(first, citingFirst, other, second)
	s.respondToRequest(append(wire.Batch{s.signProof(second)}, listItems(second, switching)...)...)
	s.requireAccepted(true, citingFirst, second)
	s.requireAccepted(false, switching)
	s.requirePenalty("rule V1")
}

func TestSecondChildWithAnotherSequenceIsInvalid(t *testing.T) {
	s, _, first, second := newForkScript(t, false)
	second.Header.Sequence++
	s.signUnit(second.Candidate)
	s.deliverUnits(first, second)
	s.requireAccepted(true, first)
	s.requireAccepted(false, second)
	s.requirePenalty("rule V0")
}

func TestBlockOnLastBlockOfEraIsInvalid(t *testing.T) {
	s := newScript(t, chain.NetworkThreshold, false, 10, 10, 10, 10, 1)
	creators, lastRound, units := []chain.ValidatorIndex{0, 1, 2, 3}, s.network.Parameters.EraRounds, s.signFirstRound()
	for round := chain.Round(1); round < lastRound; round++ {
		s.deliverUnits(units...)
		units = s.signRound(creators, round, s.start.Commit.BlockID, units...)
	}
	last := s.signProposal(0, lastRound, nil, units...)
	votes := s.signRound(creators, lastRound, last.Block.ID, last)
	extension := s.signProposal(1, lastRound+1, last.Block, votes...)
	s.deliverUnits(slices.Concat(units, []*scriptedUnit{last}, votes, []*scriptedUnit{extension})...)
	s.requireAccepted(true, votes...)
	s.requireAccepted(false, extension)
	s.requirePenalty("rule V3")
}

func TestReplayedOrSwappedEvidenceGivesOneRecord(t *testing.T) {
	s, firstRound, first, second := newForkScript(t, false)
	third := s.signWitness(equivocator, 1, first.Header.Body.Vote, firstRound...)
	for index, pair := range [][2]*scriptedUnit{{first, second}, {first, second}, {second, first}, {third, first}} {
		evidence := &chain.Evidence{First: &pair[0].Header, Second: &pair[1].Header}
		s.deliverMessage(chain.ValidatorIndex(index%3), &wire.Units{Batch: wire.Batch{{Evidence: evidence}}})
	}
	s.requireOneRecord()
}

func TestCompactCitationResolvesAfterSiblingArrives(t *testing.T) {
	s, firstRound, first, second := newForkScript(t, false)
	citing := s.signWitness(0, 1, first.Header.Body.Vote, append(firstRound, first)...)
	citing.Citations.IDs = nil
	s.deliverUnits(first, second)
	s.respondToRequest(append(wire.Batch{s.signProof(second)}, listItems(second, citing)...)...)
	s.requireAccepted(true, second, citing)
	graph := s.core.GetDAG()
	if cited := graph.GetCited(graph.GetLatest(0).Panorama, equivocator); cited.ID != first.Header.ID {
		t.Fatalf("the citation resolves to %s, expected %s", cited.ID, first.Header.ID)
	}
}

// floodPendingSet sends far-future units of creator until they exceed its budget several times.
func (s *script) floodPendingSet(creator chain.ValidatorIndex) {
	s.t.Helper()
	for sequence := range dag.Entry(2000) {
		// This rate is within the work budget.
		s.now += time.Millisecond
		citations := s.joinViews(nil)
		citations.entries[creator], citations.ids[creator] = 1000+sequence, new(s.generateHash())
		s.deliverUnits(s.signView(creator, 1_000_000, chain.PhaseWitness, s.start.Commit.BlockID, citations))
	}
	if size := s.core.GetValidatorView(creator).PendingBytes; size > admission.MaxPendingBytes || size < admission.MaxPendingBytes*3/4 {
		s.t.Fatalf("%d bytes are pending, expected 75%% to 100%% of %d", size, admission.MaxPendingBytes)
	}
}

func TestFullPendingSetStillAcceptsDependencies(t *testing.T) {
	s := newScript(t, chain.NetworkThreshold, false, 10, 10, 10, 10, 1)
	firstRound := s.signFirstRound()
	s.floodPendingSet(equivocator)
	dependent := s.signWitness(equivocator, 1, s.start.Commit.BlockID, firstRound...)
	s.deliverUnits(dependent)
	s.requireAccepted(false, dependent)
	s.deliverUnits(firstRound...)
	s.requireAccepted(true, dependent)
}

func TestFullPendingSetStillDetectsPendingForks(t *testing.T) {
	s := newScript(t, chain.NetworkThreshold, false, 10, 10, 10, 10, 1)
	firstRound := s.signFirstRound()
	s.floodPendingSet(equivocator)
	s.deliverUnits(s.signRound([]chain.ValidatorIndex{equivocator, equivocator}, 1, s.start.Commit.BlockID, firstRound...)...)
	s.requireOneRecord()
}

func TestOneTipPerSignerIsEndorsedAcrossRestart(t *testing.T) {
	s, _, first, second := newForkScript(t, true)
	isEndorsed := func(tip *scriptedUnit) bool {
		s.deliverMessage(1, &wire.Units{Batch: wire.Batch{{Evidence: chain.NewEvidence(first.Header, second.Header)}}})
		set := wire.TipSet{Signer: 1, Page: 1, Tips: []wire.Tip{{Equivocator: equivocator, UnitID: tip.Header.ID}}}
		return containsKind(s.deliverMessage(1, s.signTipRequest(set)), wire.KindEndorsement)
	}
	if !isEndorsed(first) || isEndorsed(second) {
		t.Fatal("expected an endorsement of the first tip only")
	}
	if s.startCore(chain.NetworkThreshold, true); isEndorsed(second) || !isEndorsed(first) {
		t.Fatal("after the restart, expected an endorsement of the first tip only")
	}
}

func TestStaleProposalDoesNotChangeVoteAfterSummit(t *testing.T) {
	s := newScript(t, chain.NetworkThreshold, true, 10, 10, 10, 10, 1)
	voters, firstRound := []chain.ValidatorIndex{0, 1, 2}, s.signFirstRound()
	proposal, stale := s.signProposal(0, 1, nil, firstRound...), s.signProposal(3, 1, nil, firstRound...)
	s.deliverUnits(append(firstRound, proposal)...)
	units := []*scriptedUnit{proposal}
	for round := chain.Round(1); round <= 7; round++ {
		if round == 5 {
			if !slices.Equal(s.executed, []chain.Hash{proposal.Block.ID}) {
				t.Fatalf("executed blocks are %v, expected %s", s.executed, proposal.Block.ID)
			}
			s.deliverMessage(3, &wire.Proposal{Batch: listItems(stale)})
		}
		if graph := s.core.GetDAG(); round > 1 {
			own := graph.GetLatest(s.self)
			units = append(units, &scriptedUnit{graph.GetCandidate(own, nil), copyView(graph, own.Panorama)})
		}
		units = s.signRound(voters, round, proposal.Block.ID, units...)
		s.deliverUnits(units...)
		s.now += time.Second
		s.advanceCore()
	}
	s.requireAccepted(true, stale)
	own := s.core.GetDAG().GetLatest(s.self)
	if own.Body.Round < 5 || own.Panorama.GetEntries()[3] != 2 || own.Vote.ListAbove(0)[0].ID != proposal.Block.ID {
		t.Fatalf("own unit of round %d cites entry %d of the stale leader and votes for %s", own.Body.Round, own.Panorama.GetEntries()[3], own.Vote.ID)
	}
}

// A weight of 20% reverts a block that is final at 18%: it signs the top level of that summit, and a fork that changes the majority.
func TestConflictBelowNetworkThreshold(t *testing.T) {
	for _, threshold := range []chain.Percent{10, chain.NetworkThreshold} {
		s := newScript(t, threshold, false, 24, 24, 31, 20, 1)
		senders, firstRound := []chain.ValidatorIndex{0, 1, equivocator}, s.signFirstRound()
		losing, winning := s.signProposal(0, 1, nil, firstRound...), s.signProposal(2, 1, nil, firstRound...)
		lower := s.signRound(senders, 1, losing.Block.ID, losing)
		upper := s.signRound(senders, 2, losing.Block.ID, lower...)
		s.deliverUnits(firstRound...)
		s.respondToRequest(listItems(slices.Concat([]*scriptedUnit{losing, winning}, lower, upper)...)...)
		var heights chain.FinalHeights
		// No unit has signed the commit hash, so the executed block is not reported.
		s.core.RaiseFinalHeights(&heights)
		if (threshold == 10) != (len(s.executed) == 1) || heights[1] != 0 {
			t.Fatalf("threshold %d: executed %v, and heights are %v before the conflict", threshold, s.executed, heights)
		}

		fork := s.signWitness(equivocator, 2, winning.Block.ID, lower[2], winning)
		units := s.signRound([]chain.ValidatorIndex{0, 1, 2}, 3, winning.Block.ID, upper[0], upper[1], fork)
		s.respondToRequest(append(wire.Batch{s.signProof(fork)}, listItems(append([]*scriptedUnit{fork}, units...)...)...)...)
		for round := chain.Round(4); round <= 5; round++ {
			units = s.signRound([]chain.ValidatorIndex{0, 1, 2}, round, winning.Block.ID, units...)
			s.respondToRequest(listItems(units...)...)
		}
		s.requireAccepted(true, units...)
		s.requireOneRecord()
		expected, isHalted := winning.Block.ID, s.core.GetHaltReason() != ""
		if threshold == 10 {
			expected = losing.Block.ID
		}
		if !slices.Equal(s.executed, []chain.Hash{expected}) || isHalted != (threshold == 10) {
			t.Fatalf("threshold %d: executed %v, expected %s; halt reason is %q", threshold, s.executed, expected, s.core.GetHaltReason())
		}
	}
}

func TestTipIsEndorsedOnlyWithEvidence(t *testing.T) {
	s, _, first, second := newForkScript(t, true)
	request := s.signTipRequest(wire.TipSet{Signer: 1, Page: 1, Tips: []wire.Tip{{Equivocator: equivocator, UnitID: first.Header.ID}}})
	if containsKind(s.deliverMessage(1, request), wire.KindEndorsement) {
		t.Fatal("a tip was endorsed without evidence against its validator")
	}
	if s.deliverUnits(first, second); !containsKind(s.deliverMessage(1, request), wire.KindEndorsement) {
		t.Fatal("a tip was not endorsed although the core holds the evidence")
	}
}
