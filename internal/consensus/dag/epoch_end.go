package dag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
)

// ActiveRounds is the age up to which a cited unit shows that its creator takes part. It is part of rules version 2.
const ActiveRounds = 16

// allowsChanges reports whether a block of round may end the epoch. The lowest round limits the rate of era changes,
// and leaves time for the certificate of an epoch's first era and for the evidence against keys that it has rotated.
func (d *DAG) allowsChanges(round chain.Round) bool {
	return d.Start.Rules >= chain.RulesVersion2 && round >= min(leases.MinEraRounds, d.Network.Parameters.EraRounds)
}

// buildChangeContext returns what the changes of header depend on. standings are those after header, in the era's set.
func (d *DAG) buildChangeContext(panorama *Panorama, header *chain.Block, standings []chain.Standing) membership.Context {
	context := membership.Context{
		Era: header.Era, Height: header.Height, Time: header.Time,
		Banned: make([]bool, len(standings)), Active: make([]bool, len(standings)), Faulty: make([]bool, len(standings)),
	}
	for index, standing := range standings {
		cited := d.GetCited(panorama, chain.ValidatorIndex(index))
		context.Banned[index], context.Active[index] = standing.Banned, cited != nil && cited.Body.Round+ActiveRounds >= header.Round
		context.Faulty[index] = standing.Banned || panorama.GetEntries()[index] == Faulty
	}
	return context
}

// AddChanges gives header, the block of a proposal with panorama, those of pending that it can carry. SetEraEnd follows.
// A validator counts as active only if isLive, which is called for validators that panorama cites, holds for it too.
func (d *DAG) AddChanges(panorama *Panorama, header *chain.Block, pending []*membership.Change, isLive func(chain.ValidatorIndex) bool) {
	if len(pending) != 0 && d.allowsChanges(header.Round) {
		standings := d.computeNextStandings(panorama.Majority, header)
		context := d.buildChangeContext(panorama, header, standings)
		for index, isActive := range context.Active {
			context.Active[index] = isActive && isLive(chain.ValidatorIndex(index))
		}
		if d.Start.Rules < chain.RulesVersion3 {
			for _, standing := range standings {
				context.Suspended = append(context.Suspended, standing.Suspension > 0)
			}
		}
		header.Changes = membership.EncodeChanges(membership.GetState(d.Network).SelectChanges(pending, context))
	}
}

// applyChanges returns the epoch that the changes of header begin, and converts its standings and leases to that epoch.
func (d *DAG) applyChanges(panorama *Panorama, header *chain.Block) (*membership.State, error) {
	changes, err := membership.DecodeChanges(header.Changes)
	if err != nil {
		return nil, err
	}
	context := d.buildChangeContext(panorama, header, header.NextStandings)
	if d.Start.Rules < chain.RulesVersion3 {
		context.Faulty = nil
	}
	next, err := membership.GetState(d.Network).Apply(changes, context)
	if err != nil {
		return nil, err
	}
	network := next.Network
	standings, nextLeases := make([]chain.Standing, network.Validators.Len()), make([]chain.Lease, network.Validators.Len())
	for index := range chain.ValidatorIndex(len(standings)) {
		switch {
		case network.Validators.IsVacant(index):
			standings[index].Banned = true
		case network.KeepsKey(d.Network, index):
			standings[index], nextLeases[index] = header.NextStandings[index], header.NextLeases[index]
		case slices.Contains(network.RotatedIndexes, index):
			standings[index] = header.NextStandings[index]
		}
	}
	if d.Start.Rules >= chain.RulesVersion3 {
		schedule.LimitSuspensions(network.Validators, standings)
	}
	header.NextStandings, header.NextLeases, header.NextEpochHash = standings, nextLeases, network.EpochHash
	return next, nil
}

// AppendSignatureChecks appends the checks of everything that is signed inside the block header.
// Changes that do not decode have none, and Add refuses their block.
func (d *DAG) AppendSignatureChecks(checks []chain.SignatureCheck, header *chain.Block) []chain.SignatureCheck {
	checks = header.AppendSignatureChecks(checks, d.Network)
	if len(header.Changes) == 0 {
		return checks
	}
	changes, _ := membership.DecodeChanges(header.Changes)
	for _, change := range changes {
		checks = change.AppendSignatureChecks(checks, d.Network.ChainID)
	}
	return checks
}
