package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
)

func TestValidatorSharesItsFetchRateByWeightFromItsStart(t *testing.T) {
	const validatorCount, responseBytes = 4, 256 << 10
	config, _ := newConfig(t, blockstoretest.NewChain(t, validatorCount, 1, 1), 0)
	responder := openReplica(t, config)
	for peer := transport.PeerID(1); peer < validatorCount; peer++ {
		responder.scheduler.EnqueueResponse(0, peer, scheduler.ClassFetch, func(int) ([]byte, int) { return nil, responseBytes })
		responder.scheduler.SendResponses(0, scheduler.ClassFetch, nil)
		if usage := responder.scheduler.GetUsage(0, peer, scheduler.ClassFetch); usage < 0.25 || usage > 0.26 {
			t.Errorf("a response of %d bytes used %.3f of the budget of validator %d, expected a quarter", responseBytes, usage, peer)
		}
	}
}
