package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// The backoff between repeats of an endorsement request ends at a multiple of the request spacing, within these limits.
	minCollectionInterval = 500 * time.Millisecond
	maxCollectionInterval = 4 * time.Second
	// The longest delay of a tip collection is the validator count times a spacing. The spacing covers
	// the work of one collection, which is endorsementTime for each validator, up to maxCollectionSpacing.
	endorsementTime      = 40 * time.Microsecond
	maxCollectionSpacing = 10 * time.Millisecond
	// maxEvidencePerRepeat limits the records in one sending of a tip request to all peers, to about 1.6 MB.
	maxEvidencePerRepeat = 3000
	// In a large recovery every validator may collect at once, and the answers to unit requests spread the
	// evidence. So requests carry less of it, and are repeated sooner.
	maxRecoveryEvidencePerRepeat  = 300
	maxRecoveryCollectionInterval = time.Second
	// maxOwnUnitBytesPerRepeat limits the own units in one sending of a window request to all peers of a large network.
	maxOwnUnitBytesPerRepeat = 128 << 10
)

// collection is a request for a quorum's endorsements, repeated until it is answered.
type collection struct {
	*admission.Collector
	request []byte
	// evidence belongs to a tip request. Each peer gets the part that it may lack.
	evidence []*chain.Evidence
	// nextPeer is the first peer that a limit left without evidence or units. The next repeat starts there.
	nextPeer int
	isRepeat bool
	repeatAt time.Duration
	interval time.Duration
}

type endorsementState struct {
	// tipCollection is for tipSet, and windowCollection for windowUnit. Either may be nil.
	tipCollection, windowCollection *collection
	tipSet                          wire.TipSet
	windowUnit                      *dag.Unit
	// isWindowAwaited is set while the next own unit lacks only the certificate from windowCollection.
	isWindowAwaited bool
	// tipCollectionAt is the time from which a request may start the next tip collection, or 0.
	tipCollectionAt time.Duration
	// waitingRequests has, for each peer, the request that is answered when tipCollection is complete, or nil.
	waitingRequests []*wire.UnitRequest
	// deferredTipSets has, for each peer, the set that this node endorses once it holds all its evidence, or nil.
	deferredTipSets []*wire.TipSet
	// deferredWindows has, for each peer of a large network, the request that this node could not endorse yet, or nil.
	deferredWindows []*wire.WindowRequest
	// windowRequestRounds has, for each peer, the round in which its last window request arrived.
	windowRequestRounds []chain.Round
}

func (c *Core) findCollector(digest chain.Hash) *admission.Collector {
	for _, active := range []*collection{c.tipCollection, c.windowCollection} {
		if active != nil && active.Digest == digest {
			return active.Collector
		}
	}
	return nil
}

// signEndorsement signs digest. The log is synced first, so that a restart
// cannot forget the tip, the evidence or the unit that it vouches for.
func (c *Core) signEndorsement(digest chain.Hash) chain.Signature {
	c.output.MustSync = true
	c.config.Counters.EndorsementsSigned++
	return c.config.Signer.Sign(chain.BuildSigningMessage(chain.DomainEndorsement, digest))
}

// getMaxCollectionInterval bounds the time for which a collection stays incomplete after a needed endorser has returned.
func (c *Core) getMaxCollectionInterval() time.Duration {
	if c.IsLargeRecovery() {
		return maxRecoveryCollectionInterval
	}
	return min(max(4*c.getRequestSpacing(), minCollectionInterval), maxCollectionInterval)
}

func (c *Core) startCollection(digest chain.Hash, request wire.Message) *collection {
	started := &collection{Collector: admission.NewCollector(c.validators, digest), request: c.encodeMessage(request), repeatAt: c.now, interval: min(c.getTimeout(), c.getMaxCollectionInterval())}
	started.Add(c.config.Self, c.signEndorsement(digest))
	return started
}

// startTipCollection collects at once only in a recent leader. Usually many validators hold the
// same fork, and one proof serves all who lack it, so the others first wait a random time.
// In a large recovery each validator may hold forks of its own, and the round waits for the last proof, so none waits.
func (c *Core) startTipCollection() {
	if c.tipCollection != nil || !c.canSign() {
		return
	}
	if c.tipCollectionAt == 0 {
		count := time.Duration(c.validators.Len())
		c.tipCollectionAt = c.now + 1 + time.Duration(c.config.Random.Int64N(int64(count*min(count*endorsementTime, maxCollectionSpacing))))
	}
	units := c.graph.GetChain(c.config.Self)
	hasLed := slices.ContainsFunc(units[max(0, len(units)-pendingRounds):], func(unit *dag.Unit) bool { return unit.Body.Phase == chain.PhaseProposal })
	if !hasLed && c.now < c.tipCollectionAt && !c.IsLargeRecovery() {
		return
	}
	c.tipCollectionAt = 0
	if request := c.forks.BuildTipRequest(c.config.Self); request != nil {
		c.config.Counters.TipCollections++
		c.tipSet, c.tipCollection = request.Set, c.startCollection(request.Set.ComputeDigest(c.config.Start.ID), &wire.TipRequest{Set: request.Set})
		c.tipCollection.evidence = request.Evidence
	}
}

// hasMarkedFaulty reports whether an accepted or pending unit of peer shows that it holds evidence against equivocator.
func (c *Core) hasMarkedFaulty(peer, equivocator chain.ValidatorIndex) bool {
	if latest := c.graph.GetLatest(peer); latest != nil && latest.Panorama.GetEntries()[equivocator] == dag.Faulty {
		return true
	}
	return slices.ContainsFunc(c.pending.GetUnits(peer), func(pending *admission.Pending) bool {
		return pending.Candidate.Header.Creator == peer && pending.Candidate.Citations.MarksFaulty(equivocator)
	})
}

// omitHeldEvidence returns a copy of records without those that peer has shown to hold. It omits them only
// in a large network that is recovering, where there can be a hundred records and every validator sends requests.
func (c *Core) omitHeldEvidence(records []*chain.Evidence, peer chain.ValidatorIndex) []*chain.Evidence {
	isRecovering := len(records) != 0 && (c.isLargeFullRound() || c.IsDegraded())
	return slices.DeleteFunc(slices.Clone(records), func(record *chain.Evidence) bool {
		return isRecovering && c.hasMarkedFaulty(peer, record.GetValidator())
	})
}

// selectTipEvidence returns the evidence that the next tip request to peer includes. Evidence is 16 times the size of
// a tip, so the first request omits what the base shows the peers to hold. In a large full round it omits all,
// because the units carry it and many validators collect at once.
func (c *Core) selectTipEvidence(active *collection, peer chain.ValidatorIndex) []*chain.Evidence {
	return slices.DeleteFunc(c.omitHeldEvidence(active.evidence, peer), func(record *chain.Evidence) bool {
		return !active.isRepeat && (c.isLargeFullRound() || (c.base != nil && c.base.Panorama.GetEntries()[record.GetValidator()] == dag.Faulty))
	})
}

// requestsWindows reports whether the node asks for the window certificates that it needs. In pipelined rounds
// a later bundle brings the citations, but a degraded network may lack the quorum for that bundle.
func (c *Core) requestsWindows() bool { return c.isFullMode() || c.IsDegraded() }

// getWindowCertificate returns a certificate for the unit after previous, or nil.
func (c *Core) getWindowCertificate(previous *dag.Unit) *dag.WindowCertificate {
	window := c.config.Network.Parameters.Window
	isUseful := c.windowCollection != nil && c.windowUnit.Sequence+window > previous.Sequence
	if !isUseful && c.requestsWindows() {
		c.config.Counters.WindowCollections++
		// A unit that needs a certificate has at least one window of units below it.
		c.windowUnit = c.graph.GetAncestor(previous, previous.Sequence-(previous.Sequence+1)%window)
		request := &wire.WindowRequest{Sequence: c.windowUnit.Sequence, UnitID: c.windowUnit.ID}
		c.windowCollection = c.startCollection(dag.ComputeWindowDigest(request.UnitID), request)
	} else if !isUseful {
		return nil
	}
	if signatures := c.windowCollection.GetQuorum(); signatures != nil {
		return &dag.WindowCertificate{Sequence: c.windowUnit.Sequence, UnitID: c.windowUnit.ID, Signatures: signatures}
	}
	c.isWindowAwaited = true
	return nil
}

func (c *Core) advanceCollections() {
	if c.tipCollection != nil && c.tipCollection.GetQuorum() != nil {
		c.forks.SetOwnEndorsements(c.tipSet, c.tipCollection.GetQuorum())
		c.tipCollection = nil
		c.serveWaitingRequests()
	}
	if len(c.output.Exposed) != 0 {
		for index, set := range c.deferredTipSets {
			if set != nil {
				c.endorseTips(chain.ValidatorIndex(index), &wire.TipRequest{Set: *set})
			}
		}
	}
	if c.isLargeFullRound() {
		for index, request := range c.deferredWindows {
			if request != nil {
				c.endorseWindow(chain.ValidatorIndex(index), request)
			}
		}
	}
	c.repeatRequest(c.tipCollection)
	if c.isWindowAwaited && c.requestsWindows() {
		c.repeatRequest(c.windowCollection)
	}
}

func (c *Core) repeatRequest(active *collection) {
	if active == nil || active.GetQuorum() != nil || !c.hasReached(active.repeatAt) {
		return
	}
	// A peer backs only a unit that it has accepted, and the first copy may have been lost.
	var ownUnits []byte
	if active == c.windowCollection && c.isFullMode() {
		ownUnits = c.encodeOwnUnits()
	}
	evidenceLimit := maxEvidencePerRepeat
	if c.IsLargeRecovery() {
		evidenceLimit = maxRecoveryEvidencePerRepeat
	}
	count, first, sentEvidenceCount, sentUnitBytes := c.validators.Len(), active.nextPeer, 0, 0
	for offset := range count {
		peer := chain.ValidatorIndex((first + offset) % count)
		if !active.Needs(peer) || c.isExposed(peer) {
			continue
		}
		if ownUnits != nil {
			c.sendMessage(peer, ownUnits)
			if sentUnitBytes += len(ownUnits); sentUnitBytes >= maxOwnUnitBytesPerRepeat && count > maxSmallNetwork {
				ownUnits, active.nextPeer = nil, int(peer)+1
			}
		}
		request := active.request
		if evidence := c.selectTipEvidence(active, peer); len(evidence) != 0 && sentEvidenceCount < evidenceLimit {
			request = c.encodeMessage(&wire.TipRequest{Set: c.tipSet, Evidence: evidence})
			if sentEvidenceCount += len(evidence); sentEvidenceCount >= evidenceLimit {
				active.nextPeer = int(peer) + 1
			}
		}
		c.sendMessage(peer, request)
	}
	active.isRepeat = true
	active.repeatAt, active.interval = c.now+active.interval, min(2*active.interval, c.getMaxCollectionInterval())
	c.hasReached(active.repeatAt)
}

// chargeEndorsement reports whether this node may sign an endorsement for peer now, and charges it.
func (c *Core) chargeEndorsement(peer chain.ValidatorIndex) bool {
	return c.canSign() && c.config.Budgets.ChargeEndorsement(c.now, int(peer))
}

func (c *Core) endorseTips(peer chain.ValidatorIndex, request *wire.TipRequest) {
	for _, evidence := range request.Evidence {
		c.addSuspect(evidence)
	}
	lacksEvidence := slices.ContainsFunc(request.Set.Tips, func(tip wire.Tip) bool { return !c.isExposed(tip.Equivocator) })
	if c.deferredTipSets[peer] = nil; lacksEvidence && c.IsLargeRecovery() {
		c.deferredTipSets[peer] = &wire.TipSet{Signer: request.Set.Signer, Tips: request.Set.Tips}
	}
	if lacksEvidence || !c.chargeEndorsement(peer) {
		return
	}
	isEndorsed, isNew := c.endorser.Endorse(&request.Set)
	if isNew {
		c.appendRecord(request.Set.Append([]byte{recordEndorsement}))
	}
	if isEndorsed {
		c.sendEndorsement(peer, request.Set.ComputeDigest(c.config.Start.ID))
	}
}

func (c *Core) receiveWindowRequest(peer chain.ValidatorIndex, request *wire.WindowRequest) {
	c.endorseWindow(peer, request)
	if c.windowRequestRounds[peer] = c.round; c.lacksQuorumWithoutWindows() {
		c.switchToFullRound()
	}
}

// lacksQuorumWithoutWindows reports whether a degraded pipelined round needs validators that have just asked for a
// window certificate. Only a full round has those, so further timeouts would be in vain. False requests can
// stall only a round that their senders' silence would. Hostile leaders can make a validator look inactive,
// so that counts only after a timeout: they then need as many turns as for a stall by three timeouts.
func (c *Core) lacksQuorumWithoutWindows() bool {
	if !c.isSynchronized || c.isLargeFullRound() || !c.IsDegraded() {
		return false
	}
	var weight chain.Weight
	hasRequest := false
	for index, request := range c.deferredWindows {
		validator := chain.ValidatorIndex(index)
		switch {
		case request != nil && c.windowRequestRounds[index]+1 >= c.round, validator == c.config.Self && c.isWindowAwaited:
			hasRequest = true
		case !c.isExposed(validator) && (c.escalation == 0 || c.isActive(validator, c.round)):
			weight += c.validators.Weights[index]
		}
	}
	return hasRequest && !c.validators.IsQuorum(weight)
}

// endorseWindow backs only every Kth unit of a chain, where K is the window. Any K successive
// units include one, and no creator can make the nodes store a certificate for each unit.
func (c *Core) endorseWindow(peer chain.ValidatorIndex, request *wire.WindowRequest) {
	c.deferredWindows[peer] = nil
	if (request.Sequence+1)%c.config.Network.Parameters.Window != 0 || c.isExposed(peer) {
		return
	}
	if (c.isFullMode() || c.wasStalled) && c.graph.FindUnit(peer, request.Sequence, request.UnitID) != nil {
		if c.chargeEndorsement(peer) {
			c.sendEndorsement(peer, dag.ComputeWindowDigest(request.UnitID))
		}
	} else if c.validators.Len() > maxSmallNetwork {
		c.deferredWindows[peer] = request
	}
}

func (c *Core) sendEndorsement(peer chain.ValidatorIndex, digest chain.Hash) {
	c.sendMessage(peer, c.encodeMessage(&wire.Endorsement{Digest: digest, Signature: c.signEndorsement(digest)}))
}
