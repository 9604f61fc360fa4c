package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

// Every node keeps the certificates that a creator's units name, so a creator must not get one for each unit.
func TestOneUnitPerWindowIsEndorsed(t *testing.T) {
	generator, core := newRoundGenerator(t, 0)
	leader := generator.getLeader(1)
	for range 16 {
		proposer, encoded := generator.buildProposal(core.graph.GetLatest(core.config.Self))
		handleRound(t, core, sigverify.New(), proposer, encoded)
	}
	core.isStalled = true
	var endorsedSequences []uint32
	for _, unit := range core.graph.GetChain(leader) {
		sendCount := len(core.output.Sends)
		core.Handle(core.now+time.Second, Verified{leader, &wire.WindowRequest{Sequence: unit.Sequence, UnitID: unit.ID}})
		if len(core.output.Sends) > sendCount {
			endorsedSequences = append(endorsedSequences, unit.Sequence)
		}
	}
	if expected := []uint32{5, 11}; !slices.Equal(endorsedSequences, expected) {
		t.Errorf("endorsed sequences %v, expected %v", endorsedSequences, expected)
	}
}

// buildWindowRequest returns the request of creator for the last unit of its first window.
func buildWindowRequest(core *Core, creator chain.ValidatorIndex) *wire.WindowRequest {
	unit := core.graph.GetChain(creator)[core.config.Network.Parameters.Window-1]
	return &wire.WindowRequest{Sequence: unit.Sequence, UnitID: unit.ID}
}

func TestDeferredWindowRequestIsEndorsedOnceInAFullRound(t *testing.T) {
	generator, core := newLargeCore(t, 10)
	honest, equivocator, forger := generator.peerIndexes[0], generator.peerIndexes[1], generator.peerIndexes[2]
	core.endorseWindow(honest, buildWindowRequest(core, honest))
	core.endorseWindow(equivocator, buildWindowRequest(core, equivocator))
	core.endorseWindow(forger, buildWindowRequest(core, honest))
	if core.advanceCollections(); len(takeSends(core, wire.KindEndorsement)) != 0 {
		t.Fatal("endorsed a window in a pipelined round")
	}
	core.addSuspect(generator.forgeEvidence(equivocator))
	core.isStalled = true
	checkEndorsedOnce(t, core, honest)
}

func TestWindowRequestsCarryOwnUnitsToEachPeerInTurn(t *testing.T) {
	_, core := newLargeCore(t, 10)
	// Without a base the message has a whole window of units.
	core.isStalled, core.base = true, nil
	request := buildWindowRequest(core, core.config.Self)
	core.windowCollection = core.startCollection(dag.ComputeWindowDigest(request.UnitID), request)
	core.output.Sends = nil
	recipients := map[chain.ValidatorIndex]bool{}
	for len(recipients) < benchmarkValidatorCount-1 {
		core.now = core.windowCollection.repeatAt
		core.repeatRequest(core.windowCollection)
		sends, recipientCount := takeSends(core, wire.KindUnits), len(recipients)
		for _, send := range sends {
			recipients[send.Peer] = true
		}
		if len(recipients) == recipientCount || (len(sends)-1)*len(sends[0].Message) >= maxOwnUnitBytesPerRepeat {
			t.Fatalf("units went to %d peers, of which %d are new, expected new peers and about %d bytes", len(sends), len(recipients)-recipientCount, maxOwnUnitBytesPerRepeat)
		}
	}
}

func TestWindowRequestsStallOnlyADegradedRoundWithoutAQuorum(t *testing.T) {
	const equivocatorCount = 70
	for _, test := range []struct {
		requesterCount int
		// requestAge is the number of rounds between the last request and those before it.
		requestAge            chain.Round
		isDegraded, isStalled bool
	}{
		{requesterCount: 30, isDegraded: true, isStalled: true},
		{requesterCount: 30, isDegraded: true, requestAge: 1, isStalled: true},
		{requesterCount: 30, isDegraded: true, requestAge: 2},
		{requesterCount: 29, isDegraded: true},
		{requesterCount: 30},
	} {
		generator, core := newRoundGenerator(t, equivocatorCount)
		core.config.WasDegraded = test.isDegraded
		request := &wire.WindowRequest{Sequence: core.config.Network.Parameters.Window - 1}
		for index, peer := range generator.peerIndexes[:test.requesterCount] {
			if index == test.requesterCount-1 {
				core.round += test.requestAge
			}
			core.Handle(core.now, Verified{peer, request})
		}
		if core.isStalled != test.isStalled {
			t.Errorf("%+v: isStalled is %t", test, core.isStalled)
		}
	}
}

func TestPipelinedNodeRequestsAWindowOnlyIfDegraded(t *testing.T) {
	generator, core := newLargeCore(t, 10)
	previous := core.graph.GetLatest(core.config.Self)
	if core.getWindowCertificate(previous); core.windowCollection != nil {
		t.Fatal("started a window collection in a healthy round")
	}
	for _, peer := range generator.peerIndexes[:60] {
		core.recordEvidence(generator.forgeEvidence(peer))
	}
	core.output.Sends = nil
	core.getWindowCertificate(previous)
	core.advanceCollections()
	sendCount, expected := len(core.output.Sends), benchmarkValidatorCount-61
	if requestCount := len(takeSends(core, wire.KindWindowRequest)); requestCount != expected || sendCount != expected {
		t.Errorf("%d messages with %d window requests, expected only %d requests", sendCount, requestCount, expected)
	}
}

func TestInactiveValidatorsCountAgainstTheQuorumOnlyAfterATimeout(t *testing.T) {
	for requesterCount, expected := range map[int]bool{0: false, 29: false, 30: true} {
		generator, core := newRoundGenerator(t, 0)
		core.config.WasDegraded, core.config.WasInactive = true, make([]bool, benchmarkValidatorCount)
		for _, peer := range generator.peerIndexes[:70] {
			core.config.WasInactive[peer] = true
		}
		for _, peer := range generator.peerIndexes[70:][:requesterCount] {
			core.Handle(core.now, Verified{peer, &wire.WindowRequest{Sequence: core.config.Network.Parameters.Window - 1}})
		}
		if core.isStalled {
			t.Fatalf("%d requesters: stalled before a timeout", requesterCount)
		}
		core.now = core.escalateAt
		if core.handleRoundTimeout(); core.isStalled != expected {
			t.Errorf("%d requesters: isStalled is %t after one timeout, expected %t", requesterCount, core.isStalled, expected)
		}
	}
}
