package consensus

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// volunteerCount is the number of validators that prove any fork on request. About as many more
	// do so in each attempt of a stalled round.
	volunteerCount = 8
	// recentChainRounds is the age of an equivocator's last unit up to which leaders prove its chain.
	recentChainRounds = 8
)

// listVolunteers returns the volunteers of the whole era. They follow from the schedule, so a node that lags finds them.
func (c *Core) listVolunteers() []chain.ValidatorIndex {
	leaders := c.schedule.GetLeaders(1)
	return leaders[:min(len(leaders), volunteerCount)]
}

// drawVolunteer decides by weight whether this node is a volunteer in the current attempt.
func (c *Core) drawVolunteer() {
	share := float64(c.validators.Weights[c.config.Self]) / float64(c.validators.TotalWeight)
	c.isVolunteer = c.isStalled() && c.config.Random.Float64() < volunteerCount*share
}

// mustCollect reports whether a request of peer makes this node collect endorsements for fork. A collection
// costs two messages per validator, and any peer can claim to lack a fork, so few nodes may respond that way.
func (c *Core) mustCollect(peer chain.ValidatorIndex, request *unitRequest, fork *dag.Unit) bool {
	units := c.graph.GetChain(c.config.Self)
	isProposal := func(unit *dag.Unit) bool { return unit.Body.Phase == chain.PhaseProposal }
	hasLed := slices.ContainsFunc(units[max(0, len(units)-pendingRounds):], isProposal)
	hasSentBundle := hasLed || (c.base != nil && c.base.Creator == c.config.Self)
	isRecent := c.graph.GetLatest(fork.Creator).Body.Round+recentChainRounds >= c.round
	isNeededByCollector := request.OwnUnitCount != 0 && slices.Contains(c.listCollectors(), peer)
	isVolunteer := c.isVolunteer || slices.Contains(c.listVolunteers(), c.config.Self)
	return isVolunteer || (hasSentBundle && (isRecent || c.hasTimedOut())) ||
		(c.isStalled() && (c.isCollecting() || isNeededByCollector))
}

// mayOffer reports whether the round may be waiting for the own units that request names, which depend on fork.
func (c *Core) mayOffer(request *unitRequest, fork *dag.Unit) bool {
	return request.AcceptsOffer && (c.isRepairRound() || (c.base != nil && c.base.Creator == fork.Creator) || c.hasTimedOut())
}

// closeChains fetches or records the evidence against the creators of units, which holder claims to hold.
func (c *Core) closeChains(holder chain.ValidatorIndex, units []*dag.Unit) {
	for _, unit := range units {
		c.noteEvidenceClaim(holder, unit.Creator)
	}
	c.recordOverdueEvidence(0)
}

func (c *Core) isCollectingOwnTips(page wire.TipPage) bool {
	return slices.ContainsFunc(c.tipCollections, func(active *collection) bool {
		return active.ownTips != nil && active.ownTips.Page == page
	})
}

func (c *Core) collectOwnTips(page wire.TipPage) {
	if !c.isCollectingOwnTips(page) {
		c.startTipCollection(page, nil)
	}
}

// startTipCollection returns a new collection for the offers of offerers, and for the
// node's own tips in page unless another collection has those. It returns nil if there is no tip.
func (c *Core) startTipCollection(page wire.TipPage, offerers []chain.ValidatorIndex) *collection {
	if !c.canSign() {
		return nil
	}
	request := new(wire.TipRequest)
	for _, peer := range offerers {
		request.Sets = append(request.Sets, c.peers[peer].offer.Offer.SignedTips)
	}
	var ownTips *wire.TipSet
	if !c.isCollectingOwnTips(page) {
		ownTips = c.forks.BuildTipSet(c.config.Self, page)
	}
	if ownTips != nil {
		request.Sets = append(request.Sets, wire.SignTips(*ownTips, c.config.Start.ID, c.config.Signer))
	}
	if len(request.Sets) == 0 {
		return nil
	}
	slices.SortFunc(request.Sets, func(a, b wire.SignedTips) int { return cmp.Compare(a.Set.Signer, b.Set.Signer) })
	merged := request.MergeSets(c.config.Self)
	started := c.newCollection(merged.ComputeDigest(c.config.Start.ID), request)
	started.tipSet, started.ownTips, started.offerers = merged, ownTips, offerers
	c.tipCollections = append(c.tipCollections, started)
	c.config.Counters.TipCollections++
	return started
}

func (c *Core) advanceTipCollections() {
	if attempt := c.pacemaker.GetAttempt(); attempt != c.volunteerAttempt {
		c.volunteerAttempt = attempt
		c.drawVolunteer()
	}
	for _, active := range slices.Clone(c.tipCollections) {
		if signatures := active.GetQuorum(); signatures != nil {
			endorsed := &admission.EndorsedSet{Set: *active.tipSet, Endorsements: signatures}
			if active.ownTips != nil {
				c.forks.SetOwnEndorsements(active.ownTips, endorsed)
			}
			c.admitOffers(active.offerers, endorsed)
			c.removeTipCollection(active)
		}
	}
	c.advanceOffers()
	for _, active := range c.tipCollections {
		c.setRequested(active, true)
	}
	if len(c.output.NewEquivocators)+len(c.output.Evidence) != 0 {
		c.resumeUnitRequests()
	}
}

func (c *Core) removeTipCollection(removed *collection) {
	c.setRequested(removed, false)
	c.tipCollections = slices.DeleteFunc(c.tipCollections, func(active *collection) bool { return active == removed })
	if c.offerCollection == removed {
		c.offerCollection = nil
	}
	c.resumeUnitRequests()
}

// isPageReached reports whether a unit whose dependencies are held can be in page:
// a chain has at most two units per round.
func (c *Core) isPageReached(page wire.TipPage) bool {
	return page != wire.Unpaged && chain.Round(page.GetFirstSequence()/2) <= c.highestRound+1
}

// recordTips makes the tips of signed the only ones of their signer,
// unless it returns an earlier set that contradicts them.
func (c *Core) recordTips(signed *wire.SignedTips) (conflict *wire.SignedTips) {
	conflict, isNew := c.endorser.CheckTips(&signed.Set)
	if isNew {
		c.endorser.RecordTips(*signed)
		c.appendRecord(signed.Set.Append([]byte{recordEndorsement}))
	}
	return conflict
}

// endorseTips responds to request once this node holds evidence against each of its equivocators.
func (c *Core) endorseTips(peer chain.ValidatorIndex, request *wire.TipRequest) {
	state := &c.peers[peer]
	state.deferredTips = nil
	merged := request.MergeSets(peer)
	if !c.canSign() || !c.isPageReached(merged.Page) {
		return
	}
	for _, tip := range merged.Tips {
		if !c.isKnownEquivocator(tip.Equivocator) {
			c.noteEvidenceClaim(peer, tip.Equivocator)
			state.deferredTips = request
		}
	}
	if state.deferredTips != nil {
		return
	}
	var conflicts []wire.SignedTips
	for index := range request.Sets {
		if conflict := c.recordTips(&request.Sets[index]); conflict != nil {
			conflicts = append(conflicts, *conflict)
		}
	}
	if len(conflicts) == 0 {
		c.sendEndorsement(peer, merged.ComputeDigest(c.config.Start.ID))
		c.recordRepairStep(pacemaker.RepairStepEndorsement, peer)
		return
	}
	// A set from the log has no signature. The random samples of all endorsers cover the others.
	isUnsigned := func(signed wire.SignedTips) bool { return signed.Signature == chain.Signature{} }
	conflicts = slices.DeleteFunc(conflicts, isUnsigned)
	for len(conflicts) > wire.MaxConflictCount {
		index := c.config.Random.IntN(len(conflicts))
		conflicts = slices.Delete(conflicts, index, index+1)
	}
	if len(conflicts) != 0 {
		c.sendMessage(peer, c.encodeMessage(&wire.TipConflict{Sets: conflicts}))
	}
}
