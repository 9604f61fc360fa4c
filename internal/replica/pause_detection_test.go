package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

func TestProbeResponseWithAFutureTimeConfirmsNoLaterPause(t *testing.T) {
	f := newRegisteredFixture(t)
	f.config.GetTime, f.pauseCheckedAt = func() time.Duration { return f.now }, f.now
	f.deliverProbeResponse(f.now+time.Hour, f.ownStart.id, 1, 2, 3)
	f.advanceTime(minPauseDuration)
	f.requireFence(3, true, "after a pause")
}

func TestUnitsQueuedBeforeATakeoverAreNotSentAfterIt(t *testing.T) {
	f := newRegisteredFixture(t)
	f.fenceAllPeers(f.now)
	if f.sendEncoded(3, []byte{wire.KindShard}); len(f.fences[3].queuedMessages) != 1 {
		t.Fatal("the shard was not queued")
	}
	f.isSuperseded = true
	if f.endFence(3); f.config.Transport.(*testHost).sent[wire.KindShard] != nil {
		t.Error("the queued shard was sent although isSuperseded is true")
	}
}
