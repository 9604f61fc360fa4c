package consensus

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
)

// repairRequestCount is the number of requests that the next leader sends if the confirmations of
// all validators arrive before their proposal. Hostile validators get only their share, by weight.
const repairRequestCount = 12

// A leader can send its proposal to everyone but the next leader, which then holds confirmations
// that it cannot accept. It requests their dependencies from several senders at once, because one
// request to a hostile sender would cost its turn.
type repairState struct {
	// earlyUnitCounts has an entry for each peer that has sent a unit of the current round. The value is
	// the length of the chain that is requested from it, or 0.
	earlyUnitCounts map[chain.ValidatorIndex]uint32
	earlyWeight     chain.Weight
}

// recordEarlyUnit takes an unsolicited unit that the node does not try to accept yet.
func (c *Core) recordEarlyUnit(header *chain.Header) {
	_, isCounted := c.earlyUnitCounts[header.Creator]
	if isCounted || !c.mayLeadNextRound || header.Body.Round != c.round || c.round == 0 {
		return
	}
	if c.earlyUnitCounts == nil {
		c.earlyUnitCounts = map[chain.ValidatorIndex]uint32{}
	}
	requestCount := c.earlyWeight * repairRequestCount / c.validators.TotalWeight
	c.earlyWeight += c.validators.Weights[header.Creator]
	c.earlyUnitCounts[header.Creator] = 0
	if c.earlyWeight*repairRequestCount/c.validators.TotalWeight > requestCount {
		c.earlyUnitCounts[header.Creator] = header.Sequence + 1
		c.fetchAt = c.now
	}
}

// countRepairUnits returns the number of own units to request from peer for the missing proposal, or 0.
func (c *Core) countRepairUnits(peer chain.ValidatorIndex) uint32 {
	if len(c.proposals[c.round]) != 0 {
		return 0
	}
	return c.earlyUnitCounts[peer]
}

// fetchForCollection requests the dependencies of blocked units that would complete a quorum or save a summit level,
// and those of all blocked units after a forked proposal.
func (c *Core) fetchForCollection(tally *pacemaker.Tally) {
	if !c.isCollecting() || c.pending.IsEmpty() || c.round < c.urgentRoundCount {
		return
	}
	weight := tally.Arrived
	for index, validatorWeight := range c.validators.Weights {
		validator := chain.ValidatorIndex(index)
		if len(c.pending.GetUnits(validator)) != 0 && !c.hasUnitFrom(validator, chain.NewSlot(c.round-1, 0)) {
			weight += validatorWeight
		}
	}
	if c.isRepairRound() || c.quorums.CountLevels(weight) < c.quorums.CountLevels(tally.Arrived) {
		c.fetchNow()
	}
}
