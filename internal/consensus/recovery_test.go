package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// newLargeCore returns a core of 300 validators after roundCount healthy rounds.
func newLargeCore(t *testing.T, roundCount int) (*roundGenerator, *Core) {
	t.Helper()
	generator, core := newRoundGenerator(t, 0)
	for range roundCount {
		proposer, encoded := generator.buildProposal(core.graph.GetLatest(core.config.Self))
		handleRound(t, core, sigverify.New(), proposer, encoded)
	}
	return generator, core
}

// forgeEvidence returns a pair of conflicting headers of validator.
func (g *roundGenerator) forgeEvidence(validator chain.ValidatorIndex) *chain.Evidence {
	var forks [2]chain.Header
	for round := range forks {
		forks[round] = chain.Header{Creator: validator, Body: (&chain.HeaderBody{Round: chain.Round(round)}).Seal(g.config.Network.ChainID)}
		forks[round].Sign(g.signers[validator])
	}
	return chain.NewEvidence(forks[0], forks[1])
}

// takeSends returns the pending messages of kind, and discards all pending messages.
func takeSends(core *Core, kind wire.Kind) []Send {
	sends := slices.DeleteFunc(core.output.Sends, func(send Send) bool { return send.Message[0] != kind })
	core.output.Sends = nil
	return sends
}

// checkEndorsedOnce advances the collections twice, and expects one endorsement, for peer.
func checkEndorsedOnce(t *testing.T, core *Core, peer chain.ValidatorIndex) {
	t.Helper()
	core.advanceCollections()
	core.advanceCollections()
	if sends := takeSends(core, wire.KindEndorsement); len(sends) != 1 || sends[0].Peer != peer {
		t.Errorf("%d endorsements, expected one for validator %d", len(sends), peer)
	}
}

// buildForkRequest returns a precise request for all units, from a peer that holds evidence against equivocator only.
func buildForkRequest(equivocator chain.ValidatorIndex) *wire.UnitRequest {
	request := &wire.UnitRequest{Have: make([]dag.Entry, benchmarkValidatorCount), IsPrecise: true}
	request.Have[equivocator] = dag.Faulty
	return request
}

func TestWaitingAnswersAreLimitedOnlyInARecovery(t *testing.T) {
	generator, core := newLargeCore(t, 2)
	requesters := generator.peerIndexes[:40]
	for _, isStalled := range []bool{false, true} {
		core.isStalled, core.now = isStalled, core.now+time.Minute
		for _, peer := range requesters {
			core.waitingRequests[peer] = &wire.UnitRequest{Have: make([]dag.Entry, benchmarkValidatorCount)}
		}
		core.serveWaitingRequests()
		sends, expectedCount := takeSends(core, wire.KindUnitResponse), len(requesters)
		if isStalled {
			expectedCount = maxWaitingAnswerBytes/len(sends[0].Message) + 1
		}
		if len(sends) != expectedCount || (isStalled && len(sends) == len(requesters)) || sends[0].IsBulk != isStalled {
			t.Errorf("isStalled %t: %d answers with IsBulk %t, expected %d of %d with IsBulk %t", isStalled, len(sends), sends[0].IsBulk, expectedCount, len(requesters), isStalled)
		}
	}
}

func TestRecoveryCollectsTipsAtOnceAndSendsAllEvidence(t *testing.T) {
	generator, core := newLargeCore(t, 2)
	first, second := core.graph.GetUnits()[1].Creator, core.graph.GetUnits()[2].Creator
	core.recordEvidence(generator.forgeEvidence(first))
	core.recordEvidence(generator.forgeEvidence(second))
	for _, isStalled := range []bool{false, true} {
		core.isStalled = isStalled
		core.serveUnits(generator.getLeader(1), buildForkRequest(first))
		_, message, err := wire.Decode(core.config.Network, takeSends(core, wire.KindUnitResponse)[0].Message)
		testutil.RequireNoError(t, err)
		hasEvidence := slices.ContainsFunc(message.(*wire.UnitResponse).Batch, func(item wire.Item) bool { return item.Evidence != nil })
		if isCollecting := core.tipCollection != nil; isCollecting != isStalled || hasEvidence != isStalled {
			t.Errorf("isStalled %t: isCollecting %t and hasEvidence %t, expected both to equal isStalled", isStalled, isCollecting, hasEvidence)
		}
	}
}

func TestTipsAreEndorsedWhenTheirEvidenceArrives(t *testing.T) {
	generator, core := newLargeCore(t, 0)
	collector, equivocator := generator.peerIndexes[0], generator.peerIndexes[1]
	core.isStalled = true
	// A full page overdraws the budget for answers by about 24 s.
	core.config.Budgets.Charge(core.now, int(collector), maxPageBytes)
	core.endorseTips(collector, &wire.TipRequest{Set: wire.TipSet{Signer: collector, Tips: []wire.Tip{{Equivocator: equivocator}}}})
	if core.advanceCollections(); len(takeSends(core, wire.KindEndorsement)) != 0 {
		t.Fatal("endorsed a tip without evidence")
	}
	core.addSuspect(generator.forgeEvidence(equivocator))
	checkEndorsedOnce(t, core, collector)
}

func TestOneSlowAnswerDoesNotLengthenADegradedTimeout(t *testing.T) {
	generator, core := newLargeCore(t, 0)
	core.config.WasDegraded = true
	for range 3 {
		core.config.Estimator.NoteCongestion()
	}
	core.limitCongestion()
	initialTimeout := core.getTimeout()
	for index, peer := range generator.peerIndexes[:len(core.recentAnswerTimes)] {
		core.peers[peer].requestedAt, core.peers[peer].requestDeadline = core.now, core.now+maxRequestTimeout
		core.now += time.Second
		testutil.RequireNoError(t, core.receiveResponse(peer, &wire.UnitResponse{}))
		if timeout, isLast := core.getTimeout(), index == len(core.recentAnswerTimes)-1; (timeout > 2*maxQueuedRound) != isLast {
			t.Errorf("timeout is %s after %d slow answers and was %s, expected over %s only after the last", timeout, index+1, initialTimeout, 2*maxQueuedRound)
		}
	}
}

func TestBusyNodeShortensOnlyThePagesOfHeavyPeers(t *testing.T) {
	generator, core := newLargeCore(t, 6)
	requestPage := func(peer chain.ValidatorIndex) Send {
		core.serveUnits(peer, &wire.UnitRequest{Have: make([]dag.Entry, benchmarkValidatorCount)})
		return takeSends(core, wire.KindUnitResponse)[0]
	}
	chargeMostOfBudget := func(peer chain.ValidatorIndex) {
		for core.config.Budgets.GetUsage(core.now, int(peer)) <= heavyBudgetUsage {
			core.config.Budgets.Charge(core.now, int(peer), 0)
		}
	}
	peers := generator.peerIndexes
	chargeMostOfBudget(peers[0])
	chargeMostOfBudget(peers[1])
	idle := requestPage(peers[0])
	core.config.Budgets.Charge(core.now, int(peers[2]), 4*maxPageBytes)
	heavy, light := requestPage(peers[1]), requestPage(peers[3])
	if len(idle.Message) < 2*maxBusyPageBytes || len(light.Message) != len(idle.Message) || len(heavy.Message) > maxBusyPageBytes*9/8 {
		t.Errorf("pages have %d bytes while idle, %d for a light peer and %d for a heavy one, expected only the last to be about %d",
			len(idle.Message), len(light.Message), len(heavy.Message), maxBusyPageBytes)
	}
	if idle.IsBulk || !light.IsBulk || !heavy.IsBulk {
		t.Errorf("IsBulk is %t while idle, and %t and %t while busy, expected it only while busy", idle.IsBulk, light.IsBulk, heavy.IsBulk)
	}
}

func TestStalledNodeAsksAnotherPeerForAForkAfterTwoRoundTrips(t *testing.T) {
	generator, core := newLargeCore(t, 2)
	sender, equivocator := generator.peerIndexes[0], generator.peerIndexes[1]
	core.recordEvidence(generator.forgeEvidence(equivocator))
	blocked := &admission.Pending{Peer: sender, IsBundled: true, Candidate: generator.graph.GetCandidate(generator.proposalUnits[2], new(dag.Citations))}
	core.pending.Add(blocked)
	core.pending.SetMissing(blocked, &dag.MissingError{Validator: equivocator, Entry: 5})
	for _, test := range []struct {
		isStalled           bool
		roundTrip, expected time.Duration
		unproductiveCount   int
	}{
		{isStalled: false, expected: benchmarkRoundTime},
		{isStalled: true, expected: minForkFetchInterval},
		{isStalled: true, roundTrip: 60 * time.Millisecond, expected: 120 * time.Millisecond},
		{isStalled: true, roundTrip: time.Second, expected: benchmarkRoundTime},
		{isStalled: true, unproductiveCount: requestsPerDoubling, expected: benchmarkRoundTime},
	} {
		clear(core.peers)
		core.isStalled, core.unproductiveCount, core.fetchAt = test.isStalled, test.unproductiveCount, core.now
		for index := range core.recentAnswerTimes {
			core.recentAnswerTimes[index] = test.roundTrip
		}
		if core.advanceFetch(); core.fetchAt-core.now != test.expected {
			t.Errorf("%+v: the next request follows after %s, expected %s", test, core.fetchAt-core.now, test.expected)
		}
	}
}
