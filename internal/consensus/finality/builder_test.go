package finality

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// openSchedule lets every validator lead every round.
type openSchedule struct{}

func (openSchedule) IsLeader(chain.Round, chain.ValidatorIndex) bool      { return true }
func (openSchedule) ComputeNextStandings([]*chain.Block) []chain.Standing { return nil }

// dagBuilder adds valid units to a DAG whose era and window never end.
type dagBuilder struct {
	test  testing.TB
	graph *dag.DAG
}

func newDAGBuilder(test testing.TB, weights []chain.Weight) *dagBuilder {
	network, _ := testkit.NewNetwork(weights, chain.GetDefaultParameters())
	network.Parameters.EraRounds, network.Parameters.Window = 1<<20, 1<<20
	return &dagBuilder{test, dag.New(network, network.GetEraStart(nil), openSchedule{})}
}

// joinUnits returns the least panorama that covers units. It is faulty where they see two branches.
func (b *dagBuilder) joinUnits(units ...*dag.Unit) *dag.Panorama {
	citations := &dag.Citations{Entries: make([]dag.Entry, b.graph.Validators.Len())}
	for index := range citations.Entries {
		validator, isFaulty := chain.ValidatorIndex(index), false
		var highest *dag.Unit
		for _, unit := range units {
			cited := b.graph.GetCited(unit.Panorama, validator)
			if isFaulty = isFaulty || unit.Panorama.GetEntries()[index] == dag.Faulty; unit.Creator == validator {
				cited = unit
			}
			if highest == nil || (cited != nil && cited.Sequence > highest.Sequence) {
				highest, cited = cited, highest
			}
			isFaulty = isFaulty || (cited != nil && b.graph.GetAncestor(highest, cited.Sequence) != cited)
		}
		if isFaulty {
			citations.Entries[index] = dag.Faulty
		} else if highest != nil {
			citations.Entries[index] = highest.GetEntry()
			citations.IDs = append(citations.IDs, dag.ExplicitID{Validator: validator, ID: highest.ID})
		}
	}
	return b.resolveCitations(citations)
}

func (b *dagBuilder) resolveCitations(citations *dag.Citations) *dag.Panorama {
	panorama, err := b.graph.Resolve(citations)
	if err != nil {
		b.test.Fatal(err)
	}
	return panorama
}

// addUnit adds a unit. A proposal introduces a new block and ignores vote.
func (b *dagBuilder) addUnit(creator chain.ValidatorIndex, round chain.Round, phase chain.Phase, panorama *dag.Panorama, vote *dag.Block) *dag.Unit {
	graph := b.graph
	body := &chain.HeaderBody{EraID: graph.Start.ID, Round: round, Phase: phase, PanoramaHash: panorama.Hash, Vote: vote.ID, Finalized: graph.Genesis.ID}
	candidate := &dag.Candidate{Header: chain.Header{Body: body, Creator: creator}, Citations: graph.GetCitations(panorama)}
	if phase == chain.PhaseProposal {
		parent := panorama.Majority
		candidate.Block = (&chain.Block{EraID: graph.Start.ID, Rules: graph.Start.Rules, Height: parent.Height + 1, Parent: parent.ID, Round: round, Proposer: creator}).Seal()
		body.HasBlock, body.Vote = true, candidate.Block.ID
	}
	return b.signAndAdd(candidate, graph.GetCited(panorama, creator))
}

// addConfirmation adds a shared-body confirmation of proposal.
func (b *dagBuilder) addConfirmation(creator chain.ValidatorIndex, previous, proposal *dag.Unit,
	vote *dag.Block) *dag.Unit {
	body := &chain.HeaderBody{
		EraID: b.graph.Start.ID, Round: proposal.Body.Round, Phase: chain.PhaseConfirmation,
		PanoramaHash: chain.HashConfirmation(proposal.ID, nil), Vote: vote.ID, Finalized: b.graph.Genesis.ID,
	}
	citations := b.graph.GetCitations(b.graph.GetBase(proposal))
	return b.signAndAdd(&dag.Candidate{Header: chain.Header{Body: body, Creator: creator}, Citations: citations},
		previous)
}

// signAndAdd adds candidate after previous, which may be nil.
func (b *dagBuilder) signAndAdd(candidate *dag.Candidate, previous *dag.Unit) *dag.Unit {
	graph, body, creator := b.graph, candidate.Header.Body, candidate.Header.Creator
	if previous != nil {
		candidate.Header.Sequence, candidate.Header.Previous = previous.Sequence+1, previous.ID
	}
	body.Seal(graph.Network.ChainID)
	candidate.Header.Sign(&testkit.Signer{})
	if known := graph.FindUnit(creator, candidate.Header.Sequence, candidate.Header.ID); known != nil {
		return known
	}
	if previous != graph.GetLatest(creator) {
		graph.MarkFaulty(creator)
	}
	unit, err := graph.Add(candidate)
	if err != nil {
		b.test.Fatal(err)
	}
	return unit
}

func (b *dagBuilder) citeLatestUnits() *dag.Panorama {
	entries := make([]dag.Entry, b.graph.Validators.Len())
	for index := range entries {
		entries[index] = dag.Entry(len(b.graph.GetChain(chain.ValidatorIndex(index))))
	}
	return b.resolveCitations(&dag.Citations{Entries: entries})
}

// addPipelinedRound adds a proposal and one confirmation by each other of the first activeCount
// validators. The last distinctCount of them cite the confirmations before them, so their
// panoramas differ. The others share one body.
func (b *dagBuilder) addPipelinedRound(round chain.Round, activeCount, distinctCount int) {
	var proposal *dag.Unit
	vote := b.graph.Genesis
	if round > 0 {
		proposal = b.addUnit(chain.ValidatorIndex(int(round)%activeCount), round, chain.PhaseProposal,
			b.citeLatestUnits(), vote)
		vote = proposal.Vote
	}
	panorama := b.citeLatestUnits()
	for creator := range chain.ValidatorIndex(activeCount) {
		switch {
		case proposal == nil:
			b.addUnit(creator, round, chain.PhaseConfirmation, panorama, vote)
		case creator == proposal.Creator:
		case int(creator) >= activeCount-distinctCount:
			b.addUnit(creator, round, chain.PhaseConfirmation, b.citeLatestUnits(), vote)
		default:
			b.addConfirmation(creator, b.graph.GetLatest(creator), proposal, vote)
		}
	}
}

// signingProcess is one chain of a validator. An equivocator gains a second one during a run.
type signingProcess struct {
	creator chain.ValidatorIndex
	latest  *dag.Unit
}

// addRandomConfirmation extends process with a shared-body confirmation of a recent proposal that
// casts a random valid vote, and reports whether the rules allow one.
func (b *dagBuilder) addRandomConfirmation(random *rand.Rand, process *signingProcess) bool {
	for _, proposal := range slices.Backward(b.graph.GetUnits()) {
		if proposal.Body.Phase != chain.PhaseProposal || random.IntN(4) == 0 ||
			!dag.IsSlotOpen(process.latest, proposal.Body.Round, chain.PhaseConfirmation) {
			continue
		}
		if derived := b.graph.DerivePanorama(proposal, process.creator, process.latest); derived != nil {
			vote := derived.Majority
			if b.graph.AllowsVote(derived, proposal.Vote) && random.IntN(8) != 0 {
				vote = proposal.Vote
			}
			process.latest = b.addConfirmation(process.creator, process.latest, proposal, vote)
			return true
		}
	}
	return false
}

// addRandomUnit extends process with a unit that cites the recent units of
// random peers and casts a random valid vote, if rule V2 allows one.
func (b *dagBuilder) addRandomUnit(random *rand.Rand, process *signingProcess, peers []*signingProcess, citeProbability float64) {
	if random.IntN(2) == 0 && b.addRandomConfirmation(random, process) {
		return
	}
	var cited []*dag.Unit
	for _, peer := range peers {
		if unit := peer.latest; unit != nil && peer == process {
			cited = append(cited, unit)
		} else if unit != nil && peer.creator != process.creator && random.Float64() < citeProbability {
			if unit.PreviousUnit != nil && random.IntN(4) == 0 {
				unit = unit.PreviousUnit
			}
			cited = append(cited, unit)
		}
	}
	panorama := b.joinUnits(cited...)
	if panorama.GetEntries()[process.creator] == dag.Faulty || b.graph.GetCited(panorama, process.creator) != process.latest {
		return
	}
	round, phase := panorama.MaxRound, chain.PhaseWitness
	if b.graph.AllowsRound(panorama, round+1) {
		round, phase = round+1, chain.Phase(random.IntN(2))
	}
	if !dag.IsSlotOpen(process.latest, round, phase) {
		return
	}
	votes := []*dag.Block{panorama.Majority}
	for _, unit := range cited {
		if b.graph.AllowsVote(panorama, unit.Vote) {
			votes = append(votes, unit.Vote)
		}
	}
	vote := slices.MaxFunc(votes, func(a, b *dag.Block) int { return int(a.Height) - int(b.Height) })
	if random.IntN(4) == 0 {
		vote = votes[random.IntN(len(votes))]
	}
	process.latest = b.addUnit(process.creator, round, phase, panorama, vote)
}
