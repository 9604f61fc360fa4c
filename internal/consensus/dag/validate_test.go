package dag_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	proposal     = chain.PhaseProposal
	confirmation = chain.PhaseConfirmation
	witness      = chain.PhaseWitness
)

type (
	draft = dagtest.Draft
	units = []*dag.Unit
)

// requireRuleViolation fails unless the DAG refuses candidate under rule and stays unchanged.
func requireRuleViolation(t *testing.T, b *dagtest.Builder, rule, description string, candidate *dag.Candidate) {
	t.Helper()
	unitCount, panoramaCount := len(b.Graph.GetUnits()), b.Graph.GetPanoramaCount()
	if _, err := b.Graph.Add(candidate); !errors.Is(err, chain.ErrInvalid) || !strings.Contains(err.Error(), "rule "+rule) {
		t.Errorf("%s: error is %v, expected a violation of %s", description, err, rule)
	}
	if len(b.Graph.GetUnits()) != unitCount || b.Graph.GetPanoramaCount() != panoramaCount || (candidate.Block != nil && b.Graph.FindBlock(candidate.Block.ID) != nil) {
		t.Errorf("%s: the DAG stored a part of the refused unit", description)
	}
}

func TestRuleV0Shape(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	first := b.AddRound(0, 0, 1, 2, 3)
	for description, modify := range map[string]func(*dag.Candidate){
		"other era":                func(c *dag.Candidate) { c.Header.Body.Era++ },
		"other era id":             func(c *dag.Candidate) { c.Header.Body.EraID[0]++ },
		"skipped sequence":         func(c *dag.Candidate) { c.Header.Sequence++ },
		"sequence 0 with previous": func(c *dag.Candidate) { c.Header.Sequence = 0 },
		"no previous":              func(c *dag.Candidate) { c.Header.Previous = chain.Hash{} },
		"another's previous":       func(c *dag.Candidate) { c.Header.Previous = first[0].ID },
		"block of another round":   func(c *dag.Candidate) { c.Block.Round++ },
		"block of another era":     func(c *dag.Candidate) { c.Block.EraID[0]++ },
		"another's block":          func(c *dag.Candidate) { c.Block.Proposer++ },
		"early last block":         func(c *dag.Candidate) { c.Block.NextStandings = make([]chain.Standing, 4) },
		"evidence without faulty":  func(c *dag.Candidate) { c.Block.Evidence = []*chain.Evidence{chaintest.NewEvidence(3)} },
	} {
		requireRuleViolation(t, b, "V0", description, b.Build(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first, Modify: modify}))
	}
	b.Add(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first})
}

func TestRuleV0BannedValidatorIsFaultyAndCreatesNothing(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	b.Graph.Start.Standings[3].Banned = true
	b.Graph = dag.New(b.Graph.Network, b.Graph.Start, dagtest.Schedule{})
	requireRuleViolation(t, b, "V0", "banned validator not marked", b.Build(draft{Creator: 0, Phase: witness}))
	requireRuleViolation(t, b, "V0", "unit of a banned validator", b.Build(draft{Creator: 3, Phase: witness, Faulty: []int{3}}))
	b.Add(draft{Creator: 0, Phase: witness, Faulty: []int{3}})
}

func TestRuleV1Closure(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	original := b.Add(draft{Creator: 3, Phase: confirmation})
	b.Graph.MarkFaulty(3)
	fork := b.Add(draft{Creator: 3, Phase: confirmation, Modify: func(c *dag.Candidate) { c.Header.Body.CommitHash[0]++ }})
	forkChild := b.Add(draft{Creator: 3, Phase: witness, Cited: units{fork}})
	originalChild := b.Add(draft{Creator: 3, Phase: witness, Cited: units{original}})
	citesOriginal := b.Add(draft{Creator: 0, Phase: confirmation, Cited: units{original}})
	citesFork := b.Add(draft{Creator: 1, Phase: confirmation, Cited: units{fork}})
	citesFaulty := b.Add(draft{Creator: 0, Phase: witness, Cited: units{citesOriginal}, Faulty: []int{3}})
	citesChild := b.Add(draft{Creator: 1, Phase: witness, Cited: units{citesFork, forkChild}})
	for description, cited := range map[string]units{
		"none over correct":                     {citesOriginal},
		"lower sequence over higher":            {citesChild, fork},
		"fork over the first chain":             {citesOriginal, fork},
		"higher fork over the first chain":      {citesOriginal, forkChild},
		"higher first chain over a fork":        {citesFork, originalChild},
		"correct over faulty":                   {citesFaulty, originalChild},
		"uncovered unit beside the newest unit": {citesOriginal, citesChild, forkChild},
	} {
		requireRuleViolation(t, b, "V1", description, b.Build(draft{Creator: 2, Phase: witness, Cited: cited}))
	}
	b.Add(draft{Creator: 2, Phase: confirmation, Cited: units{citesOriginal, citesFork}, Faulty: []int{3}})
	if !fork.IsFork || !forkChild.IsFork || originalChild.IsFork {
		t.Fatal("first chain is not the one that was accepted first")
	}
}

func TestMissingAndAmbiguousCitationsAreNotInvalid(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	original := b.Add(draft{Creator: 3, Phase: confirmation})
	forkCandidate := b.Build(draft{Creator: 3, Phase: witness})
	fork := &dag.Unit{Header: forkCandidate.Header}
	for expected, unknown := range map[dag.MissingError]draft{
		{Validator: 3, Entry: 1}:          {Phase: witness, Cited: units{fork}, Vote: b.Graph.Genesis},
		{Validator: 3, Entry: dag.Faulty}: {Phase: witness, Faulty: []int{3}, Vote: b.Graph.Genesis},
	} {
		_, err := b.Graph.Add(b.Build(unknown))
		if missing, isMissing := errors.AsType[*dag.MissingError](err); !isMissing || *missing != expected {
			t.Errorf("error is %v, expected %v", err, &expected)
		}
	}
	compactOriginal := b.Build(draft{Creator: 0, Phase: witness, Cited: units{original}})
	compactFork := b.Build(draft{Creator: 1, Phase: witness, Cited: units{fork}, Vote: b.Graph.Genesis})
	compactOriginal.Citations.IDs, compactFork.Citations.IDs = nil, nil
	b.Graph.MarkFaulty(3)
	_, err := b.Graph.Add(forkCandidate)
	testutil.RequireNoError(t, err)
	if _, err := b.Graph.Add(compactFork); !errors.Is(err, dag.ErrAmbiguous) {
		t.Errorf("citation of a fork by sequence: error is %v, expected ErrAmbiguous", err)
	}
	// The fork arrived just after its sibling was cited.
	if unit, err := b.Graph.Add(compactOriginal); err != nil || b.Graph.GetCited(unit.Panorama, 3) != original {
		t.Errorf("citation by sequence does not resolve to the cited unit: error %v", err)
	}
}

func TestRuleV2Clock(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 3)
	first := b.AddRound(0, 0, 1, 2, 3)
	proposed := b.Add(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first})
	witnessed := b.Add(draft{Creator: 2, Round: 1, Phase: witness, Cited: first})
	afterProposal, afterWitness := units{first[0], proposed, first[2], first[3]}, units{first[0], first[1], witnessed, first[3]}
	for description, invalid := range map[string]draft{
		"exactly two-thirds of the last round": {Creator: 3, Round: 1, Phase: witness, Cited: first[2:]},
		"three of four with half the weight":   {Creator: 0, Round: 1, Phase: witness, Cited: first[:3]},
		"skipped round":                        {Creator: 0, Round: 2, Phase: witness, Cited: first},
		"quorum of mixed rounds":               {Creator: 0, Round: 2, Phase: witness, Cited: afterProposal},
		"citation of a later round":            {Creator: 0, Round: 0, Phase: witness, Cited: afterProposal},
		"citation of a later phase":            {Creator: 0, Round: 1, Phase: confirmation, Cited: afterWitness},
		"second confirmation":                  {Creator: 0, Round: 0, Phase: confirmation, Cited: first},
		"confirmation after the own proposal":  {Creator: 1, Round: 1, Phase: confirmation, Cited: afterProposal},
		"second witness":                       {Creator: 2, Round: 1, Phase: witness, Cited: afterWitness},
		"proposal of a validator without rank": {Creator: 0, Round: 1, Phase: proposal, Cited: first},
	} {
		requireRuleViolation(t, b, "V2", description, b.Build(invalid))
	}
	b.Add(draft{Creator: 1, Round: 1, Phase: witness, Cited: afterProposal})
	b.Add(draft{Creator: 0, Round: 1, Phase: confirmation, Cited: units{first[0], first[1], first[3]}})
}

// addConflictingProposals returns round 0, and proposals of validators 1 and 2 for two blocks at height 1.
func addConflictingProposals(b *dagtest.Builder) (first units, left, right *dag.Unit) {
	first = b.AddRound(0, 0, 1, 2, 3)
	return first, b.Add(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first}), b.Add(draft{Creator: 2, Round: 1, Phase: proposal, Cited: first})
}

func TestRuleV3Vote(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	first, left, right := addConflictingProposals(b)
	seesLeft := units{first[0], left, first[2], first[3]}
	requireRuleViolation(t, b, "V3", "vote that no cited unit supports", b.Build(draft{Round: 1, Phase: confirmation, Cited: seesLeft, Vote: right.Vote}))
	requireRuleViolation(t, b, "V3", "unknown block", b.Build(draft{Round: 1, Phase: confirmation, Cited: seesLeft, Vote: &dag.Block{ID: chain.Hash{1}}}))
	second := b.Add(draft{Creator: 0, Round: 1, Phase: confirmation, Cited: seesLeft, Vote: left.Vote})
	third := b.Add(draft{Creator: 3, Round: 1, Phase: confirmation, Cited: seesLeft, Vote: left.Vote})

	// Exactly half of the weight is no majority, but half is one once a faulty validator leaves the total.
	b.Add(draft{Creator: 2, Round: 1, Phase: witness, Cited: units{second, left, right, first[3]}, Vote: right.Vote})
	b.Graph.MarkFaulty(3)
	all := units{second, left, right, third}
	for description, invalid := range map[string]draft{
		"vote below the majority block":     {Round: 1, Phase: witness, Cited: all, Vote: b.Graph.Genesis},
		"vote beside the majority block":    {Round: 1, Phase: witness, Cited: all, Vote: right.Vote},
		"majority of the non-faulty weight": {Round: 1, Phase: witness, Cited: all[:3], Faulty: []int{3}, Vote: right.Vote},
		"block on another parent":           {Creator: 1, Round: 2, Phase: proposal, Cited: all, Modify: func(c *dag.Candidate) { c.Block.Parent = right.Vote.ID }},
		"block at a wrong height":           {Creator: 1, Round: 2, Phase: proposal, Cited: all, Modify: func(c *dag.Candidate) { c.Block.Height++ }},
	} {
		requireRuleViolation(t, b, "V3", description, b.Build(invalid))
	}
	swapped := b.Build(draft{Creator: 1, Round: 2, Phase: proposal, Cited: all})
	swapped.Block.PayloadSize++
	swapped.Block.Seal()
	requireRuleViolation(t, b, "V3", "block that the proposal does not vote for", swapped)
	if block := b.Add(draft{Creator: 1, Round: 2, Phase: proposal, Cited: all}).Vote; block.Parent != left.Vote {
		t.Fatal("new block does not extend the majority block")
	}
}

func TestRuleV3NoBlockExtendsTheLastOfTheEra(t *testing.T) {
	b := dagtest.NewBuilder(t, 9, 1)
	b.Graph.Network.Parameters.EraRounds = 1
	first := b.AddRound(0, 0, 1)
	requireRuleViolation(t, b, "V0", "last block without standings", b.Build(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first}))
	endEra := func(c *dag.Candidate) {
		_, _ = b.Graph.SetEraEnd(&dag.Panorama{Majority: b.Graph.Genesis}, c.Block, true)
	}
	last := b.Add(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first, Modify: endEra})
	cited := units{b.Add(draft{Round: 1, Phase: confirmation, Cited: units{first[0], last}, Vote: last.Vote}), last}
	requireRuleViolation(t, b, "V3", "block after the last", b.Build(draft{Creator: 1, Round: 2, Phase: proposal, Cited: cited, Modify: endEra}))
	b.Add(draft{Creator: 1, Round: 2, Phase: proposal, Cited: cited, Modify: func(c *dag.Candidate) { c.Block = nil }})
}

func TestRuleV4Finalized(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	first, left, right := addConflictingProposals(b)
	cited := units{first[0], left, right, first[3]}
	for description, finalized := range map[string]*dag.Block{"unknown block": {ID: chain.Hash{1}}, "block beside the vote": right.Vote} {
		requireRuleViolation(t, b, "V4", description, b.Build(draft{Round: 1, Phase: confirmation, Cited: cited, Vote: left.Vote, Finalized: finalized}))
	}
	requireRuleViolation(t, b, "V4", "block above the vote", b.Build(draft{Round: 1, Phase: confirmation, Cited: cited, Finalized: left.Vote}))
	cited[0] = b.Add(draft{Round: 1, Phase: confirmation, Cited: cited, Vote: left.Vote, Finalized: left.Vote})
	requireRuleViolation(t, b, "V4", "finalized moves back", b.Build(draft{Round: 1, Phase: witness, Cited: cited, Vote: left.Vote, Finalized: b.Graph.Genesis}))
	requireRuleViolation(t, b, "V4", "finalized changes chains", b.Build(draft{Round: 1, Phase: witness, Cited: cited, Vote: right.Vote, Finalized: right.Vote}))
}

// addUncitedChain adds one unit of validator 3 per round, up to sequence last, and returns the draft of the next.
// No other validator cites them, and each carries a certificate for its previous unit.
func addUncitedChain(b *dagtest.Builder, last chain.Round) (own units, next draft) {
	own = units{b.Add(draft{Creator: 3, Phase: confirmation})}
	others := b.AddRound(0, 0, 1, 2)
	for round := chain.Round(1); ; round++ {
		previous := own[len(own)-1]
		next = draft{Creator: 3, Round: round, Phase: witness, Cited: append(slices.Clone(others), previous), Window: certifyUnit(previous)}
		if round > last {
			return own, next
		}
		own, others = append(own, b.Add(next)), b.AddRound(round, 0, 1, 2)
	}
}

func certifyUnit(unit *dag.Unit) *dag.WindowCertificate {
	return &dag.WindowCertificate{Sequence: unit.Sequence, UnitID: unit.ID}
}

func TestRuleV5WindowByCitations(t *testing.T) {
	for backerCount, isValid := range []bool{false, false, true} {
		b := dagtest.NewBuilder(t, 1, 1, 1, 1)
		b.Graph.Network.Parameters.Window = 3
		// The creator has sequences 0 to 2 by round 1, so that the other validators need only one round.
		first := b.AddRound(0, 0, 1, 2, 3)
		own := b.Add(draft{Creator: 3, Phase: witness, Cited: first})
		own = b.Add(draft{Creator: 3, Round: 1, Phase: confirmation, Cited: units{first[0], first[1], first[2], own}})
		cited := units{first[0], first[1], first[2], own}
		for index := range 3 {
			backed := first[:3]
			if index < backerCount {
				backed = first
			}
			cited[index] = b.Add(draft{Creator: index, Round: 1, Phase: confirmation, Cited: backed})
		}
		next := draft{Creator: 3, Round: 1, Phase: witness, Cited: cited}
		if !isValid {
			requireRuleViolation(t, b, "V5", fmt.Sprintf("creator and %d backers", backerCount), b.Build(next))
			continue
		}
		cited[3] = b.Add(next)
		requireRuleViolation(t, b, "V5", "backed unit has left the window", b.Build(draft{Creator: 3, Round: 2, Phase: witness, Cited: cited}))
	}
}

func TestRuleV5WindowByCertificate(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	b.Graph.Network.Parameters.Window = 3
	own, next := addUncitedChain(b, 5)
	for description, window := range map[string]*dag.WindowCertificate{
		"no certificate":          nil,
		"unit below the window":   certifyUnit(own[2]),
		"unit of another chain":   {Sequence: 4, UnitID: chain.Hash{1}},
		"sequence above previous": {Sequence: 6, UnitID: own[5].ID},
	} {
		next.Window = window
		requireRuleViolation(t, b, "V5", description, b.Build(next))
	}
	next.Window = certifyUnit(own[3])
	own = append(own, b.Add(next))
	distinct := map[*dag.WindowCertificate]bool{}
	for _, unit := range own {
		window := b.Graph.GetWindowCertificate(unit)
		if needsCertificate := unit.Sequence >= 3; needsCertificate != (window != nil) || (needsCertificate && !b.Graph.IsBackedByCertificate(window, unit.PreviousUnit)) {
			t.Fatalf("sequence %d is stored with certificate %+v", unit.Sequence, window)
		}
		distinct[window] = true
	}
	if delete(distinct, nil); len(distinct) != 2 {
		t.Fatalf("%d certificates are stored for sequences 3 to 6, expected one per window", len(distinct))
	}
}

func TestWindowCertificateIsSentOncePerWindow(t *testing.T) {
	sender, receiver := dagtest.NewBuilder(t, 1, 1, 1, 1), dagtest.NewBuilder(t, 1, 1, 1, 1)
	sender.Graph.Network.Parameters.Window, receiver.Graph.Network.Parameters.Window = 3, 3
	addUncitedChain(sender, 9)
	var sentSequences []uint32
	for _, unit := range sender.Graph.GetUnits() {
		candidate := sender.Graph.GetCandidate(unit, sender.Graph.GetCitations(unit.Panorama))
		if candidate.Window != nil {
			sentSequences = append(sentSequences, unit.Sequence)
			stripped := *candidate
			stripped.Window = nil
			requireRuleViolation(t, receiver, "V5", "first unit of a window without its certificate", &stripped)
		}
		if _, err := receiver.Graph.Add(candidate); err != nil {
			t.Fatalf("sequence %d of validator %d: %v", unit.Sequence, unit.Creator, err)
		}
	}
	if expected := []uint32{3, 6, 9}; !slices.Equal(sentSequences, expected) {
		t.Fatalf("certificates were sent with sequences %v, expected %v", sentSequences, expected)
	}
}

func TestRuleV0BlockTimeAndLeases(t *testing.T) {
	b := dagtest.NewBuilder(t, 9, 1)
	b.Graph.Network.Parameters.EraRounds = 2
	request := &chain.LeaseRequest{Validator: 0, Home: chain.HomeID{1}, MaxRules: chain.LatestRulesVersion}
	first := b.AddRound(0, 0, 1)
	parent := b.Add(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first, Modify: func(c *dag.Candidate) {
		c.Block.Time, c.Block.LeaseRequests = 1000, []*chain.LeaseRequest{request}
	}})
	cited := units{b.Add(draft{Round: 1, Phase: confirmation, Cited: units{first[0], parent}, Vote: parent.Vote}), parent}
	buildLast := func(modify func(*chain.Block)) draft {
		return draft{Creator: 1, Round: 2, Phase: proposal, Cited: cited, Modify: func(c *dag.Candidate) {
			c.Block.Time = 1000
			_, _ = b.Graph.SetEraEnd(&dag.Panorama{Majority: parent.Vote}, c.Block, true)
			modify(c.Block)
		}}
	}
	for name, modify := range map[string]func(*chain.Block){
		"time before the parent's": func(block *chain.Block) { block.Time = 999 },
		"repeated request":         func(block *chain.Block) { block.LeaseRequests = []*chain.LeaseRequest{request} },
		"omitted grant":            func(block *chain.Block) { block.NextLeases[0] = chain.Lease{} },
		"invented grant":           func(block *chain.Block) { block.NextLeases[1] = block.NextLeases[0] },
		"unsupported activation":   func(block *chain.Block) { block.ActivatesNextRules = true },
	} {
		requireRuleViolation(t, b, "V0", name, b.Build(buildLast(modify)))
	}
	if lease := b.Add(buildLast(func(*chain.Block) {})).Vote.Header.NextLeases[0]; lease.Home != request.Home || lease.FirstEra != 1 {
		t.Errorf("lease is %+v, expected that of the request from era 1 on", lease)
	}
}
