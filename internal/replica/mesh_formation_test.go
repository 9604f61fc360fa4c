package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestOnlyALongCatchUpWaitsForTheMesh(t *testing.T) {
	const longHeight = 1030
	blocks := blockstoretest.NewChain(t, 4, longHeight, 1)
	for height, expected := range map[chain.Height]bool{20: true, longHeight: false} {
		config, host := newConfig(t, blocks, 0)
		createLog(t, config, logState{})
		returning := openReplica(t, config)
		hasRequested := func() bool {
			for kind := range host.sent {
				if kind >= transport.FirstCatchUpRequestKind && kind < transport.FirstCatchUpResponseKind {
					return true
				}
			}
			return false
		}
		checkpoint := blocks.BuildCheckpoint(height)
		deliverMessage(t, returning, 1, getEraAfter(checkpoint), &wire.Checkpoint{Checkpoint: checkpoint})
		if hasRequested() != expected {
			t.Errorf("%d blocks behind: a request during the formation is %t, expected %t", height, hasRequested(), expected)
		}
		_, err := returning.Advance(maxFormationLead)
		if testutil.RequireNoError(t, err); !hasRequested() {
			t.Errorf("%d blocks behind: no request after the formation", height)
		}
	}
}
