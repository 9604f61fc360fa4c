package consensus

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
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
	expireRound(core)
	var endorsedSequences []uint32
	for _, unit := range core.graph.GetChain(leader) {
		sendCount := len(core.output.Sends)
		handleMessage(core, leader, &wire.WindowRequest{Sequence: unit.Sequence, UnitID: unit.ID})
		core.advanceCollections()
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

func TestWindowRequestIsEndorsedOnceAfterATimeout(t *testing.T) {
	generator, core := newLargeCore(t, 10)
	honest, equivocator, forger := generator.peerIndexes[0], generator.peerIndexes[1], generator.peerIndexes[2]
	handleMessage(core, honest, buildWindowRequest(core, honest))
	handleMessage(core, equivocator, buildWindowRequest(core, equivocator))
	handleMessage(core, forger, buildWindowRequest(core, honest))
	core.advanceCollections()
	if core.config.Counters.EndorsementsSigned != 0 {
		t.Fatal("endorsed a window in a timely round")
	}
	core.addUnrecordedEvidence(generator.forgeEvidence(equivocator))
	expireRound(core)
	core.advanceCollections()
	if count := core.config.Counters.EndorsementsSigned; count != 1 || core.peers[honest].deferredWindow != nil {
		t.Errorf("signed %d endorsements, expected one for validator %d", count, honest)
	}
}

func TestWindowIsRequestedOnlyAfterATimeout(t *testing.T) {
	generator, core := newLargeCore(t, 10)
	previous := core.graph.GetLatest(core.config.Self)
	if core.getWindowCertificate(previous); core.windowCollection != nil {
		t.Fatal("started a window collection in a healthy round")
	}
	for _, peer := range generator.peerIndexes[:60] {
		core.recordEvidence(generator.forgeEvidence(peer))
	}
	expireRound(core)
	core.getWindowCertificate(previous)
	core.advanceCollections()
	sendCount, expected := len(core.output.Sends), benchmarkValidatorCount-61
	if requestCount := len(takeSends(core, wire.KindWindowRequest)); requestCount != expected || sendCount != expected {
		t.Errorf("%d messages with %d window requests, expected only %d requests", sendCount, requestCount, expected)
	}
}

func TestTipsAreEndorsedWhenTheirEvidenceArrives(t *testing.T) {
	generator, core := newLargeCore(t, 0)
	equivocator := generator.peerIndexes[3]
	// Only page 1 can hold units yet.
	for page, signer := range generator.peerIndexes[:3] {
		set := wire.TipSet{Signer: signer, Page: wire.TipPage(page), Tips: []wire.Tip{{Equivocator: equivocator}}}
		handleMessage(core, signer, &wire.TipRequest{Sets: []wire.SignedTips{{Set: set}}})
	}
	core.advanceCollections()
	if len(takeSends(core, wire.KindEndorsement)) != 0 {
		t.Fatal("endorsed a tip without evidence")
	}
	core.addUnrecordedEvidence(generator.forgeEvidence(equivocator))
	checkEndorsedOnce(t, core, generator.peerIndexes[1])
}
