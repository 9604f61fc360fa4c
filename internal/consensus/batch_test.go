package consensus

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// draftWithEntries returns an unsigned unit that cites entries and votes for the era's genesis block.
func (g *roundGenerator) draftWithEntries(round chain.Round, phase chain.Phase, entries []dag.Entry) *dag.Candidate {
	panorama, genesisID := g.resolveOwnEntries(slices.Clone(entries)), g.graph.Genesis.ID
	body := &chain.HeaderBody{
		EraID: g.config.Start.ID, Round: round, Phase: phase, PanoramaHash: panorama.Hash, Vote: genesisID, Finalized: genesisID,
	}
	return &dag.Candidate{Header: chain.Header{Body: body}, Citations: g.graph.GetCitations(panorama)}
}

// addWithheldProposals adds roundCount rounds of the other validators. The first hostileCount validators only propose, in
// each turn that the window allows, a block with the lease requests of all of them. It returns those proposals.
func (g *roundGenerator) addWithheldProposals(hostileCount int, roundCount chain.Round) (proposals []*dag.Unit) {
	var requests []*chain.LeaseRequest
	for index := range hostileCount {
		request := &chain.LeaseRequest{Validator: chain.ValidatorIndex(index), Home: chain.HomeID{1}}
		requests = append(requests, request.Sign(g.config.Network.ChainID, g.signers[index]))
	}
	entries := make([]dag.Entry, g.validators.Len())
	for round := range roundCount {
		for _, leader := range g.schedule.GetLeaders(round) {
			unitCount := len(g.graph.GetChain(leader))
			if round == 0 || int(leader) >= hostileCount || unitCount == int(g.config.Network.Parameters.Window) {
				continue
			}
			entries[leader] = dag.Entry(unitCount)
			draft := g.draftWithEntries(round, chain.PhaseProposal, entries)
			entries[leader] = 0
			draft.Block = &chain.Block{
				Rules: chain.LatestRulesVersion, EraID: g.config.Start.ID, Height: 1, Parent: g.graph.Genesis.ID,
				Round: round, Proposer: leader, LeaseRequests: requests,
			}
			_, _ = g.graph.SetEraEnd(&dag.Panorama{Majority: g.graph.Genesis}, draft.Block, true)
			draft.Header.Body.HasBlock, draft.Header.Body.Vote = true, draft.Block.Seal().ID
			proposals = append(proposals, g.addUnit(leader, draft))
		}
		witness := g.draftWithEntries(round, chain.PhaseWitness, entries)
		for index := hostileCount; index < len(entries); index++ {
			g.addUnit(chain.ValidatorIndex(index), witness)
			entries[index]++
		}
	}
	return proposals
}

func TestBundleOfWithheldProposalsKeepsToTheLimitsOfItsReceiver(t *testing.T) {
	const roundCount = 90
	generator, receiver := newRoundGenerator(t, 0)
	proposals := generator.addWithheldProposals(chain.MaxBlockLeaseRequests, roundCount)
	if checkCount, maxCost := len(proposals)*chain.MaxBlockLeaseRequests, receiver.config.Peers.Work.GetMaxCost(); checkCount <= maxCost {
		t.Fatalf("the proposals need %d signature checks, expected more than %d", checkCount, maxCost)
	}
	honest := chain.ValidatorIndex(generator.validators.Len() - 1)
	generator.setBase(generator.graph.GetLatest(honest))
	generator.setBase(generator.base)
	entries := generator.buildLatestPanorama(roundCount, chain.PhaseWitness).GetEntries()
	top := generator.addUnit(honest, generator.draftWithEntries(roundCount, chain.PhaseWitness, entries))

	bundle := &wire.Proposal{Batch: generator.buildBundle(top)}
	if err := receiver.CheckBundleCost(bundle); err != nil {
		t.Errorf("the receiver rejects an honest bundle: %v", err)
	}
	if size := len(generator.encodeMessage(bundle)); size > maxPageBytes {
		t.Errorf("the bundle has %d bytes, expected at most %d", size, maxPageBytes)
	}
}
