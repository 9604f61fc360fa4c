package replica

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// maxEarlyProposalBytes limits the early proposals, each of which counts as at least minEarlyProposalBytes.
	maxEarlyProposalBytes = 8 << 20
	minEarlyProposalBytes = 32 << 10
	// maxDeliveredBundleBytes ends the decoding of one step. A decoded bundle can take over ten times its size.
	maxDeliveredBundleBytes = 256 << 10
)

// earlyProposal is a broadcast that arrived over a round before the core could use it. The core keeps blocked
// units and payloads for a few rounds only. If one fetch takes longer, the proposals that arrive meanwhile
// would need the next fetch, and so on for ever (journal/decisions/slow-links.md).
type earlyProposal struct {
	leader chain.ValidatorIndex
	round  chain.Round
	// height is 0 without a block. payload is the end of encoded.
	height           chain.Height
	blockID          chain.Hash
	encoded, payload []byte
	// isDelivered is set once the core has got the bundle. The payload stays until its height is executed.
	isDelivered bool
}

// earlyProposals is ordered by round.
type earlyProposals []earlyProposal

// addProposal inserts added. Beyond maxEarlyProposalBytes, the leader with the most bytes loses its latest round.
func (p *earlyProposals) addProposal(added earlyProposal) {
	*p = append(*p, added)
	slices.SortStableFunc(*p, func(a, b earlyProposal) int { return cmp.Compare(a.round, b.round) })
	for p.countBytes() > maxEarlyProposalBytes {
		bytesByLeader, maxBytes, evictedIndex := map[chain.ValidatorIndex]int{}, 0, 0
		for index, early := range *p {
			bytesByLeader[early.leader] += max(len(early.encoded), minEarlyProposalBytes)
			if bytesByLeader[early.leader] >= maxBytes {
				maxBytes, evictedIndex = bytesByLeader[early.leader], index
			}
		}
		*p = slices.Delete(*p, evictedIndex, evictedIndex+1)
	}
}

func (p *earlyProposals) countBytes() (byteCount int) {
	for _, early := range *p {
		byteCount += max(len(early.encoded), minEarlyProposalBytes)
	}
	return byteCount
}

// findPayload returns the payload of block, or nil.
func (p *earlyProposals) findPayload(block *chain.Block) []byte {
	for _, early := range *p {
		if early.blockID == block.ID && early.leader == block.Proposer {
			return detachPayload(early.payload, len(early.encoded))
		}
	}
	return nil
}

// holdProposal stores proposal, and gives the core only its last unit, which shows that the node is behind.
func (r *Replica) holdProposal(leader chain.ValidatorIndex, proposal *wire.Proposal, encoded []byte) {
	// A reassembled broadcast aliases shards that its leader can pad.
	encoded = slices.Clone(encoded)
	early := earlyProposal{leader: leader, round: proposal.GetLeaderRound(), encoded: encoded}
	if block := proposal.GetUnit().Block; block != nil && block.MatchesPayload(proposal.Payload) {
		early.height, early.blockID = block.Height, block.ID
		early.payload = encoded[len(encoded)-len(proposal.Payload):]
	}
	r.payloads.earlyProposals.addProposal(early)
	r.counters.ProposalsHeld++
	r.core.ReduceBundle(leader, proposal)
	r.inbox = append(r.inbox, inboundMessage{leader, proposal})
}

func (r *Replica) isEarlyRound(round chain.Round) bool {
	return round > max(r.core.GetRound(), r.core.GetHighestRound())+1
}

func (r *Replica) isProposalDue(early earlyProposal) bool {
	return !early.isDelivered && !r.isEarlyRound(early.round)
}

// deliverEarlyProposals moves the first proposals whose round the core has reached to the inbox.
func (r *Replica) deliverEarlyProposals() {
	bundleBytes := 0
	for index, early := range r.payloads.earlyProposals {
		if r.isProposalDue(early) && bundleBytes < maxDeliveredBundleBytes {
			bundleBytes += len(early.encoded) - len(early.payload)
			r.payloads.earlyProposals[index].isDelivered = true
			_, message := r.decodeMessage(transport.PeerID(early.leader), early.encoded)
			if proposal, isProposal := message.(*wire.Proposal); isProposal && len(proposal.PartHashes) != 0 {
				r.offerProposedPayload(early.leader, proposal, len(early.encoded))
			}
			r.inbox = append(r.inbox, inboundMessage{early.leader, message})
		}
	}
	r.payloads.earlyProposals = slices.DeleteFunc(r.payloads.earlyProposals, func(early earlyProposal) bool {
		return early.isDelivered && early.height <= r.config.Store.GetLastCommit().Height
	})
}
