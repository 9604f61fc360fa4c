// Package dagtest builds valid and invalid units from explicit citations, for tests.
package dagtest

import (
	"cmp"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// Schedule lets every validator but validator 0 lead every round.
type Schedule struct{ validatorCount int }

// IsLeader implements dag.LeaderSchedule.
func (Schedule) IsLeader(_ chain.Round, validator chain.ValidatorIndex) bool { return validator != 0 }

// ComputeNextStandings implements dag.LeaderSchedule with zero standings.
func (s Schedule) ComputeNextStandings([]*chain.Block) []chain.Standing {
	return make([]chain.Standing, s.validatorCount)
}

// Builder adds units to a DAG of era 0.
type Builder struct {
	Graph *dag.DAG
	t     testing.TB
}

// NewBuilder returns an empty DAG with one validator per weight.
func NewBuilder(t testing.TB, weights ...chain.Weight) *Builder {
	network, _ := testkit.NewNetwork(weights, chain.GetDefaultParameters())
	return &Builder{dag.New(network, network.GetEraStart(nil), Schedule{len(weights)}), t}
}

// Draft describes a unit. A proposal introduces a block on the majority block.
type Draft struct {
	Creator int
	Round   chain.Round
	Phase   chain.Phase
	// Cited and Faulty are the whole panorama; it is not closed automatically.
	Cited  []*dag.Unit
	Faulty []int
	// Vote defaults to the majority block, and Finalized to the era's genesis.
	Vote, Finalized *dag.Block
	Window          *dag.WindowCertificate
	// Proposal selects the shared-body form, in which Cited supplies only the previous unit.
	Proposal    *dag.Unit
	Attestation []byte
	// Modify, if set, runs before the block and the header are sealed.
	Modify func(*dag.Candidate)
}

// Build returns the signed candidate, with an explicit id for every citation.
func (b *Builder) Build(draft Draft) *dag.Candidate {
	graph, creator := b.Graph, chain.ValidatorIndex(draft.Creator)
	citations, cited := &dag.Citations{Entries: make([]dag.Entry, graph.Validators.Len())}, make([]*dag.Unit, graph.Validators.Len())
	for _, unit := range draft.Cited {
		cited[unit.Creator] = unit
	}
	for _, index := range draft.Faulty {
		citations.Entries[index] = dag.Faulty
	}
	var hasher dag.PanoramaHasher
	hasher.Reset()
	for index, unit := range cited {
		if unit == nil {
			hasher.AddEmpty(citations.Entries[index])
			continue
		}
		hasher.AddUnit(&unit.ID)
		citations.Entries[index], citations.IDs = unit.GetEntry(), append(citations.IDs, dag.ExplicitID{Validator: unit.Creator, ID: unit.ID})
	}
	vote := draft.Vote
	if vote == nil {
		panorama, err := graph.Resolve(citations)
		if err != nil {
			b.t.Fatal(err)
		}
		vote = panorama.Majority
	}
	body := &chain.HeaderBody{
		Era: graph.Start.Era, EraID: graph.Start.ID, Round: draft.Round, Phase: draft.Phase,
		PanoramaHash: hasher.ComputeHash(), Vote: vote.ID, Finalized: cmp.Or(draft.Finalized, graph.Genesis).ID,
	}
	candidate := &dag.Candidate{Header: chain.Header{Body: body, Creator: creator}, Citations: citations, Window: draft.Window}
	if previous := cited[creator]; previous != nil {
		candidate.Header.Sequence, candidate.Header.Previous = previous.Sequence+1, previous.ID
	}
	if draft.Phase == chain.PhaseProposal {
		candidate.Block = &chain.Block{Era: graph.Start.Era, EraID: graph.Start.ID, Rules: graph.Start.Rules, Height: vote.Height + 1, Parent: vote.ID, Round: draft.Round, Proposer: creator}
	}
	if draft.Proposal != nil {
		reference := &dag.ProposalReference{Proposer: draft.Proposal.Creator, Sequence: draft.Proposal.Sequence,
			ID: draft.Proposal.ID}
		candidate.Citations, candidate.Attestation = &dag.Citations{Proposal: reference}, draft.Attestation
		body.PanoramaHash = chain.HashConfirmation(reference.ID, draft.Attestation)
	}
	if draft.Modify != nil {
		draft.Modify(candidate)
	}
	if candidate.Block != nil {
		body.HasBlock, body.Vote = true, candidate.Block.Seal().ID
	}
	body.Seal(graph.Network.ChainID)
	candidate.Header.Sign(testkit.NewSigner(draft.Creator))
	return candidate
}

// Add adds a unit that must be valid.
func (b *Builder) Add(draft Draft) *dag.Unit {
	b.t.Helper()
	unit, err := b.Graph.Add(b.Build(draft))
	if err != nil {
		b.t.Fatal(err)
	}
	return unit
}

// AddRound adds one confirmation per creator, each citing the latest units of all creators before the round.
func (b *Builder) AddRound(round chain.Round, creators ...int) (added []*dag.Unit) {
	b.t.Helper()
	var cited []*dag.Unit
	for _, creator := range creators {
		if latest := b.Graph.GetLatest(chain.ValidatorIndex(creator)); latest != nil {
			cited = append(cited, latest)
		}
	}
	for _, creator := range creators {
		added = append(added, b.Add(Draft{Creator: creator, Round: round, Phase: chain.PhaseConfirmation, Cited: cited}))
	}
	return added
}
