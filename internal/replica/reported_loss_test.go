package replica

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
)

type continuityRecorder struct {
	*testHost
	values []Continuity
}

func (r *continuityRecorder) OnContinuity(continuity Continuity) {
	r.values = append(r.values, continuity)
}

func TestLossIsReportedAlthoughTheNodeCatchesUpInTheSameStep(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, host := newConfig(t, blocks, 20)
	recorder := &continuityRecorder{testHost: host}
	config.Listener = recorder
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(20)})
	starting := openReplica(t, config)
	requireContinuity(t, starting, 0, ContinuityPending)
	for peer := transport.PeerID(1); peer < 4; peer++ {
		deliverMessage(t, starting, peer, 2, &wire.StartupResponse{Nonce: starting.startup.nonce})
	}
	starting.noteLostHeights()
	if continuity := starting.evaluateContinuity(StateObserving); continuity != ContinuityVerified || !slices.Contains(recorder.values, ContinuityLost) {
		t.Errorf("continuity is %d and the listener has %v, expected ContinuityVerified after ContinuityLost", continuity, recorder.values)
	}
}
