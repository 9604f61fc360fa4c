package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// maxOfferedTips limits one offer, because the collector sends it to every validator.
	maxOfferedTips = 8
	// maxOfferWait is the longest wait for further offers before a collection starts.
	maxOfferWait = 150 * time.Millisecond
	// offerCollectionTimeout ends a collection for offers. Their signers then collect for themselves,
	// for as long again.
	offerCollectionTimeout = 3 * time.Second
)

// A leader that equivocates can give every validator a tip of its own. Separate collections would then
// cost each node two messages and a quorum's signature checks per validator. So they are merged:
//  1. A collector requests the units of each validator whose unit is blocked on a fork.
//  2. That validator responds with an offer: the units, and its signed tips instead of a proof.
//  3. The collector gets one endorsement per validator for all offers, and then admits their units.
//  4. An endorser that knows another tip of a signer returns that instead.
//     The collector starts again without that signer.
//
// Endorsers check each signer's tips as they would in a request of that signer, so the bound on forks is the same.
type offerState struct {
	// newOfferers lists the peers whose offer is in no collection. The first arrived at firstOfferAt.
	newOfferers  []chain.ValidatorIndex
	firstOfferAt time.Duration
	// offerCollection is the one of tipCollections that has offers, or nil. It started at offerCollectionAt.
	offerCollection   *collection
	offerCollectionAt time.Duration
	// refusesOffersUntil follows a timeout of offerCollection.
	refusesOffersUntil time.Duration
	// repairRound follows the last round with forked proposals, or is 0. mergedRound is the round of the last complete offerCollection.
	repairRound, mergedRound chain.Round
}

// buildOffer returns a response with the whole page of request and the tips for unproven,
// or nil if that exceeds a limit.
func (c *Core) buildOffer(request *unitRequest, unproven []*dag.Unit) []byte {
	page := wire.GetTipPage(unproven[0].Sequence)
	set := c.forks.BuildTipSet(c.config.Self, page)
	if !request.AcceptsOffer || request.OwnUnitCount == 0 || set == nil || !c.canSign() {
		return nil
	}
	units := request.page
	if index := slices.IndexFunc(unproven, func(unit *dag.Unit) bool {
		return !c.graph.IsFaulty(unit.Creator) || wire.GetTipPage(unit.Sequence) != page
	}); index >= 0 {
		units, unproven = units[:slices.Index(units, unproven[index])], unproven[:index]
	}
	set.Tips = slices.DeleteFunc(set.Tips, func(tip wire.Tip) bool {
		return !slices.ContainsFunc(unproven, func(unit *dag.Unit) bool { return unit.Creator == tip.Equivocator })
	})
	if len(set.Tips) > maxOfferedTips {
		return nil
	}
	unendorsed, grants := &admission.EndorsedSet{Set: *set}, map[chain.ValidatorIndex]*admission.Grant{}
	for _, tip := range set.Tips {
		grants[tip.Equivocator] = c.forks.BuildOwnGrant(tip, unendorsed)
	}
	proofs := admission.BuildProofs(unproven, func(unit *dag.Unit) *admission.Grant { return grants[unit.Creator] })
	signed := wire.SignTips(*set, c.config.Start.ID, c.config.Signer)
	encoded := c.encodeMessage(&wire.UnitResponse{
		Batch: c.buildPage(request, units, false), IsOwnUnits: true,
		Offer: &wire.TipOffer{SignedTips: signed, Branches: proofs[0].Branches},
	})
	if len(encoded) > wire.MaxOfferBytes {
		return nil
	}
	return encoded
}

// followsEquivocator reports whether the last followed leader has equivocated.
func (c *Core) followsEquivocator() bool {
	return c.base != nil && c.isKnownEquivocator(c.base.Creator)
}

// isRepairRound reports whether validators may have confirmed different forks of a proposal in the previous round.
func (c *Core) isRepairRound() bool {
	return c.followsEquivocator() || (c.repairRound == c.round && c.round != 0)
}

// awaitsOffers reports whether a collector postpones its proposal although it has a quorum. Each validator that
// it omitted would need a collection of a later leader, and would fail as a leader until then.
func (c *Core) awaitsOffers() bool {
	hasWork := len(c.newOfferers) != 0 || c.offerCollection != nil || c.config.Peers.ownUnits.CountRequests() != 0
	return hasWork && c.isRepairRound() && c.mergedRound != c.round && !c.hasBackupFailed()
}

// recordRepairStep gives collector more time, if it is one and the leader before it has equivocated.
func (c *Core) recordRepairStep(step pacemaker.RepairStep, collector chain.ValidatorIndex) {
	if rank := slices.Index(c.listCollectors(), collector); rank >= 0 && c.isRepairRound() {
		c.pacemaker.RecordRepairStep(c.now, step, rank)
	}
}

func (c *Core) acceptsOffer(peer chain.ValidatorIndex) bool {
	return c.canSign() && c.now >= c.refusesOffersUntil && !c.peers[peer].hasConflictingTips
}

func (c *Core) receiveOffer(peer chain.ValidatorIndex, response *wire.UnitResponse) {
	state, set := &c.peers[peer], &response.Offer.Set
	// The endorsers may have to fetch the evidence from this node.
	lacksEvidence := slices.ContainsFunc(set.Tips, func(tip wire.Tip) bool {
		return c.findEvidence(tip.Equivocator) == nil
	})
	isValid := set.Signer == peer && len(set.Tips) <= maxOfferedTips && c.isPageReached(set.Page) && !lacksEvidence
	outcome := requester.OutcomeEmpty
	if isValid && state.offer == nil && c.acceptsOffer(peer) {
		state.hasConflictingTips = c.recordTips(&response.Offer.SignedTips) != nil
		if !state.hasConflictingTips {
			state.offer, outcome = response, requester.OutcomeComplete
			c.addOfferer(peer)
			c.recordRepairStep(pacemaker.RepairStepOffer, c.config.Self)
		}
	}
	c.config.Peers.ownUnits.RecordResponse(c.now, peer, transport.PeerID(peer), outcome)
	c.fetchAt = c.now
}

func (c *Core) addOfferer(peer chain.ValidatorIndex) {
	if len(c.newOfferers) == 0 {
		c.firstOfferAt = c.now
	}
	c.newOfferers = append(c.newOfferers, peer)
}

func (c *Core) receiveTipConflict(message *wire.TipConflict) {
	for index := range message.Sets {
		set := &message.Sets[index].Set
		if conflict, _ := c.endorser.CheckTips(set); conflict != nil {
			c.peers[set.Signer].hasConflictingTips = true
		}
	}
}

func (c *Core) advanceOffers() {
	if active := c.offerCollection; active != nil {
		hasConflict := slices.ContainsFunc(active.offerers, c.hasConflictingTips)
		deadline := c.offerCollectionAt + offerCollectionTimeout
		if hasConflict {
			// The wait gathers all conflicts. If only hostile endorsers know one, the collection succeeds meanwhile.
			deadline = c.offerCollectionAt + c.config.Peers.endorsements.GetTimeout()
		}
		if c.now < deadline {
			c.output.Deadline = min(c.output.Deadline, deadline)
			return
		}
		if !hasConflict {
			c.refusesOffersUntil = c.now + offerCollectionTimeout
		}
		c.removeTipCollection(active)
		c.newOfferers, c.firstOfferAt = append(active.offerers, c.newOfferers...), 0
	}
	if len(c.newOfferers) == 0 || c.hasOwnProposalInProgress() || c.pacemaker.AwaitsRepair(c.now) {
		return
	}
	if startAt := c.firstOfferAt + maxOfferWait; c.now < startAt && c.config.Peers.ownUnits.CountRequests() != 0 {
		c.output.Deadline = min(c.output.Deadline, startAt)
		return
	}
	c.startOfferCollection()
	// The next call sets the timers, and requests the units of discarded offers again.
	c.output.Deadline, c.fetchAt = c.now, c.now
}

// hasOwnProposalInProgress reports whether the round needs no further offers, and a collection would delay this node's proposal.
func (c *Core) hasOwnProposalInProgress() bool {
	if c.isCollecting() {
		return !c.hasBackupFailed() && !c.awaitsOffers() && c.validators.IsQuorum(c.sumWeightFrom(c.round-1, chain.PhaseProposal))
	}
	return c.base != nil && c.base.Creator == c.config.Self && !c.hasTimedOut()
}

func (c *Core) hasConflictingTips(peer chain.ValidatorIndex) bool {
	return c.peers[peer].hasConflictingTips
}

// startOfferCollection collects for the offers of one page, as far as they fit in a request beside the own tips.
func (c *Core) startOfferCollection() {
	page := c.peers[c.newOfferers[0]].offer.Offer.Set.Page
	freeCount := wire.GetMaxTipCount(c.validators) - len(c.forks.ListEquivocators())
	var included, postponed []chain.ValidatorIndex
	for _, peer := range c.newOfferers {
		switch set := &c.peers[peer].offer.Offer.Set; {
		case !c.acceptsOffer(peer):
			c.peers[peer].offer = nil
		case set.Page == page && len(set.Tips) <= freeCount:
			included, freeCount = append(included, peer), freeCount-len(set.Tips)
		default:
			postponed = append(postponed, peer)
		}
	}
	c.newOfferers = postponed
	if len(included) != 0 {
		c.offerCollection, c.offerCollectionAt = c.startTipCollection(page, included), c.now
		c.recordRepairStep(pacemaker.RepairStepEndorsement, c.config.Self)
	}
}

// admitOffers handles the responses of offerers, with endorsed as their missing proof.
func (c *Core) admitOffers(offerers []chain.ValidatorIndex, endorsed *admission.EndorsedSet) {
	for _, peer := range offerers {
		response := c.peers[peer].offer
		c.peers[peer].offer = nil
		proof := &wire.TipProof{Set: endorsed.Set, Endorsements: endorsed.Endorsements}
		proof.Branches = response.Offer.Branches
		batch := append(wire.Batch{{Proof: proof}}, response.Batch...)
		if err := c.receiveBatch(peer, batch, sourceResponse); err != nil {
			c.penalizePeer(peer, err)
		}
		c.config.Counters.TipOffersMerged++
		c.mergedRound = c.round
		c.mustDetect, c.output.Deadline, c.fetchAt = true, c.now, c.now
	}
}
