package adversary

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

func TestScreenRejectsProtocolViolations(t *testing.T) {
	s := newScript(t, chain.NetworkThreshold, false, slices.Repeat([]chain.Weight{1}, 20)...)
	firstRound, leaders := s.signFirstRound(), schedule.New(s.network, s.start)
	leader := leaders.GetLeaders(1)[0]
	other := (leader + 1) % s.self
	ownUnit := listItems(s.signWitness(leader, 0, s.start.Commit.BlockID))
	maxUnitCount := int(s.network.Parameters.Window) + 1
	buildProposal := func(creator chain.ValidatorIndex, round chain.Round) wire.Message {
		return &wire.Proposal{Batch: listItems(s.signProposal(creator, round, nil, firstRound...))}
	}
	foreignRound := chain.Round(0)
	for leaders.IsLeader(foreignRound, leader) {
		foreignRound++
	}
	// Each pair is a message of leader that passes, and one that differs only by the violation.
	for name, pair := range map[string][2]wire.Message{
		"proposal of another validator": {buildProposal(leader, 1), buildProposal(other, 1)},
		"proposal without a rank":       {buildProposal(leader, 1), buildProposal(leader, foreignRound)},
		"unsolicited unit of another validator": {
			&wire.Units{Batch: slices.Clone(ownUnit)}, &wire.Units{Batch: listItems(firstRound[other])},
		},
		"unsolicited proof": {&wire.Units{}, &wire.Units{Batch: wire.Batch{s.signProof(firstRound[other])}}},
		"too many own units": {
			&wire.Units{Batch: slices.Repeat(ownUnit, maxUnitCount)},
			&wire.Units{Batch: slices.Repeat(ownUnit, maxUnitCount+1)},
		},
	} {
		if _, err := s.core.ScreenMessage(leader, pair[0]); err != nil {
			t.Errorf("%s: the message without the violation has error %v", name, err)
		}
		if _, err := s.core.ScreenMessage(leader, pair[1]); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("%s: error is %v, expected %v", name, err, chain.ErrInvalid)
		}
	}
}

// A weight of exactly 33% signs the top level of a summit at 33%, and a fork that changes the
// majority. The other validators are still a quorum, and certify a conflicting block.
func TestConflictAtTheNetworkThresholdHaltsWithoutRetraction(t *testing.T) {
	s := newScript(t, chain.NetworkThreshold, false, 250, 250, 169, 330, 1)
	senders, firstRound := []chain.ValidatorIndex{0, 1, equivocator}, s.signFirstRound()
	first, second := s.signProposal(equivocator, 1, nil, firstRound...), s.signProposal(0, 1, nil, firstRound...)
	lower := s.signRound(senders, 1, first.Block.ID, first, second)
	upper := s.signRound(senders, 2, first.Block.ID, lower...)
	s.respondToRequest(listItems(slices.Concat(firstRound, []*scriptedUnit{first, second}, lower, upper)...)...)
	var after chain.FinalHeights
	if len(s.executed) != 1 || s.core.GetHaltReason() != "" {
		t.Fatalf("executed %v and the halt reason is %q before the conflict", s.executed, s.core.GetHaltReason())
	}

	dissenting := s.signWitness(2, 1, second.Block.ID, second)
	fork := s.signWitness(equivocator, 2, second.Block.ID, lower[2], dissenting)
	units := s.signRound([]chain.ValidatorIndex{0, 1, 2}, 3, second.Block.ID, upper[0], upper[1], fork)
	commit := chain.Commit{Height: 1, BlockID: second.Block.ID}
	for _, unit := range units {
		unit.Header.Body.Finalized, unit.Header.Body.CommitHash = commit.BlockID, commit.ComputeHash()
		s.signUnit(unit.Candidate)
	}
	s.respondToRequest(slices.Concat(wire.Batch{s.signProof(fork)}, listItems(dissenting, fork), listItems(units...))...)
	s.requireAccepted(true, units...)
	s.core.RaiseFinalHeights(&after)
	if reason := s.core.GetHaltReason(); !strings.Contains(reason, "both final") || after != (chain.FinalHeights{}) {
		t.Errorf("halt reason is %q and new heights are %v, expected a halt on conflicting finality", reason, after)
	}
	if !slices.Equal(s.executed, []chain.Hash{first.Block.ID}) {
		t.Errorf("executed blocks are %v, expected only %s", s.executed, first.Block.ID)
	}
}
