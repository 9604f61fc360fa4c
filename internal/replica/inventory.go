package replica

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A validator that cannot rely on its log requests an inventory from each peer: the length of each
// chain in the peer's DAG.
//
//	request:  kindInventoryRequest (1) nonce (8)
//	response: kindInventoryResponse (1) nonce (8) era (8) hasSigningState (1) isStalled (1)
//	          unit count (uvarint) per validator
const (
	kindInventoryRequest  = transport.FirstOptionalKind + 32
	kindInventoryResponse = transport.FirstOptionalKind + 33

	// inventoryRequestInterval is the time between two requests to one peer.
	inventoryRequestInterval = 500 * time.Millisecond
)

// inventory is one peer's unproven statement of the units that it holds.
type inventory struct {
	nonce uint64
	era   chain.Era
	// hasSigningState is set if the peer owns its lease, so its DAG has every unit that its key has signed in era.
	hasSigningState bool
	// isStalled is set if the peer has received nothing new for noQuorumDelay. It has then discarded
	// each unit of the requester that is not in its DAG.
	isStalled bool
	// unitCounts is indexed by validator. It is 0 for an equivocator.
	unitCounts []uint32
}

type inventoryState struct {
	// responses holds each peer's latest response, or nil.
	responses []*inventory
	requestAt time.Duration
	// arrivalCount counts the accepted units and the early proposals. It last changed at lastArrivalAt.
	arrivalCount  uint64
	lastArrivalAt time.Duration
}

func (i *inventory) encodeMessage() []byte {
	encoded := binary.BigEndian.AppendUint64([]byte{kindInventoryResponse}, i.nonce)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(i.era))
	encoded = codec.AppendBool(codec.AppendBool(encoded, i.hasSigningState), i.isStalled)
	for _, count := range i.unitCounts {
		encoded = binary.AppendUvarint(encoded, uint64(count))
	}
	return encoded
}

func readInventory(reader *codec.Reader, validatorCount int) *inventory {
	decoded := &inventory{
		nonce: reader.ReadUint64(), era: chain.Era(reader.ReadUint64()),
		hasSigningState: reader.ReadBool(), isStalled: reader.ReadBool(),
		unitCounts: make([]uint32, validatorCount),
	}
	for index := range decoded.unitCounts {
		decoded.unitCounts[index] = uint32(reader.ReadUvarint(math.MaxUint32))
	}
	return decoded
}

func (r *Replica) handleInventoryMessage(peer chain.ValidatorIndex, encoded []byte) {
	reader := codec.NewReader(encoded[1:])
	if encoded[0] == kindInventoryRequest {
		if nonce := reader.ReadUint64(); reader.Finish() == nil {
			r.enqueueResponse(peer, scheduler.ClassControl, func(int) ([]byte, int) {
				return r.buildInventory(peer, nonce).encodeMessage(), 0
			})
		}
	} else if received := readInventory(reader, r.validators.Len()); reader.Finish() == nil && received.nonce == r.startup.nonce {
		// A standby may respond directly, and its holder through a relay.
		if held := r.inventories.responses[peer]; held == nil || received.hasSigningState || !held.hasSigningState || held.era < received.era {
			r.inventories.responses[peer] = received
		}
		r.notePeerEra(peer, received.era)
	}
	if err := reader.Finish(); err != nil {
		r.penalizePeer(transport.PeerID(peer), err)
	}
}

// buildInventory returns this node's inventory for requester. A unit whose dependencies are lost
// can never be served, but would be evidence against the requester's next unit. So in a stall, the
// node discards every buffer that can hold one, as a restart does.
func (r *Replica) buildInventory(requester chain.ValidatorIndex, nonce uint64) *inventory {
	built := &inventory{
		nonce: nonce, era: r.getProvenEra(), hasSigningState: r.ownsLatestLease(), isStalled: r.isDAGStalled(),
		unitCounts: make([]uint32, r.validators.Len()),
	}
	if built.era == r.era {
		built.unitCounts = r.core.CountUnitsByCreator()
	}
	if built.isStalled {
		r.core.DiscardPendingUnits(requester)
		r.payloads.earlyProposals = slices.DeleteFunc(r.payloads.earlyProposals, func(early earlyProposal) bool { return !early.isDelivered })
		clear(r.eraChange.futureMessages)
	}
	return built
}

func (r *Replica) trackArrivals() {
	if count := r.counters.UnitsAccepted + r.counters.ProposalsHeld + r.counters.Eras; count != r.inventories.arrivalCount {
		r.inventories.arrivalCount, r.inventories.lastArrivalAt = count, r.now
	}
}

func (r *Replica) isDAGStalled() bool {
	r.trackArrivals()
	return r.hasReached(r.inventories.lastArrivalAt + noQuorumDelay)
}

func (r *Replica) encodeInventoryRequest() []byte {
	return binary.BigEndian.AppendUint64([]byte{kindInventoryRequest}, r.startup.nonce)
}

// requestInventories sends a request to each connected peer if that is due, and reports whether it was.
func (r *Replica) requestInventories() bool {
	if !r.hasReached(r.inventories.requestAt) {
		return false
	}
	r.inventories.requestAt = r.now + inventoryRequestInterval
	r.deadline = min(r.deadline, r.inventories.requestAt)
	request := r.encodeInventoryRequest()
	for index := range r.validators.Len() {
		if peer := chain.ValidatorIndex(index); peer != r.self && r.isConnected(peer) {
			r.sendEncoded(peer, request)
		}
	}
	return true
}

// listUnbannedPeers returns the other validators against which this node knows no evidence.
func (r *Replica) listUnbannedPeers() (peers []chain.ValidatorIndex) {
	for index, standing := range r.getStandings() {
		if peer := chain.ValidatorIndex(index); peer != r.self && !standing.Banned && r.findEvidence(peer) == nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// lacksUnitsOf reports whether stated has a later era than the DAG, or a longer chain of creator.
func (r *Replica) lacksUnitsOf(stated *inventory, creator chain.ValidatorIndex) bool {
	graph := r.core.GetDAG()
	return stated.era > r.era || (stated.era == r.era && !graph.IsFaulty(creator) &&
		int64(stated.unitCounts[creator]) > int64(len(graph.GetChain(creator))))
}

// lacksAnyUnit reports whether lacksUnitsOf holds for some creator.
func (r *Replica) lacksAnyUnit(stated *inventory) bool {
	for index := range stated.unitCounts {
		if r.lacksUnitsOf(stated, chain.ValidatorIndex(index)) {
			return true
		}
	}
	return false
}
