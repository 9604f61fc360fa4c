package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// stepWorker runs each job in the next Advance.
type stepWorker struct{ work func() }

func (w *stepWorker) Start(work func()) (hasReturned bool) {
	w.work = work
	return false
}

func (w *stepWorker) TryFinish() bool {
	w.work()
	return true
}

func (w *stepWorker) Finish() { w.work() }

func startEmptyJob(r *Replica) {
	r.jobs.worker = new(stepWorker)
	r.startJob(StageSync, func() {}, func() {})
}

// A job owns the log and the store, which the start-up and catch-up write to after the deferred events.
func TestNoComponentRunsDuringTheJobOfADeferredCheckpoint(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 10, 1)
	config, _ := newConfig(t, blocks, 9)
	testutil.RequireNoError(t, config.Store.Append(blocks.Records[10]))
	createLog(t, config, logState{})
	f := startupFixture{openReplica(t, config), t}
	for peer := transport.PeerID(1); !f.isRunning; peer++ {
		deliverMessage(t, f.Replica, peer, 0, &wire.StartupResponse{Nonce: f.startup.nonce})
	}
	// The validator follows the stream, which brings the same checkpoint in the response to a poll.
	f.setPaused(true)
	f.catchUp.AssistCore(false)
	f.advanceTime(time.Millisecond)
	checkpoint := blocks.BuildCheckpoint(10)
	poll := config.Connections.(*testHost).sent[transport.FirstCatchUpRequestKind+1]
	const retryAndRangeSize = 4 + 8 + 8
	response := append([]byte{transport.FirstCatchUpResponseKind + 1}, poll[1:]...)
	response = append(append(response, make([]byte, retryAndRangeSize)...), 1)
	response = append(checkpoint.Append(response), 0, 0, 0, 0)

	startEmptyJob(f.Replica)
	for peer := transport.PeerID(1); peer <= 3; peer++ {
		testutil.RequireNoError(t, f.HandleMessage(f.now, peer, response))
	}
	testutil.RequireNoError(t, f.HandleMessage(f.now, 1, wire.Encode(1, &wire.Checkpoint{Checkpoint: checkpoint})))
	f.advanceTime(time.Millisecond)
	f.advanceTime(time.Millisecond)
	if f.catchUp.GetTarget() == nil || f.counters.Eras != 1 {
		t.Errorf("catch-up has target %v after %d era changes, expected the checkpoint and one change",
			f.catchUp.GetTarget(), f.counters.Eras)
	}
}

func TestRebuildDoesNotWriteTheLogDuringAJob(t *testing.T) {
	f := newStartupFixture(t, false)
	f.deliverResponses(nil, 1)
	testutil.RequireNoError(t, f.BeginRebuild())
	f.advanceTime(0)
	f.advanceTime(time.Minute)
	startEmptyJob(f.Replica)
	if f.FinishRebuild() == nil {
		t.Fatal("the rebuild wrote to the log while a job owned it")
	}
	f.advanceTime(0)
	testutil.RequireNoError(t, f.FinishRebuild())
}

// Decoded broadcasts wait for the end of the job, which a hung disk can postpone for any time.
func TestShardsCountTowardTheLimitOfDeferredBytes(t *testing.T) {
	f := newRelayFixture(t)
	startEmptyJob(f.Replica)
	for range 4 {
		f.deliverShard(f.now, 1, maxDeferredBytes/4, broadcast.Shape{DataShards: 1, TotalShards: 1, GroupCount: 1})
	}
	if f.AcceptsMessages() {
		t.Fatalf("the replica accepts messages after %d bytes of shards during one job", maxDeferredBytes)
	}
	_, err := f.Advance(f.now)
	if err != nil || !f.AcceptsMessages() {
		t.Errorf("the replica accepts no messages after the job, with error %v", err)
	}
}
