package freshness

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// downstreamEndpoint belongs to an observer whose only peer, with the id 0, is upstream. Its messages arrive at once.
type downstreamEndpoint struct {
	transport.Transport
	fixture        *readFixture
	self, upstream transport.PeerID
}

func (e downstreamEndpoint) IsConnected(peer transport.PeerID) bool { return peer == 0 }

func (e downstreamEndpoint) Send(peer transport.PeerID, _ transport.Lane, encoded []byte) {
	sender := e.self
	if peer == 0 {
		peer = e.upstream
	} else {
		sender = 0
	}
	e.fixture.inTransit = append(e.fixture.inTransit, envelope{sender, peer, encoded})
}

// newRelayFixture has a pending read at the end of a chain of relayCount+1 observers.
func newRelayFixture(t *testing.T, validatorCount, relayCount int) *readFixture {
	f := newReadFixture(t, validatorCount, validatorCount)
	f.readIndexes[f.observer].config.Reads = NoReads{}
	f.readIndexes[f.observer].relay.transport = downstreamEndpoint{fixture: f}
	for self := f.observer + 1; self <= f.observer+transport.PeerID(relayCount); self++ {
		config := f.configs[f.observer]
		config.Self, config.Seed, config.Transport = self, uint64(self), downstreamEndpoint{fixture: f, self: self, upstream: self - 1}
		f.readIndexes = append(f.readIndexes, NewReadIndex(config))
	}
	f.readIndexes[len(f.readIndexes)-1].config.Reads = f
	return f
}

func TestRelayedReadNeedsTheHeightsOfAQuorum(t *testing.T) {
	for _, validatorCount := range []int{4, 300} {
		f := newRelayFixture(t, validatorCount, maxRelayDepth)
		f.heights, f.finalHeight = slices.Repeat([]chain.Height{7}, validatorCount+1), 6
		f.requireSequenceAfter(5*time.Second, 0)
		f.finalHeight = 7
		f.requireSequenceAfter(stepDuration, 1)
		// The statements that the relays hold are older than this read.
		f.heights, f.readSequence = slices.Repeat([]chain.Height{8}, validatorCount+1), 2
		f.requireSequenceAfter(5*time.Second, 1)
		f.finalHeight = 8
		f.requireSequenceAfter(stepDuration, 2)
	}
}

func TestRelayCannotAttachANonceToEarlierStatements(t *testing.T) {
	f := newRelayFixture(t, 4, 1)
	reader := f.observer + 1
	var recorded *message
	replayCount := 0
	f.modifyMessage = func(sent envelope) []byte {
		decoded, err := decodeMessage(f.network.Validators, sent.encoded)
		if testutil.RequireNoError(t, err); sent.receiver != reader {
			return sent.encoded
		} else if recorded == nil {
			recorded = decoded
			return sent.encoded
		}
		decoded.nonces, decoded.statements = recorded.nonces, recorded.statements
		replayCount++
		return decoded.encodeMessage()
	}
	f.requireSequenceAfter(time.Second, 1)
	f.readSequence = 2
	if f.requireSequenceAfter(5*time.Second, 1); replayCount == 0 {
		t.Error("no earlier statement was sent again")
	}
}
