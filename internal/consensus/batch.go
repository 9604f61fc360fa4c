package consensus

import (
	"cmp"
	"iter"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// maxPageUnits limits the units of one batch. With a proof for each unit and
	// evidence against each validator, the batch stays within wire.MaxBatchItems.
	maxPageUnits = 1536
	// maxPageBytes limits the approximate size of the units of one batch, with their proofs.
	maxPageBytes = 512 << 10
	// maxGossipedEvidence limits the evidence records in a message that a large network sends from all to all.
	maxGossipedEvidence = 3
)

func sortByPosition(units []*dag.Unit) {
	slices.SortFunc(units, func(a, b *dag.Unit) int { return cmp.Compare(a.Position, b.Position) })
}

// countPageUnits returns how many of the first units fit in one batch of about byteLimit: at least one.
func (c *Core) countPageUnits(units []*dag.Unit, byteLimit int, getGrant func(*dag.Unit) *admission.Grant) int {
	quorumBytes, equivocators := 66*c.validators.Len(), c.forks.ListEquivocators()
	bodyBytes := max(maxPageBytes/wire.MaxBatchBodies, chain.HeaderBodySize+2*c.validators.Len()) + 2*len(equivocators)
	// A batch omits an explicit id that equals its last one for that validator.
	lastCited := make([]*dag.Unit, len(equivocators))
	bodies, sets, grants := map[*chain.HeaderBody]bool{}, map[*admission.EndorsedSet]bool{}, map[*admission.Grant]bool{}
	size := 0
	for count, unit := range units {
		size += chain.MinHeaderFieldsSize
		if !bodies[unit.Body] {
			bodies[unit.Body], size = true, size+bodyBytes
			for index, validator := range equivocators {
				if cited := c.graph.GetCited(unit.Panorama, validator); cited != nil && cited != lastCited[index] {
					lastCited[index], size = cited, size+len(cited.ID)
				}
			}
		}
		if c.graph.GetSentCertificate(unit) != nil {
			size += quorumBytes
		}
		if grant := getGrant(unit); grant != nil && !grants[grant] {
			grants[grant], size = true, size+32*len(grant.Branch.BodyHashes)
			if !sets[grant.Endorsed] {
				sets[grant.Endorsed], size = true, size+quorumBytes
			}
		}
		if count == maxPageUnits || (size > byteLimit && count > 0) {
			return count
		}
	}
	return len(units)
}

// buildBatch lists units, which are in acceptance order, after their proofs.
// Each record of equivocators stands where this node recorded it, so that the
// receiver can accept the earlier units of that validator without a proof.
func (c *Core) buildBatch(units []*dag.Unit, equivocators []*admission.Equivocator, getGrant func(*dag.Unit) *admission.Grant) wire.Batch {
	itemCount, items := c.iterateBatch(units, equivocators, getGrant)
	batch, candidates := make(wire.Batch, 0, itemCount), make([]dag.Candidate, 0, len(units))
	for item := range items {
		if item.Unit != nil {
			candidates = append(candidates, *item.Unit)
			item.Unit = &candidates[len(candidates)-1]
		}
		batch = append(batch, item)
	}
	return batch
}

// iterateBatch yields the items of buildBatch. Each unit overwrites the candidate of the one before.
func (c *Core) iterateBatch(units []*dag.Unit, equivocators []*admission.Equivocator, getGrant func(*dag.Unit) *admission.Grant) (itemCount int, items iter.Seq[wire.Item]) {
	proofs := admission.BuildProofs(units, getGrant)
	return len(proofs) + len(units) + len(equivocators), func(yield func(wire.Item) bool) {
		for _, proof := range proofs {
			if !yield(wire.Item{Proof: proof}) {
				return
			}
		}
		var candidate dag.Candidate
		citations := map[*dag.Panorama]*dag.Citations{}
		for units, equivocators := units, equivocators; len(units)+len(equivocators) != 0; {
			item := wire.Item{Unit: &candidate}
			if len(equivocators) != 0 && (len(units) == 0 || equivocators[0].Position <= units[0].Position) {
				item, equivocators = wire.Item{Evidence: equivocators[0].Evidence}, equivocators[1:]
			} else {
				panorama := units[0].Panorama
				if citations[panorama] == nil {
					citations[panorama] = c.graph.GetCitations(panorama)
				}
				candidate, units = *c.graph.GetCandidate(units[0], citations[panorama]), units[1:]
			}
			if !yield(item) {
				return
			}
		}
	}
}

// buildBundle returns proposal with the part of its downset that the peers do not hold yet.
func (c *Core) buildBundle(proposal *dag.Unit) wire.Batch {
	base, units := c.base, []*dag.Unit{proposal}
	if base != nil && (base.Creator != c.config.Self || base == c.leaderWitness) && !c.isCitedByQuorum(base, proposal.Panorama) {
		base = c.previousBase
	}
	if c.config.Timing.Mode == ModePipelined {
		units = c.graph.CollectDownset(units, func(unit *dag.Unit) bool { return isBelow(unit, base) })
		sortByPosition(units)
		// Peers fetch the oldest units if not all fit.
		slices.Reverse(units)
		units = units[:c.countPageUnits(units, maxPageBytes, c.forks.GetGrant)]
		slices.Reverse(units)
	}
	return c.buildBatch(units, c.listUnsharedEquivocators(base), c.forks.GetGrant)
}

// isBelow reports whether unit is probably base or in its downset. For a
// validator that base marks faulty, the acceptance order has to stand in.
func isBelow(unit, base *dag.Unit) bool {
	if base == nil || unit.Position > base.Position {
		return false
	}
	return unit == base || unit.GetEntry() <= base.Panorama.GetEntries()[unit.Creator]
}

func (c *Core) isCitedByQuorum(unit *dag.Unit, panorama *dag.Panorama) bool {
	var weight chain.Weight
	for index, validatorWeight := range c.validators.Weights {
		cited := c.graph.GetCited(panorama, chain.ValidatorIndex(index))
		if cited != nil && (cited == unit || cited.Panorama.GetEntries()[unit.Creator] >= unit.GetEntry()) {
			weight += validatorWeight
		}
	}
	return c.validators.IsQuorum(weight)
}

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
	if entries := c.config.Host.CollectForward(c.listUnexecuted(c.head)); entries != nil {
		message := c.encodeMessage(&wire.Forward{Entries: entries})
		c.sendMessage(leader, message)
		if later, found := c.findLaterLeader(); found && c.escalation == 0 && later != leader {
			c.sendMessage(later, message)
		}
		c.hasForwarded = true
	}
}

// HandleConnected resends the latest own units to a peer that may have missed them.
func (c *Core) HandleConnected(peer chain.ValidatorIndex) {
	c.peers[peer].requestDeadline, c.peers[peer].unproductiveCount = 0, 0
	if c.isStalled || c.escalation > 0 {
		c.unproductiveCount, c.fetchAt = 0, min(c.fetchAt, c.now+c.getRequestSpacing())
	}
	if c.isFullMode() || c.wasStalled || slices.Contains(c.leaders, peer) {
		c.sendOwnUnits(peer)
	}
}
