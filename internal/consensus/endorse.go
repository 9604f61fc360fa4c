package consensus

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// collection is a request for a quorum's endorsements of tips or of an own unit.
type collection struct {
	*admission.Collector
	request []byte
	// Exactly one of tipSet and windowUnit is set.
	tipSet     *wire.TipSet
	windowUnit *dag.Unit
	// ownTips, which may be nil, and the offers of offerers are the parts of tipSet.
	ownTips  *wire.TipSet
	offerers []chain.ValidatorIndex
	// isRequested is set while the requester holds its requests.
	isRequested bool
}

type endorsementState struct {
	offerState
	// tipCollections has at most one collection for own tips per page. An endorser may need
	// the units of one page before it endorses the next, so they must not wait for each other.
	tipCollections []*collection
	// isVolunteer is drawn for each attempt of a stalled round.
	// volunteerAttempt is the last attempt that was considered.
	isVolunteer      bool
	volunteerAttempt int
	// windowCollection is the last collection for an own unit, or nil.
	windowCollection *collection
	// isWindowAwaited is set while the next own unit lacks only the certificate from windowCollection.
	isWindowAwaited bool
	// timedOutRoundCount is one above the last round that has timed out twice, or 0.
	timedOutRoundCount chain.Round
	// windowRequesters lists the peers that may have a deferredWindow.
	windowRequesters []chain.ValidatorIndex
}

func (c *Core) findCollection(digest chain.Hash) *collection {
	for _, active := range c.tipCollections {
		if active.Digest == digest {
			return active
		}
	}
	if c.windowCollection != nil && c.windowCollection.Digest == digest {
		return c.windowCollection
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

func (c *Core) newCollection(digest chain.Hash, request wire.Message) *collection {
	created := &collection{Collector: admission.NewCollector(c.validators, digest), request: c.encodeMessage(request)}
	created.Add(c.config.Self, c.signEndorsement(digest))
	return created
}

// setRequested opens or closes the requests of active. They start after the
// node's own index, so that no peer is last for every sender.
func (c *Core) setRequested(active *collection, isRequested bool) {
	if active.isRequested == isRequested {
		return
	}
	active.isRequested = isRequested
	endorsements := c.config.Peers.endorsements
	if !isRequested {
		endorsements.RemoveRequests(func(key endorsementKey) bool { return key.collection == active })
		return
	}
	for offset := range c.validators.Len() {
		peer := chain.ValidatorIndex((int(c.config.Self) + offset) % c.validators.Len())
		if active.NeedsSigner(peer) && !c.isKnownEquivocator(peer) {
			endorsements.AddRequestTo(endorsementKey{active, peer}, transport.PeerID(peer), c.now)
		}
	}
}

// getWindowCertificate returns a certificate for the unit after previous, or nil. Before the
// second timeout it requests none, because a later bundle brings the citations that replace it.
func (c *Core) getWindowCertificate(previous *dag.Unit) *dag.WindowCertificate {
	window, active := c.config.Network.Parameters.Window, c.windowCollection
	if active == nil || active.windowUnit.Sequence+window <= previous.Sequence {
		if !c.hasBackupFailed() {
			return nil
		}
		if active != nil {
			c.setRequested(active, false)
		}
		c.config.Counters.WindowCollections++
		// A unit that needs a certificate has at least one window of units below it.
		unit := c.graph.GetAncestor(previous, previous.Sequence-(previous.Sequence+1)%window)
		request := &wire.WindowRequest{Sequence: unit.Sequence, UnitID: unit.ID}
		active = c.newCollection(dag.ComputeWindowDigest(unit.ID), request)
		active.windowUnit = unit
		c.windowCollection = active
	}
	if signatures := active.GetQuorum(); signatures != nil {
		unit := active.windowUnit
		return &dag.WindowCertificate{Sequence: unit.Sequence, UnitID: unit.ID, Signatures: signatures}
	}
	c.isWindowAwaited = true
	return nil
}

func (c *Core) receiveEndorsement(peer chain.ValidatorIndex, endorsement *wire.Endorsement) {
	if active := c.findCollection(endorsement.Digest); active != nil {
		active.Add(peer, endorsement.Signature)
		key := endorsementKey{active, peer}
		c.config.Peers.endorsements.RecordResponse(c.now, key, transport.PeerID(peer), requester.OutcomeComplete)
	}
}

func (c *Core) advanceCollections() {
	if c.hasBackupFailed() {
		c.timedOutRoundCount = c.round + 1
	}
	c.advanceTipCollections()
	if active := c.windowCollection; active != nil {
		c.setRequested(active, c.isWindowAwaited && c.mayNeedWindows() && active.GetQuorum() == nil)
	}
	c.endorseDeferred(len(c.output.NewEquivocators) != 0)
	due, deadline := c.config.Peers.endorsements.TakeDueRequests(c.now, nil)
	c.output.Deadline = min(c.output.Deadline, deadline)
	for _, request := range due {
		if request.TotalAttemptCount == 0 {
			c.sendMessage(request.Key.peer, request.Key.collection.request)
		} else {
			c.repeatMessage(request.Key.peer, request.Key.collection.request)
		}
	}
}

// mayNeedWindows reports whether this round or the last has timed out twice. Every node verifies and
// stores a window certificate, so none is requested or signed while rounds are timely without it.
func (c *Core) mayNeedWindows() bool {
	return c.timedOutRoundCount != 0 && c.round <= c.timedOutRoundCount
}

// endorseDeferred retries the requests that waited for evidence or for a unit.
func (c *Core) endorseDeferred(hasNewEvidence bool) {
	for index := 0; hasNewEvidence && index < len(c.peers); index++ {
		if request := c.peers[index].deferredTips; request != nil {
			c.endorseTips(chain.ValidatorIndex(index), request)
		}
	}
	if !c.mayNeedWindows() {
		return
	}
	remaining := c.windowRequesters[:0]
	for _, peer := range c.windowRequesters {
		c.endorseWindow(peer)
		if c.peers[peer].deferredWindow != nil {
			remaining = append(remaining, peer)
		}
	}
	c.windowRequesters = remaining
}

// receiveWindowRequest accepts only every Kth unit of a chain, where K is the window. Any K successive
// units include one, and no creator can make the nodes store a certificate for each unit.
func (c *Core) receiveWindowRequest(peer chain.ValidatorIndex, request *wire.WindowRequest) {
	if request.Sequence > chain.MaxSequence || (request.Sequence+1)%c.config.Network.Parameters.Window != 0 {
		return
	}
	if c.peers[peer].deferredWindow == nil {
		c.windowRequesters = append(c.windowRequesters, peer)
	}
	c.peers[peer].deferredWindow = request
	c.scheduleFetch()
}

// endorseWindow ends the window request of peer if its unit is accepted or it can never be endorsed.
func (c *Core) endorseWindow(peer chain.ValidatorIndex) {
	state := &c.peers[peer]
	if !c.canSign() || c.isKnownEquivocator(peer) {
		state.deferredWindow = nil
	} else if request := state.deferredWindow; c.graph.FindUnit(peer, request.Sequence, request.UnitID) != nil {
		state.deferredWindow = nil
		c.sendEndorsement(peer, dag.ComputeWindowDigest(request.UnitID))
	}
}

func (c *Core) sendEndorsement(peer chain.ValidatorIndex, digest chain.Hash) {
	c.sendMessage(peer, c.encodeMessage(&wire.Endorsement{Digest: digest, Signature: c.signEndorsement(digest)}))
}
