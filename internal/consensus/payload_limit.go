package consensus

import "github.com/bulrush-network/bulrush/internal/consensus/dag"

// A large payload slows the following rounds, whose leaders get the complaints. So validators confirm
// a payload above basePayloadLimit only up to payloadGrowthFactor times the median of the recent ones,
// which a minority of the leaders does not move (journal/decisions/worst-attack.md).
const (
	basePayloadLimit    = 160 << 10
	payloadGrowthFactor = 4
)

// listPayloadSizes returns the payload sizes of up to comparedBlockCount blocks of the era that end in head.
func (c *Core) listPayloadSizes(head *dag.Block) (sizes []uint32) {
	for block := head; block != c.graph.Genesis && len(sizes) < comparedBlockCount; block = block.Parent {
		sizes = append(sizes, block.Header.PayloadSize)
	}
	return sizes
}

// computePayloadLimit returns the limit, in bytes, on the payload of a child of parent.
func (c *Core) computePayloadLimit(parent *dag.Block) int {
	sizes := c.listPayloadSizes(parent)
	if len(sizes) < comparedBlockCount && c.config.Start.Block != nil {
		sizes = append(sizes, c.config.Start.Block.PayloadSize)
	}
	limit := max(basePayloadLimit, payloadGrowthFactor*int(computeMedian(sizes)))
	return min(limit, int(c.config.Network.Parameters.MaxPayloadBytes))
}

// votesForNewBlock is also true of a proposal without a block that votes for another leader's new last block.
func votesForNewBlock(proposal *dag.Unit) bool {
	return proposal.Body.HasBlock || !proposal.Panorama.Majority.Supports(proposal.Vote)
}

func (c *Core) exceedsPayloadLimit(proposal *dag.Unit) bool {
	block := proposal.Vote
	return votesForNewBlock(proposal) && int(block.Header.PayloadSize) > c.computePayloadLimit(block.Parent)
}
