package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestOnlyTheLeadersShardIsHandledDuringAnInlineJob(t *testing.T) {
	f := newRelayFixture(t)
	leader, otherRelay := transport.PeerID(f.leader), chain.ValidatorIndex(1)
	encodeShards := func(era chain.Era) [][]byte {
		shards, err := broadcast.Encode(f.config.Network, testkit.NewSigner(int(f.leader)), broadcast.Key{Era: era, Round: 1, Leader: f.leader},
			make([]byte, 1000), 2, 2, []chain.ValidatorIndex{f.self, otherRelay}, wire.KindShard)
		testutil.RequireNoError(t, err)
		return shards
	}
	shards := encodeShards(f.era)
	f.stages.execute.worker = InlineWorker{RunJob: func(work func()) {
		for _, test := range []struct {
			name      string
			peer      transport.PeerID
			message   []byte
			isHandled bool
		}{
			{"another relay's shard", transport.PeerID(otherRelay), shards[1], false},
			{"a shard of the next era", leader, encodeShards(f.era + 1)[0], false},
			{"another kind", leader, append([]byte{wire.KindUnits}, shards[0][1:]...), false},
			{"the leader's shard", leader, shards[0], true},
		} {
			if isHandled := f.HandleLeaderShard(time.Second, test.peer, test.message); isHandled != test.isHandled {
				t.Errorf("%s: isHandled is %t, expected %t", test.name, isHandled, test.isHandled)
			}
		}
		work()
	}}
	var relayedCount uint64
	f.queueJob(&f.stages.execute, StageSpeculate, nil, func() { relayedCount = f.counters.ShardsRelayed }, func() {})
	if relayedCount != 1 {
		t.Errorf("%d shards were relayed before the end of the job, expected 1", relayedCount)
	}
}
