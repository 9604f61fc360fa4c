package dag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
)

// SetEraEnd sets the fields of header that describe the next era, or clears them if it is not the era's last block.
// All its other fields are set, and parent has accepted its lease requests. The caller seals it afterwards.
// Before round EraRounds, the end is the proposer's choice where the requests allow it, and needs endsEarly.
func (d *DAG) SetEraEnd(parent *Block, header *chain.Block, endsEarly bool) {
	header.NextStandings, header.NextLeases, header.ActivatesNextRules = nil, nil, false
	tally := parent.Leases.AddRequests(header.LeaseRequests)
	if !tally.AllowsEraEnd(header.Round) || (!endsEarly && header.Round < d.Network.Parameters.EraRounds) {
		return
	}
	var headers []*chain.Block
	for _, block := range parent.ListAbove(0) {
		headers = append(headers, block.Header)
	}
	header.NextStandings, header.NextLeases = d.schedule.ComputeNextStandings(append(headers, header)), tally.ComputeNextLeases(header)
	// Only builds with version 2 can connect to this one, so a quorum that certifies the block implements it.
	header.ActivatesNextRules = header.Rules < chain.RulesVersion2 ||
		leases.MeasureReadiness(d.Validators, header.Rules, header.NextStandings, header.NextLeases).IsReached()
}

// checkEraEnd checks the fields of header that SetEraEnd sets.
func (d *DAG) checkEraEnd(parent *Block, header *chain.Block) error {
	expected := *header
	d.SetEraEnd(parent, &expected, header.IsLastOfEra())
	if !slices.Equal(header.NextStandings, expected.NextStandings) || !slices.Equal(header.NextLeases, expected.NextLeases) {
		return newRuleError("V0", "block of round %d has wrong standings or leases for the next era", header.Round)
	}
	// Before version 2, the proposer decided on the activation.
	if header.Rules >= chain.RulesVersion2 && header.ActivatesNextRules != expected.ActivatesNextRules {
		return newRuleError("V0", "block of round %d contradicts the leases' readiness for rules version %d", header.Round, header.Rules+1)
	}
	return nil
}
