package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// deliverEvidence delivers evidence against equivocator from sender.
func (f *relayFixture) deliverEvidence(sender, equivocator chain.ValidatorIndex) {
	var forks [2]chain.Header
	for round := range forks {
		body := chain.HeaderBody{Round: chain.Round(round)}
		forks[round] = chain.Header{Creator: equivocator, Body: body.Seal(f.config.Network.ChainID)}
		forks[round].Sign(testkit.NewSigner(int(equivocator)))
	}
	batch := wire.Batch{{Evidence: chain.NewEvidence(forks[0], forks[1])}}
	f.deliverEncoded(sender, wire.Encode(0, &wire.Units{Batch: batch}))
}

// Each endorsement requires a sync, so repeated tip requests can make every batch of messages start one.
func TestRepeatedTipRequestsDoNotStarvePayloadChecks(t *testing.T) {
	const requester, equivocator, requestCount = 10, 11, 8
	f, payload := newRelayFixture(t), testkit.NewPayload("entry").GetBytes()
	block := f.deliverBareProposal(payload)
	f.deliverEvidence(requester, equivocator)
	set := wire.TipSet{Signer: requester, Page: 1, Tips: []wire.Tip{{Equivocator: equivocator}}}
	signed := wire.SignTips(set, f.core.GetDAG().Start.ID, testkit.NewSigner(requester))
	request := wire.Encode(0, &wire.TipRequest{Sets: []wire.SignedTips{signed}})
	response := wire.Encode(0, &wire.PayloadResponse{BlockID: block.ID, Payload: payload})

	before := f.counters
	testutil.RequireNoError(t, f.HandleMessage(f.now, requester, response))
	for range requestCount {
		f.now += time.Millisecond
		f.deliverEncoded(requester, request)
		if len(f.inbox) > 1 || f.deadline != f.now {
			t.Fatalf("inbox has %d messages and the deadline is %v, expected at most 1 and %v",
				len(f.inbox), f.deadline, f.now)
		}
	}
	endorsementCount := f.counters.EndorsementsSigned - before.EndorsementsSigned
	syncCount := f.counters.LogSyncs - before.LogSyncs
	if endorsementCount < requestCount-1 || syncCount != requestCount {
		t.Fatalf("%d requests caused %d endorsements and %d syncs, expected one of each per handled request",
			requestCount, endorsementCount, syncCount)
	}
	if vote := f.core.GetDAG().GetLatest(f.self).Vote; vote.ID != block.ID {
		t.Errorf("vote is %s after %d syncs, expected block %s", vote.ID, syncCount, block.ID)
	}
}
