package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func (f *relayFixture) advanceTo(now time.Duration) {
	_, err := f.Advance(now)
	testutil.RequireNoError(f, err)
}

func TestRequestsForMissingShardsAreDelayedAndBounded(t *testing.T) {
	for missingCount, expectedCount := range map[int]uint64{
		1: maxRepairAttempts, maxRepairedShards: maxRepairAttempts * maxRepairedShards, maxRepairedShards + 1: 0,
	} {
		f, now := newRelayFixture(t), 2*time.Millisecond
		f.deliverShard(now, 1, 1000, broadcast.Shape{DataShards: missingCount + 1, TotalShards: missingCount + 2, GroupCount: 4})
		if f.advanceTo(now + f.getRepairDelay() - 1); f.counters.ShardsRequested != 0 {
			t.Errorf("%d missing shards: %d requests before the delay, expected none", missingCount, f.counters.ShardsRequested)
		}
		for range 2 * maxRepairAttempts {
			now += f.getRepairDelay()
			f.advanceTo(now)
		}
		if f.counters.ShardsRequested != expectedCount {
			t.Errorf("%d missing shards: %d requests, expected %d", missingCount, f.counters.ShardsRequested, expectedCount)
		}
	}
}

func TestRelayServesItsShardWithinTheFetchBudget(t *testing.T) {
	const size, requestCount, now, peer = 100 << 10, 200, 2 * time.Millisecond, transport.PeerID(100)
	f := newRelayFixture(t)
	sent := f.config.Connections.(*testHost).sent
	f.deliverShard(now, 1, size, broadcast.Shape{DataShards: 2, TotalShards: 3, GroupCount: 4})
	relayed := sent[wire.KindShard]
	requestShard := func(round chain.Round) []byte {
		delete(sent, wire.KindShard)
		testutil.RequireNoError(t, f.HandleMessage(now, peer, encodeShardRequest(broadcast.Key{Round: round, Leader: f.leader})))
		f.advanceTo(now)
		return sent[wire.KindShard]
	}
	if response := requestShard(2); response != nil {
		t.Errorf("the response for another round has %d bytes, expected none", len(response))
	}
	if response := requestShard(1); len(response) < size/2 || !bytes.Equal(response, relayed) {
		t.Errorf("the response has %d bytes, expected the relayed shard of %d", len(response), len(relayed))
	}
	for range requestCount {
		requestShard(1)
	}
	if servedBytes := f.traffic[peer].ServedBytes; servedBytes > requestCount*size/2/3 {
		t.Errorf("%d requests at once got %d bytes, expected under a third of the requested ones", requestCount, servedBytes)
	}
}

func FuzzDecodeShardRequest(f *testing.F) {
	f.Add(encodeShardRequest(broadcast.Key{Era: 1, Round: 2, Leader: 3})[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := append([]byte{kindShardRequest}, body...)
		if key, err := decodeShardRequest(encoded); err == nil && !bytes.Equal(encodeShardRequest(key), encoded) {
			t.Errorf("%x decodes to %+v, which has another encoding", encoded, key)
		}
	})
}
