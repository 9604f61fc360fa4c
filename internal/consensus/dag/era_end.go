package dag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
)

// SetEraEnd sets the fields of header that describe the next era, or clears them if it is not the era's last block.
// All its other fields are set, and the majority block of its proposal's panorama has accepted its lease requests.
// The caller seals it afterwards. Before round EraRounds, the end is the proposer's choice where the requests allow it,
// and needs endsEarly. A block with changes always ends the era, and the result is the epoch that it begins.
func (d *DAG) SetEraEnd(panorama *Panorama, header *chain.Block, endsEarly bool) (nextEpoch *membership.State, err error) {
	header.NextStandings, header.NextLeases, header.NextEpochHash, header.ActivatesNextRules = nil, nil, chain.Hash{}, false
	parent := panorama.Majority
	tally, endsEpoch := parent.Leases.AddRequests(header.LeaseRequests), len(header.Changes) != 0 && d.allowsChanges(header.Round)
	if !endsEpoch && (!tally.AllowsEraEnd(header) || (!endsEarly && header.Round < d.Network.Parameters.EraRounds)) {
		return nil, nil
	}
	header.NextStandings, header.NextLeases = d.computeNextStandings(parent, header), tally.ComputeNextLeases()
	nextValidators := d.Validators
	if endsEpoch {
		if nextEpoch, err = d.applyChanges(panorama, header); err != nil {
			return nil, newRuleError("V0", "block of round %d: %v", header.Round, err)
		}
		nextValidators = nextEpoch.Network.Validators
	}
	// Only builds with version 2 can connect to this one, so a quorum that certifies the block implements it.
	header.ActivatesNextRules = header.Rules < chain.RulesVersion2 ||
		leases.MeasureReadiness(nextValidators, header.Rules, header.NextStandings, header.NextLeases).IsReached()
	return nextEpoch, nil
}

func (d *DAG) computeNextStandings(parent *Block, header *chain.Block) []chain.Standing {
	var headers []*chain.Block
	for _, block := range parent.ListAbove(0) {
		headers = append(headers, block.Header)
	}
	return d.schedule.ComputeNextStandings(append(headers, header))
}

// checkEraEnd checks the fields of header that SetEraEnd sets, and returns its result.
func (d *DAG) checkEraEnd(panorama *Panorama, header *chain.Block) (nextEpoch *membership.State, err error) {
	expected := *header
	if nextEpoch, err = d.SetEraEnd(panorama, &expected, header.IsLastOfEra()); err != nil {
		return nil, err
	}
	if header.NextEpochHash != expected.NextEpochHash {
		return nil, newRuleError("V0", "block of round %d announces the epoch %s, expected %s", header.Round, header.NextEpochHash, expected.NextEpochHash)
	}
	if !slices.Equal(header.NextStandings, expected.NextStandings) || !slices.Equal(header.NextLeases, expected.NextLeases) {
		return nil, newRuleError("V0", "block of round %d has wrong standings or leases for the next era", header.Round)
	}
	// Before version 2, the proposer decided on the activation.
	if header.Rules >= chain.RulesVersion2 && header.ActivatesNextRules != expected.ActivatesNextRules {
		return nil, newRuleError("V0", "block of round %d contradicts the leases' readiness for rules version %d", header.Round, header.Rules+1)
	}
	return nextEpoch, nil
}
