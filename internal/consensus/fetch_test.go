package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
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

// buildForkRequest returns a request for all units, from a peer that holds evidence against equivocator only.
func buildForkRequest(equivocator chain.ValidatorIndex) *wire.UnitRequest {
	request := &wire.UnitRequest{Have: make([]dag.Entry, benchmarkValidatorCount)}
	request.Have[equivocator] = dag.Faulty
	return request
}

// expireRound advances the time until the round of core has timed out.
func expireRound(core *Core) {
	for !core.hasBackupFailed() {
		advanceUntilUnblocked(core, core.now+10*time.Millisecond)
	}
}

// handleMessage passes message from peer to core as if it had been screened and verified.
func handleMessage(core *Core, peer chain.ValidatorIndex, message wire.Message) {
	verified := Verified{inbound{peer: peer, message: message, itemCosts: make([]int32, len(getBatch(message)))}}
	core.HandleMessage(core.now, verified)
}

// buildResponses returns the responses to the queued requests.
func buildResponses(t *testing.T, core *Core) (responses []wire.Message) {
	t.Helper()
	requests := core.output.Requests
	core.output.Requests = nil
	for _, request := range requests {
		if encoded, _, _ := core.BuildResponse(core.now, request, maxPageBytes, nil); encoded != nil {
			_, message, err := wire.Decode(core.config.Network, encoded)
			testutil.RequireNoError(t, err)
			responses = append(responses, message)
		}
	}
	return responses
}

func TestForkRequestStartsACollectionOnlyInAVolunteer(t *testing.T) {
	generator, core := newLargeCore(t, 2)
	first := core.graph.GetUnits()[1]
	peer, request := core.graph.GetUnits()[2].Creator, buildForkRequest(first.Creator)
	// The requester holds the only earlier unit.
	request.Have[core.config.Self] = 1
	request.HeadIDs = []wire.ShortID{wire.ComputeShortID(0, &core.graph.GetUnits()[0].ID)}
	expireRound(core)
	ownRequest := *request
	ownRequest.OwnUnitCount = 3
	handleMessage(core, core.listCollectors()[0], &ownRequest)
	buildResponses(t, core)
	handleMessage(core, peer, request)
	if responses := buildResponses(t, core); len(responses) != 1 || len(core.accusedList) != 0 {
		t.Fatalf("%d responses and %d evidence requests after one timeout, expected 1 and 0", len(responses), len(core.accusedList))
	}

	for !core.isVolunteer {
		advanceUntilUnblocked(core, core.now+time.Second)
	}
	handleMessage(core, peer, request)
	responses := buildResponses(t, core)
	core.advanceEvidenceFetch()
	if sends := takeSends(core, wire.KindEvidenceRequest); len(responses) != 0 || len(sends) != 1 || sends[0].Peer != peer {
		t.Fatalf("%d responses and %d evidence requests, expected only a request to the requester", len(responses), len(sends))
	}
	handleMessage(core, peer, &wire.EvidenceResponse{Records: []*chain.Evidence{generator.forgeEvidence(first.Creator)}})
	core.advanceCollections()
	buildResponses(t, core)
	// That has recorded the evidence, and the request resumes after the sync.
	core.output.Requests = core.Advance(core.now).Requests
	if responses := buildResponses(t, core); len(responses) != 0 || len(core.tipCollections) != 1 {
		t.Fatalf("%d responses and %d collections with the evidence, expected 0 and 1", len(responses), len(core.tipCollections))
	}
	for _, endorser := range generator.peerIndexes {
		handleMessage(core, endorser, &wire.Endorsement{Digest: core.tipCollections[0].Digest})
	}
	core.advanceCollections()
	responses = buildResponses(t, core)
	if len(responses) != 1 || getBatch(responses[0])[0].Proof == nil || !responses[0].(*wire.UnitResponse).IsComplete {
		t.Errorf("responses are %+v, expected a complete one that starts with a proof", responses)
	}
}

func TestRequestForOwnUnitsGetsOnlyTheirDownset(t *testing.T) {
	generator, core := newLargeCore(t, 2)
	request := &wire.UnitRequest{Have: make([]dag.Entry, benchmarkValidatorCount), OwnUnitCount: 1}
	handleMessage(core, generator.peerIndexes[0], request)
	if batch := getBatch(buildResponses(t, core)[0]); len(batch) != 1 || batch[0].Unit.Header.Creator != core.config.Self {
		t.Errorf("response has %d items, expected the node's unit of round 0", len(batch))
	}
}

func TestEvidenceResponseOmitsHeldRecords(t *testing.T) {
	generator, core := newLargeCore(t, 0)
	request := &wire.EvidenceRequest{IsHeld: make([]bool, benchmarkValidatorCount)}
	for index, equivocator := range generator.peerIndexes[1:11] {
		core.addUnrecordedEvidence(generator.forgeEvidence(equivocator))
		request.IsHeld[equivocator] = index < 7
	}
	handleMessage(core, generator.peerIndexes[0], request)
	if records := buildResponses(t, core)[0].(*wire.EvidenceResponse).Records; len(records) != 3 {
		t.Errorf("response has %d records, expected 3", len(records))
	}
}

func TestFalseEvidenceClaimCausesFewRequests(t *testing.T) {
	generator, core := newLargeCore(t, 0)
	core.noteEvidenceClaim(generator.peerIndexes[0], generator.peerIndexes[1])
	for ; core.now < time.Minute; core.now += 10 * time.Millisecond {
		core.advanceEvidenceFetch()
	}
	if requestCount := len(takeSends(core, wire.KindEvidenceRequest)); requestCount == 0 || requestCount > 16 {
		t.Errorf("one claim caused %d requests, expected 1 to 16", requestCount)
	}
}
