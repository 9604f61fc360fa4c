package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestUnsolicitedResponsesAreNoFailedRequests(t *testing.T) {
	for _, unsolicited := range []query{queryRange, querySubscribe} {
		live := newLiveChain(t, 30, 100, 100*time.Millisecond, true)
		live.runToHeight(20)
		source := live.client.source
		sent := &response{request: request{query: unsolicited}, certificate: live.source.Store.GetLatestCertificate()}
		for range maxArchiveBlockFailures {
			testutil.RequireNoError(t, live.client.HandleMessage(live.now, source, sent.encodeMessage()))
		}
		if count := live.client.blockFailureCount; count != 0 || !live.penalized[source] {
			t.Errorf("query %d: %d failures and penalties %v, expected only a penalty for peer %d", unsolicited, count, live.penalized, source)
		}
	}
}

func TestPaddedPushEndsTheSubscription(t *testing.T) {
	forgeRecord := func(push *response) *blockstore.Record {
		forged := *push.records[0]
		forged.Payload = make([]byte, len(forged.Payload))
		return &forged
	}
	for name, padPush := range map[string]func(push *response, server *Server){
		"":              func(*response, *Server) {},
		"content":       func(push *response, _ *Server) { push.content = make([]byte, 1<<20) },
		"refusal":       func(push *response, _ *Server) { push.retryAfter = time.Second },
		"extra records": func(push *response, _ *Server) { push.records = slices.Repeat(push.records, 10) },
		"false record":  func(push *response, _ *Server) { push.records[0] = forgeRecord(push) },
		"old blocks": func(push *response, server *Server) {
			*push = *server.buildResponse(request{query: querySubscribe, height: 1}, 1<<20)
		},
		"false certificate": func(push *response, _ *Server) {
			push.certificate = &chain.Certificate{Commit: push.certificate.Commit, Headers: push.certificate.Headers[:1]}
		},
	} {
		live := newLiveChain(t, 30, 20_000, 100*time.Millisecond, true)
		live.runToHeight(20)
		testutil.RequireNoError(t, live.source.AppendUntil(22))
		source := live.client.source
		push := live.servers[source].buildResponse(request{query: querySubscribe, height: live.client.pushedHeight + 1}, 1<<20)
		// A poll has overtaken the push.
		polled := live.servers[source].buildResponse(push.request, 1<<20)
		testutil.RequireNoError(t, live.client.queueCommits(polled))
		testutil.RequireNoError(t, live.client.queueRecords(polled))
		padPush(push, live.servers[source])
		testutil.RequireNoError(t, live.client.HandleMessage(live.now, source, push.encodeMessage()))
		if isKept := live.client.source == source; isKept != (name == "") {
			t.Errorf("padding %q: isKept is %t", name, isKept)
		}
	}
}

func TestCreditAllowsOnlyAMultipleOfItself(t *testing.T) {
	for sent, expected := range map[request]int{
		{query: queryCredit, argument: 64 << 10}: 128 << 10, {query: queryRange}: 0, {query: querySubscribe, height: 1}: 0,
	} {
		if allowance := ComputeResponseAllowance(sent.encodeMessage()); allowance != expected {
			t.Errorf("allowance for %+v is %d, expected %d", sent, allowance, expected)
		}
	}
}

func TestPollIsChargedForTheBlockThatItReads(t *testing.T) {
	const blockBytes = 600_000
	server, _ := newRecordedServer(openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 1, blockBytes)}, 1))
	_, extraCost := server.encodeResponse(server.buildResponse(request{query: queryCommits, height: 1}, 1))
	if extraCost < blockBytes/8 {
		t.Errorf("extraCost is %d, expected at least %d", extraCost, blockBytes/8)
	}
}
