package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

// ErrOverBudget reports a message that the work budget of its sender does not cover now.
// The caller may screen it again after it has handled other messages, or else calls DropMessage.
var ErrOverBudget = errors.New("message exceeds the work budget of its sender")

// inbound is a message and what its sender has paid for it.
type inbound struct {
	peer    chain.ValidatorIndex
	message wire.Message
	charge  admission.Charge
	// cost is the total, of which itemCosts has the part for each item of the message's batch.
	cost      int
	itemCosts []int32
}

// Screened is a message of the core's era without its duplicates, and the signatures left to check.
type Screened struct {
	inbound
	checks []chain.SignatureCheck
}

// Verified is a message whose signatures were checked. Only Verify creates one.
type Verified struct{ inbound }

// ScreenMessage removes from message what the core already holds or would not use, and charges the work on the
// rest to peer. Any error but ErrOverBudget means that the peer broke the protocol. The message of the
// result is nil, and Verify drops it, if nothing is left to handle.
func (c *Core) ScreenMessage(peer chain.ValidatorIndex, message wire.Message) (Screened, error) {
	screened := Screened{inbound: inbound{peer: peer, message: message}}
	peers, exemptCost, isAwaited := c.config.Peers, 0, false
	switch message := message.(type) {
	case *wire.Units:
		if err := c.checkOwnUnits(peer, message.Batch); err != nil {
			return Screened{}, err
		}
		message.Batch = c.screenBatch(&screened, message.Batch, peers.Work.CountTokens(c.now, peer, 0))
	case *wire.Proposal:
		header := &message.GetUnit().Header
		if header.Creator != peer || !c.schedule.IsLeader(message.GetLeaderRound(), peer) {
			return Screened{}, fmt.Errorf("%w: validator %d broadcast a proposal of validator %d for round %d",
				chain.ErrInvalid, peer, header.Creator, header.Body.Round)
		}
		maxCost := peers.Work.CountTokens(c.now, peer, 0)
		isAwaited = c.isBundleAwaited(peer, message)
		if isAwaited {
			maxCost = peers.Work.GetMaxCost()
			c.peers[peer].nextBundleSlot = header.Body.GetSlot() + 1
			c.peers[peer].awaitedRoundCount = message.GetLeaderRound() + 1
			peers.Work.GrantTokens(c.now, peer, len(message.Payload)/payloadBytesPerToken)
		}
		message.Batch = c.screenBatch(&screened, message.Batch, maxCost)
	case *wire.UnitResponse:
		if !peers.awaitsUnits(peer, message.IsOwnUnits) || !peers.Work.AllowsAwaited(c.now, peer) {
			return Screened{}, nil
		}
		message.Batch, isAwaited = c.screenBatch(&screened, message.Batch, peers.Work.GetMaxCost()), true
		if message.Offer != nil {
			c.screenSignedTips(&screened, &message.Offer.SignedTips)
		}
	case *wire.EvidenceResponse:
		if !peers.Work.AllowsAwaited(c.now, peer) {
			return Screened{}, nil
		}
		message.Records, isAwaited = c.screenRecords(&screened, message.Records), true
	case *wire.UnitRequest, *wire.EvidenceRequest:
		screened.cost, exemptCost = requestCost, requestCost
	case *wire.TipRequest:
		for index := range message.Sets {
			if _, isNew := c.endorser.CheckTips(&message.Sets[index].Set); isNew {
				c.screenSignedTips(&screened, &message.Sets[index])
			}
		}
		screened.cost += endorsementCost
	case *wire.TipConflict:
		for index := range message.Sets {
			c.screenSignedTips(&screened, &message.Sets[index])
		}
	case *wire.WindowRequest:
		screened.cost = endorsementCost
	case *wire.Endorsement:
		if active := c.findCollection(message.Digest); active == nil || !active.NeedsSigner(peer) {
			return Screened{}, nil
		}
		signatures := chain.QuorumSignatures{{Signer: peer, Signature: message.Signature}}
		screened.checks = signatures.AppendSignatureChecks(nil, c.validators, message.Digest)
		screened.cost, exemptCost = 1, 1
	}
	if err := c.chargeMessage(&screened.inbound, exemptCost, isAwaited); err != nil {
		return Screened{}, err
	}
	c.config.Counters.SignaturesChecked += uint64(len(screened.checks))
	return screened, nil
}

// checkOwnUnits checks that an unsolicited batch has only a few units, all of its sender.
func (c *Core) checkOwnUnits(peer chain.ValidatorIndex, batch wire.Batch) error {
	unitCount := 0
	for _, item := range batch {
		if item.Proof != nil || (item.Unit != nil && item.Unit.Header.Creator != peer) {
			return fmt.Errorf("%w: validator %d sent a proof or another validator's unit without a request",
				chain.ErrInvalid, peer)
		}
		if item.Unit != nil {
			unitCount++
		}
	}
	if limit := c.getMaxOwnUnits(); unitCount > limit {
		return fmt.Errorf("%w: validator %d sent %d units at once, the limit is %d",
			chain.ErrInvalid, peer, unitCount, limit)
	}
	return nil
}

// screenBatch returns the items of batch that are still of use. Once their cost exceeds maxCost,
// it returns batch itself.
func (c *Core) screenBatch(screened *Screened, batch wire.Batch, maxCost int) wire.Batch {
	capacity := min(len(batch), maxCost+1)
	screened.checks, screened.itemCosts = make([]chain.SignatureCheck, 0, capacity), make([]int32, 0, capacity)
	kept := make(wire.Batch, 0, capacity)
	var lastBody *chain.HeaderBody
	for _, item := range batch {
		checkCount := len(screened.checks)
		if !c.screenItem(screened, item) {
			continue
		}
		cost := max(1, len(screened.checks)-checkCount)
		if item.Unit != nil && item.Unit.Header.Body != lastBody {
			lastBody = item.Unit.Header.Body
			cost += len(item.Unit.Citations.Entries) / entriesPerToken
		}
		screened.cost += cost
		if screened.cost > maxCost {
			return batch
		}
		kept, screened.itemCosts = append(kept, item), append(screened.itemCosts, int32(cost))
	}
	if len(kept) == 0 {
		screened.cost = requestCost
	}
	screened.cost = min(screened.cost+(len(batch)-len(kept))/duplicatesPerToken, maxCost)
	return kept
}

// screenItem reports whether item is still of use, and then adds its checks to screened.
func (c *Core) screenItem(screened *Screened, item wire.Item) bool {
	switch {
	case item.Evidence != nil:
		return c.screenEvidence(screened, item.Evidence)
	case item.Column != nil:
		return c.screenColumn(screened, item.Column)
	case item.Proof != nil:
		if digest := item.Proof.Set.ComputeDigest(c.config.Start.ID); !c.forks.IsEndorsedSetKnown(digest) {
			screened.checks = item.Proof.Endorsements.AppendSignatureChecks(screened.checks, c.validators, digest)
		}
		return true
	}
	return c.screenUnit(screened, item.Unit)
}

func (c *Core) screenUnit(screened *Screened, unit *dag.Candidate) bool {
	header := &unit.Header
	if c.graph.FindUnit(header.Creator, header.Sequence, header.ID) != nil {
		return false
	}
	if _, isUnsolicited := screened.message.(*wire.Units); isUnsolicited && c.isKnownEquivocator(header.Creator) {
		return false
	}
	if !slices.ContainsFunc(c.pending.GetCopies(header), func(pending *admission.Pending) bool {
		return pending.Candidate.Header.ID == header.ID && pending.Candidate.Header.Signature == header.Signature
	}) {
		screened.checks = append(screened.checks, header.GetSignatureCheck(c.validators))
	}
	if window := unit.Window; window != nil {
		digest := dag.ComputeWindowDigest(window.UnitID)
		screened.checks = window.Signatures.AppendSignatureChecks(screened.checks, c.validators, digest)
	}
	if unit.Block != nil {
		screened.checks = c.graph.AppendSignatureChecks(screened.checks, unit.Block)
	}
	return true
}

func (c *Core) screenSignedTips(screened *Screened, signed *wire.SignedTips) {
	signatures := chain.QuorumSignatures{{Signer: signed.Set.Signer, Signature: signed.Signature}}
	digest := signed.Set.ComputeSignerDigest(c.config.Start.ID)
	screened.checks = signatures.AppendSignatureChecks(screened.checks, c.validators, digest)
	screened.cost++
}

// screenRecords returns the records against the validators that this node holds none against.
func (c *Core) screenRecords(screened *Screened, records []*chain.Evidence) []*chain.Evidence {
	isHeld := func(evidence *chain.Evidence) bool { return c.findEvidence(evidence.GetValidator()) != nil }
	records = slices.DeleteFunc(records, isHeld)
	for _, evidence := range records {
		screened.checks = evidence.AppendSignatureChecks(screened.checks, c.config.Network)
	}
	screened.cost = len(screened.checks)
	return records
}

// screenEvidence reports whether evidence is still of use. Beside unrecorded evidence
// it is replaced by the pair that was already verified.
func (c *Core) screenEvidence(screened *Screened, evidence *chain.Evidence) bool {
	validator := evidence.GetValidator()
	if c.forks.GetEquivocator(validator) != nil {
		return false
	}
	if unrecorded := c.unrecorded[validator]; unrecorded != nil {
		*evidence = *unrecorded.evidence
	} else {
		screened.checks = evidence.AppendSignatureChecks(screened.checks, c.config.Network)
	}
	return true
}

// Verify checks the signatures of all messages as one batch. It returns the
// valid messages in order, and a penalty for the sender of each other one.
func Verify(verifier chain.Verifier, messages []Screened) (verified []Verified, penalties []Penalty) {
	groups := make([][]chain.SignatureCheck, len(messages))
	for index := range messages {
		groups[index] = messages[index].checks
	}
	invalid := sigverify.FindInvalid(verifier, groups)
	for index, screened := range messages {
		if slices.Contains(invalid, index) {
			cause := fmt.Errorf("%w: bad signature in a message of kind %d",
				chain.ErrInvalid, screened.message.GetKind())
			penalties = append(penalties, Penalty{screened.peer, cause})
		} else if screened.message != nil {
			verified = append(verified, Verified{screened.inbound})
		}
	}
	return verified, penalties
}

// HandleMessage processes one message. Its effects appear in the next Output.
func (c *Core) HandleMessage(now time.Duration, verified Verified) {
	c.now = now
	peer := verified.peer
	var err error
	switch message := verified.message.(type) {
	case *wire.Units:
		err = c.receiveBatch(peer, message.Batch, sourceDirect)
	case *wire.Proposal:
		c.noteProposedRound(message)
		highestRound := c.highestRound
		err = c.receiveBatch(peer, message.Batch, sourceBundle)
		if highestRound < c.proposedRound && c.highestRound == c.proposedRound {
			// Over a long round trip no response may ever be complete, although the node lacks nothing.
			c.isBehind, c.isSynchronized = false, true
		}
		if slices.ContainsFunc(c.pending.GetUnits(peer), c.isOfAwaitedBundle) {
			c.fetchAt = now
		}
		c.mustDetect = true
	case *resolvedColumn:
		err = c.receiveBatch(peer, message.Batch, sourceBundle)
		c.mustDetect = true
	case *wire.UnitResponse:
		err = c.receiveResponse(peer, message)
	case *wire.UnitRequest:
		c.receiveUnitRequest(peer, message)
	case *wire.EvidenceResponse:
		c.receiveEvidenceResponse(peer, message)
	case *wire.EvidenceRequest:
		c.peers[peer].evidenceRequest = message
		c.output.Requests = append(c.output.Requests, Request{peer, wire.KindEvidenceRequest})
	case *wire.TipRequest:
		c.endorseTips(peer, message)
	case *wire.TipConflict:
		c.receiveTipConflict(message)
	case *wire.WindowRequest:
		c.receiveWindowRequest(peer, message)
	case *wire.Endorsement:
		c.receiveEndorsement(peer, message)
	}
	if err != nil {
		c.penalizePeer(peer, err)
		return
	}
	c.config.Peers.Work.RefundCharge(now, verified.charge, c.computeWastedCost(&verified.inbound))
}
