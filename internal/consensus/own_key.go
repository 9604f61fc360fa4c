package consensus

import (
	"github.com/bulrush-network/bulrush/internal/chain"
)

// SetSigner replaces Config.Signer. With nil, the core signs nothing more.
func (c *Core) SetSigner(signer chain.Signer) { c.config.Signer = signer }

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

// FindHighestHeader returns the highest header of validator that is accepted, or that validator
// has sent and is still pending. It returns nil if the era has none.
func (c *Core) FindHighestHeader(validator chain.ValidatorIndex) (highest *chain.Header) {
	if latest := c.graph.GetLatest(validator); latest != nil {
		highest = &latest.Header
	}
	for _, pending := range c.pending.GetUnits(validator) {
		header := &pending.Candidate.Header
		if header.Creator == validator && (highest == nil || header.Sequence > highest.Sequence) {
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
