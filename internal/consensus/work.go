package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// These are the costs, in tokens of admission.WorkBudget, of the work other than signature checks.
const (
	// requestCost is the least that a request or a useless message costs.
	// A response is charged to the budget of the send scheduler.
	requestCost = 4
	// endorsementCost covers one signature and a part of a log sync.
	endorsementCost = 8
	// checksPerEvidence is the number of signed headers in one evidence record.
	checksPerEvidence = 2
	// entriesPerToken is the number of panorama entries that are resolved and hashed for a token.
	entriesPerToken = 128
	// duplicatesPerToken is the number of items that are decoded and dropped for a token.
	duplicatesPerToken = 8
	// payloadBytesPerToken refunds the shards of an awaited bundle, so that full blocks do not drain their leader.
	payloadBytesPerToken = 4 << 10
	// A batch of up to maxUnscreenedBytes is decoded for any peer; the transport limits their number.
	maxUnscreenedBytes = 2 << 10
)

// ScreenEnvelope reports whether a message of kind and of size bytes is worth decoding.
func (c *Core) ScreenEnvelope(now time.Duration, peer chain.ValidatorIndex, kind wire.Kind, size int) bool {
	c.now = now
	peers := c.config.Peers
	switch kind {
	case wire.KindUnitResponse:
		return peers.awaitsUnits(peer, false) || peers.awaitsUnits(peer, true)
	case wire.KindEvidenceResponse:
		return peers.evidence.IsAwaited(singleKey{}, transport.PeerID(peer))
	case wire.KindUnits, wire.KindProposal:
		cost := min(size/chain.MinHeaderFieldsSize, wire.MaxBatchItems) / duplicatesPerToken
		if size > maxUnscreenedBytes && cost > peers.Work.CountTokens(now, peer, cost) {
			c.config.Counters.MessagesOverBudget++
			peers.Work.ChargeDropped(now, peer, cost)
			return false
		}
	}
	return true
}

// DropMessage charges peer for the decoding of a message for which ScreenMessage has returned ErrOverBudget. It reduces a
// bundle to its last unit, whose dependencies the node can then fetch, and reports whether that is left to screen.
func (c *Core) DropMessage(peer chain.ValidatorIndex, message wire.Message) (hasRemainder bool) {
	c.config.Counters.MessagesOverBudget++
	c.config.Peers.Work.ChargeDropped(c.now, peer, max(len(getBatch(message)), requestCost))
	bundle, isBundle := message.(*wire.Proposal)
	if !isBundle || len(bundle.Batch) <= 1 {
		return false
	}
	bundle.Batch = bundle.Batch[len(bundle.Batch)-1:]
	return true
}

// ReduceBundle removes all but the last unit from bundle, and charges leader for the decoding of the rest.
func (c *Core) ReduceBundle(leader chain.ValidatorIndex, bundle *wire.Proposal) {
	c.config.Peers.Work.ChargeDropped(c.now, leader, len(bundle.Batch)/duplicatesPerToken)
	bundle.Batch, bundle.Payload = bundle.Batch[len(bundle.Batch)-1:], nil
}

// CheckBundleCost returns an error if the headers and blocks of bundle need more signature checks than
// any honest message. It needs no DAG, so it applies to a bundle that the node cannot use yet.
func (c *Core) CheckBundleCost(bundle *wire.Proposal) error {
	checkCount, maxCost := 0, c.config.Peers.Work.GetMaxCost()
	for _, item := range bundle.Batch {
		if item.Unit == nil {
			continue
		}
		checkCount++
		if item.Unit.Block != nil {
			checkCount += checksPerEvidence*len(item.Unit.Block.Evidence) + len(item.Unit.Block.LeaseRequests)
		}
	}
	if checkCount > maxCost {
		return fmt.Errorf("%w: bundle needs %d signature checks, the limit is %d", chain.ErrInvalid, checkCount, maxCost)
	}
	return nil
}

// isBundleAwaited reports whether bundle is the first for its slot from a leader that the node may follow now or next.
func (c *Core) isBundleAwaited(leader chain.ValidatorIndex, bundle *wire.Proposal) bool {
	round := bundle.GetLeaderRound()
	if bundle.GetUnit().Header.Body.GetSlot() < c.peers[leader].nextBundleSlot || round < c.round || round > c.round+1 {
		return false
	}
	first, _ := c.FindFirstLeader(round)
	mayFollow := leader == first || (c.hasTimedOut() && c.ExpectsBroadcast(round, leader))
	return mayFollow && c.config.Peers.Work.AllowsAwaited(c.now, leader)
}

func (c *Core) chargeMessage(message *inbound, exemptCost int, isAwaited bool) error {
	work := c.config.Peers.Work
	if message.cost > work.GetMaxCost() {
		return fmt.Errorf("%w: message of kind %d needs more than %d signature checks",
			chain.ErrInvalid, message.message.GetKind(), work.GetMaxCost())
	}
	if isAwaited {
		message.charge = work.ChargeAwaited(c.now, message.peer, message.cost)
		return nil
	}
	charge, isCharged := work.TryCharge(c.now, message.peer, message.cost, exemptCost)
	if !isCharged {
		return ErrOverBudget
	}
	message.charge = charge
	return nil
}

// getBatch returns the batch of message, or nil if its kind has none.
func getBatch(message wire.Message) wire.Batch {
	switch message := message.(type) {
	case *wire.Units:
		return message.Batch
	case *wire.Proposal:
		return message.Batch
	case *resolvedColumn:
		return message.Batch
	case *wire.UnitResponse:
		return message.Batch
	}
	return nil
}

// computeWastedCost returns the part of the cost of a handled message that has
// added nothing to the DAG or the evidence.
func (c *Core) computeWastedCost(handled *inbound) int {
	if _, isEvidence := handled.message.(*wire.EvidenceResponse); isEvidence {
		// Each response with a cost has exposed a validator, which happens once.
		return 0
	}
	_, isResponse := handled.message.(*wire.UnitResponse)
	if isResponse && c.peers[handled.peer].statedEquivocatorCount != len(c.forks.ListEquivocators()) {
		// Evidence that the request did not state can make a whole honest page useless.
		return 0
	}
	c.messageCount++
	wastedCost := handled.cost
	// Of items that repeat each other, only the first is refunded.
	var accused []chain.ValidatorIndex
	var digests []chain.Hash
	for index, item := range getBatch(handled.message) {
		cost := int(handled.itemCosts[index])
		switch {
		case item.Evidence != nil:
			if !slices.Contains(accused, item.Evidence.GetValidator()) {
				accused = append(accused, item.Evidence.GetValidator())
				wastedCost -= cost
			}
		case item.Proof != nil:
			digest := item.Proof.Set.ComputeDigest(c.config.Start.ID)
			if c.forks.IsEndorsedSetKnown(digest) && !slices.Contains(digests, digest) {
				digests = append(digests, digest)
				wastedCost -= cost
			}
		case item.Column != nil:
			for position := range item.Column.Members {
				member := &item.Column.Members[position]
				isAccepted := int(member.Sequence) < len(c.graph.GetChain(member.Creator))
				if isAccepted && c.markRefunded(member.Creator, member.Sequence) {
					wastedCost--
				}
			}
		default:
			header := &item.Unit.Header
			unit := c.graph.FindUnit(header.Creator, header.Sequence, header.ID)
			if unit == nil || !c.markRefunded(header.Creator, header.Sequence) {
				continue
			}
			wastedCost -= cost
			if item.Unit.Window != nil && c.graph.GetSentCertificate(unit) == nil {
				wastedCost += len(item.Unit.Window.Signatures)
			}
		}
	}
	return wastedCost
}

// markRefunded records a refund for a unit of the current message, and reports whether it is the
// first. The units of one chain are in ascending order, so a lower sequence counts as a repeat.
func (c *Core) markRefunded(creator chain.ValidatorIndex, sequence uint32) bool {
	state := &c.peers[creator]
	if state.refundedMessage == c.messageCount && sequence <= state.refundedSequence {
		return false
	}
	state.refundedMessage, state.refundedSequence = c.messageCount, sequence
	return true
}
