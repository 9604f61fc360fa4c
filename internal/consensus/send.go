package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// maxGossipedEvidence limits the recorded evidence in a message with own units.
	maxGossipedEvidence = 3
	// maxForwardCount limits the new collectors of an attempt that get the entries.
	maxForwardCount = 2
	// maxLateRounds exceeds the round trip, in rounds, of any validator whose units are to reach a leader in time.
	maxLateRounds = 32
)

// getMaxOwnUnits returns the limit on the units in one unsolicited message.
func (c *Core) getMaxOwnUnits() int { return int(c.config.Network.Parameters.Window) + 1 }

// listUnsharedUnits returns the node's own units above the base, and at least the latest one.
func (c *Core) listUnsharedUnits() []*dag.Unit {
	units := c.graph.GetChain(c.config.Self)
	if len(units) == 0 || !c.canSign() {
		return nil
	}
	first := len(units) - 1
	for first > 0 && len(units)-first < c.getMaxOwnUnits() && !isBelow(units[first-1], c.base) {
		first--
	}
	return units[first:]
}

// encodeUnits returns a message with own units, the evidence that they may depend on, and some unrecorded evidence.
func (c *Core) encodeUnits(units []*dag.Unit) []byte {
	equivocators := c.listUnsharedEquivocators(c.base)
	// The random samples of all senders cover the records, and a collector fetches any that it still lacks.
	for len(equivocators) > maxGossipedEvidence {
		index := c.config.Random.IntN(len(equivocators))
		equivocators = slices.Delete(equivocators, index, index+1)
	}
	batch := c.buildBatch(units, equivocators, c.forks.GetGrant)
	for offset := range min(len(c.unrecordedEquivocators), maxUnrecordedPerMessage) {
		validator := c.unrecordedEquivocators[(int(c.config.Self)+offset)%len(c.unrecordedEquivocators)]
		batch = append(batch, wire.Item{Evidence: c.unrecorded[validator].evidence})
	}
	return c.encodeMessage(&wire.Units{Batch: batch})
}

// sendOwnUnits sends the unshared own units, if there are any, to peers.
func (c *Core) sendOwnUnits(peers ...chain.ValidatorIndex) {
	units := c.listUnsharedUnits()
	if len(units) == 0 {
		return
	}
	message := c.encodeUnits(units)
	for _, peer := range peers {
		c.sendMessage(peer, message)
	}
}

// appendLeader appends the first leader of round to leaders, unless they have it.
func (c *Core) appendLeader(leaders []chain.ValidatorIndex, round chain.Round) []chain.ValidatorIndex {
	if leader, found := c.FindFirstLeader(round); found && !slices.Contains(leaders, leader) {
		return append(leaders, leader)
	}
	return leaders
}

// sendToFirstLeader sends the entries and own units to the round's first leader. A validator whose units missed
// the last bundles also sends them to the leader that many rounds ahead, or they might be in no block. After any
// recent miss it may be late in this round too, so the next round's leader gets its entries in advance.
func (c *Core) sendToFirstLeader() {
	recipients := slices.Clone(c.listCollectors())
	if lateRounds := c.CountLateRounds(); lateRounds != 0 {
		recipients = c.appendLeader(recipients, c.round+lateRounds)
	}
	// A proposer has just broadcast its unit.
	if c.graph.GetLatest(c.config.Self) != c.base {
		c.sendOwnUnits(recipients...)
	}
	if c.canSign() && c.countMissedBundles(c.config.Self, c.listRecentBundles(c.round)) != 0 {
		recipients = c.appendLeader(recipients, c.round+1)
	}
	// The first leader of an era got the entries in the last round of the era before.
	if c.round != 1 || !c.skipsRoundZero() {
		c.forwardEntries(recipients)
	}
}

// sendToCollectors serves the collectors of a new attempt. From the second timeout on, it assumes lost messages too.
func (c *Core) sendToCollectors() {
	c.forwardToCollectors()
	collectors, newCollectors := c.listCollectors(), c.listNewCollectors()
	if units := c.listUnsharedUnits(); len(units) != 0 {
		message := c.encodeUnits(units)
		for rank, collector := range collectors {
			if rank >= len(collectors)-len(newCollectors) {
				c.sendMessage(collector, message)
			} else if c.pacemaker.GetAttempt() > 1 {
				c.repeatMessage(collector, message)
			}
		}
	}
}

// forwardToCollectors forwards the entries to the first few collectors that the current attempt has added.
func (c *Core) forwardToCollectors() {
	collectors := c.listNewCollectors()
	c.forwardEntries(collectors[:min(len(collectors), maxForwardCount)])
}

// forwardEntries sends the entries that no block has yet to leaders. No block of this era
// follows its last, so the entries then wait for the first leader of the next.
func (c *Core) forwardEntries(leaders []chain.ValidatorIndex) {
	if next, found := c.FindNextEraLeader(); found {
		leaders = []chain.ValidatorIndex{next}
	} else if c.head != nil && c.head.IsLastOfEra() {
		return
	}
	leaders = slices.DeleteFunc(slices.Clone(leaders), func(leader chain.ValidatorIndex) bool { return leader == c.config.Self })
	if len(leaders) != 0 && c.isSynchronized {
		c.output.Forwards = append(c.output.Forwards, Forward{Round: c.round, Leaders: leaders, Head: c.head, DueAt: c.now})
	}
}

// HandleForwarded records that the caller has sent entries for forward.
func (c *Core) HandleForwarded(forward Forward) {
	c.hasForwarded = c.hasForwarded || forward.Round == c.round
}

// HandleConnected resends the latest own units to a peer that may have missed them.
func (c *Core) HandleConnected(peer chain.ValidatorIndex) {
	c.resumeFetch()
	if slices.Contains(c.listCollectors(), peer) {
		c.sendOwnUnits(peer)
	}
}
