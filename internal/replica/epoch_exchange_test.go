package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func (f startupFixture) deliverEpochMessage(t testing.TB, peer transport.PeerID, encoded []byte) {
	testutil.RequireNoError(t, f.HandleMessage(f.now, peer, encoded))
}

func TestCommitOfALaterEpochCausesAQueryAndNoPenalty(t *testing.T) {
	f := newSigningFixture(t)
	f.penalizePeer(1, chain.ErrLaterEpoch)
	sent, expected := f.config.Connections.(*testHost).sent[kindEpochNotice], encodeEpochNotice(0, noticeQueriesEpoch)
	if string(sent) != string(expected) || f.counters.Penalties != 0 {
		t.Errorf("the last notice is %x, with %d penalties, expected %x and 0", sent, f.counters.Penalties, expected)
	}
}

func TestPeerThatClaimsALaterEpochIsAskedForItAndHoldsFewMessages(t *testing.T) {
	f := newSigningFixture(t)
	f.deliverEpochMessage(t, 1, encodeEpochNotice(7, noticeOnly))
	for range 2 * maxHeldMessages {
		f.deliverEpochMessage(t, 1, []byte{wire.KindCheckpoint})
	}
	if count := len(f.exchange.validators[1].held.messages); count != maxHeldMessages || f.counters.Penalties != 0 {
		t.Errorf("%d messages are held, with %d penalties, expected %d and 0", count, f.counters.Penalties, maxHeldMessages)
	}
	_, err := f.Advance(f.now + minEpochRequestDelay)
	testutil.RequireNoError(t, err)
	if sent, expected := f.config.Connections.(*testHost).sent[kindEpochNotice], encodeEpochNotice(0, noticeRequestsEpochs); string(sent) != string(expected) {
		t.Errorf("the last notice is %x, expected %x", sent, expected)
	}
	f.deliverEpochMessage(t, 1, codec.AppendPrefixed([]byte{transport.KindEpochs, 0, 0, 0, 1}, []byte("no record")))
	if f.counters.Penalties != 1 || f.GetNetwork().Epoch != chain.Epoch(0) {
		t.Errorf("an invalid record gives %d penalties and epoch %d, expected 1 and 0", f.counters.Penalties, f.GetNetwork().Epoch)
	}
}
