package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// maxRequestAge is the wait after which a request is dropped, because its sender has turned to other peers.
	maxRequestAge = 2 * time.Second
	// scanCost is charged, as bytes of the response, for each id or unit that a request makes the node examine.
	scanCost = 4
	// maxAttachedBytes limits the payloads of one unit response.
	maxAttachedBytes = 1 << 20
	// A peer that lacks over minJoinRounds rounds and has saved minJoinTokenBytes gets the largest page.
	minJoinRounds     = 8
	minJoinTokenBytes = 128 << 10
)

// unitRequest is a peer's request without a response.
type unitRequest struct {
	*wire.UnitRequest
	receivedAt time.Duration
	// awaitsProof is set while the response waits for evidence or for endorsements.
	awaitsProof bool
	// page has the units that the last attempt to respond would have sent with all proofs.
	page []*dag.Unit
	// scanCount is the number of ids and units that were examined for it.
	scanCount int
}

func (c *Core) receiveUnitRequest(peer chain.ValidatorIndex, request *wire.UnitRequest) {
	c.peers[peer].unitRequest = &unitRequest{UnitRequest: request, receivedAt: c.now}
	c.output.Requests = append(c.output.Requests, Request{peer, wire.KindUnitRequest})
}

// resumeUnitRequests queues the responses that waited for a proof again.
func (c *Core) resumeUnitRequests() {
	for index := range c.peers {
		if request := c.peers[index].unitRequest; request != nil && request.awaitsProof {
			request.awaitsProof = false
			c.output.Requests = append(c.output.Requests, Request{chain.ValidatorIndex(index), wire.KindUnitRequest})
		}
	}
}

// BuildResponse returns the response to request in about maxBytes, or nil, and the cost of its work in
// bytes. The caller must have synced the last Output if it required that. If mustAdvance is set,
// the response has caused effects, and the caller calls Advance again at once.
// findPayload returns the payload of a block, or nil.
func (c *Core) BuildResponse(
	now time.Duration, request Request, maxBytes int, findPayload func(*chain.Block) []byte,
) (message []byte, cost int, mustAdvance bool) {
	c.now = now
	if request.Kind == wire.KindEvidenceRequest {
		return c.buildEvidenceResponse(request.Peer, maxBytes), 0, false
	}
	state := &c.peers[request.Peer]
	stored := state.unitRequest
	if stored == nil || stored.awaitsProof {
		return nil, 0, false
	}
	state.unitRequest = nil
	if now > stored.receivedAt+maxRequestAge {
		return nil, 0, false
	}
	stored.scanCount = len(stored.Have) + len(stored.KnownIDs)
	response, unproven := c.buildUnitResponse(stored, maxBytes)
	cost = scanCost * stored.scanCount
	if stored.SlotLimit != 0 && response.IsComplete {
		response.Payloads = listLastPayloads(stored.page, findPayload)
	}
	if len(unproven) == 0 || !c.canSign() {
		return c.encodeMessage(response), cost, false
	}
	mustCollect := c.mustCollect(request.Peer, stored, unproven[0])
	if !mustCollect && !c.mayOffer(stored, unproven[0]) {
		return c.encodeMessage(response), cost, false
	}
	c.closeChains(request.Peer, unproven)
	// A tip is fixed, and may be signed, once the evidence is recorded and synced.
	if len(c.output.Evidence) == 0 && c.graph.IsFaulty(unproven[0].Creator) {
		if offer := c.buildOffer(stored, unproven); offer != nil {
			c.recordRepairStep(pacemaker.RepairStepOffer, request.Peer)
			return offer, cost, false
		}
		if !mustCollect {
			return c.encodeMessage(response), cost, false
		}
		c.collectOwnTips(wire.GetTipPage(unproven[0].Sequence))
	}
	if len(response.Batch) == 0 || stored.AcceptsOffer {
		state.unitRequest, stored.awaitsProof = stored, true
		return nil, cost, true
	}
	return c.encodeMessage(response), cost, true
}

// buildUnitResponse returns the oldest units that the requester lacks. A unit of an equivocator is included only
// as a dependency of another validator's unit. The response ends before unproven, the
// units of the page whose proof this node lacks.
func (c *Core) buildUnitResponse(
	request *unitRequest, maxBytes int,
) (response *wire.UnitResponse, unproven []*dag.Unit) {
	response = &wire.UnitResponse{IsOwnUnits: request.OwnUnitCount != 0}
	if probes := c.listProbes(request); len(probes) != 0 {
		probes = probes[:c.countPageUnits(probes, maxBytes, c.forks.GetGrant)]
		response.Batch = c.buildBatch(probes, nil, c.forks.GetGrant)
		return response, nil
	}
	getGrant := c.selectGrants(request)
	units, isComplete := c.listMissingUnits(request, maxPageUnits)
	// A validator that joins the era gets one page per round trip, which must outrun the rounds.
	// The excess over maxBytes is a deficit in its token bucket, so its rate does not change.
	if maxBytes >= minJoinTokenBytes && !response.IsOwnUnits && len(units) != 0 &&
		(!isComplete || units[0].Body.Round+minJoinRounds < c.highestRound) {
		maxBytes = maxPageBytes
		if !isComplete {
			units, isComplete = c.listMissingUnits(request, wire.MaxBatchItems)
		}
	}
	count := c.countPageUnits(units, maxBytes, getGrant)
	request.page = units[:count]
	for index, unit := range request.page {
		if request.Have[unit.Creator] == dag.Faulty && getGrant(unit) == nil {
			count, unproven = min(count, index), append(unproven, unit)
		}
	}
	response.IsComplete = isComplete && count == len(units)
	response.Batch = c.buildPage(request, units[:count], response.IsComplete && !response.IsOwnUnits)
	return response, unproven
}

// listLastPayloads returns the payloads of the last blocks of units, within maxAttachedBytes.
func listLastPayloads(units []*dag.Unit, findPayload func(*chain.Block) []byte) (payloads []wire.PayloadResponse) {
	blockCount, byteCount := 0, 0
	for _, unit := range slices.Backward(units) {
		if !unit.Body.HasBlock {
			continue
		}
		block := unit.Vote.Header
		blockCount, byteCount = blockCount+1, byteCount+int(block.PayloadSize)
		if blockCount > wire.MaxAttachedPayloads || byteCount > maxAttachedBytes {
			break
		}
		if payload := findPayload(block); len(payload) != 0 {
			payloads = append(payloads, wire.PayloadResponse{BlockID: block.ID, Payload: payload})
		}
	}
	return payloads
}

// selectGrants returns a function that yields the proof that the requester needs for a unit, if this node has it.
func (c *Core) selectGrants(request *unitRequest) func(*dag.Unit) *admission.Grant {
	return func(unit *dag.Unit) *admission.Grant {
		if request.Have[unit.Creator] == dag.Faulty {
			return c.forks.FindProof(unit)
		}
		return c.forks.GetGrant(unit)
	}
}

// buildPage returns units with their proofs, and with the evidence that the requester lacks and that precedes the last.
func (c *Core) buildPage(request *unitRequest, units []*dag.Unit, includesAllEvidence bool) wire.Batch {
	var equivocators []*admission.Equivocator
	for _, validator := range c.forks.ListEquivocators() {
		equivocator := c.forks.GetEquivocator(validator)
		isInPage := len(units) != 0 && equivocator.Position <= units[len(units)-1].Position
		if request.Have[validator] == dag.Faulty || (!includesAllEvidence && !isInPage) {
			continue
		}
		// The equivocator's last units may be above the slot limit, and the evidence would keep them out.
		isMarked := func(unit *dag.Unit) bool { return unit.Panorama.GetEntries()[validator] == dag.Faulty }
		if request.SlotLimit == 0 || slices.ContainsFunc(units, isMarked) {
			equivocators = append(equivocators, equivocator)
		}
	}
	return c.buildBatch(units, equivocators, c.selectGrants(request))
}

// listProbes returns this node's units that conflict with a head of the requester. They give it evidence.
func (c *Core) listProbes(request *unitRequest) []*dag.Unit {
	var probes []*dag.Unit
	headIDs := request.HeadIDs
	for index, entry := range request.Have {
		if !entry.IsCorrect() {
			continue
		}
		units := c.graph.GetChain(chain.ValidatorIndex(index))
		if int(entry) <= len(units) && wire.ComputeShortID(request.Salt, &units[entry-1].ID) != headIDs[0] {
			probes = append(probes, units[entry-1])
		}
		headIDs = headIDs[1:]
	}
	sortByPosition(probes)
	return probes
}

// listMissingUnits returns, in acceptance order, about maxCount units with
// their missing dependencies, and whether no later unit is missing.
func (c *Core) listMissingUnits(request *unitRequest, maxCount int) (units []*dag.Unit, isComplete bool) {
	isEquivocator := func(validator chain.ValidatorIndex) bool {
		return c.graph.IsFaulty(validator) || request.Have[validator] == dag.Faulty
	}
	isHeld, all := c.buildHeldFilter(request), c.graph.GetUnits()
	first, hasEquivocatorUnits := len(all), false
	for index, entry := range request.Have {
		validator := chain.ValidatorIndex(index)
		if firstChain := c.graph.GetChain(validator); isEquivocator(validator) {
			hasEquivocatorUnits = hasEquivocatorUnits || len(firstChain) != 0
		} else if int(entry) < len(firstChain) {
			first = min(first, int(firstChain[entry].Position))
		}
	}
	next := first
	for ; next < len(all) && len(units) < maxCount; next++ {
		unit := all[next]
		isInRange := request.SlotLimit == 0 || unit.Body.GetSlot() < request.SlotLimit
		if isInRange && !isEquivocator(unit.Creator) && !isHeld(unit) {
			units = append(units, unit)
		}
	}
	// A requester that lacks more than a page gets the oldest page in any case, which bounds the traversal.
	isComplete = next == len(all)
	if request.OwnUnitCount != 0 && isComplete {
		units = c.graph.CollectDownset(slices.DeleteFunc(units, func(unit *dag.Unit) bool {
			return unit.Creator != c.config.Self || unit.Sequence >= request.OwnUnitCount
		}), isHeld)
	} else if hasEquivocatorUnits {
		units = c.graph.CollectDownset(units, isHeld)
	}
	if request.NeedsHeads {
		units = append(units, c.listShorterHeads(request)...)
	}
	request.scanCount += next - first + len(units)
	sortByPosition(units)
	return units, isComplete
}

// listShorterHeads returns the last unit of each chain that is shorter than the
// requester's. This node cannot tell whether it is a fork; the requester can.
func (c *Core) listShorterHeads(request *unitRequest) []*dag.Unit {
	var heads []*dag.Unit
	for index, entry := range request.Have {
		latest := c.graph.GetLatest(chain.ValidatorIndex(index))
		if latest != nil && entry.IsCorrect() && latest.GetEntry() < entry {
			heads = append(heads, latest)
		}
	}
	return heads
}

// buildHeldFilter returns a test for the units that the requester holds.
func (c *Core) buildHeldFilter(request *unitRequest) func(*dag.Unit) bool {
	knownIDs := make(map[wire.ShortID]bool, len(request.KnownIDs))
	for _, id := range request.KnownIDs {
		knownIDs[id] = true
	}
	isKnown := func(unit *dag.Unit) bool { return knownIDs[wire.ComputeShortID(request.Salt, &unit.ID)] }
	// heldLengths has the length of the held part of each first chain of this node.
	heldLengths, heldForks := slices.Clone(request.Have), map[*dag.Unit]bool{}
	for index, entry := range request.Have {
		if entry != dag.Faulty {
			continue
		}
		units := c.graph.GetChain(chain.ValidatorIndex(index))
		request.scanCount += len(units) + len(c.graph.GetForks(chain.ValidatorIndex(index)))
		for len(units) != 0 && !isKnown(units[len(units)-1]) {
			units = units[:len(units)-1]
		}
		heldLengths[index] = dag.Entry(len(units))
		for _, unit := range c.graph.GetForks(chain.ValidatorIndex(index)) {
			if !isKnown(unit) {
				continue
			}
			for ; unit != nil && unit.IsFork && !heldForks[unit]; unit = unit.PreviousUnit {
				heldForks[unit] = true
			}
			if unit != nil && !unit.IsFork {
				heldLengths[index] = max(heldLengths[index], unit.GetEntry())
			}
		}
	}
	return func(unit *dag.Unit) bool {
		if unit.IsFork {
			return heldForks[unit]
		}
		return unit.GetEntry() <= heldLengths[unit.Creator]
	}
}
