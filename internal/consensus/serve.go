package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const (
	// maxWaitingIDs limits the memory of a request that waits for endorsements. A larger one gets an empty answer.
	maxWaitingIDs = 2048
	// maxWaitingAnswerBytes limits the answers to the requests that waited for one tip collection in a large recovery.
	maxWaitingAnswerBytes = 1 << 20
	// maxLiveAnswerBytes is the size above which an answer in a large recovery, or of a busy node, takes the bulk lane.
	maxLiveAnswerBytes = 8 << 10
	// maxBusyPageBytes replaces maxPageBytes in a busy node of a large network, for a peer above heavyBudgetUsage.
	// Each peer may overdraw its budget by a page, and the full pages of a few dozen peers take a slow uplink ten seconds.
	maxBusyPageBytes = 64 << 10
	heavyBudgetUsage = 0.5
)

// serveUnits answers with the oldest units that the requester lacks. A unit of
// an equivocator is included only as a dependency of another validator's unit.
func (c *Core) serveUnits(peer chain.ValidatorIndex, request *wire.UnitRequest) {
	c.waitingRequests[peer] = nil
	if c.config.Budgets.IsExhausted(c.now, int(peer)) {
		c.config.Counters.UnitRequestsRefused++
		return
	}
	for _, evidence := range request.Evidence {
		c.receiveEarlyEvidence(evidence)
	}
	// getGrant returns the proof that the requester needs for unit, if this node has it.
	getGrant := func(unit *dag.Unit) *admission.Grant {
		if grant := c.forks.GetGrant(unit); grant != nil || request.Have[unit.Creator] != dag.Faulty {
			return grant
		}
		return c.forks.GetOwnGrant(unit.Creator)
	}
	units, isComplete := c.listMissingUnits(request)
	pageBytes, isBusy := maxPageBytes, c.validators.Len() > maxSmallNetwork && c.config.Budgets.IsBusy(c.now)
	if isBusy && c.config.Budgets.GetUsage(c.now, int(peer)) > heavyBudgetUsage {
		pageBytes = maxBusyPageBytes
	}
	count, sendsAllEvidence := c.countPageUnits(units, pageBytes, getGrant), false
	if index := slices.IndexFunc(units[:count], func(unit *dag.Unit) bool {
		return request.Have[unit.Creator] == dag.Faulty && getGrant(unit) == nil
	}); index >= 0 {
		count = index
		// The collection may need the requester's endorsement, and so its evidence must not wait for the proof.
		sendsAllEvidence = c.IsLargeRecovery() && slices.ContainsFunc(c.forks.ListEquivocators(), func(validator chain.ValidatorIndex) bool {
			return request.Have[validator] != dag.Faulty
		})
		if c.startTipCollection(); count == 0 && !sendsAllEvidence && c.tipCollection != nil && len(request.KnownIDs) <= maxWaitingIDs && len(c.listProbes(request)) == 0 {
			request.Evidence, c.waitingRequests[peer] = nil, request
			c.config.Budgets.Charge(c.now, int(peer), len(request.KnownIDs)*len(chain.Hash{}))
			return
		}
	}
	isComplete = isComplete && count == len(units)
	units = units[:count]
	var equivocators []*admission.Equivocator
	for _, validator := range c.forks.ListEquivocators() {
		equivocator := c.forks.GetEquivocator(validator)
		if request.Have[validator] != dag.Faulty && (isComplete || sendsAllEvidence || (count > 0 && equivocator.Position <= units[count-1].Position)) {
			equivocators = append(equivocators, equivocator)
		}
	}
	batch := c.buildBatch(units, equivocators, getGrant)
	if probes := c.listProbes(request); len(probes) != 0 {
		batch, isComplete = c.buildBatch(probes[:c.countPageUnits(probes, pageBytes, c.forks.GetGrant)], nil, c.forks.GetGrant), false
	}
	response := c.encodeMessage(&wire.UnitResponse{Batch: batch, IsComplete: isComplete})
	c.config.Budgets.Charge(c.now, int(peer), len(response)+len(request.KnownIDs)*len(chain.Hash{}))
	c.config.Counters.UnitRequestsServed++
	c.output.Sends = append(c.output.Sends, Send{Peer: peer, Message: response, IsBulk: len(response) > maxLiveAnswerBytes && (isBusy || c.IsLargeRecovery())})
}

// serveWaitingRequests answers the requests that waited for the tip collection. In a large recovery nearly every
// peer may wait, and the answers would take seconds on a slow uplink. So it drops those beyond
// maxWaitingAnswerBytes, from a random peer on: their senders get the proof from the others, or ask again.
func (c *Core) serveWaitingRequests() {
	count, first, servedBytes := c.validators.Len(), 0, 0
	isLimited := c.IsLargeRecovery()
	if isLimited {
		first = c.config.Random.IntN(count)
	}
	for offset := range count {
		peer := chain.ValidatorIndex((first + offset) % count)
		request, sendCount := c.waitingRequests[peer], len(c.output.Sends)
		if c.waitingRequests[peer] = nil; request == nil || (isLimited && servedBytes >= maxWaitingAnswerBytes) {
			continue
		}
		c.serveUnits(peer, request)
		for _, send := range c.output.Sends[sendCount:] {
			servedBytes += len(send.Message)
		}
	}
}

// listProbes returns this node's units that conflict with a head of the requester. They give it evidence.
func (c *Core) listProbes(request *wire.UnitRequest) []*dag.Unit {
	var probes []*dag.Unit
	headIDs := request.HeadIDs
	for index, entry := range request.Have {
		if !request.IsPrecise || !entry.IsCorrect() {
			continue
		}
		if units := c.graph.GetChain(chain.ValidatorIndex(index)); int(entry) <= len(units) && units[entry-1].ID != headIDs[0] {
			probes = append(probes, units[entry-1])
		}
		headIDs = headIDs[1:]
	}
	sortByPosition(probes)
	return probes
}

// listMissingUnits returns, in acceptance order, about one page of units with
// their missing dependencies, and whether no later unit is missing.
func (c *Core) listMissingUnits(request *wire.UnitRequest) (units []*dag.Unit, isComplete bool) {
	isHeld := c.buildHeldFilter(request)
	all := c.graph.GetUnits()
	next, hasEquivocatorUnits := len(all), false
	for index, entry := range request.Have {
		validator := chain.ValidatorIndex(index)
		if firstChain := c.graph.GetChain(validator); c.graph.IsFaulty(validator) {
			hasEquivocatorUnits = hasEquivocatorUnits || len(firstChain) != 0
		} else if uint64(entry) < uint64(len(firstChain)) {
			next = min(next, int(firstChain[entry].Position))
		}
	}
	for ; next < len(all) && len(units) < maxPageUnits; next++ {
		if unit := all[next]; !c.graph.IsFaulty(unit.Creator) && !isHeld(unit) {
			units = append(units, unit)
		}
	}
	if hasEquivocatorUnits {
		units = c.graph.CollectDownset(units, isHeld)
	}
	if request.IsPrecise {
		units = append(units, c.listShorterHeads(request)...)
	}
	sortByPosition(units)
	return units, next == len(all)
}

// listShorterHeads returns the last unit of each chain that is shorter than the
// requester's. This node cannot tell whether it is a fork; the requester can.
func (c *Core) listShorterHeads(request *wire.UnitRequest) []*dag.Unit {
	var heads []*dag.Unit
	for index, entry := range request.Have {
		if latest := c.graph.GetLatest(chain.ValidatorIndex(index)); latest != nil && entry.IsCorrect() && latest.GetEntry() < entry {
			heads = append(heads, latest)
		}
	}
	return heads
}

// buildHeldFilter returns a test for the units that the requester holds or, without a precise request, cannot admit.
func (c *Core) buildHeldFilter(request *wire.UnitRequest) func(*dag.Unit) bool {
	knownIDs := make(map[chain.Hash]bool, len(request.KnownIDs))
	for _, id := range request.KnownIDs {
		knownIDs[id] = true
	}
	held := map[*dag.Unit]bool{}
	for _, validator := range c.forks.ListEquivocators() {
		if len(knownIDs) == 0 {
			break
		}
		for _, unit := range slices.Concat(c.graph.GetChain(validator), c.graph.GetForks(validator)) {
			for isKnown := knownIDs[unit.ID]; isKnown && unit != nil && !held[unit]; unit = unit.PreviousUnit {
				held[unit] = true
			}
		}
	}
	return func(unit *dag.Unit) bool {
		if entry := request.Have[unit.Creator]; entry != dag.Faulty {
			return !unit.IsFork && unit.GetEntry() <= entry
		}
		return !request.IsPrecise || !c.graph.IsFaulty(unit.Creator) || held[unit]
	}
}
