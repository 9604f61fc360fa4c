package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// SetSigner replaces Config.Signer. With nil, the core signs nothing more.
func (c *Core) SetSigner(signer chain.Signer) { c.config.Signer = signer }

// EndSigning makes the core sign nothing more in its era, whatever SetSigner is given. Unlike Halt, it is no failure.
func (c *Core) EndSigning() { c.hasEndedSigning = true }

// AddOwnUnit accepts a unit that the caller has signed with the validator's key after EndSigning.
func (c *Core) AddOwnUnit(candidate *dag.Candidate) error {
	unit, err := c.graph.Add(candidate)
	if err == nil {
		c.noteAccepted(unit)
	}
	return err
}

// Halt makes the validator stop signing for good.
func (c *Core) Halt(reason string) { c.haltCore(reason) }

// TakeRecords returns the records of all accepted units that no Output has had yet.
func (c *Core) TakeRecords() [][]byte {
	c.appendUnitRecords()
	records := c.output.Records
	c.output.Records = nil
	return records
}

// noteUnknownOwnUnit takes a received header with the validator's key that the DAG lacks.
func (c *Core) noteUnknownOwnUnit(header *chain.Header) {
	c.config.Signer, c.output.UnknownOwnHeader = nil, new(*header)
}

// FindHighestHeader returns the highest header of validator that is accepted or pending,
// whichever peer has sent it. It returns nil if the era has none.
func (c *Core) FindHighestHeader(validator chain.ValidatorIndex) (highest *chain.Header) {
	if latest := c.graph.GetLatest(validator); latest != nil {
		highest = &latest.Header
	}
	for _, pending := range c.pending.Filter(matchCreator(validator)) {
		header := &pending.Candidate.Header
		if highest == nil || header.Sequence > highest.Sequence {
			highest = header
		}
	}
	return highest
}

// FindHighestVote returns the greatest height that the validator has voted for, or that of the era's start.
func (c *Core) FindHighestVote() chain.Height {
	height := c.graph.Genesis.Height
	for _, unit := range c.graph.GetChain(c.config.Self) {
		height = max(height, unit.Vote.Height)
	}
	return height
}

// FindHighestPayloadVote returns the greatest height of a block with a payload that a vote of the validator
// supports. The result is at least minHeight and the height of the era's start.
func (c *Core) FindHighestPayloadVote(minHeight chain.Height) chain.Height {
	height := max(minHeight, c.graph.Genesis.Height)
	for _, unit := range slices.Backward(c.graph.GetChain(c.config.Self)) {
		for block := unit.Vote; block.Height > height; block = block.Parent {
			if block.Header.PayloadSize != 0 {
				height = block.Height
			}
		}
	}
	return height
}

func matchCreator(creator chain.ValidatorIndex) func(*admission.Pending) bool {
	return func(pending *admission.Pending) bool { return pending.Candidate.Header.Creator == creator }
}

// DiscardPendingUnits removes every unit of creator that the core holds outside the DAG.
func (c *Core) DiscardPendingUnits(creator chain.ValidatorIndex) {
	c.pending.RemoveMatching(matchCreator(creator))
	c.deferredColumns = nil
}

// CountUnitsByCreator returns the length of each validator's chain, and 0 for an equivocator.
func (c *Core) CountUnitsByCreator() []uint32 {
	counts := make([]uint32, c.validators.Len())
	for index := range counts {
		if creator := chain.ValidatorIndex(index); !c.graph.IsFaulty(creator) {
			counts[index] = uint32(len(c.graph.GetChain(creator)))
		}
	}
	return counts
}

// RequestUnitsFrom adds a request for the units that peer holds to the next Output.
func (c *Core) RequestUnitsFrom(peer chain.ValidatorIndex) {
	c.sendUnitRequest(peer, c.buildUnitRequest())
}

// RequireCitationOfDAG makes each later own unit cite every unit that the DAG holds now, apart from
// those of equivocators. A lost own unit may have cited them, and may be part of a summit.
func (c *Core) RequireCitationOfDAG() { c.requiredUnitCounts = c.CountUnitsByCreator() }

// AwaitsCitationOfDAG reports whether RequireCitationOfDAG was called, and no own unit has met that requirement yet.
func (c *Core) AwaitsCitationOfDAG() bool {
	if c.requiredUnitCounts == nil {
		return false
	}
	latest := c.GetDAG().GetLatest(c.config.Self)
	return latest == nil || !c.citesRequiredUnits(c.GetDAG().GetExactPanorama(latest))
}

func (c *Core) citesRequiredUnits(panorama *dag.Panorama) bool {
	if c.requiredUnitCounts == nil {
		return true
	}
	for index, entry := range panorama.GetEntries() {
		if entry < dag.Entry(c.requiredUnitCounts[index]) {
			return false
		}
	}
	return true
}
