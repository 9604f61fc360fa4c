package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
)

type forwardCounter struct {
	application.Application
	count int
}

func (c *forwardCounter) HandleForward(transport.PeerID, []byte) error {
	c.count++
	return nil
}

func TestForwardOfAValidatorThatIsErasBehindIsIgnored(t *testing.T) {
	const currentPeer = 1
	blocks := blockstoretest.NewChain(t, 4, 50, 1)
	config, _ := newConfig(t, blocks, 50)
	counter := &forwardCounter{Application: config.Application}
	config.Application = counter
	createLog(t, config, logState{checkpoint: blocks.BuildCheckpoint(50)})
	receiver := openReplica(t, config)
	for peer := transport.PeerID(1); peer < 4; peer++ {
		deliverMessage(t, receiver, peer, 5, &wire.StartupResponse{Nonce: receiver.startup.nonce})
	}
	for _, test := range []struct {
		peer          transport.PeerID
		era           chain.Era
		eraRounds     chain.Round
		expectedCount int
	}{{currentPeer, 3, 256, 1}, {currentPeer, 2, 256, 0}, {currentPeer, 2, 4, 1}} {
		counter.count, config.Network.Parameters.EraRounds = 0, test.eraRounds
		deliverMessage(t, receiver, test.peer, test.era, &wire.Forward{Entries: []byte{1}})
		if counter.count != test.expectedCount {
			t.Errorf("peer %d in era %d: the pool got %d batches, expected %d", test.peer, test.era, counter.count, test.expectedCount)
		}
	}
}
