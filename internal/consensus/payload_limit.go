package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// A large payload slows the following rounds, whose leaders get the complaints. So validators confirm
// a payload above basePayloadLimit only up to payloadGrowthFactor times the median of the recent ones,
// which a minority of the leaders does not move (journal/decisions/worst-attack.md).
const (
	basePayloadLimit    = 96 << 10
	payloadGrowthFactor = 3
	// usualBundleBytesPerValidator is several times the share of one validator in the bundle of a timely round.
	usualBundleBytesPerValidator, minUsualBundleBytes = 512, 64 << 10
	// From a median of minLoadedPayloadBytes on, payloads take most of a round.
	minLoadedPayloadBytes = 128 << 10
	// From minLargeBroadcastBytes on, a proposal in transit postpones the backup leader.
	minLargeBroadcastBytes = 512 << 10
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

// IsBroadcastOversized reports whether a proposal of leader for round, of size bytes, exceeds the payload limit by more than
// a usual bundle. Relaying it would delay the backup leader or the next rounds. The bundle of an awaited backup, and
// one after a forked proposal, can be any size.
func (c *Core) IsBroadcastOversized(round chain.Round, leader chain.ValidatorIndex, size int) bool {
	switch {
	case c.base == nil || c.base.Body.Round+1 != c.round || round > c.round+1:
		return false
	case round < c.round:
		// The round has ended. Other validators may still lack the proposal with which it did.
		isConfirmable := func(proposal *dag.Unit) bool { return proposal.Creator == leader && !c.isUnconfirmable(proposal) }
		if slices.ContainsFunc(c.proposals[round], isConfirmable) {
			return false
		}
	case c.isRepairRound(), c.hasTimedOut() && (c.hasBackupFailed() || round != c.round || slices.Index(c.leaders, leader) != 0):
		return false
	}
	// The leader's parent may be one block above the head, which moves the median to the next larger size at most.
	head := cmp.Or(c.head, c.graph.Genesis)
	maxMedian := c.computePayloadLimit(head)
	if sizes := c.listPayloadSizes(head); len(sizes) == comparedBlockCount {
		slices.Sort(sizes)
		maxMedian = int(sizes[comparedBlockCount/2+1])
	} else if len(sizes) != 0 {
		maxMedian = max(maxMedian, int(slices.Max(sizes)))
	}
	return size > max(basePayloadLimit, payloadGrowthFactor*maxMedian)+max(minUsualBundleBytes, usualBundleBytesPerValidator*c.validators.Len())
}

// IsLoaded reports whether the median of the recent payloads is at least minLoadedPayloadBytes.
func (c *Core) IsLoaded() bool {
	return c.computePayloadLimit(cmp.Or(c.head, c.graph.Genesis)) >= payloadGrowthFactor*minLoadedPayloadBytes
}

// HandleShard records a shard, signed by leader, of a proposal of size bytes for round.
func (c *Core) HandleShard(now time.Duration, round chain.Round, leader chain.ValidatorIndex, size int) {
	if size < minLargeBroadcastBytes || round != c.round || c.computePayloadLimit(cmp.Or(c.head, c.graph.Genesis)) < minLargeBroadcastBytes {
		return
	}
	if rank := slices.Index(c.leaders, leader); rank >= 0 && !c.IsBroadcastOversized(round, leader, size) {
		c.pacemaker.RecordLargeBroadcast(now, rank)
	}
}

// votesForNewBlock is also true of a proposal without a block that votes for another leader's new last block.
func votesForNewBlock(proposal *dag.Unit) bool {
	return proposal.Body.HasBlock || !proposal.Panorama.Majority.Supports(proposal.Vote)
}

func (c *Core) exceedsPayloadLimit(proposal *dag.Unit) bool {
	block := proposal.Vote
	return votesForNewBlock(proposal) && int(block.Header.PayloadSize) > c.computePayloadLimit(block.Parent)
}
