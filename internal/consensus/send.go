package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// maxGossipedEvidence limits the evidence records in a message that a large network sends from all to all.
const maxGossipedEvidence = 3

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

// encodeUnits returns a message with own units, the evidence that they may depend on, and some against suspects.
func (c *Core) encodeUnits(units []*dag.Unit) []byte {
	equivocators := c.listUnsharedEquivocators(c.base)
	// The records of 50 equivocators would make one full round 16 MB per sender at 300 validators.
	// The random samples of all senders cover them, and a peer fetches any that it still lacks.
	for len(equivocators) > maxGossipedEvidence && c.isLargeFullRound() {
		index := c.config.Random.IntN(len(equivocators))
		equivocators = slices.Delete(equivocators, index, index+1)
	}
	batch := c.buildBatch(units, equivocators, c.forks.GetGrant)
	for offset := range min(len(c.suspectList), maxSuspectsPerMessage) {
		validator := c.suspectList[(int(c.config.Self)+offset)%len(c.suspectList)]
		batch = append(batch, wire.Item{Evidence: c.suspects[validator].evidence})
	}
	return c.encodeMessage(&wire.Units{Batch: batch})
}

// encodeOwnUnits returns a message with the unshared own units, or nil if there are none.
func (c *Core) encodeOwnUnits() []byte {
	if units := c.listUnsharedUnits(); len(units) != 0 {
		return c.encodeUnits(units)
	}
	return nil
}

func (c *Core) sendOwnUnits(peer chain.ValidatorIndex) {
	if message := c.encodeOwnUnits(); message != nil {
		c.sendMessage(peer, message)
	}
}

// findLaterLeader returns, for a validator whose units missed the last bundles, the leader
// that many rounds ahead. Without it, the units and entries of one that is always late would be in no block.
func (c *Core) findLaterLeader() (leader chain.ValidatorIndex, found bool) {
	units := c.listUnsharedUnits()
	if len(units) == 0 || units[0].Body.Round+1 >= c.round || isBelow(units[0], c.base) || c.isFullMode() {
		return 0, false
	}
	leaders := c.listActiveLeaders(c.round + min(c.round-1-units[0].Body.Round, pendingRounds-1))
	if len(leaders) == 0 {
		return 0, false
	}
	return leaders[0], true
}

// getStandbyCount returns the number of leaders after the awaited one that get the own units before their turn. A copy saves
// them a collection after a timeout, but in a large network collecting makes the validators on their machine late in every round.
func (c *Core) getStandbyCount() int {
	if c.validators.Len() > maxSmallNetwork {
		return 0
	}
	return 1
}

// sendToLeaders sends the unshared own units to the round's first leader and its standby, and to a later leader if they are late.
func (c *Core) sendToLeaders() {
	units := c.listUnsharedUnits()
	if len(units) == 0 || isBelow(units[len(units)-1], c.base) || !c.isSynchronized {
		return
	}
	message := c.encodeUnits(units)
	recipients := slices.Clone(c.leaders[:min(1+c.getStandbyCount(), len(c.leaders))])
	if later, found := c.findLaterLeader(); found && !slices.Contains(recipients, later) {
		recipients = append(recipients, later)
	}
	for _, leader := range recipients {
		c.sendMessage(leader, message)
	}
}

// forwardEntries sends the entries that no block has yet to the awaited leader.
func (c *Core) forwardEntries() {
	leader, found := c.FindLeader()
	if !found || leader == c.config.Self || !c.isSynchronized {
		return
	}
	forward := Forward{Round: c.round, Leaders: []chain.ValidatorIndex{leader}, Head: c.head}
	later, found := c.findLaterLeader()
	if found && c.escalation == 0 && later != leader && later != c.config.Self {
		forward.Leaders = append(forward.Leaders, later)
	}
	c.output.Forwards = append(c.output.Forwards, forward)
}

// HandleForwarded records that the caller has sent entries for forward.
func (c *Core) HandleForwarded(forward Forward) {
	c.hasForwarded = c.hasForwarded || forward.Round == c.round
}

// HandleConnected resends the latest own units to a peer that may have missed them.
func (c *Core) HandleConnected(peer chain.ValidatorIndex) {
	c.resumeFetch()
	if c.isFullMode() || c.wasStalled || slices.Contains(c.leaders, peer) {
		c.sendOwnUnits(peer)
	}
}
